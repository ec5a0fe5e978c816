//! Damages pairs of places on the two disks that have the last commit, and checks the invariant of `crates/core/replication/repair.md`.
//!
//! A place is a frame's header, a catalogue, a cell or a copy of the end record with a bad bit, a checkpoint's block with one, or a block that the disk refuses.
//! What the damage may cost is worked out from the bytes, so that storage cannot excuse itself.
//! The ordinary tests take samples. The ignored ones take all pairs, those nearest to the logs' ends first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;

use holdfast_wire::chunk::ChunkContent;
use holdfast_wire::disk::{FileId, Record};
use holdfast_wire::ids::Position;
use rand::seq::IndexedRandom;

use super::*;

const HEADER_BYTES: usize = 24;
/// The places in this many frames at a log's end are the ones that no later frame speaks for, or hardly any.
const LAST_FRAMES: usize = 3;

const MAX_COMMITS: usize = 32;
const GROUPS: [GroupId; 2] = [GroupId::Root, HOME];

/// Stages a history, and stops all nodes. Returns the two that have the last commit.
type History = fn() -> (Scene, [NodeId; 2]);

fn plain() -> (Scene, [NodeId; 2]) {
    (Scene::with_three_commits_in_the_last_frames().0, [0, 1])
}

fn election() -> (Scene, [NodeId; 2]) {
    Scene::with_a_commit_that_a_later_term_carried()
}

fn repair() -> (Scene, [NodeId; 2]) {
    (Scene::with_a_commit_beside_a_healing_base().0, [0, 1])
}

/// The same, with the commit at the start of a segment on node 0.
fn repair_in_a_new_segment() -> (Scene, [NodeId; 2]) {
    static PADDING_BYTES: LazyLock<usize> = LazyLock::new(|| {
        let begins_a_segment = |&bytes: &usize| {
            let survey = Survey::of(&Scene::with_a_commit_beside_a_healing_base_after(bytes).0.world);
            survey.find((0, "NEXT", 1)).is_some() && survey.find((1, "CELL", 0)).is_some()
        };
        (0..16 << 10).step_by(256).find(begins_a_segment).expect("the commit takes every place in a segment")
    });
    (Scene::with_a_commit_beside_a_healing_base_after(*PADDING_BYTES).0, [0, 1])
}

/// Some commits are only in the two checkpoints, and one is behind them.
fn checkpoint() -> (Scene, [NodeId; 2]) {
    let mut scene = Scene::new();
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.commit_to_all();
    (0..2).for_each(|node| scene.checkpoint(node));
    scene.commit(0);
    scene.kill_all_in_a_lull();
    (scene, [0, 1])
}

#[derive(Clone, Debug)]
struct Place {
    node: NodeId,
    file: String,
    bytes: Range<usize>,
    /// What begins there.
    tag: &'static str,
    is_refused: bool,
    /// How many frames of the log begin behind it. A checkpoint counts as just before the last frames.
    depth: usize,
}

impl Place {
    fn damage(&self, world: &World) {
        let disk = world.disk(self.node);
        match self.is_refused {
            true => disk.refuse_block(&self.file, self.bytes.start),
            false => disk.tamper(&self.file, |bytes| bytes[self.bad_bytes().start] ^= 1),
        }
    }

    fn bad_bytes(&self) -> Range<usize> {
        let middle = self.bytes.start.midpoint(self.bytes.end);
        if self.is_refused { self.bytes.clone() } else { middle..middle + 1 }
    }

    fn is_header(&self) -> bool {
        matches!(self.tag, "RECS" | "NEXT")
    }

    fn is_hit_by(&self, damage: &[&Place]) -> bool {
        damage.iter().any(|place| {
            let bad = place.bad_bytes();
            (self.node, &self.file) == (place.node, &place.file)
                && self.bytes.start < bad.end
                && bad.start < self.bytes.end
        })
    }
}

/// The parts of a checkpoint's file.
#[derive(Default)]
struct Checkpoint {
    chunks: Vec<Place>,
    aids: Vec<Place>,
    /// The runs of bytes that are about each page.
    pages: Vec<(u64, Place)>,
}

