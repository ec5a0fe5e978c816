//! What a node knows of a group. Its view starts afresh with each process and comes from the root, so it cannot be what
//! finds the root. For that the node has its [`Note`].

use smallvec::SmallVec;

use super::View;
use crate::ids::{GroupId, NodeId, Position};
use crate::note::Note;

impl View {
    /// Every node that may lead the group.
    pub fn hosts_of(&self, group: GroupId, note: &Note) -> SmallVec<[NodeId; 6]> {
        if group == GroupId::Root && note.root_changed_at > self.root.changed_at {
            return note.root_members.iter().copied().collect();
        }
        self.group(group).into_iter().flat_map(|group| group.hosts()).collect()
    }

    /// The group's last change of members that the node has heard of.
    pub fn last_change_of(&self, group: GroupId, note: &Note) -> Position {
        let by_view = self.group(group).map(|group| group.changed_at).unwrap_or_default();
        if group == GroupId::Root { by_view.max(note.root_changed_at) } else { by_view }
    }

    /// Whether the group may have acknowledged anything. A forced root may have forgotten.
    /// `has_remains`: the node's disk has something that was written and cannot be read, or its driver knows of a founding.
    pub fn has_served(&self, group: GroupId, note: &Note, has_remains: bool) -> bool {
        match group {
            GroupId::Root => note.history.is_founded() || has_remains,
            GroupId::Home(_) => {
                note.history.generation() > 0 || self.group(group).is_some_and(|it| it.leader.is_some())
            }
        }
    }
}
