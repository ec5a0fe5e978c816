//! The new fields that programs have recorded for a root's name, which count for a root that an older build makes later.
//!
//! Builds start in any order. So each such name has a hidden root, with a layout and no address. No data has that layout, so it
//! bars nobody until a root takes its fields.

use xxhash_rust::xxh3::xxh3_128;

use crate::heap::roots::RootValue;
use crate::layout::Layout;
use crate::{AsyncSection, Result};

const PREFIX: &str = "\0holdfast recorded ";

fn name_of_record(root: &[u8]) -> Vec<u8> {
    format!("{PREFIX}{:032x}", xxh3_128(root)).into_bytes()
}

pub(super) fn is_early_record(name: &[u8]) -> bool {
    name.starts_with(PREFIX.as_bytes())
}

impl AsyncSection {
    /// Adds a program's layout to the record for this name, or replaces a record that does not agree with it.
    pub(super) async fn record_for_later(&mut self, name: &[u8], layout: &Layout) -> Result<()> {
        let merged = match self.early_record(name, layout).await? {
            Some(known) if layout.unrecorded_in(&known).is_none() => return Ok(()),
            Some(known) => known.with_news_of(layout),
            None => None,
        };
        let record = name_of_record(name);
        let old = self.root_value(&record).await?;
        let json = merged.as_ref().unwrap_or(layout).to_json();
        let layout = Some(self.write_layout(&record, json.as_bytes()).await?);
        self.replace_root(&record, old, RootValue { layout, ..RootValue::default() }).await
    }

    /// The layout of a new root, with the fields that are on record in its spare bytes. None if there are none, or if another root
    /// gives their bytes another meaning: the build that has recorded them is then refused, and not this one.
    pub(super) async fn with_early_record(&mut self, name: &[u8], layout: &Layout) -> Result<Option<Layout>> {
        if !layout.has_spare() {
            return Ok(None);
        }
        let Some(known) = self.early_record(name, layout).await? else { return Ok(None) };
        if known.unrecorded_in(layout).is_none()
            || self.find_second_meaning(name, layout, &known).await?.is_some()
        {
            return Ok(None);
        }
        Ok(layout.with_news_of(&known))
    }

    /// The record for this name, if it agrees with `layout`.
    async fn early_record(&mut self, name: &[u8], layout: &Layout) -> Result<Option<Layout>> {
        let Some(stored) = self.root_value(&name_of_record(name)).await?.layout else { return Ok(None) };
        let known = self.read_layout(stored).await?.and_then(|json| Layout::from_json(&json).ok());
        Ok(known.filter(|known| layout.difference_from(known).is_none()))
    }
}
