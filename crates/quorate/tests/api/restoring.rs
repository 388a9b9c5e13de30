//! The procedures of recovery.md keep tokens and members, as well as entities.

use std::fs;
use std::process::Command;

use quorate_lab::Fault;

use crate::BINARY;
use crate::revocation::{NEW_ADMIN, heal, inject, lose_counter, try_post, until};
use crate::security::Secure;

const ADMIN: &str = "--access admin --all-projects";

async fn each(secure: &Secure, nodes: std::ops::Range<usize>, fault: fn(String) -> Fault) {
    for node in &secure.running.nodes[nodes] {
        inject(secure, fault(node.name.clone())).await;
    }
}

const KILL: fn(String) -> Fault = |node| Fault::Kill { node };
const START: fn(String) -> Fault = |node| Fault::Start { node };

/// Waits for a node's verdict on a token, and returns whether it may make another.
async fn is_honoured(secure: &Secure, node: usize, token: &str) -> bool {
    let status = std::cell::Cell::new(None);
    until(|| {
        status.set(try_post(secure, node, token, "/admin/tokens", NEW_ADMIN));
        matches!(status.get(), Some(200 | 401))
    })
    .await;
    status.get() == Some(200)
}

/// Bug 3855.
#[tokio::test(flavor = "multi_thread")]
async fn three_restored_stores_keep_the_tokens_that_only_they_knew() {
    let secure = &Secure::start().await;
    let (leaked, operator, nodes) = (&secure.token(ADMIN), &secure.token(ADMIN), &secure.running.nodes);
    each(secure, 3..5, KILL).await;
    secure.running.command(&format!("token revoke {leaked}"));
    let fresh = &secure.token(ADMIN);
    each(secure, 0..3, KILL).await;
    nodes[..3].iter().for_each(|node| fs::write(node.data.join("state/DAMAGED"), "a bad bit").unwrap());
    each(secure, 0..5, START).await;
    // A node gets as far as the empty body once it has heard the other two's list.
    until(|| (0..3).all(|node| try_post(secure, node, operator, "/admin/vouch", b"") == Some(400))).await;

    each(secure, 0..3, KILL).await;
    for node in &nodes[..3] {
        let restored = Command::new(BINARY).args(["restore-store", "--config"]).arg(&node.config).output();
        assert!(restored.unwrap().status.success());
    }
    each(secure, 0..3, START).await;
    heal(secure).await;
    for node in 0..5 {
        until(|| try_post(secure, node, fresh, "/admin/tokens", NEW_ADMIN) == Some(200)).await;
        assert!(!is_honoured(secure, node, leaked).await, "node {node} takes the revoked token");
    }
}

/// Bug 3086 made such a node ask its peers first. It is rebooted again while it does.
#[tokio::test(flavor = "multi_thread")]
async fn a_durable_counter_bears_out_the_tokens_after_two_reboots_beside_dark_regions() {
    let secure = &Secure::start().await;
    let (operator, node) = (&secure.token(ADMIN), &secure.running.nodes[0]);
    let setting = format!("durable_counter_dir = {:?}\n", secure.running.dir.path());
    fs::write(&node.config, setting + &fs::read_to_string(&node.config).unwrap()).unwrap();
    each(secure, 3..5, KILL).await;
    each(secure, 0..1, KILL).await;
    each(secure, 0..1, START).await;
    assert!(is_honoured(secure, 0, operator).await);

    let starts = || fs::read_to_string(&node.log).unwrap().matches("serving").count();
    for _ in 0..2 {
        each(secure, 0..1, KILL).await;
        let before = starts();
        lose_counter(node);
        each(secure, 0..1, START).await;
        until(|| starts() > before).await;
    }
    for node in 0..3 {
        assert!(is_honoured(secure, node, operator).await);
    }
}