impl Checkpoint {
    fn of(file: &Place, content: &[u8]) -> Checkpoint {
        let place = |bytes| Place { bytes, ..file.clone() };
        let mut checkpoint = Checkpoint::default();
        let mut at = 0;
        while content[at..].starts_with(b"CHNK") || content[at..].starts_with(b"AIDS") {
            let frame = frame_at(content, at);
            if content[at..].starts_with(b"AIDS") {
                checkpoint.aids.push(place(frame.clone()));
            } else {
                checkpoint.chunks.push(place(frame.clone()));
                let mut from = at + HEADER_BYTES;
                if let Some(ChunkContent::Pages(runs)) = ChunkContent::of(&content[from..frame.end]) {
                    for (run, pages) in runs {
                        checkpoint
                            .pages
                            .extend(pages.iter().map(|&page| (page, place(from..from + run.len()))));
                        from += run.len();
                    }
                }
            }
            at = frame.end;
        }
        checkpoint
    }

    /// The first aid only pads.
    fn is_beyond_salvage(&self, damage: &[&Place]) -> bool {
        let mut pairs = self.chunks.iter().zip(self.aids.iter().skip(1));
        pairs.any(|(chunk, aid)| chunk.is_hit_by(damage) && aid.is_hit_by(damage))
    }

    fn lost_pages(&self, damage: &[&Place]) -> BTreeSet<u64> {
        if self.is_beyond_salvage(damage) {
            return (0..PAGES).collect();
        }
        self.pages.iter().filter(|(_, run)| run.is_hit_by(damage)).map(|&(page, _)| page).collect()
    }
}

fn frame_at(content: &[u8], at: usize) -> Range<usize> {
    at..at + HEADER_BYTES + u32::from_le_bytes(content[at + 4..at + 8].try_into().unwrap()) as usize
}

/// What the three disks hold before any damage.
#[derive(Default)]
struct Survey {
    places: Vec<Place>,
    /// The cells that have each entry.
    entries: BTreeMap<(GroupId, Position), Vec<Place>>,
    /// The first entry of the home that has each commit.
    commits: BTreeMap<usize, Position>,
    /// The index and the file of each replica's last base.
    bases: BTreeMap<(GroupId, NodeId), (u64, Option<FileId>)>,
    checkpoints: BTreeMap<(NodeId, String), Checkpoint>,
}

impl Survey {
    fn of(world: &World) -> Survey {
        let mut survey = Survey::default();
        for node in world.nodes() {
            let disk = world.disk(node);
            let mut depth = 0;
            for (file, _) in disk.list().unwrap().into_iter().rev() {
                let content = disk.peek(&file);
                let whole = Place { node, file, bytes: 0..0, tag: "", is_refused: false, depth: LAST_FRAMES };
                let block_bytes = disk.block_bytes() as usize;
                if whole.file.starts_with("log") {
                    survey.add_segment(&whole, &content, block_bytes, &mut depth);
                } else if whole.file.starts_with("end") {
                    let blocks = (0..content.len()).step_by(block_bytes);
                    for start in blocks.filter(|&start| content[start..].starts_with(b"ENDS")) {
                        let copy = Place {
                            bytes: frame_at(&content, start),
                            tag: "ENDS",
                            depth: 0,
                            ..whole.clone()
                        };
                        let bytes = start..start + block_bytes;
                        survey
                            .places
                            .extend([Place { bytes, tag: "block", is_refused: true, ..copy.clone() }, copy]);
                    }
                } else if whole.file.starts_with("checkpoint") {
                    survey.checkpoints.insert((node, whole.file.clone()), Checkpoint::of(&whole, &content));
                    for start in (0..content.len()).step_by(block_bytes) {
                        let block =
                            Place { bytes: start..start + block_bytes, tag: "block", ..whole.clone() };
                        survey.places.extend([Place { is_refused: true, ..block.clone() }, block]);
                    }
                }
            }
        }
        survey.places.sort_by_key(|place| place.depth);
        survey
    }

