//! One batch of a query's results, as an encoded response.

use std::borrow::Cow;
use std::ops::ControlFlow;

use bytes::{Buf, Bytes};
use compact_str::CompactString;
use prost::Message;
use serde::{Deserialize, Serialize};

use super::cursor::{Continuation, HEADER, Past, QueryFingerprint};
use super::search::Hit;
use super::sequel::{Digest, Overlap};
use super::{Detail, Query, Search};
use crate::indexed::each_value;
use crate::mask::{Mask, masked};
use crate::message::wire;
use crate::meter::{Meter, cost};
use crate::ordered::{self, Edge};
use crate::pb::entity_result::ResultType;
use crate::pb::query_result_batch::MoreResultsType as More;
use crate::rows::continue_if;
use crate::short_bytes::ShortBytes;
use crate::stored::{self, Stored};
use crate::{Corrupt, Reply, pb, value};

/// The most results that one batch returns, and that it skips. Clients ask for the rest by themselves.
const MAX_RETURNED: usize = 1000;
/// The ndb client counts by skipping 10,000 at a time. That must leave a batch unfinished, so that the next continues it.
const MAX_SKIPPED: usize = 9_999;
/// A batch takes no more results once it is this long.
const FULL_BATCH: usize = 2 << 20;
/// After this many, batches that must each be current take all that fits in a reply, since each may wait for a write.
const SHORT_BATCHES: u8 = 4;
/// A batch that gets a result of this size makes room for all that it may take.
const LARGE_RESULT: usize = FULL_BATCH / 8;
/// More than a batch takes beside its results and the positions in its cursors.
const FRAMING: usize = 256;

/// The results are written after this many bytes, where their header is put once its length is known.
const HEADER_ROOM: usize = 8;

// The field of `RunQueryResponse`, and those of `QueryResultBatch`.
pub(super) const BATCH: u32 = 1;
const RESULT_TYPE: u32 = 1;
pub(super) const RESULTS: u32 = 2;
const SKIPPED_CURSOR: u32 = 3;
pub(super) const END_CURSOR: u32 = 4;
pub(super) const MORE_RESULTS: u32 = 5;
const SKIPPED: u32 = 6;
const SNAPSHOT_VERSION: u32 = 7;

/// A query, and which of its results to return in which form.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Listing {
    /// Which entities are results, and in which order.
    pub query: Query,
    /// Which part of each result is returned.
    pub(super) shape: Shape,
    /// What the query's cursors begin with.
    pub(super) fingerprint: QueryFingerprint,
    /// How many results are skipped.
    pub(super) offset: usize,
    /// The most results that are returned after those.
    pub(super) limit: Option<usize>,
    /// It is set if the query may be asking for the rest after an unfinished batch.
    pub continuation: Option<Continuation>,
    /// Its program can get the cursor of an unfinished batch, so nothing tells a request for the rest from a new query.
    pub(super) has_open_cursors: bool,
    /// A request for the rest could have an [unclear end](Listing::unclear_end), or be aborted by a write.
    /// So the batch takes all that fits.
    pub(super) may_lose_its_rest: bool,
    /// The [trailer](super::cursor::split_trailer) of a global query's cursor.
    pub(super) trailer: Vec<u8>,
    /// The encoded key of the group's root, if the query reads the group's history, whose keys are made of that.
    pub(super) root: Vec<u8>,
    /// What it is to say about itself.
    pub explain: Option<super::Explain>,
}

/// Which part of each result a query returns.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Shape {
    /// The entity, or those of its properties that a mask names.
    Whole(Option<Mask>),
    /// The key, and one value of each of these properties.
    Projected(Vec<CompactString>),
}

impl Shape {
    /// The names of the projected properties, if any.
    pub fn projected(&self) -> &[CompactString] {
        match self {
            Shape::Whole(_) => &[],
            Shape::Projected(names) => names,
        }
    }

