//! Damaged disks and read errors: while each page and each entry is intact on some replica, all the data is served again.
//!
//! The tests know nothing of the disk's format. They find what to damage by the data's own bytes. Only [`ends`], [`pairs`] and [`halts`] read it.

mod differences;
mod ends;
mod format_19;
mod halts;
mod holes;
mod leavers;
mod pairs;
mod searches;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Seen, Setup, World, load};
use holdfast_storage::{Disk, MemoryDisk, inspect};
use holdfast_wire::identity::generation;
use holdfast_wire::message::{CompareMessage, RepairMessage, ReplicaBody};
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::status::{ReplicaStatus, Standing};
use holdfast_wire::view::forcing::Survivor;
use holdfast_wire::view::orders::Step;
use holdfast_wire::{GroupId, Message, NodeId, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::stage::*;

const HOME: GroupId = GroupId::Home(0);
const PAGES: u64 = 8;
/// Each page has a counter here, behind the places for labels. An add that was lost or repeated shows in it.
const COUNTER: u64 = 4000;

/// Home 0 is on nodes 0, 1 and 2. No checkpoint is written unless a test asks for it.
struct Scene {
    world: World,
    peer: Peer,
    /// The page of each commit so far.
    commits: Vec<u64>,
}

fn label(commit: usize) -> [u8; 8] {
    format!("<c{commit:05}>").into_bytes().try_into().unwrap()
}

fn place(commit: usize, page: u64) -> u64 {
    page * PAGE_BYTES as u64 + 8 * commit as u64
}

impl Scene {
    fn new() -> Scene {
        Scene::with(Setup::new(3, 1, 3))
    }

    fn with(mut setup: Setup) -> Scene {
        setup.storage.log_limit_bytes.get_or_insert(64 << 20);
        let (world, peer, _) = stage_with(setup);
        Scene { world, peer, commits: Vec::new() }
    }

    /// Returns the commit's number.
    fn commit(&mut self, page: u64) -> usize {
        let number = self.commits.len();
        let body = async move |attempt: &mut Try<Program>| {
            attempt.write(place(number, page), &label(number))?;
            attempt.add(page * PAGE_BYTES as u64 + COUNTER, 1)
        };
        let result =
            self.world.perform(self.peer, async move |program| run(&program, Mode::Writing, body).await);
        assert_eq!(result, Ok(()));
        self.commits.push(page);
        number
    }

    /// Commits to each page in order, and lets every live replica log that. Returns the first one's number.
    fn commit_to_all(&mut self) -> usize {
        let first = self.commits.len();
        (0..PAGES).for_each(|page| _ = self.commit(page));
        self.world.run_for(300 * MILLI);
        first
    }

    /// Node 1 logs nothing after it, until the test stops intercepting.
    fn commit_last(&mut self) -> usize {
        let mut has_passed = false;
        self.world.intercept(move |envelope| {
            is_raft(envelope, "append")
                && envelope.to == Peer::Node(1)
                && std::mem::replace(&mut has_passed, true)
        });
        self.commit(0)
    }

    fn checkpoint(&mut self, node: NodeId) {
        let before = self.world.coverage[Seen::Checkpoint];
        self.world.ask_for_checkpoint(node, HOME);
        assert!(self.world.run_until(SECOND, |world| world.coverage[Seen::Checkpoint] > before));
        self.world.run_for(300 * MILLI);
    }

    /// Where the commit's label is in the node's files of that kind.
    fn find(&self, node: NodeId, kind: &str, commit: usize) -> Vec<(String, usize)> {
        let disk = self.world.disk(node);
        let names =
            disk.list().unwrap().into_iter().map(|(name, _)| name).filter(|name| name.starts_with(kind));
        let label = label(commit);
        let places = names.flat_map(|name| {
            let bytes = disk.peek(&name);
            let starts = (0..bytes.len()).filter(|&at| bytes[at..].first_chunk() == Some(&label));
            starts.map(|at| (name.clone(), at)).collect::<Vec<_>>()
        });
        places.collect()
    }

    fn flip(&self, node: NodeId, kind: &str, commit: usize) {
        let places = self.find(node, kind, commit);
        assert!(!places.is_empty(), "commit {commit} is in no {kind} of node {node}");
        places.iter().for_each(|(name, at)| self.world.disk(node).tamper(name, |bytes| bytes[at + 3] ^= 1));
    }

    fn kept(&self, node: NodeId) -> usize {
        (0..self.commits.len()).filter(|&commit| !self.find(node, "", commit).is_empty()).count()
    }

    fn is_sound(&self, node: NodeId) -> bool {
        inspect(self.world.disk(node).copy()).unwrap().is_sound()
    }

    fn replica(&self, node: NodeId) -> ReplicaStatus {
        replica_of(&self.world, node)
    }

    /// Reads a page through a new compute node, and says whether it has each of its commits exactly once.
    fn has_page(&mut self, page: u64) -> Result<bool, Failure> {
        let mut expected = vec![0; PAGE_BYTES];
        let commits: Vec<usize> = (0..self.commits.len()).filter(|&it| self.commits[it] == page).collect();
        commits.iter().for_each(|&commit| expected[8 * commit..][..8].copy_from_slice(&label(commit)));
        expected[COUNTER as usize..][..8].copy_from_slice(&(commits.len() as u64).to_le_bytes());
        let body = async move |attempt: &mut Try<Program>| {
            let mut bytes = vec![0; PAGE_BYTES];
            attempt.read(page * PAGE_BYTES as u64, &mut bytes).await.map(|()| bytes)
        };
        let reader = self.world.attach();
        let found =
            self.world.perform(reader, async move |program| run(&program, Mode::ReadOnly, body).await);
        self.world.kill(reader, Death::Killed);
        Ok(found? == expected)
    }

    /// The cluster becomes whole by itself, serves everything, and has healed its disks.
    fn assert_all_served(&mut self) {
        await_whole(&mut self.world);
        self.assert_has_every_page();
        self.world.demand_agreement(5 * SECOND);
        self.world.run_for(SECOND);
        for node in self.world.nodes() {
            let report = inspect(self.world.disk(node).copy()).unwrap();
            assert!(report.is_sound(), "{report}");
        }
    }

    /// The operator's word on a node whose log has an unknown end, without letting any time pass.
    fn write_off(&mut self, node: NodeId) {
        self.world.tell_word(&self.world.word_on(&[node]));
    }

    fn restart_all(&mut self) {
        let nodes = self.world.nodes();
        start_all(&mut self.world, nodes);
    }
}

fn replica_of(world: &World, node: NodeId) -> ReplicaStatus {
    world.node(node).unwrap().status(false).replicas.into_iter().find(|it| it.group == HOME).unwrap()
}

#[test]
fn checkpoints_of_different_ages_with_different_bad_pages_mend_each_other() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    for node in 0..3 {
        scene.checkpoint(node);
        scene.commit_to_all();
    }
    lose_all_power(&mut scene.world);
    // Each page is good on one disk only.
    for (node, pages) in [(0, [1, 2]), (1, [2, 3]), (2, [3, 1])] {
        pages.iter().for_each(|page| scene.flip(node, "checkpoint", first + page));
    }

    scene.world.start(0);
    let kept = scene.kept(0);
    scene.world.run_for(5 * SECOND);
    assert_eq!(scene.kept(0), kept, "a node that is alone gives nothing up");
    assert_eq!(scene.replica(0).repair.map(|it| it.lost_pages), Some(2));
    start_all(&mut scene.world, [1, 2]);
    scene.assert_all_served();
}

/// Page 0 is intact only in node 0's checkpoint, which ends in the middle of the last page.
#[test]
fn a_page_that_is_intact_only_in_a_checkpoint_that_was_cut_short_is_served() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    (0..3).for_each(|node| scene.checkpoint(node));
    scene.commit_to_all();
    lose_all_power(&mut scene.world);
    (1..3).for_each(|node| scene.flip(node, "checkpoint", first));
    let (name, at) = scene.find(0, "checkpoint", first + PAGES as usize - 1).remove(0);
    scene.world.disk(0).tamper(&name, |bytes| bytes.truncate(at));
    assert!(!scene.find(0, "checkpoint", first).is_empty());
    scene.restart_all();
    scene.world.run_for(10 * SECOND);
    assert_eq!(scene.has_page(0), Ok(true));
    scene.assert_all_served();
}

