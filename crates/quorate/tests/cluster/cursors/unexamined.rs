//! The later batches of libraries that get their requests for them wrong.

use tempfile::TempDir;
use tonic::Code;

use super::libraries::{GO, Library, NODE, PHP, RUBY, entities, is_unfinished};
use crate::build::{Op, filter, value};
use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{Client, integer, key, pb, put_noise, upsert};
use crate::open::{all_of, connect, outside_a_transaction};
use crate::serve::Server;

fn item(number: i64) -> pb::Key {
    key(&[("Box", 1), ("Item", number)])
}

async fn with_items(count: i64) -> (Server, Client, TempDir) {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::new(&server.address);
    for numbers in Vec::from_iter(1..=count).chunks(1000) {
        client.commit(None, numbers.iter().map(|&it| upsert(item(it))).collect()).await.unwrap();
    }
    (server, client, folder)
}

fn of_the_box() -> pb::Query {
    let root = value(pb::value::ValueType::KeyValue(key(&[("Box", 1)])));
    pb::Query { filter: Some(filter("__key__", Op::HasAncestor, root)), ..all_of("Item") }
}

/// Bug 6405. For Go, the same requests are a program's new queries from stored cursors.
#[tokio::test]
async fn an_offset_is_skipped_once_whatever_the_later_requests_make_of_it() {
    let (server, _, _folder) = with_items(11_000).await;
    for (header, query, [offset, later_offset], count) in [
        (PHP, all_of("Item"), [10, 10], 10_990),
        (PHP, all_of("Item"), [10_500, 10_500], 500),
        (RUBY, all_of("Item"), [10_500, 0], 500),
        (RUBY, of_the_box(), [10_500, 0], 500),
        (RUBY, of_the_box(), [10_500, 501], 500),
        (RUBY, of_the_box(), [10_500, 1], 1000),
        (GO, of_the_box(), [10_500, 0], 1001),
    ] {
        let library = Library(&server.address, header);
        let first = library.batch(None, pb::Query { offset, ..query.clone() }).await.unwrap();
        let found = library.follow(None, &pb::Query { offset: later_offset, ..query }, first).await.unwrap();
        assert_eq!(found.len(), count, "{header}, with the offsets {offset} and {later_offset}");
        assert_eq!(found[0].key.as_ref().unwrap().path, item(11_001 - count as i64).path);
    }

    // A cursor that Ruby was given is a position for any other library, and a damaged one is refused.
    let (ruby, go) = (Library(&server.address, RUBY), Library(&server.address, GO));
    let cursor = ruby.batch(None, pb::Query { offset: 10_500, ..of_the_box() }).await.unwrap().end_cursor;
    let from = |start_cursor| pb::Query { start_cursor, ..of_the_box() };
    assert_eq!(go.batch(None, from(cursor.clone())).await.unwrap().entity_results.len(), 1001);
    let up_to = pb::Query { end_cursor: cursor.clone(), offset: 9_990, ..of_the_box() };
    assert_eq!(go.batch(None, up_to).await.unwrap().entity_results.len(), 9);
    for length in 1..20 {
        assert_eq!(
            ruby.batch(None, from(cursor.slice(..length))).await.unwrap_err().code(),
            Code::InvalidArgument
        );
    }
}

/// Bug 5701.
#[tokio::test]
async fn a_query_with_an_ancestor_an_offset_and_a_limit_gets_its_page() {
    let (server, _, _folder) = with_items(10).await;
    for header in [RUBY, PHP] {
        let query = pb::Query { offset: 3, limit: Some(2), ..of_the_box() };
        let batch = Library(&server.address, header).batch(None, query).await.unwrap();
        let paths = Vec::from_iter(entities(batch.entity_results).map(|it| it.key.unwrap().path));
        assert_eq!(paths, [item(4).path, item(5).path], "{header}");
    }
}

/// Bug 6401.
#[tokio::test]
async fn a_batch_that_has_left_its_transaction_is_still_checked_by_its_commit() {
    let (server, client, _folder) = with_items(2500).await;
    let (ruby, query) = (Library(&server.address, RUBY), of_the_box());
    let begin = async || {
        let transaction = client.begin().await.unwrap();
        let first =
            ruby.batch(Some(ConsistencyType::Transaction(transaction.clone())), query.clone()).await.unwrap();
        assert!(is_unfinished(&first));
        (Some(transaction), first)
    };
    for has_rival in [false, true] {
        let (transaction, first) = begin().await;
        assert_eq!(ruby.follow(None, &query, first.clone()).await.unwrap().len(), 2500);
        if has_rival {
            client.commit(None, vec![upsert(item(2400))]).await.unwrap();
        }
        let commit = client.commit(transaction, vec![upsert(item(2400))]).await;
        assert_eq!(commit.err().map(|it| it.code()), has_rival.then_some(Code::Aborted));
        assert_eq!(ruby.follow(None, &query, first).await.unwrap().len(), 2500, "its cursor outlives it");
    }

    // While the transaction is open, the request may also be a new query, which must not be given that one's older state.
    let (_, first) = begin().await;
    client.commit(None, vec![upsert(item(1400))]).await.unwrap();
    assert_eq!(ruby.follow(None, &query, first.clone()).await.unwrap_err().code(), Code::Aborted);
    assert_eq!(Library(&server.address, GO).follow(None, &query, first).await.unwrap().len(), 2500);
}

