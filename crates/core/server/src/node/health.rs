//! Grey failures: whether this node should take on leading, and whether it should give it up.
//!
//! A hand-over costs an election, so the two questions have different thresholds. A first sign of trouble keeps a node
//! from taking over, and only an [`Impairment`] makes it hand over. When all nodes suffer alike, each has therefore heard
//! that the others are no better before it wants to leave. `journal/grey-failures.md` has the measurements.
//!
//! The network is judged by the packets that were really lost. A busy processor causes delays, and needless repeats.
//! Only a packet's sender can tell that it was lost, so it tells the other end.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use holdfast_replication::Rhythm;
use holdfast_replication::host::Impairment;
use holdfast_wire::ids::NodeId;
use holdfast_wire::links::LinkSample;
use holdfast_wire::message::BEAT_INTERVAL;
use holdfast_wire::time::Now;

use crate::host::Host;

/// After a flush that took longer than a failover, or a spell of lost packets, the node avoids leading for this long.
const PENALTY: Duration = Duration::from_secs(5);
/// Bridges the gaps between slow flushes, and between the copies and backlogs that a returning node works through.
const BREATHER: Duration = Duration::from_secs(1);

/// A link's bad samples are counted among this many.
const SAMPLES: u32 = 10;
/// They count only while there is one among this many.
const RECENT_SAMPLES: usize = 3;
/// A sample is bad if one segment in this many was sent again.
const BAD_ONE_IN: u32 = 25;
/// How many bad samples make a link suspect.
const SUSPECT_SAMPLES: u32 = 2;
/// A node hands over once its worst link has had this many, and its next worst one fewer.
const LOSSY_SAMPLES: u32 = 4;
/// How long after its losses a node goes on wanting to hand over. Long enough to step down if that fails.
const IMPAIRED_FOR: Duration = Duration::from_millis(300);
/// How long after them it is gone round, and of no use even to a lossy leader. Longer, so that the end of a loss that all
/// suffered moves nothing, but short, or one fault would leave no way round the next.
const SHUNNED_FOR: Duration = Duration::from_millis(600);

/// Near the threshold, spells of loss come and go. A node whose last two were this close is shunned for this long, or
/// homes would go round and round.
const WAVERING: Duration = Duration::from_secs(20);

/// What the other end said of a link holds this long: its next word has to cross that link.
const HEARSAY_LIFE: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Link {
    /// One bit for each sample, the latest lowest.
    busy: u32,
    bad: u32,
    /// How many segments the latest samples had.
    sent: [u32; RECENT_SAMPLES],
    /// How many bad samples the other end has had, and when it said so.
    hearsay: Option<(u32, Now)>,
}

impl Link {
    fn own_bad_samples(&self) -> u32 {
        if self.bad.trailing_zeros() < RECENT_SAMPLES as u32 { self.bad.count_ones() } else { 0 }
    }

    /// In the worse direction.
    fn bad_samples(&self) -> u32 {
        self.own_bad_samples().max(self.hearsay.map_or(0, |(samples, _)| samples))
    }

    /// How far it speaks for this node, up to [`BAD_ONE_IN`]. A few heartbeats get through any loss, and prove little.
    fn clean_segments(&self) -> u32 {
        let sent = self.sent.into_iter().fold(0, u32::saturating_add);
        if self.bad_samples() == 0 { sent.min(BAD_ONE_IN) } else { 0 }
    }
}

/// Whose fault the lost packets are.
#[derive(PartialEq)]
enum Verdict {
    Sound,
    EitherEnd,
    Ours,
}

#[derive(Default)]
pub(super) struct HealthMonitor {
    /// Each unflushed batch's number, when it was issued, and its size.
    unflushed: VecDeque<(u64, Now, usize)>,
    unflushed_bytes: usize,
    links: BTreeMap<NodeId, Link>,
    pulses: Rhythm,
    disk_slow_until: Now,
    log_full_since: Option<Now>,
    /// When the losses were last this node's fault by the higher threshold, and by either.
    lossy_at: Option<Now>,
    suspect_at: Option<Now>,
    wavers: bool,
    strained_until: Now,
}

impl HealthMonitor {
    pub fn note_batch(&mut self, batch: u64, bytes: usize, now: Now) {
        self.unflushed.push_back((batch, now, bytes));
        self.unflushed_bytes += bytes;
    }

    pub fn note_flushed(&mut self, batch: u64) {
        while let Some(&(_, _, bytes)) = self.unflushed.front().filter(|first| first.0 <= batch) {
            self.unflushed_bytes -= bytes;
            self.unflushed.pop_front();
        }
    }

