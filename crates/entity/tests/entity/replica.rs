//! One replica of one group, which counts what it reads.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use prost::Message;
use quorate_entity::pb::query_result_batch::MoreResultsType;
use quorate_entity::{
    Catalog, Commit, Committed, Corrupt, Index, MemoryRows, Meter, Mutation, Outcome, Read, ReadSet, Reply,
    Rows, Unanswered, Visit, pb,
};
use quorate_protocol::{Effort, Entry, Slot, Txn, TxnId};

use crate::build::{key, scope};

pub const SECOND: u64 = 1_000_000;
pub const START: u64 = 1_800_000_000 * SECOND;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cost {
    pub gets: usize,
    pub scans: usize,
    pub scanned: usize,
    pub writes: usize,
}

#[derive(Clone, Default)]
pub struct Replica {
    pub rows: MemoryRows,
    pub catalog: Catalog,
    pub applied: Slot,
    /// The floor of its next entries.
    pub floor: u64,
    pub cost: Cell<Cost>,
    /// The hash of what each slot did.
    pub effects: Vec<u64>,
    pub window: KeptWindow,
}

/// A clone of a replica begins with an empty window, as one does that has restarted.
#[derive(Default)]
pub struct KeptWindow(Cell<quorate_entity::Window>);

impl Clone for KeptWindow {
    fn clone(&self) -> Self {
        KeptWindow::default()
    }
}

impl Rows for Replica {
    type Error = Corrupt;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Corrupt> {
        self.cost.update(|cost| Cost { gets: cost.gets + 1, ..cost });
        self.rows.get(key)
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<(), Corrupt> {
        self.cost.update(|cost| Cost { scans: cost.scans + 1, ..cost });
        self.rows.scan(range, reverse, &mut |key, value| {
            self.cost.update(|cost| Cost { scanned: cost.scanned + 1, ..cost });
            visit(key, value)
        })
    }
}

pub fn id(number: u64) -> TxnId {
    TxnId(u128::from(number).to_be_bytes())
}

pub fn txn_at(number: u64, stamp: u64, observed: ReadSet, mutations: Vec<pb::Mutation>) -> Txn {
    let mutations = mutations.into_iter().map(|mutation| Mutation::new(scope(), mutation, || 77).unwrap());
    Commit::new(id(number), stamp, stamp, observed, mutations.collect()).into_txn()
}

/// Transactions are numbered, and come a millisecond apart.
pub fn txn(number: u64, observed: ReadSet, mutations: Vec<pb::Mutation>) -> Txn {
    txn_at(number, START + number * 1000, observed, mutations)
}

pub fn lookup(paths: &[&str]) -> Read {
    Read::lookups(scope(), paths.iter().map(|path| key(path)).collect(), None).unwrap().remove(0).1
}

pub fn listing(query: &pb::Query) -> Read {
    Read::query(scope(), None, query.clone(), None).unwrap().1
}

impl Replica {
    pub fn with(indexes: &str) -> Replica {
        Replica { catalog: Catalog::from_yaml(indexes).unwrap(), ..Replica::default() }
    }

    /// Applies the transactions as one slot.
    pub fn apply(&mut self, txns: &[Txn]) -> Vec<Outcome> {
        self.try_apply(txns).into_iter().map(|outcome| outcome.expect("none is postponed")).collect()
    }

    /// The same, where some may be postponed. As a node does, it first tries to be quick.
    pub fn try_apply(&mut self, txns: &[Txn]) -> Vec<Option<Outcome>> {
        self.applied = self.applied.next();
        let entries = [Entry { txns: txns.into(), floor: self.floor, ..Entry::default() }];
        let mut window = self.window.0.take();
        let mut apply = |effort| {
            quorate_entity::apply(self, &self.catalog, self.applied, &entries, effort, &mut window).unwrap()
        };
        let applied = Some(apply(Effort::Quick)).filter(|quick| !quick.effects.is_empty());
        let applied = applied.unwrap_or_else(|| apply(Effort::Long));
        self.window.0.set(window);
        assert!(applied.is_intact(&self.rows).unwrap());
        self.cost.update(|cost| Cost { writes: cost.writes + applied.changes.len(), ..cost });
        self.store(applied.changes);
        self.effects.extend(applied.effects);
        applied
            .outcomes
            .iter()
            .map(|outcome| outcome.as_ref().map(|it| Outcome::decode(it).unwrap()))
            .collect()
    }

    pub fn commit(&mut self, observed: ReadSet, mutations: Vec<pb::Mutation>) -> Outcome {
        self.apply(&[txn(self.applied.0, observed, mutations)]).remove(0)
    }

