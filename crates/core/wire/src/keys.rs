//! Keys by name, and which of them no longer count.
//!
//! [`Revocations`] are in no log. Any two copies merge into one, in any order, so each node keeps its own and tells it to every peer
//! that it links to. A key can thus be revoked while the root is down, and a node with an old disk learns of it from its first peer.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::copies::process_of;
use crate::ids::NodeId;
use crate::role::Role;
use crate::view::View;
use crate::view::orders::Duty;

/// Names one granted file's key, or an authority. Not secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId(#[serde(with = "postcard::fixint::le")] pub u64);

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for KeyId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<KeyId, Self::Err> {
        let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        number.map(KeyId).ok_or("a key's id has 16 hexadecimal digits, as in the first line of its file")
    }
}

/// What a certificate says of its holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// Who signed it. Each rotation makes a new authority.
    pub authority: KeyId,
    /// The authority's own, if the holder has its secret.
    pub id: KeyId,
    /// What the holder may do.
    pub role: Role,
}

impl Key {
    /// Whether it is from `holdfast grant`. If not, its holder has the operator's file, and could take any role.
    pub fn is_granted(&self) -> bool {
        self.id != self.authority
    }

    /// `name`, changed to say what its connection has proved with this key. One that may only read is not trusted to name its
    /// [process](process_of), so the key's id stands for that.
    pub fn mark(&self, name: u64) -> u64 {
        let process = process_of(if self.role.as_client() == Role::ReadOnly { self.id.0 } else { name });
        self.role.mark(name - process_of(name) + process)
    }
}

/// Why a key that is properly signed is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Bar {
    /// By `holdfast revoke`.
    #[error("key {0} was revoked")]
    Revoked(KeyId),
    /// Its authority was, by `holdfast rotate --finish`.
    #[error("key was retired by a rotation")]
    Retired,
    /// By `holdfast remove` or `replace`.
    #[error("key is that of node {0}, which was removed")]
    Removed(NodeId),
}

/// The keys that a process refuses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    /// Revoked keys and retired authorities. None ever leaves the set.
    pub ids: BTreeSet<KeyId>,
    /// The nodes whose granted keys are refused until `holdfast add` puts them back.
    pub removed: BTreeSet<NodeId>,
    /// [`View::ordered_at`] of the view that `removed` is from.
    pub removed_as_of: u64,
}

impl Revocations {
    /// Why the key is refused, if it is.
    pub fn bar(&self, key: &Key) -> Option<Bar> {
        match key.role {
            _ if self.ids.contains(&key.authority) => Some(Bar::Retired),
            _ if self.ids.contains(&key.id) => Some(Bar::Revoked(key.id)),
            Role::Node(node) if key.is_granted() && self.removed.contains(&node) => Some(Bar::Removed(node)),
            _ => None,
        }
    }

    /// Takes what `other` knows better. Returns whether that changes which keys are refused.
    pub fn merge(&mut self, other: &Revocations) -> bool {
        let mut has_changed = !other.ids.is_subset(&self.ids);
        self.ids.extend(&other.ids);
        if other.removed_as_of > self.removed_as_of {
            has_changed |= self.removed != other.removed;
            self.removed.clone_from(&other.removed);
            self.removed_as_of = other.removed_as_of;
        }
        has_changed
    }

    /// What the view says about removed nodes.
    pub fn of_view(view: &View) -> Revocations {
        let removed = view.duties.iter().filter(|(_, duty)| **duty == Duty::Removed);
        Revocations {
            ids: BTreeSet::new(),
            removed: removed.map(|(&node, _)| node).collect(),
            removed_as_of: view.ordered_at,
        }
    }
}

/// When a key was granted: the last [order](View::ordered_at) that the operator's file knew of. It is 0 for a key from release 0.2.
pub type GrantTime = u64;

/// Which keys count for a node that was added again after its removal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutoff {
    /// Those that were granted at this time or later.
    pub since: GrantTime,
    /// And the one with which it ran when it was added.
    pub spared: Option<KeyId>,
}

impl Cutoff {
    fn bars(self, id: KeyId, granted_at: GrantTime) -> bool {
        granted_at < self.since && self.spared != Some(id)
    }

    /// The later of the two. Of one time, what either bars: an `add` may have failed, and found another machine there the next time.
    fn join(self, other: Cutoff) -> Cutoff {
        match self.since.cmp(&other.since) {
            Ordering::Less => other,
            Ordering::Equal if self != other => Cutoff { spared: None, ..self },
            _ => self,
        }
    }
}

