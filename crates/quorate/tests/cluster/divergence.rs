//! Replicas that come to differ notice it, and repair themselves or stop.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use quorate_entity::{Commit, Mutation, Outcome, ReadSet, Scope, UNDO_ROW};
use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use quorate_protocol::{Advance, Disk, Effort, Entry, GroupId, Slot, TxnId};
use quorate_storage::{Options, Store};
use tokio::task::JoinSet;

use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{Client, key, pb, put_noise, upsert, write};
use crate::rig::{Rig, eventually, metric};

pub const TALLY: i64 = 7;

pub fn group() -> GroupId {
    let partition_id = Some(pb::PartitionId { project_id: "test".into(), ..Default::default() });
    quorate_entity::group_of(&pb::Key { partition_id, ..key(&[("Tally", TALLY)]) }).unwrap()
}

/// A cluster in which all five replicas have counted one mark.
pub async fn with_one_mark() -> Rig {
    mark_once(Rig::with_few_shards().await).await
}

async fn mark_once(rig: Rig) -> Rig {
    // Applied entries become durable with the next vote, which the second group is for.
    for tally in [TALLY, TALLY + 2] {
        assert_eq!(rig.client(UsEast).mark(tally, 1).await.unwrap(), 1);
        eventually("verify passes", async || rig.try_command("verify").status.success()).await;
    }
    rig
}

pub async fn kill_and_open(rig: &Rig, region: Region) -> Store {
    rig.inject(Fault::Kill { node: rig.name(region) }).await;
    let config = quorate_node::Config::load(&rig.node(region).config).unwrap();
    let options = Options {
        shards: config.cluster.shards,
        partitions: config.cluster.partitions,
        cache_bytes: 16 << 20,
    };
    Store::open(&config.data, &options).unwrap().0
}

/// Changes the count on one node's disk and nothing else, so that its next increment is executed wrongly.
pub async fn plant(rig: &Rig, region: Region, count: u8) {
    set_count(&kill_and_open(rig, region).await, count);
    rig.mend().await;
}

fn set_count(store: &Store, count: u8) {
    let value = b"count\x12\x02\x10";
    reinstall(store, |_, row| {
        if let Some(place) = row.windows(value.len()).position(|window| window == value) {
            row[place + value.len()] = count;
        }
    });
}

/// Has the store install its own state with these changes, which leaves the group without a log.
fn reinstall(store: &Store, change: impl FnMut(&[u8], &mut Vec<u8>)) {
    let page = quorate_storage::rewrite_page(&store.export(group(), None).unwrap().unwrap(), change);
    store.install(group(), &page.unwrap()).unwrap();
    store.sync().unwrap();
}

fn kept_copies(rig: &Rig, region: Region) -> Vec<PathBuf> {
    let folder = quorate_node::Config::load(&rig.node(region).config).unwrap().data.join("diverged");
    std::fs::read_dir(folder).into_iter().flatten().map(|file| file.unwrap().path()).collect()
}

async fn all_count(rig: &Rig, count: i64) {
    eventually("verify passes", async || rig.try_command("verify").status.success()).await;
    for region in Region::ALL {
        eventually("no group is stopped", async || {
            metric(rig.node(region), "quorate_groups_stopped").await == 0
        })
        .await;
        assert_eq!(rig.client(region).count(TALLY).await.unwrap(), count);
    }
}

