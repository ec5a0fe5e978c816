//! Layouts that outlive their roots, in a space whose programs set bytes aside.
//!
//! An older build may carry a field that it does not know to another root. So the layout that names the field has a copy, under a
//! root that has no address, and a later name for those bytes is compared with it. A layout does not show which of its fields were
//! once spare, so all are copied. See `journal/bugs/spare-bytes-outlive-their-root.md`.

use xxhash_rust::xxh3::xxh3_64;

use crate::heap::roots::{RootValue, StoredLayout};
use crate::{AsyncSection, Result};

/// It has a tag once a layout with spare bytes has been stored.
const MARK: &[u8] = b"\0holdfast spare 1";

fn name_of_copy(hash: u64) -> Vec<u8> {
    format!("holdfast-fields-{hash:016x}").into_bytes()
}

impl AsyncSection {
    /// Keeps a copy of a root's layout, if it `meets_spare` bytes, or any earlier one in this space did.
    pub(super) async fn keep_layout(&mut self, json: &[u8], meets_spare: bool) -> Result<()> {
        if self.root_value(MARK).await?.tag == 0 {
            if !meets_spare {
                return Ok(());
            }
            self.put_root(MARK, RootValue { tag: 1, ..RootValue::default() }).await?;
        }
        let hash = xxh3_64(json);
        if self.kept_layout(hash).await?.is_some() {
            return Ok(());
        }
        self.heap.has_kept_layout = true;
        let name = name_of_copy(hash);
        let layout = Some(self.write_layout(&name, json).await?);
        self.put_root(&name, RootValue { layout, ..RootValue::default() }).await
    }

    /// The copy of the layout that has this hash.
    pub(super) async fn kept_layout(&mut self, hash: u64) -> Result<Option<StoredLayout>> {
        Ok(self.root_value(&name_of_copy(hash)).await?.layout)
    }
}