    /// Goes backwards, and counts the frames in `depth`.
    fn add_segment(&mut self, segment: &Place, content: &[u8], block_bytes: usize, depth: &mut usize) {
        for at in (0..content.len()).rev() {
            let place = |tag, bytes| Place { bytes, tag, depth: *depth, ..segment.clone() };
            let tags = ["RECS", "NEXT", "CTLG", "CELL"];
            let tag = tags.into_iter().find(|tag| content[at..].starts_with(tag.as_bytes()));
            let is_used = content[at..].iter().take(block_bytes).any(|&byte| byte != 0);
            // Of the blocks that were never written, the first of a segment stands for all.
            if at % block_bytes == 0 && (is_used || at == 0) {
                self.places.push(Place { is_refused: true, ..place("block", at..at + block_bytes) });
            }
            let Some(tag) = tag else { continue };
            if !matches!(tag, "CTLG" | "CELL") {
                self.places.push(place(tag, at..at + HEADER_BYTES));
                *depth += 1;
                continue;
            }
            let cell = place(tag, frame_at(content, at));
            if tag == "CELL" {
                self.add_records(&cell, &content[at + HEADER_BYTES..cell.bytes.end]);
            }
            self.places.push(cell);
        }
    }

    fn add_records(&mut self, cell: &Place, mut payload: &[u8]) {
        while let Ok((record, later)) = postcard::take_from_bytes(payload) {
            payload = later;
            match record {
                Record::Entry { group, entry } => {
                    self.entries.entry((group, entry.at)).or_default().push(cell.clone());
                    let has = |&commit: &usize| entry.data.windows(8).any(|bytes| bytes == label(commit));
                    for commit in (0..MAX_COMMITS).filter(has) {
                        let first = self.commits.entry(commit).or_insert(entry.at);
                        *first = entry.at.min(*first);
                    }
                }
                Record::Base { group, file, at, .. } => {
                    self.bases.entry((group, cell.node)).or_insert((at.index, file));
                }
                _ => {}
            }
        }
    }

    fn find(&self, wanted: (NodeId, &str, usize)) -> Option<&Place> {
        self.places.iter().find(|it| (it.node, it.tag, it.depth) == wanted)
    }

    fn places_on(&self, nodes: &[NodeId], deepest: usize) -> Vec<&Place> {
        self.places.iter().filter(|place| nodes.contains(&place.node) && place.depth <= deepest).collect()
    }

    fn base_index(&self, group: GroupId, node: NodeId) -> u64 {
        self.bases[&(group, node)].0
    }

    fn lost_pages(&self, group: GroupId, node: NodeId, damage: &[&Place]) -> BTreeSet<u64> {
        let Some(file) = self.bases[&(group, node)].1 else { return BTreeSet::new() };
        self.checkpoints[&(node, format!("checkpoint-{file:016x}"))].lost_pages(damage)
    }

    /// The group's entries that are intact in no log, and that no intact checkpoint has replaced.
    fn lost_entries(&self, group: GroupId, damage: &[&Place]) -> Vec<Position> {
        let is_replaced = |at: Position| {
            (0..3).any(|node| {
                self.base_index(group, node) >= at.index && self.lost_pages(group, node, damage).is_empty()
            })
        };
        let entries = self.entries.iter().filter(|((of, at), _)| *of == group && !is_replaced(*at));
        let lost = entries.filter(|(_, cells)| cells.iter().all(|cell| cell.is_hit_by(damage)));
        lost.map(|(&(_, at), _)| at).collect()
    }

    /// Whether both holders have lost one page, and have trimmed an entry that the third disk's copy of it needs.
    fn has_lost_a_page(&self, group: GroupId, holders: [NodeId; 2], damage: &[&Place]) -> bool {
        let third = 3 - holders[0] - holders[1];
        let on_third = self
            .entries
            .iter()
            .filter(|((of, _), cells)| *of == group && cells.iter().any(|it| it.node == third));
        let last_on_third =
            on_third.map(|((_, at), _)| at.index).fold(self.base_index(group, third), u64::max);
        let [first, second] = holders.map(|node| self.lost_pages(group, node, damage));
        !first.is_disjoint(&second)
            && holders.iter().all(|&node| self.base_index(group, node) > last_on_third)
    }

    /// Whether both copies in one slot of the end record are hit. The disk then looks as if it had lost a later frame too.
    fn has_lost_a_slot(&self, node: NodeId, damage: &[&Place]) -> bool {
        let copies = || self.places.iter().filter(|it| it.node == node && it.tag == "ENDS");
        copies().any(|copy| copies().filter(|it| it.file == copy.file).all(|it| it.is_hit_by(damage)))
    }