    /// Takes effect at once: the peers still remember this node as it was before it fell silent.
    pub fn note_strain(&mut self, cx: &mut Host) {
        self.strained_until = self.strained_until.max(cx.clock.now + BREATHER);
        cx.health.strained = true;
    }

    pub fn note_pulse(&mut self, cx: &mut Host) {
        self.pulses.note(cx.clock.now, BEAT_INTERVAL, cx.timers.stall);
        cx.health.slack = self.pulses.slack(cx.timers.stall);
    }

    pub fn note_losing(&mut self, node: NodeId, bad_samples: u8, now: Now) {
        self.links.entry(node).and_modify(|link| link.hearsay = Some((bad_samples.into(), now)));
    }

    /// The nodes to which this one is losing packets, each with its bad samples: none if that has just stopped.
    pub fn losing(&self) -> impl Iterator<Item = (NodeId, u8)> {
        let suspect = self.links.iter().filter(|(_, link)| link.bad.count_ones() >= SUSPECT_SAMPLES);
        suspect.map(|(&node, link)| (node, link.own_bad_samples() as u8))
    }

    /// Both ends of a link know of its losses. The one to blame is the one that has them on most of its links.
    pub fn note_links(&mut self, samples: impl Iterator<Item = LinkSample>, now: Now) {
        let older = |bits: u32| (bits << 1) & ((1 << SAMPLES) - 1);
        for link in self.links.values_mut() {
            link.busy = older(link.busy);
            link.bad = older(link.bad);
            link.sent.rotate_right(1);
            link.sent[0] = 0;
            link.hearsay.take_if(|(_, at)| now > *at + HEARSAY_LIFE);
        }
        for LinkSample { node, sent, sent_again } in samples.filter(|it| it.sent > 0 || it.sent_again > 0) {
            let link = self.links.entry(node).or_default();
            link.busy |= 1;
            link.sent[0] = sent;
            link.bad |= u32::from(sent_again.saturating_mul(BAD_ONE_IN) >= sent);
        }
        self.links.retain(|_, link| link.busy != 0);

        let verdict = self.verdict();
        // A node that has handed everything over may have only one link in use.
        let goes_on = verdict != Verdict::Sound && is_within(self.lossy_at, PENALTY, now);
        let is_shown = goes_on || (verdict == Verdict::Ours && self.links_with(LOSSY_SAMPLES - 1) >= 2);
        if is_shown && self.links_with(LOSSY_SAMPLES) >= 1 {
            if !is_within(self.lossy_at, SHUNNED_FOR, now) {
                self.wavers = is_within(self.lossy_at, WAVERING, now);
            }
            self.lossy_at = Some(now);
        }
        if verdict == Verdict::Ours || goes_on {
            self.suspect_at = Some(now);
        }
    }

    fn links_with(&self, bad_samples: u32) -> u32 {
        self.links.values().filter(|link| link.bad_samples() >= bad_samples).count() as u32
    }

    /// Whether the suspect links outweigh the clean ones.
    fn verdict(&self) -> Verdict {
        let clean: u32 = self.links.values().map(Link::clean_segments).sum();
        match self.links_with(SUSPECT_SAMPLES) {
            suspect if suspect * BAD_ONE_IN <= clean => Verdict::Sound,
            1 => Verdict::EitherEnd,
            _ => Verdict::Ours,
        }
    }

