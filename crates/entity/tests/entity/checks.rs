//! Every kind of check of a transaction's reads, against an oracle that makes the read again after each commit.

use std::collections::BTreeMap;

use fastrand::Rng;
use prost::Message;
use quorate_entity::global::{Bearing, Collector, Cutoff, GlobalQuery};
use quorate_entity::{
    Basis, Check, Commit, Heed, Holder, Intent, Meter, Mutation, Observer, OutboxPage, Outcome, Read,
    ReadSet, Window, apply_observed, group_of, pb,
};
use quorate_protocol::{Effort, Entry, GroupId, Slot, Txn};

use crate::build::{self, Op, aggregation, delete, filter, insert, int, key, scope, send, upsert};
use crate::replica::{Replica, START, id, listing, lookup, txn};

const ROOT: &str = "U/1";

fn group(root: &str) -> GroupId {
    group_of(&key(root)).unwrap()
}

/// Some slots of one group.
struct History {
    rng: Rng,
    /// The number of the last transaction.
    number: u64,
    /// The state before the first commit, and that after each, also within a slot.
    states: Vec<Replica>,
    slots: Vec<Vec<Txn>>,
    /// The state before the last of the slots.
    before_slot: Replica,
    /// Another group, which sends messages to this one.
    sender: Replica,
}

impl History {
    fn random(seed: u64) -> History {
        let (rng, states) = (Rng::with_seed(seed), vec![Replica::default()]);
        let (before_slot, sender) = Default::default();
        let mut history = History { rng, number: 0, states, slots: Vec::new(), before_slot, sender };
        (0..history.rng.u8(..8)).for_each(|_| history.step());
        (history.states, history.slots) = (vec![history.present().clone()], Vec::new());
        (0..history.rng.u8(1..4)).for_each(|_| history.step());
        if history.rng.bool() {
            history.undo();
        }
        history
    }

    fn present(&self) -> &Replica {
        self.states.last().unwrap()
    }

    /// Puts a transaction in a new slot, or at the end of the last one.
    fn push(&mut self, txn: Txn) -> Outcome {
        if self.slots.is_empty() || self.rng.u8(..3) > 0 {
            self.before_slot = self.present().clone();
            self.slots.push(Vec::new());
        }
        let (slot, mut state) = (self.slots.last_mut().unwrap(), self.before_slot.clone());
        slot.push(txn);
        let outcome = state.apply(slot).pop().unwrap();
        self.states.push(state);
        outcome
    }

    fn commit_of(&mut self, mutations: Vec<pb::Mutation>) -> Txn {
        self.number += 1;
        txn(self.number, ReadSet::default(), mutations)
    }

    /// Upserts and deletes, often of one key.
    fn mutations(&mut self) -> Vec<pb::Mutation> {
        let (rng, mut path, mut all) = (&mut self.rng, String::new(), Vec::new());
        for _ in 0..rng.choice([1, 1, 2, 3]).unwrap() {
            if path.is_empty() || rng.bool() {
                path = format!("{ROOT}/{}/{}", rng.choice(["M", "M", "N"]).unwrap(), rng.u8(1..4));
            }
            let properties = [("a", int(rng.i64(0..2))), ("b", int(rng.i64(-1..2)))];
            all.push(if rng.u8(..3) == 0 {
                delete(&path)
            } else {
                upsert(&path, &properties[..rng.usize(1..3)])
            });
        }
        all
    }

    fn step(&mut self) {
        let (mutations, now) = (self.mutations(), START + self.number * 1000);
        let sent_by = |root| Vec::from_iter(mutations.iter().map(|it| send(key(root), it.clone())));
        let next = match self.rng.u8(..8) {
            0 => self.commit_of(vec![send(key(ROOT), upsert("U/3", &[]))]),
            1 => {
                let (sending, sender) = (self.commit_of(sent_by("U/2")), group("U/2"));
                self.sender.apply(&[sending]);
                let outbox = self.sender.read(&Read::outbox(sender, GroupId::default()));
                OutboxPage::pack(sender, &outbox, now, quorate_entity::Format::NEWEST, &Default::default())
                    .unwrap()
                    .parcels
                    .remove(0)
                    .txn
            }
            2 => {
                self.number += 1;
                let holder = Holder {
                    txn: id(self.number),
                    begun: now,
                    primary: group(ROOT),
                    tenant: Default::default(),
                };
                let checked = mutations.into_iter().map(|it| Mutation::new(scope(), it, || 0).unwrap());
                let lock = Commit::lock(holder, Some(Vec::new()), now, ReadSet::default(), checked.collect());
                let Outcome::Locked(results) = self.push(lock.into_txn()) else { panic!("not locked") };
                Commit::decide(holder, results).into_txn()
            }
            _ => self.commit_of(mutations),
        };
        assert!(self.push(next).version().is_some());
    }

