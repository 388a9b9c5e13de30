//! Random transactions of every age, with random reads, in entries of many. One replica keeps its window of
//! recent changes, one loses it now and then, and one has indexes and applies several entries at a time.

use fastrand::Rng;
use prost::Message;
use quorate_entity::pb::aggregation_query::aggregation::{Count, Operator};
use quorate_entity::pb::mutation::Operation;
use quorate_entity::{Commit, Meter, Mutation, Outcome, Read, ReadSet, Reply, Signal, Window, pb};
use quorate_protocol::{Effort, Entry, Slot};

use crate::build::{aggregation, array, delete, filler, int, key, mutation, scope, text, upsert};
use crate::generate;
use crate::replica::{Replica, START, id, listing, lookup, txn, without_version};

/// An open transaction, and a way to ask again for what it was told.
struct Open {
    observed: ReadSet,
    read: Read,
    answer: Vec<u8>,
}

fn writes(rng: &mut Rng, count: usize) -> Vec<pb::Mutation> {
    let one = |_| match generate::entity(rng) {
        entity if rng.u8(..4) == 0 => mutation(Operation::Delete(entity.key.unwrap())),
        entity => mutation(Operation::Upsert(entity)),
    };
    (0..count).map(one).collect()
}

/// Without the group's version, which every write changes.
fn answer(replica: &Replica, read: &Read, is_listing: bool) -> Vec<u8> {
    let body = replica.read(read).body;
    if !is_listing {
        return body.into();
    }
    without_version(pb::RunQueryResponse::decode(body).unwrap().batch.unwrap())
}

/// Begins a transaction with an aggregation, a query from a cursor, or a query whose batch is paused.
fn begin(rng: &mut Rng, replica: &Replica) -> (Open, bool) {
    let mut query = generate::query(rng);
    if rng.u8(..3) == 0 {
        let mut request = aggregation(query, "a");
        if rng.bool() {
            request.aggregations.truncate(1);
            request.aggregations[0].operator = Some(Operator::Count(Count { up_to: Some(rng.i64(0..5)) }));
        }
        let read = Read::aggregation(scope(), None, request).unwrap().1;
        let answer = answer(replica, &read, false);
        return (Open { observed: replica.observe(read.clone()), read, answer }, false);
    }
    if rng.bool() {
        query.start_cursor =
            replica.batch(&pb::Query { limit: Some(rng.i32(0..9)), ..query.clone() }).end_cursor;
    }
    let signal = if rng.u8(..3) == 0 { Signal::Hurry } else { Signal::Proceed };
    let reply = replica.metered(&listing(&query).observing(), &Meter::new(u64::MAX, &|| signal)).unwrap();
    let batch = pb::RunQueryResponse::decode(reply.body).unwrap().batch.unwrap();
    if batch.more_results() == pb::query_result_batch::MoreResultsType::NotFinished {
        query.end_cursor = batch.end_cursor;
    }
    let read = listing(&query);
    (Open { observed: reply.observed, answer: answer(replica, &read, true), read }, true)
}

/// Applies the entries in as few slices as it can.
fn apply_together(replica: &mut Replica, window: &mut Window, mut entries: &[Entry]) {
    while !entries.is_empty() {
        let first = Slot(replica.effects.len() as u64 + 1);
        let mut apply = |effort| {
            quorate_entity::apply(&replica.rows, &replica.catalog, first, entries, effort, window).unwrap()
        };
        let applied = Some(apply(Effort::Quick)).filter(|quick| !quick.effects.is_empty());
        let applied = applied.unwrap_or_else(|| apply(Effort::Long));
        assert!(applied.is_intact(&replica.rows).unwrap());
        entries = &entries[applied.effects.len()..];
        replica.effects.extend(applied.effects);
        replica.rows.write(applied.changes);
    }
}

