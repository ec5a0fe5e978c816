//! Backups that the nodes write into a folder, and restores from those.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use holdfast::SPACE_BASE;
use holdfast::backup::folder::{Nodes, Roster, Taken};
use holdfast_admin::Surveyor;
use holdfast_testbed::Cluster;
use holdfast_transport::ClusterFile;
use holdfast_wire::incumbents::Incumbents;
use holdfast_wire::{NodeId, Role};

use crate::backup::{build, restore_words, walk};
use crate::load::{audit, under_load};
use crate::mistakes::Stepped;
use crate::*;

pub const BACK_UP: &str = "backup --cluster cluster.toml --to saved";
const MIB: usize = 1 << 20;

/// The part files, the largest last.
fn parts_in(folder: &Path) -> Vec<PathBuf> {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let mut parts = Vec::from_iter(entries(folder).flat_map(|shelf| entries(&shelf).collect::<Vec<_>>()));
    parts.sort_by_cached_key(|it| size_of_file(it));
    parts
}

fn size_of_file(path: &Path) -> u64 {
    path.metadata().map_or(0, |it| it.len())
}

fn bytes_in(folder: &Path) -> u64 {
    parts_in(folder).iter().map(|it| size_of_file(it)).sum()
}

fn pattern(mib: usize) -> Vec<u8> {
    (1 + mib as u64).to_le_bytes().repeat(MIB / 8)
}

pub fn fill(space: &Space, mibs: usize) -> Addr {
    let block = space.run(|section| section.alloc(mibs * MIB, Addr(0))).unwrap();
    (0..mibs)
        .for_each(|mib| space.run(|it| it.write(Addr(block.0 + (mib * MIB) as u64), &pattern(mib))).unwrap());
    block
}

pub fn read_mib(space: &Space, block: Addr, mib: usize) -> Vec<u8> {
    let mut bytes = vec![0; MIB];
    space.run_read_only(|it| it.read(Addr(block.0 + (mib * MIB) as u64), &mut bytes)).unwrap();
    bytes
}

pub fn assert_filled(space: &Space, block: Addr, mibs: usize) {
    assert!((0..mibs).all(|mib| read_mib(space, block, mib) == pattern(mib)));
}

#[test]
fn each_point_adds_its_changes_and_comes_up_on_clusters_of_any_shape() {
    let source = Cluster::start(3, 4);
    let (folder, space) = (source.folder(), attach(source.folder()));
    let saved = folder.join("saved");
    build(&space);
    let block = fill(&space, 16);
    let (points, _) = under_load(&space, || {
        eventually("there are transfers", || audit(&space) > 20);
        let take = |what| {
            let before = audit(&space);
            assert_contains(&succeeds(folder, BACK_UP), what);
            (before..=audit(&space), walk(&space))
        };
        let (first, whole_bytes) = (take("a whole copy"), bytes_in(&saved));
        space.run(|section| section.free(block)).unwrap();
        let second = take("the changes since point 1");
        assert!(whole_bytes > 16 << 20 && bytes_in(&saved) - whole_bytes < 2 << 20);
        [first, second]
    });
    fails(folder, &restore_words(&saved), "not empty");
    fails(folder, "restore --from saved --check --point 3", "no point-3");
    fails(
        Cluster::start_with(1, 1, |it| it.space_bytes = 512 << 20).folder(),
        &restore_words(&saved),
        "--space",
    );

    for (point, nodes, homes, space_bytes) in
        [(1, 3, 4, 1 << 30), (2, 1, 4, 1 << 30), (1, 1, 1, 1 << 30), (2, 3, 5, 16 << 40)]
    {
        let target = Cluster::start_with(nodes, homes, |layout| layout.space_bytes = space_bytes);
        succeeds(target.folder(), &format!("{} --point {point}", restore_words(&saved)));
        let (space, (transfers, blocks)) = (attach(target.folder()), &points[point - 1]);
        assert!(transfers.contains(&audit(&space)));
        assert_eq!(walk(&space), *blocks);
        match point {
            1 => assert_filled(&space, block, 16),
            _ => assert!(target.status().used_bytes < 8 << 20 && read_mib(&space, block, 3) == [0; MIB]),
        }
        // Its stamps mean nothing beside the other cluster's, and its backup has the note of this restore.
        if point == 2 && homes == 4 {
            let again = format!("backup --cluster cluster.toml --to {}", saved.display());
            assert_contains(&succeeds(target.folder(), &again), "a whole copy");
            let third = Cluster::start(1, 4);
            assert_contains(&succeeds(third.folder(), &restore_words(&saved)), "point 3");
            assert_eq!(walk(&attach(third.folder())), *blocks);
        }
        space.run(|section| blocks.iter().try_for_each(|block| section.free(block.addr))).unwrap();
        space.run(|section| section.alloc(space_bytes as usize, Addr(0))).unwrap();
    }
}

