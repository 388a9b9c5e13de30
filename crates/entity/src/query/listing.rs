//! One batch of a query's results, as an encoded response.

use std::borrow::Cow;

use prost::Message;
use serde::{Deserialize, Serialize};

use super::cursor::Seal;
use super::search::Hit;
use super::{Query, Searcher};
use crate::indexed::each_indexed;
use crate::mask::{Mask, masked};
use crate::meter::{Meter, cost};
use crate::ordered::{self, Edge};
use crate::pb::entity_result::ResultType;
use crate::pb::query_result_batch::MoreResultsType as More;
use crate::read::FULL_REPLY;
use crate::rows::go_on;
use crate::stored::{self, Stored};
use crate::{Corrupt, Rows, pb, wire};

/// What one batch returns and skips at most. Clients ask for the rest by themselves.
const MAX_RETURNED: usize = 1000;
const MAX_SKIPPED: usize = 10_000;

// The field of `RunQueryResponse`, and those of `QueryResultBatch`.
const BATCH: u32 = 1;
const RESULT_TYPE: u32 = 1;
const RESULTS: u32 = 2;
const SKIPPED_CURSOR: u32 = 3;
const END_CURSOR: u32 = 4;
const MORE_RESULTS: u32 = 5;
const SKIPPED: u32 = 6;
const SNAPSHOT_VERSION: u32 = 7;

/// A query, and which of its results to return in which form.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub query: Query,
    pub(super) shape: Shape,
    pub(super) seal: Seal,
    pub(super) offset: usize,
    pub(super) limit: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Shape {
    Whole(Option<Mask>),
    /// The key, and one value of each of these properties.
    Projected(Vec<String>),
}

impl Shape {
    pub fn projected(&self) -> &[String] {
        match self {
            Shape::Whole(_) => &[],
            Shape::Projected(names) => names,
        }
    }

    fn result_type(&self) -> ResultType {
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
            + match &self.shape {
                Shape::Whole(mask) => mask.as_ref().map_or(0, Mask::size),
                Shape::Projected(names) => names.iter().map(String::len).sum(),
            }
    }

    /// How many results it skips and returns at most.
    pub fn needs(&self) -> usize {
        self.offset.saturating_add(self.limit.unwrap_or(usize::MAX))
    }

    /// Returns an encoded `RunQueryResponse`, and the edge at which it stopped early, if it did.
    pub fn run<R: Rows>(
        &self,
        searcher: &mut Searcher<R>,
        version: u64,
    ) -> Result<(Vec<u8>, Option<Edge>), R::Error> {
        let most = self.needs().min(if self.offset > MAX_SKIPPED {
            MAX_SKIPPED
        } else {
            self.offset + MAX_RETURNED
        });
        let mut batch = Vec::with_capacity(most.min(32) * 512);
        let mut cursor = Vec::new();
        let mut edge = self.query.start.clone();
        let (mut seen, mut paused, meter) = (0, None, searcher.meter);
        if most > 0 {
            paused = searcher.batch(&self.query, most, &mut |hit| {
                seen += 1;
                hit.identity.clone_into(&mut edge.at);
                edge.past = true;
                if seen > self.offset {
                    cursor.clear();
                    wire::put_bytes(&mut cursor, stored::CURSOR, &[&self.seal.header(true), hit.identity]);
                    wire::put_bytes(&mut batch, RESULTS, &[&self.result(&hit, meter)?, &cursor]);
                } else if seen == self.offset {
                    wire::put_bytes(&mut batch, SKIPPED_CURSOR, &[&self.seal.header(true), hit.identity]);
                }
                Ok(go_on(seen < most && batch.len() < FULL_REPLY))
            })?;
        }
        let stopped = seen == most || batch.len() >= FULL_REPLY || paused.is_some();
        let edge = paused.unwrap_or(edge);
        let more = match stopped {
            true if seen == self.needs() => More::MoreResultsAfterLimit,
            true => More::NotFinished,
            false if self.query.end != Edge::LAST => More::MoreResultsAfterCursor,
            false => More::NoMoreResults,
        };
        let end_cursor = [&self.seal.header(edge.past)[..], &edge.at];
        if seen < self.offset && (seen > 0 || more == More::NotFinished) {
            wire::put_bytes(&mut batch, SKIPPED_CURSOR, &end_cursor);
        }
        wire::put_bytes(&mut batch, END_CURSOR, &end_cursor);
        wire::put_number(&mut batch, SKIPPED, seen.min(self.offset) as u64);
        wire::put_number(&mut batch, RESULT_TYPE, self.shape.result_type() as u64);
        wire::put_number(&mut batch, MORE_RESULTS, more as u64);
        wire::put_number(&mut batch, SNAPSHOT_VERSION, version);
        let mut response = Vec::new();
        wire::put_bytes(&mut response, BATCH, &[&batch]);
        Ok((response, stopped.then_some(edge)))
    }

    /// An encoded `EntityResult`, without its cursor.
    fn result<'a>(&self, hit: &Hit<'a>, meter: &Meter) -> Result<Cow<'a, [u8]>, Corrupt> {
        let entity = match &self.shape {
            Shape::Whole(mask) => return masked(mask.as_ref(), hit.row, meter),
            Shape::Projected(names) if names.is_empty() => stored::key_only(Stored::parse(hit.row)?.key()?),
            Shape::Projected(names) => self.project(names, hit, meter)?.encode_to_vec(),
        };
        let mut result = Vec::new();
        wire::put_bytes(&mut result, stored::ENTITY, &[&entity]);
        Ok(Cow::Owned(result))
    }

    /// Finds the entity's values that the position was made of. Some are missing if `meter` stops.
    fn project(&self, names: &[String], hit: &Hit, meter: &Meter) -> Result<pb::Entity, Corrupt> {
        const DAMAGED: Corrupt = Corrupt("a projected entity");
        let stored = Stored::parse(hit.row)?;
        let key = pb::Key::decode(stored.key()?).map_err(|_| DAMAGED)?;
        let for_names: usize = names.iter().map(|name| cost::VALUE + 8 * name.len()).sum();
        meter.note(16 * stored.key()?.len() + for_names);
        let mut sought = Vec::with_capacity(names.len());
        for (column, directed) in self.query.columns.iter().zip(self.query.split(hit.position).0) {
            if names.contains(&column.sort.property) {
                let mut encoded = Vec::new();
                ordered::directed(&mut encoded, directed, column.sort.descending);
                sought.push((column.sort.property.as_str(), encoded));
            }
        }
        sought.sort_unstable();
        let names: Vec<&str> = sought.iter().map(|(name, _)| *name).collect();
        let mut entity = pb::Entity { key: Some(key), ..Default::default() };
        each_indexed(stored.entity, &names, meter, &mut |place, value| {
            let (name, encoded) = &sought[place];
            if value.value_type.as_ref().and_then(ordered::value).as_ref() == Some(encoded)
                && !entity.properties.contains_key(*name)
            {
                entity.properties.insert(name.to_string(), value.clone());
            }
        })?;
        let is_whole = entity.properties.len() == sought.len() || meter.stopped().is_some();
        is_whole.then_some(entity).ok_or(DAMAGED)
    }
}
