//! Cutting several groups at one time.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_lab::Region::{UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};

use super::lookup;
use crate::client::{integer, key, pb, put_noise};
use crate::leases::FakeClock;
use crate::open::{all_of, connect, ever, insist, three_regions};
use crate::rig::{Rig, eventually};
use crate::spanning::{set, sum};

pub const EVENTUAL: ConsistencyType = ConsistencyType::ReadConsistency(ReadConsistency::Eventual as i32);
const STRONG: ConsistencyType = ConsistencyType::ReadConsistency(ReadConsistency::Strong as i32);

pub fn counts<'a>(entities: impl IntoIterator<Item = &'a pb::Entity>) -> BTreeSet<i64> {
    entities.into_iter().map(|it| integer(&it.properties["count"])).collect()
}

/// The clock of us-east is fast, and that of us-central is slow, by less than the cluster corrects.
pub async fn with_clocks_apart() -> (Rig, [FakeClock; 2]) {
    let (slow, fast) = (FakeClock::new(), FakeClock::new());
    slow.set("-0.45");
    fast.set("+0.45");
    let rig = three_regions(|options| {
        slow.give_to("us-central-1", options);
        fast.give_to("us-east-1", options);
    })
    .await;
    (rig, [slow, fast])
}

/// Cuts us-east off from the other two regions.
pub async fn isolate(rig: &Rig) {
    for b in [UsCentral, UsWest] {
        rig.inject(Fault::Cut { a: UsEast, b, one_way: false }).await;
    }
}

/// Does `work` while transactions keep giving `Pair/1` to `Pair/8` one new count.
pub async fn beside_transactions(rig: &Rig, work: impl Future<Output = ()>) {
    let client = rig.client(UsEast);
    let all = |count| (1..=8).map(|group| set("Pair", group, count)).collect();
    insist(async || client.commit(None, all(0)).await).await;
    let mut writing = tokio::task::JoinSet::new();
    writing.spawn(async move {
        for count in 1.. {
            _ = client.commit(None, all(count)).await;
        }
    });
    work.await
}

/// Bug 3052.
#[tokio::test]
async fn two_reads_at_one_time_agree() {
    let rig = Rig::start().await;
    let client = rig.client(UsEast);
    for group in 1..=2 {
        let at = ConsistencyType::ReadTime((SystemTime::now() + Duration::from_millis(1500)).into());
        let read = async || insist(async || sum(&client, at.clone(), "A", [group]).await).await;
        let first = read().await;
        insist(async || client.commit(None, vec![set("A", group, 1)]).await).await;
        assert_eq!(read().await, first);
    }
}

/// Bugs 3053 and 3095.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_reply_shows_all_of_a_transaction_or_none_and_repeats_at_its_time() {
    let rig = Rig::start_with(|it| (it.regions, it.nodes_per_region) = (Some(3), Some(2))).await;
    let keys = Vec::from_iter((1..=8).map(|group| key(&[("Pair", group)])));
    let read = async |region, how, is_lookup| {
        if is_lookup {
            let request = pb::LookupRequest { keys: keys.clone(), ..lookup(Some(how)) };
            let reply = connect(&rig.node(region).endpoint).lookup(request).await?.into_inner();
            return Ok((reply.found, reply.read_time.unwrap()));
        }
        let batch = rig.client(region).query(Some(how), all_of("Pair")).await?;
        Ok((batch.entity_results, batch.read_time.unwrap()))
    };
    let examine = async |(how, is_lookup): (ConsistencyType, bool)| {
        let mut last = 0;
        while last < 12 {
            let (found, time) = insist(async || read(UsEast, how.clone(), is_lookup).await).await;
            let counts = Vec::from_iter(counts(found.iter().flat_map(|it| &it.entity)));
            assert!(found.len() == 8 && counts.len() == 1 && counts[0] >= last, "{how:?} shows {counts:?}");
            if std::mem::replace(&mut last, counts[0]) < last && last > 6 {
                let again = insist(async || read(UsWest, ConsistencyType::ReadTime(time), is_lookup).await);
                assert_eq!(again.await, (found, time));
            }
        }
    };
    let ways = [(STRONG, true), (STRONG, false), (EVENTUAL, true), (EVENTUAL, false)];
    beside_transactions(&rig, async { drop(join_all(ways.map(examine)).await) }).await
}

