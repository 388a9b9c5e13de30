//! Moves and lost disks, after which no holder's log reaches back to the backup's tips.

use futures_util::future::join_all;
use quorate_backup::show_time;
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency::Eventual};
use quorate_lab::Fault;
use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};

use super::Desk;
use super::faults::{URL, micros_now};
use super::store::{Fate, Request};
use crate::client::{Client, key, upsert};
use crate::rig::{Rig, eventually};

fn takes_no_increment(request: &Request) -> Fate {
    if request.method == "PUT" && request.target.contains("shards") {
        Fate::Status(403)
    } else {
        Fate::Served
    }
}

/// Bug 3502. The store takes no increment until one region has lost its disk, and the other two have moved their shards.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_entries_that_only_former_holders_have_leave_no_gap() {
    let (desk, store) = Desk::with_store();
    let rig = Rig::start_with(|it| (it.regions, it.shards) = (Some(3), Some(4))).await;
    let at = desk.equip(&rig);
    desk.run(&format!("quorate backup start --to {URL} {at} && quorate backup wait {at}"));
    store.decide_by(takes_no_increment);
    let client = Client::new(&rig.nodes[0].endpoint);
    let writing = tokio::spawn(async move {
        loop {
            join_all((1..=20).map(|id| client.commit(None, vec![upsert(key(&[("Account", id)]))]))).await;
        }
    });
    for node in &rig.nodes[..2] {
        desk.run(&format!("quorate cluster add --new 1 --region {} {at}", node.region));
    }
    writing.abort();
    rig.inject(Fault::Wipe { node: rig.nodes[2].name.clone() }).await;
    rig.mend().await;
    store.decide_by(|_| Fate::Served);
    desk.run(&format!("quorate backup wait {at}"));
    let said = desk.run(&format!("quorate backup verify {at}"));
    assert!(!said.contains("gap"), "{said}");
    let status = || desk.run(&format!("quorate status --json {at}")).replace(' ', "");
    eventually("the old copies are deleted", async || {
        status().matches(r#""superseded_replicas":0"#).count() == 5
    })
    .await;
}

/// Bug 3502. Three regions vote. Two of them lose their disks, and the third catches up from those, which have only states to send.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_entries_before_a_state_that_a_replica_has_copied_leave_no_gap() {
    let (mut desk, store) = Desk::with_store();
    desk.variables.push(("FLAGS", "--project test".into()));
    let rig = Rig::start_with(|it| it.shards = Some(2)).await;
    let at = desk.equip(&rig);
    desk.run(&format!("quorate backup start --to {URL} {at} && quorate backup wait {at}"));
    store.decide_by(takes_no_increment);
    let kill = async |region| rig.inject(Fault::Kill { node: rig.name(region) }).await;
    let start = async |region| {
        rig.inject(Fault::Start { node: rig.name(region) }).await;
        rig.await_start(region).await;
    };
    let write = async |step| {
        let client = rig.client(UsEast);
        let write_to = async |id| {
            let write = vec![upsert(key(&[("Account", id), ("Step", step)]))];
            eventually("it commits", async || client.commit(None, write.clone()).await.is_ok()).await;
        };
        join_all((1..=20).map(write_to)).await;
        micros_now()
    };
    // A snapshot read is answered from the node's own copy.
    let await_step = async |region, step| {
        let (client, own) = (rig.client(region), ConsistencyType::ReadConsistency(Eventual.into()));
        for id in 1..=20 {
            let lookup = || client.lookup(own.clone(), vec![key(&[("Account", id), ("Step", step)])]);
            eventually("it has caught up", async || lookup().await.is_ok_and(|it| !it.is_empty())).await;
        }
    };

    join_all([EuWest, EuEast].map(kill)).await;
    let times = [write(1).await, write(2).await];
    // Until a replica has saved that its state is confirmed, it sends entries instead.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    rig.mend().await;
    join_all([EuWest, EuEast].map(|region| await_step(region, 2))).await;
    kill(UsWest).await;
    write(3).await;
    for region in [UsEast, UsCentral] {
        rig.inject(Fault::Wipe { node: rig.name(region) }).await;
        start(region).await;
        await_step(region, 3).await;
    }
    join_all([EuWest, EuEast].map(kill)).await;
    start(UsWest).await;
    await_step(UsWest, 3).await;
    rig.mend().await;

    store.decide_by(|_| Fate::Served);
    let said = desk.run(&format!("quorate backup wait {at} && quorate backup verify {at}"));
    assert!(!said.contains("gap"), "{said}");
    drop(rig);
    for (time, count) in times.into_iter().zip([20, 40]) {
        assert_eq!(desk.restored(&format!("{URL} --time {}", show_time(time))).lines().count(), count);
    }
}
