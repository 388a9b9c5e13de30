//! Requests that go on from the cursor of an unfinished batch, and that a node cannot tell from others.

mod entering;
mod guesses;
mod libraries;
mod transfers;
mod unexamined;

use tempfile::TempDir;

use crate::build::{Op, filter, value};
use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{Client, key, pb, upsert, write};
use crate::open::{all_of, insist};
use crate::serve::Server;

fn part(number: i64) -> pb::Key {
    key(&[("Tally", 1), ("Part", number)])
}

fn large(number: i64) -> pb::Mutation {
    write(pb::Entity {
        key: Some(part(number)),
        properties: [("body".into(), crate::build::filler(1_000_000))].into(),
    })
}

/// Reads the first batch of parts 1 to 6, renames part 1 to 9, and returns the batch's cursor.
async fn read_a_batch_and_rename(client: &Client, how: Option<ConsistencyType>) -> prost::bytes::Bytes {
    client.commit(None, (1..=6).map(large).collect()).await.unwrap();
    let batch = client.batch_as(how, 1, Default::default()).await.unwrap();
    let deletion = crate::build::mutation(pb::mutation::Operation::Delete(part(1)));
    client.commit(None, vec![deletion, upsert(part(9))]).await.unwrap();
    batch.end_cursor
}

fn shows_the_new_name(batch: pb::QueryResultBatch) -> bool {
    batch.entity_results.into_iter().any(|it| it.entity.unwrap().key.unwrap().path == part(9).path)
}

/// Bug 4731. Its request is that for the next batch. A limit makes it a new read, which does not go backwards.
#[tokio::test]
async fn a_snapshot_query_from_an_unfinished_cursor_continues_its_read() {
    let (folder, how) =
        (TempDir::new().unwrap(), ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into()));
    let server = Server::start(folder.path(), &[]);
    let client = Client::new(&server.address);
    let cursor = read_a_batch_and_rename(&client, Some(how.clone())).await;
    assert_eq!(client.lookup(how.clone(), vec![part(9)]).await.unwrap().len(), 1);
    let root = value(pb::value::ValueType::KeyValue(key(&[("Tally", 1)])));
    let filter = Some(filter("__key__", Op::HasAncestor, root));
    for (limit, last) in [(None, 6), (Some(10), 9)] {
        let query =
            pb::Query { filter: filter.clone(), start_cursor: cursor.clone(), limit, ..Default::default() };
        let first = client.query(Some(how.clone()), query.clone()).await.unwrap();
        let rest = pb::Query { limit: None, ..query };
        let found =
            libraries::Library(&server.address, libraries::GO).follow(Some(how.clone()), &rest, first).await;
        assert_eq!(found.unwrap().pop().unwrap().key.unwrap().path, part(last).path);
    }
}

/// Bug 4735. A job that changes only what it has read can still take each batch in another transaction.
#[tokio::test]
async fn a_query_that_goes_on_in_a_transaction_shows_one_state_or_is_aborted() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::new(&server.address);
    let within = |transaction| Some(ConsistencyType::Transaction(transaction));
    let cursor = read_a_batch_and_rename(&client, None).await;
    let rest = client.batch_as(within(client.begin().await.unwrap()), 1, cursor).await;
    assert_eq!(rest.map(shows_the_new_name).map_err(|it| it.code()), Err(tonic::Code::Aborted));

    client.commit(None, (10..=15).map(large).collect()).await.unwrap();
    let (mut cursor, mut sizes) = (prost::bytes::Bytes::new(), Vec::new());
    for _ in 0..4 {
        let transaction = client.begin().await.unwrap();
        let batch = client.batch_as(within(transaction.clone()), 1, cursor).await.unwrap();
        sizes.push(batch.entity_results.len());
        let emptied = batch.entity_results.into_iter().map(|it| upsert(it.entity.unwrap().key.unwrap()));
        client.commit(Some(transaction), emptied.collect()).await.unwrap();
        cursor = batch.end_cursor;
    }
    assert_eq!(sizes, [3, 4, 3, 2]);
}

