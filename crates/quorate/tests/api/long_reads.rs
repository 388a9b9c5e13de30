//! A query or a lookup that takes several replies shows one state of a group, or fails.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use quorate_entity::pb;
use quorate_entity::pb::property_filter::Operator;
use quorate_entity::pb::query_result_batch::MoreResultsType;
use quorate_entity::pb::read_options::ReadConsistency::{self, Eventual, Strong};
use quorate_entity::pb::value::ValueType;
use quorate_lab::Fault;
use tokio::task::JoinSet;
use tonic::{Code, Status};

use crate::Running;
use crate::calls::{Client, code, key};
use crate::expensive::{blob, filter, patiently, peak_memory, put, value};
use crate::over_http::{field, post};

const MESSAGES: usize = 2500;

async fn write(client: &Client, mutations: impl IntoIterator<Item = pb::Mutation>) {
    let mutations = Vec::from_iter(mutations);
    patiently(async || client.commit(None, &mutations).await).await.unwrap();
}

/// Gives every message the same `edition`, in one commit.
async fn rewrite(client: &Client, edition: i64) {
    let message = |number| put(&format!("ada/{number:04}"), value(ValueType::IntegerValue(edition)));
    write(client, (0..MESSAGES).map(message)).await;
}

/// Adds large entities, so that the replies to a current query are full after the messages 999 and 1999.
async fn add_ballast(client: &Client) {
    for paths in [&["0500a", "0500b", "0500c", "0500d", "0999a"][..], &["1999a", "1999b", "1999c", "1999d"]] {
        write(client, paths.iter().map(|path| put(&format!("ada/{path}"), blob(900_000)))).await;
    }
}

async fn batch(
    client: &Client,
    how: ReadConsistency,
    start: &Bytes,
    limit: Option<i32>,
) -> Result<pb::QueryResultBatch, Status> {
    client.run_with(how, mailbox(start, limit)).await
}

fn mailbox(start: &Bytes, limit: Option<i32>) -> pb::Query {
    let filter = Some(filter("__key__", Operator::HasAncestor, value(ValueType::KeyValue(key("ada")))));
    pb::Query { filter, start_cursor: start.clone(), limit, ..Default::default() }
}