    /// Brings back the entities of the first state, by a delete and an insert of each key that has changed.
    fn undo(&mut self) {
        let mut mutations = Vec::new();
        for path in ["M/1", "M/2", "M/3", "N/1", "N/2", "N/3"].map(|it| format!("{ROOT}/{it}")) {
            let first = self.states[0].entity(&path);
            if first != self.present().entity(&path) {
                mutations.push(delete(&path));
                mutations.extend(first.map(|it| build::mutation(pb::mutation::Operation::Insert(it))));
            }
        }
        let undoing = self.commit_of(mutations);
        self.push(undoing);
    }

    /// What a store does with its log.
    fn retrace(&self, last: Slot, observer: &mut Observer) {
        let Replica { mut rows, catalog, applied, .. } = self.states[0].clone();
        for (slot, txns) in (applied.0 + 1..=last.0).map(Slot).zip(&self.slots) {
            let (entries, window) =
                ([Entry { txns: txns[..].into(), ..Entry::default() }], &mut Window::default());
            rows.write(
                apply_observed(&rows, &catalog, slot, &entries, Effort::Long, window, observer)
                    .unwrap()
                    .changes,
            );
        }
    }
}

/// How a response is encoded.
#[derive(Clone, Copy)]
enum Sort {
    Lookup,
    Listing,
    Aggregation,
}

impl Sort {
    /// What a program learns from a response, without the version of the state that has given it.
    fn content(self, body: &[u8]) -> String {
        match self {
            Sort::Lookup => format!("{:?}", pb::LookupResponse::decode(body).unwrap().found),
            Sort::Listing => {
                let batch = pb::RunQueryResponse::decode(body).unwrap().batch.unwrap();
                let results = batch.entity_results.iter().map(|it| (&it.entity, it.version));
                format!("{:?} {} {}", Vec::from_iter(results), batch.skipped_results, batch.more_results)
            }
            Sort::Aggregation => format!("{body:?}"),
        }
    }
}

/// A query of one of these kinds, which has its ancestor as its last filter.
fn random_query(rng: &mut Rng, kinds: &[&str]) -> pb::Query {
    let kind = rng.choice(kinds).filter(|_| rng.u8(..3) == 0).unwrap_or(&"M");
    if *kind != "M" {
        return build::query(ROOT, kind, Vec::new(), &[]);
    }
    let filters = Vec::from_iter((rng.u8(..4) > 0).then(|| filter("a", Op::Equal, int(0))));
    let mut query = build::query(ROOT, kind, filters, rng.choice([&[][..], &[], &["-b"]]).unwrap());
    query.projection = build::projection(rng.choice([&[][..], &["__key__"], &["__key__"], &["b"]]).unwrap());
    query.distinct_on.extend((rng.u8(..6) == 0).then(|| build::property("b")));
    pb::Query {
        offset: i32::from(rng.u8(..6) == 0),
        limit: rng.choice([None, None, Some(1), Some(2)]).unwrap(),
        ..query
    }
}

/// A count, a sum or an average of it.
fn random_aggregation(rng: &mut Rng, query: pb::Query) -> pb::AggregationQuery {
    let mut all = aggregation(query, "b");
    all.aggregations = vec![all.aggregations.swap_remove(rng.usize(..3))];
    all
}

fn global_answer(query: &GlobalQuery, sort: Sort, state: &Replica) -> (String, Cutoff) {
    let mut collector = Collector::new(query, usize::MAX);
    collector.add(group(ROOT), state, &Meter::allowing(u64::MAX)).unwrap();
    let (reply, cutoff) = query.answer(&[collector.finish()], &[]).unwrap();
    (sort.content(&reply.body), cutoff)
}