#[test]
fn a_damaged_or_missing_file_is_refused_by_name_before_anything_is_written() {
    let (source, target) = (Cluster::start(1, 2), Cluster::start(3, 2));
    let (folder, saved) = (source.folder(), source.folder().join("saved"));
    let block = fill(&attach(folder), 4);
    (0..2).for_each(|_| _ = succeeds(folder, BACK_UP));
    for file in [parts_in(&saved).pop().unwrap(), saved.join("point-2")] {
        let (whole, name) = (fs::read(&file).unwrap(), file.file_name().unwrap().to_str().unwrap());
        let refuse = |words: &str| {
            fails(target.folder(), &format!("{} --point 2", restore_words(&saved)), words);
            fails(folder, "restore --from saved --point 2 --check", words);
            assert!(target.status().used_bytes == 0 && !target.status().restoring);
        };
        let mut changed = whole.clone();
        changed[whole.len() * 3 / 4] ^= 1;
        for bytes in [&changed[..], &whole[..whole.len() - 1]] {
            fs::write(&file, bytes).unwrap();
            refuse(name);
        }
        fs::remove_file(&file).unwrap();
        refuse(name);
        fs::write(&file, whole).unwrap();
    }
    succeeds(folder, "restore --from saved --check");

    fs::remove_file(parts_in(&saved).pop().unwrap()).unwrap();
    assert_contains(&succeeds(folder, BACK_UP), "a whole copy");
    succeeds(target.folder(), &restore_words(&saved));
    assert_filled(&attach(target.folder()), block, 4);
}

#[test]
fn a_backup_does_not_add_to_a_part_in_which_a_bit_has_flipped() {
    let cluster = Cluster::start(1, 2);
    let (folder, saved) = (cluster.folder(), cluster.folder().join("saved"));
    fill(&attach(folder), 2);
    (0..2).for_each(|_| _ = succeeds(folder, BACK_UP));
    let part = parts_in(&saved).pop().unwrap();
    let mut bytes = fs::read(&part).unwrap();
    bytes[MIB / 2] ^= 1;
    fs::write(&part, bytes).unwrap();
    let (said, warned) = exits(0, folder, BACK_UP);
    succeeds(folder, "restore --from saved --check");
    assert_contains(&said, "a whole copy");
    assert_contains(&warned, part.file_name().unwrap().to_str().unwrap());
}

#[test]
fn a_stripe_of_64_parts_is_copied_whole() {
    let cluster = Cluster::start(1, 1);
    let (folder, space) = (cluster.folder(), attach(cluster.folder()));
    let whole = (1..=66).filter(|_| {
        count(&space, 1);
        succeeds(folder, BACK_UP).contains("a whole copy")
    });
    assert_eq!(Vec::from_iter(whole), [1, 65]);
}

#[test]
fn what_a_killed_backup_has_left_is_gone_before_the_next_writes() {
    let cluster = Cluster::start(1, 2);
    let shelf = cluster.folder().join("saved/parts-1-0000000000000007");
    fs::create_dir_all(&shelf).unwrap();
    ["draft", "stripe-0-0000000000000007"].iter().for_each(|name| fs::write(shelf.join(name), "").unwrap());
    back_up_beside(cluster.folder(), || assert!(!shelf.exists()));
}

