//! Numbers at the edges of a cluster. The simulator and the check test those that ordinary commits take.

use serde_json::json;

use crate::exports::{failure, key, lines};
use crate::released::{start_without, take_turn};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_number_is_taken_only_after_the_upgrade_and_never_by_an_import() {
    let _turn = take_turn(13).await;
    let rig = start_without(13, &[]).await;
    let uid = json!({ "entityValue": { "properties": { "__next__": { "stringValue": "last" } } } });
    let message = json!({ "key": key(&json!({}), "User/ada/Message/1"), "properties": { "uid": uid } });
    let put = format!("put User/ada/Message/1 uid={}", json!({ "__next__": "last" }));
    assert!(failure(rig.try_command(&put)).contains("only after `quorate cluster upgrade`"));

    rig.command("cluster upgrade");
    rig.command(&put);
    let import = format!("import {}", rig.save("in", lines([message])));
    assert!(failure(rig.try_command(&import)).contains("an import cannot take a number"));
    let root: serde_json::Value = rig.command("get User/ada --json").parse().unwrap();
    assert_eq!(root["properties"]["last"], 1);
}

#[tokio::test]
async fn a_root_that_a_query_over_all_groups_has_found_keeps_its_counter() {
    use pb::value::ValueType::{EntityValue, StringValue};

    use crate::client::{self, Client, pb};

    let folder = tempfile::TempDir::new().unwrap();
    let server = crate::serve::Server::start(folder.path(), &["--memory"]);
    let client = Client::new(&server.address);
    let entity = |key, name: &str, value| {
        let value = pb::Value { value_type: Some(value), ..Default::default() };
        pb::Entity { key, properties: [(name.into(), value)].into() }
    };
    client.commit(None, vec![client::upsert(client::key(&[("User", 1)]))]).await.unwrap();
    for number in 1..=3 {
        let transaction = client.begin().await.unwrap();
        let users =
            pb::Query { kind: vec![pb::KindExpression { name: "User".into() }], ..Default::default() };
        let within = pb::read_options::ConsistencyType::Transaction(transaction.clone());
        let user = client.query(Some(within), users).await.unwrap().entity_results.remove(0).entity.unwrap();
        let next = EntityValue(entity(None, "__next__", StringValue("last".into())));
        let message = entity(Some(client::key(&[("User", 1), ("Message", number)])), "uid", next);
        let told = client.commit(Some(transaction), [message, user].map(client::write).into()).await.unwrap();
        assert_eq!(client::integer(&told.mutation_results[0].transform_results[0]), number);
    }
}
