//! The root's leader's part in a [census](holdfast_wire::view::census): it collects the homes' answers. Its successor asks again.

use std::collections::BTreeMap;

use holdfast_wire::identity::generation;
use holdfast_wire::ids::{GroupId, HomeId, Term};
use holdfast_wire::time::Time;
use holdfast_wire::view::View;
use holdfast_wire::view::census::{Holdings, map_of};

/// Each home's last answer, with the generation of the replica that gave it.
#[derive(Debug, Default)]
pub struct Census(BTreeMap<HomeId, (u64, Holdings)>);

impl Census {
    /// A deposed leader's answer is as good as any, since nothing changes after the seal.
    pub fn hear(&mut self, home: HomeId, term: Term, holdings: Holdings, view: &View) {
        if view.forcing.is_in_census && holdings.sealed_in == view.history.generation() {
            self.0.insert(home, (generation(term), holdings));
        }
    }

    /// The map, and a time above all that any home knows of. None until every home has answered since it was last forced on.
    pub fn result(&self, view: &View) -> Option<(Vec<HomeId>, Time)> {
        let answer_of = |home| {
            let (answered_in, holdings) = self.0.get(&home)?;
            (*answered_in == view.generation_of(GroupId::Home(home))).then_some(holdings)
        };
        let answers = (0..view.homes.len() as HomeId).map(answer_of).collect::<Option<Vec<_>>>()?;
        let claims = Vec::from_iter(answers.iter().map(|it| &it.claims[..]));
        let until = answers.iter().map(|it| it.until).max()?;
        Some((map_of(&claims), Time::of_stamp(until.stamp_count() + 1)))
    }
}
