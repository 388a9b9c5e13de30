//! A query that begins outside a transaction, and goes on inside one.

use pb::query_result_batch::MoreResultsType::NotFinished;
use pb::read_options::ConsistencyType;
use tempfile::TempDir;
use tonic::{Code, Result};

use crate::build::{self, Op, array, filler, filter, int, upsert};
use crate::client::{Client, pb};
use crate::open::{all_of, insist};
use crate::serve::Server;

async fn read_only(client: &Client, read_time: Option<prost_types::Timestamp>) -> ConsistencyType {
    let mode = Some(pb::transaction_options::Mode::ReadOnly(pb::transaction_options::ReadOnly { read_time }));
    ConsistencyType::Transaction(client.begin_with(pb::TransactionOptions { mode }).await.unwrap())
}

fn names(batch: pb::QueryResultBatch) -> impl Iterator<Item = String> {
    batch.entity_results.into_iter().map(|it| quorate_entity::describe(&it.entity.unwrap().key.unwrap()))
}

/// The results of a batch, and of all that follow it.
async fn finish(
    query: &pb::Query,
    mut batch: pb::QueryResultBatch,
    ask: impl AsyncFn(pb::Query) -> Result<pb::QueryResultBatch>,
) -> Result<Vec<String>, Code> {
    let mut found = Vec::new();
    while batch.more_results() == NotFinished {
        let rest = pb::Query { start_cursor: batch.end_cursor.clone(), ..query.clone() };
        found.extend(names(std::mem::replace(&mut batch, ask(rest).await.map_err(|it| it.code())?)));
    }
    Ok(found.into_iter().chain(names(batch)).collect())
}

/// Bug 5001.
#[tokio::test]
async fn ndbs_query_that_goes_on_in_a_transaction_mixes_no_states() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let (client, query) =
        (Client::of("mail", &server.address), build::query("List/1", "Task", vec![], &["rank"]));
    let put =
        |id, rank| upsert(&format!("List/1/Task/{id}"), &[("rank", int(rank)), ("body", filler(900_000))]);
    let ask = async |consistency_type, query| {
        let request = tonic::Request::new(pb::RunQueryRequest {
            project_id: "mail".into(),
            read_options: Some(pb::ReadOptions { consistency_type }),
            query_type: Some(pb::run_query_request::QueryType::Query(query)),
            ..Default::default()
        });
        let endpoint = tonic::transport::Endpoint::new(format!("http://{}", server.address)).unwrap();
        let channel = endpoint.user_agent("google-cloud-ndb/2.7.1").unwrap().connect_lazy();
        Ok(pb::datastore_client::DatastoreClient::new(channel)
            .run_query(request)
            .await?
            .into_inner()
            .batch
            .unwrap())
    };
    insist(async || client.commit(None, (1..=6).map(|id| put(id, id)).collect()).await).await;
    let first = insist(async || ask(None, query.clone()).await).await;
    let in_a_transaction = async || {
        let within = Some(ConsistencyType::Transaction(client.begin().await.unwrap()));
        finish(&query, first.clone(), async |rest| ask(within.clone(), rest).await).await.map(|it| it.len())
    };
    insist(async || client.commit(None, vec![put(1, 0)]).await).await;
    assert_eq!(in_a_transaction().await, Ok(6));
    insist(async || client.commit(None, vec![put(1, 6), put(6, 1)]).await).await;
    // This code makes ndb run its transaction again.
    assert_eq!(in_a_transaction().await, Err(Code::FailedPrecondition));
}

