//! A home's page store: its bytes, when each line last changed, and the old versions that readers need.
//!
//! | operation | through | can it be pending? |
//! |---|---|---|
//! | line times | [`PageStore::page`], then [`Page::changed_at`] | no, so validation never waits |
//! | read | [`PageStore::page`], then [`Page::read`] or [`Page::read_past`] | yes |
//! | apply | [`PageStore::apply`] | no, so the log is never held up |
//! | stream | [`PageStore::open_stream`] and [`PageStore::stream`], into another store's [`PageStore::load`] | no |
//! | digest | [`PageStore::digest`] | no |
//! | footprint | [`PageStore::footprint`] | no |
//!
//! A read of a *cold* page answers [`Pending`], and queues a page fault. The owner [takes the faults](PageStore::take_faults), and
//! reads again after each [page-in](PageStore::page_in). Whether a page is cold changes no byte of any answer, stream or digest.
//!
//! No page leaves memory yet: [`PageStore::evict`] only marks one, and only tests call it. But no caller can get bytes without
//! handling [`Pending`], so a tier on disk is a change to this crate and to the driver.

#![deny(missing_docs)]

mod graveyard;
mod page_map;
mod pages;
mod store;
mod versions;

pub use self::graveyard::Graveyard;
pub use self::page_map::PageMap;
pub use self::pages::{Ration, StreamId, Stretch};
pub use self::store::{Footprint, Page, PageStore, Pending, Selection, written_by};
