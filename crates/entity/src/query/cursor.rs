//! Cursors: an edge among positions, sealed to the group and the query that it came from.
//!
//! The seal catches mistakes, not forgeries. A forged cursor only names a place among results that
//! its holder may read anyway.

use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::Query;
use crate::error::refuse;
use crate::ordered::Edge;
use crate::{Invalid, head};

const FORMAT: u8 = 1;
const PAST: u8 = 1;
const DESCENDING: u8 = 2;
const HEADER: usize = 10;

/// A query and its exact reverse share a hash, so that a cursor can page backwards.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seal {
    hash: [u8; 8],
    /// The direction of the first column.
    descending: bool,
}

impl Seal {
    pub(super) fn of(group: GroupId, query: &Query) -> Seal {
        let descending = query.columns.first().is_some_and(|first| first.sort.descending);
        let order =
            query.columns.iter().map(|column| (&column.sort.property, column.sort.descending != descending));
        let essence =
            (group, &query.kind, &query.lineage, &query.clauses, order.collect::<Vec<_>>(), query.distinct);
        Seal {
            hash: xxhash_rust::xxh3::xxh3_64(&head::encode(FORMAT, &essence, 128)).to_le_bytes(),
            descending,
        }
    }

    /// What comes before the position in a cursor.
    pub(super) fn header(self, past: bool) -> [u8; HEADER] {
        let mut header = [FORMAT; HEADER];
        header[1] = if past { PAST } else { 0 } | if self.descending { DESCENDING } else { 0 };
        header[2..].copy_from_slice(&self.hash);
        header
    }

    pub(super) fn open(self, cursor: &[u8]) -> Result<Option<Edge>, Invalid> {
        match cursor.split_first_chunk::<HEADER>() {
            None if cursor.is_empty() => Ok(None),
            Some(([FORMAT, flags, hash @ ..], at)) if *hash == self.hash => {
                let edge = Edge { at: at.to_vec(), past: flags & PAST != 0 };
                Ok(Some(if (flags & DESCENDING != 0) == self.descending { edge } else { edge.inverted() }))
            }
            _ => refuse!(
                "the cursor is not from this query: its ancestor, kind, filters and order must stay the same"
            ),
        }
    }
}
