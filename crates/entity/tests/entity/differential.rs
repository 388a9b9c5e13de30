//! Random queries over random data: the engine, with any indexes, against the naive evaluator.
//!
//! `QUORATE_SEEDS=500` runs more seeds than the default.

use std::collections::BTreeMap;

use fastrand::Rng;
use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Observed, Outcome, describe, pb};

use crate::build::{aggregation, delete, int, mutation};
use crate::replica::{Replica, listing, txn};
use crate::{generate, naive};

/// One group on three replicas: with no index, born with many, and for ever changing its indexes.
struct World {
    rng: Rng,
    entities: BTreeMap<String, pb::Entity>,
    replicas: [Replica; 3],
    txns: u64,
}

/// Shows that the runs reach what they are meant to test.
#[derive(Debug, Default)]
struct Reached {
    queries: usize,
    with_results: usize,
    sped_up: usize,
    half_built: usize,
    aborted: usize,
    committed: usize,
}

impl World {
    fn new(seed: u64) -> World {
        let mut rng = Rng::with_seed(seed);
        let indexed = Replica { catalog: generate::catalog(&mut rng), ..Replica::default() };
        let replicas = [Replica::default(), indexed, Replica::default()];
        let mut world = World { rng, entities: BTreeMap::new(), replicas, txns: 0 };
        // The larger group takes several steps to index.
        let writes = world.writes(if seed.is_multiple_of(2) { 900 } else { 60 });
        world.apply(vec![(Observed::default(), writes)]);
        world
    }

    fn writes(&mut self, count: usize) -> Vec<pb::Mutation> {
        let one = |_| {
            let entity = generate::entity(&mut self.rng);
            let name = describe(entity.key.as_ref().unwrap());
            if self.rng.u8(..5) == 0 {
                self.entities.remove(&name);
                return delete(&name);
            }
            self.entities.insert(name, entity.clone());
            mutation(Operation::Upsert(entity))
        };
        (0..count).map(one).collect()
    }

    /// Applies the transactions as one slot. All replicas must agree on their outcomes.
    fn apply(&mut self, work: Vec<(Observed, Vec<pb::Mutation>)>) -> Vec<Outcome> {
        let numbered = work.into_iter().zip(self.txns..);
        let txns: Vec<_> =
            numbered.map(|((observed, writes), number)| txn(number, observed, writes)).collect();
        self.txns += txns.len() as u64;
        let outcomes = self.replicas.each_mut().map(|replica| replica.apply(&txns));
        assert!(outcomes.iter().all(|theirs| *theirs == outcomes[0]), "{outcomes:?}");
        outcomes.into_iter().next().unwrap()
    }

    /// Says whether the changing replica is left in the middle of building or dropping.
    fn churn(&mut self, query: &pb::Query) -> bool {
        let changing = &mut self.replicas[2];
        if self.rng.u8(..100) == 0 {
            changing.catalog = generate::catalog(&mut self.rng);
        }
        let wanted = changing.read(&listing(query)).wanted();
        changing.upkeep(wanted.as_ref()) && changing.upkeep(None)
    }

    fn expected(&self, query: &pb::Query) -> Vec<pb::Entity> {
        naive::evaluate(self.entities.values(), query, false).into_iter().map(|(_, shown)| shown).collect()
    }

    /// Returns how many rows each replica scanned.
    fn check_results(&self, query: &pb::Query, all: &[pb::Entity]) -> [usize; 3] {
        self.replicas.each_ref().map(|replica| {
            replica.cost.take();
            assert_same(query, &replica.results(query), window(query, all));
            replica.cost.take().scanned
        })
    }

    /// A cursor from one replica works on another, as a start and as an end.
    fn check_cursors(&mut self, query: &pb::Query, all: &[pb::Entity]) {
        let unbounded = pb::Query { offset: 0, limit: None, ..query.clone() };
        let results = self.replicas[1].results(&unbounded);
        assert_same(query, &results, all);
        if all.is_empty() {
            return;
        }
        let (from, to) = (self.rng.usize(..all.len()), self.rng.usize(..all.len()));
        let (start_cursor, end_cursor) = (results[from].cursor.clone(), results[to].cursor.clone());
        let between = pb::Query { start_cursor, end_cursor, ..query.clone() };
        self.check_results(&between, all.get(from + 1..=to).unwrap_or_default());
    }

