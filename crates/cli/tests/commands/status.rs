use std::sync::Arc;
use std::thread;

use holdfast::{Addr, Error};
use holdfast_testbed::{Cluster, GroupState};
use serde_json::json;

use crate::{assert_contains, attach, count, eventually, fails, status_json, succeeds};

#[test]
fn follows_a_cluster_through_its_faults() {
    let mut cluster = Cluster::start(3, 2);
    let folder = &cluster.folder().to_owned();
    let text = || succeeds(folder, "status --cluster cluster.toml");
    let status = succeeds(folder, "status --cluster cluster.toml --json --wait 60");
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    let (node, home) = (&status["nodes"][1], &status["homes"][1]);
    let address = &cluster.layout().nodes[1].address;
    assert_eq!(
        json!([status["healthy"], node["id"], node["address"], node["state"]]),
        json!([true, 1, address, "up"])
    );
    assert_eq!(json!([home["id"], home["replicas"], home["caught_up"]]), json!([1, [0, 1, 2], [0, 1, 2]]));
    assert!(home["leader"].is_u64());

    let space = attach(folder);
    count(&space, 1);
    eventually("we are listed", || text().contains(&std::process::id().to_string()));

    cluster.pause(0);
    assert_eq!(status_json(folder)["healthy"], false);
    eventually("the others lead", || status_json(folder)["homes"][0]["caught_up"] == json!([1, 2]));
    assert_eq!(status_json(folder)["nodes"][0]["state"], "down");
    assert_contains(&text(), "no answer");
    fails(folder, "status --cluster cluster.toml --wait 0", "not healthy");

    cluster.kill(1);
    eventually("nobody leads", || text().starts_with("UNAVAILABLE: the root has no leader"));
    eventually("nobody leads", || status_json(folder)["homes"][0]["leader"].is_null());
    assert_contains(&text(), "not running");

    cluster.resume(0);
    cluster.start_node(1);
    eventually("it is healthy", || text().starts_with("HEALTHY: 1 more node may fail"));
}

#[test]
fn a_home_whose_every_copy_is_gone_is_lost_and_a_salvage_says_so() {
    let mut cluster = Cluster::start_with(3, 3, |layout| layout.replicas = 1);
    let folder = &cluster.folder().to_owned();
    let node = cluster.leader_of(2);
    cluster.wipe(node);
    cluster.start_node(node);
    let status =
        cluster.wait_for("the loss", |it| it.homes[2].state == GroupState::Lost && it.root.leader.is_some());
    assert!(!status.healthy && status.homes[2].leader.is_none());
    assert!(succeeds(folder, "status --cluster cluster.toml").starts_with("LOST"));

    fails(folder, "force --cluster cluster.toml --homes 2 --accept-loss", "never forced on");
    let salvage = crate::force::Salvage::begin(&mut cluster, &[]);
    assert_contains(&salvage.force(), "ALL ITS DATA IS LOST");
    salvage.restore();
}

#[test]
fn conflicts_names_the_root_that_sections_fight_over() {
    let cluster = Cluster::start(1, 2);
    let spaces = [attach(cluster.folder()), attach(cluster.folder())];
    count(&spaces[0], 1);
    eventually("the counter is hot", || {
        thread::scope(|scope| {
            for space in spaces.iter().cycle().take(8) {
                scope.spawn(move || (0..20).for_each(|_| _ = count(space, 1)));
            }
        });
        succeeds(cluster.folder(), "conflicts --cluster cluster.toml --top 1").contains("%  counter")
    });
}

#[test]
fn status_and_conflicts_name_the_thread_that_others_wait_for() {
    let cluster = Cluster::start(1, 2);
    let mut options = holdfast::Options::default();
    options.claim_bound.first = std::time::Duration::from_secs(600);
    let space = holdfast::Space::attach_with(cluster.cluster_file(), options).unwrap();
    space.set_timeout(crate::TIMEOUT);
    count(&space, 1);
    let thread = std::fs::read_link("/proc/thread-self").unwrap();
    let names = |command: &str| {
        let text = succeeds(cluster.folder(), &format!("{command} --cluster cluster.toml"));
        let thread = format!("thread {} of ", thread.file_name().unwrap().display());
        let rest = format!(" {}: 1 waiting after", std::process::id());
        text.lines()
            .any(|line| line.contains(&thread) && line.contains(&rest) && line.contains("at most 600.0 s"))
    };
    // A claim lapses if this process stalls for 0.6 s. The other section then commits, and nobody is left to wait.
    eventually("the thread is named", || {
        let mut hung = space.begin().unwrap();
        let counter = hung.root_get("counter").unwrap();
        while hung.tries() < 5 {
            hung.retry().unwrap();
            hung.read(counter, &mut [0; 8]).and_then(|()| hung.write(counter, &[0; 8])).unwrap();
        }
        thread::scope(|scope| {
            let other = scope.spawn(|| count(&space, 1));
            let mut is_named = false;
            eventually("the thread is named, or nobody waits", || {
                is_named = names("status") && names("conflicts");
                is_named || other.is_finished()
            });
            drop(hung);
            is_named
        })
    });
}

