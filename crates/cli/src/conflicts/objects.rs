//! What lies at an address, in the user's words: an object, and its fields.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast::layout::{Kind, Layout, TypeIndex};
use holdfast::{Addr, PAGE_BYTES, SPACE_BASE, Section, Space};
use holdfast_wire::contention::Span;
use holdfast_wire::space::Border;
use holdfast_wire::space::distance_of;

use super::search;
use crate::roots::{self, Root};
use crate::show::reader::name_of;

pub const BOOKS: &str = "(the allocator, or the table of roots)";
const BLOCK_ALIGN: u64 = 16;
const MAX_FIELDS: usize = 4;

/// A live block that some count lies in.
pub struct Block {
    pub len: u64,
    pub owner: Option<Owner>,
}

/// What a block is a part of.
#[derive(Clone)]
pub struct Owner {
    /// The way there from a root, with `[]` for any element.
    pub path: String,
    pub type_name: Option<String>,
    pub elements: Option<Elements>,
}

/// The block has values of one type from this address on.
#[derive(Clone, Copy)]
pub struct Elements {
    pub root: usize,
    pub of: TypeIndex,
    pub addr: u64,
}

/// By address.
#[derive(Default)]
pub struct Blocks(pub BTreeMap<u64, Block>);

impl Blocks {
    fn start_of(&self, addr: u64) -> Option<u64> {
        let (&start, block) = self.0.range(..=addr).next_back()?;
        (addr - start < block.len).then_some(start)
    }

    /// The first to claim the block at this address is its owner.
    pub fn claim(&mut self, addr: u64, owner: impl FnOnce() -> Owner) {
        if let Some(block) = self.start_of(addr).and_then(|start| self.0.get_mut(&start)) {
            block.owner.get_or_insert_with(owner);
        }
    }

    pub fn unowned(&self) -> impl Iterator<Item = u64> {
        self.0.iter().filter(|(_, block)| block.owner.is_none()).map(|(&addr, _)| addr)
    }

    fn look_up(&mut self, section: &mut Section, span: Span) -> Result<()> {
        for addr in addresses_in(span) {
            if self.start_of(addr).is_some() {
                break;
            }
            if let Some(block) = section.allocation_at(Addr(addr))? {
                self.0.insert(block.addr.0, Block { len: block.len, owner: None });
                break;
            }
        }
        Ok(())
    }
}

/// One in each block that the span may touch.
fn addresses_in(Span { offset, len }: Span) -> impl Iterator<Item = u64> {
    let start = SPACE_BASE + distance_of(offset);
    (start - start % BLOCK_ALIGN..start + len).step_by(BLOCK_ALIGN as usize)
}

/// Where a span lies.
pub struct Place {
    pub object: String,
    pub type_name: Option<String>,
    pub fields: String,
    /// The address and the length of its block.
    pub block: Option<(u64, u64)>,
}

#[derive(Default)]
pub struct Objects {
    /// Where the heap's books begin.
    border: Border,
    roots: Vec<Root>,
    blocks: Blocks,
}

impl Objects {
    /// Looks up the spans in their order, for `patience` at most, and then searches for as long.
    pub fn find(space: &Space, border: Border, spans: &[Span], patience: Duration) -> Result<Objects> {
        let (roots, blocks) = roots::with_list(space, |section, roots| {
            let (mut blocks, deadline) = (Blocks::default(), Instant::now() + patience);
            for &span in spans.iter().take_while(|_| Instant::now() < deadline) {
                if !border.is_of_books(span.offset)
                    && distance_of(span.offset).saturating_add(span.len) <= space.len_bytes()
                {
                    blocks.look_up(section, span)?;
                }
            }
            Ok((roots, blocks))
        })?;
        let mut objects = Objects { border, roots, blocks };
        search::from_roots(space, &objects.roots, &mut objects.blocks, Instant::now() + patience)?;
        objects.guess_by_size();
        Ok(objects)
    }

