//! What an operator's scripts and monitors rely on.

use std::io::{BufRead, BufReader};
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::Signal;
use quorate_lab::Fault;
use quorate_lab::Region::{EuEast, EuWest, UsWest};

use crate::machines::{self, new_host};
use crate::rig::{BINARY, Rig, eventually, metric};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_gives_a_verdict_and_an_exit_code() {
    let rig = Rig::with_few_shards().await;
    let says = |line: &str, code, words: &str| {
        let output = rig.try_command(line);
        let text = String::from_utf8(output.stdout).unwrap();
        output.status.code() == Some(code) && text.lines().next().is_some_and(|it| it.contains(words))
    };
    assert!(says("status --wait", 0, "Healthy"));
    let bytes = async |name| metric(rig.node(EuEast), name).await;
    assert!((1..bytes("quorate_disk_size_bytes").await).contains(&bytes("quorate_disk_free_bytes").await));
    rig.inject(Fault::Kill { node: rig.name(EuEast) }).await;
    assert!(says("status", 0, "can lose 1 more") && says("status --wait 1", 4, "eu-east-1 is silent"));
    for region in [EuWest, UsWest] {
        rig.inject(Fault::Kill { node: rig.name(region) }).await;
    }
    assert!(says("status", 3, "Unavailable: 8 of 8 shards"));
    eventually("no region is called good", async || {
        !String::from_utf8(rig.try_command("status").stdout).unwrap().contains(" good ")
    })
    .await;
    rig.mend().await;
    assert!(says("status --wait", 0, "Healthy"));
}

/// Bug 1405.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_serves_through_its_notice_and_a_second_signal_ends_that() {
    let mut nodes = machines::founders();
    nodes[0].settings = "stop_notice_s = 600".into();
    machines::create(&mut nodes).await;
    nodes[0].signal(Signal::SIGTERM);
    nodes[0].complains("stopping").await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    nodes[0].order("put User/ada a=1").await.unwrap();
    nodes[0].shut_down().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_nodes_files_let_it_join() {
    let (dir, hosts) = (tempfile::tempdir().unwrap(), [(); 4].map(|()| new_host()));
    let command = |line: String| {
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).current_dir(&dir).stderr(std::process::Stdio::null());
        command
    };
    let works =
        |line: String| tokio::task::block_in_place(|| command(line).output().unwrap().status.success());
    let start = |name: &str| {
        let file = dir.path().join(format!("quorate-cluster/{name}.toml"));
        let text = std::fs::read_to_string(&file).unwrap();
        std::fs::write(&file, format!("counter_dir = '.'\nworkers = 2\n{text}")).unwrap();
        tokio::process::Command::from(command(format!("node --config {}", file.display())))
            .kill_on_drop(true)
            .spawn()
            .unwrap()
    };
    let [a, b, c, new] = hosts;
    assert!(works(format!("cluster init --secure --shards 4 a={a} b={b} c={c}")));
    for mistake in [
        format!("d={new}"),
        format!("a={b}"),
        format!("a={b}:9082"),
        format!("a={new}:0"),
        format!("a={new} --name b-1"),
        format!("a={new} --name ../x"),
    ] {
        assert!(!works(format!("cluster new-node {mistake}")), "{mistake}");
    }
    assert!(works(format!("cluster new-node a={new}")));
    let _nodes = ["a-1", "b-1", "c-1", "a-2"].map(start);
    assert!(works("cluster create --config quorate-cluster/a-1.toml".into()));
    let token = std::fs::read_to_string(dir.path().join("quorate-cluster/root.token")).unwrap();
    let at_new = format!("--endpoint {new}:8081 --ca quorate-cluster/certs/ca.pem --token {}", token.trim());
    eventually("it takes its share", async || works(format!("cluster add a-2 {at_new}"))).await;
    assert!(works(format!("status --wait 60 {at_new}")));
}

/// Bug 2664.
#[test]
fn a_status_that_waits_says_why() {
    let mut command = Command::new(BINARY);
    command.args("status --wait --endpoint 127.0.0.1:1 --ca missing.pem".split(' '));
    let mut waiting = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(waiting.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    waiting.kill().and_then(|()| waiting.wait()).unwrap();
    assert!(said.starts_with("still waiting: cannot read missing.pem"), "{said}");
}
