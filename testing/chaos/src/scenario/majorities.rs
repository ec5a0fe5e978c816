//! More than one replica of a group is in trouble.

use std::time::Duration;

use anyhow::Result;
use holdfast_checker::Event;
use rand::Rng;
use rand::seq::SliceRandom;

use super::trial::{A_WHILE, Trial, names, now};
use crate::lab::status::Status;
use crate::lab::{Host, disk, network};

/// Long enough for several elections that must not succeed.
const BLOCKED: Duration = Duration::from_secs(7);

pub(super) fn hosts(nodes: &[usize]) -> Vec<Host> {
    nodes.iter().copied().map(Host::Node).collect()
}

impl Trial<'_, '_> {
    pub(super) fn lose_majority(&mut self) -> Result<()> {
        let replicas = self.replicas_of_a_home();
        let (lost, by_kill) = (hosts(&replicas[..2]), self.rng.random());
        let homes = self.status.homes_without_majority(&replicas[..2]);
        self.say(format_args!(
            "{} {}, blocking homes {homes:?}",
            names(&lost),
            if by_kill { "killed" } else { "cut" }
        ));
        self.with_outage(Some(homes.clone()), |trial| {
            if by_kill {
                trial.lab.kill(&lost)?;
                trial.hold_blocked(homes)?;
                return trial.restart(&lost);
            }
            // From each other too, or they would be the majority.
            let everybody = trial.lab.hosts();
            network::drop_packets(&[(&lost, &everybody), (&everybody, &lost)], 100)?;
            trial.hold_blocked(homes)?;
            network::heal()
        })
    }

    /// `behind` misses some commits. `forgetful` acknowledges them, and comes back without them. Those two are a
    /// majority, but only `newest` has the commits, and it is away.
    pub(super) fn newest_away(&mut self) -> Result<()> {
        let replicas = self.replicas_of_a_home();
        let [newest, forgetful, behind] = [0, 1, 2].map(|index| Host::Node(replicas[index]));
        let emptied = self.rng.random();
        let same_nodes = (0..)
            .zip(&self.status.homes)
            .filter(|(_, home)| home.replicas.iter().all(|n| replicas.contains(n)));
        let blocked: Vec<u32> = same_nodes.map(|(id, _)| id).collect();
        let disk = if emptied { "empty" } else { "old" };
        self.say(format_args!(
            "{newest} away, {forgetful} {disk}, {behind} behind, blocking homes {blocked:?}"
        ));
        if !emptied {
            self.copy_disk(forgetful)?;
        }
        self.lab.kill(&[behind])?;
        self.hold(A_WHILE)?;

        // Three nodes fail, which is more than any time bound is promised for.
        self.with_outage(None, |trial| {
            trial.lab.kill(&[newest, forgetful])?;
            let forget = if emptied { disk::wipe } else { disk::go_back_to_copy };
            forget(&trial.lab.disk(forgetful))?;
            trial.restart(&[forgetful, behind])?;
            trial.hold_blocked(blocked)?;
            trial.restart(&[newest])?;
            trial.give_up_if_awaited(forgetful)
        })
    }

    /// The second kill shows that the new replicas are real: homes that had both nodes must go on.
    pub(super) fn machine_away(&mut self, node: Host) -> Result<()> {
        let hosted_by = |replicas: &[usize]| hosts(replicas).contains(&node);
        let neighbours = self.status.groups().filter(|group| hosted_by(&group.replicas));
        let neighbours = neighbours.flat_map(|group| hosts(&group.replicas)).filter(|&other| other != node);
        let second = self.pick(&neighbours.collect::<Vec<_>>());
        let sizes = |status: &Status| status.groups().map(|group| group.replicas.len()).collect::<Vec<_>>();
        let full = sizes(&self.status);

        self.say(node);
        self.lab.kill(&[node])?;
        self.hold(self.lab.args.repair_after())?;
        let due = now();
        self.lab.await_whole(|status| {
            sizes(status) == full && !status.groups().any(|g| hosted_by(&g.replicas))
        })?;
        self.say(format_args!("rebuilt in {:.1?}, then {second} killed", Duration::from_micros(now() - due)));
        self.lab.kill(&[second])?;
        self.hold(A_WHILE)?;
        self.restart(&[node, second])
    }

    /// Shuffled. The home shares as few nodes with the root as any, so that the root is not what blocks it.
    pub(super) fn replicas_of_a_home(&mut self) -> Vec<usize> {
        let mut homes = self.status.homes.clone();
        homes.shuffle(&mut self.rng);
        homes.sort_by_key(|home| {
            home.replicas.iter().filter(|node| self.status.root.replicas.contains(node)).count()
        });
        let mut replicas = homes.swap_remove(0).replicas;
        replicas.shuffle(&mut self.rng);
        replicas
    }

    pub(super) fn hold_blocked(&mut self, homes: Vec<u32>) -> Result<()> {
        let from = now();
        self.hold(BLOCKED)?;
        self.events.push(Event::Blocked { homes, from, to: now() });
        Ok(())
    }
}
