//! Lookups, queries and read-only transactions at an earlier time.

pub mod clocks;
mod cuts;
mod offsets;
mod ordering;
mod uncut;

use std::time::{Duration, SystemTime};

use pb::datastore_client::DatastoreClient;
use pb::read_options::ConsistencyType;
use quorate_lab::Fault;
use quorate_lab::Region::{EuWest, UsEast, UsWest};
use tonic::Code;
use tonic::transport::Endpoint;

use crate::client::{Client, key, pb};
use crate::rig::Rig;

fn lookup(how: Option<ConsistencyType>) -> pb::LookupRequest {
    let read_options = Some(pb::ReadOptions { consistency_type: how });
    pb::LookupRequest {
        project_id: "test".into(),
        read_options,
        keys: vec![key(&[("Tally", 1)])],
        ..Default::default()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_at_a_replys_time_gives_that_reply_again_in_any_region() {
    let rig = Rig::start_with(|options| (options.shards, options.gateways) = (Some(3), true)).await;
    let gateway = rig.demo.gateways().await.unwrap().remove(0).endpoint;
    let connect = |endpoint: &str| {
        DatastoreClient::new(Endpoint::new(format!("http://{endpoint}")).unwrap().connect_lazy())
    };
    let (mut raw, client) = (connect(&gateway), Client::new(&gateway));

    // Writers share slots, and a reader notes what it sees meanwhile.
    let write = async |first: i64| {
        for mark in first..first + 8 {
            client.mark(1, mark).await.unwrap();
        }
    };
    let mut seen = vec![raw.lookup(lookup(None)).await.unwrap().into_inner()];
    let watch = async {
        loop {
            seen.push(raw.lookup(lookup(None)).await.unwrap().into_inner());
        }
    };
    tokio::select! { _ = futures_util::future::join_all((0..6).map(|n| write(1 + 8 * n))) => {}, _ = watch => {} }
    seen.dedup_by(|a, b| a.found == b.found);
    assert!(seen.len() > 3);
    let marks = client.batch(1, Default::default()).await.unwrap();
    let mut versions = Vec::from_iter(marks.entity_results.iter().filter_map(|it| it.update_time));
    versions.sort_by_key(|time| (time.seconds, time.nanos));
    versions.dedup();
    assert_eq!((versions.len(), marks.read_time), (48, versions.last().copied()));

    // This node has only the group's present state, and must ask another region.
    rig.inject(Fault::Wipe { node: rig.name(EuWest) }).await;
    rig.mend().await;
    for endpoint in [&gateway, &rig.node(UsWest).endpoint, &rig.node(EuWest).endpoint] {
        let mut raw = connect(endpoint);
        for reply in &seen {
            let again = raw.lookup(lookup(reply.read_time.map(ConsistencyType::ReadTime))).await;
            assert_eq!(again.unwrap().get_ref(), reply);
        }
    }
    for (count, &time) in (1..).zip(&versions) {
        let client = if count % 2 == 0 { &client } else { &rig.client(UsEast) };
        let mode = pb::transaction_options::Mode::ReadOnly(pb::transaction_options::ReadOnly {
            read_time: Some(time),
        });
        let transaction = client.begin_with(pb::TransactionOptions { mode: Some(mode) }).await.unwrap();
        for how in [ConsistencyType::ReadTime(time), ConsistencyType::Transaction(transaction)] {
            let batch = client.batch_as(Some(how), 1, Default::default()).await.unwrap();
            assert_eq!((batch.entity_results.len(), batch.read_time), (count + 1, Some(time)));
        }
    }

    let (now, hours) = (SystemTime::now(), Duration::from_secs(7200));
    // Bug 1841. A node cannot tell whether it is its own clock that is a minute behind.
    let soon = (now + Duration::from_secs(60), Code::Unavailable);
    for (time, code) in [soon, (now + hours, Code::InvalidArgument), (now - hours, Code::FailedPrecondition)]
    {
        let refusal = raw.lookup(lookup(Some(ConsistencyType::ReadTime(time.into())))).await.unwrap_err();
        assert_eq!(refusal.code(), code);
    }
}

/// Whether transactions read the same before and after a commit that was under way at their `read_time`. A distant commit has its stamp
/// well before it reaches the leader, beside which the reader is. `read` is told the tally, and whether it is the second read.
async fn reads_repeat<T: PartialEq>(read: impl AsyncFn(&Client, ConsistencyType, i64, bool) -> T) -> bool {
    // Only a gateway's reads are answered under a lease, and so before that commit arrives.
    let rig = Rig::start_with(|options| options.gateways = true).await;
    let gateways = rig.demo.gateways().await.unwrap();
    let (near, far) = (Client::new(&gateways[UsWest.index()].endpoint), rig.client(EuWest));
    for tally in 1..30 {
        near.mark(tally, 1).await.unwrap();
        let reading = async {
            tokio::time::sleep(Duration::from_millis(10 * tally as u64)).await;
            let at = pb::transaction_options::ReadOnly { read_time: Some(SystemTime::now().into()) };
            let mode = Some(pb::transaction_options::Mode::ReadOnly(at));
            let within =
                ConsistencyType::Transaction(near.begin_with(pb::TransactionOptions { mode }).await.unwrap());
            (within.clone(), read(&near, within, tally, false).await)
        };
        let (written, (within, first)) = tokio::join!(far.mark(tally, 2), reading);
        written.unwrap();
        if read(&near, within, tally, true).await != first {
            return false;
        }
    }
    true
}

/// Bug 2533. Every other transaction begins in one group.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_at_a_recent_time_reads_each_group_in_one_state() {
    let read = async |client: &Client, within, tally, is_second| {
        let mut keys = vec![key(&[("Tally", tally)])];
        keys.extend((is_second || tally % 2 == 0).then(|| key(&[("Other", 1)])));
        Vec::from_iter(client.lookup(within, keys).await.unwrap().into_iter().take(1))
    };
    assert!(reads_repeat(read).await);
}

/// Bug 2533.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_without_an_ancestor_at_a_recent_time_fits_a_lookup() {
    let read = async |client: &Client, within, tally, is_second: bool| {
        let root = key(&[("Tally", tally)]);
        if !is_second {
            return client.lookup(within, vec![root]).await.unwrap();
        }
        let kind = vec![pb::KindExpression { name: "Tally".into() }];
        let mut batch = client.query(Some(within), pb::Query { kind, ..Default::default() }).await.unwrap();
        Vec::from_iter(batch.entity_results.pop().and_then(|newest| newest.entity))
    };
    assert!(reads_repeat(read).await, "the query shows another state");
}