fn editions(batch: &pb::QueryResultBatch) -> BTreeSet<i64> {
    let edition = |result: &pb::EntityResult| match result.entity.as_ref().unwrap().properties["a"].value_type
    {
        Some(ValueType::IntegerValue(edition)) => Some(edition),
        _ => None,
    };
    batch.entity_results.iter().filter_map(edition).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_batches_of_a_query_show_one_state_at_whichever_nodes_they_are_asked_for() {
    let running = Running::start(|_| {}).await;
    let (clients, mut edition) = (Vec::from_iter(running.nodes.iter().map(Client::plain)), 1);
    rewrite(&clients[0], edition).await;
    let limited = [Strong, Eventual].map(|how| [(how, Some(i32::MAX)), (how, Some(2400))]);
    for (how, mut limit) in limited.into_iter().flatten().chain([(Eventual, None)]) {
        let expected = limit.map_or(MESSAGES, |limit| MESSAGES.min(limit as usize));
        // A snapshot read must find the messages too.
        patiently(async || batch(&clients[0], Strong, &Bytes::new(), Some(1)).await).await.unwrap();
        let (mut cursor, mut seen, mut count) = (Bytes::new(), BTreeSet::new(), 0);
        for client in &clients {
            let found = patiently(async || batch(client, how, &cursor, limit).await).await.unwrap();
            seen.extend(editions(&found));
            count += found.entity_results.len();
            if found.more_results() != MoreResultsType::NotFinished {
                break;
            }
            (cursor, limit) =
                (found.end_cursor, limit.map(|limit| limit - found.entity_results.len() as i32));
            edition += 1;
            rewrite(&clients[4], edition).await;
        }
        assert_eq!((seen.len(), count), (1, expected), "{how:?} showed the editions {seen:?}");
    }

    // A new query from such a cursor is as fresh as it asks to be.
    add_ballast(&clients[0]).await;
    for (first, limit) in [(Strong, Some(50)), (Eventual, None)] {
        let cursor = patiently(async || batch(&clients[0], first, &Bytes::new(), None).await)
            .await
            .unwrap()
            .end_cursor;
        edition += 1;
        rewrite(&clients[0], edition).await;
        let page = patiently(async || batch(&clients[0], Strong, &cursor, limit).await).await.unwrap();
        assert_eq!(editions(&page), [edition].into());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_has_lost_its_snapshot_goes_on_only_while_its_results_are_unchanged() {
    let running = Running::start(|_| {}).await;
    let (first, other) = (Client::plain(&running.nodes[0]), Client::plain(&running.nodes[1]));
    rewrite(&other, 1).await;
    add_ballast(&other).await;
    let cursor =
        patiently(async || batch(&first, Strong, &Bytes::new(), None).await).await.unwrap().end_cursor;
    let region = running.nodes[0].region;
    running.demo.inject(Fault::Dark { region }).await.unwrap();
    let next = patiently(async || batch(&other, Strong, &cursor, None).await).await.unwrap();
    assert_eq!(editions(&next), [1].into());

    rewrite(&other, 2).await;
    // On a busy machine, the first batch may have come from another region, which can tell that it is too late.
    let refusal = code(batch(&other, Strong, &cursor, None).await);
    assert!(matches!(refusal, Code::Unavailable | Code::Aborted), "{refusal}");

    // The bytes after the header say where the snapshot is. Without them it is as good as expired.
    let mut expired = next.end_cursor.to_vec();
    expired[10..34].fill(0);
    let expired = Bytes::from(expired);
    assert_eq!(code(patiently(async || batch(&other, Strong, &expired, None).await).await), Code::Aborted);
}

/// Programs store the cursor of an unfinished batch, and start a new query from it, at once or after days.
#[tokio::test(flavor = "multi_thread")]
async fn a_stored_cursor_reads_the_present_state_if_the_results_before_it_are_unchanged() {
    let running = Running::start(|_| {}).await;
    let (first, other) = (Client::plain(&running.nodes[0]), Client::plain(&running.nodes[1]));
    rewrite(&first, 1).await;
    add_ballast(&first).await;
    let cursor =
        patiently(async || batch(&first, Strong, &Bytes::new(), None).await).await.unwrap().end_cursor;
    write(&first, [put("ada/1500", value(ValueType::IntegerValue(2)))]).await;

    let mut expired = cursor.to_vec();
    expired[10..34].fill(0);
    let expired = Bytes::from(expired);
    let next = patiently(async || batch(&other, Strong, &expired, None).await).await.unwrap();
    assert_eq!(editions(&next), [1, 2].into());

    let next = patiently(async || batch(&first, Strong, &cursor, None).await).await.unwrap();
    assert_eq!(editions(&next), [1, 2].into());
}

/// Bug 4051. Node's client hands out no such cursors, so only another library's can have brought it this one.
#[tokio::test(flavor = "multi_thread")]
async fn another_librarys_cursor_gives_a_current_answer_in_every_batch() {
    let running = Running::start(|_| {}).await;
    let (node, client) = (&running.nodes[0], Client::plain(&running.nodes[0]));
    rewrite(&client, 1).await;
    add_ballast(&client).await;
    let mut found = patiently(async || batch(&client, Strong, &Bytes::new(), None).await).await.unwrap();
    write(&client, [put("ada/2499", value(ValueType::IntegerValue(2)))]).await;
    while found.more_results() == MoreResultsType::NotFinished {
        let request = field(3, &mailbox(&found.end_cursor, None).encode_to_vec());
        let reply =
            patiently(async || post(node, "runQuery", "gl-node/20.20.2 gccl/10.1.0", &request).await).await;
        found = pb::RunQueryResponse::decode(reply.unwrap()).unwrap().batch.unwrap();
    }
    assert_eq!(editions(&found), [1, 2].into());
}

/// Bug 415. A request without a limit may be a new query or the rest of an old one. Its answer must suit both.
#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_gives_only_results_that_are_current_and_fit_the_earlier_ones() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    let next = async |cursor: &Bytes| patiently(async || batch(&client, Strong, cursor, None).await).await;
    let change = async |path| write(&client, [put(path, value(ValueType::IntegerValue(2)))]).await;
    rewrite(&client, 1).await;
    add_ballast(&client).await;
    let cursor = next(&Bytes::new()).await.unwrap().end_cursor;

    // A program that changes what it has read goes on.
    change("ada/0001").await;
    change("ada/2400").await;
    let second = next(&cursor).await.unwrap();
    assert_eq!((editions(&second), second.entity_results.len()), ([1].into(), 1004));
    assert_eq!(code(next(&second.end_cursor).await), Code::Aborted);
    change("ada/1500").await;
    assert_eq!(code(next(&cursor).await), Code::Aborted);

    // Bug 1200. A limit leaves the same doubt.
    let limited = async |cursor: &Bytes, limit| {
        patiently(async || batch(&client, Strong, cursor, Some(limit)).await).await
    };
    let first = async |limit| {
        let found = limited(&Bytes::new(), limit).await.unwrap();
        (found.end_cursor, limit - found.entity_results.len() as i32)
    };
    let (cursor, rest) = first(2000).await;
    change("ada/0002").await;
    change("ada/1200 and a half").await;
    for limit in [1900, rest] {
        assert_eq!(code(limited(&cursor, limit).await), Code::Aborted);
    }
    let (cursor, rest) = first(1100).await;
    change("ada/1000").await;
    assert_eq!(editions(&limited(&cursor, rest).await.unwrap()), [1, 2].into());
}

/// Bug 415. Each delivery adds a message ahead of the cursor. The second also changes the root, which is behind it.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_without_a_limit_shows_all_of_a_delivery_or_is_aborted() {
    let running = Running::start(|_| {}).await;
    let clients = Vec::from_iter(running.nodes.iter().map(Client::plain));
    let next = async |node: usize, cursor: &Bytes| {
        patiently(async || batch(&clients[node], Strong, cursor, None).await).await
    };
    let deliver = async |paths: &[&str], edition| {
        write(&clients[4], paths.iter().map(|path| put(path, value(ValueType::IntegerValue(edition))))).await;
    };
    rewrite(&clients[0], 0).await;
    add_ballast(&clients[0]).await;
    let first = next(0, &Bytes::new()).await.unwrap();
    deliver(&["ada/1500a"], 1).await;
    let second = next(1, &first.end_cursor).await.unwrap();
    deliver(&["ada", "ada/new1"], 2).await;
    assert_eq!(editions(&second), [0, 1].into());
    let refusal = next(2, &second.end_cursor).await.map(|it| editions(&it)).unwrap_err();
    assert!(
        refusal.code() == Code::Aborted && refusal.message().contains("read-only transaction"),
        "{refusal}"
    );

    // The command hands out no cursors, so it keeps one state whatever is written.
    let listing = tokio::task::spawn_blocking(move || running.command("query Counter/ada --json"));
    for edition in (4..).take_while(|_| !listing.is_finished()) {
        let both_ends = ["ada", "ada/new1"].map(|path| put(path, value(ValueType::IntegerValue(edition))));
        _ = clients[0].commit(None, &both_ends).await;
    }
    assert_eq!(listing.await.unwrap().lines().count(), MESSAGES + 12);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_transaction_that_was_begun_earlier_gets_the_keys_of_one_group_in_parts() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    let paths = ["user/1", "user/2", "user/3", "user/4", "user/5"];
    let keys = |paths: &[&str]| Vec::from_iter(paths.iter().map(|path| key(path)));
    write(&client, paths.map(|path| put(path, blob(900_000)))).await;

    let whole = patiently(async || client.lookup(keys(&paths[..4])).await).await.unwrap();
    assert_eq!((whole.found.len(), whole.deferred.len()), (4, 0));
    assert_eq!(code(patiently(async || client.lookup(keys(&paths)).await).await), Code::InvalidArgument);
    let beginning = patiently(async || client.lookup_read_only(None, keys(&paths)).await).await;
    assert_eq!(code(beginning), Code::InvalidArgument);
    let mut left = keys(&[&paths[..], &["other"]].concat());
    let refusal = loop {
        match patiently(async || client.lookup(left.clone()).await).await {
            Ok(reply) if reply.found.is_empty() && reply.deferred.len() == paths.len() => {
                left = reply.deferred
            }
            answer => break code(answer),
        }
    };
    assert_eq!(refusal, Code::InvalidArgument);

    let begun =
        patiently(async || client.lookup_read_only(None, keys(&["user"])).await).await.unwrap().transaction;
    let read = async |keys: Vec<_>| {
        patiently(async || client.lookup_read_only(Some(begun.clone()), keys.clone()).await).await.unwrap()
    };
    let first = read(keys(&paths)).await;
    assert!(!first.deferred.is_empty());
    write(&client, paths.map(|path| put(path, blob(1)))).await;
    let found = first.found.into_iter().chain(read(first.deferred).await.found);
    let is_old = Vec::from_iter(found.map(|result| result.entity.unwrap().properties["a"] == blob(900_000)));
    assert_eq!(is_old, [true; 5]);
}

/// The client refuses a reply of over 4 MiB, and these keys alone have 1.4 MB.
#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_of_many_groups_leaves_room_for_the_keys_that_it_defers() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    let paths = Vec::from_iter((0..1000).map(|n| format!("{}/{n}{}", n / 10, "u".repeat(1400))));
    for some in paths.chunks(250) {
        write(&client, some.iter().map(|path| put(path, blob(20_000)))).await;
    }
    let (mut left, mut found) = (Vec::from_iter(paths.iter().map(|path| key(path))), 0);
    while !left.is_empty() {
        let reply = patiently(async || client.lookup(left.clone()).await).await.unwrap();
        (left, found) = (reply.deferred, found + reply.found.len());
    }
    assert_eq!(found, paths.len());
}