    pub fn write(&mut self, mutations: impl IntoIterator<Item = pb::Mutation>) -> Committed {
        match self.commit(ReadSet::default(), mutations.into_iter().collect()) {
            Outcome::Committed(committed) => committed,
            refusal => panic!("{refusal:?}"),
        }
    }

    /// Takes one step, and says whether there was one to take.
    pub fn upkeep(&mut self, wanted: Option<&Index>) -> bool {
        let changes = quorate_entity::upkeep(&self.rows, &self.catalog, wanted).unwrap();
        changes.map(|changes| self.store(changes)).is_some()
    }

    /// A row that peers would refuse could never be transferred, so every test looks for one.
    fn store(&mut self, changes: quorate_entity::Changes) {
        for (key, value) in &changes {
            value.iter().for_each(|value| quorate_entity::validate_row(key, value).unwrap());
        }
        self.rows.write(changes);
    }

    pub fn read(&self, read: &Read) -> Reply {
        // A replica at another node takes the checksum of what it has decoded.
        let sent = postcard::to_stdvec(read).unwrap();
        assert!(postcard::to_stdvec(&postcard::from_bytes::<Read>(&sent).unwrap()).unwrap() == sent);
        // Every read of every test must come out the same twice. A copy of the rows leaves the costs as they are.
        let checked =
            quorate_entity::read_metered(&self.rows, self.applied, read, &Meter::allowing(u64::MAX));
        assert!(checked.unwrap().unwrap().is_sound(), "the two evaluations differ");
        quorate_entity::read(self, self.applied, read).unwrap()
    }

    pub fn metered(&self, read: &Read, meter: &Meter) -> Result<Reply, Unanswered> {
        let result = quorate_entity::read_metered(self, self.applied, read, meter).unwrap();
        result.inspect(|reply| assert!(reply.is_sound(), "the two evaluations differ"))
    }

    pub fn observe(&self, read: Read) -> ReadSet {
        self.read(&read.observing()).observed
    }

    pub fn lookup(&self, read: &Read) -> pb::LookupResponse {
        pb::LookupResponse::decode(self.read(read).body).unwrap()
    }

    pub fn entity(&self, path: &str) -> Option<pb::Entity> {
        self.lookup(&lookup(&[path])).found.pop()?.entity
    }

    pub fn batch(&self, query: &pb::Query) -> pb::QueryResultBatch {
        let body = self.read(&listing(query)).body;
        assert!(body.len() < 4 << 20);
        pb::RunQueryResponse::decode(body).unwrap().batch.unwrap()
    }

    /// Follows unfinished batches, as the official clients do.
    pub fn results(&self, query: &pb::Query) -> Vec<pb::EntityResult> {
        follow(query, |query| self.batch(query))
    }

    pub fn keys(&self, query: &pb::Query) -> Vec<String> {
        let results = self.results(query).into_iter();
        results.map(|result| quorate_entity::describe(&result.entity.unwrap().key.unwrap())).collect()
    }

    pub fn aggregate(&self, query: pb::AggregationQuery) -> Vec<pb::Value> {
        let body = self.read(&Read::aggregation(scope(), None, query).unwrap().1).body;
        let mut batch = pb::RunAggregationQueryResponse::decode(body).unwrap().batch.unwrap();
        batch.aggregation_results.remove(0).aggregate_properties.into_values().collect()
    }

    pub fn replicated(&self) -> Vec<(&[u8], &[u8])> {
        let rows = self.rows.0.iter();
        rows.filter_map(|(key, value)| Some((&key[..], quorate_entity::replicated_part(key, value)?)))
            .collect()
    }

    pub fn index_rows(&self) -> usize {
        self.rows.0.len() - self.replicated().len()
    }
}

/// A batch without the group's version, which every write changes. An unfinished one has it in its end cursor too.
pub fn without_version(mut batch: pb::QueryResultBatch) -> Vec<u8> {
    if batch.more_results() == MoreResultsType::NotFinished {
        batch.end_cursor.clear();
    }
    pb::QueryResultBatch { snapshot_version: 0, ..batch }.encode_to_vec()
}

/// The results of all of a query's batches.
pub fn follow(
    query: &pb::Query,
    mut next_batch: impl FnMut(&pb::Query) -> pb::QueryResultBatch,
) -> Vec<pb::EntityResult> {
    let (mut query, mut results) = (query.clone(), Vec::new());
    loop {
        let mut batch = next_batch(&query);
        query.offset -= batch.skipped_results;
        query.limit = query.limit.map(|limit| limit - batch.entity_results.len() as i32);
        results.append(&mut batch.entity_results);
        if batch.more_results() != MoreResultsType::NotFinished {
            return results;
        }
        query.start_cursor = batch.end_cursor;
    }
}
