//! Cuts, loss and delay. They are silent: nobody's connection is closed.

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::trial::{A_WHILE, SILENCE, Trial, names};
use crate::lab::Host;
use crate::lab::network::{self, Direction};
use crate::lab::tunnel::{Lateness, Tunnel};

/// Which packets are lost, as the first side of a cut sees it.
#[derive(Clone, Copy)]
pub enum Way {
    In,
    Out,
    Both,
}

impl Way {
    const ALL: [Way; 3] = [Way::In, Way::Out, Way::Both];

    pub(super) fn between<'a>(
        self,
        side: &'a [Host],
        others: &'a [Host],
    ) -> (&'static str, Vec<Direction<'a>>) {
        match self {
            Way::In => ("hears nothing from", vec![(others, side)]),
            Way::Out => ("is not heard by", vec![(side, others)]),
            Way::Both => ("is cut from", vec![(others, side), (side, others)]),
        }
    }
}

impl Trial<'_, '_> {
    pub(super) fn cut_off(&mut self, side: &[Host], way: Way) -> Result<()> {
        let others = self.all_but(side);
        let (words, directions) = way.between(side, &others);
        self.say(format_args!("{} {words} the rest", names(side)));
        network::drop_packets(&directions, 100)?;
        match way {
            // What it sends still arrives until TCP stops for want of acknowledgements, so it may not be silent.
            Way::In => {
                self.strike(side);
                self.hold(SILENCE)?;
            }
            Way::Out | Way::Both => self.hold_silent(side, SILENCE)?,
        }
        self.heal_network()
    }

    pub(super) fn while_cut_off(
        &mut self,
        host: Host,
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (side, others) = ([host], self.all_but(&[host]));
        let (words, directions) = Way::Both.between(&side, &others);
        self.say(format_args!("{host} {words} the rest"));
        self.strike(&side);
        network::drop_packets(&directions, 100)?;
        meanwhile(self)?;
        self.heal_network()
    }

    pub(super) fn cut_any_way(&mut self, host: Host) -> Result<()> {
        let way = self.pick(&Way::ALL);
        self.cut_off(&[host], way)
    }

    pub(super) fn cut_with_clients(&mut self, leader: Host) -> Result<()> {
        let computes = self.lab.computes();
        let count = self.rng.random_range(1..computes.len());
        let side: Vec<_> = computes.choose_multiple(&mut self.rng, count).copied().chain([leader]).collect();
        self.cut_off(&side, Way::Both)
    }

    pub(super) fn cut_follower(&mut self) -> Result<()> {
        let groups = [self.pick(&self.status.homes.clone()), self.status.root.clone()];
        let mut group = self.pick(&groups);
        let leader = group.leader.expect("the cluster is whole");
        group.replicas.retain(|&node| node != leader);
        let follower = self.pick(&group.replicas);
        self.cut_link(Host::Node(leader), Host::Node(follower))
    }

    pub(super) fn cut_link(&mut self, one: Host, other: Host) -> Result<()> {
        let (side, others) = ([one], [other]);
        let (words, directions) = self.pick(&Way::ALL).between(&side, &others);
        self.say(format_args!("{one} {words} {other}"));
        self.strike(&side);
        network::drop_packets(&directions, 100)?;
        self.hold(SILENCE)?;
        self.heal_network()
    }

    pub(super) fn lose_packets(&mut self, node: Host, way: Way) -> Result<()> {
        let (percent, words) = match way {
            Way::Both => (self.pick(&[1, 5, 10, 20]), "each way at"),
            Way::In => (self.pick(&[10, 20]), "on the way to"),
            Way::Out => (self.pick(&[10, 20]), "on the way from"),
        };
        self.say(format_args!("{percent}% {words} {node}"));
        self.hold_lossy(&way.between(&[node], &self.all_but(&[node])).1, percent)
    }

    pub(super) fn lose_computes_packets(&mut self, compute: Host) -> Result<()> {
        let percent = self.pick(&[10, 20]);
        self.say(format_args!("{percent}% each way at {compute}"));
        self.hold_lossy(&Way::Both.between(&[compute], &self.all_but(&[compute])).1, percent)
    }

    pub(super) fn lose_everybodys_packets(&mut self) -> Result<()> {
        let (percent, hosts) = (self.pick(&[5, 10]), self.lab.hosts());
        self.say(format_args!("{percent}% on every link"));
        self.hold_lossy(&[(&hosts, &hosts)], percent)
    }

    fn hold_lossy(&mut self, directions: &[Direction], percent: u32) -> Result<()> {
        network::drop_packets(directions, percent)?;
        self.hold(SILENCE)?;
        self.heal_network()
    }

    /// No leader is worse off than its followers, so none may be replaced. The machines are past their load, so no time
    /// bound is promised.
    pub(super) fn delay_packets(&mut self) -> Result<()> {
        let terms = self.await_quiet()?;
        self.with_outage(None, |trial| {
            let tunnel = Tunnel::open(Lateness::Stalls(SmallRng::from_rng(&mut trial.rng)))?;
            trial.hold(SILENCE * 2)?;
            trial.require_effect(tunnel.close()?, "packets held up");
            trial.hold(A_WHILE)
        })?;
        self.require_terms(&terms)
    }

    pub(super) fn heal_network(&mut self) -> Result<()> {
        self.require_effect(network::dropped()?, "packets dropped");
        network::heal()
    }

    pub(super) fn all_but(&self, side: &[Host]) -> Vec<Host> {
        self.lab.hosts().into_iter().filter(|host| !side.contains(host)).collect()
    }
}
