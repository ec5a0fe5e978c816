//! Backups taken under load, and restored onto clusters of other shapes.

use std::fs;
use std::io::{self, Write};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use holdfast::{Addr, Allocation, Error, SPACE_BASE, Space};
use holdfast_admin::Surveyor;
use holdfast_testbed::{Cluster, Status};
use holdfast_transport::ClusterFile;
use rustix::fs::{FlockOperation, flock};

use crate::force::Salvage;
use crate::load::{audit, under_load};
use crate::mistakes::Stepped;
use crate::*;

const LINKS: u64 = 300;
/// Written without being allocated.
const STRAY: Addr = Addr(SPACE_BASE + (900 << 20));

/// A linked list of blocks of many sizes, with holes between them, and one huge block that is nearly all zero.
pub fn build(space: &Space) {
    let built = space.run(|section| {
        let mut next = Addr(0);
        for number in 0..LINKS {
            let len = [16, 48, 700, 5000, 200_000][number as usize % 5];
            let (hole, link) = (section.alloc(len, Addr(0))?, section.alloc(len, Addr(0))?);
            section.free(hole)?;
            section.write(link, [next.0, number].map(u64::to_le_bytes).as_flattened())?;
            next = link;
        }
        let huge = section.alloc(500 << 20, Addr(0))?;
        section.write(Addr(huge.0 + (400 << 20)), b"far")?;
        section.write(STRAY, b"stray")?;
        section.root_set("huge", huge)?;
        holdfast::block_on(section.as_async().root_set_tagged("list", next, 77))
    });
    built.unwrap();
}

/// Checks what `build` made, and returns the heap's blocks.
pub fn walk(space: &Space) -> Vec<Allocation> {
    let walked = space.run_read_only(|section| {
        let (mut link, tag) = holdfast::block_on(section.as_async().root_get_tagged("list"))?;
        for number in (0..LINKS).rev() {
            let mut words = [[0; 8]; 2];
            section.read(link, words.as_flattened_mut())?;
            assert_eq!(u64::from_le_bytes(words[1]), number);
            link = Addr(u64::from_le_bytes(words[0]));
        }
        let (huge, mut far, mut stray) = (section.root_get("huge")?, [0; 3], [0; 5]);
        section.read(Addr(huge.0 + (400 << 20)), &mut far)?;
        section.read(STRAY, &mut stray)?;
        assert_eq!((link, tag, &far, &stray), (Addr(0), 77, b"far", b"stray"));
        section.allocations()
    });
    walked.unwrap()
}

pub fn restore_words(file: &Path) -> String {
    format!("restore --cluster cluster.toml --from {}", file.display())
}

#[test]
fn a_backup_under_load_comes_up_whole_on_clusters_of_other_shapes() {
    let source = Cluster::start(3, 4);
    let (folder, space) = (source.folder(), attach(source.folder()));
    build(&space);
    let ((before, after), _) = under_load(&space, || {
        eventually("there are transfers", || audit(&space) > 20);
        let before = audit(&space);
        succeeds(folder, "backup --cluster cluster.toml --out a.backup");
        (before, audit(&space))
    });
    let (blocks, file) = (walk(&space), folder.join("a.backup"));
    assert!(fs::metadata(&file).unwrap().len() < 4 << 20, "the backup is not sparse");
    fails(folder, &restore_words(&file), "not empty");

    for (nodes, homes, space_bytes) in [(4, 7, 1 << 40), (1, 1, 1 << 30), (3, 5, 16 << 40)] {
        let target = Cluster::start_with(nodes, homes, |layout| layout.space_bytes = space_bytes);
        succeeds(target.folder(), &restore_words(&file));
        let space = attach(target.folder());
        assert!((before..=after).contains(&audit(&space)));
        assert_eq!(walk(&space), blocks);

        // New blocks must not land on old ones, and freeing all must leave the whole space in one piece.
        let lens = [16, 700, 5000, 200_000].repeat(20);
        space.run(|section| lens.iter().try_for_each(|&len| section.alloc(len, Addr(0)).map(drop))).unwrap();
        let all = walk(&space);
        assert_eq!(all.len(), blocks.len() + lens.len());
        space.run(|section| all.iter().try_for_each(|block| section.free(block.addr))).unwrap();
        space.run(|section| section.alloc(space_bytes as usize, Addr(0))).unwrap();
    }
}

