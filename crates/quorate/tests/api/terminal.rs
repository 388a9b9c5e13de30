//! Commands as they are used in a shell.

use std::process::Command;

use serde_json::{Value, json};

use crate::{BINARY, Running};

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

#[test]
fn a_command_finishes_its_work_although_nobody_reads_its_output() {
    let (dir, (_, closed)) = (tempfile::tempdir().unwrap(), std::io::pipe().unwrap());
    let run = |line: &str| {
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).current_dir(&dir);
        command
            .stdout(closed.try_clone().unwrap())
            .stderr(closed.try_clone().unwrap())
            .status()
            .unwrap()
            .code()
    };
    let init = "cluster init a=a.test b=b.test c=c.test d=d.test e=e.test";
    assert_eq!([init, "token root", "completions bash", init].map(run), [0, 0, 0, 1].map(Some));
    assert!(dir.path().join("quorate-cluster/root.token").exists());
}