#[test]
fn a_transaction_commits_only_if_its_read_would_be_the_same_and_every_replica_agrees() {
    let seeds = std::env::var("QUORATE_SEEDS").map_or(2, |seeds| seeds.parse().unwrap());
    let mut verdicts = [0; 2];
    for seed in 0..seeds {
        let mut rng = Rng::with_seed(seed);
        let (mut warm, mut forgetful) = (Replica::default(), Replica::default());
        let (mut open, mut entries, mut number) = (Vec::new(), Vec::new(), 0);
        for _ in 0..250 {
            // The model takes one transaction at a time, so that it has the state that each of them meets.
            let (mut model, mut txns, mut is_same) = (warm.clone(), Vec::new(), Vec::new());
            for _ in 0..rng.usize(1..6) {
                open.push(begin(&mut rng, &warm));
                // Now and then the stamps leap, which trims the record.
                number += if rng.u8(..100) == 0 { 200_000 } else { 1 };
                let count = if rng.u8(..40) == 0 { rng.usize(..700) } else { rng.usize(..3) };
                let mut observed = ReadSet::default();
                is_same.push(None);
                if open.len() > 12 || rng.u8(..4) == 0 {
                    let (begun, is_listing) = open.swap_remove(rng.usize(..open.len()));
                    *is_same.last_mut().unwrap() =
                        Some(answer(&model, &begun.read, is_listing) == begun.answer);
                    observed = begun.observed;
                }
                txns.push(txn(number, observed, writes(&mut rng, count)));
                model.apply(&txns[txns.len() - 1..]);
            }
            if rng.u8(..3) == 0 {
                forgetful.window = Default::default();
            }
            let outcomes = warm.apply(&txns);
            assert_eq!(outcomes, forgetful.apply(&txns), "seed {seed}");
            for (outcome, is_same) in outcomes.iter().zip(is_same).filter(|(_, is_same)| is_same.is_some()) {
                let is_committed = matches!(outcome, Outcome::Committed(_));
                assert!(!is_committed || is_same == Some(true), "a change got through with seed {seed}");
                verdicts[usize::from(is_committed)] += 1;
            }
            entries.push(Entry { txns: txns.into(), ..Entry::default() });
        }
        let mut indexed = Replica { catalog: generate::catalog(&mut rng), ..Replica::default() };
        apply_together(&mut indexed, &mut Window::default(), &entries);
        for other in [&forgetful, &indexed] {
            assert!(warm.effects == other.effects && warm.replicated() == other.replicated(), "seed {seed}");
        }
    }
    assert!(verdicts.iter().all(|&count| count > 100 * seeds), "{verdicts:?}");
}

/// A write to one of a few entities, whose arrays and texts lie on both sides of what an index takes.
fn explosive(rng: &mut Rng) -> pb::Mutation {
    let path = format!("K/root/K/{}", rng.u8(1..5));
    let value = |rng: &mut Rng| match rng.u8(..40) {
        0 => array((0..rng.i64(0..300)).map(int)),
        1 => text(&"x".repeat(rng.usize(1300..=1500))),
        _ => array((0..rng.i64(0..7)).map(|_| int(rng.i64(0..9)))),
    };
    let padding = filler(rng.usize(..2) * rng.usize(..20_000));
    let properties = [("a", value(rng)), ("b", value(rng)), ("c", value(rng)), ("padding", padding)];
    if rng.u8(..4) == 0 { delete(&path) } else { upsert(&path, &properties) }
}

/// Bugs 820 and 821. A check that failed on sound data would let a client mark its group as damaged at every replica.
#[test]
fn no_check_fails_on_sound_data_while_indexes_are_built_given_up_and_dropped() {
    for seed in 0..std::env::var("QUORATE_SEEDS").map_or(2, |seeds| seeds.parse().unwrap()) {
        let (mut rng, mut number) = (Rng::with_seed(seed), 0);
        let mut replica = Replica { catalog: generate::catalog(&mut rng), ..Replica::default() };
        let mut observed = ReadSet::default();
        for _ in 0..100 {
            let mut transaction = |rng: &mut Rng| {
                let writes = match rng.u8(..100) {
                    0 => writes(rng, 700),
                    1..50 => Vec::from_iter((0..rng.u8(..4)).map(|_| explosive(rng))),
                    _ => Vec::from_iter((0..rng.u8(..4)).map(|_| generate::mutation(rng))),
                };
                let parse = |write| Mutation::new(scope(), write, || 77).unwrap();
                let mutations = Vec::from_iter(writes.into_iter().map(parse));
                let group = quorate_entity::group_of(&key("K/root")).unwrap();
                let observed =
                    if rng.u8(..8) == 0 { std::mem::take(&mut observed) } else { ReadSet::default() };
                number += 1;
                let commit = Commit::new(id(number), START + number, START + number, observed, mutations);
                commit.into_checked_txn(group).expect("the commit is sound")
            };
            let mut entry = |rng: &mut Rng| Entry {
                txns: (0..rng.u8(..4)).map(|_| transaction(rng)).collect(),
                ..Entry::default()
            };
            let entries = Vec::from_iter((0..rng.u8(1..6)).map(|_| entry(&mut rng)));
            apply_together(&mut replica, &mut Window::default(), &entries);
            replica.applied = Slot(replica.effects.len() as u64);
            for read in
                [listing(&generate::query(&mut rng)), lookup(&["K/root/K/1", &generate::path(&mut rng)])]
            {
                let read = read.observing();
                let sent = replica.read(&postcard::from_bytes(&postcard::to_stdvec(&read).unwrap()).unwrap());
                let reply: Reply = postcard::from_bytes(&postcard::to_stdvec(&sent).unwrap()).unwrap();
                assert!(reply.answers(&read), "seed {seed}");
                observed.merge(reply.observed).unwrap();
            }
            if rng.u8(..10) == 0 {
                replica.catalog = generate::catalog(&mut rng);
            }
            (0..rng.u8(..12)).for_each(|_| _ = replica.upkeep(None));
        }
        assert_eq!(quorate_entity::wrong_indexes(&replica.rows).unwrap(), [0u32; 0], "seed {seed}");
    }
}
