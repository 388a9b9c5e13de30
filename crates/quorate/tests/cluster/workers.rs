//! Nodes with unequal numbers of workers, which change at restarts, and partitions that move between them.

use std::fs;

use pb::read_options::ConsistencyType;
use quorate_lab::{Fault, NodeInfo, Region};
use tonic::Code;

use crate::client::{Client, key, pb, upsert};
use crate::load::Load;
use crate::recovery::{cut_power, ends_whole, kill};
use crate::rig::{PARTITIONS, Rig, eventually, metric};

/// Sets the number of workers for a node's next start.
fn set_workers(rig: &Rig, region: Region, workers: u16) {
    let path = &rig.node(region).config;
    let mut config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    config.insert("workers".into(), i64::from(workers).into());
    fs::write(path, config.to_string()).unwrap();
}

/// Whether the node's replicas have ever had to regain their good standing.
fn has_recovered(node: &NodeInfo) -> bool {
    fs::read_to_string(&node.log).unwrap().contains("replicas changed their status")
}

/// Each of these clients has a connection of its own, so that together they reach all of the node's workers.
async fn connections_to(rig: &Rig, region: Region) -> Vec<Client> {
    let clients = Vec::from_iter((0..2 * PARTITIONS).map(|_| rig.client(region)));
    for client in &clients {
        eventually("a connection works", async || client.count(1).await.is_ok()).await;
    }
    clients
}

