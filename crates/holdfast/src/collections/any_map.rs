//! What a hash map and an ordered map both do. The handle says which it is.

use super::contents::Contents;
use super::handle::{Handle, Kind};
use super::{map, ordered};
use crate::{AsyncSection, Result};

macro_rules! either {
    ($($(#[$doc:meta])* fn $name:ident($($arg:ident: $type:ty),*) -> $output:ty;)*) => {$(
        $(#[$doc])*
        pub async fn $name(section: &mut AsyncSection, handle: &Handle $(, $arg: $type)*) -> Result<$output> {
            if handle.is(Kind::OrderedMap) {
                // Boxed, so that it does not make a hash map's future larger.
                return Box::pin(ordered::$name(section, handle $(, $arg)*)).await;
            }
            map::$name(section, handle $(, $arg)*).await
        }
    )*};
}

either! {
    /// Copies the key's value into `value`, and says whether there was one.
    fn get(key: &[u8], value: &mut [u8]) -> bool;
    /// Stores `value`. If the key was there, says so and leaves the old value in `value`. A body that runs again would store
    /// that, so give this a copy of what the program passed.
    fn swap(key: &[u8], value: &mut [u8]) -> bool;
    /// Takes the key's value out into `value`, and says whether there was one.
    fn remove(key: &[u8], value: &mut [u8]) -> bool;
    /// Stores each key's value, in order. The inserts share their round trips.
    fn insert_many(entries: &[(&[u8], &[u8])]) -> ();
    /// Each key's value, if it has one. The lookups share their round trips.
    fn get_many(keys: &[&[u8]]) -> Vec<Option<Vec<u8>>>;
    /// Reads the whole map, and checks that every key is where it belongs.
    fn walk() -> Contents;
    /// Frees the map. It reads all of it, so it conflicts with any section that changes it.
    fn destroy() -> ();
}
