//! The most expensive reads that are allowed, and honest reads of large groups. Work is counted, and never timed.

use std::cell::Cell;

use prost::Message;
use quorate_entity::pb::composite_filter::Operator as Junction;
use quorate_entity::pb::query_result_batch::MoreResultsType as More;
use quorate_entity::{IndexRequest, Meter, Read, Signal, Stopped, pb};

use crate::build::*;
use crate::cost::{BY_FOLDER, mailbox, newest};
use crate::replica::{Replica, listing};

const ROOT: &str = "User/ada";

/// Entities with nearly as many indexed values and properties as their limits allow.
fn dear_group(entities: i64) -> Replica {
    let names: Vec<_> = (0..20_000).map(|n| format!("p{n}")).collect();
    let many: Vec<_> = names.iter().map(|name| (name.as_str(), filler(0))).collect();
    let properties = [
        ("tags", array((0..19_000).map(int))),
        ("sides", array((0..900).map(int))),
        ("inner", embedded(&many)),
    ];
    let mut replica = Replica::default();
    for id in 1..=entities {
        replica.write([upsert(&format!("{ROOT}/Doc/{id}"), &properties)]);
    }
    replica
}

fn docs(filters: Vec<pb::Filter>, order: &[&str]) -> pb::Query {
    query(ROOT, "Doc", filters, order)
}

/// Thirty clauses of a hundred conditions, which only the last of an entity's values meets.
fn dear_query() -> pb::Query {
    let above = (0..98).map(|n| filter("tags", Op::GreaterThan, int(18_998 - n)));
    docs(above.chain([filter("sides", Op::In, array((0..30).map(int)))]).collect(), &[])
}

/// One read for each way of making a read long.
fn dear_reads() -> Vec<(&'static str, Read)> {
    let named =
        |clause| (0..99).map(|n| filter(&format!("inner.q{clause}-{n}"), Op::Equal, int(1))).collect();
    let clauses = (0..30).map(|clause| join(Junction::And, named(clause))).collect();
    let combined = pb::Query { projection: projection(&["tags", "sides"]), offset: 9999, ..dear_query() };
    let spread = pb::Query { projection: projection(&["tags", "sides"]), ..docs(vec![], &[]) };
    let distinct = pb::Query { distinct_on: vec![property("tags")], ..spread.clone() };
    let paths: Vec<_> = (0..1000).map(|n| format!("inner.p{n}")).collect();
    let paths = || mask(&paths.iter().map(String::as_str).collect::<Vec<_>>());
    let keys = vec![key(&format!("{ROOT}/Doc/1")); 1000];
    vec![
        ("conditions", listing(&dear_query())),
        ("names", listing(&docs(vec![join(Junction::Or, clauses)], &[]))),
        ("combinations", listing(&combined)),
        ("projection", listing(&spread)),
        ("distinct", listing(&distinct)),
        ("sorting", listing(&docs(vec![], &["-tags", "sides"]))),
        ("sum", Read::aggregation(scope(), None, aggregation(docs(vec![], &[]), "tags")).unwrap().1),
        ("masked query", Read::query(scope(), None, docs(vec![], &[]), paths()).unwrap().1),
        ("masked lookup", Read::lookups(scope(), keys, paths()).unwrap().remove(0).1),
    ]
}

/// With a matcher that tried every condition on every value for every condition, this took most of an hour.
#[test]
fn matching_takes_work_in_proportion_to_the_entity_plus_the_query() {
    let replica = dear_group(100);
    let work = |query: pb::Query| {
        replica.read(&listing(&pb::Query { projection: projection(&["__key__"]), ..query })).work
    };
    let one_condition = work(docs(vec![filter("tags", Op::GreaterThan, int(18_998))], &[]));
    assert!(work(dear_query()) < 2 * one_condition);
}

#[test]
fn every_kind_of_long_read_is_counted_and_stops_when_it_is_told() {
    let replica = dear_group(8);
    for (name, read) in dear_reads() {
        let stopped = |meter: &Meter| replica.metered(&read, meter).err().map(|unanswered| unanswered.why);
        // The rows alone cost less than this, so what is done with them must be counted.
        assert_eq!(stopped(&Meter::allowing(4 << 20)), Some(Stopped::Work), "{name}");

        let asked = Cell::new(0);
        let leaves_at_the_third_look =
            || if asked.replace(asked.get() + 1) < 2 { Signal::Proceed } else { Signal::Abandon };
        let meter = Meter::new(Meter::MAX_WORK, &leaves_at_the_third_look);
        assert_eq!(stopped(&meter), Some(Stopped::Abandoned), "{name}");
        assert!(meter.spent() < 4 << 20, "{name} went on to {}", meter.spent());
    }
}

