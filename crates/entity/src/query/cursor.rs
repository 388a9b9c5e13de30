//! Cursors. A cursor is an edge among positions, with a fingerprint of the group and the query that it came from.
//!
//! The fingerprint catches mistakes, and not forgeries. A forged cursor only names a place among results that
//! its holder may read anyway. That place must be a whole position, so a cursor that was cut short or
//! padded is refused. The plans do not rely on that, because they are exact for any bytes.

use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{KEY_PROPERTY, Query};
use crate::error::{refuse, require};
use crate::ordered::{Edge, Reader};
use crate::{Invalid, codec};

const FORMAT: u8 = 1;
const PAST: u8 = 1;
const DESCENDING: u8 = 2;
/// How many bytes of a cursor come before its position.
pub(super) const HEADER: usize = 10;

/// What ties a cursor to its query. A query and its exact reverse share a hash, so that a cursor can page
/// backwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QueryFingerprint {
    hash: [u8; 8],
    /// The direction of the first column.
    descending: bool,
}

impl QueryFingerprint {
    /// The fingerprint of a query's ancestor, kind, filters and order.
    pub(super) fn of(group: GroupId, query: &Query) -> QueryFingerprint {
        let descending = query.columns.first().is_some_and(|first| first.sort.descending);
        let order =
            query.columns.iter().map(|column| (&column.sort.property, column.sort.descending != descending));
        let order: SmallVec<[_; 4]> = order.collect();
        let essence =
            (FORMAT, group, &query.kind, &query.lineage, &query.clauses, &order[..], query.distinct);
        QueryFingerprint {
            hash: codec::with_encoded(&essence, xxhash_rust::xxh3::xxh3_64).to_le_bytes(),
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

    /// The edge that a cursor of `query` names, or `None` for an empty cursor.
    pub(super) fn open(self, query: &Query, cursor: &[u8]) -> Result<Option<Edge>, Invalid> {
        match cursor.split_first_chunk::<HEADER>() {
            None if cursor.is_empty() => Ok(None),
            Some(([FORMAT, flags, hash @ ..], at)) if *hash == self.hash => {
                let edge = Edge { at: at.into(), past: flags & PAST != 0 };
                let edge = if (flags & DESCENDING != 0) == self.descending { edge } else { edge.inverted() };
                require!(
                    flags & !(PAST | DESCENDING) == 0 && query.is_whole(&edge),
                    "the cursor is damaged: pass it on exactly as it was returned, or start the query again"
                );
                Ok(Some(edge))
            }
            _ => refuse!(
                "the cursor is not from this query: its ancestor, kind, filters and order must stay the same"
            ),
        }
    }
}

impl Query {
    /// Splits a position into its columns, as far as they are well formed, and returns what is left too.
    pub(super) fn split<'a>(&self, position: &'a [u8]) -> (Vec<&'a [u8]>, &'a [u8]) {
        let mut reader = Reader::new(position);
        let sorts = self.columns.iter().map(|column| &column.sort);
        let columns: Vec<_> =
            sorts.map_while(|sort| reader.column(sort.property == KEY_PROPERTY, sort.descending)).collect();
        let length = columns.iter().map(|column| column.len()).sum();
        (columns, &position[length..])
    }

    /// Whether the edge lies at an end of the order, at a whole position, or at the distinct part of one.
    pub(super) fn is_whole(&self, edge: &Edge) -> bool {
        let (columns, rest) = self.split(&edge.at);
        rest.is_empty() && [0, self.distinct, self.columns.len()].contains(&columns.len())
    }
}
