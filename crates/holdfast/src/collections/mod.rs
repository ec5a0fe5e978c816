//! Collections that live in the space: [`Array`], [`Map`], [`StringMap`], [`OrderedMap`], [`Queue`] and [`ShardedQueue`].
//! [`Lock`] and [`Barrier`] are built on queues.
//!
//! Each type is a handle: a small [`Plain`](crate::Plain) value that never changes. Keep it in a struct in the
//! space or under a root, and copy it freely. Its operations take a section, and commit or vanish with it.
//! Each comes for a blocking section and, ending in `_async`, for an async one.
//!
//! ```no_run
//! use holdfast::collections::Queue;
//! # let space = holdfast::Space::attach("cluster.toml")?;
//! space.run(|section| {
//!     let jobs = section.root_or_create("jobs", Queue::<u64>::create)?;
//!     section.load(jobs)?.push(section, 3, &1234)
//! })?;
//! # Ok::<(), holdfast::Error>(())
//! ```
//!
//! The typed handles only forward to [`raw`], which C and C++ use too. crates/holdfast/collections.md has the layout.

mod any_map;
mod array;
mod barrier;
mod block;
mod claims;
mod contents;
mod cursor;
mod estimate;
mod handle;
mod key;
mod lock;
mod map;
mod ordered;
mod queue;
mod queue_calls;
mod quiet;
mod serial;
mod shard;
mod slots;
mod typed;
mod typed_ordered;
mod typed_sync;

pub use cursor::Cursor;
pub use typed::{Array, Claim, Map, Queue, ShardedQueue, StringMap};
pub use typed_ordered::{OrderedKey, OrderedMap};
pub use typed_sync::{Barrier, Lock, Member, Token};

/// The collections as bytes, for bindings to other languages. Run each operation through [`whole`](raw::whole).
pub mod raw {
    pub use super::contents::Contents;
    pub use super::handle::{Handle, MAX_ITEM_BYTES, STRING_KEYS, whole};

    use super::handle::Kind;
    use crate::space::witnesses::was_destroyed;
    use crate::{AsyncSection, Result};

    /// Whether this collection, of any kind, has not been destroyed.
    pub async fn is_live(section: &mut AsyncSection, handle: &Handle) -> Result<bool> {
        let asked = if handle.is(Kind::Array) {
            section.ask_witness(super::array::witness(handle)).await
        } else if handle.is(Kind::Queue) || handle.is(Kind::Shard) {
            super::queue::expect_live(section, handle).await
        } else if handle.is(Kind::Lock) || handle.is(Kind::Barrier) {
            super::queue::expect_live(section, &handle.renamed(Kind::Queue, 1)).await
        } else if handle.is(Kind::OrderedMap) {
            super::ordered::expect_live(section, handle).await
        } else {
            super::map::expect_live(section, handle).await
        };
        match asked {
            Err(error) if error == was_destroyed(handle.addr()) => Ok(false),
            asked => asked.map(|()| true),
        }
    }

    /// An array whose elements are bytes of one size.
    pub mod array {
        pub use crate::collections::array::{create, destroy, expect_live, locate};
    }
    /// A barrier that a lost member breaks.
    pub mod barrier {
        pub use crate::collections::barrier::{
            MAX_PARTIES, State, arrive, create, destroy, join, leave, state, wait,
        };
    }
    /// A lock that a dead holder gives up.
    pub mod lock {
        pub use crate::collections::lock::{acquire, create, destroy, is_held, release, validate};
    }
    /// A hash map whose values are bytes of one size. So are its keys, unless they are strings.
    pub mod map {
        pub use crate::collections::any_map::{destroy, get, get_many, insert_many, remove, swap, walk};
        pub use crate::collections::cursor::scan;
        pub use crate::collections::key::each_entry;
        pub use crate::collections::map::create;
    }
    /// A map that keeps its keys in order. The functions of [`map`] take it too, but for `scan`.
    pub mod ordered {
        pub use crate::collections::ordered::{Direction, Order, create, has_node, range};
    }
    /// A priority queue, exact or sharded, whose values are bytes of one size.
    pub mod queue {
        pub use crate::collections::claims::{Ticket, claim, claimed, complete, release, validate};
        pub use crate::collections::estimate::approximate_len;
        pub use crate::collections::queue::{
            MAX_SHARDS, create, destroy, peek, pop, pop_many, pop_wait, push, remove, reprioritize, walk,
        };
        pub use crate::collections::queue_calls::{
            await_any, call_claim, call_pop, call_push, call_until_found,
        };
    }
}
