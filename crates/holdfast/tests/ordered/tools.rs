//! What the `holdfast` command makes of an ordered map, a lock and a barrier.

use std::process::Command;
use std::time::Duration;

use holdfast::collections::{Barrier, Lock};
use holdfast_testbed::binary;

use crate::*;

holdfast::plain! {
    struct Plan {
        costs: OrderedMap<i16, u64>,
        lock: Lock,
        barrier: Barrier,
    }
}

/// What it printed, without white space.
fn order(cluster: &Cluster, words: &str) -> String {
    let mut command = Command::new(binary());
    command.current_dir(cluster.folder()).args(words.split(' ')).arg("--cluster").arg(cluster.cluster_file());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().split_whitespace().collect()
}

#[test]
fn show_decodes_them_and_a_backup_brings_them_without_their_holders() {
    let (cluster, space) = start();
    let entries = Vec::from_iter((-500..500).map(|key: i16| (key, u64::from(key.unsigned_abs()))));
    let create = |section: &mut Section| {
        let costs = OrderedMap::create(section)?;
        costs.insert_many(section, &entries)?;
        Ok(Plan { costs, lock: Lock::create(section)?, barrier: Barrier::create(section, 1)? })
    };
    let plan = run(&space, |section| section.root_or_create("plan", create).and_then(|it| section.load(it)));
    let token = run(&space, |section| plan.lock.acquire(section, Duration::ZERO, None)).unwrap();
    let member = run(&space, |section| plan.barrier.join(section, Duration::ZERO)).unwrap();
    run(&space, |section| plan.barrier.arrive(section, &member, 0));

    assert!(
        order(&cluster, "show plan.costs --limit 2")
            .starts_with("[{key:-500,value:500},{key:-499,value:499},...")
    );
    assert_eq!(order(&cluster, "show plan.costs[-7]"), "7");
    assert_eq!(order(&cluster, "show plan.lock"), "Lock{is_held:true}");
    assert_eq!(order(&cluster, "show plan.barrier"), "Barrier{parties:1,joined:1,round:1,is_broken:false}");

    let next = Cluster::start(1, 2);
    order(&cluster, "backup --out plan.backup");
    std::fs::copy(cluster.folder().join("plan.backup"), next.folder().join("plan.backup")).unwrap();
    order(&next, "restore --from plan.backup");
    let restored = attach(&next);
    let patience = Duration::from_secs(60);
    assert_eq!(run(&restored, |section| plan.costs.range(section, .., ALL)), entries);
    assert!(run(&restored, |section| plan.lock.acquire(section, patience, None)).is_some());
    assert_eq!(restored.run(|section| plan.lock.validate(section, &token)), Err(Error::Lapsed));
    assert!(run(&restored, |section| plan.barrier.join(section, patience)).is_some());
    assert_eq!(restored.run(|section| plan.barrier.arrive(section, &member, 1)), Err(Error::Lapsed));
}
