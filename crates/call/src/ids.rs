//! The ids that a commit gives to its incomplete keys.

use quorate_protocol::TxnId;

/// Random ids are from here to twice this, like Datastore's.
pub const RANDOM: i64 = 1 << 52;

/// The id for the mutation at `place` of a transaction.
pub fn derive(transaction: TxnId, place: usize) -> i64 {
    RANDOM + scatter(&[&transaction.0, &(place as u64).to_le_bytes()]) % RANDOM
}

/// A hash of these parts that is not negative.
pub fn scatter(parts: &[&[u8]]) -> i64 {
    let (mut hasher, mut bits) = (blake3::Hasher::new(), [0; 8]);
    parts.iter().for_each(|part| _ = hasher.update(part));
    hasher.finalize_xof().fill(&mut bits);
    i64::from_le_bytes(bits) & i64::MAX
}