/// Leaves three regions running, whose last slot only us-east has executed. All others have installed its state.
async fn with_one_execution(is_repeatable: bool) -> Rig {
    let (rig, mut stores) = (with_one_mark().await, Vec::new());
    for region in [UsEast, UsCentral, UsWest, EuWest, EuEast] {
        stores.push(kill_and_open(&rig, region).await);
    }
    let before = stores[0].load(group()).unwrap();
    let (entry, digest) = (Entry::default(), before.provenance.unwrap().digest.0);
    let (head, confirmed) = (before.head.after(&entry), before.head.applied);
    stores[0]
        .advance(
            &Advance {
                group: group(),
                entries: vec![entry],
                head,
                confirmed,
                forecasts: Vec::new(),
                attested: None,
            },
            Effort::Long,
        )
        .unwrap();
    // An execution that begins with another digest ends with another one.
    let page = quorate_storage::rewrite_page(&stores[0].export(group(), None).unwrap().unwrap(), |_, row| {
        if let Some(place) = row.windows(8).position(|window| window == digest).filter(|_| !is_repeatable) {
            row[place] ^= 1;
        }
    });
    stores[1..].iter().for_each(|store| store.install(group(), page.as_ref().unwrap()).unwrap());
    stores.into_iter().for_each(|store| drop(store.sync().unwrap()));
    for region in [UsEast, UsCentral, UsWest] {
        rig.inject(Fault::Start { node: rig.name(region) }).await;
    }
    rig
}

/// Bug 501.
#[tokio::test(flavor = "multi_thread")]
async fn three_regions_serve_a_state_once_its_copies_have_executed_it_again() {
    let rig = with_one_execution(true).await;
    eventually("it is read", async || rig.client(UsWest).count(TALLY).await.is_ok_and(|it| it == 1)).await;
}

/// Bug 506.
#[tokio::test(flavor = "multi_thread")]
async fn copies_of_an_execution_that_they_cannot_repeat_stop_their_group() {
    let rig = with_one_execution(false).await;
    eventually("it is refused", async || {
        rig.client(UsWest).count(TALLY).await.unwrap_err();
        let metrics = quorate_lab::get(&rig.node(UsWest).endpoint, "/metrics").await.unwrap_or_default();
        metrics.lines().any(|line| line == "quorate_groups_stopped 1")
    })
    .await;
}

/// An entry that adds one to the count.
fn increment(id: u8) -> Entry {
    let partition_id = Some(pb::PartitionId { project_id: "test".into(), ..Default::default() });
    let one = pb::Value { value_type: Some(pb::value::ValueType::IntegerValue(1)), ..Default::default() };
    let mutation = pb::Mutation {
        property_mask: Some(pb::PropertyMask::default()),
        property_transforms: vec![pb::PropertyTransform {
            property: "count".into(),
            transform_type: Some(pb::property_transform::TransformType::Increment(one)),
        }],
        ..upsert(pb::Key { partition_id, ..key(&[("Tally", TALLY)]) })
    };
    let mutation = Mutation::new(Scope::new("test", "").unwrap(), mutation, || unreachable!()).unwrap();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let commit = Commit::new(TxnId([id; 16]), now, now, ReadSet::default(), vec![mutation]);
    Entry { txns: [commit.into_txn()].into(), ..Entry::default() }
}

/// Applies the entries without knowing any slot to be confirmed.
fn execute(store: &Store, entries: &[Entry]) {
    for entry in entries {
        let head = store.load(group()).unwrap().head.after(entry);
        let advance = Advance {
            group: group(),
            entries: vec![entry.clone()],
            head,
            confirmed: Slot(0),
            forecasts: Vec::new(),
            attested: None,
        };
        store.advance(&advance, Effort::Long).unwrap();
    }
    store.sync().unwrap();
}

/// Bug 775. One right execution is confirmed by two rechecks. The wrong replica then returns, and its own recheck repeats its mistake.
#[tokio::test(flavor = "multi_thread")]
async fn a_state_that_rechecks_have_confirmed_outvotes_a_replica_that_stands_by_its_mistake() {
    let (rig, entries, mut stores) = (with_one_mark().await, [increment(1)], Vec::new());
    for region in [UsEast, UsCentral, UsWest, EuWest, EuEast] {
        stores.push(kill_and_open(&rig, region).await);
    }
    execute(&stores[0], &entries);
    let page = stores[0].export(group(), None).unwrap().unwrap();
    stores[1..3].iter().for_each(|store| store.install(group(), &page).unwrap());
    set_count(&stores[3], 41);
    // Nobody has voted in that slot, so no summary would tell the region that stays away of it.
    stores[3..].iter().for_each(|store| execute(store, &entries));
    stores.into_iter().for_each(|store| drop(store.sync().unwrap()));
    for (started, reader) in [(&[UsEast, UsCentral, UsWest][..], UsWest), (&[EuWest], EuWest)] {
        for &region in started {
            rig.inject(Fault::Start { node: rig.name(region) }).await;
        }
        eventually("it is read", async || {
            let count = rig.client(reader).count(TALLY).await;
            count.inspect(|&count| assert_eq!(count, 2)).is_ok()
        })
        .await;
    }
    eventually("it is repaired", async || {
        rig.client(EuWest).count(TALLY).await.is_ok_and(|count| count == 2)
            && !kept_copies(&rig, EuWest).is_empty()
    })
    .await;
    rig.mend().await;
    all_count(&rig, 2).await;
}

