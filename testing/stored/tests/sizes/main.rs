//! Every collection at the bounds of its sizes, against a model: new ones, and those that each earlier release wrote.
//!
//! `SEED=n` draws other operations and sizes.

mod model;
mod shapes;

use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use holdfast::collections::raw::{self, Handle};
use holdfast::{Addr, Ptr, Result, Section, Space, block_on, bytemuck};
use holdfast_testbed::{Cluster, binary};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::model::Model;
use self::shapes::{Kind, ROOT, STRINGS, Shape};

fn rng() -> StdRng {
    StdRng::seed_from_u64(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap()))
}

fn start() -> Cluster {
    Cluster::start(1, 3)
}

fn attach(cluster: &Cluster) -> Space {
    let space = Space::attach(cluster.cluster_file()).unwrap();
    space.set_timeout(Duration::from_secs(120));
    space
}

fn allocations(space: &Space) -> Vec<holdfast::Allocation> {
    space.run_read_only(Section::allocations).unwrap()
}

/// A cluster with what this commit wrote, and each collection with the number of entries that the commit found in it.
fn restored(commit: &str) -> (Cluster, Space, Vec<(Shape, Handle, u64)>) {
    let cluster = start();
    let packed = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("sizes/{commit}.backup.gz"));
    let backup = cluster.folder().join("sizes.backup");
    let unpacked =
        Command::new("gzip").arg("-dc").arg(packed).stdout(File::create(&backup).unwrap()).status();
    assert!(unpacked.unwrap().success());
    let mut restore = Command::new(binary());
    restore.args(["restore", "--cluster"]).arg(cluster.cluster_file()).arg("--from").arg(backup);
    let output = restore.output().unwrap();
    assert!(output.status.success(), "{output:?}");

    let (space, shapes) = (attach(&cluster), shapes::stored());
    let mut rows = vec![[0_u64; 5]; shapes.len()];
    let take_rows = |section: &mut Section| {
        let root = section.root_get(ROOT)?;
        section.read(root, bytemuck::cast_slice_mut(&mut rows))?;
        section.free(root)?;
        section.root_set(ROOT, Addr::NULL)
    };
    space.run(take_rows).unwrap();
    let written = shapes.into_iter().zip(rows).filter(|(_, row)| row[0] != 0);
    let found =
        written.map(|(shape, [a, b, c, d, len])| (shape, bytemuck::cast([a, b, c, d]), len)).collect();
    (cluster, space, found)
}

fn what_it_wrote_agrees_with_a_model(commit: &str, collections: usize) {
    let (_cluster, space, found) = restored(commit);
    assert_eq!(found.len(), collections);
    let mut rng = rng();
    for (shape, handle, len) in found {
        assert_eq!(len, shape.len);
        Model::of(shape, handle, 0..len).use_up(&space, &mut rng);
    }
    assert_eq!(allocations(&space), []);
}

#[test]
fn collections_1_agree_with_a_model_at_every_size() {
    what_it_wrote_agrees_with_a_model("b30b8ef7", 32);
}

#[test]
fn collections_2_agree_with_a_model_at_every_size() {
    what_it_wrote_agrees_with_a_model("94057aa9", 32);
}

#[test]
fn collections_3_agree_with_a_model_at_every_size() {
    what_it_wrote_agrees_with_a_model("3d4daf35", 35);
}

