//! Work that is both large and wide gets done beside another project, also once its own project has spent its burst.

use std::time::Duration;

use crate::build::send;
use crate::client::pb::datastore_client::DatastoreClient;
use crate::client::{Client, key, pb, put_noise, upsert};
use crate::queues::await_arrival;
use crate::rig::{Rig, eventually};
use crate::serve::Server;

/// Has another project use every node, for ever.
async fn neighbour(nodes: &[&str]) {
    let lookup =
        pb::LookupRequest { project_id: "other".into(), keys: vec![key(&[("K", 1)])], ..Default::default() };
    loop {
        for node in nodes {
            let endpoint = tonic::transport::Endpoint::new(format!("http://{node}")).unwrap();
            _ = DatastoreClient::new(endpoint.connect_lazy()).lookup(lookup.clone()).await;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Does `work` while another project uses every node, each of which has had 28 MB of the first project's.
async fn beside_a_neighbour(nodes: &[&str], work: impl Future<Output = ()>) {
    let own = async {
        for (group, node) in (1..).zip(nodes) {
            let client = Client::new(node);
            for _ in 0..7 {
                let parts = || (1..=4).map(|part| put_noise(-group, part, 1_000_000)).collect();
                eventually("4 MB are written", async || client.commit(None, parts()).await.is_ok()).await;
            }
        }
        work.await
    };
    tokio::select! { () = own => {}, () = neighbour(nodes) => {} }
}

/// Bug 3800.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_for_a_thousand_groups_arrive() {
    let folder = tempfile::tempdir().unwrap();
    let (server, kind) = (Server::start(folder.path(), &[]), &"Event".repeat(40));
    let letters = (1..=1000).map(|group| send(key(&[("User", 1)]), upsert(key(&[(kind, group)]))));
    beside_a_neighbour(&[&server.address], async {
        let client = Client::new(&server.address);
        client.commit(None, letters.collect()).await.unwrap();
        await_arrival(&client, kind, 1000).await;
    })
    .await
}

/// Bug 3801.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_transactions_over_many_groups_commit_through_a_gateway() {
    let rig = Rig::start_with(|it| (it.regions, it.shards, it.gateways) = (Some(3), Some(16), true)).await;
    let gateway = Client::new(&rig.demo.gateways().await.unwrap()[0].endpoint);
    beside_a_neighbour(&Vec::from_iter(rig.nodes.iter().map(|it| &*it.endpoint)), async {
        for part in 1..=4 {
            let commit = async || {
                let mutations = (1..=20).map(|group| put_noise(group, part, 200_000)).collect();
                gateway.commit(Some(gateway.begin().await?), mutations).await
            };
            eventually("it commits", async || commit().await.is_ok()).await;
        }
    })
    .await
}

/// Tries to put 8 MB into 20 groups, outside a transaction and with a deadline.
async fn put_widely(endpoint: &str, deadline: Duration) -> bool {
    let mutations = (1..=20).map(|group| put_noise(group, 1, 400_000)).collect();
    let mut request = crate::open::outside_a_transaction(mutations);
    request.set_timeout(deadline);
    crate::open::connect(endpoint).commit(request).await.inspect_err(|it| println!("{it}")).is_ok()
}

/// Bug 4232.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_commits_over_many_groups_get_through_outside_a_transaction() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(folder.path(), &[]);
    beside_a_neighbour(&[&server.address], async {
        for _ in 0..2 {
            eventually("it commits", async || put_widely(&server.address, Duration::from_secs(3)).await)
                .await;
        }
    })
    .await
}

/// Bug 4232. Paying for one batch takes longer than its deadline.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_and_wide_batches_get_through_a_gateway() {
    let rig = Rig::start_with(|it| (it.regions, it.shards, it.gateways) = (Some(3), Some(16), true)).await;
    let endpoint = &rig.demo.gateways().await.unwrap()[0].endpoint;
    beside_a_neighbour(&[&rig.nodes[0].endpoint], async {
        let node = Client::new(&rig.nodes[0].endpoint);
        // The first commit ends with the project's debt, so that the batch has its whole deadline.
        let commits = async || {
            node.commit(None, vec![put_noise(1, 2, 70_000)]).await.is_ok()
                && put_widely(endpoint, Duration::from_secs(5)).await
        };
        for _ in 0..2 {
            eventually("it commits", &commits).await;
        }
    })
    .await
}

/// Bug 3506. The group is too large to be read on a worker.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_of_one_group_passes_its_projects_backlog_of_queries_without_an_ancestor() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(folder.path(), &[]);
    let (client, flooder) = (Client::new(&server.address), Client::new(&server.address));
    client
        .commit(None, (1..=900).map(|id| upsert(key(&[("Tally", 1), (&"M".repeat(500), id)]))).collect())
        .await
        .unwrap();
    for first in [1, 501] {
        client
            .commit(None, (first..first + 500).map(|group| put_noise(group, 1, 1)).collect())
            .await
            .unwrap();
    }
    let work = async {
        let query = pb::Query {
            kind: vec![pb::KindExpression { name: "__property__".into() }],
            ..Default::default()
        };
        let mut backlog = tokio::task::JoinSet::new();
        for (flooder, query) in std::iter::repeat_n((flooder, query), 4000) {
            backlog.spawn(async move { flooder.query(None, query).await.is_ok() });
        }
        let mut answered = 0;
        while answered < 200 {
            answered += usize::from(backlog.join_next().await.unwrap().unwrap());
        }
        eventually("the group is read", async || client.batch(1, Default::default()).await.is_ok()).await;
        answered +=
            std::iter::from_fn(|| backlog.try_join_next()).filter(|it| matches!(it, Ok(true))).count();
        assert!(answered < 2000, "it has waited for {answered} of the others");
    };
    let nodes = [&*server.address];
    tokio::select! { () = work => {}, () = neighbour(&nodes) => {} }
}
