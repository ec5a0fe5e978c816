//! The heap and the roots on plain memory. `cargo test -p holdfast heap -- --nocapture` prints the costs.

mod costs;
mod doubt;
mod model;
mod plain;
mod scribe;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use holdfast_wire::shelves::Shelves;

use super::allocator::{Allocator, Heap};
use super::books::Books;
use super::memory::Bytes;
use super::survey;
use crate::block_on;
use plain::{PlainTry, Store};

const MIB: u64 = 1 << 20;

struct Cluster {
    books: Books,
    store: Rc<RefCell<Store>>,
}

struct Try {
    memory: PlainTry,
    allocator: Allocator,
}

impl Cluster {
    fn new(space_bytes: u64, homes: u64) -> Cluster {
        let store = Rc::new(RefCell::new(Store::default()));
        store.borrow_mut().homes = homes;
        Cluster { books: Books::new(Shelves::new(space_bytes, homes), space_bytes), store }
    }

    fn process(&self) -> Arc<Heap> {
        Heap::new(self.books, None)
    }

    fn begin(&self, process: &Arc<Heap>) -> Try {
        Try { memory: PlainTry::begin(&self.store), allocator: Allocator::new(process.clone()) }
    }

    fn run<T>(&self, process: &Arc<Heap>, body: impl FnOnce(&mut Try) -> T) -> T {
        let mut attempt = self.begin(process);
        let value = body(&mut attempt);
        assert!(attempt.memory.commit());
        value
    }

    fn blocks(&self) -> Vec<Bytes> {
        block_on(survey::blocks(self.books, &mut PlainTry::begin(&self.store))).unwrap()
    }
}

impl Try {
    fn alloc(&mut self, len: u64, near: Option<u64>) -> Option<u64> {
        block_on(self.allocator.alloc(&mut self.memory, len, near)).unwrap()
    }

    fn free(&mut self, start: u64) -> bool {
        block_on(self.allocator.free(&mut self.memory, start)).unwrap().is_some()
    }
}
