//! Nodes as systemd and Kubernetes run them: under a user of their own, or as process 1.

use std::os::unix::fs::{PermissionsExt, chown};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::Command;

use crate::machines::{cluster, founders, said};
use crate::rig::BINARY;

const NOBODY: u32 = 65534;

/// Bug 1407. A signal without a handler gives no exit code, and does nothing at all to process 1.
#[tokio::test]
async fn a_node_that_waits_for_its_cluster_handles_sigterm() {
    let machine = founders().remove(0);
    std::fs::create_dir(machine.memory()).unwrap();
    let mut command = Command::new(BINARY);
    let mut node =
        command.args(["node", "--config"]).arg(machine.write_config()).kill_on_drop(true).spawn().unwrap();
    machine.complains("waits for a cluster").await;
    kill(Pid::from_raw(node.id().unwrap() as i32), Signal::SIGTERM).unwrap();
    assert_eq!(node.wait().await.unwrap().code(), Some(0));
}

/// Bug 1404. Only root can make the mistake, so for any other user there is nothing to test.
#[tokio::test]
async fn root_leaves_no_file_of_its_own_in_another_users_folder() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: this needs root");
    }
    let mut node = cluster().await.remove(0);
    node.power_off().await;
    std::fs::create_dir(node.memory()).unwrap();
    chown(node.memory(), Some(NOBODY), Some(NOBODY)).unwrap();
    std::fs::set_permissions(node.data().parent().unwrap(), PermissionsExt::from_mode(0o755)).unwrap();
    let owner = format!("{NOBODY}:{NOBODY}");
    said(Command::new("chown").args(["-R", &owner]).arg(node.data()).output().await.unwrap()).unwrap();

    node.prepare_move().await.unwrap();
    node.cancel_move().await;
    std::fs::rename(node.data().join("state"), node.data().join("damaged")).unwrap();
    node.restore_store(&node.data().join("damaged")).await.unwrap();
    let mut start = Command::new(BINARY);
    let start = start.args(["node", "--config"]).arg(node.write_config()).kill_on_drop(true).output();
    let ended = tokio::time::timeout(Duration::from_secs(30), start).await.expect("the node runs as root");
    assert!(said(ended.unwrap()).unwrap_err().contains("belongs to user 65534"));

    let mut find = Command::new("find");
    let roots = find.args([node.data(), node.memory()]).args(["-uid", "0"]).output().await;
    assert_eq!(said(roots.unwrap()).unwrap(), "");
}