/// Bug 5002. The transaction shows a later state than the first batch, or an earlier one.
#[tokio::test]
async fn a_query_without_an_ancestor_that_goes_on_in_a_read_only_transaction_mixes_no_states() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let (client, mut outcomes) = (Client::of("mail", &server.address), Vec::new());
    for (state, swaps) in ["Later", "Earlier", "AtTime"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let kind = format!("{state}{swaps}");
        let put = |id, rank| {
            upsert(&format!("{kind}s/1/{kind}/{id}"), &[("rank", int(rank)), ("body", filler(900_000))])
        };
        let write = async |ranks: &[(i64, i64)]| {
            let mutations = Vec::from_iter(ranks.iter().map(|&(id, rank)| put(id, rank)));
            insist(async || client.commit(None, mutations.clone()).await).await.mutation_results[0]
                .update_time
        };
        let change = async || write(if swaps { &[(1, 6), (6, 1)] } else { &[(1, 0)] }).await;
        let query = pb::Query { filter: None, ..build::query("K/1", &kind, vec![], &["rank"]) };
        let first = async || insist(async || client.query(None, query.clone()).await).await;
        let begin = async |time| {
            let within = read_only(&client, time).await;
            client.query(Some(within.clone()), pb::Query { limit: Some(1), ..all_of(&kind) }).await.unwrap();
            within
        };
        let loaded = write(&[1, 2, 3, 4, 5, 6].map(|id| (id, id))).await;
        let (batch, within) = if state == "Later" {
            let batch = first().await;
            change().await;
            (batch, begin(None).await)
        } else {
            let within = begin(loaded.filter(|_| state == "AtTime")).await;
            change().await;
            (first().await, within)
        };
        let all = finish(&query, batch, async |rest| client.query(Some(within.clone()), rest).await).await;
        outcomes.push(all.map(|it| it.len()));
    }
    assert_eq!(outcomes, [Ok(6), Err(Code::Aborted)].repeat(3));
}

/// Bug 5003. A batch runs out of work sooner in the group that has grown.
#[tokio::test]
async fn a_transactions_query_from_a_cursor_skips_nothing_when_its_batches_run_out_of_work() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::of("mail", &server.address);
    let put = |id, state| upsert(&format!("Box/1/Mail/{id}"), &[("state", state)]);
    let fill = async |ids: Vec<u32>| {
        for ids in ids.chunks(1000) {
            let mutations = Vec::from_iter(ids.iter().map(|&id| put(id, array(vec![int(0); 200]))));
            insist(async || client.commit(None, mutations.clone()).await).await;
        }
    };
    let query = build::query("Box/1", "Mail", vec![filter("state", Op::NotEqual, int(0))], &["__key__"]);
    fill((10..200_000).step_by(10).collect()).await;
    let first = insist(async || client.query(None, query.clone()).await).await;
    fill((15..200_000).step_by(50).collect()).await;
    let rest = pb::Query { start_cursor: first.end_cursor.clone(), ..query.clone() };
    let [.., high, middle, low, _] =
        insist(async || client.query(None, rest.clone()).await).await.end_cursor[..]
    else {
        panic!("a cursor ends with the id at which its batch has stopped")
    };
    let beyond = u32::from_be_bytes([0, high, middle, low]) + 1001;
    insist(async || client.commit(None, vec![put(beyond, int(1))]).await).await;
    let within = Some(ConsistencyType::Transaction(client.begin().await.unwrap()));
    let found = finish(&query, first, async |rest| client.query(within.clone(), rest).await).await;
    assert_eq!(found.map(|it| it.len()), Ok(1));
}

/// Bug 5000.
#[tokio::test]
async fn a_query_that_stays_at_its_transactions_snapshot_names_no_later_time() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::of("mail", &server.address);
    client.commit(None, vec![upsert("K/1", &[])]).await.unwrap();
    let within = Some(read_only(&client, None).await);
    client.query(within.clone(), all_of("K")).await.unwrap();
    let later = client.commit(None, vec![upsert("K/2", &[])]).await.unwrap().mutation_results[0].update_time;
    let again = client.query(within, all_of("K")).await.unwrap();
    let order = |time: Option<prost_types::Timestamp>| time.map(|it| (it.seconds, it.nanos));
    assert!(again.entity_results.len() == 1 && order(again.read_time) < order(later), "{again:?}");
}

/// Bug 5210.
#[tokio::test]
async fn all_batches_of_a_read_only_transactions_second_query_stay_at_its_snapshot() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::of("mail", &server.address);
    let put = |id| upsert(&format!("K/{id}"), &[("body", filler(900_000))]);
    for id in 1..=10 {
        insist(async || client.commit(None, vec![put(id)]).await).await;
    }
    let within = Some(read_only(&client, None).await);
    let ask = async |query| client.query(within.clone(), query).await;
    ask(pb::Query { limit: Some(1), ..all_of("K") }).await.unwrap();
    let query = pb::Query { filter: None, ..build::query("K/1", "K", vec![], &["-__key__"]) };
    let first = ask(query.clone()).await.unwrap();
    insist(async || client.commit(None, vec![put(1)]).await).await;
    assert_eq!(finish(&query, first, ask).await.map(|it| it.len()), Ok(10));
}
