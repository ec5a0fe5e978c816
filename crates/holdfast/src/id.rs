//! The name of a try, as programs store it: epoch, serial, witness and salt, then a check that ties them to the cluster.

use holdfast_transport::ClusterId;
use holdfast_wire::ids::{Salt, TryId, TryName};
use xxhash_rust::xxh3::xxh3_64;

const NAME_BYTES: usize = 24;
/// The serial shares a word with the witness, and with one bit that says whether there is a salt. Homes are fewer than 2^15.
const SERIAL_BITS: u32 = 48;
const IS_SALTED: u64 = 1 << 63;

/// Names one try of one section, across the cluster and across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct SectionId(pub [u8; 32]);

impl SectionId {
    pub(crate) fn new(TryName { id, salt }: TryName, cluster: ClusterId) -> SectionId {
        let place = id.serial | u64::from(id.witness) << SERIAL_BITS | salt.map_or(0, |_| IS_SALTED);
        let mut bytes = [0; NAME_BYTES + size_of::<ClusterId>()];
        bytes[..8].copy_from_slice(&id.epoch.to_le_bytes());
        bytes[8..16].copy_from_slice(&place.to_le_bytes());
        bytes[16..NAME_BYTES].copy_from_slice(&salt.unwrap_or_default().0);
        bytes[NAME_BYTES..].copy_from_slice(&cluster.0);
        let check = xxh3_64(&bytes).to_le_bytes();
        SectionId(std::array::from_fn(|at| if at < NAME_BYTES { bytes[at] } else { check[at - NAME_BYTES] }))
    }

    /// None if the bytes were not made by this cluster. An answer about them would be a guess, and would close an id
    /// that some other try may yet get.
    pub(crate) fn name(self, cluster: ClusterId) -> Option<TryName> {
        let place = u64::from_le_bytes(*self.0[8..].first_chunk()?);
        let id = TryId {
            epoch: u64::from_le_bytes(*self.0.first_chunk()?),
            serial: place % (1 << SERIAL_BITS),
            witness: ((place & !IS_SALTED) >> SERIAL_BITS) as u32,
        };
        let name =
            TryName { id, salt: (place & IS_SALTED != 0).then_some(Salt(*self.0[16..].first_chunk()?)) };
        (SectionId::new(name, cluster) == self).then_some(name)
    }
}
