//! Answering a query from its last reply and the entities that have changed since. See `journal/speed/patching-a-listing.md`.

use std::ops::ControlFlow;

use super::cursor::HEADER;
use super::listing::{BATCH, END_CURSOR, MORE_RESULTS, RESULTS, Shape};
use super::merged::Merged;
use super::search::Hit;
use super::{Detail, Listing, Order, Search, Searcher};
use crate::message::wire;
use crate::pb::query_result_batch::MoreResultsType as More;
use crate::short_bytes::ShortBytes;
use crate::stored::{self, Stored};
use crate::{Changes, MemoryRows, Meter, Reply, layout};

impl Listing {
    /// Whether its reply has the rows of the first results as they are stored, each at a position of its own.
    pub fn shows_its_rows(&self) -> bool {
        self.shape == Shape::Whole(None) && self.offset == 0 && self.query.distinct == 0
    }

    /// The reply to such a query at this `version`, from its `old` one and all `changes` to entities since. Only those are matched.
    /// It is `None` if an entity that the old reply left out may have become a result.
    pub fn patch(&self, old: &[u8], changes: &Changes, version: u64, meter: &Meter) -> Option<Reply> {
        let present = changes.iter().filter_map(|(key, row)| Some((key.clone(), row.clone()?)));
        let (present, mut found) = (MemoryRows(present.collect()), Vec::new());
        let mut keep = |hit: Hit| {
            found.push((ShortBytes::from(hit.position), hit.row.to_vec()));
            Ok(ControlFlow::Continue(()))
        };
        Searcher::new(&present, &[], meter)
            .each(&self.query, Order::Kept, Detail::Entities, usize::MAX, &mut keep)
            .ok()?;
        let mut results = Vec::with_capacity(found.len() + self.needs().min(32));
        for result in wire::delimited(old, BATCH).flat_map(|batch| wire::delimited(batch, RESULTS)) {
            let cursor = wire::delimited(result, stored::CURSOR).next()?;
            let row = result
                .get(..result.len().checked_sub(wire::delimited_size(stored::CURSOR, cursor.len()))?)?;
            if !changes.contains_key(&layout::entity_row(&Stored::parse(row).ok()?.key().ok()?)[..]) {
                results.push(hit_at(cursor.get(HEADER..)?, row));
            }
        }
        results.extend(found.iter().map(|(position, row)| hit_at(position, row)));
        let (reply, _) = self.run(&mut Merged::new(results, None, meter), version, None).ok()?;
        // Every other entity lies beyond where the old reply stopped, so the new one must stop no later.
        let is_complete = stop_in(old).is_none_or(|old| stop_in(&reply.body).is_some_and(|new| new <= old));
        (is_complete && meter.stopped().is_none() && reply.unfinished.is_none()).then_some(reply)
    }
}

/// A listing has no use for a hit's key.
fn hit_at<'a>(position: &'a [u8], row: &'a [u8]) -> Hit<'a> {
    Hit { position, identity: position, key: [&[]; 2], row }
}

/// If a finished reply has stopped at the query's limit, its end cursor. Those of one query sort as their positions do.
fn stop_in(body: &[u8]) -> Option<&[u8]> {
    let batch = wire::delimited(body, BATCH).next()?;
    let at_limit = More::MoreResultsAfterLimit as u64;
    wire::fields(batch)
        .any(|field| matches!(field, (MORE_RESULTS, wire::Field::Number(more)) if more == at_limit))
        .then(|| wire::delimited(batch, END_CURSOR).next().unwrap_or_default())
}