fn execute_with_a_flipped_bit(store: &Store, [first, second]: [Entry; 2]) {
    let mut txn = second.txns[0].clone();
    let mut body = txn.body.to_vec();
    body[0] ^= 1;
    txn.body = body.into();
    execute(store, &[first, Entry { txns: [txn].into(), ..second }]);
}

/// Two more increments are chosen. Two regions have applied both, and are away. Two have applied only the first. They can reach
/// only eu-west, whose store `prepare` takes through both entries. No copy may be lost but that one.
async fn catch_up_from_a_wrong_state(prepare: impl FnOnce(&Store, [Entry; 2])) {
    let (rig, entries) = (with_one_mark().await, [increment(1), increment(2)]);
    let mut stores = Vec::new();
    for region in [UsEast, UsCentral, UsWest, EuEast, EuWest] {
        stores.push(kill_and_open(&rig, region).await);
    }
    let marked = stores[4].load(group()).unwrap().head.applied;
    stores[..2].iter().for_each(|store| execute(store, &entries[..1]));
    stores[2..4].iter().for_each(|store| execute(store, &entries));
    prepare(&stores[4], entries);
    drop(stores);
    for region in [UsEast, UsCentral, EuWest] {
        rig.inject(Fault::Start { node: rig.name(region) }).await;
    }
    eventually("three regions serve", async || rig.client(UsEast).mark(TALLY + 2, 2).await.is_ok()).await;
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(5) {
        for region in [EuWest, UsEast] {
            let count = rig.client(region).count(TALLY).await;
            assert!(count.as_ref().ok().is_none_or(|&it| it == 3), "{region:?} has read {count:?}");
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    for region in [UsEast, UsCentral] {
        let own = kill_and_open(&rig, region).await.history(group()).unwrap();
        assert!(own.installed <= marked, "{region:?} has given up its copy");
    }
    rig.mend().await;
    for region in Region::ALL {
        eventually("it is read", async || rig.client(region).count(TALLY).await.is_ok()).await;
    }
    all_count(&rig, 3).await;
}

/// Bug 684.
#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_catch_up_keep_their_copies_beside_a_wrong_state_without_a_log() {
    catch_up_from_a_wrong_state(|store, entries| {
        set_count(store, 41);
        execute(store, &entries);
        reinstall(store, |_, _| {});
    })
    .await;
}

/// Bug 810.
#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_catch_up_do_not_confirm_a_bit_that_has_flipped_at_their_source() {
    catch_up_from_a_wrong_state(|store, entries| {
        execute_with_a_flipped_bit(store, entries);
        reinstall(store, |_, _| {});
    })
    .await;
}

/// Bug 810. This source has its log, and has not voted for the entry.
#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_catch_up_do_not_confirm_a_bit_that_their_source_has_logged() {
    catch_up_from_a_wrong_state(execute_with_a_flipped_bit).await;
}

