//! Plain reads take a short way through a gateway, and their node keeps their answers.

use std::time::Duration;

use quorate_entity::pb;
use quorate_entity::pb::value::ValueType;
use quorate_lab::NodeInfo;

use crate::calls::{Client, add, key};
use crate::holding::{HEADERS, Raw, lookup, metric};
use crate::through_gateways::start;

fn under(root: &str) -> pb::Query {
    let ancestor = pb::filter::FilterType::PropertyFilter(pb::PropertyFilter {
        property: Some(pb::PropertyReference { name: "__key__".into() }),
        op: pb::property_filter::Operator::HasAncestor.into(),
        value: Some(pb::Value { value_type: Some(ValueType::KeyValue(key(root))), ..Default::default() }),
    });
    pb::Query { filter: Some(pb::Filter { filter_type: Some(ancestor) }), ..Default::default() }
}

/// Repeats a lookup and a query until the node has answered both on the spot several times, and expects these answers from each.
async fn read_until_kept(client: &Client, node: &NodeInfo, counter: i64, rows: usize) {
    let warm = async || metric(node, "quorate_warm_reads_total").await.unwrap_or(0);
    let before = warm().await;
    let reading = async {
        while warm().await < before + 8 {
            assert_eq!(client.get(None, "ada").await.unwrap(), counter);
            assert_eq!(client.run(under("ada")).await.unwrap().entity_results.len(), rows);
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
    let delete =
        |key| pb::Mutation { operation: Some(pb::mutation::Operation::Delete(key)), ..Default::default() };
    far.commit(None, &["ada", "ada/child"].map(key).map(delete)).await.unwrap();
    far.commit(None, &[delete(order)]).await.unwrap();
    read_until_kept(near, node, 0, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_connections_first_invalid_read_reaches_a_node() {
    const INVALID: &str = "quorate_call_failures_total{code=\"InvalidArgument\"}";
    let (running, gateways) = start().await;
    Client::plain(&gateways[0]).get(None, "ada").await.unwrap();
    // It sends each head together with its body, as the short way needs.
    let mut raw = Raw::open(&gateways[0]).await;
    let mut ask = async |request: &pb::LookupRequest, heads_of_answer| {
        let call = raw.call(Some(request));
        raw.send(&call).await;
        for _ in 0..heads_of_answer {
            while raw.frames.recv().await.expect("the gateway has hung up") != HEADERS {}
        }
    };
    let mut request = lookup(&["ada"], None);
    ask(&request, 2).await;
    request.property_mask = Some(pb::PropertyMask { paths: vec!["a..b".into()] });
    for _ in 0..20 {
        ask(&request, 1).await;
    }
    assert_eq!(metric(&gateways[0], INVALID).await, Some(20));
    let mut at_nodes = 0;
    for node in &running.nodes {
        at_nodes += metric(node, INVALID).await.unwrap_or(0);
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
    let shards = places.len() as u16;
    assert!(shards > 1 && places.into_iter().eq(0..shards) && map["region"] == "us-east", "{map}");
    for name in ["ada", "bob", "c d"] {
        let partition_id = Some(pb::PartitionId { project_id: "demo".into(), ..Default::default() });
        let shard = quorate_entity::group_of(&pb::Key { partition_id, ..key(name) }).unwrap().shard(shards);
        let path = format!("/shard?project=demo&kind=Counter&name={}", name.replace(' ', "%20"));
        assert_eq!(get(&path).await.unwrap(), shard.0.to_string());
    }
    for wrong in ["", "project=demo&kind=K", "project=demo&kind=K&id=x", "project=&kind=K&id=1"] {
        assert!(get(&format!("/shard?{wrong}")).await.unwrap_err().to_string().contains("400"), "{wrong}");
    }
}
