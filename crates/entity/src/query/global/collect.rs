//! Collecting a node's part of the answer to a global query, from one group after another.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;
use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::metadata::Names;
use super::{Asked, GlobalQuery, IndexRange};
use crate::head::HeadSummary;
use crate::indexed::each_indexed;
use crate::ordered::Edge;
use crate::pb::entity_result::ResultType;
use crate::pb::value::ValueType;
use crate::query::aggregation::Total;
use crate::query::search::Hit;
use crate::query::{Figures, Order, Query, Search, Searcher};
use crate::rows::continue_if;
use crate::stored::{self, Stored};
use crate::value::plain;
use crate::{Corrupt, IndexRequest, Meter, Rows, codec, pb};

/// What a result takes beside its position and its row.
const RESULT_BYTES: usize = 96;

/// What some groups have of the answer to a global query.
#[derive(Default, Serialize, Deserialize)]
pub struct Part {
    /// Their first results, in order.
    pub(super) results: Vec<Found>,
    /// They may have further results after the last of those.
    pub(super) is_cut: bool,
    /// For an aggregation whose parts can be added up, in place of the results.
    pub(super) totals: Vec<Total>,
    /// For a query of metadata, in place of the results.
    pub(super) names: Names,
    /// What finding them has taken.
    pub(super) figures: Figures,
}

/// One result.
#[derive(Serialize, Deserialize)]
pub(super) struct Found {
    position: Bytes,
    identity: usize,
    row: Bytes,
    checksum: u64,
}

impl Found {
    fn new((position, identity): (Vec<u8>, usize), row: Bytes) -> Found {
        let checksum = xxh3_64_with_seed(&row, xxh3_64(&position));
        Found { position: position.into(), identity, row, checksum }
    }

    /// Whether it has not changed since it was made.
    pub fn is_sound(&self) -> bool {
        self.checksum == xxh3_64_with_seed(&self.row, xxh3_64(&self.position))
    }

    pub fn hit(&self) -> Hit<'_> {
        Hit {
            position: &self.position,
            identity: &self.position[..self.identity],
            key: [&[]; 2],
            row: &self.row,
        }
    }

    fn size(&self) -> usize {
        RESULT_BYTES + self.position.len() + self.row.len()
    }
}

impl Part {
    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.results.iter().map(Found::size).sum::<usize>() + self.names.size()
    }
}

/// What to do about the next entry of a [`GlobalIndex`](super::GlobalIndex).
pub enum Step {
    /// Its group is to be searched.
    Search,
    /// It is of no use, and neither are the others before this position.
    SkipTo(Vec<u8>),
    /// Neither it nor any later one is of use.
    Stop,
}

/// Makes a [`Part`]. Each group must be added once at most, in any order.
pub struct Collector<'a> {
    global: &'a GlobalQuery,
    query: Cow<'a, Query>,
    /// The first results so far, by their identities.
    best: BTreeMap<Bytes, Found>,
    capacity: usize,
    bytes: usize,
    room: usize,
    /// It has let a result go for want of room.
    is_cramped: bool,
    part: Part,
    steps: u64,
    /// No index has led to the groups.
    pub is_scanning: bool,
}