    /// The groups that the invariant allows to block. It allows none to forget anything.
    fn may_block(&self, world: &World, holders: [NodeId; 2], damage: &[&Place]) -> BTreeSet<GroupId> {
        // Storage may know more than the bytes oblige it to, and is then held to that.
        let has_unknown_end = |node| {
            self.has_lost_a_slot(node, damage) && inspect(world.disk(node).copy()).unwrap().end_is_unknown
        };
        let have_unknown_ends = holders.into_iter().all(has_unknown_end);
        let may_block = |&group: &GroupId| {
            have_unknown_ends
                || !self.lost_entries(group, damage).is_empty()
                || self.has_lost_a_page(group, holders, damage)
        };
        GROUPS.into_iter().filter(may_block).collect()
    }
}

fn restart(mut scene: Scene, may_block: &BTreeSet<GroupId>) -> Result<(), &'static str> {
    scene.restart_all();
    // A group waits for the word on a disk that has lost the record of its end.
    let has_unknown_end = |node| inspect(scene.world.disk(node).copy()).unwrap().end_is_unknown;
    let may_give_up = [0, 1, 2].map(has_unknown_end);
    let is_whole = scene.world.await_whole_giving_up(10 * SECOND, |node| may_give_up[node as usize]);
    // No home is served without the root.
    let blocked = GROUPS.into_iter().find(|&group| scene.world.leader(group).is_none());
    match blocked {
        Some(group) if !may_block.contains(&group) => return Err("blocked"),
        None if !is_whole => return Err("led, but never whole"),
        _ if scene.world.leader(HOME).is_none() => return Ok(()),
        _ => {}
    }
    let is_right = |page| scene.has_page(page).unwrap_or(blocked.is_some());
    if (0..PAGES).all(is_right) { Ok(()) } else { Err("a wrong answer, or none") }
}

/// Says whether the outcome is one that the invariant allows, and prints the case if not.
fn holds(history: History, survey: &Survey, damage: &[&Place]) -> bool {
    let (scene, holders) = history();
    damage.iter().for_each(|place| place.damage(&scene.world));
    let may_block = survey.may_block(&scene.world, holders, damage);
    let outcome = catch_unwind(AssertUnwindSafe(|| restart(scene, &may_block))).unwrap_or(Err("a panic"));
    outcome.inspect_err(|outcome| println!("{outcome}, where {may_block:?} may block: {damage:?}")).is_ok()
}

/// Draws `each` places on either disk, `cases` times.
fn sample(history: History, cases: usize, each: usize, deepest: usize) {
    let (scene, holders) = history();
    let survey = Survey::of(&scene.world);
    let places = holders.map(|node| survey.places_on(&[node], deepest));
    let mut random = SmallRng::seed_from_u64(0);
    let mut broken = 0;
    for _ in 0..cases {
        let damage: Vec<&Place> =
            places.iter().flat_map(|places| places.choose_multiple(&mut random, each)).copied().collect();
        broken += usize::from(!holds(history, &survey, &damage));
    }
    assert_eq!(broken, 0);
}

/// The last commit is bad on both disks, and so is one more place in the last two frames of either.
fn around_a_lost_commit(history: History) {
    let (scene, holders) = history();
    let survey = Survey::of(&scene.world);
    let cells = &survey.entries[&(HOME, survey.commits[&(scene.commits.len() - 1)])];
    let breaks = |&place: &&Place| !holds(history, &survey, &cells.iter().chain([place]).collect::<Vec<_>>());
    let others = survey.places_on(&holders, 1).into_iter();
    // A second flip would undo the first.
    let is_new = |place: &&Place| cells.iter().all(|cell| place.is_refused || !cell.is_hit_by(&[place]));
    assert_eq!(others.filter(is_new).filter(breaks).count(), 0);
}

