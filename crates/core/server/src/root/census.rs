//! The root's leader's part in a [census](holdfast_wire::view::census): it collects the homes' answers. Its successor asks again.

use std::collections::BTreeMap;

use holdfast_wire::identity::generation;
use holdfast_wire::ids::{GroupId, HomeId, Term};
use holdfast_wire::time::Time;
use holdfast_wire::view::View;
use holdfast_wire::view::census::{Holdings, map_of};

#[derive(Debug, Default)]
pub struct Census {
    /// Each home's last answer, with the generation of the replica that gave it.
    answers: BTreeMap<HomeId, (u64, Holdings)>,
}

impl Census {
    /// A deposed leader's answer is as good as any, since nothing changes after the seal.
    pub fn hear(&mut self, home: HomeId, term: Term, holdings: Holdings, view: &View) {
        if view.forcing.is_in_census && holdings.sealed_in == view.history.generation() {
            self.answers.insert(home, (generation(term), holdings));
        }
    }

    /// None if the home has not answered since it was last forced on.
    fn answer_of(&self, home: HomeId, view: &View) -> Option<&Holdings> {
        let (answered_in, holdings) = self.answers.get(&home)?;
        (*answered_in == view.generation_of(GroupId::Home(home))).then_some(holdings)
    }

    /// The map, and a time above all that any home knows of. None until every home has answered.
    pub fn result(&self, view: &View) -> Option<(Vec<HomeId>, Time)> {
        let answers = (0..view.homes.len() as HomeId).map(|home| self.answer_of(home, view));
        let answers = answers.collect::<Option<Vec<_>>>()?;
        let claims = Vec::from_iter(answers.iter().map(|it| &it.claims[..]));
        let latest = answers.iter().map(|it| it.until.stamp_count()).max()?;
        Some((map_of(&claims), Time::of_stamp(latest + 1)))
    }
}