/// Some of its data lies where a small space has its books, and its own books need page numbers of 33 bits.
#[test]
fn a_space_of_16_tib_outlives_a_restart_and_a_restore() {
    let start = |homes| Cluster::start_with(3, homes, |layout| layout.space_bytes = 16 << 40);
    let far = || (1..16u8).map(|tib| (Addr(SPACE_BASE + (u64::from(tib) << 40) - 4096), [tib; 8192]));
    let mut source = start(4);
    let space = attach(source.folder());
    build(&space);
    for (addr, bytes) in far() {
        space
            .run(|section| section.alloc_at(addr, bytes.len()).and_then(|_| section.write(addr, &bytes)))
            .unwrap();
    }
    let blocks = walk(&space);
    drop(space);
    (0..3).for_each(|node| source.kill(node));
    source.start_all();
    source.wait_healthy();
    succeeds(source.folder(), "backup --cluster cluster.toml --out a.backup");
    let restore = restore_words(&source.folder().join("a.backup"));
    fails(
        Cluster::start_with(1, 1, |layout| layout.space_bytes = 2 << 40).folder(),
        &restore,
        "--space of at least",
    );

    let target = start(7);
    succeeds(target.folder(), &restore);
    let space = attach(target.folder());
    assert_eq!(walk(&space), blocks);
    for (addr, bytes) in far() {
        let mut found = [0; 8192];
        space.run_read_only(|section| section.read(addr, &mut found)).unwrap();
        assert!(found == bytes);
    }
}

#[test]
fn a_root_keeps_its_layout_through_a_backup() {
    type Links = [holdfast::Ptr<u32>; 2];
    let (source, target) = (Cluster::start(1, 2), Cluster::start(1, 5));
    attach(source.folder()).run(|section| section.root_or_create("links", |_| Ok(Links::default()))).unwrap();
    succeeds(source.folder(), "backup --cluster cluster.toml --out a.backup");
    succeeds(target.folder(), &restore_words(&source.folder().join("a.backup")));
    let layout = attach(target.folder()).run_read_only(|section| section.root_layout("links"));
    assert_eq!(layout, Ok(Some(holdfast::layout::Layout::of::<Links>())));
}

/// A file that has something done each time that another few MiB have been written to it.
struct Eventful<F>(Vec<u8>, F);

impl<F: FnMut(usize)> Write for Eventful<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (before, after) = (self.0.len() >> 23, (self.0.len() + bytes.len()) >> 23);
        (before..after).for_each(&mut self.1);
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_backup_outlasts_its_old_versions_and_a_leader() {
    const REWRITE: &str = "bench rewrite --cluster cluster.toml --data 160MiB --json";
    let mut source = Cluster::create(3, 4, |_| {});
    source.set_node_args(&["--memory-budget", "8MiB"]);
    source.start_all();
    source.wait_healthy();
    let folder = source.folder().to_owned();
    succeeds(&folder, &format!("{REWRITE} --verify-only"));
    let load =
        Background(command(&folder, &format!("{REWRITE} --threads 32 --seconds 600")).spawn().unwrap());
    let await_commits = |source: &mut Cluster, more: u64| {
        let commits = |status: &Status| status.homes[0].commits;
        let before = commits(&source.wait_for("a leader", |status| status.homes[0].leader.is_some()));
        source.wait_for("commits", |status| commits(status) >= before + more);
    };
    await_commits(&mut source, 100);

    // The file is written too slowly for the first pass to end before either mishap.
    let space = attach(&folder);
    let mut file = Eventful(Vec::new(), |step| match step {
        0 => {
            let blocks = space.run_read_only(|section| section.allocations()).unwrap();
            let (data, mut run) = (blocks.iter().max_by_key(|it| it.len).unwrap().addr, 0);
            let mut reader = space.begin_read_only().unwrap();
            eventually("old versions are dropped", || {
                run += 1;
                reader.read(Addr(data.0 + (run << 16)), &mut [0; 1 << 16]).is_err()
            });
        }
        2 => {
            let leader = source.leader_of(0);
            source.kill(leader);
            await_commits(&mut source, 100);
        }
        _ => {}
    });
    let summary = holdfast::backup::take(&space, &mut file, &|_, _| {}).unwrap();
    let path = folder.join("a.backup");
    fs::write(&path, file.0).unwrap();
    assert!(summary.later_passes > 0, "{summary:?}");
    drop(load);

    let target = Cluster::start(1, 3);
    succeeds(target.folder(), &restore_words(&path));
    let report: Value =
        serde_json::from_str(&succeeds(target.folder(), &format!("{REWRITE} --verify-only"))).unwrap();
    assert_eq!(report["verified"], true);
    assert_contains(&report.to_string(), "exact");
}

