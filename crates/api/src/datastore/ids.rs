//! Ids for incomplete keys.

use quorate_entity::pb;
use quorate_entity::pb::key::path_element::IdType;
use quorate_protocol::TxnId;
use tonic::Status;

use super::{Call, invalid};
use crate::transaction::unguessable;

/// Ids are from here to twice this: as in Datastore, a JavaScript number holds them exactly.
const LEAST: i64 = 1 << 52;

/// The id for a transaction's mutation. Every node derives the same, so a resent commit reports the same keys.
pub fn derive(transaction: TxnId, place: usize) -> i64 {
    let mut bits = [0; 8];
    let mut hasher = blake3::Hasher::new();
    hasher.update(&transaction.0).update(&(place as u64).to_le_bytes()).finalize_xof().fill(&mut bits);
    LEAST | (i64::from_le_bytes(bits) & (LEAST - 1))
}

impl Call<'_> {
    pub(super) fn allocate_ids(
        &self,
        request: pb::AllocateIdsRequest,
    ) -> Result<pb::AllocateIdsResponse, Status> {
        let (mut keys, source) = (request.keys, TxnId(unguessable()));
        for (place, key) in keys.iter_mut().enumerate() {
            self.scope.check_writable(key, false).map_err(invalid)?;
            if let Some(last) = key.path.last_mut() {
                last.id_type = Some(IdType::Id(derive(source, place)));
            }
        }
        Ok(pb::AllocateIdsResponse { keys })
    }

    pub(super) fn reserve_ids(
        &self,
        mut request: pb::ReserveIdsRequest,
    ) -> Result<pb::ReserveIdsResponse, Status> {
        request.keys.iter_mut().try_for_each(|key| self.scope.check_writable(key, true)).map_err(invalid)?;
        Ok(pb::ReserveIdsResponse {})
    }
}
