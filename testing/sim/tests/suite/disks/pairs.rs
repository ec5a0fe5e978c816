//! Damages pairs of places on the two disks that have the last commit, and checks the invariant of `docs/internals/repair.md`.
//!
//! A place is a frame's header, a catalogue or a cell with a bad bit, a checkpoint's block with one, or a block that the disk refuses.
//! The ordinary tests take a sample. The ignored ones take all pairs, those nearest to the logs' ends first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use holdfast_storage::{Config, Storage};
use holdfast_wire::disk::{Record, Remains, Replay};
use holdfast_wire::ids::Position;
use rand::seq::IndexedRandom;

use super::*;

const HEADER_BYTES: usize = 24;
/// The places in this many frames at a log's end are the ones that can make a frame pass for torn.
const LAST_FRAMES: usize = 3;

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

/// Some commits are only in the two checkpoints, and one is behind them. Both logs are marked.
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
            false => disk.tamper(&self.file, |bytes| bytes[self.bytes.start.midpoint(self.bytes.end)] ^= 1),
        }
    }

    fn touches(&self, other: &Place) -> bool {
        (self.node, &self.file) == (other.node, &other.file)
            && self.bytes.start < other.bytes.end
            && other.bytes.start < self.bytes.end
    }
}

/// What the three disks hold before any damage.
#[derive(Default)]
struct Survey {
    places: Vec<Place>,
    /// The cells that have each entry.
    entries: BTreeMap<(GroupId, Position), Vec<Place>>,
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
                } else if whole.file.starts_with("checkpoint") {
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
            let tags = ["RECS", "ANEW", "MARK", "NEXT", "CTLG", "CELL"];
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
            let length = u32::from_le_bytes(content[at + 4..at + 8].try_into().unwrap()) as usize;
            let cell = place(tag, at..at + HEADER_BYTES + length);
            if tag == "CELL"
                && let Ok(Record::Entry { group, entry }) =
                    postcard::from_bytes(&content[at + HEADER_BYTES..])
            {
                self.entries.entry((group, entry.at)).or_default().push(cell.clone());
            }
            self.places.push(cell);
        }
    }

    fn places_on(&self, nodes: &[NodeId], deepest: usize) -> Vec<&Place> {
        self.places.iter().filter(|place| nodes.contains(&place.node) && place.depth <= deepest).collect()
    }

    /// The copies of each entry that is intact on no disk.
    fn lost_entries(&self, damage: &[&Place]) -> Vec<&Vec<Place>> {
        let is_damaged = |cell: &Place| damage.iter().any(|place| place.touches(cell));
        self.entries.values().filter(|cells| cells.iter().all(is_damaged)).collect()
    }

    /// Whether the cell's frame passes for the last: no later one has a catalogue, and each has a bad bit in its header.
    fn passes_for_last(&self, cell: &Place, damage: &[&Place]) -> bool {
        let is_header = |place: &&Place| !matches!(place.tag, "block" | "CTLG" | "CELL");
        let headers = self.places_on(&[cell.node], cell.depth).into_iter().filter(is_header);
        let is_flipped = |header: &Place| damage.iter().any(|it| !it.is_refused && it.touches(header));
        headers
            .filter(|header| header.depth < cell.depth)
            .all(|header| header.tag == "NEXT" && is_flipped(header))
    }
}

/// What a start would miss of a disk.
#[derive(Default)]
struct Missing {
    end: bool,
    checkpoint: bool,
    pages: BTreeSet<u64>,
}

impl Missing {
    fn of(world: &World, node: NodeId) -> Missing {
        let mut missing = Missing::default();
        Storage::open(world.disk(node).copy(), world.identity(node), Config::tiny(), &mut missing).unwrap();
        missing
    }

    fn shares_a_page_with(&self, other: &Missing) -> bool {
        let lacks_any = |it: &Missing| it.checkpoint || !it.pages.is_empty();
        (self.checkpoint && lacks_any(other))
            || (other.checkpoint && lacks_any(self))
            || !self.pages.is_disjoint(&other.pages)
    }
}

impl Replay for Missing {
    fn record(&mut self, _: Record) {}

    fn chunk(&mut self, _: GroupId, _: Bytes) {}

