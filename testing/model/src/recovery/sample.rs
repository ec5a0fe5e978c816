//! Random walks, for scopes with too many states to visit them all. They can find a counterexample, but prove nothing.
//!
//! A uniform walk spends its faults and elections at once, and gets nowhere. So each walk goes through spells, and for each
//! spell it draws how likely each kind of step is, and which processes are all but cut off.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stateright::{Checker, Chooser, Expectation, HasDiscoveries, Model};

use super::Scope;
use super::log::Set;
use super::world::{Step, World};
use crate::Verdict;

/// Takes about `steps` steps in all, or stops at the first counterexample. With one thread the walks are the same each time.
pub fn sample(scope: Scope, steps: usize, threads: usize) -> Verdict<Step> {
    let checker = scope.checker().threads(threads).target_state_count(steps);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_simulation(0, Spells).join();
    Verdict::of(&checker)
}

#[derive(Clone)]
struct Spells;

struct Spell {
    rng: StdRng,
    steps_left: u32,
    cut_off: Set,
    /// For elections, recoveries, writes, admissions, changes, news, restarts, twins, late messages and absentees.
    weights: [f64; 10],
}

impl Spell {
    fn begin_next(&mut self) {
        self.steps_left = self.rng.random_range(2..40);
        let share = self.rng.random_range(0.0..0.5);
        self.cut_off = (0..u16::BITS as u8).filter(|_| self.rng.random_bool(share)).collect();
        for weight in &mut self.weights {
            *weight = 0.1f64.powf(self.rng.random_range(0.0..3.0));
        }
    }

    fn weight(&self, world: &World, step: Step) -> f64 {
        let [elections, recoveries, writes, admissions, changes, news, restarts, twins, late, words] =
            self.weights;
        let reach = |id| if self.cut_off.has(id) { 1e-4 } else { 1.0 };
        match step {
            Step::Stand { id, .. } => reach(id) * elections * 0.05,
            Step::StandForRecovery { id, .. } => reach(id) * recoveries * 0.02,
            Step::Vote { id, candidate } => reach(id) * reach(candidate),
            Step::Append { id, upto, .. } => {
                let leader =
                    world.reigns.iter().find(|reign| reign.last == upto).and_then(|reign| reign.leader);
                reach(id) * leader.map_or(late * 0.1, reach)
            }
            Step::Commit { .. } | Step::Confirm { .. } | Step::Publish | Step::Join => 1.0,
            Step::Write { .. } => writes * 0.1,
            Step::Admit { id, .. } => reach(id) * admissions.sqrt(),
            Step::GiveUp { id } => words * if self.cut_off.has(id) { 0.1 } else { 0.003 },
            Step::WriteOff { .. } | Step::SwitchTrust { .. } => words * 0.1,
            Step::Reconfigure { .. } => changes.sqrt(),
            Step::Hear { id } => reach(id) * news,
            Step::Restart { .. } => restarts * 0.003,
            Step::Twin { .. } => twins * 0.003,
            Step::Probe { .. } => 0.1,
        }
    }
}

impl Chooser<Scope> for Spells {
    type State = Spell;

    fn new_state(&self, seed: u64) -> Spell {
        Spell { rng: StdRng::seed_from_u64(seed), steps_left: 0, cut_off: Set::default(), weights: [0.0; 10] }
    }

    fn choose_initial_state(&self, _: &mut Spell, _: &[World]) -> usize {
        0
    }

    fn choose_action(&self, spell: &mut Spell, world: &World, steps: &[Step]) -> usize {
        if spell.steps_left == 0 {
            spell.begin_next();
        }
        spell.steps_left -= 1;
        let weighted: Vec<_> = steps.iter().map(|&step| spell.weight(world, step)).enumerate().collect();
        weighted.choose_weighted(&mut spell.rng, |it| it.1).expect("every weight is positive").0
    }
}

/// Leaves out steps of a counterexample for as long as it stays one. A walk's own is too long to read.
pub fn shrink(scope: Scope, mut steps: Vec<Step>) -> Vec<Step> {
    let start = scope.init_states().remove(0);
    let properties = scope.properties();
    let is_breach = |world: &World| {
        properties.iter().any(|it| it.expectation == Expectation::Always && !(it.condition)(&scope, world))
    };
    // The steps that can still be taken, up to the breach.
    let replay = |steps: &[Step]| {
        let mut world = start.clone();
        let mut taken = Vec::new();
        for &step in steps {
            let mut offered = Vec::new();
            scope.actions(&world, &mut offered);
            if offered.contains(&step) {
                world = scope.next_state(&world, step)?;
                taken.push(step);
                if is_breach(&world) {
                    return Some(taken);
                }
            }
        }
        None
    };
    let without = |steps: &[Step], nth| replay(&[&steps[..nth], &steps[nth + 1..]].concat());
    while let Some(fewer) = (0..steps.len()).find_map(|nth| without(&steps, nth)) {
        steps = fewer;
    }
    steps
}