#[test]
fn the_check_of_a_grown_spaces_point_tells_the_size_that_it_was_founded_with() {
    let cluster = Cluster::start(1, 1);
    succeeds(cluster.folder(), "grow --space 2GiB --cluster cluster.toml");
    succeeds(cluster.folder(), BACK_UP);
    let said = succeeds(cluster.folder(), "restore --from saved --check");
    assert_contains(&said, "--space 2147483648. It had grown to that from 1073741824.");
}

#[test]
fn a_pass_that_is_undone_leaves_no_part_beside_the_next() {
    let cluster = Cluster::start(1, 1);
    let (folder, saved) = (cluster.folder(), cluster.folder().join("saved"));
    count(&attach(folder), 7);
    let (file, is_ordered) = (cluster.cluster_file(), AtomicBool::new(false));
    let mut nodes = Real(Surveyor::new(&ClusterFile::load(file).unwrap()).unwrap());
    succeeds(folder, BACK_UP);
    count(&attach(folder), 7);
    let copied = |_, _| {
        if !is_ordered.swap(true, Ordering::Relaxed) {
            succeeds(folder, "trust-disks on --cluster cluster.toml");
        }
        let is_new = |it: &&PathBuf| it.to_string_lossy().contains("parts-2-") && !it.ends_with("draft");
        assert!(parts_in(&saved).iter().filter(is_new).count() <= 1);
    };
    let reader = holdfast::backup::attach(file).unwrap();
    assert_eq!(
        holdfast::backup::folder::take(&reader, &mut nodes, &saved, [&|_, _| {}, &copied]).unwrap().passes,
        2
    );
}

#[test]
fn odd_files_that_look_like_points_hold_nothing_up() {
    let cluster = Cluster::start(1, 1);
    let (folder, saved) = (cluster.folder(), cluster.folder().join("saved"));
    succeeds(folder, BACK_UP);
    fs::write(saved.join("point-007"), "").unwrap();
    assert_contains(&succeeds(folder, "restore --from saved --check"), "Point 1 ");
    rustix::fs::mkfifoat(rustix::fs::CWD, saved.join("point-9"), rustix::fs::Mode::RUSR).unwrap();
    fails(folder, "restore --from saved --check", "point-9 is not a plain file");
}

#[test]
fn kills_during_a_backup_and_a_restore_lose_nothing() {
    const MIBS: usize = 128;
    let mut source = Cluster::start(3, 3);
    let (folder, space) = (source.folder().to_owned(), attach(source.folder()));
    let saved = folder.join("saved");
    space.set_timeout(TIMEOUT);
    let block = fill(&space, MIBS);
    let (transfers, _) = under_load(&space, || {
        Stepped::until(&folder, BACK_UP, || bytes_in(&saved) > 0).kill();
        fails(&folder, "restore --from saved --check", "no whole backup");
        let (before, left) = (audit(&space), parts_in(&saved));
        let has_begun = || parts_in(&saved).iter().any(|it| !left.contains(it) && size_of_file(it) > 0);
        let backup = Stepped::until(&folder, BACK_UP, has_begun);
        let leader = source.leader_of(0);
        source.kill(leader);
        assert!(backup.wake());
        before..=audit(&space)
    });
    assert!(bytes_in(&saved) < (MIBS * MIB) as u64 * 3 / 2, "what the killed ones left is deleted");

    let mut target = Cluster::start(3, 3);
    let words = restore_words(&saved);
    Stepped::until_status(&target, &words, |status| status.used_bytes > 1 << 20).kill();
    assert!(target.status().restoring && Space::attach(target.cluster_file()).is_err());
    target.wait_for("its workers leave", |status| status.computes.is_empty());
    let file = ClusterFile::load(target.cluster_file()).unwrap();
    let mut surveyor = Surveyor::new(&file).unwrap();
    let key = file.grant_to_workers(surveyor.reach().unwrap().view.restorer).unwrap().keys()[0].id;
    eventually("their key is revoked", || surveyor.survey_keys().unwrap().lacking(&[key].into()).is_empty());
    let leader = target.leader_of(1);
    let restore = Stepped::until_status(&target, &words, |status| status.computes.len() > 1);
    target.kill(leader);
    assert!(restore.wake());
    let space = attach(target.folder());
    assert!(transfers.contains(&audit(&space)));
    assert_filled(&space, block, MIBS);
}

