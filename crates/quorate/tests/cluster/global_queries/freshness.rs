//! A node that is behind answers no current query from its own copies.

use std::time::Duration;

use super::*;
use crate::client::put_noise;

/// The first answer to a count, which may be refused for a while.
async fn first_count(mail: &Mail, query: pb::Query) -> usize {
    let mut count = 0;
    eventually("the query is answered", async || match mail.results(&query).await {
        Ok(results) => {
            count = results.len();
            true
        }
        Err(why) => {
            assert_eq!(why.code(), Code::Unavailable, "{why}");
            false
        }
    })
    .await;
    count
}

/// Bug 3656. Large entries tell every region whose the neighbour's groups are, so a query need not wait for those.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_returning_region_misses_none_of_hundreds_of_stale_groups_among_a_neighbours() {
    let rig = Rig::start_with(|options| {
        (options.regions, options.partitions, options.shards) = (Some(3), Some(1), Some(4));
        options.settings = vec!["workers=1".into(), "catch_up_window=0".into()];
    })
    .await;
    let (neighbour, away) = (crate::client::Client::new(&rig.nodes[0].endpoint), &rig.nodes[2]);
    let disturb = async |bytes| {
        let commits = (1..=16).map(|group| neighbour.commit(None, vec![put_noise(group, 1, bytes)]));
        join_all(commits).await.into_iter().for_each(|it| drop(it.unwrap()));
    };
    disturb(70_000).await;
    rig.inject(Fault::Dark { region: away.region }).await;
    let home = Mail::at(&rig.nodes[0].endpoint);
    home.write((1..=600).map(|id| upsert(&format!("User/{id}"), &[]))).await;
    disturb(1).await;
    // What is still in the old connections must not reach the node after all.
    rig.inject(Fault::Restart { node: rig.nodes[0].name.clone() }).await;
    rig.inject(Fault::Restart { node: rig.nodes[1].name.clone() }).await;
    rig.mend().await;
    assert_eq!(first_count(&Mail::at(&away.endpoint), all("User", Vec::new(), &[])).await, 600);
}

/// Bug 3651. The home goes dark before it can resolve, and a node that is short of CPU needs seconds to apply the Resolve.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_does_not_read_a_copy_that_still_has_the_lock_of_a_settled_transaction() {
    let rig = Rig::start_with(|options| options.shards = Some(12)).await;
    let [home, starved] = [UsEast, EuWest].map(|it| Mail::at(&rig.node(it).endpoint));
    let items = (1..=30_000).map(|id| format!("Account/2/Item/{id}"));
    let paths = ["Account/1", "Account/2"].map(String::from).into_iter().chain(items);
    let mutations = Vec::from_iter(paths.map(|path| upsert(&path, &[])));
    rig.inject(Fault::Slow { region: UsEast, ms: 500 }).await;
    eventually("the transaction commits", async || home.commit(mutations.clone()).await.is_ok()).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    rig.inject(Fault::Throttle { node: rig.name(EuWest), percent: 93 }).await;
    let relief = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        rig.inject(Fault::Resume { node: rig.name(EuWest) }).await;
    };
    assert_eq!(tokio::join!(first_count(&starved, all("Account", Vec::new(), &[])), relief).0, 2);
}

/// Bug 3500. A query that waited for a majority would take three seconds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_without_a_majority_refuses_a_current_query_at_once() {
    let rig = Rig::start_with(|options| options.regions = Some(3)).await;
    let (mail, query) = (Mail::at(&rig.node(UsEast).endpoint), all("K", Vec::new(), &[]));
    rig.inject(Fault::Dark { region: UsEast }).await;
    eventually("a query is refused within a second", async || {
        let answer = tokio::time::timeout(Duration::from_secs(1), mail.results(&query)).await;
        answer.is_ok_and(|answer| answer.unwrap_err().code() == Code::Unavailable)
    })
    .await;
}
