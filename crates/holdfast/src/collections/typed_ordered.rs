//! The typed handle of an ordered map. It turns keys and values into bytes and back.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::ops::RangeBounds;

use bytemuck::{bytes_of, bytes_of_mut};

use super::contents::Contents;
use super::handle::{Handle, whole};
use super::ordered::{self, Direction, Order};
use super::typed::{decode, handle, operations};
use crate::layout::{Builder, Kind, Type};
use crate::{Addr, AsyncSection, Plain, Result, Section, block_on, fingerprint};

/// A key of an [`OrderedMap`]: a number, or an array of them, which is compared from its first element on.
#[diagnostic::on_unimplemented(
    message = "an ordered map's key has a fixed size: a number, or an array of numbers",
    note = "for text, pad it with zeros to an array such as `[u8; 24]`; a `StringMap` takes any length, in no order"
)]
pub trait OrderedKey: Plain {
    /// The type of its numbers.
    const ORDER: Order;
}

macro_rules! ordered_keys {
    ($class:ident: $($number:ty),+) => {$(
        impl OrderedKey for $number {
            const ORDER: Order = Order::$class(size_of::<$number>() as u8);
        }
    )+};
}
ordered_keys!(unsigned: u8, u16, u32, u64, u128);
ordered_keys!(signed: i8, i16, i32, i64, i128);
ordered_keys!(float: f32, f64);

impl<K: OrderedKey, const N: usize> OrderedKey for [K; N] {
    const ORDER: Order = K::ORDER;
}

handle! {
    /// A map that keeps its keys in order. Sections that use different keys rarely conflict, and nothing counts the entries.
    OrderedMap<K, V>
}

impl<K: OrderedKey, V: Plain> OrderedMap<K, V> {
    fn checked(&self) -> Result<&Handle> {
        ordered::expect_order(&self.0, K::ORDER)?;
        self.0.expect_sizes(size_of::<K>(), size_of::<V>()).map(|()| &self.0)
    }

    async fn scan(
        &self,
        section: &mut AsyncSection,
        keys: impl RangeBounds<K>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<(K, V)>> {
        let bounds = [keys.start_bound(), keys.end_bound()].map(|bound| bound.map(bytes_of));
        let entries = ordered::range(section, self.checked()?, bounds, direction, limit).await?;
        decode(&self.0, Contents { entries, ..Contents::default() })
    }

    operations! {
        /// An empty map.
        fn create | create_async(section) -> Self {
            ordered::create(section, size_of::<K>(), size_of::<V>(), K::ORDER).await.map(Self::wrap)
        }

        /// A copy of the key's value.
        fn get | get_async(&self, section, key: &K) -> Option<V> {
            let mut value = V::zeroed();
            let found = ordered::get(section, self.checked()?, bytes_of(key), bytes_of_mut(&mut value)).await?;
            Ok(found.then_some(value))
        }

        /// Sets the key's value, and returns the one that it had.
        fn insert | insert_async(&self, section, key: &K, value: &V) -> Option<V> {
            let mut value = *value;
            let found = ordered::swap(section, self.checked()?, bytes_of(key), bytes_of_mut(&mut value)).await?;
            Ok(found.then_some(value))
        }

        /// Sets each key's value, and of a key that comes twice the later. They need not be sorted. For more than a section
        /// may write, use a [load](crate::Space::load).
        fn insert_many | insert_many_async(&self, section, entries: &[(impl Borrow<K>, V)]) -> () {
            let entries = entries.iter().map(|(key, value)| (bytes_of(key.borrow()), bytes_of(value)));
            ordered::insert_many(section, self.checked()?, &Vec::from_iter(entries)).await
        }

        /// Takes the key out, and returns its value.
        fn remove | remove_async(&self, section, key: &K) -> Option<V> {
            let mut value = V::zeroed();
            let found = ordered::remove(section, self.checked()?, bytes_of(key), bytes_of_mut(&mut value)).await?;
            Ok(found.then_some(value))
        }

        /// The lowest `limit` entries among these keys, from the lowest up.
        fn range | range_async(&self, section, keys: impl RangeBounds<K>, limit: usize) -> Vec<(K, V)> {
            self.scan(section, keys, Direction::Ascending, limit).await
        }

        /// The highest `limit` entries among these keys, from the highest down.
        fn range_back | range_back_async(&self, section, keys: impl RangeBounds<K>, limit: usize) -> Vec<(K, V)> {
            self.scan(section, keys, Direction::Descending, limit).await
        }

        /// Every entry, in order. It reads the whole map, and fails if its links or its order are broken.
        fn entries | entries_async(&self, section) -> Vec<(K, V)> {
            decode(&self.0, ordered::walk(section, self.checked()?).await?)
        }

        /// Every allocation that the map owns, for a leak check.
        fn allocations | allocations_async(&self, section) -> Vec<Addr> {
            Ok(ordered::walk(section, &self.0).await?.allocations)
        }

        /// Frees the map, but nothing that its entries point to.
        fn destroy | destroy_async(&self, section) -> () {
            ordered::destroy(section, &self.0).await
        }
    }
}
