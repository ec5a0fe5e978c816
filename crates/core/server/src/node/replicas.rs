//! A node's replicas, and which of them have work.
//!
//! A node may host hundreds, of which a round concerns a few. So a replica gets a turn only when it is *due*: it was stirred by an
//! input, its records were flushed, or the time that it asked for has come. Each tick stirs them all. One that is in the middle of
//! something rare, such as a recovery, is *watched*, and has a turn in every round.

use holdfast_wire::ids::GroupId;
use holdfast_wire::time::Now;

use crate::machine::Replica;

/// In the order of their groups.
#[derive(Default)]
pub(super) struct Replicas {
    replicas: Vec<Replica>,
    /// One for each replica. They lie apart from those, so that a round looks through them all in a few cache lines.
    turns: Vec<Turn>,
    /// Each group's place in the two lists, by [`number_of`].
    places: Vec<Option<u32>>,
}

struct Turn {
    group: GroupId,
    due_at: Now,
    is_watched: bool,
    /// The last batch with a record of the group, until that is flushed.
    unflushed_batch: Option<u64>,
}

impl Turn {
    fn is_due(&self, now: Now) -> bool {
        self.is_watched || self.due_at <= now
    }
}

/// When a replica wants its next turn, if it gets no input.
pub(super) struct Wish {
    pub wake_at: Option<Now>,
    pub is_watched: bool,
}

fn number_of(group: GroupId) -> usize {
    match group {
        GroupId::Root => 0,
        GroupId::Home(home) => home as usize + 1,
    }
}

impl Replicas {
    #[inline]
    fn place_of(&self, group: GroupId) -> Option<usize> {
        self.places.get(number_of(group))?.map(|place| place as usize)
    }

    fn find_places(&mut self) {
        self.places.clear();
        for (place, turn) in (0..).zip(&self.turns) {
            self.places.resize(number_of(turn.group), None);
            self.places.push(Some(place));
        }
    }

    /// Starts the group's replica, unless there is one.
    pub fn host(&mut self, group: GroupId, start: impl FnOnce() -> Replica) {
        if let Err(place) = self.turns.binary_search_by_key(&group, |turn| turn.group) {
            // Each takes kilobytes, and spare places are in no count.
            self.replicas.reserve_exact(1);
            self.replicas.insert(place, start());
            self.turns
                .insert(place, Turn { group, due_at: Now::ZERO, is_watched: false, unflushed_batch: None });
            self.find_places();
        }
    }

    /// Drops the replicas for which `stays` is false, and stirs the others.
    pub fn retain(&mut self, mut stays: impl FnMut(GroupId, &mut Replica) -> bool) {
        let mut turns = std::mem::take(&mut self.turns).into_iter();
        self.replicas.retain_mut(|replica| {
            let turn = turns.next().filter(|turn| stays(turn.group, replica));
            turn.map(|turn| self.turns.push(Turn { due_at: Now::ZERO, ..turn })).is_some()
        });
        self.find_places();
    }

    pub fn count(&self) -> usize {
        self.replicas.len()
    }

    #[inline]
    pub fn get(&self, group: GroupId) -> Option<&Replica> {
        Some(&self.replicas[self.place_of(group)?])
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> + Clone {
        self.turns.iter().map(|turn| turn.group)
    }

    pub fn values(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter()
    }

    pub fn iter(&self) -> impl Iterator<Item = (GroupId, &Replica)> + Clone {
        self.groups().zip(&self.replicas)
    }

    /// For taking figures, which gives a replica no work.
    pub fn survey(&mut self) -> impl Iterator<Item = (GroupId, &mut Replica)> {
        self.turns.iter().map(|turn| turn.group).zip(&mut self.replicas)
    }

    /// The replica, which is to be given an input.
    #[inline]
    pub fn stir(&mut self, group: GroupId) -> Option<&mut Replica> {
        let place = self.place_of(group)?;
        self.turns[place].due_at = Now::ZERO;
        Some(&mut self.replicas[place])
    }

    /// Something has changed that any of them may have been waiting for.
    pub fn wake_all(&mut self) {
        self.turns.iter_mut().for_each(|turn| turn.due_at = Now::ZERO);
    }

    /// All the replicas, which are to be given an input.
    pub fn stir_all(&mut self) -> std::slice::IterMut<'_, Replica> {
        self.wake_all();
        self.replicas.iter_mut()
    }

    /// The group has a record in this batch.
    pub fn note_logged(&mut self, group: GroupId, batch: u64) {
        if let Some(place) = self.place_of(group) {
            self.turns[place].unflushed_batch = Some(batch);
        }
    }

    /// The replicas that are to hear that the batches up to `flushed` are durable.
    pub fn stir_flushed(&mut self, flushed: u64) -> impl Iterator<Item = &mut Replica> {
        self.turns.iter_mut().zip(&mut self.replicas).filter_map(move |(turn, replica)| {
            turn.unflushed_batch = Some(turn.unflushed_batch?).filter(|&batch| batch > flushed);
            turn.due_at = Now::ZERO;
            Some(replica)
        })
    }

    pub fn due(&mut self, now: Now) -> impl Iterator<Item = (GroupId, &mut Replica)> {
        let all = self.turns.iter().zip(&mut self.replicas);
        all.filter_map(move |(turn, replica)| turn.is_due(now).then_some((turn.group, replica)))
    }

    /// Calls `end` for each replica that is due.
    pub fn end_turns(&mut self, now: Now, mut end: impl FnMut(GroupId, &mut Replica) -> Wish) {
        for (turn, replica) in self.turns.iter_mut().zip(&mut self.replicas) {
            if turn.is_due(now) {
                let wish = end(turn.group, replica);
                turn.due_at = wish.wake_at.unwrap_or(Now::MAX);
                turn.is_watched = wish.is_watched;
            }
        }
    }

    pub fn next_due(&self) -> Now {
        self.turns.iter().map(|turn| turn.due_at).min().unwrap_or(Now::MAX)
    }
}

impl FromIterator<(GroupId, Replica)> for Replicas {
    fn from_iter<I: IntoIterator<Item = (GroupId, Replica)>>(started: I) -> Replicas {
        let mut replicas = Replicas::default();
        started.into_iter().for_each(|(group, replica)| replicas.host(group, || replica));
        replicas
    }
}