#[tokio::test]
async fn a_batch_does_not_leave_a_read_only_transaction_that_has_been_lost() {
    let (server, client, folder) = with_items(1500).await;
    let mode = Some(pb::transaction_options::Mode::ReadOnly(Default::default()));
    let transaction = client.begin_with(pb::TransactionOptions { mode }).await.unwrap();
    let within = Some(ConsistencyType::Transaction(transaction));
    let first = Library(&server.address, RUBY).batch(within, of_the_box()).await.unwrap();
    client.commit(None, vec![upsert(item(1400))]).await.unwrap();
    drop(server);
    let server = Server::start(folder.path(), &[]);
    let rest = Library(&server.address, RUBY).follow(None, &of_the_box(), first).await;
    assert_eq!(rest.map(|it| it.len()).map_err(|it| it.code()), Err(Code::Aborted));
}

#[tokio::test]
async fn a_query_from_another_librarys_cursor_does_not_stop_at_that_querys_end() {
    let (server, _, _folder) = with_items(3000).await;
    let (ruby, node) = (Library(&server.address, RUBY), Library(&server.address, NODE));
    let end_cursor = node
        .batch(None, pb::Query { offset: 2499, limit: Some(1), ..of_the_box() })
        .await
        .unwrap()
        .end_cursor;
    let ended = pb::Query { end_cursor, ..of_the_box() };
    let first = node.batch(None, ended.clone()).await.unwrap();
    assert_eq!(node.follow(None, &ended, first.clone()).await.unwrap().len(), 2500);
    assert_eq!(node.follow(None, &of_the_box(), first).await.unwrap().len(), 3000);
    assert_eq!(
        ruby.follow(None, &ended, ruby.batch(None, ended.clone()).await.unwrap()).await.unwrap().len(),
        2500
    );
}

#[tokio::test]
async fn an_aggregation_without_a_database_counts_the_one_that_its_header_names() {
    use pb::aggregation_query::aggregation::Operator;
    let (server, _, _folder) = with_items(7).await;
    let commit = outside_a_transaction((1..=3).map(|it| upsert(item(it))).collect()).into_inner();
    connect(&server.address)
        .commit(pb::CommitRequest { database_id: "second".into(), ..commit })
        .await
        .unwrap();
    let count = pb::aggregation_query::Aggregation {
        alias: "n".into(),
        operator: Some(Operator::Count(Default::default())),
    };
    let query_type = Some(pb::aggregation_query::QueryType::NestedQuery(of_the_box()));
    let query = pb::AggregationQuery { aggregations: vec![count], query_type };
    for (prefix, expected) in [("", 7), ("/databases/", 7), ("/databases/second", 3)] {
        let query_type = Some(pb::run_aggregation_query_request::QueryType::AggregationQuery(query.clone()));
        let mut request = tonic::Request::new(pb::RunAggregationQueryRequest {
            project_id: "test".into(),
            query_type,
            ..Default::default()
        });
        request
            .metadata_mut()
            .insert("google-cloud-resource-prefix", format!("projects/test{prefix}").parse().unwrap());
        let batch = connect(&server.address)
            .run_aggregation_query(request)
            .await
            .unwrap()
            .into_inner()
            .batch
            .unwrap();
        assert_eq!(integer(&batch.aggregation_results[0].aggregate_properties["n"]), expected, "{prefix}");
    }
}

#[tokio::test]
async fn a_batch_that_has_lost_its_consistency_mixes_no_two_states() {
    let (server, client, _folder) = with_items(1500).await;
    let (ruby, how) =
        (Library(&server.address, RUBY), ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into()));
    let first = ruby.batch(Some(how), of_the_box()).await.unwrap();
    client.commit(None, vec![upsert(item(1)), upsert(item(1400))]).await.unwrap();
    assert_eq!(ruby.follow(None, &of_the_box(), first).await.unwrap_err().code(), Code::Aborted);
}

/// Bug 5640. Ruby's library names the transaction only in a lookup's first two requests.
#[tokio::test]
async fn a_lookup_that_would_leave_its_transaction_is_refused_at_its_first_request() {
    let (server, client, _folder) = with_items(0).await;
    for part in 1..=10 {
        client.commit(None, vec![put_noise(1, part, 950_000)]).await.unwrap();
    }
    let replies = async |library, is_in_a_transaction: bool, parts| {
        let within =
            is_in_a_transaction.then_some(ConsistencyType::Transaction(client.begin().await.unwrap()));
        let mut rest = Vec::from_iter((1..=parts).map(|part| key(&[("Idle", 1), ("Part", part)])));
        let mut sizes = Vec::new();
        while !rest.is_empty() {
            let reply = Library(&server.address, library).lookup(within.clone(), rest).await;
            let reply = reply.map_err(|why| (sizes.len(), why.code()))?;
            sizes.push(reply.found.len());
            rest = reply.deferred;
        }
        Ok(sizes)
    };
    assert_eq!(replies(RUBY, true, 10).await, Err((0, Code::InvalidArgument)));
    assert_eq!(replies(RUBY, true, 8).await, Ok(vec![4, 4]));
    assert_eq!(replies(RUBY, false, 2).await, Ok(vec![2]), "the refusal leaves nothing behind");
    assert_eq!(replies("gl-php/8.2.7 gccl/2.4.3", true, 10).await, Ok(vec![4, 4, 2]));
}

#[tokio::test]
async fn a_small_reply_in_a_transaction_defers_no_keys_however_much_it_has_read() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &["--memory"]);
    let client = Client::new(&server.address);
    client.commit(None, vec![put_noise(1, 1, 1_000_000)]).await.unwrap();
    let request = pb::LookupRequest {
        project_id: "test".into(),
        read_options: Some(pb::ReadOptions {
            consistency_type: Some(ConsistencyType::Transaction(client.begin().await.unwrap())),
        }),
        keys: vec![key(&[("Idle", 1), ("Part", 1)]); 300],
        property_mask: Some(pb::PropertyMask { paths: vec!["absent".into()] }),
        ..Default::default()
    };
    assert_eq!(connect(&server.address).lookup(request).await.unwrap().into_inner().deferred.len(), 0);
}