/// A page that a stream lacks is a page of zeros, so a stream must never go on from where another left off.
#[test]
fn a_fetch_that_is_repeated_after_its_source_was_mended_gets_every_page() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    (0..2).for_each(|node| scene.checkpoint(node));
    lose_all_power(&mut scene.world);
    (0..4).for_each(|page| scene.flip(0, "checkpoint", first + page));
    scene.flip(1, "checkpoint", first + 6);
    // Node 2 is silent, node 0 gets no part, and node 1 gets none before it has sent one.
    let mut has_lent = false;
    scene.world.intercept(move |envelope| {
        let Message::Replica(message) = &envelope.message else { return false };
        let is_part = matches!(message.body, ReplicaBody::Repair(RepairMessage::Part { .. }));
        has_lent |= is_part && envelope.from == Peer::Node(1);
        (message.group == HOME && envelope.from == Peer::Node(2))
            || (is_part && (envelope.to == Peer::Node(0) || !has_lent))
    });
    scene.restart_all();
    assert!(scene.world.run_until(5 * SECOND, |world| replica_of(world, 1).repair.is_none()));
    assert!(scene.world.stop_intercepting().iter().any(|envelope| envelope.from == Peer::Node(1)));
    scene.world.intercept(|envelope| {
        envelope.from == Peer::Node(2)
            && matches!(&envelope.message, Message::Replica(it) if it.group == HOME)
    });
    assert!(scene.world.run_until(5 * SECOND, |world| replica_of(world, 0).repair.is_none()));
    scene.world.stop_intercepting();
    scene.assert_all_served();
}

#[test]
fn logs_with_different_bad_entries_mend_each_other() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    // Slow disks gather these in one frame.
    (0..3).for_each(|node| scene.world.drive(node).latency = 100 * MILLI);
    let first = scene.commits.len();
    for page in 0..PAGES {
        let number = scene.commits.len();
        scene.commits.push(page);
        scene.world.spawn(scene.peer, async move |program| {
            program.sleep(3 * MILLI * page).await;
            let body = async |attempt: &mut Try<Program>| {
                attempt.write(place(number, page), &label(number))?;
                attempt.add(page * PAGE_BYTES as u64 + COUNTER, 1)
            };
            run(&program, Mode::Writing, body).await.unwrap();
        });
    }
    scene.world.run_for(SECOND);
    (0..3).for_each(|node| scene.world.drive(node).latency = 200);
    scene.commit_to_all();
    lose_all_power(&mut scene.world);
    for (node, commits) in [(0, [3, 4]), (1, [4, 5]), (2, [5, 3])] {
        commits.iter().for_each(|commit| scene.flip(node, "log", first + commit));
    }
    scene.restart_all();
    scene.assert_all_served();
}

#[test]
fn an_entry_that_peers_have_trimmed_is_made_up_for_by_their_pages() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    (1..3).for_each(|node| scene.checkpoint(node));
    scene.commit_to_all();
    lose_all_power(&mut scene.world);
    scene.flip(0, "log", first + 2);
    scene.flip(1, "checkpoint", first + 4);
    scene.flip(2, "checkpoint", first + 5);
    scene.restart_all();
    scene.assert_all_served();
}

#[test]
fn a_page_that_only_a_replica_far_behind_has_is_brought_up_to_date() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    scene.checkpoint(1);
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.commit_to_all();
    scene.checkpoint(0);
    scene.commit_to_all();
    lose_all_power(&mut scene.world);
    (0..2).for_each(|node| scene.flip(node, "checkpoint", first + 3));
    scene.restart_all();
    scene.assert_all_served();
}

/// Node 2 has a bad page, and lacks the entries up to node 0's checkpoint. Node 1 offers it the empty state of a new disk.
#[test]
fn an_empty_peer_does_not_keep_a_damaged_replica_from_a_whole_peers_state() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    scene.checkpoint(2);
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.flip(2, "checkpoint", first + 3);
    scene.commit_to_all();
    scene.checkpoint(0);
    scene.world.run_for(5 * SECOND);
    scene.world.kill(Peer::Node(1), Death::PowerLoss);
    scene.world.drive(1).disk = MemoryDisk::new(1);
    scene.world.run_for(5 * SECOND);
    // It asks node 0 for the page first, and has heard of node 1's state by the time that the page comes.
    let is_part = |envelope: &Envelope| {
        let Message::Replica(message) = &envelope.message else { return false };
        matches!(message.body, ReplicaBody::Repair(RepairMessage::Part { .. }))
    };
    scene.world.intercept(move |it| is_part(it) || (is_of_home(it) && it.from == Peer::Node(1)));
    start_all(&mut scene.world, [1, 2]);
    scene.write_off(1);
    scene.world.run_for(5 * SECOND);
    scene.world.intercept(is_part);
    scene.world.run_for(2 * SECOND);
    assert_eq!(scene.replica(1).applied, 0);
    scene.world.stop_intercepting();
    scene.assert_all_served();
}

#[test]
fn a_missing_file_on_every_disk_loses_nothing() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    (0..3).for_each(|node| scene.checkpoint(node));
    let [early, _, _, late, _, _] = [(); 6].map(|()| scene.commit_to_all());
    lose_all_power(&mut scene.world);
    for (node, kind, commit) in [(0, "checkpoint", first), (1, "log", early + 4), (2, "log", late + 4)] {
        scene.world.disk(node).remove(&scene.find(node, kind, commit)[0].0).unwrap();
    }
    scene.restart_all();
    scene.assert_all_served();
}

/// Node 1's disk is from just before the last commit, and node 2 never had it. The two are a majority of whole disks.
#[test]
fn the_others_wait_for_what_only_a_damaged_disk_still_has() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    scene.checkpoint(0);
    scene.commit_to_all();
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.world.run_for(SECOND);
    let old = scene.world.disk(1).copy();
    scene.commit_last();
    lose_all_power(&mut scene.world);
    scene.world.stop_intercepting();
    scene.world.drive(1).disk = old;
    assert!(scene.is_sound(1));
    scene.flip(0, "checkpoint", first + 3);
    scene.world.drive(0).latency = 100 * MILLI;
    scene.restart_all();
    scene.assert_all_served();
}

#[test]
fn a_last_frame_that_was_followed_by_a_lull_is_not_taken_for_a_torn_one() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.world.kill(Peer::Node(2), Death::Killed);
    let last = scene.commit_last();
    scene.world.run_for(210 * MILLI);
    (0..2).for_each(|node| scene.world.kill(Peer::Node(node), Death::Killed));
    scene.world.stop_intercepting();
    (0..2).for_each(|node| scene.flip(node, "log", last));
    scene.restart_all();
    scene.world.run_for(5 * SECOND);
    assert_eq!(scene.world.leader(HOME), None, "an acknowledged commit is gone, so nothing may be served");
    scene.world.dismiss_oracle();
}

#[test]
fn a_page_that_is_bad_everywhere_blocks_its_home_alone_and_force_saves_the_rest() {
    let mut setup = Setup::new(3, 2, 3);
    setup.storage.log_limit_bytes = Some(64 << 10);
    let mut scene = Scene::with(setup);
    let first = scene.commit_to_all();
    (0..3).for_each(|node| scene.checkpoint(node));
    scene.commit_to_all();
    lose_all_power(&mut scene.world);
    (0..3).for_each(|node| scene.flip(node, "checkpoint", first + 3));
    scene.restart_all();
    assert!(scene.world.run_until(5 * SECOND, |world| replica_of(world, 0).standing == Standing::Lost));

    // The other home laps the log several times, and the disks stay bounded.
    let writer = scene.world.attach();
    (0..1000).for_each(|value| write(&mut scene.world, writer, Y, value));
    for node in 0..3 {
        assert!(scene.world.disk(node).used_bytes() < 256 << 10);
        assert!(scene.kept(node) >= scene.commits.len() - 1, "node {node} gave something up");
    }
    assert!(scene.has_page(0).is_err());

    lose_all_power(&mut scene.world);
    scene.restart_all();
    while !scene.world.run_until(SECOND, World::is_whole) {
        assert!(scene.world.now() < 120 * SECOND, "{}", scene.world.describe());
        scene.world.force_a_lost_group();
    }
    for page in 0..PAGES {
        assert_eq!(scene.has_page(page), Ok(page != 3), "page {page}");
    }
}

#[test]
fn read_errors_at_any_point_of_a_start_end_no_log_and_pass_without_an_operator() {
    for reads in 0.. {
        let mut scene = Scene::new();
        scene.commit_to_all();
        (0..3).for_each(|node| scene.checkpoint(node));
        (0..2).for_each(|_| _ = scene.commit_to_all());
        lose_all_power(&mut scene.world);
        (0..3).for_each(|node| scene.world.disk(node).fail_reads_after(reads));
        if (0..3).all(|node| scene.is_sound(node)) {
            assert!(reads > 10, "the start read too little to show much");
            break;
        }
        scene.restart_all();
        scene.world.run_for(3 * SECOND);
        (0..3).for_each(|node| scene.world.disk(node).read_well());
        scene.assert_all_served();
    }
}

/// Nodes 1 and 2 cannot read their logs' ends, and go on logging for the groups that can do without them.
#[test]
fn a_log_that_becomes_readable_again_still_counts_after_its_node_has_gone_on() {
    let mut scene = Scene::with(Setup::new(5, 2, 3));
    scene.commit_to_all();
    for node in [1, 2] {
        scene.world.kill(Peer::Node(node), Death::Killed);
        scene.world.disk(node).fail_reads_after(0);
    }
    start_all(&mut scene.world, [1, 2]);
    scene.world.run_for(5 * SECOND);
    assert_eq!(scene.world.leader(HOME), None);
    assert!(scene.world.replicas()[&GroupId::Home(1)].iter().all(|(_, it)| it.standing.is_confirmed()));
    [1, 2].into_iter().for_each(|node| scene.world.disk(node).read_well());
    scene.assert_all_served();
}

