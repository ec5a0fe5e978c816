//! The functions of `include/holdfast/ordered_map.h`. They only forward to the code that Rust's ordered map uses.

use std::ops::Bound;

use holdfast::Error;
use holdfast::bytemuck::Zeroable;
use holdfast::collections::raw::ordered::{self, Direction, Order};
use holdfast::collections::raw::{Contents, Handle};

use crate::collections::{Visitor, export, given, item, operate, show};
use crate::handle::{Out, SectionHandle, beside_section, cleared};
use crate::status::Status;

const DESCENDING: u32 = 1;
const EXCLUDE_LOW: u32 = 2;
const INCLUDE_HIGH: u32 = 4;

fn bound(key: Option<&[u8]>, is_included: bool) -> Bound<&[u8]> {
    key.map_or(Bound::Unbounded, if is_included { Bound::Included } else { Bound::Excluded })
}

export! {
    fn hf_ordered_map_create(section, key_len: usize, value_len: usize, order: u32, created: Out<Handle>) {
        let created = cleared(created, "map", Handle::zeroed())?;
        ordered::create(section, key_len, value_len, Order(order.into())).await.map(|handle| *created = handle)
    }

    fn hf_ordered_map_range(
        section, map: Option<&Handle>, key_len: usize, value_len: usize, low: *const u8, high: *const u8, flags: u32,
        limit: usize, visit: Visitor, arg: *mut u8
    ) {
        if flags & !(DESCENDING | EXCLUDE_LOW | INCLUDE_HIGH) != 0 {
            return Err(Error::Invalid(format!("{flags:#x} has a flag that is no HF_RANGE flag")));
        }
        let map = *given(map)?;
        map.expect_sizes(key_len, value_len)?;
        let low = (!low.is_null()).then(|| item(low, key_len, "low")).transpose()?;
        let high = (!high.is_null()).then(|| item(high, key_len, "high")).transpose()?;
        let bounds = [bound(low.as_deref(), flags & EXCLUDE_LOW == 0), bound(high.as_deref(), flags & INCLUDE_HIGH != 0)];
        let direction = if flags & DESCENDING == 0 { Direction::Ascending } else { Direction::Descending };
        let entries = ordered::range(section, &map, bounds, direction, limit).await?;
        show(&map, Contents { entries, ..Contents::default() }, (key_len, value_len), visit, arg)
    }
}
