//! Collections at the bounds of their sizes, and their entries. Earlier releases build this file too.

/// In place of a key's size.
pub const STRINGS: usize = usize::MAX;
/// Under it lie each shape's handle, and how many entries its writer could read back. A release leaves zeros for a kind that it lacks.
pub const ROOT: &str = "sizes";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Array,
    Map { key_bytes: usize, expected: u64 },
    Ordered { key_bytes: usize },
    Queue { shards: u64 },
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub kind: Kind,
    pub value_bytes: usize,
    /// It is first given the entries with the numbers below this.
    pub len: u64,
}

/// Those of the samples. The list never changes, since a sample is never written again.
pub fn stored() -> Vec<Shape> {
    let mut shapes = Vec::new();
    let mut add = |kind, value_bytes, len| shapes.push(Shape { kind, value_bytes, len });
    for (value_bytes, len) in
        [(1, 0), (1, 1), (1, 4095), (1, 4096), (1, 4097), (63, 65), (64, 64), (70_000, 3)]
    {
        add(Kind::Array, value_bytes, len);
    }
    for key_bytes in [1, 2, 8, 1024, STRINGS] {
        let len = if key_bytes == 1 { 256 } else { 400 };
        for (value_bytes, expected) in [(0, 0), (1, 10_000), (1024, 0)] {
            add(Kind::Map { key_bytes, expected }, value_bytes, len);
        }
    }
    for (key_bytes, len) in [(1, 256), (8, 3000), (1024, 400)] {
        add(Kind::Ordered { key_bytes }, 0, len);
        add(Kind::Ordered { key_bytes }, 1024, len.min(400));
    }
    // On either side of each size at which the blocks double, with more leaves than one index block has room for.
    for (value_bytes, len) in
        [(0, 1200), (116, 200), (117, 400), (244, 400), (245, 700), (500, 700), (501, 1200)]
    {
        add(Kind::Queue { shards: 1 }, value_bytes, len);
    }
    add(Kind::Queue { shards: 1 }, 1012, 1200);
    // The largest blocks have room for 511 links. These need just under 256, more, and more than 511.
    for (value_bytes, shards, len) in [(1024, 1, 1020), (1013, 1, 1500), (1024, 1, 2600), (1024, 2, 2600)] {
        add(Kind::Queue { shards }, value_bytes, len);
    }
    shapes
}

/// The number, as far as it fits, and then one byte again and again. So a sample packs well.
fn bytes(number: u64, len: usize) -> Vec<u8> {
    let mut bytes = number.to_le_bytes().to_vec();
    bytes.resize(len, (number % 251) as u8 + 1);
    bytes
}

impl Shape {
    pub fn key(&self, number: u64) -> Vec<u8> {
        match self.kind {
            Kind::Map { key_bytes: STRINGS, .. } => match number {
                0 => Vec::new(),
                _ => bytes(number, [4, 30, 31, 1023, 1024][number as usize % 5]),
            },
            Kind::Map { key_bytes, .. } | Kind::Ordered { key_bytes } => bytes(number, key_bytes),
            Kind::Array | Kind::Queue { .. } => number.to_le_bytes().to_vec(),
        }
    }

    pub fn value(&self, number: u64) -> Vec<u8> {
        bytes(number + 1, self.value_bytes)
    }
}