    fn checkpoint_damaged(&mut self, _: GroupId) {
        self.checkpoint = true;
    }

    fn pages_lost(&mut self, _: GroupId, pages: Vec<u64>) {
        self.pages.extend(pages);
    }

    fn set_aside(&mut self, _: GroupId, _: Remains) {}

    fn end_is_unknown(&mut self) {
        self.end = true;
    }
}

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Served,
    Blocked,
    Wrong,
}

fn restart(mut scene: Scene) -> Outcome {
    scene.restart_all();
    let is_whole = scene.world.run_until(10 * SECOND, World::is_whole);
    if !is_whole && scene.world.leader(HOME).is_none() {
        return Outcome::Blocked;
    }
    let pages: Vec<_> = (0..PAGES).map(|page| scene.has_page(page)).collect();
    if pages.contains(&Ok(false)) {
        return Outcome::Wrong;
    }
    if is_whole && pages.iter().all(Result::is_ok) { Outcome::Served } else { Outcome::Blocked }
}

/// Says whether the outcome is one that the invariant and its limits allow, and prints the case if not.
fn holds(history: History, survey: &Survey, damage: &[&Place]) -> bool {
    let (scene, holders) = history();
    damage.iter().for_each(|place| place.damage(&scene.world));
    let [first, second] = holders.map(|node| Missing::of(&scene.world, node));
    let lost = survey.lost_entries(damage);
    // A frame that the disk refuses does not look torn.
    let is_refused = |cell: &Place| damage.iter().any(|place| place.is_refused && place.touches(cell));
    let may_go_unnoticed = |cells: &[Place]| {
        cells.iter().all(|cell| survey.passes_for_last(cell, damage)) && !cells.iter().all(is_refused)
    };
    let worst = if lost.iter().any(|cells| may_go_unnoticed(cells)) {
        Outcome::Wrong
    } else if !lost.is_empty() || (first.end && second.end) || first.shares_a_page_with(&second) {
        Outcome::Blocked
    } else {
        Outcome::Served
    };
    // The oracle panics when it sees a commit go.
    let outcome = catch_unwind(AssertUnwindSafe(|| restart(scene))).unwrap_or(Outcome::Wrong);
    if outcome > worst {
        println!("{outcome:?}, where {worst:?} is the worst allowed: {damage:?}");
    }
    outcome <= worst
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
            #[ignore = "takes hours"]
            fn all_pairs_keep_the_invariant() {
                all_pairs(stringify!($history), $history);
            }

            #[test]
            #[ignore = "takes minutes"]
            fn two_places_on_each_disk_keep_the_invariant() {
                sample($history, 2000, 2, LAST_FRAMES - 1);
            }
        }
    )*};
}

for_histories!(plain, election, checkpoint, repair);

/// Takes the place with that tag and depth on each node.
fn assert_holds_for(history: History, wanted: &[(NodeId, &str, usize)]) {
    let survey = Survey::of(&history().0.world);
    let find = |&wanted| survey.places.iter().find(|it| (it.node, it.tag, it.depth) == wanted).unwrap();
    assert!(holds(history, &survey, &wanted.iter().map(find).collect::<Vec<_>>()));
}

/// The commit is intact on node 0, in a segment of its own.
#[test]
fn bad_headers_on_both_sides_of_a_segments_end_hide_no_commit() {
    assert_holds_for(repair, &[(0, "NEXT", 1), (0, "RECS", 0), (1, "CELL", 1), (1, "RECS", 0)]);
}

/// On both disks a term begins in the frame before.
#[test]
fn bad_headers_of_the_last_frames_let_no_rival_log_win() {
    assert_holds_for(election, &[(0, "CTLG", 2), (0, "RECS", 0), (2, "CTLG", 1), (2, "RECS", 0)]);
}

/// The commit is intact nowhere. Node 1's catalogue shows the entry, but not that it was committed, and node 0's frame looks torn.
#[test]
fn a_commit_that_is_bad_in_one_last_frame_and_in_an_earlier_frame_blocks_its_home() {
    for restarts in 0..3 {
        let (mut scene, commit) = Scene::with_a_commit_beside_a_healing_base();
        scene.flip_in_the_last_frame(0, commit);
        scene.flip(1, "log", commit);
        // The first start overwrites the frame.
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