/// Bug 811.
#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_catch_up_keep_their_copies_beside_a_wrong_state_whose_entries_cannot_be_read() {
    catch_up_from_a_wrong_state(|store, entries| {
        set_count(store, 41);
        execute(store, &entries);
        reinstall(store, |key, row| {
            if key.len() > UNDO_ROW.len() && key.starts_with(UNDO_ROW) {
                row[9..].fill(0xff);
            }
        });
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_executes_a_slot_wrongly_repairs_itself_and_keeps_its_copy() {
    let rig = with_one_mark().await;
    plant(&rig, EuWest, 41).await;
    assert_eq!(rig.client(UsEast).mark(TALLY, 2).await.unwrap(), 2);
    let began = Instant::now();
    eventually("it is repaired", async || {
        metric(rig.node(EuWest), "quorate_groups_repaired_total").await == 1
    })
    .await;
    println!("repaired after {:?}", began.elapsed());
    all_count(&rig, 2).await;
    let [copy] = &kept_copies(&rig, EuWest)[..] else { panic!("exactly one copy is kept") };
    assert!(rig.command(&format!("diverged show {}", copy.display())).contains("42"));
    assert!([UsEast, UsCentral, UsWest, EuEast].iter().all(|&region| kept_copies(&rig, region).is_empty()));
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_majority_the_group_stops_through_restarts_until_an_operator_chooses() {
    let rig = with_one_mark().await;
    for (region, count) in [(UsWest, 11), (EuWest, 21), (EuEast, 31)] {
        plant(&rig, region, count).await;
    }
    assert!(rig.client(UsEast).mark(TALLY, 2).await.is_err(), "only two replicas agree on the outcome");
    for region in Region::ALL {
        eventually("it stops", async || metric(rig.node(region), "quorate_groups_stopped").await == 1).await;
    }
    for region in Region::ALL {
        rig.inject(Fault::Kill { node: rig.name(region) }).await;
    }
    rig.mend().await;
    for region in Region::ALL {
        let refusal = rig.client(region).count(TALLY).await.unwrap_err();
        assert!(refusal.message().contains("its replicas differ"), "{refusal}");
        assert!(kept_copies(&rig, region).is_empty());
    }
    assert_eq!(rig.client(UsEast).mark(TALLY + 1, 1).await.unwrap(), 1, "other groups go on");
    assert!(
        String::from_utf8_lossy(&rig.try_command("status").stdout)
            .contains(&format!("group {} is stopped", group()))
    );

    rig.command("diverged keep Tally/7 --project test --region us-east");
    all_count(&rig, 2).await;
    assert_eq!(kept_copies(&rig, EuEast).len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_neither_reads_nor_commits_a_wrong_copy_after_its_repair() {
    let rig = with_one_mark().await;
    plant(&rig, EuWest, 41).await;
    let (client, tally) = (rig.client(EuWest), || vec![key(&[("Tally", TALLY)])]);
    let mut readers = Vec::new();
    eventually("two transactions have read the wrong copy", async || {
        let Ok(id) = client.begin().await else { return false };
        let read = client.lookup(ConsistencyType::Transaction(id.clone()), tally()).await.unwrap_or_default();
        let wrong = Some(pb::value::ValueType::IntegerValue(41));
        readers.extend(
            read.into_iter().find(|it| it.properties["count"].value_type == wrong).map(|it| (id, it)),
        );
        readers.len() == 2
    })
    .await;
    rig.command("diverged keep Tally/7 --project test --region us-east");
    eventually("it is repaired", async || {
        metric(rig.node(EuWest), "quorate_groups_repaired_total").await > 0
    })
    .await;
    let [(writer, wrong), (reader, _)] = readers.try_into().unwrap();
    let committed = client.commit(Some(writer), vec![write(wrong)]).await;
    assert_eq!(committed.unwrap_err().code(), tonic::Code::Aborted);
    assert!(client.lookup(ConsistencyType::Transaction(reader), tally()).await.is_err());
    all_count(&rig, 1).await;
}

/// Bug 6911. The planted row leaves the digest as it is, and so does its repair.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_read_gets_no_kept_answer_of_a_wrong_copy_after_its_repair() {
    let rig = mark_once(Rig::start_with(|it| (it.gateways, it.shards) = (true, Some(16))).await).await;
    plant(&rig, EuWest, 41).await;
    let client = Client::new(&rig.demo.gateways().await.unwrap()[EuWest.index()].endpoint);
    // Each request has its own kept answer.
    let count = async |request: i64| {
        let keys = vec![key(&[("Tally", TALLY)]), key(&[("Tally", TALLY), ("Absent", request)])];
        let found =
            client.lookup(ConsistencyType::ReadConsistency(ReadConsistency::Strong.into()), keys).await;
        found.ok().and_then(|it| it[0].properties["count"].value_type.clone())
    };
    let [wrong, right] = [41, 1].map(|it| Some(pb::value::ValueType::IntegerValue(it)));
    let lease_reads = async || metric(rig.node(EuWest), r#"quorate_events_total{event="lease_read"}"#).await;
    let is_leased = async |request, expected| {
        let before = lease_reads().await;
        count(request).await == expected && lease_reads().await > before
    };
    for request in 1..=20 {
        eventually("the wrong copy is read", async || is_leased(request, wrong.clone()).await).await;
    }
    rig.command("diverged keep Tally/7 --project test --region us-east");
    eventually("it is repaired", async || is_leased(21, right.clone()).await).await;
    for request in 1..=20 {
        assert_ne!(count(request).await, wrong);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_claims_neither_a_dark_region_nor_a_group_that_does_not_exist() {
    let rig = with_one_mark().await;
    assert!(!rig.try_command("diverged keep Tally/70 --project test --region us-east").status.success());
    rig.inject(Fault::Dark { region: EuWest }).await;
    let said = rig.command("diverged keep Tally/7 --project test --region us-east");
    assert!(!said.contains("eu-west"), "{said}");
}

/// Bug 450. Another region may give the outcome first, so there are several tries.
#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_execution_is_not_acknowledged() {
    let rig = with_one_mark().await;
    for mark in 2..5 {
        plant(&rig, EuWest, 41).await;
        eventually("it has the planted count", async || {
            rig.client(EuWest).count(TALLY).await.is_ok_and(|it| it == 41)
        })
        .await;
        assert_eq!(rig.client(EuWest).mark(TALLY, mark).await.unwrap(), mark);
        all_count(&rig, mark).await;
    }
}

/// Bug 450. The wrong execution counts 42, and no kind of read may see that.
#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_execution_is_not_read() {
    let rig = with_one_mark().await;
    plant(&rig, EuWest, 41).await;
    eventually("it has the planted count", async || {
        rig.client(EuWest).count(TALLY).await.is_ok_and(|it| it == 41)
    })
    .await;
    let mut readers = JoinSet::new();
    for kind in 0..3 {
        let client = rig.client(EuWest);
        readers.spawn(async move {
            let began = Instant::now();
            while began.elapsed() < Duration::from_secs(60) {
                let how = match kind {
                    0 => ConsistencyType::ReadConsistency(ReadConsistency::Strong.into()),
                    1 => ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into()),
                    _ => ConsistencyType::Transaction(client.begin().await.unwrap()),
                };
                match read_count(&client, how).await {
                    Some(41) | None => tokio::time::sleep(Duration::from_millis(5)).await,
                    count => return count,
                }
            }
            None
        });
    }
    assert_eq!(rig.client(UsEast).mark(TALLY, 2).await.unwrap(), 2);
    let counts = readers.join_all().await;
    assert!(matches!(counts[..], [Some(1 | 2), Some(1 | 2), Some(1 | 2)]), "{counts:?}");
}

/// Bug 500. The other regions hear only the wrong replica, which leads. So it executes a write well before they do, and goes
/// dark in between.
#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_node_serves_snapshot_reads_from_what_is_confirmed() {
    let rig = Rig::with_few_shards().await;
    assert_eq!(rig.client(EuWest).mark(TALLY, 1).await.unwrap(), 1);
    assert_eq!(rig.client(EuWest).mark(TALLY + 2, 1).await.unwrap(), 1);
    plant(&rig, EuWest, 41).await;
    let client = rig.client(EuWest);
    eventually("it has the planted count", async || client.count(TALLY).await.is_ok_and(|it| it == 41)).await;
    let others = [UsEast, UsCentral, UsWest, EuEast];
    for (index, &a) in others.iter().enumerate() {
        for &b in &others[..index] {
            rig.inject(Fault::Cut { a, b, one_way: false }).await;
        }
    }
    let writer = client.clone();
    let write = tokio::spawn(async move { writer.mark(TALLY, 2).await });
    tokio::time::sleep(Duration::from_millis(200)).await;
    rig.inject(Fault::Dark { region: EuWest }).await;
    for _ in 0..5 {
        let count =
            read_count(&client, ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into())).await;
        assert_ne!(count, Some(42), "a snapshot read has seen the wrong execution");
        // On a slow machine the peers may have been heard in time to stop the copy.
        let was_stopped = metric(rig.node(EuWest), "quorate_groups_diverged_total").await > 0;
        assert!(count.is_some() || was_stopped, "a snapshot read was refused");
    }
    write.abort();
}

/// Bug 505. Two nodes restart in turn, without a majority. One has executed a deletion that nobody has confirmed, and one has installed that state.
#[tokio::test(flavor = "multi_thread")]
async fn restarted_nodes_without_a_majority_serve_snapshot_reads_from_what_is_confirmed() {
    let (rig, mut stores) = (with_one_mark().await, Vec::new());
    for region in [UsEast, UsCentral, UsWest, EuWest, EuEast] {
        stores.push(kill_and_open(&rig, region).await);
    }
    let operation = Some(pb::mutation::Operation::Delete(key(&[("Tally", TALLY)])));
    let (scope, delete) = (Scope::new("test", "").unwrap(), pb::Mutation { operation, ..Default::default() });
    let mutations = vec![Mutation::new(scope, delete, || unreachable!()).unwrap()];
    let txn = Commit::new(TxnId([5; 16]), 1, 1, ReadSet::default(), mutations).into_txn();
    let (before, entry) =
        (stores[0].load(group()).unwrap().head, Entry { txns: [txn].into(), ..Entry::default() });
    let advance = Advance {
        group: group(),
        head: before.after(&entry),
        entries: vec![entry],
        confirmed: before.applied,
        forecasts: Vec::new(),
        attested: None,
    };
    let outcome = stores[0].advance(&advance, Effort::Long).unwrap().outcomes.remove(0).unwrap();
    assert!(matches!(Outcome::decode(&outcome), Ok(Outcome::Committed(_))));
    stores[1].install(group(), &stores[0].export(group(), None).unwrap().unwrap()).unwrap();
    stores.into_iter().for_each(|store| drop(store.sync().unwrap()));
    for region in [UsEast, UsCentral] {
        rig.inject(Fault::Start { node: rig.name(region) }).await;
        let mut count = None;
        eventually("a snapshot read is answered", async || {
            count = rig.client(region).count_as(ReadConsistency::Eventual, TALLY).await.ok();
            count.is_some()
        })
        .await;
        assert_eq!(count, Some(1));
        // It must not answer for the next one.
        rig.inject(Fault::Kill { node: rig.name(region) }).await;
    }
}

async fn read_count(client: &Client, how: ConsistencyType) -> Option<i64> {
    let found = client.lookup(how, vec![key(&[("Tally", TALLY)])]).await.ok()?;
    match found.first()?.properties["count"].value_type {
        Some(pb::value::ValueType::IntegerValue(count)) => Some(count),
        _ => None,
    }
}

/// Each of these small commits rewrites a megabyte, so an entry that has many of them postpones most.
#[tokio::test(flavor = "multi_thread")]
async fn postponed_transactions_are_proposed_again_and_apply_once() {
    let rig = Rig::with_few_shards().await;
    let client = rig.client(UsEast);
    let mut ballast = put_noise(0, 1, 1_000_000);
    let Some(pb::mutation::Operation::Upsert(entity)) = &mut ballast.operation else { unreachable!() };
    entity.key = Some(key(&[("Tally", TALLY)]));
    client.commit(None, vec![ballast]).await.unwrap();
    let mut marked = 0;
    let series = "quorate_events_total{event=\"transaction_postponed\"}";
    eventually("a transaction is postponed", async || {
        let mark = |mark| {
            let client = client.clone();
            async move { client.mark(TALLY, mark).await.unwrap() }
        };
        let mut counts = JoinSet::from_iter((marked + 1..=marked + 40).map(mark)).join_all().await;
        counts.sort_unstable();
        assert!(counts.into_iter().eq(marked + 1..=marked + 40));
        marked += 40;
        metric(rig.node(UsEast), series).await > 0
    })
    .await;
    all_count(&rig, marked).await;
}

/// The group is written all the time and takes many pages. The wrong replica takes half of the writes.
/// `interrupt` is called as soon as that replica has stopped serving.
async fn repair_a_large_busy_group(rig: Rig, interrupt: impl AsyncFnOnce(&Rig)) {
    plant(&rig, EuWest, 41).await;
    for part in 0..30 {
        let mut ballast = put_noise(0, 1, 1_000_000);
        let Some(pb::mutation::Operation::Upsert(entity)) = &mut ballast.operation else { unreachable!() };
        entity.key = Some(key(&[("Tally", TALLY), ("Part", part + 1)]));
        rig.client(EuWest).commit(None, vec![ballast]).await.unwrap();
    }
    let (stop, stopped) = tokio::sync::watch::channel(false);
    let mut writers = JoinSet::new();
    for (writer, region) in (1..=20).zip([EuWest, UsEast, EuWest, EuEast].into_iter().cycle()) {
        let (client, stopped) = (rig.client(region), stopped.clone());
        writers.spawn(async move {
            let (mut mark, mut acknowledged) = (writer, Vec::new());
            while !*stopped.borrow() {
                mark += 20;
                match client.mark(TALLY, mark).await {
                    Ok(_) => acknowledged.push(mark),
                    Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                }
            }
            (mark, acknowledged)
        });
    }
    let began = Instant::now();
    eventually("it stops", async || metric(rig.node(EuWest), "quorate_groups_stopped").await == 1).await;
    interrupt(&rig).await;
    eventually("it is repaired", async || metric(rig.node(EuWest), "quorate_groups_stopped").await == 0)
        .await;
    println!("repaired after {:?}", began.elapsed());
    stop.send(true).unwrap();
    let (lasts, acknowledged): (Vec<i64>, Vec<Vec<i64>>) = writers.join_all().await.into_iter().unzip();
    eventually("verify passes", async || rig.try_command("verify").status.success()).await;
    let (count, marks) = rig.client(EuWest).marks(TALLY, lasts.into_iter().max().unwrap()).await.unwrap();
    assert_eq!(count, marks.len() as i64);
    assert!(acknowledged.iter().flatten().all(|mark| marks.contains(mark)), "an acknowledged mark is lost");
    all_count(&rig, count).await;
    assert!(!kept_copies(&rig, EuWest).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_busy_group_is_repaired_through_a_restart() {
    repair_a_large_busy_group(with_one_mark().await, async |rig| {
        rig.inject(Fault::Kill { node: rig.name(EuWest) }).await;
        rig.mend().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_busy_group_is_repaired_although_a_witness_loses_its_disk() {
    repair_a_large_busy_group(with_one_mark().await, async |rig| {
        rig.inject(Fault::Wipe { node: rig.name(EuEast) }).await;
        rig.mend().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_copy_is_kept_aside_although_its_replica_moves_during_the_repair() {
    let rig = Rig::with_two_nodes_a_region(&[]).await;
    rig.cluster("drain eu-west-2");
    repair_a_large_busy_group(mark_once(rig).await, async |rig| {
        rig.cluster("add eu-west-2 --no-wait");
        rig.cluster("drain eu-west-1");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 3102:")]
async fn known_issue_3102_a_mistake_that_a_majority_shares_is_not_served() {
    let rig = with_one_mark().await;
    for region in [UsWest, EuWest, EuEast] {
        plant(&rig, region, 41).await;
    }
    let client = rig.client(EuWest);
    eventually("a mark is counted", async || {
        _ = client.mark(TALLY, 2).await;
        client.marks(TALLY, 2).await.is_ok_and(|(_, marks)| marks.contains(&2))
    })
    .await;
    let count = crate::open::insist(async || client.count(TALLY).await).await;
    drop(rig);
    assert!(count < 41, "known issue 3102: the wrong count is confirmed");
}
