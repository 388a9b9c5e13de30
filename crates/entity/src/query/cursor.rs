//! Cursors. A cursor is an edge among positions, with a fingerprint of the group and the query that it came from.
//!
//! The fingerprint catches mistakes, and not forgeries. A forged cursor only names a place among results that
//! its holder may read anyway. That place must be a whole position, so a cursor that was cut short or
//! padded is refused. The plans do not rely on that, because they are exact for any bytes.
//!
//! The end cursor of a batch that says `NOT_FINISHED` also holds a [`Continuation`], between its header and its position.
//! The clients send that cursor back without telling their caller, who takes all the batches for one answer.
//! For a client that may get the rest of its request wrong, the port puts a [`Rest`] in front of all that.

use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{KEY_PROPERTY, Query};
use crate::error::{refuse, require};
use crate::ordered::{Edge, Reader};
use crate::{Invalid, codec};

const FORMAT: u8 = 1;
/// The first byte of a cursor that has a [`Rest`], its checksum, and then a cursor of [`FORMAT`].
const WITH_REST: u8 = 2;
const PAST: u8 = 1;
const DESCENDING: u8 = 2;
const UNFINISHED: u8 = 4;
/// How many bytes of a cursor come before its position.
pub(super) const HEADER: usize = 10;
/// No value that can be indexed is longer than this in a position. The longest is a key of 6 KiB, all of it escaped.
const MAX_COLUMN_BYTES: usize = 16 << 10;

const DAMAGED: &str =
    "the cursor is damaged: pass it on exactly as it was returned, or start the query again";

/// Room in a [`Continuation`] for whoever sends the reply, to say where the batch's snapshot is kept. A client can forge it.
pub type CursorNote = [u8; 24];

/// How a client's request for the next batch may differ from what the API intends. By default it only leaves out the end.
#[derive(Clone, Copy, Debug, Default)]
pub struct Habits {
    /// It sends the query's end with every request, so one without an end is a new query.
    pub repeats_the_end: bool,
    /// It may take none of a batch's results off its limit.
    pub may_hide_a_batch: bool,
    /// It never gives its program the cursor of an unfinished batch.
    pub hides_cursors: bool,
    /// It is a current read of one group outside a transaction, so as a new query it may not use the last batch's state.
    pub is_current: bool,
    /// Nobody has made sure that it keeps its offset and its read options from one batch to the next.
    pub is_unexamined: bool,
}

/// What the next batch of a query must know of the last one, beside its position.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Continuation {
    /// As [`Reply::write_note`](crate::Reply::write_note) left it, and otherwise all zeros.
    pub note: CursorNote,
    /// The version of the state that the last batch showed.
    pub version: u64,
    /// The last request's limit, and how many results its batch had.
    pub(super) limit: Option<(usize, usize)>,
    /// The query's end, which the Python client sends only with its first request.
    pub(super) end: Edge,
    /// What all the batches so far have gone over.
    pub(super) past: Past,
}

/// The results that a query's batches have skipped or returned. If a later state has the same ones before the cursor,
/// the query can go on in that state, and its caller has then seen nothing but that state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Past {
    /// Where the first batch began.
    pub start: Edge,
    /// A hash of the results, in their order. With 64 bits, two keys that collide could be found in minutes (bug 1060).
    pub digest: [u8; 16],
    /// How many batches there have been.
    pub batches: u8,
}

impl Continuation {
    /// Whether a request with this limit and this end may ask for the rest. Otherwise it is a new query, for which the
    /// cursor is only a position. The clients take the batch's results off their limit, except those that ndb believes to
    /// be deleted. A program that asks for its next page sends its full limit again.
    pub(super) fn is_continued_by(&self, limit: Option<usize>, end: &Edge, habits: Habits) -> bool {
        let has_the_end = *end == self.end || (*end == Edge::LAST && !habits.repeats_the_end);
        has_the_end
            && match (self.limit, limit) {
                (None, None) => true,
                (Some((last, results)), Some(next)) => {
                    let fewest = if habits.may_hide_a_batch { 0 } else { results.min(1) };
                    last.checked_sub(next).is_some_and(|taken_off| (fewest..=results).contains(&taken_off))
                }
                _ => false,
            }
    }

    /// A checksum of all but the note, which is filled in later.
    fn seal(&self) -> [u8; 4] {
        seal(&(self.version, self.limit, &self.end, &self.past))
    }
}

fn seal(sealed: &impl Serialize) -> [u8; 4] {
    (codec::with_encoded(sealed, xxhash_rust::xxh3::xxh3_64) as u32).to_le_bytes()
}

