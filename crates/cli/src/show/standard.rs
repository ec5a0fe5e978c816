//! Looking into the classes of libstdc++, whose insides its stable ABI fixes. Plain pointers work with no other library.
//!
//! A container's allocator and functions lie before its pointers, so those are found from its end. A class of any other size
//! than these, as in the library's debug mode, is left undecoded.

use anyhow::Result;
use holdfast::layout::{Kind, Type};

use super::reader::{Object, Reader, Row};

/// A deque keeps its elements in blocks of at most this size, or of one element.
const DEQUE_BLOCK_BYTES: u64 = 512;
/// The links in a node of a red-black tree.
const PARENT: u64 = 8;
const LEFT: u64 = 16;
const RIGHT: u64 = 24;

/// Finds the address of the node after this one.
type Next = fn(&mut Reader, &Object) -> Result<u64>;

pub enum Inside {
    One(Option<Object>),
    Text(Row),
    Row(Row),
    /// As many elements as are to be shown, and how many there are.
    Scattered {
        first: Vec<Object>,
        count: u64,
    },
    Unknown,
}

/// A name may go on to give a duration's unit, or a container's order.
pub fn class_of(of: &Type) -> &str {
    of.name.strip_prefix("std::").and_then(|name| name.split(['(', ' ']).next()).unwrap_or_default()
}

/// Finds all the elements, whatever the limit.
pub fn open_whole(reader: &mut Reader, object: &Object) -> Result<Inside> {
    open(&mut Reader::new(reader.section, reader.layout, u64::MAX), object)
}

pub fn open(reader: &mut Reader, object: &Object) -> Result<Inside> {
    let &Type { size, kind: Kind::Opaque { ref holds }, .. } = reader.type_of(object) else {
        return Ok(Inside::Unknown);
    };
    let [held] = holds[..] else { return Ok(Inside::Unknown) };
    let (held_size, held_align) = (reader.layout[held].size.max(1), reader.layout[held].align.unwrap_or(1));
    let class = class_of(reader.type_of(object));
    let mut from_end = |bytes: u64| reader.word(object, size - bytes);
    let (count, start, links_bytes, next): (_, _, u64, Next) = match (class, size) {
        ("atomic" | "duration" | "time_point" | "priority_queue" | "queue" | "stack", _)
            if held_size <= size =>
        {
            return Ok(Inside::One(Some(object.part(0, held))));
        }
        ("optional", _) if held_size < size => {
            let is_engaged = reader.read(object, held_size, 1)? != [0];
            return Ok(Inside::One(is_engaged.then(|| object.part(0, held))));
        }
        ("basic_string", 32 | 40) if held_size == 1 => {
            return Ok(Inside::Text(Row { first: Object::at(from_end(32)?, held), count: from_end(24)? }));
        }
        // A `vector<bool>` is larger.
        ("vector", 24 | 32) => {
            let (start, end) = (from_end(24)?, from_end(16)?);
            return Ok(Inside::Row(Row {
                first: Object::at(start, held),
                count: end.wrapping_sub(start) / held_size,
            }));
        }
        ("deque", 80 | 88) => return open_deque(reader, &object.part(size - 64, held), held_size),
        ("list", 24 | 32) => (from_end(8)?, from_end(24)?, 16, next_in_list),
        ("unordered_map" | "unordered_set" | "unordered_multimap" | "unordered_multiset", 56 | 64) => {
            (from_end(32)?, from_end(40)?, 8, next_in_list)
        }
        ("map" | "set" | "multimap" | "multiset", 48) => (from_end(8)?, from_end(24)?, 32, next_in_tree),
        _ => return Ok(Inside::Unknown),
    };
    let (mut node, mut first) = (Object::at(start, held), Vec::new());
    for nth in 0..count.min(reader.limit) {
        if nth > 0 {
            node = Object::at(next(reader, &node)?, held);
        }
        first.push(node.part(links_bytes.max(held_align), held));
    }
    Ok(Inside::Scattered { first, count })
}

fn next_in_list(reader: &mut Reader, node: &Object) -> Result<u64> {
    reader.word(node, 0)
}

/// The node must not be the last.
fn next_in_tree(reader: &mut Reader, node: &Object) -> Result<u64> {
    let mut link = |from: u64, which: u64| reader.word(&Object::at(from, node.of), which);
    let mut next = link(node.addr(), RIGHT)?;
    if next != 0 {
        while let left @ 1.. = link(next, LEFT)? {
            next = left;
        }
        return Ok(next);
    }
    let mut child = node.addr();
    loop {
        let parent = link(child, PARENT)?;
        if link(parent, RIGHT)? != child {
            return Ok(parent);
        }
        child = parent;
    }
}

/// `iterators` is where the deque's `begin` and `end` lie, with the type of its elements. Each has the addresses of its element,
/// of its block's start and end, and of its place in the table of blocks.
fn open_deque(reader: &mut Reader, iterators: &Object, element_bytes: u64) -> Result<Inside> {
    let per_block = (DEQUE_BLOCK_BYTES / element_bytes).max(1);
    let mut position = |at: u64| -> Result<u64> {
        let in_block =
            reader.word(iterators, at)?.wrapping_sub(reader.word(iterators, at + 8)?) / element_bytes;
        Ok((reader.word(iterators, at + 24)? / 8).wrapping_mul(per_block).wrapping_add(in_block))
    };
    let (begin, end) = (position(0)?, position(32)?);
    let mut first = Vec::new();
    for position in (begin..end).take(reader.limit as usize) {
        let block = reader.word(&Object::at((position / per_block).wrapping_mul(8), iterators.of), 0)?;
        first.push(reader.element(&Object::at(block, iterators.of), position % per_block));
    }
    Ok(Inside::Scattered { first, count: end.saturating_sub(begin) })
}
