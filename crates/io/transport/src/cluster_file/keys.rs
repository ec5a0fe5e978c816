//! The keys in a cluster file: granting them, and rotating the authority.
//!
//! The operator's file holds the authority's secret, and its processes certify themselves in whatever role they need. A granted file
//! holds a key of its own, with certificates for its roles only.

use holdfast_wire::keys::{GrantTime, Key, KeyId};
use holdfast_wire::{Epoch, Role};

use super::ClusterFile;
use crate::certificates::{Grant, Secret, Signed, seal_id, workers_key_id};
use crate::credentials::Credentials;

/// What a cluster file's key does not allow.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// The file was granted for other roles than this one.
    #[error(
        "this cluster file was granted to {}, not to {needed}. {}",
        Role::list(held),
        if *needed == Role::Operator { "Use the file that `holdfast init` wrote" } else { "Make one with `holdfast grant`" }
    )]
    OtherRole {
        /// What the file is good for.
        held: Vec<Role>,
        /// What it was to be used as.
        needed: Role,
    },
    /// The file is a salvage's.
    #[error("a salvage has one key of its own, which is neither granted nor rotated. Copy its file instead")]
    Salvage,
    /// The file is between the two steps of a rotation.
    #[error(
        "no new secret was drawn, since a rotation is under way. End it with `holdfast rotate --finish`. If the file may have \
         leaked since that one began, then rotate again"
    )]
    Rotating,
}

impl ClusterFile {
    /// What the file is good for. Only a machine's with several nodes has more than one role.
    pub fn roles(&self) -> Vec<Role> {
        match &self.grant {
            Some(grant) => {
                grant.signed.iter().take(1).flat_map(Signed::keys).map(|(key, _)| key.role).collect()
            }
            None => vec![Role::Operator],
        }
    }

    /// The first of its [roles](ClusterFile::roles).
    pub fn role(&self) -> Role {
        self.roles()[0]
    }

    /// Its key under each of its authorities, the newest first.
    pub fn keys(&self) -> Vec<Key> {
        let grant = self.grant_for(self.role());
        grant.signed.iter().filter_map(|signed| Some(signed.keys().next()?.0)).collect()
    }

    /// Whether the file can be used in this role. The operator's can in any.
    pub fn require(&self, needed: Role) -> Result<(), KeyError> {
        let held = self.roles();
        if self.grant.is_none() || held.contains(&needed) {
            Ok(())
        } else {
            Err(KeyError::OtherRole { held, needed })
        }
    }

    /// Whether the id is one of this cluster's. One that is mistyped passes once in 65,536 times.
    pub fn could_have_granted(&self, id: KeyId) -> bool {
        seal_id(&self.id.0, id.0) == id
    }

    /// A file with a new key that has these roles alone. During a rotation, both authorities certify it.
    pub fn grant(&self, roles: &[Role]) -> Result<ClusterFile, KeyError> {
        self.grant_as(seal_id(&self.id.0, rand::random()), roles)
    }

    /// A program's file for the workers of the restore with this epoch. Nodes revoke its key if that epoch ends before the restore has.
    pub fn grant_to_workers(&self, restorer: Epoch) -> Result<ClusterFile, KeyError> {
        self.grant_as(workers_key_id(&self.id.0, restorer), &[Role::Program])
    }

    /// A file with a new key that has the roles and the id of a `granted` one, so that one revocation withdraws both.
    pub fn renew(&self, granted: &ClusterFile) -> Result<ClusterFile, KeyError> {
        self.grant_as(granted.keys()[0].id, &granted.roles())
    }

    fn grant_as(&self, id: KeyId, roles: &[Role]) -> Result<ClusterFile, KeyError> {
        assert!(!roles.is_empty(), "a key has a role");
        self.require_authority()?;
        let grant = self.certify(Secret::random(), Some((id, self.ordered_at)), roles);
        Ok(ClusterFile {
            secret: None,
            former_secret: None,
            grant: Some(grant),
            ordered_at: 0,
            path: None,
            ..self.clone()
        })
    }

    /// Whether this is the operator's file, between the two steps of a rotation.
    pub fn is_rotating(&self) -> bool {
        self.former_secret.is_some()
    }

    /// Draws a new authority, and keeps the old one beside it. Fails during a rotation.
    pub fn begin_rotation(&mut self) -> Result<(), KeyError> {
        self.require_authority()?;
        if self.is_rotating() {
            return Err(KeyError::Rotating);
        }
        self.former_secret = self.secret.replace(Secret::random());
        Ok(())
    }

    /// Forgets the old authority. Call it once the cluster has retired that.
    pub fn end_rotation(&mut self) {
        self.former_secret = None;
    }

    /// Whether `other` is a file of this cluster with no authority's secret that this one lacks, so that nothing is lost with it.
    pub fn supersedes(&self, other: &ClusterFile) -> bool {
        let ours = Vec::from_iter(self.secrets());
        self.id == other.id && other.secrets().take(1).all(|secret| ours.contains(&secret))
    }

    fn require_authority(&self) -> Result<(), KeyError> {
        if self.salvage { Err(KeyError::Salvage) } else { self.require(Role::Operator) }
    }

    /// Newest first. A salvage's mark is part of its secret, so a file from which that was deleted, or to which it was added, is no
    /// way in.
    fn secrets(&self) -> impl Iterator<Item = Secret> {
        let marked = |secret: &Secret| Secret(secret.0.map(|byte| if self.salvage { !byte } else { byte }));
        self.secret.iter().chain(&self.former_secret).map(marked)
    }

    fn certify(&self, private_key: Secret, granted: Option<(KeyId, GrantTime)>, roles: &[Role]) -> Grant {
        let signed =
            self.secrets().map(|secret| Signed::by(&secret, &self.id.0, &private_key, granted, roles));
        Grant { signed: signed.collect(), private_key }
    }

    /// The same for each reading of one file, by which a process tells that its file has changed.
    fn grant_for(&self, role: Role) -> Grant {
        match self.secrets().next() {
            Some(newest) => self.certify(newest.derive(), None, &[role]),
            None => self.grant.clone().expect("a file has a secret or a grant"),
        }
    }

    pub(crate) fn credentials(&self, role: Role) -> Result<Credentials, KeyError> {
        self.require(role)?;
        Ok(Credentials::new(self.grant_for(role), role).expect("the file was checked when it was read"))
    }

    /// For a file that was just read. The error says what is wrong with it.
    pub(super) fn check_keys(&self) -> Result<(), String> {
        let Some(grant) = &self.grant else {
            return self.secret.as_ref().map(drop).ok_or("it has neither a secret nor a grant".into());
        };
        if self.secrets().next().is_some() || self.salvage || self.roles().is_empty() {
            return Err("its grant was edited".into());
        }
        let check = |role: Role| Credentials::new(grant.clone(), role).map(drop);
        self.roles()
            .into_iter()
            .try_for_each(check)
            .map_err(|error| format!("its grant is damaged ({error})"))
    }

    /// The comment that the file begins with.
    pub(super) fn heading(&self) -> String {
        if self.grant.is_none() {
            return "# The operator's file of a Holdfast cluster. Keep it private: its secret allows everything.\n\
                    # `holdfast grant` makes the files for nodes and programs from it.\n\n"
                .into();
        }
        let roles = Role::list(&self.roles());
        format!(
            "# Key {} of a Holdfast cluster, granted to {roles}.\n\
             # Keep it private. If it leaks, give that id to `holdfast revoke`.\n\n",
            self.keys()[0].id
        )
    }
}