fn roster_of(surveyor: &mut Surveyor) -> Roster {
    let survey = surveyor.survey();
    Roster {
        nodes: survey.view.node_ids().map(|node| (node, true)).collect(),
        leaders: Vec::new(),
        ordered_at: survey.view.ordered_at,
        incumbents: Incumbents::of(survey.statuses()),
    }
}

/// The real nodes, which the command hears so late that a program can rewrite everything in each pass.
struct Slow<F>(Surveyor, F, Option<u64>);

impl<F: FnMut(Option<u64>)> Nodes for Slow<F> {
    fn roster(&mut self) -> Roster {
        self.2 = None;
        roster_of(&mut self.0)
    }

    fn exchange(
        &mut self,
        orders: Vec<(NodeId, Vec<u8>)>,
        limit: Option<u64>,
        wait: Duration,
    ) -> Vec<(NodeId, Vec<u8>)> {
        if self.2.replace(0).is_none() {
            self.0.exchange_jobs(orders.iter().map(|&(node, _)| (node, Vec::new())).collect(), limit, wait);
            self.1(limit);
        }
        self.0.exchange_jobs(orders, limit, wait)
    }

    fn warn(&mut self, text: &str) {
        panic!("{text}");
    }
}

/// In each pass the program gets to rewrite everything before the first page is read, unless a limit keeps it from that.
#[test]
fn no_program_outruns_a_backup_into_a_folder() {
    const MIBS: u64 = 16;
    let mut cluster = Cluster::create(1, 2, |_| {});
    cluster.set_node_args(&["--memory-budget", "8MiB"]);
    cluster.start_all();
    cluster.wait_healthy();
    let (space, saved) = (attach(cluster.folder()), cluster.folder().join("saved"));
    let (stop, made) = (AtomicBool::new(false), std::sync::atomic::AtomicU64::new(0));
    let place = |step: u64| Addr(SPACE_BASE + (step % (4 * MIBS)) * (MIB as u64 / 4));
    let rewrite = || {
        while !stop.load(Ordering::Relaxed) {
            let step = made.load(Ordering::Relaxed) + 1;
            space.run(|it| it.write(place(step), &step.to_le_bytes().repeat(MIB / 32))).unwrap();
            made.store(step, Ordering::Relaxed);
        }
    };
    let let_it_rewrite = |limit: Option<u64>| {
        let (began, before) = (Instant::now(), made.load(Ordering::Relaxed));
        let has_waited = || limit.is_some() && began.elapsed() > Duration::from_secs(1);
        eventually("all is rewritten", || made.load(Ordering::Relaxed) > before + 4 * MIBS || has_waited());
    };
    let mut nodes = Slow(
        Surveyor::new(&ClusterFile::load(cluster.cluster_file()).unwrap()).unwrap(),
        let_it_rewrite,
        None,
    );
    let taken = std::thread::scope(|scope| {
        scope.spawn(rewrite);
        let_it_rewrite(None);
        let reader = holdfast::backup::attach(cluster.cluster_file()).unwrap();
        let take = || holdfast::backup::folder::take(&reader, &mut nodes, &saved, [&|_, _| {}; 2]);
        let taken = std::panic::catch_unwind(std::panic::AssertUnwindSafe(take));
        stop.store(true, Ordering::Relaxed);
        taken.unwrap().unwrap()
    });
    assert!(taken.has_limited_writes && taken.passes > 3);

    let target = Cluster::start(1, 2);
    succeeds(target.folder(), &restore_words(&saved));
    let space = attach(target.folder());
    let bytes = Vec::from_iter((0..MIBS as usize).flat_map(|mib| read_mib(&space, Addr(SPACE_BASE), mib)));
    let mut steps = Vec::from_iter(bytes.chunks(MIB / 4).map(|piece| {
        assert!(piece == piece[..8].repeat(MIB / 32), "a section is half there");
        u64::from_le_bytes(*piece.first_chunk().unwrap())
    }));
    steps.sort_unstable();
    assert_eq!(
        steps,
        Vec::from_iter(steps[0]..steps[0] + 4 * MIBS),
        "they are the last so many of one moment"
    );
}

