//! Random queries over random data: the engine, with any indexes, against the naive evaluator.
//!
//! `QUORATE_SEEDS=500` runs more seeds than the default.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;
use prost::Message;
use quorate_entity::pb::mutation::Operation;
use quorate_entity::{Meter, Outcome, Read, ReadSet, Signal, describe, pb};

use crate::build::{aggregation, int, mutation, scope};
use crate::replica::{Replica, follow, listing, txn, without_version};
use crate::{generate, naive};

/// One group on three replicas: with no index, born with many, and for ever changing its indexes.
struct World {
    rng: Rng,
    entities: BTreeMap<String, pb::Entity>,
    replicas: [Replica; 3],
    txns: u64,
    /// Every entity has exactly one value of `c`, so that indexes in another order can serve aggregations.
    is_regular: bool,
    /// Some entities are too large for some indexes.
    is_awkward: bool,
}

/// Shows that the runs reach what they are meant to test.
#[derive(Debug, Default)]
struct Reached {
    queries: usize,
    with_results: usize,
    sped_up: usize,
    half_built: usize,
    forged: usize,
    paused: usize,
    aborted: usize,
    committed: usize,
}

impl World {
    fn new(seed: u64) -> World {
        let mut rng = Rng::with_seed(seed);
        let mut indexed = Replica { catalog: generate::catalog(&mut rng), ..Replica::default() };
        let (is_regular, is_awkward) = (seed % 8 >= 4, seed % 4 >= 2);
        indexed
            .catalog
            .indexes
            .retain(|index| !is_regular || !["K(a)", "K(b)"].contains(&&*index.to_string()));
        let replicas = [Replica::default(), indexed, Replica::default()];
        let mut world = World { rng, entities: BTreeMap::new(), replicas, txns: 0, is_regular, is_awkward };
        // The larger group takes several steps to index.
        let writes = world.writes(if seed.is_multiple_of(2) { 900 } else { 60 });
        world.apply(vec![(ReadSet::default(), writes)]);
        world
    }

    fn writes(&mut self, count: usize) -> Vec<pb::Mutation> {
        let one = |_| {
            let mut entity =
                if self.is_awkward { generate::awkward_entity } else { generate::entity }(&mut self.rng);
            if self.is_regular {
                entity.properties.insert("c".into(), int(self.rng.i64(0..4)));
            }
            let name = describe(entity.key.as_ref().unwrap());
            if self.rng.u8(..5) == 0 {
                self.entities.remove(&name);
                return mutation(Operation::Delete(entity.key.unwrap()));
            }
            self.entities.insert(name, entity.clone());
            mutation(Operation::Upsert(entity))
        };
        (0..count).map(one).collect()
    }

    /// Applies the transactions as one slot. All replicas must agree on their outcomes.
    fn apply(&mut self, work: Vec<(ReadSet, Vec<pb::Mutation>)>) -> Vec<Outcome> {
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
        naive::evaluate(self.entities.values(), query).into_iter().map(|(_, shown)| shown).collect()
    }

