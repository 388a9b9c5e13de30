//! What a node passes on to other regions while those are as busy as it is (bug 6930).

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use quorate_admission::{Class, Limit, Rejected};
use quorate_cluster::Directory;
use quorate_protocol::{GroupId, NodeId, RegionId, Shard, Tenant};
use quorate_route::{AttemptError, Error, Floors, Router, Vantage};

const CALLS: usize = 2000;

struct Regions {
    directory: Arc<Directory>,
    are_busy: bool,
}

impl Vantage for Regions {
    type Permit = ();

    fn do_others_have_room(&self) -> bool {
        !self.are_busy
    }
    fn are_cores_short(&self) -> bool {
        self.are_busy
    }
    fn round_trip(&self, region: RegionId) -> Option<Duration> {
        Some(Duration::from_millis(30 * region.index() as u64))
    }
    fn directory(&self) -> &Directory {
        &self.directory
    }
    fn first_choice(&self, _: Shard) -> NodeId {
        NodeId { region: self.region(), number: 0 }
    }
    fn region(&self) -> RegionId {
        RegionId::new(0)
    }
    fn shard_of(&self, _: GroupId) -> Shard {
        Shard(0)
    }
    fn region_name(&self, _: RegionId) -> &str {
        "a region"
    }
    async fn admit_stalled(&self, _: Tenant) -> Result<(), Rejected> {
        Err(Rejected::new(Class::Stalled, Limit::Requests))
    }
    fn is_overloaded(&self) -> bool {
        self.are_busy
    }
    fn is_cut_off(&self) -> bool {
        false
    }
    fn is_quiet(&self, _: NodeId) -> bool {
        false
    }
}

/// How many of many calls at once go abroad straight away, if the node's own replica fails each with that error.
async fn sent_abroad(are_busy: bool, at_home: AttemptError) -> usize {
    let regions = Regions { directory: Directory::new(quorate_cluster::testing::cluster(1, 1)), are_busy };
    let (me, sent) = (regions.first_choice(Shard(0)), Cell::new(0));
    let router = Router::new(regions, Arc::new(Floors::new(me)));
    let attempt = |node, _, _| {
        sent.update(|sent| sent + usize::from(node != me));
        async move { if node == me { Err::<(), _>(at_home) } else { std::future::pending().await } }
    };
    let deadline = Instant::now() + Duration::from_secs(60);
    let mut calls = Vec::from_iter(
        (0..CALLS).map(|_| Box::pin(router.route(Tenant(1), Shard(0), false, deadline, attempt))),
    );
    for call in &mut calls {
        _ = tokio::task::unconstrained(call).now_or_never();
    }
    sent.get()
}

#[tokio::test]
async fn a_refused_read_overflows_only_if_the_other_regions_have_room() {
    let refusal = AttemptError::Refused(Rejected::new(Class::Forwarded, Limit::Turn));
    assert_eq!([sent_abroad(false, refusal).await, sent_abroad(true, refusal).await], [CALLS, 0]);
}

#[tokio::test]
async fn saturated_regions_are_given_only_a_few_of_the_calls_that_a_replica_cannot_serve_yet() {
    assert_eq!(sent_abroad(false, AttemptError::Elsewhere).await, CALLS);
    let sent = sent_abroad(true, AttemptError::Elsewhere).await;
    assert!((1..CALLS / 2).contains(&sent), "{sent} have gone abroad");
}

#[tokio::test]
async fn a_call_that_finds_no_room_among_the_stalled_is_told_that_limit_and_that_it_may_still_commit() {
    let regions =
        Regions { directory: Directory::new(quorate_cluster::testing::cluster(1, 1)), are_busy: true };
    let floors = Arc::new(Floors::new(regions.first_choice(Shard(0))));
    let (router, deadline) = (Router::new(regions, floors), Instant::now() + Duration::from_secs(60));
    let attempt = |_, _, _| std::future::pending::<Result<(), _>>();
    let told = router.route(Tenant(1), Shard(0), false, deadline, attempt).await;
    assert!(
        matches!(
            told,
            Err(Error::Overloaded { rejected: Rejected { class: Class::Stalled, .. }, sent: true, .. })
        ),
        "{told:?}"
    );
}
