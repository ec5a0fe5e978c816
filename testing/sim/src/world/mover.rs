//! An operator who keeps moving the very slots that are being written.

use std::collections::BTreeSet;

use holdfast_wire::ids::SlotId;
use holdfast_wire::message::{HomeRequest, RootRequest};
use holdfast_wire::ops::Op;
use holdfast_wire::space::{Lines, slot_of};
use holdfast_wire::view::SLOTS_PER_HOME;
use holdfast_wire::{HomeId, Message, Peer};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::{Envelope, World};
use crate::Seen;

/// Watches the prepares, and asks the root to move some of the slots that they touch.
pub struct Mover {
    /// Its own, so that a run without a mover is not changed by there being such a thing.
    rng: SmallRng,
    /// The share of prepares that set off a move.
    share: f64,
    /// A slot that moves twice under one reader fails it, so where that must not happen each moves only once.
    moved: Option<BTreeSet<SlotId>>,
}

impl Mover {
    /// One that sets off a move for this share of the prepares.
    pub fn new(seed: u64, share: f64) -> Mover {
        Mover { rng: SmallRng::seed_from_u64(!seed), share, moved: None }
    }

    /// One run in three has one.
    pub fn draw(seed: u64, each_slot_once: bool) -> Option<Mover> {
        let mut rng = SmallRng::seed_from_u64(!seed);
        let share = [0.01, 0.05, 0.2][rng.random_range(0..3)];
        rng.random_ratio(1, 3).then(|| Mover { rng, share, moved: each_slot_once.then(BTreeSet::new) })
    }
}

impl World {
    pub(super) fn consider_a_move(&mut self, envelope: &Envelope) {
        let Message::ToHome(_, request, _) = &envelope.message else { return };
        if matches!(request, HomeRequest::Loaded { .. }) {
            self.coverage.note(Seen::SlotShipped);
        }
        let (HomeRequest::Prepare(prepare), Some(mover)) = (request, &mut self.mover) else { return };
        let Some(op) =
            prepare.ops.iter().choose(&mut mover.rng).filter(|_| mover.rng.random_bool(mover.share))
        else {
            return;
        };
        let homes = self.setup.layout.homes;
        let (slot, to) = (first_slot(op, homes), mover.rng.random_range(0..homes));
        if mover.moved.as_mut().is_none_or(|moved| moved.insert(slot)) && !self.books.borrow().closing {
            self.send_move(envelope.from, slot, to);
        }
    }

    /// Asks every node to move the slot, in case it leads the root.
    pub fn order_move(&mut self, slot: SlotId, to: HomeId) {
        self.computes().first().into_iter().for_each(|&from| self.send_move(from, slot, to));
    }

    fn send_move(&mut self, from: Peer, slot: SlotId, to: HomeId) {
        let message = Message::ToRoot(RootRequest::MoveSlot { slot, to });
        for node in self.nodes().filter(|&node| self.is_up(Peer::Node(node))).collect::<Vec<_>>() {
            self.deliver(&Envelope { from, to: Peer::Node(node), message: message.clone() });
        }
    }

    /// One that a prepare among the echoes touches.
    pub fn busy_slot(&mut self) -> Option<SlotId> {
        let prepares = self.echoes.iter().flatten().filter_map(|envelope| match &envelope.message {
            Message::ToHome(_, HomeRequest::Prepare(prepare), _) => Some(prepare),
            _ => None,
        });
        let op = prepares.flat_map(|prepare| prepare.ops.iter()).choose(&mut self.rng)?;
        Some(first_slot(op, self.setup.layout.homes))
    }
}

fn first_slot(op: Op, homes: u32) -> SlotId {
    let (Op::Read(Lines { page, .. })
    | Op::Write { page, .. }
    | Op::Scatter { lines: Lines { page, .. }, .. }
    | Op::Add { page, .. }
    | Op::Zero { first: page, .. }) = op;
    slot_of(page, (homes * SLOTS_PER_HOME) as usize)
}