    fn check_aggregation(&self, query: &pb::Query) {
        let all = naive::evaluate(self.entities.values(), query, true);
        let found = window(query, &all);
        let values: Vec<_> = found.iter().flat_map(|(entity, _)| naive::values(entity, "a")).collect();
        let whole = |value: &ValueType| {
            if let ValueType::IntegerValue(number) = value { Some(i128::from(*number)) } else { None }
        };
        let exact = !values.iter().any(|value| matches!(value, ValueType::DoubleValue(_)));
        let sum = i64::try_from(values.iter().filter_map(whole).sum::<i128>()).ok().filter(|_| exact);
        for replica in &self.replicas {
            let totals = replica.aggregate(aggregation(query.clone(), "a"));
            assert_eq!(totals[0], int(found.len() as i64), "{query:?}");
            match sum {
                Some(sum) => assert_eq!(totals[1], int(sum), "{query:?}"),
                None => assert!(matches!(totals[1].value_type, Some(ValueType::DoubleValue(_)))),
            }
        }
    }

    /// A transaction that ran the query must abort if its results change, and must not if no
    /// entity that passes its filter is written. Returns whether it aborted.
    fn check_conflict(&mut self, query: &pb::Query) -> bool {
        let observed = self.replicas[self.rng.usize(..3)].observe(listing(query));
        let before = self.replicas[0].batch(query);
        let mut touched = self.entities.clone();
        let count = self.rng.usize(1..12);
        let writes = self.writes(count);
        let written = |name: &String| {
            writes.iter().any(|write| match write.operation.as_ref().unwrap() {
                Operation::Upsert(pb::Entity { key: Some(key), .. }) | Operation::Delete(key) => {
                    describe(key) == *name
                }
                _ => false,
            })
        };
        touched.retain(|name, _| written(name));
        let now = self.entities.iter().filter(|(name, _)| written(name)).map(|(_, entity)| entity);
        let overlaps = !naive::evaluate(touched.values().chain(now), query, true).is_empty();

        let outcomes = self.apply(vec![(Observed::default(), writes), (observed, Vec::new())]);
        let aborted = matches!(outcomes[1], Outcome::Aborted { .. });
        let after = pb::QueryResultBatch {
            snapshot_version: before.snapshot_version,
            ..self.replicas[0].batch(query)
        };
        let changed = prost::Message::encode_to_vec(&before) != prost::Message::encode_to_vec(&after);
        assert!(aborted || !changed, "a change got through: {query:?}");
        assert!(overlaps || !aborted, "aborted for nothing: {query:?}");
        aborted
    }
}

fn window<'a, T>(query: &pb::Query, all: &'a [T]) -> &'a [T] {
    let rest = all.get(query.offset as usize..).unwrap_or_default();
    &rest[..query.limit.map_or(usize::MAX, |limit| limit as usize).min(rest.len())]
}

fn assert_same(query: &pb::Query, results: &[pb::EntityResult], expected: &[pb::Entity]) {
    let found: Vec<_> = results.iter().map(|result| result.entity.as_ref().unwrap()).collect();
    let keys = |entities: &[&pb::Entity]| {
        entities.iter().map(|one| describe(one.key.as_ref().unwrap())).collect::<Vec<_>>()
    };
    assert_eq!(keys(&found), keys(&expected.iter().collect::<Vec<_>>()), "{query:?}");
    for (found, expected) in found.iter().zip(expected) {
        assert!(
            naive::same(found, expected, !query.projection.is_empty()),
            "{found:?} is not {expected:?}: {query:?}"
        );
    }
}

#[test]
fn random_queries_match_the_naive_evaluator_with_any_indexes() {
    let seeds = std::env::var("QUORATE_SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    let mut reached = Reached::default();
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = World::new(seed);
        for _ in 0..300 {
            let query = generate::query(&mut world.rng);
            reached.half_built += usize::from(world.churn(&query));
            let all = world.expected(&query);
            let [plain, indexed, _] = world.check_results(&query, &all);
            world.check_cursors(&query, &all);
            world.check_aggregation(&query);
            *if world.check_conflict(&query) { &mut reached.aborted } else { &mut reached.committed } += 1;
            reached.queries += 1;
            reached.with_results += usize::from(!all.is_empty());
            reached.sped_up += usize::from(indexed < plain);
        }
        assert!(world.replicas.iter().all(|replica| replica.replicated() == world.replicas[0].replicated()));
    }
    println!("{reached:?}");
    let counts =
        [reached.with_results, reached.sped_up, reached.half_built, reached.aborted, reached.committed];
    assert!(counts.iter().all(|&count| count > reached.queries / 10), "{reached:?}");
}
