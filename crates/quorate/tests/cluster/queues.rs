//! Messages from one group to others.

use std::cell::Cell;

use futures_util::future::join_all;
use quorate_lab::{Fault, Region};

use crate::build::{mutation, send};
use crate::client::{Client, key, pb, upsert};
use crate::rig::{Rig, eventually, metric};
use crate::spanning::{insert, set, start};

/// Has `User/1` send an entity of this kind to each of 500 groups.
pub fn invitation(kind: &str) -> Vec<pb::Mutation> {
    (1..=500).map(|user| send(key(&[("User", 1)]), upsert(key(&[("User", user), (kind, 1)])))).collect()
}

/// All entities of a kind, unless the query fails.
async fn all(client: &Client, kind: &str) -> Option<Vec<pb::EntityResult>> {
    let (mut query, mut found) = (
        pb::Query { kind: vec![pb::KindExpression { name: kind.into() }], ..Default::default() },
        Vec::new(),
    );
    loop {
        let mut batch = client.query(None, query.clone()).await.ok()?;
        found.append(&mut batch.entity_results);
        if batch.more_results() != pb::query_result_batch::MoreResultsType::NotFinished {
            return Some(found);
        }
        query.start_cursor = batch.end_cursor;
    }
}

/// Waits for so many entities of a kind, none of which may have been written twice. Returns their highest version.
pub async fn await_arrival(client: &Client, kind: &str, count: usize) -> i64 {
    let version = Cell::new(0);
    eventually("the messages have arrived", async || {
        let found = all(client, kind).await;
        assert!(found.iter().flatten().all(|it| it.create_time == it.update_time));
        version.set(found.iter().flatten().map(|it| it.version).max().unwrap_or(0));
        found.is_some_and(|found| found.len() == count)
    })
    .await;
    version.get()
}

#[tokio::test]
async fn messages_leave_with_their_commit_and_arrive_in_order() {
    let (_rig, clients @ [direct, gateway]) = &start().await;
    let spanning = |kind| [vec![insert("Other", 1)], invitation(kind)].concat();
    gateway.commit(None, spanning("Sent")).await.unwrap();
    assert_eq!(
        direct.commit(None, spanning("Refused")).await.unwrap_err().code(),
        tonic::Code::AlreadyExists
    );
    await_arrival(direct, "Sent", 500).await;

    for (number, client) in (2..=20).zip(clients.iter().cycle()) {
        let [old, new] = [number - 1, number].map(|it| key(&[("User", 2), ("Baton", it)]));
        let letters = [mutation(pb::mutation::Operation::Delete(old)), upsert(new)]
            .map(|it| send(key(&[("User", 1)]), it));
        client.commit(Some(client.begin().await.unwrap()), letters.into()).await.unwrap();
        assert!(all(client, "Baton").await.unwrap().len() <= 1);
    }
    direct.commit(None, invitation("Last")).await.unwrap();
    await_arrival(gateway, "Last", 500).await;
    let batons = all(direct, "Baton").await.unwrap().into_iter();
    assert!(
        batons.map(|it| quorate_entity::describe(&it.entity.unwrap().key.unwrap())).eq(["User/2/Baton/20"])
    );
    assert_eq!(all(direct, "Refused").await, Some(Vec::new()));
}

/// The home is slow, so it goes dark before any other region has heard of its parcels.
#[tokio::test]
async fn an_invitation_arrives_once_although_its_region_goes_dark_and_returns() {
    let (rig, [home, gateway]) = &start().await;
    rig.inject(Fault::Slow { region: Region::UsEast, ms: 500 }).await;
    home.commit(None, invitation("Event")).await.unwrap();
    rig.inject(Fault::Dark { region: Region::UsEast }).await;
    await_arrival(gateway, "Event", 500).await;
    rig.mend().await;
    gateway.commit(None, invitation("Later")).await.unwrap();
    await_arrival(home, "Later", 500).await;
    await_arrival(home, "Event", 500).await;
}

/// Whether a user's group is at the first of each region's two nodes.
fn is_at_first_nodes(user: &i64) -> bool {
    let partition_id = Some(pb::PartitionId { project_id: "test".into(), ..Default::default() });
    quorate_entity::group_of(&pb::Key { partition_id, ..key(&[("User", *user)]) }).unwrap().shard(16).0 < 8
}

/// A cluster in which only the first nodes have a majority, a client of one of those, and a user whose group has none.
async fn with_a_silent_receiver() -> (Rig, Client, i64) {
    let rig = Rig::start_with(|it| {
        (it.regions, it.nodes_per_region, it.partitions, it.shards) = (Some(3), Some(2), Some(1), Some(16))
    })
    .await;
    join_all(["us-central-2", "us-west-2"].map(|node| rig.inject(Fault::Kill { node: node.into() }))).await;
    let home = Client::new(&rig.nodes[0].endpoint);
    (rig, home, (1..).find(|it| !is_at_first_nodes(it)).unwrap())
}

/// Bug 4680.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_delivery_that_keeps_failing_shows_in_the_status_and_the_metrics() {
    let (rig, home, silent) = with_a_silent_receiver().await;
    let sender = key(&[("User", (1..).find(is_at_first_nodes).unwrap())]);
    let letter = send(sender, upsert(key(&[("User", silent), ("Late", 1)])));
    eventually("it is sent", async || home.commit(None, vec![letter.clone()]).await.is_ok()).await;
    let failing = async || crate::rig::metric(&rig.nodes[0], "quorate_failing_background_tasks").await;
    tokio::time::sleep(std::time::Duration::from_secs(15)).await;
    eventually("the metric rises", async || failing().await > 0).await;
    let status = || String::from_utf8(rig.try_command("status").stdout).unwrap();
    eventually("the status tells", async || status().contains("delivering messages")).await;
    rig.mend().await;
    await_arrival(&home, "Late", 1).await;
    eventually("the metric falls", async || failing().await == 0).await;
}

