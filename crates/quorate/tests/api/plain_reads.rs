//! Plain reads take a short way through a gateway, and their node keeps their answers.

use std::time::Duration;

use quorate_entity::pb;
use quorate_entity::pb::value::ValueType;
use quorate_lab::NodeInfo;
use tonic::Code;

use crate::calls::{Client, add, key};
use crate::holding::metric;
use crate::through_gateways::start;

fn under(root: &str, limit: i32) -> pb::Query {
    let ancestor = pb::filter::FilterType::PropertyFilter(pb::PropertyFilter {
        property: Some(pb::PropertyReference { name: "__key__".into() }),
        op: pb::property_filter::Operator::HasAncestor.into(),
        value: Some(pb::Value { value_type: Some(ValueType::KeyValue(key(root))), ..Default::default() }),
    });
    pb::Query {
        filter: Some(pb::Filter { filter_type: Some(ancestor) }),
        limit: Some(limit),
        ..Default::default()
    }
}

/// Repeats a lookup and a query until the node has answered both on the spot several times, and expects these answers from each.
async fn read_until_kept(client: &Client, node: &NodeInfo, counter: i64, rows: usize) {
    let warm = async || metric(node, "quorate_warm_reads_total").await.unwrap_or(0);
    let before = warm().await;
    let reading = async {
        while warm().await < before + 8 {
            assert_eq!(client.get(None, "ada").await.unwrap(), counter);
            assert_eq!(client.run(under("ada", 20)).await.unwrap().entity_results.len(), rows);
        }
    };
    tokio::time::timeout(Duration::from_secs(60), reading).await.expect("no read was warm");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kept_answer_outlasts_neither_a_write_from_afar_nor_an_erasure() {
    let (running, gateways) = start().await;
    let ([near, far], node) = (&[0, 3].map(|it| Client::plain(&gateways[it])), &running.nodes[0]);
    near.commit(None, &[add("ada", 1)]).await.unwrap();
    read_until_kept(near, node, 1, 1).await;
    far.commit(None, &[add("ada", 1), add("ada/child", 1)]).await.unwrap();
    read_until_kept(near, node, 2, 2).await;

    let mut order = key("ada");
    order.path.push(pb::key::PathElement {
        kind: "__entity_group__".into(),
        id_type: Some(pb::key::path_element::IdType::Id(1)),
    });
    let erasure =
        pb::Mutation { operation: Some(pb::mutation::Operation::Delete(order)), ..Default::default() };
    far.commit(None, &[erasure]).await.unwrap();
    read_until_kept(near, node, 0, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invalid_plain_read_is_refused_in_the_same_words_and_only_the_first_reaches_a_node() {
    let (running, gateways) = start().await;
    let client = Client::plain(&gateways[0]);
    client.get(None, "ada").await.unwrap();
    let mut words = Vec::new();
    for _ in 0..20 {
        let refusal = client.run(under("ada", -1)).await.unwrap_err();
        assert_eq!(refusal.code(), Code::InvalidArgument);
        words.push(refusal.message().rsplit_once(" (call ").expect("it names its call").0.to_owned());
    }
    assert!(words.iter().all(|it| *it == words[0] && it.contains("cannot be negative")), "{words:?}");
    let mut at_nodes = 0;
    for node in &running.nodes {
        at_nodes += metric(node, "quorate_call_failures_total{code=\"InvalidArgument\"}").await.unwrap_or(0);
    }
    // The first may have been hedged.
    assert!((1..=5).contains(&at_nodes), "{at_nodes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_publishes_its_map_and_names_a_roots_shard() {
    let (_running, gateways) = start().await;
    let get = async |path: &str| quorate_lab::get(&gateways[0].endpoint, path).await;
    let map: serde_json::Value = serde_json::from_str(&get("/map").await.unwrap()).unwrap();
    let mut places: Vec<u16> = serde_json::from_value(map["places"].clone()).unwrap();
    places.sort_unstable();
    assert!(places.into_iter().eq(0..256) && map["region"] == "us-east", "{map}");
    for name in ["ada", "bob", "c d"] {
        let partition_id = Some(pb::PartitionId { project_id: "demo".into(), ..Default::default() });
        let shard = quorate_entity::group_of(&pb::Key { partition_id, ..key(name) }).unwrap().shard(256);
        let path = format!("/shard?project=demo&kind=Counter&name={}", name.replace(' ', "%20"));
        assert_eq!(get(&path).await.unwrap(), shard.0.to_string());
    }
    for wrong in ["", "project=demo&kind=K", "project=demo&kind=K&id=x", "project=&kind=K&id=1"] {
        assert!(get(&format!("/shard?{wrong}")).await.unwrap_err().to_string().contains("400"), "{wrong}");
    }
}
