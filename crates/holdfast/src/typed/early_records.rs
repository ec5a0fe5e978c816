//! The new fields that programs have recorded for a root's name, which count for a root that an older build makes later.
//!
//! Builds start in any order. A hidden root for each such name has, as its tag, the hash of a [kept layout](super::kept_layouts).

use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::heap::roots::RootValue;
use crate::layout::Layout;
use crate::{AsyncSection, Result};

fn name_of_record(root: &[u8]) -> Vec<u8> {
    format!("\0holdfast recorded {:032x}", xxh3_128(root)).into_bytes()
}

impl AsyncSection {
    /// Adds a program's layout to the record for this name, or replaces a record that does not agree with it.
    pub(super) async fn record_for_later(&mut self, name: &[u8], layout: &Layout) -> Result<()> {
        let merged = match self.early_record(name, layout).await? {
            Some(known) if layout.unrecorded_in(&known).is_none() => return Ok(()),
            Some(known) => known.with_news_of(layout),
            None => None,
        };
        let json = merged.as_ref().unwrap_or(layout).to_json().into_bytes();
        self.keep_layout(&json, true).await?;
        self.put_root(&name_of_record(name), RootValue { tag: xxh3_64(&json), ..RootValue::default() }).await
    }

    /// The layout of a new root, with the fields that are on record in its spare bytes. None if there are none.
    pub(super) async fn with_early_record(&mut self, name: &[u8], layout: &Layout) -> Result<Option<Layout>> {
        if !layout.has_spare() {
            return Ok(None);
        }
        let known = self.early_record(name, layout).await?.filter(|it| it.unrecorded_in(layout).is_some());
        Ok(known.and_then(|known| layout.with_news_of(&known)))
    }

    /// The record for this name, if it agrees with `layout`.
    async fn early_record(&mut self, name: &[u8], layout: &Layout) -> Result<Option<Layout>> {
        let hash = self.root_value(&name_of_record(name)).await?.tag;
        if hash == 0 {
            return Ok(None);
        }
        let Some(kept) = self.kept_layout(hash).await? else { return Ok(None) };
        let known = self.read_layout(kept).await?.and_then(|json| Layout::from_json(&json).ok());
        Ok(known.filter(|known| layout.difference_from(known).is_none()))
    }
}