#[test]
fn a_backup_replaces_only_a_backup() {
    let cluster = Cluster::start(1, 2);
    let folder = cluster.folder();
    std::os::unix::fs::symlink("cluster.toml", folder.join("link")).unwrap();
    fs::write(folder.join("notes"), "holdfast").unwrap();
    for name in ["cluster.toml", "link", "notes"] {
        let before = fs::read(folder.join(name)).unwrap();
        fails(folder, &format!("backup --cluster cluster.toml --out {name}"), "is not a backup");
        assert_eq!(fs::read(folder.join(name)).unwrap(), before);
    }
    fs::write(folder.join("nightly"), "").unwrap();
    (0..2).for_each(|_| _ = succeeds(folder, "backup --cluster cluster.toml --out nightly"));
    succeeds(folder, "restore --from nightly --check");
}

/// A nightly job may lock its folder or its file, so that two never overlap.
#[test]
fn a_backup_ends_whatever_is_locked() {
    let cluster = Cluster::start(1, 2);
    let folder = cluster.folder();
    let lock = |name| {
        let file = fs::File::open(folder.join(name)).unwrap();
        flock(&file, FlockOperation::LockExclusive).unwrap();
        file
    };
    let back_up = || {
        let words = "backup --cluster cluster.toml --out backups/nightly";
        let mut backup = Background(command(folder, words).spawn().unwrap());
        eventually("the backup ends", || backup.0.try_wait().unwrap().is_some());
        backup.0.wait().unwrap().success()
    };
    fs::create_dir(folder.join("backups")).unwrap();
    let _folder = lock("backups");
    assert!(back_up() && back_up());
    let _file = lock("backups/nightly");
    assert!(!back_up());
    assert_eq!(fs::read_dir(folder.join("backups")).unwrap().count(), 2, "the new one is kept too");
}

#[test]
fn a_null_root_keeps_its_tag_through_a_backup() {
    let (source, target) = (Cluster::start(1, 2), Cluster::start(1, 3));
    let space = attach(source.folder());
    space.run(|section| holdfast::block_on(section.as_async().root_set_tagged("list", Addr(0), 77))).unwrap();
    succeeds(source.folder(), "backup --cluster cluster.toml --out a.backup");
    succeeds(target.folder(), &restore_words(&source.folder().join("a.backup")));
    let found = attach(target.folder()).run_read_only(|section| {
        let root = holdfast::block_on(section.as_async().root_get_tagged("list"))?;
        Ok::<_, Error>((root, section.roots()?))
    });
    assert_eq!(found, Ok(((Addr(0), 77), Vec::new())));
}

#[test]
fn a_field_whose_root_is_gone_keeps_its_meaning_through_a_backup() {
    macro_rules! build {
        ($name:ident { $($fields:tt)* }) => {
            mod $name {
                holdfast::plain! { pub struct Job { pub id: u64, $($fields)* } }
            }
        };
    }
    build!(first { pub spare: holdfast::Spare<8> });
    build!(with_cost { pub cost: u64 });
    build!(with_price { pub price: u64 });
    let (source, target) = (Cluster::start(1, 2), Cluster::start(1, 3));
    let space = attach(source.folder());
    let copy = |section: &mut holdfast::Section| {
        section.root_or_create("job", |_| Ok(with_cost::Job { id: 1, cost: 7 }))?;
        section.record_layout::<first::Job>("job")?;
        let job = section.root::<first::Job>("job")?.unwrap();
        section.root_or_create("archive", |section| section.load(job))?;
        section.free(job.addr())?;
        section.root_set("job", Addr::NULL)
    };
    space.run(copy).unwrap();
    succeeds(source.folder(), "backup --cluster cluster.toml --out a.backup");
    succeeds(target.folder(), &restore_words(&source.folder().join("a.backup")));

    let space = attach(target.folder());
    let refusal = space.run(|section| section.record_layout::<with_price::Job>("archive")).unwrap_err();
    assert!(refusal.to_string().contains("former root"), "{refusal}");
    space.run(|section| section.record_layout::<with_cost::Job>("archive")).unwrap();
    assert_eq!(space.run_read_only(|section| section.allocations()).unwrap().len(), 1);
}