/// For each kind of check, how often it has passed, and how often an answer has changed and changed back.
#[derive(Debug, Default)]
struct Tally(BTreeMap<&'static str, [u64; 2]>);

impl Tally {
    /// A check that has passed is right only if all these answers are the same.
    fn judge(
        &mut self,
        check: &'static str,
        has_passed: bool,
        answers: &[String],
        case: &dyn std::fmt::Debug,
    ) {
        let is_steady = answers.iter().all(|it| *it == answers[0]);
        assert!(is_steady || !has_passed, "the check of {check} has passed {answers:#?} in {case:?}");
        let [passes, returns] = self.0.entry(check).or_default();
        *passes += u64::from(has_passed);
        *returns += u64::from(!is_steady && answers.first() == answers.last());
    }
}

fn check_global_query(history: &History, rng: &mut Rng, tally: &mut Tally, seed: u64) {
    let mut asked = random_query(rng, &["", "__kind__", "__property__", "__namespace__"]);
    let Some(pb::filter::FilterType::CompositeFilter(all)) = asked.filter.take().unwrap().filter_type else {
        panic!()
    };
    asked.filter = all.filters.into_iter().nth_back(1);
    let plain =
        GlobalQuery::parse_query(scope(), None, &asked.encode_to_vec(), None, Default::default()).unwrap();
    let (query, sort) = match rng.bool() {
        true => (plain, Sort::Listing),
        false => (
            GlobalQuery::aggregation(scope(), None, random_aggregation(rng, asked.clone())).unwrap(),
            Sort::Aggregation,
        ),
    };
    let (answers, cutoffs): (Vec<_>, Vec<_>) =
        history.states.iter().map(|it| global_answer(&query, sort, it)).unzip();
    let (first, case) = (&history.states[0], &(seed, &asked));
    let bearing = query.up_to(&cutoffs[0]).bearing_since(
        group(ROOT),
        (first, first.applied),
        history.present(),
        |last, observer| {
            history.retrace(last, observer);
            Ok(true)
        },
    );
    let has_passed = bearing.unwrap() == Bearing::Harmless;
    tally.judge("a global query", has_passed, &answers, case);

    // The check is narrow: it passes unless an entity was written that has matched the filter at some time.
    if asked.kind.iter().any(|kind| kind.name == "M") {
        let matching = build::query(ROOT, "M", Vec::from_iter(asked.filter.clone()), &[]);
        let is_untouched = history.states.iter().all(|it| it.results(&matching) == first.results(&matching));
        assert!(has_passed || !is_untouched, "a needless abort in {case:?}");
    }
    for (place, state) in history.states.iter().enumerate() {
        if let Some(intent) = Intent::of(state).unwrap() {
            let bearing = query.up_to(&cutoffs[place]).bearing_of_intent(group(ROOT), state, &intent);
            tally.judge("an intent", bearing.unwrap() == Bearing::Harmless, &answers[place..][..2], case);
        }
    }
}

fn check_read_of_one_group(history: &History, rng: &mut Rng, tally: &mut Tally, seed: u64) {
    let asked = random_query(rng, &["", "__entity_group__", "__deleted__"]);
    let (read, sort) = match rng.u8(..4) {
        0 => (lookup(&["U/1/M/1", "U/1/N/2"][..rng.usize(1..3)]), Sort::Lookup),
        1 if asked.kind.iter().any(|kind| kind.name == "M") => {
            (Read::aggregation(scope(), None, random_aggregation(rng, asked)).unwrap().1, Sort::Aggregation)
        }
        _ => (listing(&asked), Sort::Listing),
    };
    let answers = Vec::from_iter(history.states.iter().map(|it| sort.content(&it.read(&read).body)));
    let (first, case) = (&history.states[0], &(seed, &read));
    let ask = |check| history.present().read(&Read::check(read.tenant(), group(ROOT), check));
    let version = read.shows_version().then(|| first.read(&read).version);
    let has_version = version.is_none_or(|it| it == ask(Check::of_version(Heed::Wait)).version);
    let holds = |basis| {
        has_version && !ask(Check { reads: read.footprint(), basis, heed: Heed::Wait }).is_other_state
    };
    tally.judge("a group", holds(Basis::Slot(first.applied)), &answers, case);

    // These two claim only that the read is true at the moment of the check.
    let ends = [answers[0].clone(), answers.last().unwrap().clone()];
    let provisional = first.read(&read.clone().provisional()).observed;
    tally.judge("provisional reads", holds(Basis::provisional(&provisional)), &ends, case);
    let commit = txn(history.number + 1, first.observe(read.clone()), vec![insert("U/1/Result/1", &[])]);
    let has_committed = history.present().clone().apply(&[commit])[0].version().is_some();
    tally.judge("the log", has_version && has_committed, &ends, case);
}

/// Bugs 3200, 3652, 3653 and 3655. `QUORATE_SEEDS=100000` tries more histories than the default.
#[test]
fn no_check_passes_a_read_whose_answer_has_changed() {
    let (seeds, mut tally) =
        (std::env::var("QUORATE_SEEDS").map_or(1500, |it| it.parse().unwrap()), Tally::default());
    for seed in 0..seeds {
        let mut history = History::random(seed);
        let rng = &mut history.rng.fork();
        for _ in 0..8 {
            check_global_query(&history, rng, &mut tally, seed);
            check_read_of_one_group(&history, rng, &mut tally, seed);
        }
    }
    println!("{tally:?}");
    assert!(tally.0.len() == 5 && tally.0.values().all(|[passes, _]| *passes > seeds / 2));
    assert!(["a global query", "a group"].iter().all(|check| tally.0[check][1] > seeds / 2));
}