/// Bug 3091. The first group is too large to come with its page.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_has_all_of_a_transaction_or_none() {
    let rig = Rig::with_few_shards().await;
    let mut large = [1, 2].map(|part| put_noise(1, part, 600_000));
    for mutation in &mut large {
        let Some(pb::mutation::Operation::Upsert(entity)) = &mut mutation.operation else { unreachable!() };
        entity.key.as_mut().unwrap().path[0].kind = "Pair".into();
    }
    insist(async || rig.client(UsEast).commit(None, large.to_vec()).await).await;
    beside_transactions(&rig, async {
        for keys in ["", " Pair/1 Pair/2 Pair/3 Pair/4 Pair/5 Pair/6 Pair/7 Pair/8"].repeat(2) {
            let lines = rig.command(&format!("export{keys} --project test"));
            let count =
                |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["properties"]["count"].take();
            let counts = Vec::from_iter(lines.lines().map(count).filter(|it| !it.is_null()));
            assert_eq!((lines.lines().count(), &counts), (10, &vec![counts[0].clone(); 8]));
        }
    })
    .await
}

/// Bug 3650. The closing's node has a slow clock, so its own stamp is below the receipt.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_is_above_a_transaction_that_has_missed_it() {
    let (rig, _clocks) = with_clocks_apart().await;
    let (adder, closer) = (rig.client(UsEast), rig.client(UsCentral));
    let version = |reply: pb::CommitResponse| reply.mutation_results[0].version;
    for batch in 1..=4 {
        let receipt = insist(async || {
            let transaction = adder.begin().await?;
            let within = ConsistencyType::Transaction(transaction.clone());
            match batch % 2 {
                0 => drop(adder.query(Some(within), all_of("Closing")).await?),
                _ => drop(adder.lookup(within, vec![key(&[("Closing", batch)])]).await?),
            }
            adder.commit(Some(transaction), vec![set("Receipt", batch, 1)]).await
        })
        .await;
        let closing = insist(async || closer.commit(None, vec![set("Closing", batch, 1)]).await).await;
        assert!(version(receipt) < version(closing), "receipt {batch} follows its closing");
    }

    // An export's time must cover a deletion whose version is ahead of its own node's clock.
    let operation = Some(pb::mutation::Operation::Delete(key(&[("Receipt", 1)])));
    let deletion = pb::Mutation { operation, ..Default::default() };
    insist(async || adder.commit(None, vec![deletion.clone()]).await).await;
    assert_eq!(rig.command("export --project test --kind Receipt --via us-central").lines().count(), 3);
}

/// Bug 4822. The lookup defers its last groups when half of its time is gone, and they are the newest.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_round_answers_for_no_group_that_the_first_has_deferred() {
    let rig = three_regions(|_| {}).await;
    let (writer, mut reader) = (rig.client(UsEast), connect(&rig.node(UsWest).endpoint));
    rig.inject(Fault::Slow { region: UsWest, ms: 350 }).await;
    let keys = Vec::from_iter((1..=1000).map(|group| key(&[("A", group)])));
    let reply = insist(async || {
        for group in [1, 1000] {
            writer.commit(None, vec![set("A", group, 1)]).await?;
        }
        reader.lookup(pb::LookupRequest { keys: keys.clone(), ..lookup(None) }).await
    });
    let mut missing = reply.await.into_inner().missing.into_iter().flat_map(|it| it.entity?.key);
    assert!(missing.all(|key| key.path != keys[999].path));
}