/// No group's answer is large, but each lookup gathers 3.4 MB of them.
#[tokio::test(flavor = "multi_thread")]
async fn the_small_answers_that_wide_lookups_gather_are_counted() {
    let running = Running::start(|options| {
        // With so few places, each lookup asks one group at a time, and they all advance side by side.
        (options.partitions, options.settings) =
            (Some(2), vec!["workers=2".into(), "max_requests=800".into()]);
    })
    .await;
    let (client, node) = (Client::plain(&running.nodes[0]), running.nodes[0].pid.unwrap());
    let groups = Vec::from_iter((0..220).map(|n| n.to_string()));
    for some in groups.chunks(16) {
        write(&client, some.iter().map(|group| put(group, blob(15_000)))).await;
    }
    let keys = Vec::from_iter(groups.iter().map(|group| key(group)));
    patiently(async || client.lookup(keys.clone()).await).await.unwrap();
    let (before, mut callers) = (peak_memory(node), JoinSet::new());
    for client in [(); 20].map(|()| Client::plain(&running.nodes[0])).iter().cycle().take(1000) {
        let (client, keys) = (client.clone(), keys.clone());
        callers.spawn(async move { code(client.lookup(keys).await) });
    }
    let codes = callers.join_all().await;
    let growth = peak_memory(node) - before;
    println!(
        "{} lookups succeeded, and the node grew by {growth} MiB",
        codes.iter().filter(|&&it| it == Code::Ok).count()
    );
    assert!(codes.contains(&Code::Ok) && !codes.contains(&Code::InvalidArgument), "{codes:?}");
    assert!(growth < 750, "the node's peak memory grew by {growth} MiB");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 3108:")]
async fn known_issue_3108_a_long_current_query_outlasts_changes_on_both_sides_of_its_cursor() {
    let running = Running::start(|_| {}).await;
    let client = &Client::plain(&running.nodes[0]);
    rewrite(client, 0).await;
    add_ballast(client).await;
    let first = patiently(async || batch(client, Strong, &Bytes::new(), None).await).await.unwrap();
    rewrite(client, 1).await;
    let second = patiently(async || batch(client, Strong, &first.end_cursor, None).await).await;
    assert_ne!(code(second), Code::Aborted, "known issue 3108: it is aborted");
}

/// Python's later requests lack the end cursor.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 3109:")]
async fn known_issue_3109_pythons_query_of_over_4_mib_reaches_its_end_cursor() {
    let running = Running::start(|_| {}).await;
    let client = &Client::plain(&running.nodes[0]);
    write(client, (1..=7).map(|number| put(&format!("ada/{number}"), blob(900_000)))).await;
    let run = async |query: pb::Query| patiently(async || client.run(query.clone()).await).await;
    let end_cursor =
        run(pb::Query { offset: 5, ..mailbox(&Bytes::new(), Some(1)) }).await.unwrap().end_cursor;
    let first = run(pb::Query { end_cursor, ..mailbox(&Bytes::new(), None) }).await.unwrap();
    let rest = run(mailbox(&first.end_cursor, None)).await;
    assert_ne!(code(rest), Code::InvalidArgument, "known issue 3109: the rest is refused");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 3100:")]
async fn known_issue_3100_the_queries_into_which_ndb_splits_an_in_show_one_state() {
    let running = Running::start(|_| {}).await;
    let client = &Client::plain(&running.nodes[0]);
    let (mut found, number) = (0, |number| value(ValueType::IntegerValue(number)));
    for (stored, asked) in [(2, 1), (1, 2)] {
        write(client, [put("ada", number(stored))]).await;
        let kind = vec![pb::KindExpression { name: "Counter".into() }];
        let query = pb::Query {
            kind,
            filter: Some(filter("a", Operator::Equal, number(asked))),
            ..Default::default()
        };
        found += patiently(async || client.run(query.clone()).await).await.unwrap().entity_results.len();
    }
    assert_eq!(found, 1, "known issue 3100: an entity that has always matched is missed");
}
