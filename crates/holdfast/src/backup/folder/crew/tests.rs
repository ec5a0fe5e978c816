//! The crew, beside workers that follow a script. Each exchange counts as its `wait`, so minutes pass at once.

use std::fs;

use holdfast_wire::GroupId;
use holdfast_wire::disk::Members;
use holdfast_wire::identity::{Admission, TimelineId};
use holdfast_wire::status::{NodeStatus, ReplicaStatus, Standing};
use holdfast_wire::time::Time;

use super::super::jobs::Pass;
use super::super::part::Shelf;
use super::*;

const SHELF: Shelf = Shelf { point: 1, id: 1 };
const DONE: State = State::Done(Outcome::Whole);
const SECOND: Duration = Duration::from_secs(1);

/// What a worker is asked about one job.
struct Asked {
    node: NodeId,
    stripe: u32,
    /// For how many exchanges the node has had it.
    age: u64,
    folder: PathBuf,
}

/// Three nodes, each of which leads one home.
struct Script<F> {
    /// None if the node is silent.
    answer: F,
    ages: BTreeMap<u64, u64>,
    /// The limit on writes, whenever it changed.
    limits: Vec<Option<u64>>,
    warnings: Vec<String>,
}

fn incumbents() -> Incumbents {
    let admitted = vec![Admission { node: 0, incarnation: Default::default(), at: Default::default() }];
    let blank: ReplicaStatus = decode(&[0; 256]).unwrap().0;
    let members = Members { voters: vec![0], admitted, ..Members::default() };
    let replica = |group| ReplicaStatus {
        group,
        standing: Standing::Leading,
        members: members.clone(),
        ..blank.clone()
    };
    let replicas = [GroupId::Root].into_iter().chain((0..3).map(GroupId::Home)).map(replica).collect();
    Incumbents::of([&NodeStatus { replicas, ..NodeStatus::default() }].into_iter())
}

impl<F: FnMut(Asked) -> Option<State>> Nodes for Script<F> {
    fn roster(&mut self) -> Roster {
        let (nodes, leaders) = (0..3).map(|node| ((node, true), Some(node))).collect();
        Roster { nodes, leaders, ordered_at: 0, incumbents: incumbents() }
    }

    fn exchange(
        &mut self,
        orders: Vec<(NodeId, Vec<u8>)>,
        limit: Option<u64>,
        _: Duration,
    ) -> Vec<(NodeId, Vec<u8>)> {
        self.limits.push(limit);
        self.limits.dedup();
        let report = |(node, order): (NodeId, Vec<u8>)| {
            let Order { session, folder, jobs, .. } = decode(&order).unwrap().0;
            let mut states = Vec::new();
            for (number, job) in jobs.iter().flatten() {
                let age = *self.ages.entry(*number).and_modify(|age| *age += 1).or_default();
                let asked = Asked { node, stripe: job.stripe, age, folder: folder.clone().into() };
                states.push((*number, (self.answer)(asked)?));
            }
            Some((node, to_bytes(&Report { session, jobs: jobs.map(|_| states) })))
        };
        orders.into_iter().filter_map(report).collect()
    }

    fn warn(&mut self, text: &str) {
        self.warnings.push(text.into());
    }
}

struct Ending {
    error: Option<String>,
    limits: Vec<Option<u64>>,
    warnings: Vec<String>,
}

/// One pass over three stripes, with a limit on writes of 1,000 bytes a second.
fn copy(answer: impl FnMut(Asked) -> Option<State>) -> Ending {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(SHELF.path(folder.path())).unwrap();
    let mut script = Script { answer, ages: BTreeMap::new(), limits: Vec::new(), warnings: Vec::new() };
    let mut crew = Crew::new(&mut script, folder.path(), folder.path());
    crew.write_bytes_per_s = Some(1000);
    crew.muster();
    let task =
        Task::Copy(Pass { shelf: SHELF, timeline: TimelineId::NONE, since: Time::ZERO, stamp: Time(1) });
    let error = crew.run((0..3).map(|stripe| Job { stripe, parts: Vec::new(), task }), &|_, _| {}).err();
    drop(crew);
    Ending { error: error.map(|it| it.to_string()), limits: script.limits, warnings: script.warnings }
}

fn running(done: u64) -> State {
    State::Running { done, all: u64::from(u32::MAX) }
}

fn exchanges_in(time: Duration) -> u64 {
    time.div_duration_f64(ASK_INTERVAL + 3 * ASK_INTERVAL_PER_NODE) as u64
}

#[test]
fn a_standstill_of_all_nodes_bars_none_and_lifts_the_limit_on_writes_until_one_moves() {
    let (hang, end) = (exchanges_in(120 * SECOND), exchanges_in(121 * SECOND));
    let ending =
        copy(|Asked { age, .. }| Some(if age < end { running(age.saturating_sub(hang)) } else { DONE }));
    assert_eq!((ending.error, ending.warnings), (None, Vec::new()));
    assert_eq!(ending.limits, [1000, u64::MAX, 1000, u64::MAX].map(Some));
}

#[test]
fn a_folder_that_hangs_for_good_is_named_as_the_cause() {
    let ending = copy(|_| Some(running(0)));
    assert!(ending.error.unwrap().contains("Its file server may hang") && ending.warnings.is_empty());
}

#[test]
fn a_node_that_stands_still_alone_leaves_its_share_to_the_others() {
    let ending = copy(|Asked { node, .. }| Some(if node == 1 { running(0) } else { DONE }));
    assert_eq!(ending.error, None);
    assert_eq!(ending.warnings, ["Going on without node 1: its work has stood still for 90s"]);
}

#[test]
fn a_node_whose_worker_keeps_dying_leaves_its_share_to_the_others() {
    let ending = copy(|Asked { node, age, .. }| {
        assert!(age < exchanges_in(STANDSTILL), "it still has its share");
        Some(if node == 1 { running(age % 10) } else { DONE })
    });
    assert_eq!(ending.error, None);
    assert!(matches!(&ending.warnings[..], [only] if only.contains("node 1: its worker keeps dying")));
}

#[test]
fn what_a_dead_node_or_worker_has_written_is_deleted_before_its_job_begins_again() {
    for is_silent in [true, false] {
        let (mut parts, mut has_died) = (BTreeMap::<u32, PathBuf>::new(), false);
        let ending = copy(|Asked { node, stripe, age, folder }| {
            if age == 0 {
                let path = Part::new(SHELF, stripe).path(&folder);
                fs::write(&path, "lines").unwrap();
                assert!(parts.insert(stripe, path).is_none_or(|former| !former.exists()));
                assert!(parts.values().all(|it| it.exists()));
            }
            match (node, age) {
                (1, 0) if !has_died => Some(running(5)),
                (1, _) if is_silent => None,
                (1, _) if !std::mem::replace(&mut has_died, true) => Some(running(0)),
                _ => Some(DONE),
            }
        });
        assert_eq!(ending.error, None);
    }
}