/// Bug 4601.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reply_in_a_transaction_over_several_groups_repeats_at_its_time() {
    let (rig, _clocks) = with_clocks_apart().await;
    let (fast, slow) = (rig.client(UsEast), rig.client(UsCentral));
    let has_time = async |kind: &str, mode| {
        let within = ConsistencyType::Transaction(slow.begin_with(pb::TransactionOptions { mode }).await?);
        fast.commit(None, vec![set(kind, 1, 1)]).await?;
        let first = slow.query(Some(within), all_of(kind)).await?;
        slow.commit(None, vec![set(kind, 2, 1)]).await?;
        let Some(time) = first.read_time else { return Ok(false) };
        let again = fast.query(Some(ConsistencyType::ReadTime(time)), all_of(kind)).await?;
        assert_eq!(again.entity_results, first.entity_results);
        Ok(true)
    };
    let mut kinds = (1..).map(|round| format!("K{round}"));
    let read_only = || Some(pb::transaction_options::Mode::ReadOnly(Default::default()));
    insist(async || has_time(&kinds.next().unwrap(), None).await).await;
    eventually("it has a time", async || {
        insist(async || has_time(&kinds.next().unwrap(), read_only()).await).await
    })
    .await;
}

/// Bug 3501.
#[tokio::test]
async fn a_snapshot_replys_time_can_be_read() {
    let rig = Rig::start().await;
    let mut raw = connect(&rig.node(UsEast).endpoint);
    eventually("its time is recent", async || {
        let time = insist(async || raw.lookup(lookup(Some(EVENTUAL))).await).await.into_inner().read_time;
        insist(async || raw.lookup(lookup(time.map(ConsistencyType::ReadTime))).await).await;
        SystemTime::try_from(time.unwrap()).unwrap().elapsed().unwrap() < Duration::from_secs(20)
    })
    .await;
    // Without a closed time, a reply has its group's version, however old that is.
    let unwritten = ConsistencyType::ReadTime(quorate_entity::timestamp(1));
    insist(async || raw.lookup(lookup(Some(unwritten.clone()))).await).await;
}

#[tokio::test]
async fn a_lone_node_answers_snapshot_reads_of_several_groups_whose_time_was_closed() {
    let rig = three_regions(|_| {}).await;
    let client = rig.client(UsEast);
    for group in 1..=2 {
        insist(async || client.commit(None, vec![set("A", group, 1)]).await).await;
    }
    insist(async || client.query(None, all_of("A")).await).await;
    isolate(&rig).await;
    eventually("it has no majority", async || client.count(1).await.is_err()).await;
    assert_eq!(insist(async || sum(&client, EVENTUAL, "A", [1, 2]).await).await, 2);
}

#[tokio::test]
#[should_panic(expected = "known issue 3068:")]
async fn known_issue_3068_earlier_states_outlast_a_rolling_restart() {
    let rig = Rig::start_with(|it| (it.regions, it.shards) = (Some(3), Some(3))).await;
    let client = rig.client(UsEast);
    let time = client.commit(None, vec![set("A", 1, 1)]).await.unwrap().mutation_results[0].update_time;
    client.commit(None, vec![set("A", 1, 2)]).await.unwrap();
    for region in &Region::ALL[..3] {
        // The log no longer begins with the group's first write, as in any cluster that has run for long.
        rig.inject(Fault::Restart { node: rig.name(*region) }).await;
        rig.mend().await;
        rig.inject(Fault::Kill { node: rig.name(*region) }).await;
        rig.delete_old_log(*region);
        rig.mend().await;
    }
    let earlier = sum(&rig.client(UsEast), ConsistencyType::ReadTime(time.unwrap()), "A", [1]).await;
    assert_eq!(earlier.expect("known issue 3068: it is refused"), 1);
}