    /// Returns how many rows each replica scanned.
    fn check_results(&self, query: &pb::Query, all: &[pb::Entity]) -> [usize; 3] {
        self.replicas.each_ref().map(|replica| {
            replica.cost.take();
            assert_same(query, &replica.results(query), naive::window(query, all));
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

    /// A damaged cursor is refused, or else cuts the results at one place, whatever the indexes.
    /// Returns whether it was accepted.
    fn check_damaged_cursor(&mut self, query: &pb::Query) -> bool {
        let unbounded = pb::Query { offset: 0, limit: None, ..query.clone() };
        let all = self.replicas[1].results(&unbounded);
        let Some(intact) = self.rng.choice(&all).map(|result| result.cursor.clone()) else { return false };
        let (damaged, is_start) = (generate::damaged(&mut self.rng, &intact), self.rng.bool());
        let cut_at = |cursor: Bytes| match is_start {
            true => pb::Query { start_cursor: cursor, ..unbounded.clone() },
            false => pb::Query { end_cursor: cursor, ..unbounded.clone() },
        };
        // The plans must agree on any bytes, even those that would have been refused.
        let forged = with_position(&listing(&cut_at(intact.clone())), &intact[10..], &damaged[10..]);
        let bodies = self.replicas.each_ref().map(|replica| replica.read(&forged).body);
        assert!(bodies.iter().all(|body| *body == bodies[0]), "{damaged:?} in {query:?}");

        let cut = cut_at(damaged.into());
        if Read::query(scope(), None, cut.clone(), None).is_err() {
            return false;
        }
        let cursors =
            |results: &[pb::EntityResult]| Vec::from_iter(results.iter().map(|one| one.cursor.clone()));
        for replica in &self.replicas {
            let (all, part) = (cursors(&all), cursors(&replica.results(&cut)));
            assert_eq!(part, cursors(&self.replicas[0].results(&cut)), "{cut:?}");
            assert!(if is_start { all.ends_with(&part) } else { all.starts_with(&part) }, "{cut:?}");
        }
        true
    }

    /// Pausing as early as can be changes no result, and a read that runs out of work has none.
    /// Returns whether any batch was cut short.
    fn check_budgets(&mut self, query: &pb::Query, all: &[pb::Entity]) -> bool {
        let (replica, mut paused) = (&self.replicas[self.rng.usize(..3)], false);
        let mut batches = 0;
        let hurried = follow(query, |query| {
            batches += 1;
            if batches > 4 {
                return replica.batch(query);
            }
            let body =
                replica.metered(&listing(query), &Meter::new(u64::MAX, &|| Signal::Hurry)).unwrap().body;
            paused = paused || body != replica.read(&listing(query)).body;
            pb::RunQueryResponse::decode(body).unwrap().batch.unwrap()
        });
        assert_same(query, &hurried, naive::window(query, all));
        let (read, work) = (listing(query), replica.read(&listing(query)).work);
        assert!(
            work == 0 || replica.metered(&read, &Meter::allowing(self.rng.u64(..work))).is_err(),
            "{query:?}"
        );
        paused
    }

    /// Aggregations go over exactly the results of the query.
    fn check_aggregation(&self, query: &pb::Query) {
        // Of two values that sort as equal, a projection may show a number or not, so the results come from the engine.
        let results = self.replicas[0].results(query);
        let all = naive::evaluate(self.entities.values(), query);
        let found = naive::window(query, &all);
        assert_same(query, &results, &Vec::from_iter(found.iter().map(|(_, shown)| shown.clone())));
        let summed: BTreeMap<_, _> = match naive::projected(query).contains(&"a") {
            true => results
                .iter()
                .map(|result| (result.cursor.to_vec(), result.entity.as_ref().unwrap()))
                .collect(),
            false => found
                .iter()
                .map(|&(entity, _)| (entity.key.as_ref().unwrap().encode_to_vec(), entity))
                .collect(),
        };
        let is_no_time =
            |entity: &&&pb::Entity| entity.properties.get("a").is_none_or(|value| value.meaning != 18);
        let values: Vec<_> =
            summed.values().filter(is_no_time).flat_map(|entity| naive::values(entity, "a")).collect();
        let sum = naive::sum(&values);
        for replica in &self.replicas {
            let totals = replica.aggregate(aggregation(query.clone(), "a"));
            assert_eq!(totals[0], int(found.len() as i64), "{query:?}");
            assert_eq!(totals[1].encode_to_vec(), sum.encode_to_vec(), "{totals:?} for {query:?}");
        }
        // A count by itself looks at less, and so has other plans.
        let mut only_count = aggregation(query.clone(), "a");
        only_count.aggregations.truncate(1);
        assert_eq!(self.replicas[1].aggregate(only_count), [int(found.len() as i64)], "{query:?}");
        // A limit that no result reaches changes nothing, whichever aggregations are asked for.
        let only_sum = |limit| {
            let mut request = aggregation(pb::Query { offset: 0, limit, ..query.clone() }, "a");
            request.aggregations = vec![request.aggregations.remove(1)];
            self.replicas[1].aggregate(request)[0].encode_to_vec()
        };
        assert_eq!(only_sum(Some(100_000)), only_sum(None), "{query:?}");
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
        let overlaps = !naive::evaluate(touched.values().chain(now), query).is_empty();

        let outcomes = self.apply(vec![(ReadSet::default(), writes), (observed, Vec::new())]);
        let aborted = matches!(outcomes[1], Outcome::Aborted { .. });
        let changed = without_version(before) != without_version(self.replicas[0].batch(query));
        assert!(aborted || !changed, "a change got through: {query:?}");
        assert!(overlaps || !aborted, "aborted for nothing: {query:?}");
        aborted
    }
}

/// The read with other bytes for the position of its cursor, put in behind the back of the check for that.
fn with_position(read: &Read, old: &[u8], new: &[u8]) -> Read {
    let [old, new] = [old, new].map(|position| postcard::to_stdvec(&(position, true)).unwrap());
    let mut encoded = postcard::to_stdvec(read).unwrap();
    let place = encoded.windows(old.len()).rposition(|bytes| bytes == old).unwrap();
    encoded.splice(place..place + old.len(), new);
    postcard::from_bytes(&encoded).unwrap()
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
    let seeds = std::env::var("QUORATE_SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    let mut reached = Reached::default();
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = World::new(seed);
        for round in 0..200 {
            let query = if round % 4 == 0 { generate::search } else { generate::query }(&mut world.rng);
            reached.half_built += usize::from(world.churn(&query));
            let all = world.expected(&query);
            let [plain, indexed, _] = world.check_results(&query, &all);
            world.check_cursors(&query, &all);
            reached.forged += usize::from(world.check_damaged_cursor(&query));
            reached.paused += usize::from(world.check_budgets(&query, &all));
            world.check_aggregation(&query);
            *if world.check_conflict(&query) { &mut reached.aborted } else { &mut reached.committed } += 1;
            reached.queries += 1;
            reached.with_results += usize::from(!all.is_empty());
            reached.sped_up += usize::from(indexed < plain);
        }
        assert!(world.replicas.iter().all(|it| quorate_entity::wrong_indexes(&it.rows).unwrap().is_empty()));
        assert!(world.replicas.iter().all(|replica| replica.replicated() == world.replicas[0].replicated()));
    }
    println!("{reached:?}");
    let counts = [
        reached.with_results,
        reached.sped_up,
        reached.half_built,
        reached.forged,
        reached.paused,
        reached.aborted,
        reached.committed,
    ];
    assert!(counts.iter().all(|&count| count > reached.queries / 10), "{reached:?}");
}

/// Reads mask an entity's bytes, and writes its decoded form, so each is a model of the other.
#[test]
fn a_masked_read_returns_what_a_masked_write_would_store() {
    let mut rng = Rng::with_seed(0);
    for _ in 0..2000 {
        let (entity, property_mask) = (generate::entity(&mut rng), generate::mask_paths(&mut rng));
        let keys = Vec::from_iter(entity.key.clone());
        let whole = mutation(Operation::Upsert(entity));
        let stored = |write, mask| {
            let mut replica = Replica::default();
            replica.write([write]);
            replica.read(&Read::lookups(scope(), keys.clone(), mask).unwrap().remove(0).1).body
        };
        let part = pb::Mutation { property_mask: property_mask.clone(), ..whole.clone() };
        assert_eq!(stored(whole, property_mask), stored(part, None));
    }
}