/// Node 1 takes an entry while it logs nothing. Its old files, readable again, would be a majority with nodes 3 and 4.
#[test]
fn files_that_a_replica_has_gone_on_without_never_count_as_whole() {
    // The leader never hears that node 4 has an entry. So it keeps its whole log, and node 1 needs no copy.
    let mut world = World::new(Setup::new(7, 1, 5), 1);
    world.intercept(|envelope| envelope.from == Peer::Node(4) && is_raft(envelope, "appended"));
    world.run_for(3 * SECOND);
    let mut scene = Scene { peer: world.attach(), world, commits: Vec::new() };
    scene.commit_to_all();
    scene.world.kill(Peer::Node(1), Death::Killed);
    scene.world.disk(1).fail_reads_after(0);
    scene.world.start(1);
    scene.world.stall_checkpoints(1);
    let has_joined = |world: &World| replica_of(world, 1).last == replica_of(world, 0).last;
    scene.world.run_for(SECOND);
    assert!(scene.world.run_until(5 * SECOND, has_joined));
    scene.world.intercept(|envelope| matches!(envelope.to, Peer::Node(3 | 4)) && is_raft(envelope, "append"));
    let before = replica_of(&scene.world, 1).last;
    let job = scene.world.spawn(scene.peer, async |program| {
        run(&program, Mode::Writing, async |attempt| attempt.write(0, &label(99))).await
    });
    scene.world.run_for(200 * MILLI);
    assert!(replica_of(&scene.world, 1).last > before);
    assert!(!job.is_done(), "a commit was acknowledged that two disks of five have");
    lose_all_power(&mut scene.world);
    scene.world.stop_intercepting();
    scene.world.disk(1).read_well();
    [0, 2].into_iter().for_each(|node| scene.world.drive(node).disk = MemoryDisk::new(0));
    scene.restart_all();
    scene.world.run_for(5 * SECOND);
    assert_eq!(scene.world.leader(HOME), None, "only two disks of five are whole, so nothing may be served");
    scene.world.dismiss_oracle();
}

impl Scene {
    /// So that each log has all that its node knows.
    fn kill_all_in_a_lull(&mut self) {
        self.world.run_for(250 * MILLI);
        self.world.nodes().for_each(|node| self.world.kill(Peer::Node(node), Death::Killed));
    }

    /// The disk refuses the record of its log's end, and gives every entry.
    fn hide_log_end(&self, node: NodeId) {
        let disk = self.world.disk(node);
        for (name, bytes) in disk.list().unwrap().into_iter().filter(|(name, _)| name.starts_with("end")) {
            (0..bytes as usize).for_each(|at| disk.refuse_block(&name, at));
        }
        assert!(inspect(disk.copy()).unwrap().end_is_unknown);
    }

    /// Stops all nodes, with the last commits on node 0 alone: node 1's disk is old, and node 2 was away. Returns the first of them.
    fn leave_commits_to_node_0(&mut self) -> usize {
        self.commit_to_all();
        self.world.kill(Peer::Node(2), Death::Killed);
        let old = self.world.disk(1).copy();
        let first = self.commit_to_all();
        self.kill_all_in_a_lull();
        self.world.drive(1).disk = old;
        first
    }
}

/// Node 1 is sent the log from its start, so no copy gives it a base, and it logs nothing until it has made a checkpoint.
#[test]
fn a_replica_that_logs_nothing_helps_to_commit_nothing() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.kill_all_in_a_lull();
    scene.hide_log_end(1);
    scene.restart_all();
    scene.write_off(1);
    scene.world.stall_checkpoints(1);
    let has_joined = |world: &World| {
        let [leader, damaged] = [0, 1].map(|node| replica_of(world, node));
        leader.standing == Standing::Leading && damaged.last == leader.last
    };
    assert!(scene.world.run_until(5 * SECOND, has_joined));
    scene.commit(0);

    scene.world.intercept(|envelope| envelope.to == Peer::Node(2) && is_raft(envelope, "append"));
    let number = scene.commits.len();
    let job = scene.world.spawn(scene.peer, async move |program| {
        run(&program, Mode::Writing, async |attempt| attempt.write(place(number, 0), &label(number))).await
    });
    scene.world.run_for(SECOND);
    assert_eq!(replica_of(&scene.world, 1).last, replica_of(&scene.world, 0).last);
    assert_eq!([0, 1, 2].map(|node| scene.find(node, "", number).is_empty()), [false, true, true]);
    assert!(!job.is_done(), "a commit was acknowledged that one disk has");
    scene.world.stop_intercepting();
    assert_eq!(scene.world.finish(job), Ok(()));
}

/// The entries that came while it logged nothing reach the disk only with its new base.
#[test]
fn a_replica_that_logs_again_helps_to_commit_nothing_before_its_base_is_flushed() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.kill_all_in_a_lull();
    scene.hide_log_end(1);
    scene.restart_all();
    scene.write_off(1);
    // Healing takes a dozen ops of this disk. If each took up to twice as long, chance would decide whether they end in time.
    scene.world.setup.jitter = false;
    scene.world.drive(1).latency = 300 * MILLI;
    let has_joined = |world: &World| {
        let [leader, damaged] = [0, 1].map(|node| replica_of(world, node));
        leader.standing == Standing::Leading && damaged.last == leader.last
    };
    assert!(scene.world.run_until(10 * SECOND, has_joined));
    scene.commit(0);

    // Only one append arrives, again and again: the answer to a new entry would wait for that entry's own flush.
    scene.world.intercept(|envelope| is_of_home(envelope) && is_raft(envelope, "append"));
    scene.world.spawn(scene.peer, async move |program| {
        run(&program, Mode::Writing, async |attempt| attempt.add(COUNTER, 1)).await
    });
    let is_for_node_1 = |envelope: &Envelope| {
        envelope.to == Peer::Node(1)
            && matches!(&envelope.message, Message::Replica(it) if it.group == HOME
                && matches!(&it.body, ReplicaBody::Raft(raft) if !raft.entries.is_empty()))
    };
    scene.world.run_for(50 * MILLI);
    let append = scene.world.intercepted().iter().find(|envelope| is_for_node_1(envelope)).unwrap().clone();
    let applied = scene.replica(0).applied;
    assert!(scene.replica(1).repair.is_some());
    assert!((0..500).any(|_| {
        scene.world.deliver(&append);
        scene.world.run_for(10 * MILLI);
        scene.replica(0).applied > applied
    }));
    assert!(scene.replica(1).repair.is_none(), "an entry was committed that one disk has");
}

/// The leader can commit nothing without the damaged replica, and has more than one append of entries that are not committed.
#[test]
fn a_pair_goes_on_once_its_damaged_replica_logs_again() {
    let mut scene = Scene::with(Setup::new(3, 1, 2));
    scene.commit_to_all();
    scene.world.intercept(|envelope| is_raft(envelope, "append"));
    for nth in 1..4 {
        scene.world.spawn(scene.peer, async move |program| {
            let body = async |attempt: &mut Try<Program>| attempt.write(nth << 18, &[1; 200 << 10]);
            run(&program, Mode::Writing, body).await
        });
    }
    scene.kill_all_in_a_lull();
    scene.world.kill(scene.peer, Death::Killed);
    scene.world.stop_intercepting();
    scene.hide_log_end(1);
    // The leader goes back to one append at a time when one is lost.
    let mut large = 0;
    scene.world.intercept(move |envelope| {
        let Message::Replica(message) = &envelope.message else { return false };
        let ReplicaBody::Raft(raft) = &message.body else { return false };
        let is_large = raft.entries.iter().any(|entry| entry.data.len() > 100 << 10);
        large += u32::from(is_large);
        is_large && large == 2
    });
    scene.restart_all();
    give_the_word(&mut scene.world, &[1]);
    scene.assert_all_served();
    assert_eq!(scene.world.stop_intercepting().len(), 1);
}

#[test]
fn commits_that_only_a_log_with_an_unreadable_end_has_are_kept() {
    let mut scene = Scene::new();
    scene.leave_commits_to_node_0();
    scene.hide_log_end(0);
    scene.restart_all();
    give_the_word(&mut scene.world, &[0]);
    scene.assert_all_served();
}

