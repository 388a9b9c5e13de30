//! Where a commit cannot take the next number. The simulator and the check test those that it takes.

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
