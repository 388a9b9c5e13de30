//! Transactions that conflict take turns, however they find their entity.

use futures_util::future::join_all;
use quorate_entity::pb;
use quorate_entity::pb::read_options::ConsistencyType;
use quorate_entity::pb::value::ValueType;
use tonic::Code;

use crate::calls::{Client, add, code, key};
use crate::through_gateways::start;

#[tokio::test(flavor = "multi_thread")]
async fn transactions_that_find_their_entity_by_a_query_take_turns() {
    let (_running, gateways) = start().await;
    let client = &Client::plain(&gateways[0]);
    client.commit(None, &[add("list/task", 0)]).await.unwrap();
    let ancestor = pb::filter::FilterType::PropertyFilter(pb::PropertyFilter {
        property: Some(pb::PropertyReference { name: "__key__".into() }),
        op: pb::property_filter::Operator::HasAncestor.into(),
        value: Some(pb::Value { value_type: Some(ValueType::KeyValue(key("list"))), ..Default::default() }),
    });
    let query = &pb::Query { filter: Some(pb::Filter { filter_type: Some(ancestor) }), ..Default::default() };
    let update = async |_| {
        let mut attempts = 1;
        loop {
            let transaction = client.begin().await.unwrap();
            client.run_in(ConsistencyType::Transaction(transaction.clone()), query.clone()).await.unwrap();
            match code(client.commit(Some(&transaction), &[add("list/task", 1)]).await) {
                Code::Ok => return attempts,
                refusal => assert_eq!(refusal, Code::Aborted),
            }
            attempts += 1;
        }
    };
    // All but one lose the first race. If they went on racing, they would take some 130 attempts.
    let attempts: u32 = join_all((0..16).map(update)).await.into_iter().sum();
    assert!(attempts <= 3 * 16, "{attempts} attempts");
    assert_eq!(client.get(None, "list/task").await.unwrap(), 16);
}
