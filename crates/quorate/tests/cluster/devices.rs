//! A device keeps a copy of a group by asking what has changed since a version, each time in another region.

use std::collections::BTreeMap;

use pb::property_filter::Operator;
use pb::read_options::ConsistencyType;
use quorate_entity::describe;
use quorate_lab::Region::{EuWest, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use tonic::{Code, Result};

use crate::build::{filter, int, join, mutation, value};
use crate::client::{Client, key, pb, upsert};
use crate::rig::{Rig, eventually};

fn query(kind: &str, mut filters: Vec<pb::Filter>) -> pb::Query {
    let root = pb::value::ValueType::KeyValue(key(&[("User", 1)]));
    filters.push(filter("__key__", Operator::HasAncestor, value(root)));
    let filter = Some(join(pb::composite_filter::Operator::And, filters));
    pb::Query { kind: vec![pb::KindExpression { name: kind.into() }], filter, ..Default::default() }
}

#[derive(Default)]
struct Device {
    version: i64,
    copy: BTreeMap<String, i64>,
    deletions: usize,
}

impl Device {
    /// Brings the copy up to date, and compares it with all the entities of the same snapshot.
    async fn synchronise(&mut self, client: &Client) -> Result<()> {
        let mode = Some(pb::transaction_options::Mode::ReadOnly(Default::default()));
        let within = ConsistencyType::Transaction(client.begin_with(pb::TransactionOptions { mode }).await?);
        let list = async |kind, filters| {
            let batch = client.query(Some(within.clone()), query(kind, filters)).await?;
            let name = |it: pb::EntityResult| (describe(&it.entity.unwrap().key.unwrap()), it.version);
            Result::<_>::Ok(BTreeMap::from_iter(batch.entity_results.into_iter().map(name)))
        };
        let since = || vec![filter("__version__", Operator::GreaterThan, int(self.version))];
        let (group, all) = (list("__entity_group__", vec![]).await?, list("Message", vec![]).await?);
        let (deleted, changed) = (list("__deleted__", since()).await?, list("Message", since()).await?);
        assert!(changed.values().all(|&version| version > self.version));
        self.deletions += deleted.keys().filter_map(|key| self.copy.remove(key)).count();
        self.copy.extend(changed);
        self.version = group.into_values().next().unwrap();
        assert_eq!(self.copy, all);
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_that_roams_keeps_a_true_copy_while_regions_fail_and_are_rebuilt() {
    let rig = Rig::with_few_shards().await;
    let (writer, clients, mut device) =
        (rig.client(UsWest), Region::ALL.map(|it| rig.client(it)), Device::default());
    let change = |id| match key(&[("User", 1), ("Message", id)]) {
        key if rand::random() => upsert(key),
        key => mutation(pb::mutation::Operation::Delete(key)),
    };
    let (node, region) = (|| rig.name(EuWest), UsEast);
    for fault in
        [Fault::Dark { region }, Fault::Wipe { node: node() }, Fault::Heal, Fault::Start { node: node() }]
    {
        let writing = async {
            for round in 0..16 {
                let commits = async || {
                    writer.commit(None, (1..=4).map(|id| change(4 * round + id)).collect()).await.is_ok()
                };
                eventually("a write succeeds", commits).await;
            }
        };
        let roaming = async {
            for client in clients.iter().cycle() {
                let result = device.synchronise(client).await;
                assert!(result.as_ref().err().is_none_or(|why| why.code() != Code::OutOfRange), "{result:?}");
            }
        };
        tokio::select! { _ = async { tokio::join!(writing, rig.inject(fault)) } => {}, () = roaming => {} }
        eventually("the device is up to date", async || device.synchronise(&writer).await.is_ok()).await;
    }
    rig.mend().await;
    for client in &clients {
        // From the group's very beginning, which needs every page of the record.
        let is_whole = async || Device { version: 1, ..Device::default() }.synchronise(client).await.is_ok();
        eventually("the region knows of every deletion", is_whole).await;
    }
    assert!(device.deletions > 0);
    rig.mark_tallies(1).await;
    eventually("verify passes", async || rig.verifies()).await;
}
