//! The commands that write, when a user writes too and the answer to their commit is lost. Bugs 3300 to 3302.

use std::process::Output;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quorate_lab::Region::UsEast;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::exports::{key, lines};
use crate::rig::{BINARY, Rig};

/// Runs a command through a relay to `endpoint`, which loses the answer to its first commit. A user runs the commands `before`
/// while that commit is on its way, and those `after` once it has been answered.
async fn lose_an_answer(rig: &Rig, endpoint: &str, line: &str, before: &[&str], after: &[&str]) -> Output {
    let (listener, has_struck) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), AtomicBool::new(false));
    let run = |lines: &[&str]| lines.iter().for_each(|line| drop(rig.command(line)));
    let relay = async |mut command: TcpStream| {
        let (mut node, mut is_doomed) = (TcpStream::connect(endpoint).await.unwrap(), false);
        loop {
            let (mut request, mut answer) = (Vec::with_capacity(1 << 16), Vec::with_capacity(1 << 16));
            let length = tokio::select! {
                length = command.read_buf(&mut request) => length,
                length = node.read_buf(&mut answer) => length,
            };
            if String::from_utf8_lossy(&request).contains(":commit HTTP") && !has_struck.swap(true, SeqCst) {
                is_doomed = true;
                run(before);
            }
            if is_doomed && !answer.is_empty() {
                assert!(answer.starts_with(b"HTTP/1.1 200"), "{}", String::from_utf8_lossy(&answer));
                return run(after);
            }
            let passed_on = node.write_all(&request).await.and(command.write_all(&answer).await);
            if !matches!(passed_on.and(length), Ok(1..)) {
                return;
            }
        }
    };
    let mut command = tokio::process::Command::new(BINARY);
    command.args(line.split(' ')).arg(format!("--endpoint={}", listener.local_addr().unwrap()));
    let (mut output, mut relays) =
        (std::pin::pin!(command.kill_on_drop(true).output()), FuturesUnordered::new());
    loop {
        tokio::select! {
            accepted = listener.accept() => relays.push(relay(accepted.unwrap().0)),
            Some(()) = relays.next() => {}
            output = &mut output => {
                assert!(has_struck.load(SeqCst), "{output:?}");
                return output.unwrap();
            }
        }
    }
}

/// A cluster, with the addresses of a node and of a gateway whose transactions read provisionally.
async fn start() -> (Rig, [String; 2]) {
    let rig =
        Rig::start_with(|it| (it.shards, it.gateways, it.provisional_reads) = (Some(4), true, true)).await;
    let endpoints =
        [rig.node(UsEast).endpoint.clone(), rig.demo.gateways().await.unwrap().remove(0).endpoint];
    (rig, endpoints)
}

/// The last line that a successful command has printed.
fn summary(output: &Output) -> Value {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8_lossy(&output.stdout).lines().last().unwrap().parse().unwrap()
}

fn is_by_the_user(rig: &Rig, key: &str) -> bool {
    summary(&rig.try_command(&format!("get {key} --json")))["properties"]["by"] == "user"
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_import_applies_once_and_succeeds() {
    let (rig, endpoints) = start().await;
    for endpoint in &endpoints {
        for paths in [["User/ada", "User/2"], ["User/ada", "User/ada/Message/1"]] {
            let file = rig.save("in", lines(paths.map(|path| json!({ "key": key(&json!({}), path) }))));
            let import = format!("import {file} --json");
            let output = lose_an_answer(&rig, endpoint, &import, &[], &["put User/ada by=user"]).await;
            assert!(summary(&output)["imported"] == 2 && is_by_the_user(&rig, "User/ada"));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recursive_delete_applies_once_and_succeeds() {
    let (rig, endpoints) = start().await;
    rig.command("put User/ada");
    for endpoint in &endpoints {
        let delete = "delete --recursive User/ada --json";
        let output = lose_an_answer(&rig, endpoint, delete, &[], &["put User/ada by=user"]).await;
        assert!(summary(&output)["deleted"] == 1 && is_by_the_user(&rig, "User/ada"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_put_and_a_delete_apply_once_and_say_that_they_have_no_answer() {
    let (rig, [node, _]) = start().await;
    for line in ["put User/ada by=operator", "delete User/ada"] {
        let output = lose_an_answer(&rig, &node, line, &[], &["put User/ada by=user"]).await;
        assert!(crate::exports::failure(output).contains("no answer") && is_by_the_user(&rig, "User/ada"));
    }
}

/// Backs up a user with one message, and deletes both. Returns the command that restores them.
fn lose_a_mailbox(rig: &Rig) -> String {
    let dir = rig.demo.dir().display();
    rig.command("put User/ada by=nobody");
    rig.command("put User/ada/Message/1");
    rig.command(&format!("backup start --to file://{dir}/backup"));
    let time = summary(&rig.try_command("backup wait --json"))["latest"].as_str().unwrap().to_owned();
    rig.command("delete --recursive User/ada");
    format!(
        "restore --from file://{dir}/backup --time {time} --group User/ada --apply --discard-newer --save-in {dir} --json"
    )
}

/// Bug 4104.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_leaves_an_entity_that_is_created_and_deleted_meanwhile() {
    let (rig, [node, _]) = start().await;
    let output =
        lose_an_answer(&rig, &node, &lose_a_mailbox(&rig), &["put User/ada", "delete User/ada"], &[]).await;
    assert!(crate::exports::failure(rig.try_command("get User/ada")).contains("there is no"));
    assert_eq!(summary(&output)["restored"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_applies_once_and_names_what_it_has_left() {
    let (rig, [node, _]) = start().await;
    let restore = lose_a_mailbox(&rig);
    let after = ["get User/ada/Message/1", "delete User/ada/Message/1"];
    let output = lose_an_answer(&rig, &node, &restore, &["put User/ada by=user"], &after).await;
    assert!(crate::exports::failure(rig.try_command("get User/ada/Message/1")).contains("there is no"));
    assert!(is_by_the_user(&rig, "User/ada"));
    assert!(summary(&output)["restored"] == 1 && summary(&output)["kept_newer"] == 1, "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("User/ada was written during the restore"));
}
