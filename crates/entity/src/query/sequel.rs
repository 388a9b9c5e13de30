//! How a later batch of a query is tied to the earlier ones.
//!
//! Some clients give their programs the cursor of an unfinished batch. A new query from that cursor can be, byte for
//! byte, the request for the next batch. The new query must see the present state, and the old one must not mix two
//! states, so such a request is read in the present state and then compared with the earlier one.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::cursor::Habits;
use super::listing::Shape;
use super::search::Hit;
use super::{Listing, Order, Query, Search};
use crate::ordered::Edge;
use crate::pb::entity_result::ResultType;
use crate::short_bytes::ShortBytes;
use crate::stored::Stored;
use crate::{Corrupt, Reply, codec};

/// What a batch must have in common with the earlier batches of its query.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sequel {
    /// Nothing is checked.
    Unchecked,
    /// The earlier batches must be true of the state that is read.
    InOneState,
    /// Nothing is checked yet. If the state is not that of the earlier batches, the reply has an [`Overlap`].
    ToCompare,
    /// The state of the earlier batches only says whether it has this overlap. Any other is read as for `InOneState`.
    Confirming(Box<Overlap>),
}

/// The results of a batch that the state of the earlier batches must have too.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Overlap {
    /// Where the batch has ended.
    pub(super) end: Edge,
    /// A hash of those results, in their order.
    pub(super) digest: [u8; 16],
    /// More batches will follow.
    pub(crate) is_unfinished: bool,
}

/// A hash of results, in their order. Most batches are short and have no sequel, so the hashing waits until it is needed.
#[derive(Default)]
pub(super) struct Digest {
    value: [u8; 16],
    waiting: SmallVec<[Trace; 24]>,
}

/// A result's position, and the version and a hash of what it shows of its entity.
type Trace = (ShortBytes, Option<(u64, u64)>);

impl Digest {
    /// The digest that goes on from one with this value.
    pub fn after(value: [u8; 16]) -> Digest {
        Digest { value, waiting: SmallVec::new() }
    }

    /// Adds one result. A query for keys alone shows nothing of the row, and a projection may have only an excerpt.
    /// A quick hash will do for the row, because every write changes its version.
    pub fn add(&mut self, shape: &Shape, hit: &Hit) -> Result<(), Corrupt> {
        let row = match shape.result_type() {
            ResultType::KeyOnly => None,
            ResultType::Projection => Some((Stored::parse(hit.row)?.version, 0)),
            _ => Some((Stored::parse(hit.row)?.version, xxh3_64(hit.row))),
        };
        self.waiting.push((hit.position.into(), row));
        if self.waiting.len() == self.waiting.inline_size() || hit.position.len() > 1024 {
            self.value();
        }
        Ok(())
    }

    /// The hash of all results so far.
    pub fn value(&mut self) -> [u8; 16] {
        for (position, row) in self.waiting.drain(..) {
            self.value = codec::with_encoded(&(self.value, &position[..], row), codec::strong_hash);
        }
        self.value
    }
}

impl Listing {
    /// Decides whether the query continues another. It never takes that one's end, since the cursor may be another program's. An
    /// aggregation continues nothing.
    pub fn continued(mut self, habits: Habits) -> Listing {
        self.continuation.take_if(|rest| !rest.is_continued_by(self.limit, &self.query.end, habits));
        let is_open = !habits.hides_cursors;
        self.has_open_cursors = is_open;
        if let Some(rest) = self.continuation.as_mut().filter(|rest| rest.end == self.query.end) {
            rest.end = Edge::LAST;
        }
        let may_lose_its_end = !habits.repeats_the_end && self.query.end != Edge::LAST;
        self.may_lose_its_rest = is_open && (may_lose_its_end || habits.is_current);
        self
    }

    /// Whether the request may be a new query, although it looks like the rest of an earlier one.
    pub fn may_be_new(&self) -> bool {
        self.continuation.is_some() && self.has_open_cursors
    }

    /// See [`Read::common_cursor`](crate::Read::common_cursor).
    pub fn common_cursor(&self, first: &[u8], second: &[u8]) -> Option<Vec<u8>> {
        let open = |cursor| self.fingerprint.open(&self.query, cursor).ok().flatten();
        let (edge, Some(rest)) = open(first)? else { return Some(second.to_vec()) };
        let nearer = std::cmp::min_by_key(edge, open(second)?.0, |edge| edge.under(&[]));
        Some(self.fingerprint.unfinished(&nearer, &rest))
    }

    /// The end of the earlier query, if the request has none, and may or may not continue that query.
    pub(super) fn unclear_end(&self) -> Option<&Edge> {
        self.continuation.as_ref().map(|rest| &rest.end).filter(|end| **end != Edge::LAST)
    }

    /// Answers from the state that has this `version`. Returns the edge at which it stopped early too, if it did.
    pub fn answer<'a, S: Search<'a>>(
        &self,
        searcher: &mut S,
        version: u64,
        sequel: &Sequel,
    ) -> Result<(Reply, Option<Edge>), S::Error> {
        let Some(rest) = &self.continuation else { return self.run(searcher, version, None) };
        let (start, other_state) = (&self.query.start, Reply { is_other_state: true, ..Reply::default() });
        match sequel {
            Sequel::Confirming(overlap) if rest.version == version => {
                let is_true = self.digest_between(searcher, start, &overlap.end)? == overlap.digest;
                let confirmation = Reply { overlap: Some(overlap.clone()), ..Reply::default() };
                Ok((if is_true { confirmation } else { other_state }, None))
            }
            Sequel::ToCompare if rest.version != version => self.run(searcher, version, Some(rest.version)),
            Sequel::InOneState | Sequel::Confirming(_)
                if rest.version != version
                    && self.digest_between(searcher, &rest.past.start, start)? != rest.past.digest =>
            {
                Ok((other_state, None))
            }
            _ => self.run(searcher, version, None),
        }
    }

    /// A hash of the results between two edges.
    fn digest_between<'a, S: Search<'a>>(
        &self,
        searcher: &mut S,
        start: &Edge,
        end: &Edge,
    ) -> Result<[u8; 16], S::Error> {
        self.digest_of(searcher, &Query { start: start.clone(), end: end.clone(), ..self.query.clone() })
    }

    /// A hash of a query's results in this listing's shape. It is all zeros if there are none.
    pub(super) fn digest_of<'a, S: Search<'a>>(
        &self,
        searcher: &mut S,
        query: &Query,
    ) -> Result<[u8; 16], S::Error> {
        let mut digest = Digest::default();
        searcher.each(query, Order::Kept, self.shape.detail(), usize::MAX, &mut |hit| {
            digest.add(&self.shape, &hit)?;
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(digest.value())
    }
}
