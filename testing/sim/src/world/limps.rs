//! Machines that work, but badly: their packets are late, their link is narrow or lossy, or their processors are taken.
//!
//! Unlike the [weather](super::Weather), these keep each link in order and lose nothing for good, as TCP does.

use std::collections::BTreeMap;

use holdfast_wire::links::LinkSample;
use holdfast_wire::{NodeId, Peer};
use rand::Rng;
use rand::rngs::SmallRng;

use super::trace::Brief;
use super::{Event, World};
use crate::{MILLI, Micros, SECOND};

const SEGMENT_BYTES: usize = 1448;
/// What the transport has the kernel wait before a repeat. Each further loss of the segment doubles it.
const FIRST_REPEAT: Micros = 50 * MILLI;
/// The transport's hedged connections keep a stall from growing beyond so many repeats.
const MOST_REPEATS: u32 = 3;

/// What ails a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limp {
    /// All that it sends takes this much longer.
    Late(Micros),
    /// It can send this many bytes a second, and receive as many. The rest queues.
    Narrow(u64),
    /// This percentage of the segments to it and from it have to be sent again.
    Lossy(u32),
    /// Likewise, but only of the segments from it.
    LossyOutwards(u32),
    /// After each round, its processes wait up to this long for a core.
    Starved(Micros),
}

#[derive(Debug)]
struct Limper {
    processes: Vec<Peer>,
    /// Only the links to this process are affected.
    far_end: Option<Peer>,
    limp: Limp,
    /// When its link will have carried all that it has been given, outwards and inwards.
    busy_until: [Micros; 2],
}

impl Limper {
    fn reaches(&self, link: (Peer, Peer)) -> bool {
        self.far_end.is_none_or(|end| link.0 == end || link.1 == end)
    }
}

#[derive(Debug, Default)]
pub(super) struct Limps {
    limpers: Vec<Limper>,
    /// The segments sent and repeated since the nodes were last told. None until some machine has been lossy.
    segments: Option<BTreeMap<[NodeId; 2], (u32, u32)>>,
}

impl Limps {
    /// How much longer a packet takes that is sent now.
    pub fn delay(&mut self, link: (Peer, Peer), bytes: usize, now: Micros, rng: &mut SmallRng) -> Micros {
        let segments = bytes.div_ceil(SEGMENT_BYTES) as u32;
        let mut repeated = 0;
        let mut delay = 0;
        for Limper { processes, limp, busy_until, .. } in
            self.limpers.iter_mut().filter(|it| it.reaches(link))
        {
            let is_inward = processes.contains(&link.1);
            if processes.contains(&link.0) == is_inward {
                continue;
            }
            match *limp {
                Limp::Late(by) if !is_inward => delay += by,
                Limp::Narrow(bytes_per_s) => {
                    let busy_until = &mut busy_until[usize::from(is_inward)];
                    *busy_until = now.max(*busy_until) + bytes as u64 * SECOND / bytes_per_s;
                    delay += *busy_until - now;
                }
                Limp::LossyOutwards(_) if is_inward => {}
                Limp::Lossy(percent) | Limp::LossyOutwards(percent) => {
                    let mut losses =
                        || (0..MOST_REPEATS).take_while(|_| rng.random_ratio(percent, 100)).count();
                    let losses: Vec<u32> = (0..segments).map(|_| losses() as u32).collect();
                    repeated += losses.iter().sum::<u32>();
                    delay += FIRST_REPEAT * ((1 << losses.into_iter().max().unwrap_or(0)) - 1);
                }
                Limp::Late(_) | Limp::Starved(_) => {}
            }
        }
        if let (Some(counts), (Peer::Node(from), Peer::Node(to))) = (&mut self.segments, link) {
            let (sent, sent_again) = counts.entry([from, to]).or_default();
            *sent += segments + repeated;
            *sent_again += repeated;
        }
        delay
    }

    /// About how much longer such a packet would take, and its answer wait for a core. Nothing is sent.
    pub fn usual_delay(&self, link: (Peer, Peer), bytes: usize, now: Micros) -> Micros {
        let delay = |Limper { processes, limp, busy_until, .. }: &Limper| {
            let is_inward = processes.contains(&link.1);
            match *limp {
                _ if processes.contains(&link.0) == is_inward => 0,
                Limp::Late(by) | Limp::Starved(by) => by * Micros::from(!is_inward),
                Limp::Narrow(bytes_per_s) => {
                    busy_until[usize::from(is_inward)].saturating_sub(now)
                        + bytes as u64 * SECOND / bytes_per_s
                }
                Limp::Lossy(percent) | Limp::LossyOutwards(percent) => {
                    FIRST_REPEAT * Micros::from(percent) / 50
                }
            }
        };
        self.limpers.iter().filter(|it| it.reaches(link)).map(delay).sum()
    }

    /// How long the process waits for a core, now that its round is over.
    pub fn wait_for_core(&self, process: Peer, rng: &mut SmallRng) -> Micros {
        let ailments = self.limpers.iter().filter(|it| it.processes.contains(&process)).map(|it| it.limp);
        ailments
            .map(|limp| if let Limp::Starved(most) = limp { rng.random_range(most / 2..=most) } else { 0 })
            .sum()
    }
}

impl World {
    /// Makes these processes limp, as one machine. What passes between them is not affected.
    pub fn limp(&mut self, processes: &[Peer], limp: Limp) {
        processes
            .iter()
            .for_each(|&process| self.say(format_args!("*** {} limps: {limp:?}", Brief(process))));
        let limps = &mut self.network.limps;
        limps.limpers.push(Limper { processes: processes.to_vec(), far_end: None, limp, busy_until: [0; 2] });
        if matches!(limp, Limp::Lossy(_) | Limp::LossyOutwards(_)) && limps.segments.is_none() {
            limps.segments = Some(BTreeMap::new());
            self.schedule(self.now, Event::SampleLinks);
        }
    }

    /// Narrows one link each way, and leaves its ends' others as they are.
    pub fn narrow_link(&mut self, [near, far]: [Peer; 2], bytes_per_s: u64) {
        let limp = Limp::Narrow(bytes_per_s);
        let limper = Limper { processes: vec![near], far_end: Some(far), limp, busy_until: [0; 2] };
        self.network.limps.limpers.push(limper);
    }

    /// Ends the limps of the process's machine. What is on its way arrives no sooner.
    pub fn cure(&mut self, process: Peer) {
        self.say(format_args!("*** {} no longer limps", Brief(process)));
        self.network.limps.limpers.retain(|it| !it.processes.contains(&process));
    }

    /// Does for each node what its driver does with the kernel's counts.
    pub(super) fn sample_links(&mut self) {
        let counts = self.network.limps.segments.replace(BTreeMap::new()).unwrap_or_default();
        for me in self.nodes() {
            if self.is_up(Peer::Node(me)) && self.process(Peer::Node(me)).pauses == 0 {
                let own = counts.range([me, 0]..[me + 1, 0]);
                let samples =
                    own.map(|(&[_, node], &(sent, sent_again))| LinkSample { node, sent, sent_again });
                self.report_links(me, samples);
            }
        }
        self.schedule(self.now + LinkSample::INTERVAL.as_micros() as Micros, Event::SampleLinks);
    }
}
