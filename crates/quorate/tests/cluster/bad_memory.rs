//! Bits that flip in the rows and votes of a running node, and in the calls that wait there.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use quorate_entity::{Commit, Mutation, ReadSet, Scope};
use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use quorate_protocol::{AcceptorState, Ballot, Batch, Entry, Record, Slot, TxnId, Vote};
use quorate_storage::{Options, Store};

use crate::client::pb::key::path_element::IdType;
use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{key, pb, upsert, write};
use crate::load::Load;
use crate::rig::{Rig, eventually, metric};

const GROUPS: i64 = 24;
const PAGE: usize = 4096;
/// Each victim's body begins with this, and then its number.
const TAG: &[u8] = b"pay 100 euros to";
const NOISE: usize = 64;

/// The entity is in its group's record, or is a small or a large overflow row.
fn victim(group: i64) -> pb::Entity {
    let noise = rand::random_iter::<u8>().take([NOISE, 960, 3000][group as usize % 3]);
    let body = TAG.iter().copied().chain([group as u8]).chain(noise).collect();
    let value_type = Some(pb::value::ValueType::BlobValue(body));
    let body = pb::Value { value_type, exclude_from_indexes: true, meaning: 0 };
    pb::Entity {
        key: Some(key(&[("Victim", group), ("Part", 1)])),
        properties: [("body".into(), body)].into(),
    }
}

/// Shows `choose` all runs of `length` bytes that begin with `tag` in a process that is paused, and flips the bit that it names.
fn flip_where(pid: u32, tag: &[u8], length: usize, mut choose: impl FnMut(&[u8]) -> Option<usize>) {
    let open =
        |name| File::options().read(true).write(name == "mem").open(format!("/proc/{pid}/{name}")).unwrap();
    let (memory, pagemap) = (open("mem"), open("pagemap"));
    for line in fs::read_to_string(format!("/proc/{pid}/maps")).unwrap().lines() {
        let [span, "rw-p", _, _, "0", ..] = Vec::from_iter(line.split_whitespace())[..] else { continue };
        let [first, end] =
            [0, 1].map(|n| usize::from_str_radix(span.split('-').nth(n).unwrap(), 16).unwrap());
        let mut present = vec![0; (end - first) / PAGE * 8];
        pagemap.read_exact_at(&mut present, (first / PAGE * 8) as u64).unwrap();
        for (page, _) in (first..end).step_by(PAGE).zip(present.chunks(8)).filter(|(_, it)| it[7] & 0x80 != 0)
        {
            let mut bytes = vec![0; (PAGE + length - 1).min(end - page)];
            memory.read_exact_at(&mut bytes, page as u64).unwrap();
            for (at, found) in
                bytes.windows(length).enumerate().filter(|(_, it)| it[0] == tag[0] && it.starts_with(tag))
            {
                if let Some(bit) = choose(found) {
                    memory
                        .write_all_at(&[found[bit / 8] ^ 1 << (bit % 8)], (page + at + bit / 8) as u64)
                        .unwrap();
                }
            }
        }
    }
}

/// Flips one bit of each victim, in all its copies in a process that is paused. Returns how many victims it has found.
fn flip_bits(pid: u32, victims: &[pb::Entity]) -> usize {
    let starts = Vec::from_iter(victims.iter().map(|victim| match &victim.properties["body"].value_type {
        Some(pb::value::ValueType::BlobValue(body)) => body[..TAG.len() + NOISE].to_vec(),
        _ => unreachable!(),
    }));
    let mut bits = BTreeMap::new();
    flip_where(pid, TAG, TAG.len() + NOISE, |found| {
        let victim = starts.iter().position(|start| start == found)?;
        Some(*bits.entry(victim).or_insert_with(|| rand::random_range(0..8 * found.len())))
    });
    bits.len()
}

async fn pid(rig: &Rig, region: Region) -> u32 {
    rig.demo.nodes().await.unwrap().into_iter().find(|node| node.region == region).unwrap().pid.unwrap()
}

