//! Reads of several replies, followed as the official clients follow them.

use prost::Message;
use quorate_entity::pb::query_result_batch::MoreResultsType as More;
use quorate_entity::{Habits, Read, pb};

use crate::build::*;
use crate::cost::mailbox;
use crate::replica::{Replica, follow, listing, lookup};

fn messages() -> pb::Query {
    query("User/ada", "Message", vec![], &[])
}

/// Follows a query as the Python client does, which sends the end cursor only with its first request.
fn count_forgetting_the_end(replica: &Replica, query: pb::Query, habits: Habits) -> Option<usize> {
    let (mut end_cursor, mut is_refused) = (query.end_cursor.clone(), false);
    let results = follow(&query, |query| {
        let request = pb::Query { end_cursor: std::mem::take(&mut end_cursor), ..query.clone() };
        let reply = replica.read(&with_habits(&request, habits));
        is_refused = reply.check_end().is_err();
        pb::RunQueryResponse::decode(reply.body).unwrap().batch.unwrap_or_default()
    });
    (!is_refused).then_some(results.len())
}

#[test]
fn a_query_stops_at_its_end_although_its_later_requests_name_none() {
    let replica = mailbox("", 3000);
    let end_cursor = replica.results(&messages())[2199].cursor.clone();
    for limit in [None, Some(5000)] {
        let query = pb::Query { end_cursor: end_cursor.clone(), limit, ..messages() };
        assert_eq!(count_forgetting_the_end(&replica, query, Habits::default()), Some(2200));
    }
}

/// Bug 415. The second request may be a new query, which must not stop at the end of the first.
#[test]
fn a_request_that_may_or_may_not_have_an_end_is_refused_if_that_matters() {
    let ((replica, _), all) = (bodies(8, "b", 900_000), query("User/ada", "Body", vec![], &[]));
    let up_to = |last: usize, limit| {
        let end_cursor = replica.results(&all)[last - 1].cursor.clone();
        count_forgetting_the_end(&replica, pb::Query { end_cursor, limit, ..all.clone() }, Habits::default())
    };
    assert_eq!([up_to(6, None), up_to(6, Some(7)), up_to(6, Some(1001))], [None; 3]);
    assert_eq!([up_to(4, None), up_to(8, None), up_to(6, Some(5))], [4, 8, 5].map(Some));
}

/// Bug 1200.
#[test]
fn no_limit_proves_a_continuation() {
    let ((replica, _), all) = (bodies(8, "b", 900_000), query("User/ada", "Body", vec![], &[]));
    let may_be_new = |limits: &[i32]| {
        let mut request = pb::Query { limit: Some(limits[0]), ..all.clone() };
        for &limit in &limits[1..] {
            (request.start_cursor, request.limit) = (replica.batch(&request).end_cursor, Some(limit));
        }
        listing(&request).may_be_new()
    };
    assert!(may_be_new(&[1001, 998, 995]));
    assert!(may_be_new(&[20, 17]) && may_be_new(&[2000, 1998]) && may_be_new(&[2000, 1998, 1995]));
}

#[test]
fn the_cursor_of_an_unfinished_batch_is_only_a_position_for_any_other_query() {
    let replica = mailbox("", 1500);
    let end_cursor = replica.results(&messages())[1099].cursor.clone();
    let habits = Habits { repeats_the_end: true, ..Habits::default() };
    let cursor = first_cursor(&replica, &pb::Query { end_cursor, ..messages() }, habits);
    let from = |query| pb::Query { start_cursor: cursor.clone(), ..query };
    assert_eq!(replica.results(&from(pb::Query { limit: Some(400), ..messages() })).len(), 400);
    assert_eq!(replica.results(&from(query("User/ada", "Message", vec![], &["-__key__"]))).len(), 1000);
    assert_eq!(replica.results(&pb::Query { end_cursor: cursor.clone(), ..messages() }).len(), 1000);
    assert_eq!(replica.aggregate(aggregation(from(messages()), "time"))[0], int(500));
    for length in 11..cursor.len() {
        let cut = pb::Query { start_cursor: cursor.slice(..length), ..messages() };
        let Ok((_, read)) = Read::query(scope(), None, cut, None) else { continue };
        // What is left may be the start of the order, as for any cursor.
        replica.read(&read);
    }
}