    /// `is_linked`: other messages do come the way that the root's pulses should.
    pub fn judge(&mut self, is_resting: bool, is_linked: bool, root_silence: Duration, cx: &mut Host) {
        let failover = cx.timers.stall;
        let flush_wait = self.unflushed.front().map_or(Duration::ZERO, |first| cx.clock.now - first.1);
        if flush_wait > failover {
            self.disk_slow_until = cx.clock.now + BREATHER;
            self.strained_until = cx.clock.now + PENALTY;
        }
        let misses_root = root_silence >= failover * 3 / 2;
        if misses_root || cx.budget.receiving.is_some() {
            self.note_strain(cx);
        }
        cx.health.disk_behind = self.unflushed_bytes > cx.shared.config.max_unflushed_bytes;
        self.log_full_since = cx.is_log_full().then(|| self.log_full_since.unwrap_or(cx.clock.now));
        let has_room =
            !cx.health.disk_low && self.log_full_since.is_none_or(|it| cx.clock.now < it + cx.timers.stall);
        cx.health.fit = !is_resting && has_room && !misses_root && cx.clock.now >= self.disk_slow_until;
        cx.health.lossy = is_within(self.suspect_at, SHUNNED_FOR, cx.clock.now)
            || (self.wavers && is_within(self.lossy_at, WAVERING, cx.clock.now));
        cx.health.strained = cx.health.lossy
            || is_within(self.suspect_at, PENALTY, cx.clock.now)
            || cx.clock.now < self.strained_until;

        // Commits need not wait for a leader's own disk, until what it has yet to write is too much to hold.
        let is_backed_up =
            flush_wait > failover && self.unflushed_bytes > cx.shared.config.max_unflushed_bytes / 4;
        // On links that work, the pulses are only queued behind a bulk of data.
        let root_timeout = (failover + cx.health.slack) * if is_linked { 8 } else { 2 };
        let impairments = [
            (is_resting, Impairment::Resting),
            (!has_room, Impairment::FullDisk),
            (root_silence >= root_timeout, Impairment::NoRoot),
            (is_within(self.lossy_at, IMPAIRED_FOR, cx.clock.now), Impairment::LostPackets),
            (is_backed_up || flush_wait > failover * 4, Impairment::StuckDisk),
        ];
        cx.health.impairment =
            impairments.into_iter().find_map(|(has, impairment)| has.then_some(impairment));
    }
}

fn is_within(since: Option<Now>, span: Duration, now: Now) -> bool {
    since.is_some_and(|since| now < since + span)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Feeds a second of samples, in which each link sends 50 segments and repeats this many.
    fn second(health: &mut HealthMonitor, repeats: &[u32], from: Now) {
        for tick in 0..SAMPLES {
            let samples =
                (0..).zip(repeats).map(|(node, &sent_again)| LinkSample { node, sent: 50, sent_again });
            health.note_links(samples, from + LinkSample::INTERVAL * tick);
        }
    }

    #[test]
    fn a_node_is_not_blamed_for_one_lossy_peer_or_for_rare_losses() {
        for repeats in [&[10, 0][..], &[10], &[10, 10, 0, 0, 0], &[1, 1]] {
            let mut health = HealthMonitor::default();
            second(&mut health, repeats, Now::ZERO);
            assert_eq!((health.lossy_at, health.suspect_at), (None, None), "{repeats:?}");
        }
    }

    #[test]
    fn a_node_is_not_blamed_for_two_peers_that_are_lossy_in_turn() {
        let mut health = HealthMonitor::default();
        second(&mut health, &[10, 0, 0], Now::ZERO);
        second(&mut health, &[0, 10, 0], Now::from_secs(1));
        assert_eq!(health.lossy_at, None);
        assert!(!is_within(health.suspect_at, SHUNNED_FOR, Now::from_millis(1700)));
    }

    #[test]
    fn a_lossy_node_stays_so_while_its_last_link_in_use_loses_packets() {
        let mut health = HealthMonitor::default();
        second(&mut health, &[10, 10], Now::ZERO);
        (1..20).for_each(|nth| second(&mut health, &[10], Now::from_secs(nth)));
        assert!(is_within(health.lossy_at, IMPAIRED_FOR, Now::from_secs(20)));
        (20..30).for_each(|nth| second(&mut health, &[0], Now::from_secs(nth)));
        assert!(!is_within(health.suspect_at, PENALTY, Now::from_secs(30)));
    }

    /// How many samples it takes to notice that a fifth of all is lost, if each link sends this much in each.
    fn samples_to_notice(links: &[u32], rng: &mut SmallRng) -> u32 {
        let mut health = HealthMonitor::default();
        second(&mut health, &vec![0; links.len()], Now::ZERO);
        let noticed = (1..100).find(|&nth| {
            let samples = (0..).zip(links).map(|(node, &sent)| {
                let sent_again = (0..sent).filter(|_| rng.random_ratio(1, 5)).count() as u32;
                LinkSample { node, sent, sent_again }
            });
            health.note_links(samples, Now::from_secs(1) + LinkSample::INTERVAL * nth);
            health.lossy_at.is_some()
        });
        noticed.unwrap_or(100)
    }

    #[test]
    fn links_that_carry_only_heartbeats_do_not_hide_a_loss() {
        let mut rng = SmallRng::seed_from_u64(1);
        for links in [&[20, 20, 20, 1, 1, 1, 1, 1][..], &[10, 10, 2, 2, 1, 1, 1, 1]] {
            let slowest = (0..1000).map(|_| samples_to_notice(links, &mut rng)).max();
            assert!(slowest <= Some(SAMPLES), "{slowest:?} samples with {links:?}");
        }
    }
}
