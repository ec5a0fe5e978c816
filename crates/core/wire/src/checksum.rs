//! The checksum of bulk bytes: entries, prepares, envelopes and frames.

/// XXH3, with the widest instructions that this processor has.
#[inline]
pub fn sum(bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytes)
}

#[cfg(test)]
mod tests {
    /// Stored data has checksums from that library.
    #[test]
    fn it_agrees_with_the_portable_xxh3_at_every_length() {
        let bytes = Vec::from_iter((0..5000u32).map(|at| (at.wrapping_mul(0x9E37_79B1) >> 24) as u8));
        for start in 0..=bytes.len() {
            assert_eq!(super::sum(&bytes[start..]), xxhash_rust::xxh3::xxh3_64(&bytes[start..]));
        }
    }
}
