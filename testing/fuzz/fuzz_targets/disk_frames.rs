//! Any frames in any order, with right checksums, so that the fuzzer reaches the decoders behind them.
//! The frames are built from `crates/io/storage/disk-format.md`, not by storage's own code.

#![no_main]

use holdfast_storage::{Disk, Error, MemoryDisk, Report, Result, inspect};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const HEADER_BYTES: usize = 24;

type Tag = &'static [u8; 4];

const LOG_TAGS: [Tag; 2] = [b"RECS", b"NEXT"];
const CELL_TAGS: [Tag; 2] = [b"CELL", b"CTLG"];
const CHECKPOINT_TAGS: [Tag; 3] = [b"CHNK", b"AIDS", b"SEAL"];

/// Each picks its tag, and has its payload.
type Parts<'a> = Vec<(u8, &'a [u8])>;

fn pick(tags: &[Tag], choice: u8) -> Tag {
    tags[usize::from(choice) % tags.len()]
}

fn checksum(tag: Tag, payload_bytes: usize, sum: u64, file: u64, offset: usize) -> u64 {
    let seed = xxh3_64_with_seed(&1u128.to_le_bytes(), 0);
    let fields = [sum, file, offset as u64].map(u64::to_le_bytes).concat();
    xxh3_64_with_seed(&[&tag[..], &(payload_bytes as u32).to_le_bytes(), &fields].concat(), seed)
}

fn frame(tag: Tag, sums: [u64; 2], payload: &[u8]) -> Vec<u8> {
    [&tag[..], &(payload.len() as u32).to_le_bytes(), &sums.map(u64::to_le_bytes).concat(), payload].concat()
}

/// A cell, an end record, or a frame of a checkpoint.
fn plain_frame(tag: Tag, payload: &[u8], file: u64, offset: usize) -> Vec<u8> {
    let sum = xxh3_64(payload);
    frame(tag, [sum, checksum(tag, payload.len(), sum, file, offset)], payload)
}

fn log_frame(tag: Tag, cells: &Parts, file: u64, offset: usize) -> Vec<u8> {
    let mut payload = Vec::new();
    let mut headers = Vec::new();
    for &(choice, bytes) in cells {
        let cell = plain_frame(pick(&CELL_TAGS, choice), bytes, file, offset + HEADER_BYTES + payload.len());
        headers.extend_from_slice(&cell[..HEADER_BYTES]);
        payload.extend(cell);
    }
    let sum = xxh3_64(&headers);
    frame(tag, [sum, checksum(tag, payload.len(), sum, file, offset)], &payload)
}

/// Whether it is in the log, its file's number, the choice of its tag, and its content.
type Frame<'a> = (bool, u8, u8, Parts<'a>);

/// `records` are the payloads in the slots of the first log's end record.
fn inspect_frames(records: [Option<&[u8]>; 2], frames: Vec<Frame>) -> Result<Report> {
    let disk = MemoryDisk::new(0);
    let block_bytes = disk.block_bytes() as usize;
    disk.create(&format!("holdfast-format-20-cluster-{:032x}-node-0", 1)).unwrap();
    for (slot, record) in (0..).zip(records) {
        let Some(record) = record else { continue };
        let name = format!("end-{:012}-{slot}", 1);
        disk.create(&name).unwrap();
        disk.tamper(&name, |file| *file = plain_frame(b"ENDS", record, 2 + slot, 0));
    }
    for (in_log, number, choice, parts) in frames {
        let number = u64::from(number % 4);
        let name = if in_log { format!("log-{number:012}") } else { format!("checkpoint-{number:016x}") };
        disk.open(&name).or_else(|_| disk.create(&name)).unwrap();
        disk.tamper(&name, |file| {
            if in_log {
                file.extend(log_frame(pick(&LOG_TAGS, choice), &parts, number, file.len()));
                file.resize(file.len().next_multiple_of(block_bytes), 0);
            } else {
                for &(choice, payload) in &parts {
                    file.extend(plain_frame(pick(&CHECKPOINT_TAGS, choice), payload, number, file.len()));
                }
            }
        });
    }
    inspect(disk)
}

libfuzzer_sys::fuzz_target!(
    init: {
        let nonsense = vec![(true, 1, 0, vec![(0, &[0xff][..])])];
        assert!(matches!(inspect_frames([None; 2], nonsense), Err(Error::Undecodable(_))), "the format has changed");
    },
    |input: ([Option<&[u8]>; 2], Vec<Frame>)| {
        assert!(matches!(inspect_frames(input.0, input.1), Ok(_) | Err(Error::Undecodable(_))));
    }
);