/// Bug 4900. Node's library does not merge the parts of a batch, as the other tests' client does.
#[tokio::test]
async fn a_query_that_goes_on_in_a_transaction_gets_its_batch_in_one_field() {
    #[derive(prost::Message)]
    struct Response {
        #[prost(message, repeated, tag = "1")]
        batches: Vec<pb::QueryResultBatch>,
    }
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::new(&server.address);
    for number in 1..=11 {
        insist(async || client.commit(None, vec![large(number)]).await).await;
    }
    let channel =
        tonic::transport::Endpoint::new(format!("http://{}", server.address)).unwrap().connect_lazy();
    let root = value(pb::value::ValueType::KeyValue(key(&[("Tally", 1)])));
    let mut query = pb::Query { filter: Some(filter("__key__", Op::HasAncestor, root)), ..all_of("Part") };
    let mut count = 0;
    while count < 11 {
        let mut response: Response = insist(async || {
            let within = Some(ConsistencyType::Transaction(client.begin().await?));
            let request = tonic::Request::new(pb::RunQueryRequest {
                project_id: "test".into(),
                read_options: Some(pb::ReadOptions { consistency_type: within }),
                query_type: Some(pb::run_query_request::QueryType::Query(query.clone())),
                ..Default::default()
            });
            let mut grpc = tonic::client::Grpc::new(channel.clone());
            grpc.ready().await.unwrap();
            let path = "/google.datastore.v1.Datastore/RunQuery".try_into().unwrap();
            grpc.unary(request, path, tonic_prost::ProstCodec::default()).await
        })
        .await
        .into_inner();
        let sizes = Vec::from_iter(response.batches.iter().map(|it| it.entity_results.len()));
        assert!(sizes.len() == 1 && sizes[0] > 0, "{sizes:?}");
        count += sizes[0];
        query.start_cursor = response.batches.remove(0).end_cursor;
        insist(async || client.commit(None, vec![upsert(key(&[("Tally", 1)]))]).await).await;
    }
    assert_eq!(count, 11);
}

/// So much has just been written that the history cannot make the first batch's state again.
#[tokio::test]
#[should_panic(expected = "known issue 4902:")]
async fn known_issue_4902_a_job_rewrites_a_large_new_group_with_a_transaction_for_each_batch() {
    const PARTS: usize = 80;
    // A checkpoint at the right moment saves the job.
    let is_aborted = crate::open::ever(async |_| {
        let folder = TempDir::new().unwrap();
        let server = Server::start(folder.path(), &[]);
        let client = Client::new(&server.address);
        for number in 1..=PARTS as i64 {
            insist(async || client.commit(None, vec![large(number)]).await).await;
        }
        let (mut cursor, mut count) = (prost::bytes::Bytes::new(), 0);
        while count < PARTS {
            let transaction = insist(async || client.begin().await).await;
            let within = Some(ConsistencyType::Transaction(transaction.clone()));
            let batch = match client.batch_as(within, 1, cursor).await {
                Ok(batch) => batch,
                Err(refusal) => return refusal.code() == tonic::Code::Aborted,
            };
            let keys =
                Vec::from_iter(batch.entity_results.into_iter().map(|it| it.entity.unwrap().key.unwrap()));
            assert_eq!(keys[0].path, part(count as i64 + 1).path);
            (cursor, count) = (batch.end_cursor, count + keys.len());
            _ = client.commit(Some(transaction), keys.into_iter().map(upsert).collect()).await;
        }
        false
    });
    assert!(!is_aborted.await, "known issue 4902: the job is aborted without a rival");
}

/// Bug 5005.
#[tokio::test]
async fn the_reverse_of_a_query_for_one_key_goes_backwards_from_its_cursor() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::of("mail", &server.address);
    client.commit(None, vec![crate::build::upsert("K/1", &[("n", crate::build::int(1))])]).await.unwrap();
    let only = filter("__key__", Op::Equal, value(pb::value::ValueType::KeyValue(crate::build::key("K/1"))));
    let query = |order| crate::build::query("K/1", "K", vec![only.clone()], order);
    for (order, reverse) in [(&["__key__"][..], &["-__key__"][..]), (&["n", "__key__"], &["-n", "-__key__"])]
    {
        let start_cursor = client.query(None, query(order)).await.unwrap().end_cursor;
        let back = client.query(None, pb::Query { start_cursor, ..query(reverse) }).await.unwrap();
        assert_eq!(back.entity_results.len(), 1);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue 10103:")]
async fn known_issue_10103_the_reply_to_gql_that_repeats_a_value_has_at_most_4_mib() {
    use prost::Message;

    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &["--memory"]);
    let parts = (1..=500).map(|part| crate::client::put_noise(1, part, 10_000)).collect();
    Client::new(&server.address).commit(None, parts).await.unwrap();
    let condition = format!(" AND __key__ < KEY(Idle, 1, Part, '{}')", "x".repeat(1000));
    let query_string =
        format!("SELECT * FROM Part WHERE __key__ HAS ANCESTOR KEY(Idle, 1){}", condition.repeat(40));
    let gql = pb::GqlQuery { query_string, allow_literals: true, ..Default::default() };
    let query_type = Some(pb::run_query_request::QueryType::GqlQuery(gql));
    let request = pb::RunQueryRequest { project_id: "test".into(), query_type, ..Default::default() };
    let mut stub = crate::open::connect(&server.address).max_decoding_message_size(8 << 20);
    let size = stub.run_query(request).await.unwrap().into_inner().encoded_len();
    assert!(size <= 4 << 20, "known issue 10103: it has {size} bytes");
}