/// Each entry is intact on node 0 or node 1. For a while neither can read anything behind its bad frame.
#[test]
fn a_bad_bit_and_read_errors_behind_it_end_no_log() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.world.kill(Peer::Node(2), Death::Killed);
    let first = scene.commit_to_all();
    scene.kill_all_in_a_lull();
    for (node, commit) in [(0, first + 2), (1, first + 4)] {
        let (file, at) = scene.find(node, "log", commit).remove(0);
        scene.flip(node, "log", commit);
        let disk = scene.world.disk(node);
        let is_frame = |tag: &[u8]| tag == b"RECS" || tag == b"NEXT";
        let next = at + disk.peek(&file)[at..].windows(4).position(is_frame).unwrap();
        for (name, bytes) in disk.list().unwrap().into_iter().filter(|(name, _)| name.starts_with("log")) {
            let hidden = (0..bytes as usize).filter(|&at| (&name, at) >= (&file, next));
            hidden.for_each(|at| disk.refuse_block(&name, at));
        }
    }
    scene.restart_all();
    scene.world.run_for(3 * SECOND);
    (0..2).for_each(|node| scene.world.disk(node).read_well());
    scene.assert_all_served();
}

#[test]
fn a_commit_that_a_damaged_disk_knows_of_and_no_disk_has_blocks_its_home() {
    let mut scene = Scene::new();
    let first = scene.leave_commits_to_node_0();
    scene.flip(0, "log", first + 5);
    scene.restart_all();
    let kept = scene.kept(0);
    scene.world.run_for(5 * SECOND);
    assert_eq!(scene.world.leader(HOME), None, "an acknowledged commit is gone, so nothing may be served");
    assert_eq!([0, 1, 2].map(|node| scene.replica(node).standing), [Standing::Lost; 3]);
    assert_eq!(scene.kept(0), kept);

    while !scene.world.run_until(SECOND, World::is_whole) {
        assert!(scene.world.now() < 120 * SECOND, "{}", scene.world.describe());
        scene.world.force_a_lost_group();
    }
    for page in 0..PAGES {
        assert_eq!(scene.has_page(page), Ok(page < 5), "page {page}");
    }
}

fn is_of_home(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::Replica(it) if it.group == HOME)
}

/// Node 0 hears of the forced leader's term. Only then does node 1 bring the page that completes its files, of the log that was given up.
#[test]
fn files_from_before_a_force_are_not_mended_into_the_log_after_it() {
    let mut scene = Scene::with(Setup::new(5, 1, 3));
    let first = scene.commit_to_all();
    (0..2).for_each(|node| scene.checkpoint(node));
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.commit_to_all();
    scene.commits.truncate(PAGES as usize);
    scene.kill_all_in_a_lull();
    scene.world.kill(scene.peer, Death::Killed);
    (0..2).for_each(|node| scene.flip(node, "checkpoint", first + node as usize));
    scene.world.intercept(is_of_home);
    scene.restart_all();
    scene.world.run_for(2 * SECOND);
    (0..2).for_each(|node| scene.world.kill(Peer::Node(node), Death::Killed));
    scene.world.run_for(2 * SECOND);
    scene.world.force(HOME);
    assert!(scene.world.run_until(10 * SECOND, |world| world.leader(HOME) == Some(2)));

    scene.world.intercept(|envelope| {
        let is_copy =
            matches!(&envelope.message, Message::Replica(it) if matches!(it.body, ReplicaBody::Copy { .. }));
        envelope.to == Peer::Node(0) && (is_raft(envelope, "append") || is_copy && is_of_home(envelope))
    });
    scene.world.start(0);
    assert!(
        scene.world.run_until(10 * SECOND, |world| replica_of(world, 0).term == replica_of(world, 2).term)
    );
    scene
        .world
        .intercept(|envelope| is_of_home(envelope) && [envelope.from, envelope.to].contains(&Peer::Node(2)));
    scene.world.start(1);
    scene.world.run_for(5 * SECOND);
    scene.world.stop_intercepting();
    scene.assert_all_served();
}

/// Node 0's directory is put together from copies: of one incarnation, of an incarnation after an old copy was put back, and of one after a wipe.
#[test]
fn files_of_different_times_in_one_directory_lose_nothing() {
    for seed in 0..100 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut scene = Scene::new();
        let mut copies: Vec<MemoryDisk> = Vec::new();
        for _ in 0..6 {
            scene.commit_to_all();
            if random.random_bool(0.3) {
                scene.checkpoint(0);
            }
            copies.push(scene.world.disk(0).copy());
            if random.random_bool(0.4) {
                scene.world.kill(Peer::Node(0), Death::Killed);
                let old = copies.get(random.random_range(0..=copies.len()));
                scene.world.drive(0).disk = old.map_or(MemoryDisk::new(0), MemoryDisk::copy);
                scene.world.start(0);
                await_whole(&mut scene.world);
            }
        }
        lose_all_power(&mut scene.world);
        let disk = scene.world.disk(0);
        for copy in &copies {
            for (name, _) in copy.list().unwrap().into_iter().filter(|_| random.random_bool(0.15)) {
                disk.create(&name).unwrap();
                disk.tamper(&name, |bytes| *bytes = copy.peek(&name));
            }
        }
        scene.restart_all();
        scene.world.await_whole_giving_up(5 * SECOND, |node| node == 0);
        scene.assert_all_served();
    }
}

/// Node 0 is told to go on without a page, and dies before it has. Then node 1 comes back with that page.
#[test]
fn a_force_that_comes_to_nothing_leaves_no_page_zeroed() {
    for is_saved in [true, false] {
        let mut scene = Scene::with(Setup::new(5, 1, 3));
        let first = scene.commit_to_all();
        (0..3).for_each(|node| scene.checkpoint(node));
        scene.kill_all_in_a_lull();
        [0, 2].into_iter().for_each(|node| scene.flip(node, "checkpoint", first + 3));
        scene.restart_all();
        scene.world.intercept(is_of_home);
        scene.world.run_for(2 * SECOND);
        [1, 2].into_iter().for_each(|node| scene.world.kill(Peer::Node(node), Death::Killed));
        scene.world.stop_intercepting();
        if !is_saved {
            scene.world.stall_checkpoints(0);
        }
        let checkpoints = scene.world.coverage[Seen::Checkpoint];
        scene.world.force(HOME);
        if is_saved {
            // The disk has the base, and the node does not hear so.
            scene.world.drive(0).latency = 50 * MILLI;
            while scene.world.coverage[Seen::Checkpoint] == checkpoints {
                assert!(scene.world.now() < 60 * SECOND, "{}", scene.world.describe());
                scene.world.run_for(MILLI);
            }
            scene.world.pause(Peer::Node(0));
            scene.world.run_for(SECOND);
            scene.world.drive(0).latency = 200;
        } else {
            scene.world.run_for(3 * SECOND);
            assert!(!scene.world.node(0).unwrap().view().forcing.pending.is_empty());
            scene.world.start(2);
            scene.world.run_for(3 * SECOND);
            assert_eq!(scene.replica(2).repair.map(|it| it.lost_pages), Some(1), "zeros passed for the page");
            scene.world.kill(Peer::Node(2), Death::Killed);
        }
        scene.world.kill(Peer::Node(0), Death::Killed);
        start_all(&mut scene.world, 0..3);
        await_whole(&mut scene.world);
        scene.world.demand_agreement(SECOND);
        scene.assert_nothing_has_halted();
        // Once the base is durable, so is the force.
        assert_eq!(scene.has_page(3), Ok(!is_saved));
    }
}

/// Nodes 1 and 2 have only been cut off, and go on while node 0 is saving its zeros.
#[test]
fn a_replica_whose_force_is_withdrawn_while_it_saves_takes_its_lost_page_after_all() {
    let mut scene = Scene::with(Setup::new(5, 1, 3));
    let first = scene.commit_to_all();
    scene.checkpoint(0);
    scene.world.kill(Peer::Node(0), Death::Killed);
    scene.flip(0, "checkpoint", first + 3);
    scene.commit_to_all();
    scene.world.intercept(is_of_home);
    scene.world.start(0);
    scene.world.run_for(3 * SECOND);
    scene.world.drive(0).stalled_until = scene.world.now() + 6 * SECOND;
    let view = scene.world.view().unwrap().clone();
    let status = scene.world.node(0).unwrap().status(false);
    scene.world.begin_salvage();
    scene.world.order(&view, vec![Step::Force(0, Survivor::new(&status, &scene.replica(0)))]);
    assert!(
        scene.world.run_until(2 * SECOND, |world| !world.node(0).unwrap().view().forcing.pending.is_empty())
    );
    scene.world.run_for(200 * MILLI);
    scene.world.stop_intercepting();
    let is_forced = |world: &World| generation(replica_of(world, 0).term) > 0;
    assert!(!scene.world.run_until(10 * SECOND, is_forced), "a withdrawn order took effect");
    scene.assert_all_served();
    scene.assert_nothing_has_halted();
}

