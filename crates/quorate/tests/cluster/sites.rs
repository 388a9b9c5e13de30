//! The procedures of docs/sites.md.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tempfile::TempDir;
use tokio::process::Command;

use crate::client::{Client, key, pb};
use crate::gateways::start_ready;
use crate::machines::{cluster, new_host, newcomer, said};
use crate::open::{STRONG, insist};
use crate::rig::{BINARY, eventually};

/// The gateway was told only of the old site, and keeps running.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_is_replaced_under_traffic() {
    let (mut machines, dir) = (cluster().await, TempDir::new().unwrap());
    let flags = format!("--region us-east --nodes {}", machines[0].endpoint());
    let (_gateway, endpoint) = start_ready(dir.path(), &flags).await;
    let (client, is_done) = (Client::new(&endpoint), AtomicBool::new(false));
    let traffic = async {
        let mut marks = 0;
        while !is_done.load(SeqCst) {
            marks += 1;
            insist(async || client.mark(2 + marks % 8, marks).await).await;
        }
        marks
    };
    let replacement = async {
        let mut new_site = ["us-east-2", "us-east-3"].map(|name| newcomer(name, &machines[1..]));
        new_site.iter_mut().for_each(|machine| machine.start());
        eventually("both have joined", async || {
            let list = machines[1].order("cluster list").await.unwrap_or_default();
            new_site.iter().all(|machine| list.contains(&machine.name))
        })
        .await;
        machines[1].order("cluster add us-east-2 us-east-3").await.unwrap();
        machines[1].order("cluster drain us-east-1").await.unwrap();
        machines[0].stop().await;
        machines[1].order("cluster replace us-east-1").await.unwrap();
        // Every write now needs the new site's vote.
        machines[3].kill().await;
        machines[4].kill().await;
        assert_eq!(insist(async || client.mark(1, 2).await).await, 2);
        is_done.store(true, SeqCst);
        new_site
    };
    let (written, new_site) = tokio::join!(traffic, replacement);
    let mut found = Vec::new();
    for tally in 2..10 {
        found.extend(insist(async || new_site[1].client().marks(tally, written).await).await.1);
    }
    found.sort_unstable();
    assert_eq!(found, Vec::from_iter(1..=written));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_moves_to_a_second_cluster_in_europe() {
    let (world, dir) = (cluster().await, TempDir::new().unwrap());
    let quorate = |line: &str| {
        let mut command = Command::new(BINARY);
        command.current_dir(dir.path()).args(line.split(' ')).kill_on_drop(true);
        command
    };
    let run = async |line: &str| said(quorate(line).output().await.unwrap());
    let sites = ["dublin", "paris", "warsaw"].map(|name| (name, new_host()));
    let founders = sites.map(|(name, host)| format!("{name}={host}:9981:8981")).join(" ");
    run(&format!("cluster init --out europe --shards 4 --partitions 1 {founders}")).await.unwrap();
    let _nodes = sites.map(|(name, _)| {
        quorate(&format!("node --config europe/{name}-1.toml")).stderr(Stdio::null()).spawn().unwrap()
    });
    run("cluster create --config europe/dublin-1.toml").await.unwrap();
    let (_gateway, europe) =
        start_ready(dir.path(), &format!("--region paris --nodes {}:8981", sites[0].1)).await;

    let old = format!("--project test --endpoint {}", world[0].endpoint());
    run(&format!("export Tally/1 --output user.json {old}")).await.unwrap();
    let import = format!("import user.json --project test --endpoint {}:8981", sites[2].1);
    eventually("the user is imported", async || run(&import).await.is_ok()).await;
    run(&format!("erase Tally/1 {old}")).await.unwrap();

    let entities = async |client: Client| -> Vec<pb::Entity> {
        let keys = || vec![key(&[("Tally", 1)]), key(&[("Tally", 1), ("Mark", 1)])];
        insist(async || client.lookup(STRONG, keys()).await).await
    };
    assert_eq!(entities(Client::new(&europe)).await.len(), 2);
    assert_eq!(entities(world[3].client()).await, []);
}
