//! Layouts that outlive their roots, in a space whose programs set bytes aside.
//!
//! An older build may have carried a field that it does not know to another root. So the layout that named the field stays, under a
//! root that has no address, and a later name for those bytes is compared with it. A layout does not show which of its fields were
//! once spare, so all stay. See `journal/bugs/spare-bytes-outlive-their-root.md`.

use crate::heap::roots::{self, RootValue, StoredLayout};
use crate::{AsyncSection, Result};

/// It has a tag once a layout with spare bytes has been stored.
const MARK: &[u8] = b"\0holdfast spare 1";

impl AsyncSection {
    /// From now on the space keeps the layouts that its roots give up.
    pub(super) async fn begin_keeping_layouts(&mut self) -> Result<()> {
        if self.root_value(MARK).await?.tag != 0 {
            return Ok(());
        }
        self.put_root(MARK, RootValue { tag: 1, ..RootValue::default() }).await
    }

    /// Takes over the block of a layout that a root gives up. False if it is not wanted.
    pub(crate) async fn keep_layout(&mut self, layout: StoredLayout) -> Result<bool> {
        // A section may remove a root before it stores the space's first such layout.
        if !self.agreements().has_seen_spare() && self.root_value(MARK).await?.tag == 0 {
            return Ok(false);
        }
        let name = format!("holdfast-fields-{:016x}", layout.hash);
        // It is kept already, or this is the root that has kept it.
        if roots::get(&self.books(), self, name.as_bytes()).await? != RootValue::default() {
            return Ok(false);
        }
        self.put_root(name.as_bytes(), RootValue { layout: Some(layout), ..RootValue::default() }).await?;
        Ok(true)
    }
}