#[test]
fn the_scrubber_heals_damage_that_no_start_could_repair() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    (0..3).for_each(|node| scene.checkpoint(node));
    for kind in ["checkpoint", "log"] {
        let found = |world: &World, node| world.node(node).unwrap().status(false).scrub.damage_found;
        let before = [0, 1, 2].map(|node| found(&scene.world, node));
        let commit = if kind == "log" { scene.commit_to_all() + 2 } else { first + 1 };
        (0..3).for_each(|node| scene.flip(node, kind, commit));
        assert!((0..3).all(|node| !scene.is_sound(node)));
        scene.world.run_for(5 * SECOND);
        assert!((0..3).all(|node| scene.is_sound(node) && found(&scene.world, node) > before[node as usize]));
    }
    lose_all_power(&mut scene.world);
    scene.restart_all();
    scene.assert_all_served();
}

impl Scene {
    /// Has a bit of the next commit flip in a follower's memory, before any checksum is made of it.
    fn commit_wrongly_at(&mut self, followers: &[NodeId]) {
        self.commit_with_a_flipped_bit_at(followers, true);
    }

    /// With a new checksum, it stands for a bug in applying the entry.
    fn commit_with_a_flipped_bit_at(&mut self, followers: &[NodeId], is_summed_anew: bool) {
        let (number, victims) = (self.commits.len(), followers.to_vec());
        self.world.intercept(move |envelope| {
            victims.iter().any(|&node| envelope.to == Peer::Node(node)) && is_raft(envelope, "append")
        });
        let peer = self.peer;
        self.commits.push(0);
        let job = self.world.spawn(peer, async move |program| {
            let body = async |attempt: &mut Try<Program>| {
                attempt.write(place(number, 0), &label(number))?;
                attempt.add(COUNTER, 1)
            };
            run(&program, Mode::Writing, body).await
        });
        self.world.run_for(5 * MILLI);
        self.world.tolerate_differences();
        for mut envelope in self.world.stop_intercepting() {
            spoil(&mut envelope, number, is_summed_anew);
            self.world.deliver(&envelope);
        }
        assert_eq!(self.world.finish(job), Ok(()));
    }

    fn assert_nothing_has_halted(&self) {
        assert!(self.world.replicas().values().flatten().all(|(_, it)| it.standing != Standing::Halted));
    }
}

fn spoil(envelope: &mut Envelope, commit: usize, is_summed_anew: bool) {
    let Message::Replica(message) = &mut envelope.message else { unreachable!() };
    let ReplicaBody::Raft(raft) = &mut message.body else { unreachable!() };
    for entry in &mut raft.entries {
        let mut data = entry.data.to_vec();
        if let Some(at) = data.windows(8).position(|bytes| bytes == label(commit)) {
            data[at + 3] ^= 1;
            entry.data = data.into();
            if is_summed_anew {
                entry.data = holdfast_wire::disk::Entry::seal(&entry.commands());
            }
        }
    }
}

/// Both followers get the entry as a leader's bad memory would have left it, and would agree with each other.
#[test]
fn an_entry_that_was_spoilt_on_its_way_halts_nothing() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.commit_with_a_flipped_bit_at(&[1, 2], false);
    scene.world.run_for(6 * SECOND);
    scene.assert_nothing_has_halted();
    scene.assert_all_served();
    lose_all_power(&mut scene.world);
    scene.restart_all();
    scene.assert_all_served();
}

/// Node 0 needs the entries behind a bad one, and asks for them. The spoilt one is on its own disk, or on either peer's.
#[test]
fn an_entry_that_was_spoilt_on_its_way_to_a_disk_goes_into_no_repair() {
    for node in 0..3 {
        let mut scene = Scene::new();
        scene.world.drive(node).spoils = Some(label(5));
        scene.commit_to_all();
        scene.commit_to_all();
        lose_all_power(&mut scene.world);
        scene.world.drive(node).spoils = None;
        scene.flip(0, "log", if node == 0 { 2 } else { 5 });
        scene.restart_all();
        scene.assert_all_served();
    }
}

/// The commit is intact on both disks that acknowledged it. The bad bit is in the catalogue of its frame.
#[test]
fn intact_entries_of_a_damaged_last_frame_are_kept() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.world.run_for(SECOND);
    // Both disks are copied as soon as they have flushed the commit. Nothing later reaches them.
    let last = scene.commits.len();
    scene.commits.push(0);
    (0..2).for_each(|node| scene.world.drive(node).latency = 20 * MILLI);
    let job = scene.world.spawn(scene.peer, async move |program| {
        let body = async |attempt: &mut Try<Program>| {
            attempt.write(place(last, 0), &label(last))?;
            attempt.add(COUNTER, 1)
        };
        run(&program, Mode::Writing, body).await
    });
    let mut copies = [None, None];
    while !job.is_done() {
        scene.world.run_for(MILLI);
        for node in (0..2).filter(|&node| !scene.find(node, "log", last).is_empty()) {
            copies[node as usize].get_or_insert_with(|| scene.world.disk(node).copy());
        }
    }
    assert_eq!(scene.world.finish(job), Ok(()));
    lose_all_power(&mut scene.world);
    for (node, copy) in (0..).zip(copies) {
        scene.world.drive(node).disk = copy.unwrap();
        let (name, at) = scene.find(node, "log", last).remove(0);
        scene.world.disk(node).tamper(&name, |bytes| {
            let catalogue = bytes[..at].windows(4).rposition(|tag| tag == b"CTLG").unwrap();
            bytes[catalogue + 30] ^= 1;
        });
        assert!(!scene.is_sound(node), "node {node}: the damage passes for a torn write");
    }
    scene.restart_all();
    scene.assert_all_served();
}

impl Scene {
    /// Three commits reach only nodes 0 and 1, in the last frame of each. The power fails before another follows.
    fn with_three_commits_in_the_last_frames() -> (Scene, usize) {
        let (scene, first, _) = Scene::with_three_commits_and_old_copies();
        (scene, first)
    }

    /// The same, with copies of node 1's disk from just before them, and from one commit earlier.
    fn with_three_commits_and_old_copies() -> (Scene, usize, [MemoryDisk; 2]) {
        Scene::end_with_three_commits(Scene::new())
    }

    fn end_with_three_commits(mut scene: Scene) -> (Scene, usize, [MemoryDisk; 2]) {
        scene.commit_to_all();
        scene.world.kill(Peer::Node(2), Death::Killed);
        let older = scene.world.disk(1).copy();
        scene.commit(PAGES - 1);
        scene.world.run_for(SECOND);
        let old = [scene.world.disk(1).copy(), older];
        let first = scene.commits.len();
        let until = scene.world.now() + 40 * MILLI;
        (0..2).for_each(|node| scene.world.drive(node).stalled_until = until);
        let mut jobs = Vec::new();
        for page in 0..3 {
            let number = scene.commits.len();
            scene.commits.push(page);
            jobs.push(scene.world.spawn(scene.peer, async move |program| {
                program.sleep(5 * MILLI * page).await;
                let body = async |attempt: &mut Try<Program>| {
                    attempt.write(place(number, page), &label(number))?;
                    attempt.add(page * PAGE_BYTES as u64 + COUNTER, 1)
                };
                run(&program, Mode::Writing, body).await
            }));
            // So that the frame has them in this order.
            scene.world.run_for(3 * MILLI);
        }
        scene.world.run_for(30 * MILLI);
        let mut copies = [None, None];
        while !jobs.iter().all(|job| job.is_done()) {
            scene.world.run_for(50);
            for node in (0..2).filter(|&node| !scene.find(node, "log", first + 2).is_empty()) {
                copies[node as usize].get_or_insert_with(|| scene.world.disk(node).copy());
            }
        }
        jobs.into_iter().for_each(|job| assert_eq!(scene.world.finish(job), Ok(())));
        lose_all_power(&mut scene.world);
        (0..).zip(copies).for_each(|(node, copy)| scene.world.drive(node).disk = copy.unwrap());
        (scene, first, old)
    }

    /// The last block of the commit's frame that has no part of its entry, and lies before it.
    fn refuse_the_block_before(&self, node: NodeId, commit: usize) {
        let (name, at) = self.find(node, "log", commit).remove(0);
        let disk = self.world.disk(node);
        let bytes = disk.peek(&name);
        let [frame, cell] =
            [b"RECS", b"CELL"].map(|tag| bytes[..at].windows(4).rposition(|it| it == tag).unwrap());
        let refused = cell - disk.block_bytes() as usize;
        assert!(refused >= frame, "the entry is in its frame's first block");
        disk.refuse_block(&name, refused);
    }

    /// Only node 0 has the three commits, in a damaged frame behind an unknown end. Node 1's disk lacks them, and that many more.
    fn with_three_loose_commits(more: usize) -> Scene {
        let (mut scene, _, old) = Scene::with_three_commits_and_old_copies();
        scene.world.drive(1).disk = old[more].copy();
        scene.flip_catalogue(0, 0);
        scene.hide_log_end(0);
        scene
    }

    fn flip_in_the_last_frame(&self, node: NodeId, commit: usize) {
        self.flip(node, "log", commit);
        assert!(!self.is_sound(node), "node {node}: the damage passes for a torn write");
    }
}