/// Data is carried over from the former disk format this way. The last release to write format 2 made the file.
#[test]
fn a_backup_of_format_2_is_restored() {
    let target = Cluster::start(1, 3);
    fs::write(target.folder().join("old"), include_bytes!("format-2.backup")).unwrap();
    succeeds(target.folder(), &restore_words(Path::new("old")));
    assert_eq!(count(&attach(target.folder()), 1), 42);
}

/// A restore reads its file twice.
#[test]
fn a_pipe_is_refused_before_the_cluster_is_closed() {
    let cluster = Cluster::start(1, 2);
    let folder = cluster.folder();
    succeeds(folder, "backup --cluster cluster.toml --out a.backup");
    let pipe = folder.join("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let bytes = fs::read(folder.join("a.backup")).unwrap();
    let writer = std::thread::spawn(move || fs::write(pipe, bytes).unwrap());
    let (_, said) = exits(1, folder, "restore --cluster cluster.toml --from pipe");
    writer.join().unwrap();
    assert!(!cluster.status().restoring);
    assert_contains(&said, "plain file");
}

#[test]
fn a_bad_file_writes_nothing_and_a_restore_that_is_cut_short_keeps_programs_out() {
    let source = Cluster::start(1, 2);
    build(&attach(source.folder()));
    succeeds(source.folder(), "backup --cluster cluster.toml --out a.backup");
    let (file, bad) = (source.folder().join("a.backup"), source.folder().join("bad.backup"));
    let small = Cluster::create(1, 1, |layout| layout.space_bytes = 512 << 20);
    fails(small.folder(), &restore_words(&file), "--space");

    let mut target = Cluster::start(3, 3);
    let (folder, mut bytes) = (target.folder().to_owned(), fs::read(&file).unwrap());
    fs::write(&bad, &bytes[..bytes.len() - 13]).unwrap();
    fails(&folder, &restore_words(&bad), "cut short");
    *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
    fs::write(&bad, &bytes).unwrap();
    fails(&folder, &restore_words(&bad), "not a whole backup");
    assert!(target.status().used_bytes == 0 && !target.status().restoring);

    // What a restore leaves if it dies before its last step: a closed cluster, with data in it.
    Stepped::until_status(&target, &restore_words(&file), |status| status.used_bytes > 0).kill();
    count(&attach(source.folder()), 1);
    succeeds(source.folder(), "backup --cluster cluster.toml --out b.backup");
    fails(&folder, &restore_words(&source.folder().join("b.backup")), "another backup");
    target.start_all();
    target.wait_healthy();
    // One look may fall into the moment in which the root is handed back to its usual leader.
    for (code, options) in [(0, ""), (1, "--wait 1")] {
        eventually("it says RESTORING", || {
            let (out, errors) = exits(code, &folder, &format!("status --cluster cluster.toml {options}"));
            let said = [out, errors][code as usize].clone();
            assert!(said.contains("RESTORING") || said.contains("the root has no leader"), "{said}");
            said.contains("RESTORING")
        });
    }
    assert!(
        matches!(Space::attach(target.cluster_file()), Err(Error::Unavailable(why)) if why.contains("restore"))
    );
    succeeds(&folder, &restore_words(&file));
    walk(&attach(&folder));
}

/// Half a restore is no state that ever was. The operator still has its backup.
#[test]
fn a_salvage_of_a_half_restored_cluster_yields_no_backup() {
    let source = Cluster::start(1, 2);
    build(&attach(source.folder()));
    succeeds(source.folder(), "backup --cluster cluster.toml --out a.backup");
    let mut target = Cluster::start(3, 3);
    let folder = target.folder().to_owned();
    let words = restore_words(&source.folder().join("a.backup"));
    Stepped::until_status(&target, &words, |status| status.used_bytes > 0).kill();
    target.wait_for("the restore's fence", |status| status.healthy && status.computes.is_empty());

    let salvage = Salvage::begin(&mut target, &[1, 2]);
    salvage.force();
    fails(&folder, "backup --cluster salvage.toml --out salvaged.backup", "being restored");
    drop(salvage);
    target.start_all();
    target.wait_healthy();
    succeeds(&folder, &words);
    walk(&attach(&folder));
}

#[test]
fn a_load_that_a_backup_caught_half_saved_is_freed_after_the_restore() {
    let mut source = Cluster::start(1, 2);
    let space = attach(source.folder());
    let mut load = space.begin_load().unwrap();
    for _ in 0..100_000 {
        let block = load.alloc(400, Addr(0)).unwrap();
        load.write(block, &[1; 400]).unwrap();
    }
    let mut commit = std::pin::pin!(load.as_async().commit());
    while source.status().used_bytes < 1 << 20 {
        assert!(
            commit.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop())).is_pending()
        );
    }
    succeeds(source.folder(), "backup --cluster cluster.toml --out a.backup");
    holdfast::block_on(commit).unwrap();
    assert_eq!(space.run_read_only(|section| section.allocations()).unwrap().len(), 100_000);
    source.kill_all();

    let mut target = Cluster::start(1, 3);
    succeeds(target.folder(), &restore_words(&source.folder().join("a.backup")));
    let restored = attach(target.folder());
    let is_all_free =
        || restored.begin().unwrap().alloc_at(Addr(SPACE_BASE), restored.len_bytes() as usize).is_ok();
    target.wait_for("an empty space", |status| status.used_bytes < 1 << 20 && is_all_free());
}

