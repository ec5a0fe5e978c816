//! The first frames of a connection: the listener's wire version and its [`Hello`], the dialler's, and the listener's [`Verdict`].

use holdfast_wire::identity::{History, ProcessId};
use holdfast_wire::keys::Bar;
use holdfast_wire::levels::{InForce, Levels, Mismatch};
use holdfast_wire::message::{self, WIRE_VERSION};
use holdfast_wire::{NodeId, Peer, Role};
use serde::{Deserialize, Serialize};

use crate::ClusterId;

/// What each end of a new connection says of itself, before any message. A later release may append fields, which this one ignores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Comes first in every version, so that any two can tell that they differ.
    pub wire_version: u32,
    /// The id in the sender's cluster file, which must be the receiver's too.
    pub cluster: ClusterId,
    /// Who the sender says that it is.
    pub from: Peer,
    /// Tells this dial from those that the sender has given up.
    pub mark: Mark,
    /// From a dialler that does not want a new link, but a hedge for the one whose dialler had this mark.
    pub hedge_for: Option<Mark>,
    /// Empty from a command, and from a program or a node that has yet to learn it.
    pub history: History,
    /// From a node that the root has registered: its place among that node's processes.
    pub registered_at: Option<u64>,
    /// From a node: what the root will register it as.
    pub process: Option<ProcessId>,
    /// From the operator's command, for which a node keeps some places.
    pub is_command: bool,
    /// What the sender's release speaks.
    pub levels: Levels,
    /// The cluster's level, as far as the sender knows.
    pub level: InForce,
}

/// A moment in a process's life, by which to tell a new dial from one that its maker has given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Drawn at random when the process starts.
    pub incarnation: u64,
    /// How many hellos it has sent as a dialler.
    pub dials: u64,
}

/// The listener's answer to a dialler's hello, which decides whether the connection becomes the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// This connection is now the pair's link. The listener's own dials up to the mark are void.
    Welcome(Mark),
    /// Both ends dialled at once, and the other connection won.
    Crossed,
    /// As `Welcome`, to a compute node: the name that the listener knows it by on this link.
    Named(u64),
    /// The listener has no file to spare for another compute node.
    Full,
    /// The listener knows of a later process of the dialler's node.
    Replaced,
    /// The dialler's key no longer counts.
    Barred(Bar),
}

/// Why the process at a node's address will not do, as opposed to not answering.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Its secret or its cluster's id is not ours.
    #[error(
        "it belongs to another cluster: the cluster file's secret is not its secret. \
         Or a rotation has retired this file's key. Use a current file of its cluster"
    )]
    OtherCluster,
    /// Its wire version is this one, and not ours.
    #[error(
        "it speaks wire version {0}, and this program speaks {WIRE_VERSION}. \
         Release 0.1 works with no other, so upgrade everything from it at once"
    )]
    OtherVersion(u32),
    /// Its release cannot take part at the cluster's level.
    #[error("its release {0}")]
    ItsLevel(Mismatch),
    /// Ours cannot.
    #[error("this program's release {0}")]
    OwnLevel(Mismatch),
    /// It has not noted a level that all nodes once had.
    #[error(
        "its directory is from before an upgrade that this program has seen finished. \
         If all nodes have gone back to snapshots, restart the program"
    )]
    WentBack,
    /// It is this node, and not the one that was dialled.
    #[error("node {0} answers at its address. Check each node's --id against the cluster file")]
    OtherNode(NodeId),
    /// It cannot open a file for another compute node.
    #[error(
        "it has as many programs attached as its limit on open files allows. \
         Stop some, or restart it with a higher limit (ulimit -Hn)"
    )]
    Full,
    /// It belongs to a history that ours must not mix with.
    #[error(
        "its data is of another history of the cluster: nodes were emptied, or the root was forced on, without it. \
         If its data is not the one to keep, stop it and empty its directory"
    )]
    OtherHistory,
    /// A later process has been registered as that node.
    #[error("a process answers at its address that a later start of that node has replaced. Switch it off")]
    Replaced,
    /// It refuses the key in our cluster file.
    #[error("this cluster file's {0}. The operator makes another with `holdfast grant`")]
    OurKey(Bar),
    /// We refuse its key.
    #[error("its {0}. Stop it, or give it a new file from `holdfast grant`")]
    ItsKey(Bar),
    /// It is linked, and does not answer our key yet.
    #[error(
        "it is starting, and cannot know which keys are revoked until it hears from the root. \
         Start the other nodes, or ask with the operator's file"
    )]
    Starting,
    /// It claims to be a node, and its key has this other role.
    #[error("what answers at its address has the key of {0}")]
    OtherRole(Role),
}

impl Hello {
    /// Reads the other end's hello, and checks that it can talk to the sender of this one.
    pub fn read_other(&self, body: &[u8]) -> Result<Hello, Refusal> {
        let version = message::decode::<u32>(body).map_or(0, |(version, _)| version);
        match message::decode::<Hello>(body) {
            Ok((other, _)) if version == self.wire_version && other.cluster == self.cluster => {
                // What a node has assumed before the founding says nothing of a cluster that exists.
                let is_assumed = !self.history.is_founded() && other.history.is_founded();
                let level = if is_assumed { other.level } else { self.level.join(other.level) };
                self.levels.check_reads(other.levels, level).map_err(Refusal::OwnLevel)?;
                other.levels.check_reads(self.levels, level).map_err(Refusal::ItsLevel)?;
                Ok(other)
            }
            Ok(_) if version == self.wire_version => Err(Refusal::OtherCluster),
            _ => Err(Refusal::OtherVersion(version)),
        }
    }
}

#[cfg(test)]
mod golden {
    use holdfast_golden::{check, recode};

    #[test]
    fn golden_bytes_of_the_greeting() {
        check("hello", recode::<super::Hello>);
        check("verdict", recode::<super::Verdict>);
    }
}