/// One disk refuses the block behind its log, which is no place of the survey, and the other has one bad place in its last frames.
fn with_a_refused_block_behind_a_log(history: History) {
    let (scene, holders) = history();
    let survey = Survey::of(&scene.world);
    let mut broken = 0;
    for [refusing, other] in [holders, [holders[1], holders[0]]] {
        let last = survey.places_on(&[refusing], 0).into_iter().find(|it| it.is_header()).unwrap();
        let disk = scene.world.disk(refusing);
        let block_bytes = disk.block_bytes() as usize;
        let end = frame_at(&disk.peek(&last.file), last.bytes.start).end.next_multiple_of(block_bytes);
        let behind = Place { bytes: end..end + block_bytes, tag: "block", is_refused: true, ..last.clone() };
        let places = survey.places_on(&[other], 1).into_iter();
        broken += places.filter(|place| !holds(history, &survey, &[&behind, place])).count();
    }
    assert_eq!(broken, 0);
}

fn all_pairs(name: &str, history: History) {
    let (scene, holders) = history();
    let survey = Survey::of(&scene.world);
    let places = survey.places_on(&holders, usize::MAX);
    let mut broken = 0;
    for (done, &deeper) in places.iter().enumerate() {
        broken += places[..done].iter().filter(|other| !holds(history, &survey, &[other, deeper])).count();
        println!(
            "{name}: {} of {} places, to depth {}: {broken} broken",
            done + 1,
            places.len(),
            deeper.depth
        );
    }
    assert_eq!(broken, 0);
}

macro_rules! for_histories {
    ($($history:ident),*) => {$(
        mod $history {
            use super::*;

            #[test]
            fn a_sample_of_pairs_keeps_the_invariant() {
                sample($history, 40, 1, LAST_FRAMES);
                sample($history, 20, 1, usize::MAX);
            }

            #[test]
            fn no_further_damage_hides_that_a_commit_is_lost() {
                around_a_lost_commit($history);
            }

            #[test]
            fn a_refused_block_behind_a_log_keeps_the_invariant() {
                with_a_refused_block_behind_a_log($history);
            }

            #[test]
            #[ignore = "takes hours"]
            fn all_pairs_keep_the_invariant() {
                all_pairs(stringify!($history), $history);
            }

            #[test]
            fn two_places_on_each_disk_keep_the_invariant() {
                sample($history, 2000, 2, LAST_FRAMES - 1);
            }
        }
    )*};
}

for_histories!(plain, election, checkpoint, repair, repair_in_a_new_segment);

/// Takes the place with that tag and depth on each node.
fn assert_holds_for(history: History, wanted: &[(NodeId, &str, usize)]) {
    let survey = Survey::of(&history().0.world);
    let find = |&wanted| survey.find(wanted).unwrap();
    assert!(holds(history, &survey, &wanted.iter().map(find).collect::<Vec<_>>()));
}

/// The commit is intact on node 0, in a segment of its own.
#[test]
fn bad_headers_on_both_sides_of_a_segments_end_hide_no_commit() {
    assert_holds_for(
        repair_in_a_new_segment,
        &[(0, "NEXT", 1), (0, "RECS", 0), (1, "CELL", 0), (1, "RECS", 0)],
    );
}

/// On both disks a term begins in one of these frames.
#[test]
fn bad_headers_of_the_last_frames_let_no_rival_log_win() {
    assert_holds_for(election, &[(0, "CTLG", 1), (0, "RECS", 0), (2, "CTLG", 0), (2, "RECS", 0)]);
}

/// The commit is intact nowhere. The catalogues show the entry, but not that it was committed.
#[test]
fn a_commit_that_is_bad_in_one_last_frame_and_in_an_earlier_frame_blocks_its_home() {
    for restarts in 0..3 {
        let (mut scene, commit) = Scene::with_a_commit_beside_a_healing_base();
        scene.flip_in_the_last_frame(0, commit);
        scene.flip(1, "log", commit);
        for _ in 0..restarts {
            scene.restart_all();
            scene.world.run_for(2 * SECOND);
            lose_all_power(&mut scene.world);
        }
        scene.restart_all();
        scene.world.run_for(5 * SECOND);
        assert_eq!([0, 1, 2].map(|node| scene.replica(node).standing), [Standing::Lost; 3]);

        let deadline = scene.world.now() + 120 * SECOND;
        while !scene.world.run_until(SECOND, World::is_whole) {
            assert!(scene.world.now() < deadline, "{}", scene.world.describe());
            scene.world.force_a_lost_group();
        }
    }
}