#[test]
fn conflicts_advises_a_call_while_sections_wait_in_line() {
    let cluster = Cluster::start(1, 2);
    let space = attach(cluster.folder());
    count(&space, 1);
    let advises = || succeeds(cluster.folder(), "conflicts --cluster cluster.toml").contains("use a call");
    assert!(!advises());
    thread::scope(|scope| {
        let looking = Arc::new(scope.spawn(|| eventually("sections wait for the counter", advises)));
        for _ in 0..32 {
            let (looking, space) = (looking.clone(), &space);
            scope.spawn(move || {
                while !looking.is_finished() {
                    count(space, 1);
                }
            });
        }
    });
}

/// A machine that stalls for a second, or the command's own, must not pass for a cluster that is down.
#[test]
fn a_cluster_that_is_wholly_silent_is_asked_again() {
    let cluster = holdfast_testbed::Cluster::start(1, 1);
    cluster.pause(0);
    let mut began = std::time::Instant::now();
    eventually("the node is silent", || {
        began = std::time::Instant::now();
        let output = crate::command(cluster.folder(), "status --cluster cluster.toml").output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("nodes answered")
    });
    assert!(began.elapsed().as_secs() >= 3, "it gave up after {:?}", began.elapsed());
    cluster.resume(0);
}

/// The dead node's machine refuses the connection, which takes no handshake and so shows nothing of a stall.
#[test]
fn so_is_one_that_is_silent_but_for_a_dead_node() {
    let mut cluster = holdfast_testbed::Cluster::start(2, 1);
    cluster.pause(0);
    cluster.kill(1);
    let mut began = std::time::Instant::now();
    eventually("the node is silent", || {
        began = std::time::Instant::now();
        let output = crate::command(cluster.folder(), "status --cluster cluster.toml").output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("nodes answered")
    });
    assert!(began.elapsed().as_secs() >= 3, "it gave up after {:?}", began.elapsed());
}

#[test]
fn a_space_that_is_all_allocated_is_full_though_nothing_is_written() {
    let cluster = Cluster::start(3, 3);
    let (folder, space) = (cluster.folder(), attach(cluster.folder()));
    let text = || succeeds(folder, "status --cluster cluster.toml");
    let half = cluster.layout().space_bytes / 2;
    let alloc = |len: u64| space.run(|section| section.alloc(len as usize, Addr::NULL));
    let block = alloc(half).unwrap();
    eventually("half is allocated", || status_json(folder)["allocated_bytes"] == half);
    for len in (12..=half.ilog2()).rev().map(|bits| 1 << bits) {
        while !matches!(alloc(len), Err(Error::NoSpace(_))) {}
    }
    eventually("it is full", || text().starts_with("FULL: 100% of the space is allocated"));
    let (_watch, address) = crate::watch::start_watch(folder);
    let is_healthy = || crate::watch::metric(&address, "healthy") == 1.0;
    eventually("the page says so", || crate::watch::get(&address, "/state.json").contains("FULL: 100%"));
    assert!(!is_healthy());
    eventually("its replicas are still caught up", || {
        let status = status_json(folder);
        status["whole"] == true && status["healthy"] == false
    });
    space.run(|section| section.free(block)).unwrap();
    eventually("it is healthy", || text().starts_with("HEALTHY") && status_json(folder)["healthy"] == true);
    eventually("the metric says so", is_healthy);
}

#[test]
fn a_space_whose_free_part_is_all_in_small_gaps_is_full() {
    let cluster = Cluster::start(3, 3);
    let (folder, space) = (cluster.folder(), attach(cluster.folder()));
    let text = || succeeds(folder, "status --cluster cluster.toml");
    let len = cluster.layout().space_bytes / 512;
    let alloc = |len: u64| space.run(|section| section.alloc(len as usize, Addr::NULL));
    let free = |block: &Addr| space.run(|section| section.free(*block)).unwrap();
    let mut blocks = Vec::from_iter(std::iter::from_fn(|| match alloc(len) {
        Err(Error::NoSpace(_)) => None,
        block => Some(block.unwrap()),
    }));
    assert_eq!(blocks.len(), 512);
    blocks.sort_by_key(|block| block.0);
    blocks.iter().step_by(2).for_each(free);
    let refused = alloc(2 * len);
    assert!(matches!(refused, Err(Error::NoSpace(_))), "{refused:?}");
    eventually("it is full", || {
        text().starts_with("FULL: 50% of the space is allocated, and the rest is in gaps")
    });
    eventually("it names the size", || status_json(folder)["refused_block_bytes"] == 2 * len);
    blocks[1..8].iter().step_by(2).for_each(free);
    eventually("it is healthy", || text().starts_with("HEALTHY"));
}
