//! Any frames in any order, with right checksums, so that the fuzzer reaches the decoders behind them.
//! The frames are built from `docs/reference/disk-format.md`, not by storage's own code.

#![no_main]

use holdfast_storage::{Disk, Error, MemoryDisk, inspect};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const TAGS: [&[u8; 4]; 5] = [b"RECS", b"MARK", b"NEXT", b"CHNK", b"SEAL"];

libfuzzer_sys::fuzz_target!(|frames: Vec<(bool, u8, u8, &[u8])>| {
    let disk = MemoryDisk::new(0);
    disk.create(&format!("holdfast-format-9-cluster-{:032x}-node-0", 1)).unwrap();
    let seed = xxh3_64_with_seed(&1u128.to_le_bytes(), 0);
    for (in_log, number, tag, payload) in frames {
        let number = u64::from(number % 4);
        let name = if in_log { format!("log-{number:012}") } else { format!("checkpoint-{number:016x}") };
        disk.open(&name).or_else(|_| disk.create(&name)).unwrap();
        disk.tamper(&name, |file| {
            let tag = TAGS[usize::from(tag) % TAGS.len()];
            let start =
                [&tag[..], &(payload.len() as u32).to_le_bytes(), &xxh3_64(payload).to_le_bytes()].concat();
            let summed = [&start[..], &number.to_le_bytes(), &(file.len() as u64).to_le_bytes()].concat();
            file.extend([&start[..], &xxh3_64_with_seed(&summed, seed).to_le_bytes(), payload].concat());
            if in_log {
                file.resize(file.len().next_multiple_of(disk.block_bytes() as usize), 0);
            }
        });
    }
    assert!(matches!(inspect(disk), Ok(_) | Err(Error::Undecodable(_))));
});
