//! Selecting the first few results among many that come in any order, in bounded memory.

use std::collections::BTreeMap;

use super::matcher::Position;
use crate::meter::cost;
use crate::short_bytes::ShortBytes;

const MAX_RESULTS: usize = 16_384;
const MAX_BYTES: usize = 16 << 20;
/// What a candidate takes beside the bytes that it holds.
const CANDIDATE_BYTES: usize = 192;
/// A larger entity is not kept in memory. It is read again if it is still among the first at the end.
const MAX_COPIED_BYTES: usize = 2048;

/// The results with the lowest positions among those that have been offered so far.
pub struct TopResults {
    capacity: usize,
    bytes: usize,
    /// The results, by their identities.
    pub results: BTreeMap<ShortBytes, Candidate>,
}

/// A result that is among the first so far.
pub struct Candidate {
    /// Where the result lies in the query's order.
    pub position: ShortBytes,
    /// The key of the entity's row.
    pub key: ShortBytes,
    /// The entity's row, unless it is too large to keep.
    pub copy: Option<Vec<u8>>,
}

impl Candidate {
    fn size(&self) -> usize {
        CANDIDATE_BYTES + 2 * self.position.len() + self.key.len() + self.copy.as_ref().map_or(0, Vec::len)
    }
}

impl TopResults {
    /// An empty selection that keeps `needs` results, or as many as fit in its memory.
    pub fn new(needs: usize) -> TopResults {
        TopResults { capacity: needs.clamp(1, MAX_RESULTS), bytes: 0, results: BTreeMap::new() }
    }

    /// Whether the selection has no room left, so that results may have been turned away.
    pub fn is_full(&self) -> bool {
        self.results.len() >= self.capacity
    }

    /// Whether nothing at this position or later can get in any more.
    pub fn excludes(&self, position: &[u8]) -> bool {
        self.is_full() && self.results.last_key_value().is_some_and(|(_, last)| position > &last.position[..])
    }

    /// Keeps a result if it is among the first. `key` is the key of the entity's row, in two parts.
    /// Returns the work that the offer took.
    pub fn offer(&mut self, position: &Position, key: [&[u8]; 2], entity: &[u8]) -> usize {
        let search = cost::CANDIDATE + 2 * position.bytes.len();
        let identity = &position.bytes[..position.identity];
        if self.results.get(identity).is_some_and(|rival| rival.position <= position.bytes) {
            return search;
        }
        let copy = (entity.len() <= MAX_COPIED_BYTES).then(|| entity.to_vec());
        let candidate = Candidate { position: position.bytes.clone(), key: ShortBytes::join(&key), copy };
        let size = candidate.size();
        self.bytes += size;
        self.bytes -= self.results.insert(identity.into(), candidate).map_or(0, |rival| rival.size());
        while self.results.len() > self.capacity || (self.bytes > MAX_BYTES && self.results.len() > 1) {
            self.bytes -= self.results.pop_last().map_or(0, |(_, last)| last.size());
            self.capacity = self.results.len();
        }
        2 * search + size / 2
    }
}