/// Each node's last.
pub type Cutoffs = BTreeMap<NodeId, Cutoff>;

/// All that a process knows against keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Withdrawals {
    /// What every level has.
    pub revocations: Revocations,
    /// They only rise.
    pub cutoffs: Cutoffs,
}

impl Withdrawals {
    /// Why the key is refused, if it is.
    pub fn bar(&self, key: &Key, granted_at: GrantTime) -> Option<Bar> {
        let is_cut_off = |node| self.cutoffs.get(&node).is_some_and(|it| it.bars(key.id, granted_at));
        self.revocations.bar(key).or(match key.role {
            Role::Node(node) if key.is_granted() && is_cut_off(node) => Some(Bar::Removed(node)),
            _ => None,
        })
    }

    /// Takes the later of each node's cutoffs. Returns whether any has risen.
    pub fn raise(&mut self, cutoffs: &Cutoffs) -> bool {
        let mut has_risen = false;
        for (&node, &cutoff) in cutoffs {
            let known = self.cutoffs.entry(node).or_default();
            let joined = known.join(cutoff);
            has_risen |= std::mem::replace(known, joined) != joined;
        }
        has_risen
    }
}

/// What endpoints tell each other about keys. Only nodes and the operator are believed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyMessage {
    /// To be merged. A node passes on whatever was new to it.
    Revoked(Revocations),
    /// The receiver is to read its file again. A node passes this on to its programs.
    Reload {
        /// The sender has a newer key than this link was made with, so the receiver is to dial anew.
        renews: bool,
    },
    /// Answered by `Report`.
    Ask,
    /// Answers `Ask`.
    Report(KeyReport),
    /// To be merged, and passed on like `Revoked`. From level 2 on.
    Cutoffs(Cutoffs),
}

/// What a node knows about keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyReport {
    /// Its own, under the newest authority that it has.
    pub own: Key,
    /// The keys at the other ends of its links, each with the number of links. The asker's link is left out.
    pub linked: BTreeMap<Key, u32>,
    /// The revoked keys and retired authorities that are on its disk.
    pub saved: BTreeSet<KeyId>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn revocations(ids: &[u64], removed: &[NodeId], removed_as_of: u64) -> Revocations {
        let ids = ids.iter().copied().map(KeyId).collect();
        Revocations { ids, removed: removed.iter().copied().collect(), removed_as_of }
    }

    #[test]
    fn copies_merge_alike_in_any_order_and_only_news_counts_as_a_change() {
        let copies = [revocations(&[1], &[4], 10), revocations(&[2], &[], 20), revocations(&[], &[5], 15)];
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let mut merged = Revocations::default();
            for index in order {
                merged.merge(&copies[index]);
            }
            assert_eq!(merged, revocations(&[1, 2], &[], 20));
            assert!(!copies.iter().any(|copy| merged.merge(copy)));
        }
    }

    #[test]
    fn only_the_last_add_spares_an_earlier_key_and_only_if_its_tries_agree() {
        let counts = |cutoffs: &[(GrantTime, u64)]| {
            let mut known = Withdrawals::default();
            for &(since, spared) in cutoffs {
                known.raise(&Cutoffs::from([(3, Cutoff { since, spared: Some(KeyId(spared)) })]));
            }
            let key = |id| Key { authority: KeyId(9), id: KeyId(id), role: Role::Node(3) };
            [(1, 0), (2, 5), (3, 20)].map(|(id, granted_at)| known.bar(&key(id), granted_at).is_none())
        };
        assert_eq!(counts(&[(10, 1), (10, 1)]), [true, false, true]);
        assert_eq!(counts(&[(10, 1), (20, 2), (10, 1)]), [false, true, true]);
        assert_eq!(counts(&[(10, 1), (10, 2), (10, 1)]), [false, false, true]);
    }

    #[test]
    fn a_key_is_barred_by_its_id_its_authority_or_its_node() {
        let known = revocations(&[1, 7], &[4], 10);
        let bar = |authority, id, role| known.bar(&Key { authority: KeyId(authority), id: KeyId(id), role });
        assert_eq!(bar(2, 7, Role::Program), Some(Bar::Revoked(KeyId(7))));
        assert_eq!(bar(1, 8, Role::Program), Some(Bar::Retired));
        assert_eq!(bar(2, 8, Role::Node(4)), Some(Bar::Removed(4)));
        assert_eq!(bar(2, 8, Role::Node(3)), None);
        assert_eq!(bar(2, 2, Role::Node(4)), None, "the operator's file could claim any other number");
    }
}
