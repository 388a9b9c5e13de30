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
    let gql = |text: &str| json(&format!("query --json {}", text.replace(' ', "\t")));
    assert_eq!(gql("select * from Message where folder = 'inbox' order by size offset 1")["key"], allocated);
    assert_eq!(gql("SELECT SUM(size) AS bytes FROM Message"), json!({"bytes": 60}));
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

#[tokio::test(flavor = "multi_thread")]
async fn names_and_values_cannot_give_orders_to_the_terminal() {
    let running = Running::start(|_| {}).await;
    let hostile = "\u{1b}[2K\u{9b}1A\u{202e}\nforged";
    running.command(&format!("put User/ada/Message/{hostile} {hostile}={hostile}"));
    for flags in ["", " --json"] {
        let shown = running.command(&format!("query User/ada{flags}"));
        assert!(shown.is_ascii() && !shown.contains('\u{1b}') && !shown.contains("\nforged"), "{shown:?}");
    }
    let found: Value = serde_json::from_str(&running.command("query User/ada --json")).unwrap();
    assert_eq!(found["properties"][hostile], hostile);
    running.command(&format!("get {}", found["key"].as_str().unwrap()));
}

#[test]
fn an_authority_is_made_only_on_request_and_never_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let certs = dir.path().join("certs");
    let succeeds = |folder: &std::path::Path, line: &str| {
        Command::new(BINARY).args(line.split(' ')).current_dir(folder).output().unwrap().status.success()
    };
    assert!(!succeeds(dir.path(), "cert a --cluster ours") && !certs.exists());
    assert!(succeeds(dir.path(), "cert a --cluster ours --new-authority"));
    let key = std::fs::read(certs.join("ca.key")).unwrap();

    assert!(succeeds(&certs, "cert b --cluster ours") && certs.join("b.pem").exists());
    assert!(!succeeds(&certs, "cert c --cluster mistyped") && !certs.join("c.key").exists());
    std::fs::remove_file(certs.join("ca.pem")).unwrap();
    for line in ["cert c --cluster ours", "cert c --cluster ours --new-authority"] {
        assert!(!succeeds(dir.path(), line) && !succeeds(&certs, line));
    }
    assert_eq!(std::fs::read(certs.join("ca.key")).unwrap(), key);
    assert!(!certs.join("certs").exists());
}
