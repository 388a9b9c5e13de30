//! Batches, cursors and the bounds on replies.

use quorate_entity::pb::query_result_batch::MoreResultsType as More;
use quorate_entity::{Read, pb};

use crate::build::*;
use crate::cost::{mailbox, newest};
use crate::replica::{Replica, lookup};

#[test]
fn a_batch_says_why_it_ended() {
    let replica = mailbox("", 1500);
    let all = query("User/ada", "Message", vec![], &[]);
    let first = replica.batch(&all);
    assert_eq!(first.more_results(), More::NotFinished);
    let more = |query| replica.batch(&query).more_results();
    assert_eq!(more(pb::Query { limit: Some(5), ..all.clone() }), More::MoreResultsAfterLimit);
    assert_eq!(
        more(pb::Query { end_cursor: first.entity_results[3].cursor.clone(), ..all.clone() }),
        More::MoreResultsAfterCursor
    );
    assert_eq!(more(pb::Query { start_cursor: first.end_cursor, ..all.clone() }), More::NoMoreResults);

    let skipping = replica.batch(&pb::Query { offset: 2, limit: Some(1), ..all });
    assert_eq!((skipping.skipped_results, &skipping.skipped_cursor), (2, &first.entity_results[1].cursor));
}

#[test]
fn a_large_group_is_sorted_skipped_and_counted_without_an_index() {
    let replica = mailbox("", 40_000);
    let deep =
        pb::Query { offset: 25_000, limit: Some(2), ..query("User/ada", "Message", vec![], &["-time"]) };
    assert_eq!(replica.keys(&deep), ["User/ada/Message/15000", "User/ada/Message/14999"]);
    let rest = replica.aggregate(aggregation(pb::Query { limit: None, ..deep }, "time"));
    assert_eq!(rest, [int(15_000), int(15_000 * 15_001 / 2), double(7500.5)]);
}

#[test]
fn large_entities_come_in_several_replies() {
    let mut replica = Replica::default();
    let paths: Vec<_> = (1..=7).map(|number| format!("User/ada/Body/{number}")).collect();
    replica.write(paths.iter().map(|path| upsert(path, &[("text", filler(1_000_000)), ("n", int(1))])));
    for order in ["__key__", "n"] {
        assert_eq!(replica.keys(&query("User/ada", "Body", vec![], &[order])), paths);
    }
    let response = replica.lookup(&lookup(&paths.iter().map(String::as_str).collect::<Vec<_>>()).in_parts());
    assert_eq!((response.found.len(), response.deferred.len()), (4, 3));
}

#[test]
fn a_projection_of_a_billion_combinations_is_paged_lazily() {
    let mut replica = Replica::default();
    let many = || array((0..1000).map(int));
    replica.write([upsert("User/ada", &[("a", many()), ("b", many()), ("c", many())])]);
    let query = pb::Query {
        projection: projection(&["a", "b", "c"]),
        offset: 1002,
        limit: Some(1),
        ..query("User/ada", "User", vec![], &[])
    };
    let expected = entity("User/ada", &[("a", int(0)), ("b", int(1)), ("c", int(2))]);
    assert_eq!(replica.results(&query)[0].entity, Some(expected));
}

#[test]
fn a_cursor_pages_backwards_in_the_reversed_query() {
    let replica = mailbox("", 10);
    let ordered = |order| pb::Query { limit: Some(3), ..query("User/ada", "Message", vec![], order) };
    let start_cursor = replica.batch(&ordered(&["time", "__key__"])).end_cursor;
    let back = replica.keys(&pb::Query { start_cursor, ..ordered(&["-time", "-__key__"]) });
    assert_eq!(back, ["User/ada/Message/3", "User/ada/Message/2", "User/ada/Message/1"]);
}

