//! A new node of a cluster with certificates waits for an operator.

use std::fs;
use std::time::{Duration, Instant};

use quorate_call::Hash;
use quorate_lab::{Fault, Region};

use crate::open::three_regions;
use crate::rig::{Rig, eventually};

async fn await_role(rig: &Rig, name: &str, role: &str) {
    eventually("the node is listed", async || {
        let list = String::from_utf8(rig.try_command("cluster list").stdout).unwrap();
        list.lines().any(|line| line.starts_with(name) && line.contains(role))
    })
    .await;
}

/// Repeats a command until it succeeds, or with a `refusal`, until it says that.
async fn await_answer(rig: &Rig, line: &str, refusal: Option<&str>) {
    eventually(line, async || {
        let output = rig.try_command(line);
        refusal.map_or(output.status.success(), |it| String::from_utf8_lossy(&output.stderr).contains(it))
    })
    .await;
}

/// Bug 3060.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_no_operator_has_added_brings_no_admin_token() {
    let rig = &three_regions(|options| options.secure = true).await;
    let (stranger, (token, hash)) = (rig.demo.add_node(Region::UsWest).await.unwrap(), Hash::draw());
    let (add, use_token) = (format!("cluster add {}", stranger.name), format!("token list --token {token}"));
    await_role(rig, &stranger.name, "").await;
    rig.inject(Fault::Kill { node: stranger.name.clone() }).await;
    await_answer(rig, &add, Some("does not answer")).await;
    let lines = format!("recovery_token_hash = {:?}\nroot_token_hash", hash.to_hex());
    let config = fs::read_to_string(&stranger.config).unwrap().replace("root_token_hash", &lines);
    fs::write(&stranger.config, config).unwrap();
    rig.inject(Fault::Start { node: stranger.name.clone() }).await;

    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(6) {
        assert!(!rig.try_command(&use_token).status.success(), "a member honours the stranger's token");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    await_role(rig, &stranger.name, "waiting").await;
    await_answer(rig, "status --wait 5", None).await;
    await_answer(rig, &format!("status --via {}", stranger.name), Some(&add)).await;

    await_answer(rig, &format!("{add} --no-wait"), None).await;
    await_role(rig, &stranger.name, "active").await;
    await_answer(rig, &use_token, None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiting_node_is_refused_for_good_once_it_is_retired() {
    let rig = &three_regions(|options| options.secure = true).await;
    let stranger = rig.demo.add_node(Region::UsWest).await.unwrap().name;
    await_answer(rig, &format!("cluster replace {stranger}"), None).await;
    await_answer(rig, &format!("status --via {stranger}"), Some("has been retired")).await;
    await_answer(rig, &format!("cluster admit {stranger}"), Some("has been retired")).await;
}