async fn beside_three_cut_links() -> Rig {
    let rig = Rig::start_with(|options| options.shards = Some(16)).await;
    for (a, b) in [(UsEast, UsCentral), (UsEast, UsWest), (Region::EuWest, Region::EuEast)] {
        rig.inject(Fault::Cut { a, b, one_way: false }).await;
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    rig
}

/// Bug 4825. Only the leader hears a majority of the votes, and the reader cannot reach it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_at_a_time_is_answered_beside_three_cut_links() {
    let rig = beside_three_cut_links().await;
    let (writer, reader) = (rig.client(UsEast), rig.client(UsCentral));
    let write =
        async |group, count| insist(async || writer.commit(None, vec![set("A", group, count)]).await).await;
    // One in five of the groups that are written one at a time is confirmed before anybody has fetched it.
    let mut time = 0;
    for group in 1..=20 {
        time = write(group, 1).await.mutation_results[0].version.max(time);
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    let at = Some(ConsistencyType::ReadTime(quorate_entity::timestamp(time as u64)));
    let query = async || insist(async || reader.query(at.clone(), all_of("A")).await).await.entity_results;
    let first = query().await;
    for group in 1..=20 {
        write(group, 2).await;
        assert_eq!(query().await, first);
    }
}

/// Bug 5132.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_waits_for_a_census_over_slow_links() {
    let rig = Rig::start().await;
    let client = rig.client(UsEast);
    insist(async || client.query(None, all_of("A")).await).await;
    rig.inject(Fault::Dark { region: Region::EuEast }).await;
    for region in [UsWest, Region::EuWest] {
        rig.inject(Fault::Slow { region, ms: 600 }).await;
    }
    tokio::time::sleep(Duration::from_secs(8)).await;
    insist(async || client.query(None, all_of("A")).await).await;
}

/// Bug 4941.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_replys_time_is_recent_beside_a_write_in_flight() {
    let rig = three_regions(|_| {}).await;
    let (client, mut raw) = (rig.client(UsEast), connect(&rig.node(UsEast).endpoint));
    let write = async || client.commit(None, vec![set("A", 1, 1)]).await;
    let version = insist(write).await.mutation_results[0].version;
    let later = quorate_entity::timestamp(version as u64 + 1);
    let mut is_later = async || {
        let request = pb::LookupRequest { keys: vec![key(&[("A", 1)])], ..lookup(Some(EVENTUAL)) };
        let time = insist(async || raw.lookup(request.clone()).await).await.into_inner().read_time.unwrap();
        (time.seconds, time.nanos) >= (later.seconds, later.nanos)
    };
    eventually("its time has passed its version", &mut is_later).await;
    isolate(&rig).await;
    _ = tokio::time::timeout(Duration::from_millis(300), write()).await;
    assert!(is_later().await, "its time has gone back to its version");
}

/// Bug 5131.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stale_replica_catches_up_for_a_census() {
    let rig = three_regions(|it| {
        it.shards = Some(1);
        it.settings.push("catch_up_window=0".into());
    })
    .await;
    let client = rig.client(UsEast);
    rig.inject(Fault::Kill { node: rig.name(UsWest) }).await;
    for first in [1, 501, 1001] {
        let writes = || (first..first + 500).map(|group| set("A", group, 1)).collect();
        insist(async || {
            join_all(Vec::into_iter(writes()).map(|it| client.commit(None, vec![it])))
                .await
                .into_iter()
                .try_for_each(|it| it.map(drop))
        })
        .await;
    }
    rig.inject(Fault::Start { node: rig.name(UsWest) }).await;
    rig.inject(Fault::Kill { node: rig.name(UsCentral) }).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    insist(async || client.query(None, all_of("B")).await).await;
}