impl<'a> Collector<'a> {
    /// A collector whose results take about `room` bytes at most, unless it has only one.
    pub fn new(global: &'a GlobalQuery, room: usize) -> Collector<'a> {
        let (listing, mut query) = (global.listing(), Cow::Borrowed(global.query()));
        let capacity = match (&global.asked, &listing.continuation) {
            (Asked::Aggregation(_), _) => listing.needs(),
            (_, Some(rest)) if global.rereads => {
                query.to_mut().start = rest.past.start.clone();
                usize::MAX
            }
            _ => listing.needs().min(listing.batch_size().0 + 1),
        };
        Collector {
            global,
            query,
            best: BTreeMap::new(),
            capacity,
            bytes: 0,
            room,
            is_cramped: false,
            part: Part::default(),
            steps: 0,
            is_scanning: false,
        }
    }

    /// The query, from where its results are collected.
    pub(super) fn query(&self) -> (&GlobalQuery, &Query) {
        (self.global, &self.query)
    }

    /// Whether no further group can change the answer.
    pub fn is_done(&self) -> bool {
        match &self.global.asked {
            _ if self.global.metadata().is_some() => self.part.names.size() > self.room,
            Asked::Aggregation(aggregation) if aggregation.has_enough(&self.part.totals) => true,
            _ => self.capacity == 0,
        }
    }

    fn excludes(&self, position: &[u8]) -> bool {
        self.best.len() >= self.capacity
            && self.best.last_key_value().is_none_or(|(_, last)| position > &last.position[..])
    }

    /// The step for the columns of an entry in this range.
    pub fn step(&mut self, range: &IndexRange, columns: &[u8]) -> Step {
        let entry = &columns[range.fixed..];
        self.steps += 1;
        if self.is_done() || self.excludes(entry) {
            return Step::Stop;
        }
        if !range.excluded.is_empty() {
            let first = self.query.split(entry).0[0];
            if range.excluded.iter().any(|excluded| excluded[..] == *first) {
                return Step::SkipTo(Edge::past(first).under(&[]).to_vec());
            }
        }
        let distinct = self.query.distinct;
        if distinct > 0 && distinct <= self.query.key_column() {
            let identity = self.query.split(entry).0[..distinct].concat();
            if self.best.get(&identity[..]).is_some_and(|first| &first.position[..] < entry) {
                return Step::SkipTo(Edge::past(&identity).under(&[]).to_vec());
            }
        }
        Step::Search
    }

    /// Searches one state of a group, and returns what would have shortened that. If `meter` stops, the part is incomplete.
    pub fn add<R: Rows>(
        &mut self,
        group: GroupId,
        rows: &R,
        meter: &Meter,
    ) -> Result<Option<IndexRequest>, R::Error> {
        let global = self.global;
        if let Some(metadata) = global.metadata() {
            return self.part.names.add((metadata, self.room), global, group, rows, meter).map(|()| None);
        }
        let Some(root) = global.namespace.root_of(rows, group, global.stored_kind())? else {
            return Ok(None);
        };
        let (head, local) = (HeadSummary::load(rows)?, self.query.within(&root));
        let (mut searcher, listing) = (Searcher::new(rows, &head.indexes, meter), global.listing());
        let names = global.aggregated();
        let detail = match &global.asked {
            Asked::Aggregation(aggregation) if aggregation.is_additive() => {
                aggregation.add_group(&mut searcher, &local, &mut self.part.totals)?;
                self.part.figures.add(&searcher.figures, false);
                return Ok(searcher.wish);
            }
            Asked::Aggregation(aggregation) => aggregation.detail(&names),
            Asked::Listing(_) => listing.shape.detail(),
        };
        let mut taken = 0;
        searcher.each(&local, Order::Kept, detail, self.capacity, &mut |hit| {
            let place = local.position_beyond(&hit, &root);
            if self.excludes(&place.0) {
                return Ok(ControlFlow::Break(()));
            }
            let row = global.needed_of(&Hit { position: &place.0, ..hit }, meter)?;
            self.offer(Found::new(place, row));
            taken += 1;
            Ok(continue_if(taken < self.capacity))
        })?;
        self.part.figures.add(&searcher.figures, false);
        Ok(searcher.wish)
    }

    fn offer(&mut self, found: Found) {
        let identity = found.position.slice(..found.identity);
        if self.best.get(&identity).is_some_and(|rival| rival.position <= found.position) {
            return;
        }
        self.bytes += found.size();
        self.bytes -= self.best.insert(identity, found).map_or(0, |rival| rival.size());
        while self.best.len() > self.capacity || (self.bytes > self.room && self.best.len() > 1) {
            self.is_cramped |= self.best.len() <= self.capacity;
            self.bytes -= self.best.pop_last().map_or(0, |(_, last)| last.size());
            self.capacity = self.best.len();
        }
    }

    /// A hash of all that the groups so far give to the answer, unless that has outgrown the room.
    pub(super) fn fingerprint(self) -> Option<[u8; 16]> {
        let Part { totals, names, .. } = &self.part;
        // A group without results may have totals of zero, or none.
        let totals = if totals.iter().all(Total::is_empty) { &[][..] } else { totals };
        (!self.is_cramped && names.size() <= self.room)
            .then(|| codec::with_encoded(&(&self.best, totals, names), codec::strong_hash))
    }

    /// The part that the groups so far make.
    pub fn finish(mut self) -> Part {
        if self.global.listing().explain.is_some() {
            // An entry that names a group, and the row that it leads to there, count as one.
            self.part.figures.index_entries = self.part.figures.index_entries.max(self.steps);
            match self.index_ranges().filter(|_| !self.is_scanning) {
                Some(ranges) => {
                    ranges.iter().for_each(|it| self.part.figures.note_index(it.index.order(), false))
                }
                None => self.part.figures.note_scan(false),
            }
        }
        let is_cut = match self.global.metadata() {
            Some(_) => self.part.names.size() > self.room,
            None => self.best.len() >= self.capacity,
        };
        // Some of the names are of no use without the others.
        let names = if is_cut { Names::default() } else { self.part.names };
        Part { is_cut, names, results: self.best.into_values().collect(), ..self.part }
    }
}

impl GlobalQuery {
    /// As much of a result's row as the answer needs.
    fn needed_of(&self, hit: &Hit, meter: &Meter) -> Result<Bytes, Corrupt> {
        let (shape, mut names) = (&self.listing().shape, self.aggregated());
        let stored = || Stored::parse(hit.row);
        let (entity, version) = match (&self.asked, shape.result_type()) {
            (Asked::Listing(_), ResultType::KeyOnly) => (stored::key_only(stored()?.encoded_key()?), 0),
            (Asked::Listing(listing), ResultType::Projection) => {
                (listing.project(shape.projected(), hit, meter)?.encode_to_vec(), stored()?.version)
            }
            (Asked::Listing(_), _) => return Ok(Bytes::copy_from_slice(hit.row)),
            (Asked::Aggregation(_), _) if names.is_empty() => return Ok(Bytes::new()),
            (Asked::Aggregation(_), _) => {
                names.extend(shape.projected().iter().map(|name| name.as_str()));
                (with_only(stored()?, names, meter)?.encode_to_vec(), stored()?.version)
            }
        };
        Ok(Stored::encode(&entity, version, version))
    }

    /// The properties that it sums or averages.
    fn aggregated(&self) -> Vec<&str> {
        match &self.asked {
            Asked::Aggregation(aggregation) => aggregation.properties(),
            Asked::Listing(_) => Vec::new(),
        }
    }
}

/// An entity's key, and its indexed values of these properties.
fn with_only(stored: Stored, mut names: Vec<&str>, meter: &Meter) -> Result<pb::Entity, Corrupt> {
    names.sort_unstable();
    names.dedup();
    let mut arrays = vec![pb::ArrayValue::default(); names.len()];
    each_indexed(stored.entity, &names, meter, &mut |found| {
        arrays[found.place].values.extend(pb::Value::decode(found.encoded))
    })?;
    let values = arrays.into_iter().map(|array| plain(ValueType::ArrayValue(array)));
    let properties = names.into_iter().map(String::from).zip(values).collect();
    Ok(pb::Entity { key: Some(pb::Key::from(&stored.key()?)), properties })
}