/// Each commit is intact on one of the two disks that acknowledged it.
#[test]
fn last_frames_with_different_bad_entries_mend_each_other() {
    for pattern in 0..27 {
        let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
        // The node on which each commit is bad. Node 2 has none of them.
        let nodes = [pattern % 3, pattern / 3 % 3, pattern / 9];
        for (commit, node) in (first..).zip(nodes).filter(|&(_, node)| node != 2) {
            scene.flip_in_the_last_frame(node, commit);
        }
        scene.restart_all();
        scene.assert_all_served();
    }
}

/// The lost end may have held the only record of their term. If that term is used again, they would pass for its entries.
#[test]
fn loose_entries_are_given_up_once_a_later_term_begins() {
    let mut scene = Scene::with_three_loose_commits(0);
    scene.restart_all();
    scene.write_off(0);
    let repair_in = |envelope: &Envelope| match &envelope.message {
        Message::Replica(it) if it.group == HOME => match &it.body {
            ReplicaBody::Repair(repair) => Some(repair.clone()),
            _ => None,
        },
        _ => None,
    };
    let is_ask =
        move |envelope: &Envelope| matches!(repair_in(envelope), Some(RepairMessage::AskLoose { .. }));
    let is_answer = move |envelope: &Envelope| matches!(repair_in(envelope), Some(RepairMessage::Loose(_)));
    let ask = scene.world.run_until_sent(5 * SECOND, is_ask).unwrap();
    let count_lent = |world: &mut World| {
        world.intercept(is_answer);
        world.deliver(&ask);
        world.run_for(20 * MILLI);
        let answer = world.intercepted().last().and_then(repair_in);
        world.stop_intercepting();
        let Some(RepairMessage::Loose(entries)) = answer else { panic!("no answer") };
        entries.len()
    };
    assert!(count_lent(&mut scene.world) > 0);
    scene.assert_all_served();
    assert_eq!(count_lent(&mut scene.world), 0);
}

#[test]
fn entries_behind_a_bad_one_in_the_last_frame_outlast_restarts() {
    let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
    scene.flip_in_the_last_frame(0, first);
    scene.flip_in_the_last_frame(1, first + 1);
    // The home holds no election meanwhile.
    scene.world.intercept(is_of_home);
    for _ in 0..2 {
        scene.restart_all();
        scene.world.run_for(SECOND);
        scene.world.ask_for_checkpoint(0, HOME);
        scene.world.run_for(SECOND);
        lose_all_power(&mut scene.world);
    }
    scene.world.stop_intercepting();
    scene.restart_all();
    scene.assert_all_served();
}

/// Node 0 saves its draft, which is the best log, and its old files go. The entry that leads up to its loose one is bad there.
#[test]
fn loose_entries_outlast_checkpoints_and_restarts() {
    let mut scene = Scene::with_three_loose_commits(1);
    let last = scene.commits.len() - 1;
    scene.flip(0, "log", last - 2);
    scene.world.dismiss_oracle();
    // It does not get to stand.
    scene.world.intercept(|envelope| {
        matches!(&envelope.message, Message::Replica(it) if it.group == HOME && envelope.from == Peer::Node(0)
            && matches!(it.body, ReplicaBody::Raft(_) | ReplicaBody::Probe { candidacy: Some(_), .. }))
    });
    let loose_in = |envelope: &Envelope| match &envelope.message {
        Message::Replica(it) if it.group == HOME && envelope.from == Peer::Node(0) => match &it.body {
            ReplicaBody::Account { account, .. } => Some(account.loose.len()),
            _ => None,
        },
        _ => None,
    };
    for _ in 0..3 {
        scene.restart_all();
        scene.write_off(0);
        let is_saved = |world: &World| replica_of(world, 0).repair.is_none();
        assert!(scene.world.run_until(5 * SECOND, is_saved), "{}", scene.world.describe());
        scene.checkpoint(0);
        let account = scene.world.run_until_sent(5 * SECOND, move |it| loose_in(it).is_some()).unwrap();
        assert_eq!(loose_in(&account), Some(2));
        lose_all_power(&mut scene.world);
    }
    assert!(scene.is_sound(0));
}

#[test]
fn a_replica_that_is_set_aside_keeps_the_entries_behind_a_bad_one_in_its_last_frame() {
    let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
    scene.flip_in_the_last_frame(0, first);
    scene.flip_in_the_last_frame(1, first + 1);
    scene.flip(0, "log", 3);
    scene.restart_all();
    scene.assert_all_served();
}

#[test]
fn a_leader_that_differs_answers_rightly_before_it_is_compared() {
    let mut scene = Scene::with_a_copy_of_a_wrong_leader();
    scene.assert_the_wrong_leaders_bytes_are_not_read(scene.commits.len() - 2);
}

/// To ask other replicas at each read would not help. All that run hold what they would if a program had written those bytes.
#[test]
fn so_does_one_whose_only_right_peer_is_down() {
    let mut scene = Scene::with_a_copy_of_a_wrong_leader();
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.world.run_for(10 * SECOND);
    scene.assert_the_wrong_leaders_bytes_are_not_read(scene.commits.len() - 2);
}

#[test]
fn so_does_one_whose_only_right_peer_loses_those_very_bytes() {
    let mut scene = Scene::with_a_copy_of_a_wrong_leader();
    lose_all_power(&mut scene.world);
    scene.flip(2, "log", scene.commits.len() - 2);
    scene.restart_all();
    scene.world.run_for(10 * SECOND);
    scene.assert_the_wrong_leaders_bytes_are_not_read(scene.commits.len() - 2);
}

/// Node 0 has been started since. Only node 1 has that entry, behind a bad one.
#[test]
fn an_entry_behind_a_bad_one_in_the_last_frame_mends_a_hole_in_another_log() {
    let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
    scene.world.start(0);
    scene.world.run_for(SECOND);
    scene.world.kill(Peer::Node(0), Death::PowerLoss);
    scene.flip(0, "log", first + 1);
    assert!(!scene.is_sound(0));
    scene.flip_in_the_last_frame(1, first);
    scene.flip_in_the_last_frame(1, first + 2);
    scene.restart_all();
    scene.assert_all_served();
}

/// A blank answer would let the others go on without what only its disk has.
#[test]
fn a_replica_that_is_still_mending_neither_answers_nor_sends_a_probe() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    scene.checkpoint(1);
    lose_all_power(&mut scene.world);
    scene.flip(1, "", first);
    scene.world.intercept(
        |envelope| matches!(&envelope.message, Message::Replica(it) if matches!(it.body, ReplicaBody::Repair(_))),
    );
    scene.restart_all();
    let takes_part = |envelope: &Envelope| {
        envelope.from == Peer::Node(1)
            && matches!(&envelope.message, Message::Replica(it)
                if it.group == HOME && matches!(it.body, ReplicaBody::Probe { .. } | ReplicaBody::Account { .. }))
    };
    assert!(scene.world.run_until_sent(SECOND, takes_part).is_none());
    scene.world.stop_intercepting();
    scene.assert_all_served();
}

/// It would save an empty state, and the files that it is mending from would go.
#[test]
fn a_replica_that_is_still_mending_writes_no_checkpoint_when_asked() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    scene.checkpoint(1);
    lose_all_power(&mut scene.world);
    scene.flip(1, "", first);
    scene.world.intercept(is_of_home);
    scene.restart_all();
    scene.world.run_for(SECOND);
    let kept = scene.kept(1);
    let checkpoints = scene.world.coverage[Seen::Checkpoint];
    scene.world.ask_for_checkpoint(1, HOME);
    scene.world.run_for(2 * SECOND);
    assert_eq!(scene.world.coverage[Seen::Checkpoint], checkpoints);
    assert!(kept > 0 && scene.replica(1).repair.is_some());
    assert_eq!(scene.kept(1), kept);
}

/// As a leader it would count its own copy of each entry, which no disk has.
#[test]
fn a_replica_that_logs_nothing_does_not_offer_to_stand() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.kill_all_in_a_lull();
    scene.hide_log_end(1);
    scene.restart_all();
    scene.write_off(1);
    scene.world.stall_checkpoints(1);
    let has_joined = |world: &World| {
        let [leader, damaged] = [0, 1].map(|node| replica_of(world, node));
        leader.standing == Standing::Leading && damaged.last == leader.last
    };
    assert!(scene.world.run_until(5 * SECOND, has_joined));
    scene.world.kill(Peer::Node(0), Death::Killed);
    scene.world.start(0);
    let account_in = |envelope: &Envelope| match &envelope.message {
        Message::Replica(it) if it.group == HOME && envelope.from == Peer::Node(1) => match &it.body {
            ReplicaBody::Account { account, .. } => Some(account.clone()),
            _ => None,
        },
        _ => None,
    };
    let envelope = scene.world.run_until_sent(5 * SECOND, move |envelope| account_in(envelope).is_some());
    let account = account_in(&envelope.unwrap()).unwrap();
    assert!(account.last.index > 0 && account.voters.is_empty(), "{account:?}");
}