async fn check(rig: &Rig, region: Region, victims: &[pb::Entity]) {
    for (victim, consistency) in
        victims.iter().zip([ReadConsistency::Strong, ReadConsistency::Eventual].iter().cycle())
    {
        eventually("it is read", async || {
            let how = ConsistencyType::ReadConsistency((*consistency).into());
            let found = rig.client(region).lookup(how, vec![victim.key.clone().unwrap()]).await;
            found
                .map(|found| assert!(found[0].properties == victim.properties, "a flipped bit was served"))
                .is_ok()
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn flipped_bits_under_load_give_no_wrong_answer_and_are_all_repaired() {
    let rig = Rig::with_few_shards().await;
    let victims = Vec::from_iter((1..=GROUPS).map(victim));
    for victim in &victims {
        eventually("it is written", async || {
            rig.client(UsEast).commit(None, vec![write(victim.clone())]).await.is_ok()
        })
        .await;
    }
    let mut load = Load::start(&rig).await;
    // The rows wait for a checkpoint the first time. The second time they have been read from the tables.
    for has_restarted in [false, true] {
        if has_restarted {
            rig.inject(Fault::Kill { node: rig.name(EuWest) }).await;
            rig.mend().await;
        }
        eventually("verify passes", async || rig.try_command("verify").status.success()).await;
        check(&rig, EuWest, &victims).await;
        let before = pid(&rig, EuWest).await;
        rig.inject(Fault::Pause { node: rig.name(EuWest) }).await;
        let flipped = tokio::task::block_in_place(|| flip_bits(before, &victims));
        rig.inject(Fault::Resume { node: rig.name(EuWest) }).await;
        println!("flipped a bit in {flipped} entities");
        assert!(flipped > 0 || has_restarted);

        load.progress_in(&Region::ALL).await;
        check(&rig, EuWest, &victims).await;
        eventually("all are repaired", async || {
            rig.try_command("verify").status.success()
                && metric(rig.node(EuWest), "quorate_groups_damaged ").await == 0
        })
        .await;
        check(&rig, EuWest, &victims).await;
        assert_eq!(pid(&rig, EuWest).await, before, "the node has restarted itself");
    }
    for region in Region::ALL {
        assert_eq!(metric(rig.node(region), "quorate_groups_diverged_total").await, 0);
    }
    load.finish(&rig).await;
}

/// The key of an entity that does not exist, or of one that does, which differs from it in one bit.
fn account(exists: bool) -> pb::Key {
    let mut key = key(&[("Tally", 1), ("Account", 1)]);
    key.path[1].id_type = Some(IdType::Name(if exists { "savings1" } else { "savings0" }.into()));
    key
}

/// Turns the missing account into the other, wherever the node in eu-west holds it as the key of a row. The bytes of a
/// request are left alone, since those have no checksum. Returns whether it has found any.
async fn flip_the_account(rig: &Rig) -> bool {
    const ROW: &[u8] = b"Account\0\x02savings0";
    let (node, mut has_found) = (|| rig.name(EuWest), false);
    rig.inject(Fault::Pause { node: node() }).await;
    tokio::task::block_in_place(|| {
        flip_where(rig.node(EuWest).pid.unwrap(), ROW, ROW.len(), |_| {
            has_found = true;
            Some(8 * (ROW.len() - 1))
        })
    });
    rig.inject(Fault::Resume { node: node() }).await;
    has_found
}

/// Bug 821.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_does_not_commit_a_transaction_whose_read_set_has_changed() {
    let rig = Rig::with_few_shards().await;
    let client = rig.client(EuWest);
    eventually("the change is noticed", async || {
        let Ok(id) = client.begin().await else { return false };
        if client.lookup(ConsistencyType::Transaction(id.clone()), vec![account(false)]).await.is_err() {
            return false;
        }
        assert!(flip_the_account(&rig).await);
        let refusal = client.commit(Some(id), vec![upsert(key(&[("Tally", 1)]))]).await.unwrap_err();
        refusal.message().contains("has changed in the node's memory")
    })
    .await;
}

/// Bug 821. The lookup waits for a majority while it changes. On a slow machine it runs out of time, and so shows nothing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_does_not_answer_a_lookup_that_has_changed() {
    let rig = Rig::with_few_shards().await;
    let client = rig.client(EuWest);
    eventually("it is written", async || client.commit(None, vec![upsert(account(true))]).await.is_ok())
        .await;
    rig.inject(Fault::Dark { region: EuWest }).await;
    eventually("its lease has run out", async || client.count(1).await.is_err()).await;
    let lookup =
        client.lookup(ConsistencyType::ReadConsistency(ReadConsistency::Strong.into()), vec![account(false)]);
    let flip = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        flip_the_account(&rig).await;
        rig.inject(Fault::Heal).await;
    };
    let (found, ()) = tokio::join!(lookup, flip);
    assert_eq!(found.unwrap_or_default(), [], "it has found an entity that it did not ask for");
}

/// Bug 1015. Three regions have voted for a write, so it may have been acknowledged. Two of them are away, and a bit flips
/// in the vote of the third.
#[tokio::test(flavor = "multi_thread")]
async fn a_chosen_write_outlives_a_bit_that_flips_in_its_only_vote_in_reach() {
    let (rig, victims) = (Rig::with_few_shards().await, [victim(3)]);
    let mutation =
        Mutation::new(Scope::new("test", "").unwrap(), write(victims[0].clone()), || unreachable!());
    let mutation = mutation.unwrap();
    let (group, ballot) = (mutation.group, Ballot { round: 5, ..Ballot::default() });
    let txn = Commit::new(TxnId([1; 16]), 1, 1, ReadSet::default(), vec![mutation]).into_txn();
    let vote = Vote { slot: Slot(1), ballot, entry: Entry { txns: [txn].into(), ..Entry::default() } };
    for region in Region::ALL {
        rig.inject(Fault::Kill { node: rig.name(region) }).await;
    }
    for region in [UsEast, EuWest, EuEast] {
        let config = quorate_node::Config::load(&rig.node(region).config).unwrap();
        let (shards, partitions) = (config.cluster.shards, config.cluster.partitions);
        let options = Options { shards, partitions, cache_bytes: 16 << 20 };
        let (store, saved) = Store::open(&config.data, &options).unwrap();
        let state = AcceptorState { promise: ballot, highest: vote.slot, ..AcceptorState::default() };
        let records = vec![Record::Vote(group, vote.clone()), Record::AcceptorState(group, state)];
        let partition = group.shard(shards).partition(partitions);
        store.append(partition, Batch { records, stamp: saved[partition.index()].stamp });
        store.sync().unwrap();
    }

    rig.inject(Fault::Start { node: rig.name(EuWest) }).await;
    let has_started = async || {
        let metrics = quorate_lab::get(&rig.node(EuWest).endpoint, "/metrics").await;
        metrics.is_ok_and(|it| it.contains("quorate_groups_stopped"))
    };
    eventually("it has opened its store", has_started).await;
    let pid = pid(&rig, EuWest).await;
    rig.inject(Fault::Pause { node: rig.name(EuWest) }).await;
    assert_eq!(tokio::task::block_in_place(|| flip_bits(pid, &victims)), 1);
    rig.inject(Fault::Resume { node: rig.name(EuWest) }).await;
    for region in [UsCentral, UsWest] {
        rig.inject(Fault::Start { node: rig.name(region) }).await;
    }

    let other = || vec![upsert(key(&[("Victim", 3)]))];
    eventually("a later write succeeds", async || rig.client(UsWest).commit(None, other()).await.is_ok())
        .await;
    eventually("the chosen write is read", async || {
        let how = ConsistencyType::ReadConsistency(ReadConsistency::Strong.into());
        let found = rig.client(UsWest).lookup(how, vec![victims[0].key.clone().unwrap()]).await;
        found.map(|found| assert_eq!(found.len(), 1, "a chosen write is lost")).is_ok()
    })
    .await;
    check(&rig, UsWest, &victims).await;
}

/// Bug 1062. The commit waits for a majority while it changes. On a slow machine it runs out of time, and so shows nothing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bit_that_flips_in_a_queued_commit_does_not_restart_its_node() {
    let (rig, victims) = (Rig::with_few_shards().await, [victim(3)]);
    let client = rig.client(EuWest);
    rig.inject(Fault::Dark { region: EuWest }).await;
    eventually("it has no majority", async || client.count(1).await.is_err()).await;
    let flip = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        rig.inject(Fault::Pause { node: rig.name(EuWest) }).await;
        tokio::task::block_in_place(|| flip_bits(rig.node(EuWest).pid.unwrap(), &victims));
        rig.inject(Fault::Resume { node: rig.name(EuWest) }).await;
        rig.inject(Fault::Heal).await;
    };
    _ = tokio::join!(client.commit(None, vec![write(victims[0].clone())]), flip);
    let other = || vec![upsert(key(&[("Victim", 3)]))];
    eventually("a later write succeeds", async || client.commit(None, other()).await.is_ok()).await;
    assert!(!fs::read_to_string(&rig.node(EuWest).log).unwrap().contains("has changed in its memory"));
}