    /// A large linked structure cannot be searched to its end, but few of its types have any one size.
    fn guess_by_size(&mut self) {
        let mut by_size = BTreeMap::<u64, BTreeMap<&str, (usize, TypeIndex)>>::new();
        for (root, layout) in
            self.roots.iter().enumerate().filter_map(|(nth, it)| Some((nth, layout_of(it)?)))
        {
            for pointer in layout.types() {
                if let Kind::Pointer { to: Some(of) } = pointer.kind
                    && matches!(layout[of].kind, Kind::Struct { .. })
                {
                    let size = layout[of].size;
                    let unit = if size < PAGE_BYTES as u64 { BLOCK_ALIGN } else { PAGE_BYTES as u64 };
                    let types = by_size.entry(size.div_ceil(unit).saturating_mul(unit)).or_default();
                    types.entry(&layout[of].name).or_insert((root, of));
                }
            }
        }
        for (&addr, block) in &mut self.blocks.0 {
            let only =
                by_size.get(&block.len).filter(|types| types.len() == 1).and_then(|it| it.first_key_value());
            block.owner.get_or_insert_with(|| match only {
                Some((name, &(root, of))) => Owner {
                    path: format!("(probably {name})"),
                    type_name: Some(name.to_string()),
                    elements: Some(Elements { root, of, addr }),
                },
                None => Owner {
                    path: format!("(blocks of {} bytes)", block.len),
                    type_name: None,
                    elements: None,
                },
            });
        }
    }

    pub fn place_of(&self, span: Span) -> Place {
        let nowhere = |object: &str| Place {
            object: object.into(),
            type_name: None,
            fields: String::new(),
            block: None,
        };
        if self.border.is_of_books(span.offset) {
            return nowhere(BOOKS);
        }
        let Some(start) = addresses_in(span).find_map(|addr| self.blocks.start_of(addr)) else {
            return nowhere("(freed blocks, or others)");
        };
        let Block { len, owner } = &self.blocks.0[&start];
        let owner = owner.as_ref().expect("every block has been named or guessed");
        let addr = SPACE_BASE + distance_of(span.offset);
        let bytes = addr.max(start)..(addr + span.len).min(start + len);
        let mut fields = Vec::new();
        if let Some(Elements { root, of, addr }) = owner.elements.filter(|it| it.addr < bytes.end) {
            let layout = layout_of(&self.roots[root]).expect("the type is from this root's layout");
            name_in_row(layout, of, bytes.start.saturating_sub(addr)..bytes.end - addr, "", &mut fields);
        } else if owner.type_name.is_none() && *len <= PAGE_BYTES as u64 {
            fields.push(format!("bytes {}..{}", bytes.start - start, bytes.end - start));
        }
        if fields.len() > MAX_FIELDS {
            fields.splice(MAX_FIELDS.., ["...".into()]);
        }
        Place {
            object: owner.path.clone(),
            type_name: owner.type_name.clone(),
            fields: fields.join(", "),
            block: Some((start, *len)),
        }
    }
}

pub fn layout_of(root: &Root) -> Option<&Layout> {
    root.layout.as_ref().ok()?.as_ref()
}

/// Adds the names of the fields that these bytes of a row of `of` touch.
fn name_in_row(layout: &Layout, of: TypeIndex, bytes: Range<u64>, path: &str, names: &mut Vec<String>) {
    let size = layout[of].size.max(1);
    for start in (bytes.start / size..bytes.end.div_ceil(size)).map(|nth| nth * size) {
        name_in(layout, of, bytes.start.saturating_sub(start)..(bytes.end - start).min(size), path, names);
    }
}

fn name_in(layout: &Layout, of: TypeIndex, bytes: Range<u64>, path: &str, names: &mut Vec<String>) {
    match &layout[of].kind {
        Kind::Struct { fields } => {
            for (nth, field) in fields.iter().enumerate() {
                let end = bytes.end.saturating_sub(field.offset).min(layout.len_of(field));
                let part = bytes.start.saturating_sub(field.offset)..end;
                if !part.is_empty() {
                    name_in(layout, field.of, part, &format!("{path}.{}", name_of(nth, field)), names);
                }
            }
        }
        &Kind::Array { of, .. } => name_in_row(layout, of, bytes, &format!("{path}[]"), names),
        _ => {
            let name = path.trim_start_matches('.');
            if !name.is_empty() && !names.iter().any(|known| known == name) {
                names.push(name.into());
            }
        }
    }
}
