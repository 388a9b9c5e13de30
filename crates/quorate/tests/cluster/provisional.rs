//! What a transaction with provisional reads has been shown, once it has committed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;

use crate::build;
use crate::client::{Client, integer, key, pb, upsert, write};
use crate::open::connect;
use crate::rig::Rig;

/// Bug 4700. Every write is acknowledged, so all of the group's versions are known.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_missing_entity_has_a_version_that_its_group_has_had() {
    let rig =
        Rig::start_with(|it| (it.shards, it.gateways, it.provisional_reads) = (Some(8), true, true)).await;
    let gateways = rig.demo.gateways().await.unwrap();
    let rest = |most| tokio::time::sleep(Duration::from_millis(fastrand::u64(..most)));
    let use_group = async |group| {
        let (root, flag) = (key(&[("Box", group)]), key(&[("Box", group), ("Flag", 1)]));
        let [real, shown] = [(); 2].map(|()| RefCell::new(BTreeSet::from([1])));
        let write = async |client: &Client| {
            let mutations = vec![
                upsert(root.clone()),
                crate::build::mutation(pb::mutation::Operation::Delete(flag.clone())),
            ];
            rest(100).await;
            let version = client.commit(None, mutations).await?.mutation_results[0].version;
            Ok::<_, tonic::Status>(real.borrow_mut().insert(version))
        };
        let read = async |client: &Client, endpoint| {
            rest(150).await;
            let transaction = client.begin().await?;
            let consistency_type = Some(pb::read_options::ConsistencyType::Transaction(transaction.clone()));
            let (keys, read_options) = (vec![flag.clone()], Some(pb::ReadOptions { consistency_type }));
            let request =
                pb::LookupRequest { project_id: "test".into(), keys, read_options, ..Default::default() };
            let version = connect(endpoint).lookup(request).await?.into_inner().missing[0].version;
            client.commit(Some(transaction), Vec::new()).await.map(|_| shown.borrow_mut().insert(version))
        };
        let users = gateways.iter().map(async |gateway| {
            let (client, mut is_acknowledged) = (Client::new(&gateway.endpoint), true);
            for _ in 0..5 {
                is_acknowledged &= tokio::join!(write(&client), read(&client, &gateway.endpoint)).0.is_ok();
            }
            is_acknowledged
        });
        let is_known = !join_all(users).await.contains(&false);
        is_known.then(|| &shown.take() - &real.take())
    };
    crate::rig::eventually("some group's versions are all known", async || {
        let made_up = Vec::from_iter(
            join_all((0..20).map(|_| use_group(fastrand::i64(1..)))).await.into_iter().flatten(),
        );
        assert!(made_up.iter().all(BTreeSet::is_empty), "{made_up:?}");
        !made_up.is_empty()
    })
    .await;
}

/// Bugs 6250 and 6057. Only a read within a region's chain is shown an entity without its version.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_region_hands_its_turn_on_and_no_update_is_lost() {
    let rig =
        Rig::start_with(|it| (it.shards, it.gateways, it.provisional_reads) = (Some(4), true, true)).await;
    let (gateways, root) = (rig.demo.gateways().await.unwrap(), key(&[("Calendar", 1)]));
    let counter = |count| {
        write(pb::Entity { key: Some(root.clone()), properties: [("n".into(), build::int(count))].into() })
    };
    Client::new(&gateways[0].endpoint).commit(None, vec![counter(0)]).await.unwrap();
    let (numbers, chained) = (RefCell::new(Vec::new()), Cell::new(0));
    let book = async |client: &Client, endpoint| {
        let transaction = client.begin().await?;
        let within = Some(pb::read_options::ConsistencyType::Transaction(transaction.clone()));
        let (keys, read_options) =
            (vec![root.clone()], Some(pb::ReadOptions { consistency_type: within.clone() }));
        let request =
            pb::LookupRequest { project_id: "test".into(), keys, read_options, ..Default::default() };
        let Some(found) = connect(endpoint).lookup(request).await?.into_inner().found.pop() else {
            return Ok(());
        };
        let number = integer(&found.entity.unwrap().properties["n"]) + 1;
        let ancestor = build::value(pb::value::ValueType::KeyValue(root.clone()));
        let filters = vec![
            build::filter("__key__", build::Op::HasAncestor, ancestor),
            build::filter("n", build::Op::Equal, build::int(number)),
        ];
        let filter = Some(build::join(pb::composite_filter::Operator::And, filters));
        let clashes = pb::Query { filter, ..build::query("K/1", "Event", Vec::new(), &[]) };
        let is_free = client.query(within, clashes).await?.entity_results.is_empty();
        let event = pb::Entity {
            key: Some(key(&[("Calendar", 1), ("Event", number)])),
            properties: [("n".into(), build::int(number))].into(),
        };
        client.commit(Some(transaction), vec![counter(number), write(event)]).await?;
        assert!(is_free);
        numbers.borrow_mut().push(number);
        chained.update(|count| count + usize::from(found.version == 0));
        Ok::<_, tonic::Status>(())
    };
    crate::rig::eventually("ten links have committed after one that had no slot", async || {
        let bookings = gateways.iter().cycle().take(40).map(async |gateway| {
            let booked = book(&Client::new(&gateway.endpoint), &gateway.endpoint).await;
            assert!(booked.as_ref().err().is_none_or(|why| why.code() == tonic::Code::Aborted), "{booked:?}");
        });
        join_all(bookings).await;
        chained.get() >= 10
    })
    .await;
    let mut numbers = numbers.take();
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(1..=numbers.len() as i64));
}