#[test]
fn a_cursor_of_another_query_group_or_project_is_refused() {
    let start_cursor = mailbox("", 100).batch(&newest()).end_cursor;
    let accepts = |project, mut query: pb::Query| {
        query.start_cursor = start_cursor.clone();
        Read::query(quorate_entity::Scope::new(project, "").unwrap(), None, query, None).is_ok()
    };
    let inbox = || filter("folder", Op::Equal, text("inbox"));
    assert!(!accepts("mail", query("User/bob", "Message", vec![inbox()], &["-time"])));
    assert!(!accepts("mail", query("User/ada", "Message", vec![], &["-time"])));
    assert!(!accepts("mail", query("User/ada", "Message", vec![inbox()], &["time"])));

    let ancestor = value(pb::value::ValueType::KeyValue(pb::Key { partition_id: None, ..key("User/ada") }));
    let both = join(
        pb::composite_filter::Operator::And,
        vec![filter("__key__", Op::HasAncestor, ancestor), inbox()],
    );
    assert!(accepts("mail", pb::Query { filter: Some(both.clone()), ..newest() }));
    assert!(!accepts("other", pb::Query { filter: Some(both), ..newest() }));
}

#[test]
fn counts_stop_at_their_bounds_and_empty_sets_have_no_average() {
    use pb::aggregation_query::aggregation::{Count, Operator};
    let replica = mailbox("", 500);
    assert_eq!(replica.aggregate(aggregation(newest(), "folder")), [int(20), int(0), null()]);
    let mut counts = aggregation(query("User/ada", "Message", vec![], &[]), "time");
    for (one, up_to) in counts.aggregations.iter_mut().zip([0, 2, 7]) {
        one.operator = Some(Operator::Count(Count { up_to: Some(up_to) }));
    }
    replica.cost.take();
    assert_eq!(replica.aggregate(counts), [int(0), int(2), int(7)]);
    assert_eq!(replica.cost.take().scanned, 7);
}

#[test]
fn a_cursor_that_is_not_a_whole_position_is_refused() {
    let replica = mailbox("", 10);
    for order in [&["-__key__"][..], &["__key__"], &["folder", "-time"]] {
        let first = pb::Query { limit: Some(3), ..query("User/ada", "Message", vec![], order) };
        let cursor = replica.batch(&first).end_cursor;
        let accepts = |bytes: &[u8]| {
            let next = pb::Query { start_cursor: bytes.to_vec().into(), ..first.clone() };
            Read::query(scope(), None, next, None).is_ok()
        };
        // Its first ten bytes alone name the end of the results.
        assert!(accepts(&cursor) && (11..cursor.len()).all(|length| !accepts(&cursor[..length])));
        assert!([0, 0x10, 0xff].iter().all(|&byte| !accepts(&[&cursor[..], &[byte]].concat())));
    }
}

#[test]
fn a_limit_leaves_in_the_entities_that_lack_a_summed_property() {
    let mut replica = Replica::default();
    replica.write([
        upsert("User/ada/Entry/1", &[("credit", int(9))]),
        upsert("User/ada/Entry/2", &[]),
        upsert("User/ada/Entry/3", &[("credit", int(1))]),
        upsert("User/ada/Entry/4", &[("credit", int(2))]),
    ]);
    let first = |limit| aggregation(pb::Query { limit, ..query("User/ada", "Entry", vec![], &[]) }, "credit");
    assert_eq!(replica.aggregate(first(Some(1000))), [int(4), int(12), double(4.0)]);
    assert_eq!(replica.aggregate(first(Some(2))), [int(2), int(9), double(9.0)]);
    // With nothing beside it, a sum takes the lowest values, as Datastore's own does.
    let mut only_sum = first(Some(2));
    only_sum.aggregations = vec![only_sum.aggregations.remove(1)];
    assert_eq!(replica.aggregate(only_sum), [int(3)]);
}

#[test]
fn a_sum_of_doubles_is_exact_in_any_order() {
    let by_rank = "indexes: [{kind: Entry, properties: [{name: rank, direction: desc}]}]";
    let tiny = f64::from_bits(1);
    for (amounts, sum) in [
        (&[0.1, 0.2, 0.3][..], 0.6),
        (&[1e100, 1.0, -1e100], 1.0),
        (&[f64::MAX, f64::MAX, -f64::MAX], f64::MAX),
        (&[-f64::MAX, -f64::MAX], f64::NEG_INFINITY),
        (&[tiny, -1.0, 1.0, -3.0 * tiny], -2.0 * tiny),
    ] {
        for mut replica in [Replica::default(), Replica::with(by_rank)] {
            let entry = |(n, &amount)| {
                upsert(&format!("User/ada/Entry/{n}"), &[("rank", int(n)), ("amount", double(amount))])
            };
            replica.write((1..).zip(amounts).map(entry));
            assert_eq!(
                replica.aggregate(aggregation(query("User/ada", "Entry", vec![], &["-rank"]), "amount"))[1],
                double(sum)
            );
        }
    }
}

