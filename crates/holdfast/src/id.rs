//! The name of a try, as programs store it: epoch, serial and witness, then a check that ties them to the cluster.

use holdfast_transport::ClusterId;
use holdfast_wire::ids::TryId;
use xxhash_rust::xxh3::xxh3_128;

const NAME_BYTES: usize = 20;

/// Names one try of one section, across the cluster and across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct SectionId(pub [u8; 32]);

impl SectionId {
    pub(crate) fn new(id: TryId, cluster: ClusterId) -> SectionId {
        let mut bytes = [0; NAME_BYTES + size_of::<ClusterId>()];
        bytes[..8].copy_from_slice(&id.epoch.to_le_bytes());
        bytes[8..16].copy_from_slice(&id.serial.to_le_bytes());
        bytes[16..NAME_BYTES].copy_from_slice(&id.witness.to_le_bytes());
        bytes[NAME_BYTES..].copy_from_slice(&cluster.0);
        let check = xxh3_128(&bytes).to_le_bytes();
        SectionId(std::array::from_fn(|at| if at < NAME_BYTES { bytes[at] } else { check[at - NAME_BYTES] }))
    }

    /// None if the bytes were not made by this cluster. An answer about them would be a guess, and would close an id
    /// that some other try may yet get.
    pub(crate) fn try_id(self, cluster: ClusterId) -> Option<TryId> {
        let id = TryId {
            epoch: u64::from_le_bytes(*self.0.first_chunk()?),
            serial: u64::from_le_bytes(*self.0[8..].first_chunk()?),
            witness: u32::from_le_bytes(*self.0[16..].first_chunk()?),
        };
        (SectionId::new(id, cluster) == self).then_some(id)
    }
}
