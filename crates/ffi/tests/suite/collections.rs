//! The collections have one layout: C++ takes over what Rust wrote, and Rust reads what C++ wrote.

use holdfast::collections::{Array, Barrier, Lock, Map, OrderedMap, Queue, ShardedQueue, StringMap};
use holdfast::{Result, Section, Space};
use holdfast_testbed::Cluster;

use crate::tools::{compile, program, run};

const PARCELS: u32 = 1_000;

holdfast::plain! {
    #[derive(Debug, PartialEq)]
    struct Parcel {
        weight: u32,
        zone: u32,
        label: u32,
    }

    struct Depot {
        parcels: Array<Parcel>,
        by_label: Map<u32, Parcel>,
        exact: Queue<Parcel>,
        sharded: ShardedQueue<Parcel>,
        by_name: StringMap<Parcel>,
    }
}

fn parcels() -> Vec<Parcel> {
    (0..PARCELS).map(|label| Parcel { weight: label * 7 % 100, zone: label % 5, label }).collect()
}

fn name_of(label: u32) -> String {
    format!("{}{label}", "x".repeat(label as usize % 50))
}

fn write(section: &mut Section) -> Result<()> {
    let depot = Depot {
        parcels: Array::from_slice(section, &parcels())?,
        by_label: Map::create(section, 0)?,
        exact: Queue::create(section)?,
        sharded: ShardedQueue::create(section, 7)?,
        by_name: StringMap::create(section, 0)?,
    };
    for parcel in parcels() {
        depot.by_label.insert(section, &parcel.label, &parcel)?;
        depot.by_name.insert(section, &name_of(parcel.label), &parcel)?;
        depot.exact.push(section, (PARCELS - parcel.label).into(), &parcel)?;
        depot.sharded.push(section, parcel.label.into(), &parcel)?;
    }
    let depot = section.create(&depot)?;
    section.set_root("from rust", depot)
}

fn read(section: &mut Section) -> Result<()> {
    let depot = section.root::<Depot>("from c++")?.unwrap();
    let depot = section.load(depot)?;
    assert_eq!(depot.parcels.to_vec(section)?, parcels());
    for parcel in parcels().into_iter().rev() {
        assert_eq!(depot.by_label.get(section, &parcel.label)?, Some(parcel));
        assert_eq!(depot.by_name.get(section, &name_of(parcel.label))?, Some(parcel));
        assert_eq!(depot.exact.pop(section)?, Some(((PARCELS - parcel.label).into(), parcel)));
    }
    let mut entries = depot.sharded.entries(section)?;
    entries.sort_by_key(|&(priority, _)| priority);
    assert!(entries.into_iter().eq((0..).zip(parcels())));
    Ok(())
}

#[test]
fn each_language_reads_what_the_other_wrote() {
    let cluster = Cluster::start(1, 2);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    for compiler in ["g++ -std=c++17 -O2 -Wextra -pedantic", "clang++ -std=c++20 -O2 -Wextra -pedantic"] {
        space.run(write).unwrap();
        run(&cluster, &compile(&cluster, compiler, &program("cpp/collections.cpp"), "holdfast"), &[]);
        space.run(read).unwrap();
    }
}

#[test]
fn c_has_string_keys_cursors_and_removal() {
    let cluster = Cluster::start(1, 2);
    run(
        &cluster,
        &compile(&cluster, "gcc -O2 -Wextra -pedantic", &program("c/collections.c"), "holdfast"),
        &[],
    );
}

#[test]
fn c_has_locks_and_barriers() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile(&cluster, "gcc -O2 -Wextra -pedantic", &program("c/sync.c"), "holdfast"), &[]);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn cpps_claims_locks_and_barriers_agree_with_models() {
    let cluster = Cluster::start(1, 2);
    let source = program("cpp/claims.cpp");
    run(&cluster, &compile(&cluster, "g++ -std=c++20 -O2", &source, "holdfast-plain"), &[]);
}

#[test]
fn cs_claims_locks_and_barriers_agree_with_a_model() {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile(&cluster, "gcc -O2 -Wextra -pedantic", &program("c/claims.c"), "holdfast"), &[]);
}

#[test]
fn c_has_an_ordered_map() {
    let cluster = Cluster::start(1, 2);
    run(
        &cluster,
        &compile(&cluster, "gcc -O2 -Wextra -pedantic", &program("c/ordered_map.c"), "holdfast"),
        &[],
    );
}

holdfast::plain! {
    struct Schedule {
        costs: OrderedMap<[i32; 2], f64>,
        lock: Lock,
        barrier: Barrier,
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn cpp_shares_an_ordered_map_and_uses_one_in_plain_sections_and_calls() {
    let cluster = Cluster::start(1, 2);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let create = |section: &mut Section| {
        let costs = OrderedMap::create(section)?;
        costs.insert_many(section, &Vec::from_iter((-500..500).map(|key| ([key, 0], key.into()))))?;
        Ok(Schedule { costs, lock: Lock::create(section)?, barrier: Barrier::create(section, 1)? })
    };
    let root = space.run(|section| section.root_or_create("schedule", create)).unwrap();
    let source = program("cpp/ordered_map.cpp");
    run(&cluster, &compile(&cluster, "g++ -std=c++20 -O2 -Wextra -pedantic", &source, "holdfast-plain"), &[]);
    let added = space.run(|section| section.load(root)?.costs.range_back(section, ..[0, 0], 1));
    assert_eq!(added, Ok(vec![([0, -5], 0.5)]));
}
