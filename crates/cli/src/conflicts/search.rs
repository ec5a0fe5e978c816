//! Searching from the roots for whatever leads to some blocks.
//!
//! The data may be far too large to read. So each *path*, such as `world.depots[].trucks`, has a queue of its own, and they take
//! turns until every block is found or the time is up. Nothing needs one snapshot, so an error only ends the turn.

use std::collections::{HashMap, HashSet, VecDeque};
use std::pin::pin;
use std::task::Poll;
use std::time::Instant;

use anyhow::{Context, Result};
use holdfast::collections::raw::{self, Contents, Handle};
use holdfast::layout::{Kind, Layout, TypeIndex};
use holdfast::{Addr, Section, Space, block_on};

use super::objects::{Blocks, Elements, Owner, layout_of};
use crate::roots::Root;
use crate::show::collections::{handle_of, row_of};
use crate::show::reader::{Object, Reader, Row, name_of};
use crate::show::standard::{self, Inside};

const ELEMENTS_PER_TURN: u64 = 64;
/// Of a C++ container that is made of nodes.
const MAX_NODES: u64 = 4096;
/// A collection whose first block is larger is not read whole.
const MAX_WALKED_BYTES: u64 = 16 << 20;
/// One that takes over this share of the time that is left is given up.
const WALK_SHARE: u32 = 3;

/// All the objects that are reached in one way.
struct Path {
    text: String,
    root: usize,
    of: TypeIndex,
    parent: Option<usize>,
    /// It leads to several elements at a time.
    is_row: bool,
    waiting: VecDeque<Row>,
}

struct Search<'a> {
    roots: &'a [Root],
    blocks: &'a mut Blocks,
    deadline: Instant,
    paths: Vec<Path>,
    by_text: HashMap<(usize, String), usize>,
    /// The addresses that pointers have been followed to.
    seen: HashSet<(u64, TypeIndex)>,
    /// A collection's inner blocks are sought last, since that reads all of it.
    collections: VecDeque<(usize, Object, String)>,
}

pub fn from_roots(space: &Space, roots: &[Root], blocks: &mut Blocks, deadline: Instant) -> Result<()> {
    let mut search = Search {
        roots,
        blocks,
        deadline,
        paths: Vec::new(),
        by_text: HashMap::new(),
        seen: HashSet::new(),
        collections: VecDeque::new(),
    };
    for (nth, root) in roots.iter().enumerate() {
        search.begin_at(nth, root);
    }
    let mut section = space.begin_read_only()?;
    let mut has_work = true;
    while std::mem::take(&mut has_work) {
        for path in 0..=search.paths.len() {
            if Instant::now() >= deadline || search.blocks.unowned().next().is_none() {
                return Ok(());
            }
            let turn = match path < search.paths.len() {
                true => search.take_turn(&mut section, path),
                false => search.open_collection(&mut section),
            };
            if turn.is_err() {
                section = space.begin_read_only()?;
            }
            has_work |= turn.unwrap_or(true);
        }
        has_work |= !search.collections.is_empty();
    }
    Ok(())
}

impl<'a> Search<'a> {
    fn begin_at(&mut self, nth: usize, root: &Root) {
        let (addr, layout) = (root.addr.0, layout_of(root));
        self.blocks.claim(addr, || Owner {
            path: root.name.clone(),
            type_name: layout.map(|layout| layout.spell(Layout::ROOT)),
            elements: layout.map(|_| Elements { root: nth, of: Layout::ROOT, addr }),
        });
        if layout.is_some() {
            self.seen.insert((addr, Layout::ROOT));
            let waiting = [Row { first: Object::at(addr, Layout::ROOT), count: 1 }].into();
            let text = root.name.clone();
            self.paths.push(Path { text, root: nth, of: Layout::ROOT, parent: None, is_row: false, waiting });
        }
    }