/// Bug 4825, as it first showed: the time is the present one, and no query is tried again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_query_at_a_time_is_refused_beside_three_cut_links() {
    let rig = beside_three_cut_links().await;
    let (writer, reader) = (rig.client(UsEast), rig.client(UsCentral));
    for group in 1..=8 {
        let write = async || insist(async || writer.commit(None, vec![set("A", group, 1)]).await).await;
        write().await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        let at = Some(ConsistencyType::ReadTime(SystemTime::now().into()));
        let first = reader.query(at.clone(), all_of("A")).await;
        write().await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        assert_eq!(
            reader.query(at, all_of("A")).await.unwrap().entity_results,
            first.unwrap().entity_results
        );
    }
}

/// Bug 5230. Each region misses the first writes of another group, and is sent its state, which has no history.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_at_a_time_takes_each_shard_from_a_region_that_remembers_it() {
    let rig = three_regions(|it| it.shards = Some(256)).await;
    let write = async |region, group, count| {
        let client = rig.client(region);
        insist(async || client.commit(None, vec![set("A", group, count)]).await).await
    };
    let time = write(UsEast, 4, 7).await.mutation_results[0].version;
    for (group, away, writer) in [(1, UsEast, UsWest), (2, UsWest, UsCentral), (3, UsCentral, UsEast)] {
        rig.inject(Fault::Dark { region: away }).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        for count in 1..=2 {
            write(writer, group, count).await;
        }
        // The state must be confirmed, and be fetched in the background.
        tokio::time::sleep(Duration::from_secs(1)).await;
        rig.mend().await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        let client = rig.client(away);
        insist(async || sum(&client, STRONG, "A", [group]).await).await;
    }
    let at = ConsistencyType::ReadTime(quorate_entity::timestamp(time as u64));
    for region in [UsEast, UsCentral, UsWest] {
        let client = rig.client(region);
        let found = insist(async || client.query(Some(at.clone()), all_of("A")).await).await.entity_results;
        assert_eq!(counts(found.iter().flat_map(|it| &it.entity)), [7].into());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 5313:")]
async fn known_issue_5313_a_query_of_a_busy_kind_is_answered_over_slow_links() {
    let rig = Rig::start_with(|options| options.shards = Some(8)).await;
    let (client, writer) = (rig.client(UsEast), rig.client(UsEast));
    insist(async || client.query(None, all_of("A")).await).await;
    rig.inject(Fault::Dark { region: Region::EuEast }).await;
    for region in [UsWest, Region::EuWest] {
        rig.inject(Fault::Slow { region, ms: 600 }).await;
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    insist(async || client.query(None, all_of("A")).await).await;
    insist(async || client.commit(None, vec![set("A", 1, 0)]).await).await;
    let mut writing = tokio::task::JoinSet::new();
    writing.spawn(async move {
        for count in 1.. {
            _ = writer.commit(None, vec![set("A", count % 8 + 1, count)]).await;
        }
    });
    let is_refused = ever(async |_| client.query(None, all_of("A")).await.is_err()).await;
    assert!(!is_refused, "known issue 5313: it is refused");
}

/// Bug 6007. A node that starts alone knows of no closed time, like any node of a new cluster.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_names_no_time_that_is_too_old_to_be_read() {
    let rig = three_regions(|_| {}).await;
    let client = rig.client(UsEast);
    let time_of = async |how: ConsistencyType| {
        insist(async || client.query(Some(how.clone()), all_of("User")).await).await.read_time
    };
    crate::recovery::to_nodes(&rig, &[UsEast, UsCentral, UsWest], |node| Fault::Kill { node }).await;
    rig.inject(Fault::Start { node: rig.name(UsEast) }).await;
    let named = time_of(EVENTUAL).await;
    crate::recovery::to_nodes(&rig, &[UsCentral, UsWest], |node| Fault::Start { node }).await;
    if let Some(time) = named {
        assert_eq!(time_of(ConsistencyType::ReadTime(time)).await, named);
    }
    eventually("a reply names a time again", async || time_of(EVENTUAL).await.is_some()).await;
}