impl Scene {
    /// As in figure 8 of Raft's paper. Node 0 logs a commit alone, a rival logs the first entry of a later term alone, and node 0 leads
    /// again. Only the first entry of that last term makes its log better than the rival's: the disks stall once it is committed.
    /// The power fails when the commit is acknowledged. Returns the two nodes that have it.
    fn with_a_commit_that_a_later_term_carried() -> (Scene, [NodeId; 2]) {
        let mut scene = Scene::new();
        scene.commit_to_all();
        let is_cut_off = |envelope: &Envelope, node| {
            matches!(&envelope.message, Message::Replica(it) if it.group == HOME)
                && [envelope.from, envelope.to].contains(&Peer::Node(node))
        };
        scene.world.intercept(move |envelope| is_cut_off(envelope, 0) || is_raft(envelope, "append"));
        let number = scene.commits.len();
        scene.commits.push(0);
        let job = scene.world.spawn(scene.peer, async move |program| {
            let body = async |attempt: &mut Try<Program>| {
                attempt.write(place(number, 0), &label(number))?;
                attempt.add(COUNTER, 1)
            };
            run(&program, Mode::Writing, body).await
        });
        let term = scene.replica(0).term;
        let rival = |world: &World| (1..3).find(|&node| replica_of(world, node).last.term > term);
        assert!(scene.world.run_until(5 * SECOND, |world| rival(world).is_some()));
        let rival = rival(&scene.world).unwrap();
        scene.world.stop_intercepting();
        scene.world.intercept(move |envelope| is_cut_off(envelope, rival));
        let has_committed = |it: ReplicaStatus| it.last.term > term && it.applied == it.last.index;
        let deadline = scene.world.now() + 5 * SECOND;
        while !has_committed(scene.replica(0)) {
            assert!(scene.world.now() < deadline);
            scene.world.run_for(20);
        }
        let holders = [0, 3 - rival];
        let until = scene.world.now() + 5 * SECOND;
        holders.into_iter().for_each(|node| scene.world.drive(node).stalled_until = until);
        let copies = holders.map(|node| scene.world.disk(node).copy());
        assert!(scene.world.run_until(SECOND, |_| job.is_done()));
        assert_eq!(scene.world.finish(job), Ok(()));
        lose_all_power(&mut scene.world);
        for (node, copy) in holders.into_iter().zip(copies) {
            scene.world.drive(node).disk = copy;
            scene.world.drive(node).stalled_until = 0;
        }
        scene.world.stop_intercepting();
        (scene, holders)
    }

    /// Flips a bit in the catalogue of a frame, counted from the log's end. No segment must have been recycled.
    fn flip_catalogue(&self, node: NodeId, from_end: usize) {
        let disk = self.world.disk(node);
        let mut catalogues = Vec::new();
        for (name, _) in disk.list().unwrap().into_iter().filter(|(name, _)| name.starts_with("log")) {
            let bytes = disk.peek(&name);
            let starts = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"CTLG"));
            catalogues.extend(starts.map(|at| (name.clone(), at)));
        }
        let (name, at) = catalogues.into_iter().nth_back(from_end).unwrap();
        disk.tamper(&name, |bytes| bytes[at + 30] ^= 1);
    }
}

#[test]
fn a_bad_bit_beside_a_terms_first_entry_lets_no_rival_log_win() {
    for from_end in [[0, 0], [0, 1], [1, 0], [1, 1]] {
        let (mut scene, holders) = Scene::with_a_commit_that_a_later_term_carried();
        holders.into_iter().zip(from_end).for_each(|(node, frame)| scene.flip_catalogue(node, frame));
        scene.restart_all();
        scene.assert_all_served();
    }
}

#[test]
fn a_replica_that_stays_set_aside_keeps_its_loose_entries_through_restarts() {
    let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
    scene.flip_in_the_last_frame(0, first);
    scene.flip_in_the_last_frame(1, first + 1);
    scene.flip(0, "log", 3);
    for _ in 0..2 {
        scene.world.start(0);
        scene.world.run_for(2 * SECOND);
        scene.world.kill(Peer::Node(0), Death::PowerLoss);
    }
    scene.restart_all();
    scene.assert_all_served();
}

/// The root has gone on in a new log by then, so the damaged frame is no longer the last.
#[test]
fn intact_entries_of_an_old_last_frame_are_found_when_its_read_errors_have_passed() {
    let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
    scene.flip_in_the_last_frame(1, first + 2);
    let (name, at) = scene.find(0, "log", first).remove(0);
    scene.flip(0, "log", first);
    scene.world.disk(0).refuse_block(&name, at);
    scene.hide_log_end(0);
    // The home holds no election meanwhile.
    scene.world.intercept(|envelope| matches!(&envelope.message, Message::Replica(it) if it.group == HOME));
    scene.restart_all();
    scene.world.run_for(3 * SECOND);
    lose_all_power(&mut scene.world);
    scene.world.stop_intercepting();
    scene.world.disk(0).read_well();
    scene.restart_all();
    scene.assert_all_served();
}

/// Node 0 cannot tell where its log ends. The commit that is bad on node 1 is intact in its last frame, behind a refused block.
#[test]
fn intact_entries_behind_an_unknown_end_mend_another_last_frame() {
    for restarts in 0..4 {
        let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
        scene.flip_in_the_last_frame(1, first + 2);
        scene.flip(0, "log", first);
        scene.refuse_the_block_before(0, first + 2);
        scene.hide_log_end(0);
        for restart in 0..restarts {
            scene.world.start(0);
            assert!(scene.replica(0).repair.is_some());
            scene.world.run_for(if restart < 2 { SECOND } else { 0 });
            scene.world.kill(Peer::Node(0), Death::PowerLoss);
            // From now on the end is known, but the frame is still damaged.
            if restart == 1 {
                scene.world.disk(0).read_well();
            }
        }
        scene.restart_all();
        if restarts < 2 {
            give_the_word(&mut scene.world, &[0]);
        }
        scene.assert_all_served();
    }
}

/// Node 0 cannot tell what its last frame but one held, since the catalogue behind it is bad too, and the end record is refused.
#[test]
fn intact_entries_behind_a_hole_that_no_catalogue_follows_mend_another_last_frame() {
    let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
    scene.flip_in_the_last_frame(1, first + 2);
    (0..2).for_each(|from_end| scene.flip_catalogue(0, from_end));
    scene.hide_log_end(0);
    scene.restart_all();
    give_the_word(&mut scene.world, &[0]);
    scene.assert_all_served();
}

impl Scene {
    /// Node 1's files are damaged, and node 2 is cut off. So a commit waits for node 1's new base, and shares a frame with it.
    /// The power fails before either disk has written more. Returns the commit.
    fn with_a_commit_beside_a_healing_base() -> (Scene, usize) {
        Scene::with_a_commit_beside_a_healing_base_after(0)
    }

    /// An earlier write of that many bytes moves the commit within its segment.
    fn with_a_commit_beside_a_healing_base_after(padding_bytes: usize) -> (Scene, usize) {
        let mut scene = Scene::new();
        scene.commit_to_all();
        // The leader stays, so the base's frame begins no term.
        scene.world.run_for(250 * MILLI);
        scene.world.kill(Peer::Node(1), Death::Killed);
        scene.hide_log_end(1);
        scene.world.start(1);
        scene.world.drive(1).latency = 300 * MILLI;
        let has_joined = |world: &World| {
            let [leader, damaged] = [0, 1].map(|node| replica_of(world, node));
            leader.standing == Standing::Leading && damaged.last == leader.last
        };
        assert!(scene.world.run_until(10 * SECOND, has_joined));
        if padding_bytes > 0 {
            let body = async move |attempt: &mut Try<Program>| {
                attempt.write(PAGES * PAGE_BYTES as u64, &vec![1; padding_bytes])
            };
            let pad = async move |program| run(&program, Mode::Writing, body).await;
            assert_eq!(scene.world.perform(scene.peer, pad), Ok(()));
        }
        scene.commit(0);

        scene.world.intercept(|envelope| {
            envelope.to == Peer::Node(2) && is_of_home(envelope) && is_raft(envelope, "append")
        });
        let number = scene.commits.len();
        scene.commits.push(0);
        let job = scene.world.spawn(scene.peer, async move |program| {
            let body = async |attempt: &mut Try<Program>| {
                attempt.write(place(number, 0), &label(number))?;
                attempt.add(COUNTER, 1)
            };
            run(&program, Mode::Writing, body).await
        });
        // Each disk stalls once it has the commit, and is copied as it is then.
        let until = scene.world.now() + 20 * SECOND;
        let copies = [(0, 50), (1, 20 * MILLI)].map(|(node, step)| {
            assert!((0..500).any(|_| {
                scene.world.run_for(step);
                !scene.find(node, "log", number).is_empty()
            }));
            scene.world.drive(node).stalled_until = until;
            scene.world.disk(node).copy()
        });
        assert!(scene.world.run_until(5 * SECOND, |_| job.is_done()));
        assert_eq!(scene.world.finish(job), Ok(()));
        lose_all_power(&mut scene.world);
        scene.world.stop_intercepting();
        (0..).zip(copies).for_each(|(node, copy)| scene.world.drive(node).disk = copy);
        (0..2).for_each(|node| scene.world.drive(node).stalled_until = 0);
        scene.world.drive(1).latency = scene.world.drive(0).latency;
        (scene, number)
    }
}