/// Bug 4006. If each page waited for the silent receiver, the others' messages would take five minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_silent_receiver_holds_up_only_its_own_messages() {
    let (rig, home, silent) = with_a_silent_receiver().await;
    let users = Vec::from_iter((1..).filter(is_at_first_nodes).take(2));
    let letter =
        |to, kind, number| send(key(&[("User", users[0])]), upsert(key(&[("User", to), (kind, number)])));
    let letters = (1..=9000).map(|number| letter(users[1], "Post", number));
    home.commit(None, letters.chain([letter(silent, "Late", 1)]).collect()).await.unwrap();
    let (last, current) =
        (key(&[("User", users[1]), ("Post", 9000)]), pb::read_options::ReadConsistency::Strong);
    let how = pb::read_options::ConsistencyType::ReadConsistency(current.into());
    let has_arrived =
        async || home.lookup(how.clone(), vec![last.clone()]).await.is_ok_and(|it| it.len() == 1);
    eventually("the last has arrived", has_arrived).await;
    rig.mend().await;
    await_arrival(&home, "Late", 1).await;
    await_arrival(&home, "Post", 9000).await;
}

/// Bug 3657. The receiver has no majority until the senders' home has been restarted.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_replicas_deliver_for_more_senders_than_they_look_at_in_one_round() {
    const SENDERS: usize = 7000;
    let (rig, home, topic) = with_a_silent_receiver().await;
    let post = |&user: &i64| send(key(&[("User", user)]), upsert(key(&[("User", topic), ("Post", user)])));
    for users in Vec::from_iter((1..).filter(is_at_first_nodes).take(SENDERS)).chunks(250) {
        eventually("they are sent", async || {
            home.commit(None, users.iter().map(post).collect()).await.is_ok()
        })
        .await;
    }
    rig.inject(Fault::Kill { node: "us-east-1".into() }).await;
    let other = rig.nodes.iter().find(|it| it.name == "us-west-1").unwrap();
    let queued = async || metric(other, r#"quorate_queued_messages{worker="0"}"#).await;
    eventually("the metric counts them all", async || queued().await >= SENDERS as u64).await;
    rig.mend().await;
    eventually("all have arrived", async || all(&home, "Post").await.is_some_and(|it| it.len() == SENDERS))
        .await;
    eventually("none is left", async || queued().await == 0).await;
}

const USERS: i64 = 8;

/// Has a user note a number, and send it to the next user. Half of the time it also locks that one.
fn greeting(user: i64, number: i64) -> Vec<pb::Mutation> {
    let next = user % USERS + 1;
    let note = upsert(key(&[("User", user), (&format!("Sent{user}"), number)]));
    let letter =
        send(key(&[("User", user)]), upsert(key(&[("User", next), (&format!("From{user}"), number)])));
    [note, letter].into_iter().chain((number % 2 == 0).then(|| set("User", next, number))).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn exactly_what_was_committed_arrives_through_crashes_lost_disks_and_moves() {
    let rig =
        &Rig::start_with(|options| (options.nodes_per_region, options.shards) = (Some(2), Some(24))).await;
    let (clients, commits, is_over) = (
        Vec::from_iter(rig.nodes.iter().map(|it| Client::new(&it.endpoint))),
        Cell::new(0),
        Cell::new(false),
    );
    let keep_sending = async |client: &Client| {
        while !is_over.get() {
            match client
                .commit(None, greeting(rand::random_range(1..=USERS), rand::random_range(2..1 << 50)))
                .await
            {
                Ok(_) => commits.update(|count| count + 1),
                Err(_) => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
            }
        }
    };
    let go_on = async || {
        let goal = commits.get() + 50;
        eventually("more has been sent", async || commits.get() >= goal).await
    };
    let storm = async {
        go_on().await;
        join_all(rig.nodes.iter().map(|node| rig.inject(Fault::Kill { node: node.name.clone() }))).await;
        rig.mend().await;
        for fault in [Fault::Dark { region: Region::UsCentral }, Fault::Wipe { node: "eu-west-1".into() }] {
            go_on().await;
            rig.inject(fault).await;
            go_on().await;
            rig.mend().await;
        }
        rig.command("cluster drain us-east-1 --no-wait --at-once 2");
        go_on().await;
        is_over.set(true);
    };
    tokio::join!(join_all(clients.iter().map(keep_sending)), storm);

    let client = clients.last().unwrap();
    for user in 1..=USERS {
        // No commit that is in doubt can apply after this one.
        client.commit(None, greeting(user, 1)).await.unwrap();
        let (sent, kind) = (all(client, &format!("Sent{user}")).await.unwrap(), format!("From{user}"));
        await_arrival(client, &kind, sent.len()).await;
        let mut pairs = Vec::from_iter(sent.into_iter().zip(all(client, &kind).await.unwrap()));
        pairs.sort_by_key(|(sent, _)| sent.version);
        let number = |it: &pb::EntityResult| it.entity.as_ref()?.key.as_ref()?.path[1].id_type.clone();
        assert!(pairs.iter().all(|(sent, got)| number(sent) == number(got) && sent.version < got.version));
        assert!(pairs.is_sorted_by_key(|(_, got)| got.version));
    }
}