/// That release dropped entries from its longest queues. The changelog says how to tell those, and where the entries are.
#[test]
fn collections_4_agree_with_a_model_at_every_size_and_show_what_they_lost() {
    let (_cluster, space, found) = restored("4d75c084");
    assert_eq!(found.len(), shapes::stored().len());
    let (mut rng, mut lost) = (rng(), Vec::new());
    for (shape, handle, len) in found {
        let mut numbers = Vec::from_iter(0..shape.len);
        if let Kind::Queue { shards } = shape.kind {
            let walk = |section: &mut Section| block_on(raw::queue::walk(section.as_async(), &handle));
            let entries = space.run_read_only(walk).unwrap().entries;
            let held = Vec::from_iter(entries.chunks(handle.entry_bytes()).map(model::priority_of));
            assert_eq!(held.len() as u64, len, "{shape:?}");
            lost.extend(numbers.extract_if(.., |number| !held.contains(number)));
            let has_wrapped = |shard: u64| {
                let word = Ptr::<u64>::at(handle.addr() + 16_384 * shard + 12_296);
                space.run_read_only(|section| section.load(word)).unwrap() != 0
            };
            assert_eq!(shape.value_bytes > 1012 && (0..shards).any(has_wrapped), len < shape.len);
        }
        Model::of(shape, handle, numbers).use_up(&space, &mut rng);
    }
    let mut left = Vec::new();
    for block in allocations(&space) {
        let bytes: [[u8; 1024]; 8] =
            space.run_read_only(|section| section.load(Ptr::at(block.addr))).unwrap();
        let bytes = bytes.as_flattened();
        let is_entry = |entry: &&[u8]| entry[8..16] == (model::priority_of(entry) + 1).to_le_bytes();
        let entries = |len| bytes[16..].chunks(len).take(bytes[0].into());
        let len = if entries(8 + 1024).all(|entry| is_entry(&entry)) { 8 + 1024 } else { 8 + 1013 };
        left.extend(entries(len).map(model::priority_of));
    }
    lost.sort_unstable();
    left.sort_unstable();
    assert!(!lost.is_empty());
    assert_eq!(left, lost);
}

fn new_ones_agree_with_a_model(shapes: impl IntoIterator<Item = Shape>) {
    let cluster = start();
    let (space, mut rng) = (attach(&cluster), rng());
    for shape in shapes {
        Model::create(&space, shape, rng.random()).use_up(&space, &mut rng);
    }
    assert_eq!(allocations(&space), []);
}

#[test]
fn new_collections_agree_with_a_model_at_every_bound() {
    let widest = [
        Shape { kind: Kind::Queue { shards: raw::queue::MAX_SHARDS }, value_bytes: 0, len: 20 },
        Shape { kind: Kind::Array, value_bytes: 0, len: 5 },
    ];
    new_ones_agree_with_a_model(shapes::stored().into_iter().chain(widest));
}

#[test]
fn new_collections_agree_with_a_model_at_random_sizes() {
    let mut rng = rng();
    let draw = |nth| {
        // Just around a power of two, less a header.
        let mut size = || ((1_usize << rng.random_range(1..=10)) + 2).saturating_sub(rng.random_range(0..20));
        let (key_bytes, value_bytes) = (size().clamp(2, 1024), size().min(1024));
        let kind = match nth % 5 {
            0 => Kind::Array,
            1 => Kind::Map { key_bytes, expected: rng.random_range(0..1000) },
            2 => Kind::Map { key_bytes: STRINGS, expected: rng.random_range(0..1000) },
            3 => Kind::Ordered { key_bytes },
            _ => Kind::Queue { shards: [1, 1, 2, 17][rng.random_range(0..4)] },
        };
        Shape { kind, value_bytes, len: rng.random_range(0..1200) }
    };
    new_ones_agree_with_a_model((0..25).map(draw));
}

/// Release 0.4.0 did this to a block of an older queue, or of one that a later release had made taller.
#[test]
fn an_index_block_whose_count_wrapped_still_leads_to_all_its_leaves() -> Result<()> {
    let (_cluster, space, found) = restored("3d4daf35");
    let is_tall = |shape: &Shape| (shape.kind, shape.len) == (Kind::Queue { shards: 1 }, 2600);
    let (shape, queue, len) = found.into_iter().find(|(shape, ..)| is_tall(shape)).unwrap();
    space.run(|section| {
        let first_child = Addr(section.load(Ptr::at(queue.addr() + 8192 + 24))?);
        assert_eq!(section.load(Ptr::<u32>::at(first_child))?, 256);
        section.store(Ptr::at(first_child), &0_u32)
    })?;
    Model::of(shape, queue, 0..len).use_up(&space, &mut rng());
    Ok(())
}