#[test]
fn intact_entries_beside_a_healing_base_mend_another_last_frame() {
    for from_end in 0..2 {
        let (mut scene, commit) = Scene::with_a_commit_beside_a_healing_base();
        scene.flip_in_the_last_frame(0, commit);
        scene.flip_catalogue(1, from_end);
        scene.restart_all();
        scene.assert_all_served();
    }
}

/// Node 0 votes for no log that is behind its draft. So it must be able to stand, though it can never complete that draft.
#[test]
fn a_draft_that_lacks_an_uncommitted_entry_still_takes_its_lost_pages() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    scene.checkpoint(0);
    scene.world.intercept(|envelope| is_of_home(envelope) && is_raft(envelope, "append"));
    let uncommitted = [100, 101, 102];
    for (number, page) in uncommitted.into_iter().zip(0..) {
        let _job = scene.world.spawn(scene.peer, async move |program| {
            let body = async |attempt: &mut Try<Program>| attempt.write(place(number, page), &label(number));
            run(&program, Mode::Writing, body).await
        });
        scene.world.run_for(40 * MILLI);
    }
    scene.world.kill(scene.peer, Death::Killed);
    (0..3).for_each(|node| scene.world.kill(Peer::Node(node), Death::Killed));
    scene.world.stop_intercepting();
    scene.flip(0, "log", uncommitted[1]);
    scene.flip(0, "checkpoint", first + 3);
    scene.restart_all();
    give_the_word(&mut scene.world, &[0]);
    await_whole(&mut scene.world);
    for page in 1..PAGES {
        assert_eq!(scene.has_page(page), Ok(true), "page {page}");
    }
}

/// Otherwise one bad bit would count against a disk for as long as it lives.
#[test]
fn a_replica_that_has_caught_up_is_in_doubt_no_longer() {
    let mut scene = Scene::with_three_loose_commits(0);
    let unsalvaged_entry = |envelope: &Envelope| match &envelope.message {
        Message::Replica(it) if it.group == HOME && envelope.from == Peer::Node(0) => match &it.body {
            ReplicaBody::Account { account, .. } => Some(account.unsalvaged_entry.index),
            _ => None,
        },
        _ => None,
    };
    for is_in_doubt in [true, false] {
        scene.restart_all();
        if is_in_doubt {
            scene.write_off(0);
        }
        let account =
            scene.world.run_until_sent(5 * SECOND, move |it| unsalvaged_entry(it).is_some()).unwrap();
        assert_eq!(unsalvaged_entry(&account) > Some(0), is_in_doubt);
        scene.assert_all_served();
        scene.kill_all_in_a_lull();
    }
}

impl Scene {
    /// Where the next frame would begin. The commit is in the last one.
    fn refuse_the_block_behind(&self, node: NodeId, commit: usize) {
        let (name, at) = self.find(node, "log", commit).remove(0);
        let disk = self.world.disk(node);
        let bytes = disk.peek(&name);
        let frame = bytes[..at].windows(4).rposition(|it| it == b"RECS").unwrap();
        let end = frame + 24 + u32::from_le_bytes(*bytes[frame + 4..].first_chunk().unwrap()) as usize;
        disk.refuse_block(&name, end.next_multiple_of(disk.block_bytes() as usize));
    }
}

/// Node 0 may have held anything behind its last frame. But it has all that node 1 has lost, so the two have committed nothing else.
#[test]
fn a_draft_that_has_what_a_damaged_frame_held_leaves_no_doubt() {
    for bad in 0..3 {
        let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
        scene.refuse_the_block_behind(0, first + 2);
        scene.hide_log_end(0);
        scene.flip_in_the_last_frame(1, first + bad);
        scene.restart_all();
        give_the_word(&mut scene.world, &[0]);
        scene.assert_all_served();
    }
}

/// The damage of the tests of unknown ends, but with the end record intact. It needs no word from the operator.
#[test]
fn no_damage_around_a_last_frame_makes_a_group_wait_while_the_end_is_recorded() {
    let harms: [fn(&Scene, usize); 4] = [
        |scene, first| {
            let (name, at) = scene.find(0, "log", first).remove(0);
            scene.flip(0, "log", first);
            scene.world.disk(0).refuse_block(&name, at);
        },
        |scene, first| {
            scene.flip(0, "log", first);
            scene.refuse_the_block_before(0, first + 2);
        },
        |scene, _| (0..2).for_each(|from_end| scene.flip_catalogue(0, from_end)),
        |scene, first| scene.refuse_the_block_behind(0, first + 2),
    ];
    for (harm, restarts) in harms.into_iter().flat_map(|harm| [(harm, 0), (harm, 2)]) {
        let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
        scene.flip_in_the_last_frame(1, first + 2);
        harm(&scene, first);
        for _ in 0..restarts {
            scene.world.start(0);
            scene.world.run_for(SECOND);
            scene.world.kill(Peer::Node(0), Death::PowerLoss);
        }
        scene.restart_all();
        scene.assert_all_served();
    }
}

/// Node 0 cannot even tell that it has a replica. The commit that is bad on node 1 is intact there, once the errors pass.
#[test]
fn a_disk_that_refuses_its_whole_log_may_have_what_a_last_frame_has_lost() {
    for restarts in 0..2 {
        let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
        scene.flip_in_the_last_frame(1, first + 2);
        scene.world.disk(0).fail_reads_after(0);
        for _ in 0..restarts {
            scene.world.start(0);
            scene.world.run_for(SECOND);
            scene.world.kill(Peer::Node(0), Death::PowerLoss);
        }
        scene.restart_all();
        scene.world.run_for(5 * SECOND);
        assert_ne!(scene.has_page(2), Ok(false));
        scene.world.disk(0).read_well();
        scene.assert_all_served();
    }
}

/// Node 0 still has its earlier log, whose end is recorded, when it refuses the later one. The commit is intact there, and node 1 has lost it.
#[test]
fn an_earlier_log_does_not_pass_for_the_last_while_the_disk_refuses_that() {
    for is_emptied in [true, false] {
        let mut scene = Scene::new();
        scene.commit_to_all();
        scene.world.kill(Peer::Node(0), Death::Killed);
        let logs = |world: &World| {
            world
                .disk(0)
                .list()
                .unwrap()
                .into_iter()
                .filter(|(name, _)| name.starts_with("log") || name.starts_with("end"))
        };
        let earlier: Vec<String> = logs(&scene.world).map(|(name, _)| name).collect();
        scene.hide_log_end(0);
        // Its replica of the root stays damaged, so it keeps the earlier log.
        scene.world.intercept(|envelope| {
            envelope.to == Peer::Node(0)
                && matches!(&envelope.message, Message::Replica(it) if it.group == GroupId::Root)
        });
        scene.world.start(0);
        scene.world.run_for(3 * SECOND);
        assert_eq!(scene.replica(0).repair, None);
        scene.world.intercept(|envelope| {
            matches!(&envelope.message, Message::Replica(it)
                if envelope.to == Peer::Node(if it.group == HOME { 2 } else { 0 }))
        });
        let commit = scene.commit(2);
        scene.kill_all_in_a_lull();
        scene.world.stop_intercepting();

        scene.world.disk(0).read_well();
        for (name, bytes) in logs(&scene.world).filter(|(name, _)| !earlier.contains(name)) {
            (0..bytes as usize).for_each(|at| scene.world.disk(0).refuse_block(&name, at));
        }
        match is_emptied {
            true => scene.world.drive(1).disk = MemoryDisk::new(0),
            false => scene.flip(1, "log", commit),
        }
        scene.restart_all();
        scene.world.run_for(5 * SECOND);
        assert_ne!(scene.has_page(2), Ok(false));
        scene.world.disk(0).read_well();
        if is_emptied {
            give_the_word(&mut scene.world, &[1]);
        }
        scene.assert_all_served();
    }
}

#[test]
fn a_lent_part_that_is_slow_to_come_is_asked_for_ever_more_seldom() {
    use holdfast_wire::message::{RepairMessage, ReplicaBody};
    let mut scene = Scene::new();
    let commit = scene.commit_to_all();
    scene.checkpoint(0);
    lose_all_power(&mut scene.world);
    scene.flip(0, "checkpoint", commit);
    scene.world.intercept(|it| {
        matches!(&it.message, holdfast_wire::Message::Replica(it) if matches!(it.body, ReplicaBody::Repair(RepairMessage::Part { .. })))
    });
    start_all(&mut scene.world, 0..3);
    scene.world.run_for(3 * SECOND);
    let parts = scene.world.stop_intercepting().len();
    assert!((1..8).contains(&parts), "{parts} parts");
    scene.assert_all_served();
}
