//! Machines that work, but late or through a narrow link.

use std::time::Duration;

use anyhow::Result;
use holdfast_checker::Anomaly;

use super::trial::{A_WHILE, SILENCE, Trial};
use crate::lab::tunnel::{Lateness, Tunnel};
use crate::lab::{Host, network};

const DELAY: Duration = Duration::from_millis(120);
/// A narrow link carries this share of what the host had been using.
const NARROWING: u32 = 10;

impl Trial<'_, '_> {
    pub(super) fn make_late(&mut self, host: Host) -> Result<()> {
        self.say(format_args!("{host} by {DELAY:?}"));
        self.strike(&[host]);
        let tunnel = Tunnel::open(Lateness::Of(host, DELAY))?;
        self.hold(SILENCE)?;
        self.require_no_leadership(host)?;
        self.require_effect(tunnel.close()?, "packets held up");
        Ok(())
    }

    /// Whether it should lead depends on how much of its link that takes, so only the bounds are checked.
    pub(super) fn make_narrow(&mut self, node: Host) -> Result<()> {
        let mbit_per_s = (network::traffic(node)? / NARROWING).max(1);
        self.say(format_args!("{node} to {mbit_per_s} Mbit/s"));
        network::narrow(node, mbit_per_s)?;
        self.hold(SILENCE)?;
        self.require_effect(network::widen(node)?, "waits of packets");
        self.hold(A_WHILE)
    }

    fn require_no_leadership(&mut self, host: Host) -> Result<()> {
        let Host::Node(node) = host else { return Ok(()) };
        let status = self.lab.await_status("answering", |_| true)?;
        let led = status.groups().filter(|group| group.leader == Some(node)).count();
        let is_named = status.node(node).is_some_and(|it| it.limps);
        if led > 0 || !is_named {
            let explanation = format!(
                "after {SILENCE:?}, {host} leads {led} groups; `status` says that it limps: {is_named}"
            );
            self.findings.push((Anomaly::NoRecovery, explanation));
        }
        Ok(())
    }
}