/// What the request for a query's next batch should be, beside its cursor. A client can forge it, and gains nothing that it could not ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rest {
    /// What is left of the limit.
    pub limit: Option<i32>,
    /// What is left of the offset.
    pub offset: i32,
    /// The offset that the client has sent for the last batch.
    pub sent_offset: i32,
    /// The transaction of the last batch. It is empty if there was none.
    pub transaction: Vec<u8>,
}

impl Rest {
    /// The cursor that has this, and otherwise means what `cursor` does.
    pub fn before(&self, cursor: &[u8]) -> Vec<u8> {
        codec::with_encoded(&(WITH_REST, self, seal(self)), |rest| [rest, cursor].concat())
    }

    /// Splits it off a cursor, if that has one.
    pub fn split(cursor: &[u8]) -> Result<(Option<Rest>, &[u8]), Invalid> {
        let [WITH_REST, sealed @ ..] = cursor else { return Ok((None, cursor)) };
        match postcard::take_from_bytes::<(Rest, [u8; 4])>(sealed) {
            Ok(((rest, sealed), inner @ [_, ..])) if sealed == seal(&rest) => Ok((Some(rest), inner)),
            _ => refuse!("{DAMAGED}"),
        }
    }
}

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
        QueryFingerprint { hash: codec::with_encoded(&essence, codec::strong_hash), descending }
    }

    /// What comes before the position in a cursor.
    pub(super) fn header(self, past: bool) -> [u8; HEADER] {
        let mut header = [FORMAT; HEADER];
        header[1] = if past { PAST } else { 0 } | if self.descending { DESCENDING } else { 0 };
        header[2..].copy_from_slice(&self.hash);
        header
    }

    /// The end cursor of an unfinished batch. Its note comes right after the header.
    pub(super) fn unfinished(self, edge: &Edge, continuation: &Continuation) -> Vec<u8> {
        let mut header = self.header(edge.past);
        header[1] |= UNFINISHED;
        codec::with_encoded(&(continuation, continuation.seal()), |sealed| {
            [&header, sealed, &edge.at].concat()
        })
    }

    /// The edge that a cursor of `query` names, or `None` for an empty cursor. The cursor's continuation comes with it,
    /// if it has one, and the query has not been reversed.
    pub(super) fn open(
        self,
        query: &Query,
        cursor: &[u8],
    ) -> Result<Option<(Edge, Option<Continuation>)>, Invalid> {
        match cursor.split_first_chunk::<HEADER>() {
            None if cursor.is_empty() => Ok(None),
            Some(([FORMAT, flags, hash @ ..], mut at)) if *hash == self.hash => {
                require!(flags & !(PAST | DESCENDING | UNFINISHED) == 0, "{DAMAGED}");
                let mut continuation = None;
                if flags & UNFINISHED != 0 {
                    let Ok(((found, seal), rest)) = postcard::take_from_bytes::<(Continuation, [u8; 4])>(at)
                    else {
                        refuse!("{DAMAGED}")
                    };
                    require!(seal == found.seal(), "{DAMAGED}");
                    (continuation, at) = (Some(found), rest);
                }
                let mut edge = Edge { at: at.into(), past: flags & PAST != 0 };
                if (flags & DESCENDING != 0) != self.descending {
                    (edge, continuation) = (edge.inverted(), None);
                }
                let is_possible = |edge: &Edge| {
                    query.is_whole(edge)
                        && query.split(&edge.at).0.iter().all(|column| column.len() <= MAX_COLUMN_BYTES)
                };
                let others = continuation.iter().flat_map(|it| [&it.past.start, &it.end]);
                require!(others.chain([&edge]).all(is_possible), "{DAMAGED}");
                Ok(Some((edge, continuation)))
            }
            _ => refuse!(
                "the cursor is not from this query: its ancestor, kind, filters and order must stay the same"
            ),
        }
    }
}

/// Splits the *trailer* off a global query's cursor. Only that of an unfinished batch has one, and ends with its length.
pub(super) fn split_trailer(cursor: &[u8]) -> Result<(&[u8], &[u8]), Invalid> {
    let [FORMAT, flags, ..] = cursor else { return Ok((cursor, &[])) };
    if flags & UNFINISHED == 0 {
        return Ok((cursor, &[]));
    }
    let split = cursor.split_last_chunk().and_then(|(rest, length)| {
        rest.split_at_checked(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?)
    });
    match split {
        Some(split @ ([_, ..], _)) => Ok(split),
        _ => refuse!("{DAMAGED}"),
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
