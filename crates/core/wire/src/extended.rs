//! The stored forms of [`Members`] and [`GroupView`].
//!
//! In disk format 19 both end in an option, and lack [what concerns trusted disks](crate::trust). That is stored as a third case of
//! the option, so the records, entries and checkpoints of that format are read as they are.

use serde::{Deserialize, Serialize};

use crate::disk::Members;
use crate::view::GroupView;

/// In postcard, the first two cases are those of an `Option<T>`.
#[derive(Serialize, Deserialize)]
enum OptionWith<T, More> {
    None,
    Some(T),
    With(Option<T>, More),
}

impl<T, More: Default + PartialEq> OptionWith<T, More> {
    fn join(option: Option<T>, more: More) -> Self {
        if more == More::default() { option.map_or(Self::None, Self::Some) } else { Self::With(option, more) }
    }

    fn split(self) -> (Option<T>, More) {
        match self {
            Self::None => (None, More::default()),
            Self::Some(value) => (Some(value), More::default()),
            Self::With(option, more) => (option, more),
        }
    }
}

impl Serialize for Members {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Members::serialize(self, serializer);
        }
        let Members {
            voters,
            learners,
            swap,
            changed_at,
            admitted,
            history,
            view_version,
            forced_from,
            disks,
        } = self;
        let rest = OptionWith::join(*forced_from, disks.clone());
        (voters, learners, swap, changed_at, admitted, history, view_version, rest).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Members {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Members, D::Error> {
        if deserializer.is_human_readable() {
            return Members::deserialize(deserializer);
        }
        let (voters, learners, swap, changed_at, admitted, history, view_version, rest) =
            Deserialize::deserialize(deserializer)?;
        let (forced_from, disks) = OptionWith::split(rest);
        Ok(Members {
            voters,
            learners,
            swap,
            changed_at,
            admitted,
            history,
            view_version,
            forced_from,
            disks,
        })
    }
}

impl Serialize for GroupView {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let GroupView { wanted, members, changed_at, leader, trusts_disks } = self;
        (wanted, members, changed_at, OptionWith::join(*leader, *trusts_disks)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for GroupView {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<GroupView, D::Error> {
        let (wanted, members, changed_at, rest) = Deserialize::deserialize(deserializer)?;
        let (leader, trusts_disks) = OptionWith::split(rest);
        Ok(GroupView { wanted, members, changed_at, leader, trusts_disks })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Swap;
    use crate::identity::{Admission, History};
    use crate::ids::{NodeId, Position, Term};
    use crate::message::{decode, encode};
    use crate::trust::{DirectoryId, Disks};

    fn recode<T: for<'de> Deserialize<'de>>(value: impl Serialize) -> T {
        let mut bytes = Vec::new();
        encode(&(value, 7u8), &mut bytes);
        let (value, rest) = decode(&bytes).unwrap();
        assert_eq!(rest, [7]);
        value
    }

    #[test]
    fn members_and_views_of_format_19_are_read_as_trusting_no_disk() {
        let at = Position { term: 2, index: 9 };
        let nodes: Vec<NodeId> = vec![0, 1];
        for forced_from in [None, Some(at)] {
            let former = (
                &nodes,
                &nodes,
                None::<Swap>,
                at,
                Vec::<Admission>::new(),
                History::default(),
                5u64,
                forced_from,
            );
            let mut members: Members = recode(former);
            assert_eq!(
                (members.view_version, members.forced_from, &members.disks),
                (5, forced_from, &Disks::default())
            );
            members.disks = Disks { are_trusted: true, directories: [(1, DirectoryId(3))].into() };
            assert_eq!(recode::<Members>(&members), members);
        }
        for leader in [None::<(NodeId, Term)>, Some((1, 2))] {
            let mut group: GroupView = recode((&nodes, &nodes, at, leader));
            assert_eq!((group.leader, group.trusts_disks), (leader, false));
            group.trusts_disks = true;
            assert_eq!(recode::<GroupView>(&group), group);
        }
    }
}
