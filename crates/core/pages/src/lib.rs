//! A home's page store: its bytes, when each line last changed, and the old versions that readers need.
//!
//! | operation | through | can it be pending? |
//! |---|---|---|
//! | line times | [`PageStore::page`], then [`Page::changed_at`] | no, so validation never waits |
//! | read | [`PageStore::page`], then [`Page::read`] or [`Page::read_past`] | yes |
//! | apply | [`PageStore::apply`] | no, so the log is never held up |
//! | stream | [`PageStore::open_stream`] and [`PageStore::stream`], into another store's [`PageStore::load`] | yes: it stops before a cold page |
//! | digest | [`PageStore::digest`] | yes: it is of that moment, and comes [later](PageStore::take_late_digest) |
//! | footprint | [`PageStore::footprint`] | no |
//!
//! When memory is short, pages are *cold*: their bytes are in the home's checkpoint, and only the changes since are in memory. A read
//! of one answers [`Pending`], and asks the node's [`Pager`] for it. Whether a page is cold changes no byte of any answer or digest, nor
//! the state that a stream builds. `paging.md` has the design.

#![deny(missing_docs)]

mod graveyard;
mod page_map;
mod pager;
mod pages;
mod store;
mod versions;

pub use self::graveyard::Graveyard;
pub use self::page_map::PageMap;
pub use self::pager::{Pager, Port, Residency};
pub use self::pages::{Ration, StreamId, Stretch};
pub use self::store::{Footprint, Hashed, Page, PageStore, Pending, Selection, written_by};