    fn layout(&self, path: usize) -> &'a Layout {
        layout_of(&self.roots[self.paths[path].root]).expect("a root with no layout has no path")
    }

    /// Returns whether there was anything to do.
    fn take_turn(&mut self, section: &mut Section, path: usize) -> Result<bool> {
        let mut reader = Reader::new(section, self.layout(path), MAX_NODES);
        let Path { text, is_row, waiting, .. } = &mut self.paths[path];
        let text = format!("{text}{}", if *is_row { "[]" } else { "" });
        let mut objects = Vec::new();
        while let room @ 1.. = ELEMENTS_PER_TURN - objects.len() as u64
            && let Some(Row { first, count }) = waiting.pop_front()
        {
            objects.extend((0..count.min(room)).map(|nth| reader.element(&first, nth)));
            if count > room {
                waiting.push_back(Row { first: reader.element(&first, room), count: count - room });
            }
        }
        for object in &objects {
            self.visit(&mut reader, path, object, &text)?;
        }
        Ok(!objects.is_empty())
    }

    /// Follows all that the object leads to. `text` names it, and it lies within one of `path`'s.
    fn visit(&mut self, reader: &mut Reader, path: usize, object: &Object, text: &str) -> Result<()> {
        let layout = reader.layout;
        if !leads_on(layout, object.of) || Instant::now() >= self.deadline {
            return Ok(());
        }
        match &layout[object.of].kind {
            Kind::Struct { fields } => {
                for (nth, field) in fields.iter().enumerate() {
                    self.visit(
                        reader,
                        path,
                        &object.field(field),
                        &format!("{text}.{}", name_of(nth, field)),
                    )?;
                }
            }
            &Kind::Array { of, count } => {
                let inner = self.path_to(path, text, of, true);
                self.paths[inner].waiting.push_back(Row { first: object.part(0, of), count });
            }
            &Kind::Pointer { to } => self.follow(reader, path, object, to, text)?,
            &Kind::Collection { value, .. } => {
                let addr = handle_of(reader, object)?.addr().0;
                if addr == 0 || !self.seen.insert((addr, object.of)) {
                    return Ok(());
                }
                if let Some(row) = row_of(reader, object, value)? {
                    self.reach(path, text, row, true);
                } else {
                    self.claim_inside(addr, text, layout, object.of);
                    self.collections.push_back((path, object.clone(), text.into()));
                }
            }
            _ => self.visit_class(reader, path, object, text)?,
        }
        Ok(())
    }

    fn follow(
        &mut self,
        reader: &mut Reader,
        path: usize,
        pointer: &Object,
        to: Option<TypeIndex>,
        text: &str,
    ) -> Result<()> {
        let addr = reader.word(pointer, 0)?;
        let Some(of) = to else {
            self.blocks.claim(addr, || Owner { path: text.into(), type_name: None, elements: None });
            return Ok(());
        };
        if reader.section.space().home_of(Addr(addr)).is_none() || !self.seen.insert((addr, of)) {
            return Ok(());
        }
        let mut count = 1;
        if leads_on(reader.layout, of) {
            let Some(block) = reader.section.allocation_at(Addr(addr))? else { return Ok(()) };
            if block.addr.0 == addr {
                count = block.len / reader.layout[of].size.max(1);
            }
        }
        // The least block has room for two pointers.
        self.reach(path, text, Row { first: Object::at(addr, of), count }, count > 2);
        Ok(())
    }

    fn visit_class(&mut self, reader: &mut Reader, path: usize, object: &Object, text: &str) -> Result<()> {
        match standard::open(reader, object)? {
            Inside::One(held) => return held.map_or(Ok(()), |held| self.visit(reader, path, &held, text)),
            Inside::Row(row) => self.reach(path, text, row, true),
            Inside::Scattered { first, .. } => {
                first.into_iter().for_each(|first| self.reach(path, text, Row { first, count: 1 }, true))
            }
            Inside::Text(_) | Inside::Unknown => {}
        }
        // Its other blocks, such as a table of buckets.
        for offset in (0..reader.type_of(object).size.min(256) / 8).map(|nth| nth * 8) {
            self.claim_inside(reader.word(object, offset)?, text, reader.layout, object.of);
        }
        Ok(())
    }

    /// Returns whether there was one.
    fn open_collection(&mut self, section: &mut Section) -> Result<bool> {
        let Some((path, object, text)) = self.collections.pop_front() else { return Ok(false) };
        let layout = self.layout(path);
        let handle = handle_of(&mut Reader::new(section, layout, 1), &object)?;
        let Kind::Collection { key, value } = layout[object.of].kind else { return Ok(true) };
        let name = layout[object.of].name.as_str();
        if name == "OrderedMap" {
            for addr in Vec::from_iter(self.blocks.unowned()) {
                if block_on(raw::ordered::has_node(section.as_async(), &handle, Addr(addr)))? {
                    self.claim_inside(addr, &text, layout, object.of);
                }
            }
        }
        let is_walked = match name {
            "OrderedMap" => leads_on(layout, value),
            "Lock" | "Barrier" => false,
            _ => section.allocation_at(handle.addr())?.is_some_and(|block| block.len <= MAX_WALKED_BYTES),
        };
        if is_walked {
            let Contents { entries, allocations } = self.walk(section, &handle, key.is_some())?;
            allocations.iter().for_each(|addr| self.claim_inside(addr.0, &text, layout, object.of));
            if leads_on(layout, value) {
                let inner = self.path_to(path, &text, value, true);
                for entry in entries.chunks_exact(handle.entry_bytes()) {
                    let bytes = entry.len().checked_sub(layout[value].size as usize).map(|at| &entry[at..]);
                    let first =
                        Object::copied(bytes.context("the layout does not fit the collection")?, value);
                    self.paths[inner].waiting.push_back(Row { first, count: 1 });
                }
            }
        }
        Ok(true)
    }

    fn walk(&self, section: &mut Section, handle: &Handle, is_map: bool) -> Result<Contents> {
        let deadline = Instant::now() + self.deadline.saturating_duration_since(Instant::now()) / WALK_SHARE;
        let section = section.as_async();
        let mut walk = pin!(async {
            if is_map {
                raw::map::walk(section, handle).await
            } else {
                raw::queue::walk(section, handle).await
            }
        });
        let in_time = std::future::poll_fn(|context| match walk.as_mut().poll(context) {
            Poll::Pending if Instant::now() >= deadline => Poll::Ready(None),
            poll => poll.map(Some),
        });
        Ok(block_on(in_time).context("the collection is too large")??)
    }

    /// The block belongs to a container, and has no fields that the user knows.
    fn claim_inside(&mut self, addr: u64, text: &str, layout: &Layout, container: TypeIndex) {
        self.blocks.claim(addr, || Owner {
            path: text.into(),
            type_name: Some(layout.spell(container)),
            elements: None,
        });
    }

    fn reach(&mut self, from: usize, text: &str, row: Row, is_row: bool) {
        let (of, addr, layout) = (row.first.of, row.first.addr(), self.layout(from));
        let path = self.path_to(from, text, of, is_row);
        let Path { text, root, waiting, .. } = &mut self.paths[path];
        self.blocks.claim(addr, || Owner {
            path: text.clone(),
            type_name: Some(layout.spell(of)),
            elements: Some(Elements { root: *root, of, addr }),
        });
        if leads_on(layout, of) {
            waiting.push_back(row);
        }
    }

    /// A type that leads to itself, as a list's node does, stays on the path where it first came.
    fn path_to(&mut self, from: usize, text: &str, of: TypeIndex, is_row: bool) -> usize {
        let mut above = std::iter::successors(Some(from), |&path| self.paths[path].parent);
        let is_struct = matches!(self.layout(from)[of].kind, Kind::Struct { .. });
        if let Some(path) = above.find(|&path| is_struct && self.paths[path].of == of) {
            return path;
        }
        let root = self.paths[from].root;
        *self.by_text.entry((from, text.into())).or_insert_with(|| {
            let (text, waiting) = (text.into(), VecDeque::new());
            self.paths.push(Path { text, root, of, parent: Some(from), is_row, waiting });
            self.paths.len() - 1
        })
    }
}

/// Whether a value of this type may lead to another block.
fn leads_on(layout: &Layout, of: TypeIndex) -> bool {
    match &layout[of].kind {
        Kind::Struct { fields } => fields.iter().any(|field| leads_on(layout, field.of)),
        &Kind::Array { of, .. } => leads_on(layout, of),
        Kind::Pointer { .. } | Kind::Collection { .. } | Kind::Opaque { .. } => true,
        _ => false,
    }
}
