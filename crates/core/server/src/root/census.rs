//! The root's leader's part in a [census](holdfast_wire::view::census): it collects the homes' answers. Its successor asks again.

use std::collections::BTreeMap;

use holdfast_wire::identity::generation;
use holdfast_wire::ids::{GroupId, HomeId, SlotId, Term};
use holdfast_wire::time::{Now, Time};
use holdfast_wire::view::View;
use holdfast_wire::view::census::{Holdings, Stage, map_of};

use crate::host::Host;

#[derive(Debug)]
pub struct Census {
    /// Each home's last answer, with the generation of the replica that gave it.
    answers: BTreeMap<HomeId, (u64, Holdings)>,
    began_at: Now,
}

/// Some homes, each with its slots.
type Shares = Vec<(HomeId, Vec<SlotId>)>;

impl Census {
    pub fn new(now: Now) -> Census {
        Census { answers: BTreeMap::new(), began_at: now }
    }

    /// Whether a home that runs would have answered by now. The whole census is the better one, so it gets that long.
    pub fn is_overdue(&self, cx: &Host) -> bool {
        cx.clock.now >= self.began_at + cx.timers.probation
    }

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
        Some((map_of(&claims), time_above(answers.into_iter())?))
    }

    /// The homes that can be resumed and are not, each with its slots, and a time above all that they know of.
    pub fn sure_homes(&self, view: &View) -> Option<(Shares, Time)> {
        let waiting = self.answers.keys().filter(|&&home| !view.has_resumed(GroupId::Home(home)));
        let answers = waiting.filter_map(|&home| Some((home, self.answer_of(home, view)?)));
        let sure = Vec::from_iter(answers.filter(|(_, it)| it.is_sure));
        let since = time_above(sure.iter().map(|&(_, it)| it))?;

        // Replicas that a forgotten order discarded are sure too, and wrongly. Only another home's later claim can show that.
        let claims_of = |home| self.answer_of(home, view).map_or(&[][..], |it| &it.claims);
        let best = map_of(&Vec::from_iter((0..view.homes.len() as HomeId).map(claims_of)));
        let slots_of = |(home, answer): (HomeId, &Holdings)| {
            let held = answer.claims.iter().filter(|it| it.stage == Stage::Held).map(|it| it.slot);
            (home, held.filter(|&slot| best.get(slot as usize) == Some(&home)).collect())
        };
        Some((sure.into_iter().map(slots_of).collect(), since))
    }
}

fn time_above<'a>(answers: impl Iterator<Item = &'a Holdings>) -> Option<Time> {
    answers.map(|it| Time::of_stamp(it.until.stamp_count() + 1)).max()
}
