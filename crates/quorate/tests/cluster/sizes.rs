//! `quorate sizes`, and Datastore's statistics.

use quorate_api::admin::sizes::SizeReport;
use quorate_lab::Region::UsWest;
use serde_json::{Value, json};
use tonic::Code;

use crate::client::pb::read_options::ConsistencyType;
use crate::exports::{key, lines};
use crate::operator::SHARDS;
use crate::rig::{Rig, eventually};

/// Bug 6056.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_sizes_of_kinds_add_up_over_a_regions_nodes_and_each_project_sees_only_its_own() {
    let rig = Rig::with_two_nodes_a_region(&[]).await;
    let text = json!({ "text": { "stringValue": "x".repeat(1000), "excludeFromIndexes": true } });
    let body = |id| json!({ "key": key(&json!({}), &format!("User/{}/Body/{id}", 1 + id % 30)), "properties": text });
    rig.command(&format!("import {} --project test", rig.save("in", lines((1..=300).map(body)))));
    rig.command("put --project test --namespace eu User/1");
    rig.command("put --project other Secret/1");

    let report: SizeReport = serde_json::from_str(&rig.command("sizes --json --wait 60")).unwrap();
    let kinds = Vec::from_iter(report.kinds.iter().map(|it| (&*it.project, &*it.kind, it.size.entities)));
    assert_eq!((kinds.len(), kinds[0]), (3, ("test", "Body", 300.0)));
    assert!((300e3..360e3).contains(&report.kinds[0].size.entity_bytes));
    assert!(report.shards.iter().map(|it| it.shard).eq(0..SHARDS));
    assert_eq!(report.shards.iter().map(|it| it.size.entities).sum::<f64>(), 302.0);
    assert!(rig.command("sizes").contains("Secret") && rig.command("sizes --shards").contains("us-east-2"));

    let counts = |kind: &str| {
        let found = rig.command(&format!("query {kind} --project test --json --via us-west"));
        let found = found.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        Vec::from_iter(
            found.map(|it| (it["properties"]["kind_name"].clone(), it["properties"]["count"].clone())),
        )
    };
    let expected = [(json!("Body"), json!(300)), (json!("User"), json!(1))];
    eventually("the statistics are there", async || counts("__Stat_Kind__") == expected).await;
    rig.command("delete --project test User/2/Body/1");
    eventually("they follow", async || counts("__Stat_Total__") == [(Value::Null, json!(300))]).await;

    let client = rig.client(UsWest);
    let within = ConsistencyType::Transaction(client.begin().await.unwrap());
    let refusal = client.query(Some(within), crate::open::all_of("__Stat_Kind__")).await.unwrap_err();
    assert_eq!(refusal.code(), Code::InvalidArgument, "{refusal}");
}
