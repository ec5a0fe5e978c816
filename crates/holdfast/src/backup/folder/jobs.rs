//! What a command and a worker say to each other. It is part of level 3.
//!
//! An order lists all the jobs that its node is to have, and is repeated. So a worker keeps nothing that a restart could lose.

use std::ffi::OsString;

use holdfast_wire::Epoch;
use holdfast_wire::identity::TimelineId;
use holdfast_wire::ids::HomeId;
use holdfast_wire::time::Time;
use serde::{Deserialize, Serialize};

use super::part::{Part, Shelf};

#[derive(Serialize, Deserialize)]
pub struct Order {
    /// Drawn by the command.
    pub session: u64,
    pub folder: OsString,
    /// For a restore: a cluster file whose key may write.
    pub grant: Option<Vec<u8>>,
    /// By their numbers. None ends the session.
    pub jobs: Option<Vec<(u64, Job)>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Job {
    pub stripe: HomeId,
    /// Those that the stripe has so far, oldest first.
    pub parts: Vec<Part>,
    pub task: Task,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Task {
    Copy(Pass),
    Check,
    Write {
        restorer: Epoch,
        /// The cluster has the same shape, so the heap's books are written as they are.
        with_books: bool,
        /// The backup's space had grown past its books.
        has_seam: bool,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pass {
    pub shelf: Shelf,
    pub timeline: TimelineId,
    pub since: Time,
    pub stamp: Time,
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub session: u64,
    /// None once the session has ended.
    pub jobs: Option<Vec<(u64, State)>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum State {
    /// In bytes.
    Running {
        done: u64,
        all: u64,
    },
    Done(Outcome),
    /// Another node may do better.
    Unable(String),
    Failed(String),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Outcome {
    /// With no part if nothing has changed.
    Copied {
        part: Option<Part>,
        is_exact: bool,
    },
    /// The nodes may have gone back, so the pass's stamps mean nothing any more.
    OtherTimeline,
    Whole,
}

pub fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    holdfast_wire::message::encode(value, &mut bytes);
    bytes
}