#[test]
fn a_backup_outlasts_a_stall_of_the_root_at_its_start() {
    let cluster = Cluster::start(1, 1);
    cluster.pause(0);
    let backup =
        Stepped::until_it_says(cluster.folder(), "backup --cluster cluster.toml --out late", "Trying again");
    cluster.resume(0);
    assert!(backup.wake());
}

fn small_cluster(options: &[&str]) -> Cluster {
    let mut cluster = Cluster::create(1, 1, |_| {});
    cluster.set_node_args(options);
    cluster.start_all();
    cluster.wait_healthy();
    cluster
}

#[test]
fn the_backup_of_a_full_cluster_fits_another_of_its_size() {
    let options = ["--memory-limit", "80MiB", "--memory-budget", "8MiB", holdfast_testbed::SLOW_DISK];
    let [full, other] = [(); 2].map(|()| small_cluster(&options));
    let (space, mut next) = (attach(full.folder()), SPACE_BASE);
    space.set_timeout(TIMEOUT);
    for len in [1 << 20, 1 << 16, 1 << 12] {
        while space.run(|section| section.write(Addr(next), &vec![1; len])).is_ok() {
            next += len as u64;
        }
    }
    succeeds(full.folder(), "backup --cluster cluster.toml --out full");
    holdfast_known::known_race("full-backup-does-not-fit", "memory or disk is full", || {
        succeeds(other.folder(), &restore_words(&full.folder().join("full")));
    });
}

const REWRITTEN_BLOCKS: u64 = 80;
const REWRITTEN_BLOCK_BYTES: usize = 256 << 10;

fn block_of(step: u64) -> (Addr, Vec<u8>) {
    let at = Addr(SPACE_BASE + step % REWRITTEN_BLOCKS * REWRITTEN_BLOCK_BYTES as u64);
    (at, step.to_le_bytes().repeat(REWRITTEN_BLOCK_BYTES / 8))
}

