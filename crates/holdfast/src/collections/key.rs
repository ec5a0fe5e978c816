//! How a map's buckets hold its keys.
//!
//! A key of fixed size lies there as it is. A string lies there as an identity of fixed size, and then an address. A short
//! string's identity is its length and its bytes. A long one's has a digest in place of the bytes, which lie at that address.
//! Only identities are hashed and compared, so a long key costs a lookup no further round trip.

use std::borrow::Cow;

use ring::digest::{SHA256, digest};

use super::handle::{Handle, MAX_ITEM_BYTES, STORED_STRING_BYTES, damaged, invalid};
use crate::{Addr, AsyncSection, Result};

const LEN_BYTES: usize = size_of::<u16>();
const IDENTITY_BYTES: usize = STORED_STRING_BYTES - size_of::<u64>();
const MAX_SHORT_BYTES: usize = IDENTITY_BYTES - LEN_BYTES;

/// What a stored key begins with.
pub(super) fn identity<'a>(map: &Handle, key: &'a [u8], value_bytes: usize) -> Result<Cow<'a, [u8]>> {
    if !map.has_string_keys() {
        return map.expect_sizes(key.len(), value_bytes).map(|()| key.into());
    }
    map.expect_sizes(STORED_STRING_BYTES, value_bytes)?;
    if key.len() > MAX_ITEM_BYTES {
        return Err(invalid(format!("a key has {} bytes, and may have {MAX_ITEM_BYTES} at most", key.len())));
    }
    let mut identity = (key.len() as u16).to_le_bytes().to_vec();
    if key.len() <= MAX_SHORT_BYTES {
        identity.extend_from_slice(key);
    } else {
        identity.extend_from_slice(digest(&SHA256, key).as_ref());
    }
    identity.resize(IDENTITY_BYTES, 0);
    Ok(identity.into())
}

pub(super) fn identity_in<'a>(map: &Handle, entry: &'a [u8]) -> &'a [u8] {
    &entry[..if map.has_string_keys() { IDENTITY_BYTES } else { map.key_bytes as usize }]
}

/// A new entry's key. A long string gets its block.
pub(super) async fn store<'a>(
    section: &mut AsyncSection,
    map: &Handle,
    key: &'a [u8],
    bucket: Addr,
) -> Result<Cow<'a, [u8]>> {
    let mut stored = identity(map, key, map.value_bytes as usize)?;
    if map.has_string_keys() {
        let mut block = Addr::NULL;
        if key.len() > MAX_SHORT_BYTES {
            block = section.alloc(key.len(), bucket).await?;
            section.write(block, key)?;
        }
        stored.to_mut().extend(block.0.to_le_bytes());
    }
    Ok(stored)
}

/// Where this entry's key lies, if it is a long string.
pub(super) fn block_of(map: &Handle, entry: &[u8]) -> Option<(Addr, usize)> {
    let is_long = map.has_string_keys() && string_len(entry) > MAX_SHORT_BYTES;
    let addr = || Addr(bytemuck::pod_read_unaligned(&entry[IDENTITY_BYTES..STORED_STRING_BYTES]));
    is_long.then(|| (addr(), string_len(entry)))
}

fn string_len(entry: &[u8]) -> usize {
    bytemuck::pod_read_unaligned::<u16>(&entry[..LEN_BYTES]).into()
}

/// Shows each of a walk's or a scan's entries as the key that the program gave, and its value.
pub async fn each_entry(
    section: &mut AsyncSection,
    map: &Handle,
    entries: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
) -> Result<()> {
    let entries = entries.chunks_exact(map.entry_bytes());
    let blocks: Vec<_> = entries.clone().filter_map(|entry| block_of(map, entry)).collect();
    section.prefetch(&blocks).await?;
    let mut room = vec![0; MAX_ITEM_BYTES];
    for entry in entries {
        let (stored, value) = entry.split_at(map.key_bytes as usize);
        if let Some((addr, len)) = block_of(map, entry) {
            let key = room.get_mut(..len).ok_or_else(|| damaged(addr, "is too long for a key"))?;
            section.read(addr, key).await?;
            visit(key, value)?;
        } else if map.has_string_keys() {
            visit(&stored[LEN_BYTES..][..string_len(entry)], value)?;
        } else {
            visit(stored, value)?;
        }
    }
    Ok(())
}
