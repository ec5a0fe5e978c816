//! Reads, writes and adds mean exactly what they would in local memory.

use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};

use super::*;

#[test]
fn random_accesses_match_local_memory() {
    let (_cluster, space) = start();
    // Two pages on each side of a border between homes.
    let (base, len) = (at(STRIPE - 2 * PAGE), 4 * PAGE as usize);
    let mut saved = vec![0u8; len];
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..400 {
        let (mut section, mut model) = (space.begin().unwrap(), saved.clone());
        // Crowding the accesses makes adds and writes meet in one word.
        let (middle, reach) =
            (random.random_range(1..4) * PAGE as usize, [12, 200, PAGE as usize][round % 3]);
        for _ in 0..random.random_range(1..30) {
            let start = random.random_range(middle - reach..middle + reach);
            let longest = [3, 20, 6000][random.random_range(0..3)];
            let range = start..len.min(start + random.random_range(0..longest));
            match random.random_range(0..7) {
                0..2 => {
                    random.fill_bytes(&mut model[range.clone()]);
                    section.write(base + start as u64, &model[range]).unwrap();
                }
                2..5 => {
                    let (word, delta) = (start / 8 * 8, random.random::<i64>());
                    let bytes = model[word..].first_chunk_mut().unwrap();
                    *bytes = i64::from_le_bytes(*bytes).wrapping_add(delta).to_le_bytes();
                    section.add(base + word as u64, delta).unwrap();
                }
                5 => section.prefetch(&[(base + start as u64, range.len())]).unwrap(),
                _ => {
                    let mut seen = vec![0xee; range.len()];
                    section.read(base + start as u64, &mut seen).unwrap();
                    assert_eq!(seen, model[range], "round {round}");
                }
            }
        }
        if round % 5 != 0 {
            section.commit().unwrap();
            saved = model;
        }
        let mut seen = vec![0; len];
        space.run_read_only(|section| section.read(base, &mut seen)).unwrap();
        assert!(seen == saved, "round {round}");
    }
}

#[test]
fn sixteen_mebibytes_commit_in_one_write_or_in_many() {
    let (_cluster, space) = start();
    let mut data = vec![0; 16 << 20];
    let mut seen = data.clone();
    for piece in [data.len(), 8] {
        StdRng::seed_from_u64(piece as u64).fill_bytes(&mut data);
        let write = |section: &mut Section| {
            let mut pieces = data.chunks(piece).enumerate().rev();
            pieces.try_for_each(|(nth, bytes)| section.write(at(3 + (nth * piece) as u64), bytes))
        };
        space.run(write).unwrap();
        space.run(|section| section.read(at(3), &mut seen)).unwrap();
        assert!(seen == data);
    }
}

#[test]
fn sixteen_mebibytes_commit_as_one_field_of_each_record() {
    let (_cluster, space) = start();
    // Each overwrites the last, and must leave the bytes between its fields as they were.
    let mut model = vec![0; 48 << 20];
    for (field, stride) in [(4, 8), (1, 3)] {
        let mut data = vec![0; 16 << 20];
        StdRng::seed_from_u64(field as u64).fill_bytes(&mut data);
        let fields = || data.chunks(field).enumerate().map(|(nth, bytes)| (nth * stride, bytes));
        let write = |section: &mut Section| {
            fields().try_for_each(|(start, bytes)| section.write(at(start as u64), bytes))
        };
        space.run(write).unwrap();
        fields().for_each(|(start, bytes)| model[start..][..field].copy_from_slice(bytes));
        let mut seen = vec![0; model.len()];
        space.run_read_only(|section| section.read(at(0), &mut seen)).unwrap();
        assert!(seen == model);
    }
}

/// It takes 1.2 GB. Unlike the next, it cannot be met by packing a page's pieces more tightly.
#[test]
fn sixteen_mebibytes_commit_as_three_bytes_of_each_page() {
    let cluster = Cluster::start_with(1, 1, |layout| layout.space_bytes = 32 << 30);
    let mut section = attach(&cluster).begin().unwrap();
    (0..(16 << 20) / 3).try_for_each(|page| section.write(at(page * PAGE), &[1; 3])).unwrap();
    holdfast_known::known_issue("16-MiB-refused", "writes too much", || section.commit().unwrap());
}

#[test]
fn less_than_sixteen_mebibytes_commit_as_a_few_single_bytes_of_each_page() {
    let cluster = Cluster::start_with(1, 1, |layout| layout.space_bytes = 32 << 30);
    let mut section = attach(&cluster).begin().unwrap();
    // Seven pieces are packed one by one, and in one line they take the least memory here.
    let mut places = (0..1_100_000).flat_map(|page| (0..7).map(move |nth| page * PAGE + 2 * nth));
    places.try_for_each(|place| section.write(at(place), &[1])).unwrap();
    holdfast_known::known_issue("16-MiB-refused", "writes too much", || section.commit().unwrap());
}

#[test]
fn scattered_writes_conflict_only_on_their_own_lines() {
    let (_cluster, space) = start();
    for (line, conflicts) in [(3, false), (4, true)] {
        let mut section = space.begin().unwrap();
        (0..16).try_for_each(|nth| bump(&mut section, at(nth * 128), 1)).unwrap();
        set(&space, at(line * 64 + 8), 7);
        assert_eq!(is_conflict(section.commit()), conflicts);
        assert_eq!([4 * 64, line * 64 + 8].map(|offset| current(&space, at(offset))), [1, 7]);
    }
}

#[test]
fn bad_calls_are_invalid_and_lose_the_try() {
    let (_cluster, space) = start();
    let end = at(space.len_bytes());
    type Call<'a> = &'a dyn Fn(&mut Section) -> Result<()>;
    let bad_calls: [Call; 6] = [
        &|section| get(section, Addr::NULL).map(drop),
        &|section| get(section, Addr(end.0 - 4)).map(drop),
        &|section| put(section, Addr(u64::MAX - 3), 1),
        &|section| section.add(at(4), 1),
        &|section| section.prefetch(&[(at(0), usize::MAX)]),
        &|section| section.write(at(0), &vec![1; 100 << 20]),
    ];
    for bad_call in bad_calls {
        let mut section = space.begin().unwrap();
        put(&mut section, at(0), 7).unwrap();
        assert!(matches!(bad_call(&mut section), Err(Error::Invalid(_))));
        assert!(matches!(section.commit(), Err(Error::Invalid(_))));
    }
    assert!(matches!(space.run_read_only(|section| put(section, at(0), 7)), Err(Error::Invalid(_))));
    assert_eq!(current(&space, at(0)), 0);
    assert_eq!((space.home_of(at(STRIPE)), space.home_of(end)), (Some(1), None));
}

/// Each range takes two whole lines, so all would come to 512 MiB. With eight times as many, their places once wrapped.
#[test]
fn a_prefetch_fetches_a_bounded_amount_however_short_its_ranges_are() {
    let cluster = Cluster::start(1, 1);
    let space = attach(&cluster);
    space.set_timeout(std::time::Duration::from_secs(300));
    set(&space, at(PAGE), 2);
    let mut ranges = Vec::from_iter((0..4 << 20).map(|nth| (at(nth % 63 * 64 + 63), 2)));
    ranges.push((at(PAGE), 2));
    let mut section = space.begin().unwrap();
    section.prefetch(&ranges).unwrap();
    assert_eq!(get(&mut section, at(PAGE)), Ok(2));
    drop(section);
    let fetched_bytes = space.stats().cache_misses * 64;
    assert!(fetched_bytes < 129 << 20, "it has fetched {fetched_bytes} bytes");
}