#[test]
fn only_the_operator_has_nodes_use_a_folder_and_any_name_will_do() {
    let cluster = Cluster::start(1, 2);
    let (folder, file) = (cluster.folder(), ClusterFile::load(cluster.cluster_file()).unwrap());
    count(&attach(folder), 7);
    let is_answered = |file: &ClusterFile, wait| {
        let mut surveyor = Surveyor::new(file).unwrap();
        surveyor.reach().unwrap();
        !surveyor.exchange_jobs(vec![(0, Vec::new())], None, wait).is_empty()
    };
    eventually("the operator is answered", || is_answered(&file, Duration::from_millis(200)));
    for role in [Role::Program, Role::ReadOnly, Role::Node(0)] {
        let granted = file.grant(&[role]).unwrap();
        granted.save(folder.join("granted.toml")).unwrap();
        fails(folder, "backup --cluster granted.toml --to saved", "only the operator");
        assert!(!is_answered(&granted, Duration::from_secs(1)) && !folder.join("saved").exists());
    }

    let odd = <std::ffi::OsStr as std::os::unix::ffi::OsStrExt>::from_bytes(b"a b;$(touch x)\n\xff*");
    let target = Cluster::start(1, 2);
    assert!(command(folder, "backup --cluster cluster.toml --to").arg(odd).status().unwrap().success());
    let mut restore = command(target.folder(), "restore --cluster cluster.toml --from");
    assert!(restore.arg(folder.join(odd)).status().unwrap().success());
    assert_eq!(count(&attach(target.folder()), 0), 7);
    fails(folder, "backup --cluster cluster.toml --to cluster.toml", "not a folder");
}

#[test]
fn workers_find_their_way_through_cells() {
    let [source, target] = [(); 2].map(|()| Cluster::start_with(3, 3, |layout| layout.cells = 2));
    let block = fill(&attach(source.folder()), 8);
    succeeds(source.folder(), BACK_UP);
    succeeds(target.folder(), &restore_words(&source.folder().join("saved")));
    assert_filled(&attach(target.folder()), block, 8);
}

struct Real(Surveyor);

impl Nodes for Real {
    fn roster(&mut self) -> Roster {
        roster_of(&mut self.0)
    }

    fn exchange(
        &mut self,
        orders: Vec<(NodeId, Vec<u8>)>,
        limit: Option<u64>,
        wait: Duration,
    ) -> Vec<(NodeId, Vec<u8>)> {
        self.0.exchange_jobs(orders, limit, wait)
    }

    fn warn(&mut self, text: &str) {
        panic!("{text}");
    }
}

/// As [`BACK_UP`], with `event` amid the first pass: after the look at the cluster that begins it, and before the one that ends it.
pub fn back_up_beside(folder: &Path, event: impl FnOnce() + Send) -> Taken {
    let (file, event) = (folder.join("cluster.toml"), std::sync::Mutex::new(Some(event)));
    let mut nodes = Real(Surveyor::new(&ClusterFile::load(&file).unwrap()).unwrap());
    let reader = holdfast::backup::attach(&file).unwrap();
    let copied = |_, _| _ = event.lock().unwrap().take().map(|event| event());
    holdfast::backup::folder::take(&reader, &mut nodes, &folder.join("saved"), [&|_, _| {}, &copied]).unwrap()
}

/// A backup waits for a home that is down, and the order that brings the home back may lose commits that the last point has.
#[test]
fn an_order_during_a_backup_makes_it_copy_everything() {
    let cluster = Cluster::start(1, 2);
    let (folder, saved) = (cluster.folder(), cluster.folder().join("saved"));
    count(&attach(folder), 7);
    succeeds(folder, BACK_UP);
    let order = || drop(succeeds(folder, "trust-disks on --cluster cluster.toml"));
    assert_eq!(back_up_beside(folder, order).base, None);
    assert_contains(&succeeds(folder, BACK_UP), "the changes since point 2");

    let target = Cluster::start(1, 2);
    succeeds(target.folder(), &restore_words(&saved));
    assert_eq!(count(&attach(target.folder()), 0), 7);
}