/// Has `back_up` make the file `saved`, while a program rewrites the blocks in turn and counts its steps. That must be of one moment.
fn back_up_beside_a_rewriter(back_up: impl FnOnce(&Cluster, &AtomicU64)) {
    let cluster = small_cluster(&["--memory-budget", "2MiB"]);
    let space = attach(cluster.folder());
    space.set_timeout(TIMEOUT);
    let (stop, made) = (AtomicBool::new(false), AtomicU64::new(0));
    let rewrite = || {
        while !stop.load(Ordering::Relaxed) {
            let step = made.load(Ordering::Relaxed) + 1;
            let (at, bytes) = block_of(step);
            space.run(|it| it.write(at, &bytes)).unwrap();
            made.store(step, Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(rewrite);
        let ended = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            eventually("all is written", || made.load(Ordering::Relaxed) > REWRITTEN_BLOCKS);
            back_up(&cluster, &made);
        }));
        stop.store(true, Ordering::Relaxed);
        ended.unwrap();
    });

    let restored = Cluster::start(1, 1);
    succeeds(restored.folder(), &restore_words(&cluster.folder().join("saved")));
    let space = attach(restored.folder());
    space.set_timeout(TIMEOUT);
    let mut steps = Vec::from_iter((0..REWRITTEN_BLOCKS).map(|block| {
        let (at, mut bytes) = block_of(block);
        space.run_read_only(|it| it.read(at, &mut bytes)).unwrap();
        let step = u64::from_le_bytes(*bytes.first_chunk().unwrap());
        assert!((at, bytes) == block_of(step), "block {block} is torn");
        step
    }));
    steps.sort_unstable();
    assert!(steps[0] > 1 && steps.windows(2).all(|pair| pair[1] == pair[0] + 1), "{steps:?}");
}

/// Early in each pass a program rewrites everything, unless a limit keeps it from that.
#[test]
fn a_backup_ends_beside_a_program_that_is_faster() {
    back_up_beside_a_rewriter(|cluster, made| {
        let mut surveyor = Surveyor::new(&ClusterFile::load(cluster.cluster_file()).unwrap()).unwrap();
        surveyor.reach().unwrap();
        let (surveyor, limit) = (Mutex::new(surveyor), AtomicU64::new(u64::MAX));
        let let_it_rewrite = || {
            let (began, before, limit) =
                (Instant::now(), made.load(Ordering::Relaxed), limit.load(Ordering::Relaxed));
            eventually("all is rewritten", || {
                surveyor.lock().unwrap().limit_writes(0..1, limit, Duration::from_millis(10));
                made.load(Ordering::Relaxed) > before + REWRITTEN_BLOCKS
                    || (limit < u64::MAX && began.elapsed() > Duration::from_secs(1))
            });
        };
        let last_done = Mutex::new(u64::MAX);
        let in_each_pass = |done: u64, all: u64| {
            let next = if done < all { done } else { u64::MAX };
            if done < std::mem::replace(&mut *last_done.lock().unwrap(), next) && done < all {
                let_it_rewrite();
            }
        };
        let reader = holdfast::backup::attach(cluster.cluster_file()).unwrap();
        let set_limit = |bytes_per_s| limit.store(bytes_per_s, Ordering::Relaxed);
        let out = fs::File::create(cluster.folder().join("saved")).unwrap();
        let taken = holdfast::backup::take_limiting(&reader, out, &in_each_pass, Some(&set_limit)).unwrap();
        assert!(taken.later_passes >= 3 && limit.into_inner() < u64::MAX);
    });
}

#[test]
fn the_command_slows_a_faster_program_down_and_ends() {
    let is_slowed = |blocks_per_step: u64| {
        let mut is_slowed = false;
        back_up_beside_a_rewriter(|cluster, made| {
            let let_it_write = || {
                let (began, before) = (Instant::now(), made.load(Ordering::Relaxed));
                while made.load(Ordering::Relaxed) < before + blocks_per_step && began.elapsed() < TIMEOUT {
                    std::thread::sleep(Duration::from_millis(1));
                }
            };
            let words = "backup --cluster cluster.toml --out saved";
            if let Some(command) =
                Stepped::slowly_until_it_says(cluster.folder(), words, "Slowing", let_it_write)
            {
                is_slowed = true;
                assert!(command.wake());
            }
        });
        is_slowed
    };
    // On a busy machine the command's steps are longer. If it then keeps up, it needs no limit, so the program is made faster.
    assert!([2, 4, 8, 16, 32].into_iter().any(is_slowed), "no backup has slowed the program");
}
