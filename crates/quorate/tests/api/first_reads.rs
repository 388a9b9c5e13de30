//! A read begins a transaction only for a caller that is sure to commit that very transaction.

use bytes::Bytes;
use prost::Message;
use quorate_entity::pb;
use quorate_entity::pb::value::ValueType;
use quorate_lab::NodeInfo;
use tonic::{Code, Status};

use crate::Running;
use crate::calls::{Client, add, code, key};
use crate::expensive::patiently;
use crate::over_http::{KEEPS_IDS, field, post};

pub const PYTHON: &str = "gl-python/3.11.7 grpc/1.86.1 gccl/2.27.0";
pub const GO: &str = "gl-go/1.25.0 gccl/1.29.0 grpc/";
pub const NODE: &str = "gl-node/20.20.2 gccl/10.1.0";
const READS: [&str; 3] = ["lookup", "runQuery", "runAggregationQuery"];

/// The option `new_transaction`, for a read-write transaction.
fn begin() -> Vec<u8> {
    field(3, &[])
}

/// Reads a counter with these encoded options, and returns the id in the reply.
async fn read(
    node: &NodeInfo,
    method: &str,
    library: &str,
    options: &[u8],
    path: &str,
) -> Result<Bytes, Status> {
    let ancestor = pb::filter::FilterType::PropertyFilter(pb::PropertyFilter {
        property: Some(pb::PropertyReference { name: "__key__".into() }),
        op: pb::property_filter::Operator::HasAncestor.into(),
        value: Some(pb::Value { value_type: Some(ValueType::KeyValue(key(path))), ..Default::default() }),
    });
    let query = pb::Query { filter: Some(pb::Filter { filter_type: Some(ancestor) }), ..Default::default() };
    let subject = match method {
        "lookup" => key(path).encode_to_vec(),
        "runQuery" => query.encode_to_vec(),
        _ => [field(1, &query.encode_to_vec()), field(3, &field(1, &[]))].concat(),
    };
    #[derive(Message)]
    struct Reply {
        #[prost(bytes = "bytes", tag = "5")]
        transaction: Bytes,
    }
    let reply = post(node, method, library, &[field(1, options), field(3, &subject)].concat()).await?;
    Ok(Reply::decode(reply).unwrap().transaction)
}

fn is_told_to_begin_first(answer: Result<Bytes, Status>) -> bool {
    answer.is_err_and(|it| {
        it.code() == Code::InvalidArgument && it.message().contains("Begin the transaction first")
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn pythons_client_may_begin_a_transaction_only_with_a_lookup() {
    let running = Running::start(|_| {}).await;
    for method in READS {
        let answer = read(&running.nodes[0], method, PYTHON, &begin(), "counter").await;
        assert_eq!(answer.is_ok(), method == "lookup", "{method}");
        assert!(method == "lookup" || is_told_to_begin_first(answer), "{method}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_can_begin_two_transactions_for_one_must_begin_it_first() {
    let running = Running::start(|_| {}).await;
    let (node, read_only) = (&running.nodes[0], field(3, &field(2, &[])));
    for method in READS {
        for library in [GO, NODE] {
            for options in [&begin(), &read_only] {
                assert!(is_told_to_begin_first(read(node, method, library, options, "counter").await));
            }
            let begun = field(2, &Client::plain(node).begin().await.unwrap());
            read(node, method, library, &begun, "counter").await.unwrap();
            // Bug 4050.
            assert!(is_told_to_begin_first(
                read(node, method, library, &[begun, begin()].concat(), "counter").await
            ));
        }
        assert!(!read(node, method, KEEPS_IDS, &begin(), "counter").await.unwrap().is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_names_a_transaction_and_asks_for_a_new_one_stays_in_the_named_one() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    for (method, node) in READS.into_iter().zip(&running.nodes) {
        let transaction = client.begin().await.unwrap();
        let both = [field(2, &transaction), begin()].concat();
        assert_eq!(read(node, method, KEEPS_IDS, &both, method).await.unwrap(), Bytes::new());
        client.commit(None, &[add(method, 1)]).await.unwrap();
        assert_eq!(code(client.commit(Some(&transaction), &[add(method, 1)]).await), Code::Aborted);
    }
}

/// Go's and Python's clients would ask for the deferred keys in a second transaction.
#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_that_begins_a_transaction_defers_nothing() {
    let running = Running::start(|_| {}).await;
    let (node, mut request) = (&running.nodes[0], field(1, &begin()));
    for number in 1..=6 {
        let value_type = Some(ValueType::BlobValue(vec![0; 800_000].into()));
        let body = pb::Value { value_type, exclude_from_indexes: true, meaning: 0 };
        let key = key(&format!("mailbox/{number}"));
        request.extend(field(3, &key.encode_to_vec()));
        let entity = pb::Entity { key: Some(key), properties: [("body".into(), body)].into() };
        let put =
            pb::Mutation { operation: Some(pb::mutation::Operation::Upsert(entity)), ..Default::default() };
        Client::plain(node).commit(None, &[put]).await.unwrap();
        match post(node, "lookup", KEEPS_IDS, &request).await {
            Ok(reply) => assert_eq!(pb::LookupResponse::decode(reply).unwrap().found.len(), number),
            Err(refusal) => assert!(number > 3 && refusal.code() == Code::InvalidArgument, "{refusal}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 3110:")]
async fn known_issue_3110_a_read_of_nodes_client_begins_a_transaction() {
    let running = Running::start(|_| {}).await;
    let answer = patiently(async || read(&running.nodes[0], "lookup", NODE, &begin(), "counter").await).await;
    assert!(!is_told_to_begin_first(answer), "known issue 3110: it is refused");
}

/// Bug 3097. A call without headers may be Go's or Node's behind a proxy, which would lose the id.
#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_names_no_library_begins_a_transaction_with_a_read_only_if_it_says_that_it_keeps_the_id()
 {
    let (running, gateways) = crate::through_gateways::start().await;
    for at in [&running.nodes[0], &gateways[0]] {
        for method in READS {
            let first_read =
                async |caller| patiently(async || read(at, method, caller, &begin(), "counter").await).await;
            assert!(is_told_to_begin_first(first_read("").await), "{method}");
            assert!(!first_read(KEEPS_IDS).await.unwrap().is_empty());
        }
    }
}