    /// How much of each entity it takes. What is projected is matched too, and so need not be named.
    pub fn detail(&self) -> Detail<'static> {
        if let Shape::Whole(_) = self { Detail::Entities } else { Detail::Values(&[]) }
    }

    pub fn result_type(&self) -> ResultType {
        match self {
            Shape::Whole(_) => ResultType::Full,
            Shape::Projected(names) if names.is_empty() => ResultType::KeyOnly,
            Shape::Projected(_) => ResultType::Projection,
        }
    }
}

impl Listing {
    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.query.size()
            + self.root.len()
            + self.trailer.len()
            + self.continuation.as_ref().map_or(0, |rest| rest.past.start.at.len() + rest.end.at.len())
            + match &self.shape {
                Shape::Whole(mask) => mask.as_ref().map_or(0, Mask::size),
                Shape::Projected(names) => names.iter().map(CompactString::len).sum(),
            }
    }

    /// How many results it skips and returns at most.
    pub fn needs(&self) -> usize {
        self.offset.saturating_add(self.limit.unwrap_or(usize::MAX))
    }

    fn earlier_batches(&self) -> u8 {
        self.continuation.as_ref().map_or(0, |rest| rest.past.batches)
    }

    /// The most results that its batch skips and returns, and the bytes after which that takes no more.
    pub(super) fn batch_size(&self) -> (usize, usize) {
        let is_export = self.has_open_cursors && self.earlier_batches() >= SHORT_BATCHES;
        let (returned, full) = match self.explain {
            // A client shows only the last batch's figures.
            Some(_) => (Reply::MAX_BYTES, FULL_BATCH),
            None if self.may_lose_its_rest || is_export => (Reply::MAX_BYTES, Reply::MAX_BYTES),
            // Each batch of a group's history costs as much as all of it.
            None if self.query.history().is_some() => (Reply::MAX_BYTES, FULL_BATCH),
            None => (MAX_RETURNED, FULL_BATCH),
        };
        let most =
            self.needs().min(if self.offset > MAX_SKIPPED { MAX_SKIPPED } else { self.offset + returned });
        (most, full)
    }

    /// Returns a reply that holds an encoded `RunQueryResponse`, and the edge at which it stopped early, if it did.
    /// If the earlier batches have shown the state of an `earlier` version, the reply has its overlap with that state.
    pub(super) fn run<'a, S: Search<'a>>(
        &self,
        searcher: &mut S,
        version: u64,
        earlier: Option<u64>,
    ) -> Result<(Reply, Option<Edge>), S::Error> {
        let (most, full) = self.batch_size();
        let mut batch = Vec::with_capacity(128 + most.min(32) * 512);
        batch.extend_from_slice(&[0; HEADER_ROOM]);
        let (full, cursor_header) = (HEADER_ROOM + full, self.fingerprint.header(true));
        let mut edge = self.query.start.clone();
        let (mut seen, mut paused, mut is_full, meter) = (0, None, false, searcher.meter());
        let (start, mut digest) = match &self.continuation {
            Some(Continuation { past, .. }) => (&past.start, Digest::after(past.digest)),
            None => (&self.query.start, Digest::default()),
        };
        let (end, unclear_end) =
            (self.unclear_end().unwrap_or(&self.query.end), self.unclear_end().map(|end| end.under(&[])));
        let (mut overlapping, mut is_past_unclear_end) = (Digest::default(), false);
        // The reply to GQL holds its query too.
        let room = Reply::MAX_BYTES.saturating_sub(self.size());
        if most > 0 {
            // A full batch looks for one more result. If it were followed by an empty one, the Go client would give its
            // program this batch's cursor as the query's last, which programs keep, and which should be only a position.
            paused =
                searcher.batch(&self.query, self.shape.detail(), self.needs().min(most + 1), &mut |hit| {
                    if unclear_end.as_ref().is_some_and(|end| hit.position >= &end[..]) {
                        is_past_unclear_end = true;
                        return Ok(ControlFlow::Break(()));
                    }
                    if seen == most || batch.len() >= full {
                        is_full = true;
                        return Ok(ControlFlow::Break(()));
                    }
                    if seen >= self.offset {
                        let result = match self.shape {
                            Shape::Whole(None) => Cow::Borrowed(hit.row),
                            _ => self.result(&hit, meter)?,
                        };
                        // A position can be long, and the last one is sent twice.
                        let cursors = 2 * hit.identity.len()
                            + start.at.len()
                            + end.at.len()
                            + self.trailer.len()
                            + FRAMING;
                        if seen > 0 && batch.len() + result.len() + cursors > room {
                            is_full = true;
                            return Ok(ControlFlow::Break(()));
                        }
                        // Otherwise whatever follows a large result would have it copied again.
                        let is_one_of_few = result.len() > LARGE_RESULT && seen + 1 < most;
                        batch.reserve(
                            result.len() + cursors + if is_one_of_few { full - batch.len() } else { 0 },
                        );
                        put_result(&mut batch, &result, &cursor_header, hit.identity);
                    } else if seen + 1 == self.offset {
                        wire::put_bytes(&mut batch, SKIPPED_CURSOR, &[&cursor_header, hit.identity]);
                    }
                    seen += 1;
                    digest.add(&self.shape, &hit)?;
                    if earlier.is_some() {
                        overlapping.add(&self.shape, &hit)?;
                    }
                    edge.at.truncate(0);
                    edge.at.append(hit.identity);
                    edge.past = true;
                    Ok(continue_if(seen < self.needs()))
                })?;
        }
        if is_past_unclear_end {
            return Ok((Reply { is_past_unclear_end, ..Reply::default() }, Some(edge)));
        }
        let stopped = seen == self.needs() || is_full || paused.is_some();
        let edge = paused.unwrap_or(edge);
        let more = match stopped {
            true if seen == self.needs() => More::MoreResultsAfterLimit,
            true => More::NotFinished,
            // The ndb client counts by asking until it is told that there are no more results, so an empty batch says so.
            false if self.query.end != Edge::LAST && seen > 0 => More::MoreResultsAfterCursor,
            false => More::NoMoreResults,
        };
        let end_cursor = [&self.fingerprint.header(edge.past)[..], &edge.at];
        if seen < self.offset && (seen > 0 || more == More::NotFinished) {
            wire::put_bytes(&mut batch, SKIPPED_CURSOR, &end_cursor);
        }
        let mut note_at = None;
        if more == More::NotFinished {
            let limit = self.limit.map(|limit| (limit, seen.saturating_sub(self.offset)));
            let batches = self.earlier_batches().saturating_add(1);
            let past = Past { start: start.clone(), digest: digest.value(), batches };
            let version = earlier.unwrap_or(version);
            let rest = Continuation { note: Default::default(), version, limit, end: end.clone(), past };
            let mut cursor = self.fingerprint.unfinished(&edge, &rest);
            cursor.extend_from_slice(&self.trailer);
            wire::put_bytes(&mut batch, END_CURSOR, &[&cursor]);
            note_at = Some(batch.len() - cursor.len() + HEADER);
        } else if more == More::MoreResultsAfterCursor && seen <= self.offset {
            // The ndb client will ask once more as it counts, and must find nothing, whatever is written meanwhile.
            let Edge { at, past } = &self.query.end;
            wire::put_bytes(&mut batch, END_CURSOR, &[&self.fingerprint.header(*past), at]);
        } else {
            wire::put_bytes(&mut batch, END_CURSOR, &end_cursor);
        }
        wire::put_number(&mut batch, SKIPPED, seen.min(self.offset) as u64);
        wire::put_number(&mut batch, RESULT_TYPE, self.shape.result_type() as u64);
        wire::put_number(&mut batch, MORE_RESULTS, more as u64);
        // This comes last, so that a `CachedListing` can replace it.
        wire::put_number(&mut batch, SNAPSHOT_VERSION, version);
        let (length, body) = (batch.len(), into_response(batch));
        let unfinished = note_at.map(|offset| offset - (length - body.len()));
        let overlap = earlier.map(|_| {
            let end = if stopped { &edge } else { &self.query.end }.clone();
            Box::new(Overlap { end, digest: overlapping.value(), is_unfinished: unfinished.is_some() })
        });
        Ok((Reply { body, unfinished, overlap, ..Reply::default() }, stopped.then_some(edge)))
    }

    /// An encoded `EntityResult`, without its cursor.
    fn result<'a>(&self, hit: &Hit<'a>, meter: &Meter) -> Result<Cow<'a, [u8]>, Corrupt> {
        let entity = match &self.shape {
            Shape::Whole(mask) => return masked(mask.as_ref(), hit.row, meter),
            Shape::Projected(names) if names.is_empty() => {
                stored::key_only(Stored::parse(hit.row)?.encoded_key()?)
            }
            Shape::Projected(names) => {
                let mut entity = self.project(names, hit, meter)?;
                entity.properties.values_mut().for_each(value::as_projected);
                entity.encode_to_vec()
            }
        };
        let mut result = Vec::new();
        wire::put_bytes(&mut result, stored::ENTITY, &[&entity]);
        Ok(Cow::Owned(result))
    }

    /// Finds the entity's values that the position was made of. Some are missing if `meter` stops.
    pub(super) fn project(
        &self,
        names: &[CompactString],
        hit: &Hit,
        meter: &Meter,
    ) -> Result<pb::Entity, Corrupt> {
        const DAMAGED: Corrupt = Corrupt("a projected entity");
        let stored = Stored::parse(hit.row)?;
        let key = pb::Key::from(&stored.key()?);
        let for_names: usize = names.iter().map(|name| cost::VALUE + 8 * name.len()).sum();
        meter.note(16 * stored.encoded_key()?.len() + for_names);
        let mut sought = Vec::with_capacity(names.len());
        for (column, directed) in self.query.columns.iter().zip(self.query.split(hit.position).0) {
            if names.contains(&column.sort.property) {
                let mut encoded = ShortBytes::new();
                ordered::directed(&mut encoded, directed, column.sort.descending);
                sought.push((column.sort.property.as_str(), encoded));
            }
        }
        sought.sort_unstable();
        let names: Vec<&str> = sought.iter().map(|(name, _)| *name).collect();
        let mut entity = pb::Entity { key: Some(key), ..Default::default() };
        each_value(stored, &names, meter, &mut |found| {
            let (name, encoded) = &sought[found.place];
            if ordered::value(found.content).as_ref() == Some(encoded)
                && !entity.properties.contains_key(*name)
            {
                entity
                    .properties
                    .extend(pb::Value::decode(found.encoded).map(|value| (name.to_string(), value)));
            }
        })?;
        let is_whole = entity.properties.len() == sought.len() || meter.stopped().is_some();
        is_whole.then_some(entity).ok_or(DAMAGED)
    }
}

/// Adds an encoded `EntityResult` to a batch, with a cursor that has this header and this position.
#[inline]
fn put_result(batch: &mut Vec<u8>, result: &[u8], header: &[u8; HEADER], position: &[u8]) {
    let cursor = header.len() + position.len();
    wire::put_header(batch, RESULTS, result.len() + wire::delimited_size(stored::CURSOR, cursor));
    batch.extend_from_slice(result);
    wire::put_header(batch, stored::CURSOR, cursor);
    batch.extend_from_slice(header);
    batch.extend_from_slice(position);
}

/// Makes a `RunQueryResponse` of a batch that begins after [`HEADER_ROOM`], without moving the batch.
fn into_response(mut batch: Vec<u8>) -> Bytes {
    let end = batch.len();
    wire::put_header(&mut batch, BATCH, end - HEADER_ROOM);
    let start = HEADER_ROOM - (batch.len() - end);
    batch.copy_within(end.., start);
    batch.truncate(end);
    let mut response = Bytes::from(batch);
    response.advance(start);
    response
}