/// A cluster whose partitions move between workers many times a second.
pub async fn restless() -> Rig {
    Rig::start_with(|options| {
        let variable = |region| (format!("{region}-1"), quorate_worker::RESTLESS_VARIABLE.into(), "1".into());
        (options.environment, options.gateways) = (Region::ALL.map(variable).into(), true);
        options.settings = vec![format!("workers={PARTITIONS}")];
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_that_keep_moving_lose_no_write_no_snapshot_and_no_link() {
    let rig = restless().await;
    let mut load = Load::start(&rig).await;
    let breaks =
        || rig.nodes.iter().map(|it| fs::read_to_string(&it.log).unwrap().matches("link down").count());
    let broken = Vec::from_iter(breaks());
    let client = Client::new(&rig.demo.gateways().await.unwrap()[0].endpoint);
    let (account, mut open) = (|number| key(&[("Account", number)]), Vec::new());
    let read =
        async |number, id| client.lookup(ConsistencyType::Transaction(id), vec![account(number)]).await;
    for number in 1..=12 {
        let id = client.begin().await.unwrap();
        assert_eq!(read(number, id.clone()).await.unwrap(), []);
        open.push((number, id));
    }
    for (number, id) in open {
        let is_overtaken = number % 2 == 0;
        if is_overtaken {
            client.commit(None, vec![upsert(account(number))]).await.unwrap();
            load.progress_in(&Region::ALL).await;
        }
        assert_eq!(read(number, id.clone()).await.unwrap(), []);
        let outcome = client.commit(Some(id), vec![upsert(account(number))]).await;
        assert_eq!(outcome.err().map(|why| why.code()), is_overtaken.then_some(Code::Aborted));
    }
    assert_eq!(Vec::from_iter(breaks()), broken);
    kill(&rig, Region::UsWest).await;
    load.progress_in(&[Region::UsEast, Region::EuEast]).await;
    ends_whole(&rig, load).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn workers_that_share_one_connection_to_each_peer_lose_no_write() {
    let settings = ["workers", "min_workers"].map(|name| format!("{name}={PARTITIONS}"));
    let rig =
        Rig::start_with(|options| (options.settings, options.shards) = (settings.into(), Some(12))).await;
    let mut load = Load::start(&rig).await;
    let has_relay = |node: &NodeInfo| {
        let mut threads = fs::read_dir(format!("/proc/{}/task", node.pid.unwrap())).unwrap().flatten();
        threads.any(|it| fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it == "quorate-relay\n"))
    };
    eventually("every node has a trunk", async || rig.nodes.iter().all(has_relay)).await;
    load.progress_in(&Region::ALL).await;
    kill(&rig, Region::UsWest).await;
    load.progress_in(&[Region::UsEast, Region::EuEast]).await;
    ends_whole(&rig, load).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_light_load_takes_one_worker_and_trouble_takes_all() {
    let rig = Rig::with_few_shards().await;
    let has_active = async |count| metric(rig.node(Region::UsEast), "quorate_active_workers ").await == count;
    eventually("the partitions fold", async || has_active(1).await).await;
    for region in [Region::UsWest, Region::EuWest, Region::EuEast] {
        kill(&rig, region).await;
    }
    eventually("they spread", async || has_active(2).await).await;
    rig.mend().await;
    eventually("they fold again", async || has_active(1).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_number_of_workers_changes_at_restarts_under_load_and_no_data_is_copied() {
    let rig = Rig::with_few_shards().await;
    let mut load = Load::start(&rig).await;
    // Every node gets every number, and in each round some nodes differ from the others.
    for round in 0..PARTITIONS {
        for (region, index) in Region::ALL.into_iter().zip(0..) {
            let workers = 1 + (round + index) % PARTITIONS;
            set_workers(&rig, region, workers);
            kill(&rig, region).await;
            // In the middle round, all five are down at once.
            if round != 1 {
                rig.mend().await;
                load.progress_in(&[region]).await;
            }
        }
        rig.mend().await;
        load.progress_in(&Region::ALL).await;
        for (node, index) in rig.nodes.iter().zip(0..) {
            assert_eq!(metric(node, "quorate_workers ").await, u64::from(1 + (round + index) % PARTITIONS));
            assert!(!has_recovered(node), "{} has distrusted its disk", node.name);
        }
    }
    // A rebooted node recovers from peers that divide the partitions otherwise, and it may ask for too many workers.
    set_workers(&rig, Region::UsEast, PARTITIONS + 5);
    cut_power(&rig, Region::UsEast).await;
    rig.mend().await;
    assert_eq!(metric(rig.node(Region::UsEast), "quorate_workers ").await, u64::from(PARTITIONS));
    eventually("it logs its recovery", async || has_recovered(rig.node(Region::UsEast))).await;
    ends_whole(&rig, load).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_has_one_outcome_on_every_connection_and_after_its_home_changes_its_workers() {
    let (rig, home) = (Rig::with_few_shards().await, Region::UsEast);
    let write = |number| vec![upsert(key(&[("Account", number)]))];
    let (mut committed, mut rolled_back, mut open) = (Vec::new(), Vec::new(), Vec::new());
    let clients = connections_to(&rig, home).await;
    for (number, first) in (1..).zip(&clients) {
        let [second, third] = [0, 1].map(|step| &clients[(number as usize + step) % clients.len()]);
        let id = first.begin().await.unwrap();
        let how = ConsistencyType::Transaction(id.clone());
        assert_eq!(second.lookup(how, vec![key(&[("Account", number)])]).await.unwrap(), []);
        let reply = third.commit(Some(id.clone()), write(number)).await.unwrap();
        committed.push((number, id, reply.mutation_results));

        let id = first.begin().await.unwrap();
        second.rollback(id.clone()).await.unwrap();
        assert_eq!(
            third.commit(Some(id.clone()), write(-number)).await.unwrap_err().code(),
            Code::InvalidArgument
        );
        rolled_back.push((-number, id));
        open.push((-number, first.begin().await.unwrap()));
    }

    for workers in [PARTITIONS, 1] {
        set_workers(&rig, home, workers);
        rig.inject(Fault::Kill { node: rig.name(home) }).await;
        rig.mend().await;
        let clients = connections_to(&rig, home).await;
        for ((number, id, results), client) in committed.iter().zip(&clients) {
            assert_eq!(
                client.commit(Some(id.clone()), write(*number)).await.unwrap().mutation_results,
                *results
            );
            assert!(clients[0].rollback(id.clone()).await.is_err());
        }
        for ((number, id), client) in rolled_back.iter().chain(&open).zip(clients.iter().cycle()) {
            assert_eq!(
                client.commit(Some(id.clone()), write(*number)).await.unwrap_err().code(),
                Code::Aborted
            );
        }
    }
}
