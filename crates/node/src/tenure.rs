//! Telling a directory that its node has left from the current one.
//!
//! A directory takes a group over once its replica has caught up. The markers record that first, and then the directory itself. So
//! the markers know of every takeover, and a directory knows only of its own.

use holdfast_storage::DirHandle;
use holdfast_wire::GroupId;
use holdfast_wire::tenure::{ByGroup, Tenancy};
use serde::{Deserialize, Serialize};

/// A directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenant {
    /// Its [id](holdfast_wire::trust::DirectoryId), which a copy shares.
    pub id: u64,
    /// Its [inode](holdfast_storage::DirHandle::inode), which a copy does not.
    pub inode: u64,
}

/// A takeover. The later one is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure {
    /// Orders takeovers even if the marker was lost in between.
    view_version: u64,
    serial: u64,
    pub tenant: Tenant,
}

pub type Tenures = ByGroup<Option<Tenure>>;

impl Tenant {
    /// `own` is this directory's record, and `marked` that of the markers.
    pub fn tenancy(self, own: Option<Tenure>, marked: Option<Tenure>) -> Tenancy {
        let was_here = own.is_some_and(|own| own.tenant == self);
        // A volume may be renamed when it is put aside.
        let may_be_original =
            own.is_some_and(|own| (own.tenant.inode ^ self.inode) & !DirHandle::VOLUME_BITS == 0);
        match marked.filter(|_| marked > own) {
            None if was_here => Tenancy::Current,
            Some(Tenure { tenant, .. }) if tenant.id != self.id || may_be_original && tenant != self => {
                Tenancy::Former
            }
            _ => Tenancy::Unmarked,
        }
    }

    /// The record of a directory that last ran under a release which kept none. Its logs know of the view of this version.
    pub fn presumed_tenures(self, marked: &Tenures, view_version: u64) -> Tenures {
        marked.zip(marked, |marked, _| match marked? {
            // It has served since, and that release has left the marker as it was.
            marked if marked.view_version < view_version => Some(marked),
            _ => Some(Tenure { view_version: 0, serial: 0, tenant: self }),
        })
    }

    /// Tenures that come after all the `known` ones: of these groups, or with `None` of all.
    pub fn take_over(self, groups: Option<Vec<GroupId>>, known: &Tenures, view_version: u64) -> Tenures {
        let last = known.values().flatten().max().map_or((0, 0), |it| (it.view_version, it.serial));
        let tenure =
            Some(Tenure { view_version: view_version.max(last.0), serial: last.1 + 1, tenant: self });
        match groups {
            Some(groups) => {
                ByGroup { rest: None, listed: groups.into_iter().map(|it| (it, tenure)).collect() }
            }
            None => ByGroup::all(tenure),
        }
    }
}

#[cfg(test)]
mod tests {
    use Tenancy::*;

    use super::*;

    #[test]
    fn an_earlier_releases_directory_is_former_unless_it_has_served_since_the_takeover() {
        let own = Tenant { id: 1, inode: 1 };
        for other in [Tenant { id: 1, inode: 2 }, Tenant { id: 2, inode: 2 }] {
            let marked = other.take_over(None, &Tenures::default(), 10);
            let tenancy = |version| own.tenancy(own.presumed_tenures(&marked, version).rest, marked.rest);
            assert_eq!([9, 10, 11].map(tenancy), [Former, Former, Unmarked]);
        }
        assert_eq!(own.presumed_tenures(&Tenures::default(), 9), Tenures::default());
    }

    #[test]
    fn only_a_later_takeover_makes_a_directory_former() {
        let [first, copy, backup, other] =
            [(1, 1), (1, 2), (1, 3), (2, 4)].map(|(id, inode)| Tenant { id, inode: inode << 32 });
        let [clone, renamed] = [1, 2].map(|volume| Tenant { inode: first.inode ^ volume, ..first });
        let at = |serial, tenant| Some(Tenure { view_version: 0, serial, tenant });
        for (what, tenant, own, marked, tenancy) in [
            ("a plain restart", first, at(1, first), at(1, first), Current),
            ("an upgrade", first, None, None, Unmarked),
            ("a crash between the two writes", first, None, at(1, first), Unmarked),
            ("a lost marker", first, at(1, first), None, Current),
            ("an old marker", other, at(2, other), at(1, first), Current),
            ("a directory that was left", first, at(1, first), at(2, other), Former),
            ("one that an earlier release left", first, None, at(1, other), Former),
            ("a move by copying", copy, at(1, first), at(1, first), Unmarked),
            ("its original", first, at(1, first), at(2, copy), Former),
            ("that on a renamed volume", renamed, at(1, first), at(2, copy), Former),
            ("a clone", clone, at(1, first), at(1, first), Unmarked),
            ("the clone's original", first, at(1, first), at(2, clone), Former),
            ("that on a renamed volume", renamed, at(1, first), at(2, clone), Former),
            ("a move back", first, at(2, copy), at(2, copy), Unmarked),
            ("a backup that is put back again", backup, at(1, first), at(2, copy), Unmarked),
        ] {
            assert_eq!(tenant.tenancy(own, marked), tenancy, "{what}");
        }
    }
}
