//! Which of its directories a node last served each group from. `crates/core/replication/recovery.md` has the rule.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::GroupId;

/// A value for each group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByGroup<T> {
    /// For every group that is not listed.
    pub rest: T,
    /// The exceptions.
    pub listed: BTreeMap<GroupId, T>,
}

impl<T: Copy + PartialEq> ByGroup<T> {
    /// The same value for all.
    pub fn all(rest: T) -> ByGroup<T> {
        ByGroup { rest, listed: BTreeMap::new() }
    }

    /// That group's value.
    pub fn of(&self, group: GroupId) -> T {
        self.listed.get(&group).copied().unwrap_or(self.rest)
    }

    /// Each value that some group has.
    pub fn values(&self) -> impl Iterator<Item = T> {
        self.listed.values().copied().chain([self.rest])
    }

    /// Combines each group's two values.
    pub fn zip<U: PartialEq>(&self, other: &ByGroup<T>, combine: impl Fn(T, T) -> U) -> ByGroup<U> {
        let rest = combine(self.rest, other.rest);
        let groups = self.listed.keys().chain(other.listed.keys());
        let values = groups.map(|&group| (group, combine(self.of(group), other.of(group))));
        ByGroup { listed: values.filter(|(_, value)| *value != rest).collect(), rest }
    }
}

/// What a node's markers say of the directory that it runs in, for one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tenancy {
    /// They name it. Only then may its replica be confirmed, and acknowledge anything new.
    #[default]
    Current,
    /// They name none, or the one of which it is a copy. Its disk counts.
    Unmarked,
    /// The node has served from another directory since, so this one counts as empty.
    Former,
}
