//! `quorate get`, `put`, `delete` and `query`.

use serde_json::{Value, json};

use crate::Running;

#[tokio::test(flavor = "multi_thread")]
async fn what_is_put_can_be_listed_read_and_deleted() {
    let running = Running::start(|_| {}).await;
    let json = |line: &str| serde_json::from_str::<Value>(&running.command(line)).unwrap();
    running.command("put User/ada/Message/1 folder=inbox size=10");
    running.command("put User/ada/Message/2 folder=spam size=30");
    let allocated = json(r#"put User/ada/Message {"folder":"inbox","size":20} --json"#)["key"].clone();

    let largest =
        json("query User/ada Message --where folder=inbox --order -size --limit 1 --json --via eu-east");
    assert_eq!(
        (&largest["key"], &largest["properties"]),
        (&allocated, &json!({"folder": "inbox", "size": 20}))
    );
    assert_eq!(
        running.command("get User/ada/Message/1"),
        "User/ada/Message/1\n  folder  \"inbox\"\n  size    10"
    );
    running.command("delete User/ada/Message/1");
    assert!(!running.try_command("get User/ada/Message/1").status.success());
}