/// The ndb client counts by skipping, until it is told that there are no more results.
#[test]
fn an_empty_batch_before_an_end_cursor_says_that_there_are_no_more_results() {
    let replica = mailbox("", 10);
    let end_cursor = replica.results(&messages())[4].cursor.clone();
    let skipping = pb::Query { end_cursor, offset: 10_000, limit: Some(1), ..messages() };
    let first = replica.batch(&skipping);
    assert_eq!((first.skipped_results, first.more_results()), (5, More::MoreResultsAfterCursor));
    let second = replica.batch(&pb::Query { start_cursor: first.end_cursor, ..skipping });
    assert_eq!((second.skipped_results, second.more_results()), (0, More::NoMoreResults));
}

/// The last position of a batch is sent twice, and here each has 0.7 MB.
#[test]
fn a_batch_with_long_positions_fits_in_a_reply() {
    let far =
        value(pb::value::ValueType::KeyValue(key(&vec![format!("K/{}", "\0".repeat(1400)); 4].join("/"))));
    let names = Vec::from_iter((0..60).map(|number| format!("p{number}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let mut replica = Replica::default();
    for (id, size) in [(1, 1), (2, 1), (3, 700_000), (4, 1)] {
        let properties = names.iter().map(|name| (*name, far.clone())).chain([("text", filler(size))]);
        replica.write([upsert(&format!("User/ada/Doc/{id}"), &Vec::from_iter(properties))]);
    }
    // `Replica::batch` looks at the size.
    assert_eq!(replica.results(&query("User/ada", "Doc", vec![], &names)).len(), 4);
}

fn bodies(count: usize, name: &str, size: usize) -> (Replica, Vec<pb::Key>) {
    let paths = Vec::from_iter((0..count).map(|number| format!("User/ada/Body/{name}{number}")));
    let mut replica = Replica::default();
    for path in &paths {
        replica.write([upsert(path, &[("text", filler(size))])]);
    }
    (replica, paths.iter().map(|path| key(path)).collect())
}

#[test]
fn a_lookup_of_one_group_is_answered_whole_or_not_at_all() {
    let (replica, _) = bodies(5, "b", 900_000);
    let paths =
        ["User/ada/Body/b0", "User/ada/Body/b1", "User/ada/Body/b2", "User/ada/Body/b3", "User/ada/Body/b4"];
    assert_eq!(replica.lookup(&lookup(&paths[..4])).found.len(), 4);
    let too_large = replica.read(&lookup(&paths));
    assert!(too_large.body.is_empty() && too_large.needs_room.is_some());
}

/// Follows the deferred keys of a transaction's lookup, and returns how many entities each reply had.
pub fn follow_deferred(replica: &Replica, mut keys: Vec<pb::Key>) -> Result<Vec<usize>, String> {
    let mut replies = Vec::new();
    while !keys.is_empty() {
        let read = Read::lookups(scope(), keys, None).map_err(|why| why.to_string())?.remove(0).1;
        let body = replica.read(&read.in_parts()).body;
        assert!(body.len() <= 4 << 20, "a reply has {} bytes", body.len());
        let response = pb::LookupResponse::decode(body).unwrap();
        replies.push(response.found.len());
        keys = response.deferred;
    }
    Ok(replies)
}

#[test]
fn a_reply_leaves_room_for_the_keys_that_it_defers() {
    let name = ["n".repeat(1000).as_str(); 3].join("/Body/");
    let (replica, keys) = bodies(1000, &name, 20_000);
    assert_eq!(follow_deferred(&replica, keys).unwrap().iter().sum::<usize>(), 1000);
}

/// The Python client stops after 128 replies, and says nothing of the keys that are left.
#[test]
fn a_lookup_ends_within_the_replies_that_every_client_follows_or_is_refused() {
    let (mut replica, mut keys) = bodies(1, "b", 1_000_000);
    // All the entities share the memory of one row.
    let (row, entity) =
        replica.rows.0.first_key_value().map(|(row, entity)| (row.clone(), entity.clone())).unwrap();
    let name = row.windows(2).rposition(|bytes| bytes == b"b0").unwrap();
    for number in 1..600 {
        let own = [&row[..name], format!("b{number}").as_bytes(), &row[name + 2..]].concat();
        replica.rows.0.insert(own, entity.clone());
        keys.push(key(&format!("User/ada/Body/b{number}")));
    }
    assert_eq!(follow_deferred(&replica, keys[..380].into()).unwrap().iter().sum::<usize>(), 380);
    let refusal = follow_deferred(&replica, keys).map(|replies| replies.len()).unwrap_err();
    assert!(refusal.contains("has taken 112 replies"), "{refusal}");
}

#[test]
fn a_cursor_with_a_value_that_no_entity_can_have_is_refused() {
    let mut replica = Replica::default();
    replica.write([upsert("User/ada/Doc/mmmm", &[])]);
    let docs = query("User/ada", "Doc", vec![], &[]);
    let cursor = replica.batch(&docs).end_cursor;
    let name = cursor.windows(4).rposition(|bytes| bytes == b"mmmm").unwrap();
    let with_name = |length| {
        let start_cursor = [&cursor[..name], &vec![b'm'; length], &cursor[name + 4..]].concat().into();
        pb::Query { start_cursor, ..docs.clone() }
    };
    replica.read(&listing(&with_name(1500)));
    assert!(Read::query(scope(), None, with_name(1_000_000), None).is_err());
}

/// The ndb client leaves out the results that it believes to be deleted, and asks for as many more.
#[test]
fn a_request_continues_a_query_unless_it_has_the_full_limit_again_or_less_than_the_rest() {
    let replica = mailbox("", 1200);
    let start_cursor = replica.batch(&pb::Query { limit: Some(1500), ..messages() }).end_cursor;
    let continues = |limit| {
        listing(&pb::Query { start_cursor: start_cursor.clone(), limit, ..messages() })
            .continuation()
            .is_some()
    };
    assert_eq!([Some(500), Some(505), Some(1499)].map(continues), [true; 3]);
    assert_eq!([Some(499), Some(1500), None].map(continues), [false; 3]);
}

/// The ndb client counts by asking again and again for one result after 10,000, until it is told that there are no more.
#[test]
fn every_later_request_of_a_count_by_skipping_continues_the_first_or_can_find_nothing() {
    let mut replica = mailbox("", 25_000);
    let end_cursor = replica.results(&messages())[22_000].cursor.clone();
    replica.write([delete("User/ada/Message/22001")]);
    let (mut request, mut count) =
        (pb::Query { end_cursor, offset: 10_000, limit: Some(1), ..messages() }, 0);
    loop {
        let batch = replica.batch(&request);
        count += batch.skipped_results as usize + batch.entity_results.len();
        if batch.more_results() == More::NoMoreResults {
            break;
        }
        request.start_cursor = batch.end_cursor;
        if listing(&request).continuation().is_none() {
            // This request reads a later state.
            replica.write([delete("User/ada/Message/1"), upsert("User/ada/Message/22001", &[])]);
        }
    }
    assert_eq!(count, 22_000);
}

/// Whether the query goes on from the cursor of its second batch after these writes, although that batch's state is gone.
/// If so, all its results must be those of the new state.
fn goes_on_after(query: &pb::Query, writes: Vec<pb::Mutation>) -> bool {
    let (mut replica, mut writes, mut batches) = (mailbox("", 2500), Some(writes), 0);
    let mut goes_on = true;
    let results = follow(query, |query| {
        batches += 1;
        if batches == 3 {
            replica.write(writes.take().unwrap());
        }
        let reply = replica.read(&listing(query).in_one_state());
        goes_on &= !reply.is_other_state;
        let mut over = pb::QueryResultBatch::default();
        over.set_more_results(More::NoMoreResults);
        pb::RunQueryResponse::decode(reply.body).unwrap().batch.unwrap_or(over)
    });
    assert!(writes.is_none() && (!goes_on || results == replica.results(query)));
    goes_on
}

#[test]
fn a_query_goes_on_in_a_later_state_exactly_if_that_has_the_same_results_so_far() {
    let put = |id: &str| upsert(&format!("User/ada/Message/{id}"), &[("time", int(i64::MAX))]);
    let remove = |id: &str| delete(&format!("User/ada/Message/{id}"));
    let keys = pb::Query { projection: projection(&["__key__"]), ..messages() };
    let by_time = query("User/ada", "Message", vec![], &["time"]);
    let skipping = pb::Query { offset: 10, limit: Some(2400), ..messages() };
    for query in [&messages(), &keys, &by_time, &skipping] {
        assert!(goes_on_after(query, vec![put("2400"), remove("2300"), put("new"), upsert("User/ada", &[])]));
        for id in ["1", "1500", "2000"] {
            assert!(!goes_on_after(query, vec![remove(id)]));
            assert_eq!(goes_on_after(query, vec![put(id)]), *query == keys);
        }
    }
    assert!(!goes_on_after(&query("User/ada", "Message", vec![], &["-time"]), vec![put("new")]));

    // What lies before the query's own start does not matter.
    let start_cursor = mailbox("", 2500).results(&messages())[99].cursor.clone();
    let later = pb::Query { start_cursor, ..messages() };
    assert!(goes_on_after(&later, vec![remove("100")]) && !goes_on_after(&later, vec![remove("101")]));
}

/// The ndb client takes off its limit only the results that its cache does not hide, and here it hides them all.
#[test]
fn a_query_of_ndb_goes_on_in_one_state_although_its_cache_has_hidden_a_whole_batch() {
    let (replica, _) = bodies(6, "b", 900_000);
    let bodies = pb::Query { limit: Some(5), ..query("User/ada", "Body", vec![], &[]) };
    let first = replica.batch(&bodies);
    assert_eq!(first.more_results(), More::NotFinished);
    let next = pb::Query { start_cursor: first.end_cursor, ..bodies };
    assert!(continues(&next, Habits { may_hide_a_batch: true, ..Habits::default() }));
    assert!(!continues(&next, Habits::default()), "any other client's program is asking for its next page");
}

fn with_habits(query: &pb::Query, habits: Habits) -> Read {
    Read::parse_query(scope(), None, &query.encode_to_vec(), None, habits).unwrap().1
}

fn first_cursor(replica: &Replica, query: &pb::Query, habits: Habits) -> bytes::Bytes {
    pb::RunQueryResponse::decode(replica.read(&with_habits(query, habits)).body)
        .unwrap()
        .batch
        .unwrap()
        .end_cursor
}

fn continues(query: &pb::Query, habits: Habits) -> bool {
    with_habits(query, habits).continuation().is_some()
}

#[test]
fn a_request_without_the_end_is_a_new_query_if_its_client_repeats_the_end() {
    let replica = mailbox("", 1500);
    let end_cursor = replica.results(&messages())[1099].cursor.clone();
    let habits = Habits { repeats_the_end: true, ..Habits::default() };
    let start_cursor =
        first_cursor(&replica, &pb::Query { end_cursor: end_cursor.clone(), ..messages() }, habits);
    let next = pb::Query { start_cursor, ..messages() };
    assert!(!continues(&next, habits) && continues(&pb::Query { end_cursor, ..next }, habits));
}

/// The order of a few keys cannot count the replies, however often each of them is repeated.
#[test]
fn a_lookup_that_repeats_a_few_large_entities_ends_within_the_replies_that_every_client_follows() {
    let (replica, keys) = bodies(8, "b", 1_000_000);
    let repeated = Vec::from_iter(keys.iter().flat_map(|key| vec![key.clone(); 100]));
    let replies = follow_deferred(&replica, repeated).unwrap();
    assert!(replies.len() <= 128, "it took {} replies", replies.len());
}

/// Bug 415.
#[test]
fn a_current_batch_fits_the_earlier_state_only_if_that_has_the_same_results() {
    let put = |id: &str| upsert(&format!("User/ada/Message/{id}"), &[("time", int(i64::MAX))]);
    let remove = |id: &str| delete(&format!("User/ada/Message/{id}"));
    let earlier = mailbox("", 1200);
    let fits = |query: &pb::Query, writes: &[pb::Mutation]| {
        let next = listing(&pb::Query { start_cursor: earlier.batch(query).end_cursor, ..query.clone() });
        let mut present = earlier.clone();
        writes.iter().for_each(|write| drop(present.write([write.clone()])));
        let overlap = present.read(&next.clone().comparing()).overlap.unwrap();
        !earlier.read(&next.confirming(overlap)).is_other_state
    };
    let keys_by_time =
        pb::Query { projection: projection(&["__key__"]), ..query("User/ada", "Message", vec![], &["time"]) };
    for query in [&messages(), &keys_by_time] {
        assert!(fits(query, &[remove("1")]));
        for ahead in [&[put("1100")][..], &[put("new")], &[remove("1200")], &[remove("1200"), put("1200")]] {
            assert!(!fits(query, ahead));
        }
    }
    assert!(fits(&messages(), &[put("1")]) && !fits(&keys_by_time, &[put("1")]), "it would come twice");
}

/// Bug 415. A write could abort it between two batches.
#[test]
fn a_current_query_that_fits_in_a_reply_takes_one_batch() {
    let habits = Habits { is_current: true, ..Habits::default() };
    let large = query("User/ada", "Body", vec![], &[]);
    for (replica, query) in [(mailbox("", 3000), messages()), (bodies(4, "b", 1_000_000).0, large)] {
        for limit in [None, Some(20), Some(5000)] {
            assert_eq!(
                replica.read(&with_habits(&pb::Query { limit, ..query.clone() }, habits)).unfinished,
                None
            );
        }
    }
}

/// Bug 4056.
#[test]
fn a_full_batch_leaves_room_for_its_query() {
    let long = value(pb::value::ValueType::StringValue("x".repeat(1400)));
    let unlike = pb::PropertyFilter {
        property: Some(pb::PropertyReference { name: "time".into() }),
        op: pb::property_filter::Operator::NotEqual.into(),
        value: Some(long),
    };
    let unlike = pb::Filter { filter_type: Some(pb::filter::FilterType::PropertyFilter(unlike)) };
    let (mut replica, query) = (Replica::default(), query("User/ada", "Message", vec![unlike], &[]));
    for first in (1..40_000).step_by(1000) {
        replica.write(
            (first..first + 1000).map(|id| upsert(&format!("User/ada/Message/{id}"), &[("time", int(id))])),
        );
    }
    let reply = replica.read(&with_habits(&query, Habits { is_current: true, ..Habits::default() }));
    let bytes = reply.body.len() + query.encoded_len();
    assert!(reply.unfinished.is_some() && (4_190_000..=4 << 20).contains(&bytes), "{bytes}");
}

/// Bug 415. The request is the same, byte for byte, as that of an iterator.
#[test]
fn a_new_query_for_exactly_the_rest_of_a_large_limit_is_current() {
    let first = mailbox("", 1200).batch(&pb::Query { limit: Some(2000), ..messages() });
    let limit = Some(2000 - first.entity_results.len() as i32);
    assert!(listing(&pb::Query { start_cursor: first.end_cursor, limit, ..messages() }).may_be_new());
}

/// After an empty last batch, the Go client would leave its program with the cursor of the unfinished one before it.
/// Programs keep that last cursor, to ask later what has been added.
#[test]
fn a_full_batch_that_has_the_last_result_is_finished() {
    for order in ["__key__", "-time"] {
        let more =
            |count| mailbox("", count).batch(&query("User/ada", "Message", vec![], &[order])).more_results();
        assert_eq!([1000, 1001].map(more), [More::NoMoreResults, More::NotFinished]);
    }
    let more =
        |count| bodies(count, "b", 900_000).0.batch(&query("User/ada", "Body", vec![], &[])).more_results();
    assert_eq!([3, 4].map(more), [More::NoMoreResults, More::NotFinished]);
}

#[test]
fn the_batches_of_an_export_grow() {
    let (replica, mut sizes) = (mailbox("", 9000), Vec::new());
    follow(&messages(), |query| {
        Some(replica.batch(query)).inspect(|it| sizes.push(it.entity_results.len())).unwrap()
    });
    assert_eq!(sizes, [1000, 1000, 1000, 1000, 5000]);
}