#[test]
fn sums_of_random_doubles_are_rounded_once() {
    let mut rng = fastrand::Rng::with_seed(0);
    for _ in 0..300 {
        // Integers of up to 110 bits that are doubles too, so that 128 bits hold their exact sum.
        let numbers: Vec<_> =
            (0..rng.usize(1..3000)).map(|_| i128::from(rng.i64(-1 << 50..1 << 50)) << rng.u8(..60)).collect();
        let mut replica = Replica::default();
        replica.write([upsert(
            "User/ada",
            &[("a", array(numbers.iter().map(|&number| double(number as f64))))],
        )]);
        let totals = replica.aggregate(aggregation(query("User/ada", "User", vec![], &[]), "a"));
        assert_eq!(totals[1], double(numbers.iter().sum::<i128>() as f64));
    }
}

fn events() -> Replica {
    let event = |id, title, days: &[i64]| {
        let days = array(days.iter().copied().map(int));
        upsert(
            &format!("User/ada/Event/{id}"),
            &[
                ("title", text(title)),
                ("calendar", text("work")),
                ("days", days),
                ("rooms", array([int(1), int(2)])),
            ],
        )
    };
    let mut replica = Replica::default();
    replica.write([
        event(1, "Standup", &[10, 11, 12, 13, 14]),
        event(2, "Review", &[14, 15]),
        event(3, "Party", &[10]),
    ]);
    replica
}

#[test]
fn a_projection_has_one_result_for_each_combination_of_the_projected_values_alone() {
    let replica = events();
    let titles = |filters, order: &[&str]| {
        let query =
            pb::Query { projection: projection(&["title"]), ..query("User/ada", "Event", filters, order) };
        let results = replica.results(&query).into_iter();
        Vec::from_iter(results.map(|result| result.entity.unwrap().properties["title"].clone()))
    };
    let calendars = filter("calendar", Op::In, array([text("work"), text("unused")]));
    let expected = ["Party", "Standup", "Review"].map(text);
    assert_eq!(titles(vec![calendars, filter("days", Op::GreaterThanOrEqual, int(10))], &[]), expected);
    assert_eq!(titles(vec![filter("days", Op::In, array([10, 11, 14].map(int)))], &["days"]), expected);
}

#[test]
fn an_aggregation_over_a_projection_goes_over_its_results() {
    let replica = events();
    let days = pb::Query { projection: projection(&["days"]), ..query("User/ada", "Event", vec![], &[]) };
    assert_eq!(replica.aggregate(aggregation(days.clone(), "days"))[..2], [int(8), int(99)]);
    let distinct = pb::Query { distinct_on: vec![property("days")], ..days.clone() };
    assert_eq!(replica.aggregate(aggregation(distinct, "days"))[..2], [int(6), int(75)]);
    // A property that is not projected counts once for each entity.
    assert_eq!(replica.aggregate(aggregation(days, "rooms"))[..2], [int(8), int(9)]);
}

/// Bug 1354.
#[test]
fn a_projected_timestamp_is_an_integer_of_microseconds_that_no_sum_takes() {
    let mut replica = Replica::default();
    let before_1970 =
        value(pb::value::ValueType::TimestampValue(prost_types::Timestamp { seconds: -2, nanos: 5000 }));
    replica.write([upsert("User/ada/Event/1", &[("at", array([before_1970, int(7)]))])]);
    let times = pb::Query { projection: projection(&["at"]), ..query("User/ada", "Event", vec![], &[]) };
    let found =
        replica.results(&times).into_iter().map(|result| result.entity.unwrap().properties["at"].clone());
    assert_eq!(Vec::from_iter(found), [pb::Value { meaning: 18, ..int(-1_999_995) }, int(7)]);
    assert_eq!(replica.aggregate(aggregation(times, "at"))[1], int(7));
}