/// Bugs 502 and 1020. The check of a long read begins while that is still running, and so must know where its batch will end.
#[test]
fn a_check_that_begins_when_a_read_is_hurried_gives_the_same_answer() {
    let replica = dear_group(8);
    let count = Read::aggregation(scope(), None, aggregation(dear_query(), "tags")).unwrap().1;
    for (read, hurry_from) in
        [count, listing(&dear_query())].iter().flat_map(|it| [0, 3, 20].map(|look| (it, look)))
    {
        let (looks, check) = (Cell::new(0), Cell::new(None));
        let owner =
            || if looks.replace(looks.get() + 1) >= hurry_from { Signal::Hurry } else { Signal::Proceed };
        let begin = |pauses| {
            check.set(replica.metered(read, &Meter::allowing(Meter::MAX_WORK).repeating(pauses)).ok())
        };
        let first = replica.metered(read, &Meter::new(Meter::MAX_WORK, &owner).when_hurried(&begin));
        assert_eq!(first.unwrap().body, check.take().unwrap().body);
    }
}

/// `cargo test --release -p quorate-entity calibrate -- --ignored --nocapture` shows how true the costs are.
#[test]
#[ignore = "it measures time"]
fn calibrate() {
    let (dear, mail) = (dear_group(40), mailbox("", 100_000));
    let reads = dear_reads().into_iter().map(|(name, read)| (name, read, &dear));
    for (name, read, replica) in reads.chain(mail_reads().map(|(name, read)| (name, read, &mail))) {
        let began = std::time::Instant::now();
        let work = replica.read(&read).work;
        println!("{name}: {work} units, {:.2} ns each", began.elapsed().as_nanos() as f64 / work as f64);
    }
}

fn mail_reads() -> [(&'static str, Read); 4] {
    let total = |query| Read::aggregation(scope(), None, aggregation(query, "time")).unwrap().1;
    [
        ("newest", listing(&newest())),
        ("all", total(query(ROOT, "Message", vec![], &[]))),
        ("inbox", total(pb::Query { limit: None, ..newest() })),
        ("most of the inbox", total(pb::Query { limit: Some(60_000), ..newest() })),
    ]
}

#[test]
fn a_mailbox_of_a_hundred_thousand_messages_is_within_the_budget_with_or_without_an_index() {
    let replicas = [mailbox("", 100_000), mailbox(BY_FOLDER, 100_000)];
    for (name, read) in mail_reads() {
        // A transaction's read costs the most.
        let read = read.observing();
        let answer =
            |replica: &Replica| replica.metered(&read, &Meter::allowing(Meter::MAX_WORK)).expect(name).body;
        assert_eq!(answer(&replicas[0]), answer(&replicas[1]), "{name}");
    }
}

#[test]
fn a_scan_that_finds_nothing_for_long_returns_an_unfinished_batch() {
    let mut replica = dear_group(70);
    replica.write([upsert(&format!("{ROOT}/Doc/last"), &[("tags", int(-1))])]);
    let rare = docs(vec![filter("tags", Op::Equal, int(-1))], &[]);
    let first = replica.batch(&rare);
    assert_eq!((first.entity_results.len(), first.more_results()), (0, More::NotFinished));
    assert_eq!(replica.keys(&rare), ["User/ada/Doc/last"]);
}

#[test]
fn a_read_that_is_refused_still_asks_for_its_index() {
    let refusal = mailbox("", 1000).metered(&listing(&newest()), &Meter::allowing(500_000)).unwrap_err();
    assert!(matches!(refusal.wish, Some(IndexRequest::Build(_))));
}

#[test]
fn a_lookup_that_does_not_fit_its_room_says_how_much_it_needs() {
    let mut replica = Replica::default();
    replica.write([upsert(ROOT, &[("text", filler(50_000))])]);
    let within = |room| replica.read(&crate::replica::lookup(&[ROOT]).within(room));
    let needed = within(1000).needs_room.unwrap();
    assert!(within(1000).body.is_empty());
    assert_eq!(pb::LookupResponse::decode(within(needed).body).unwrap().found.len(), 1);
}

/// Each of the thousand paths used to copy the whole array.
#[test]
fn a_mask_that_repeats_a_path_is_the_mask_of_that_path() {
    let large = [("a", array(std::iter::repeat_n(filler(0), 100_000)))];
    let repeated = |id| pb::Mutation {
        property_mask: mask(&["a"; 1000]),
        ..upsert(&format!("{ROOT}/Doc/{id}"), &large)
    };
    let mut replica = Replica::default();
    replica.write((1..=10).map(repeated));
    let read = |paths| replica.read(&Read::query(scope(), None, docs(vec![], &[]), paths).unwrap().1);
    let (once, often) = (read(mask(&["a"])), read(mask(&["a"; 1000])));
    assert_eq!((once.work, once.body), (often.work, often.body));
}
