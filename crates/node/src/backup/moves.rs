//! A shard gets a round before each of its moves.
//!
//! A replica moves in as a state, without entries. The regions move a shard one after another, and can all be done between two of
//! the keeper's rounds. No log would then reach back to the backup's tips.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_backup::Settings;
use quorate_cluster::Step;
use quorate_protocol::{Mandate, NodeId, Shard};
use tokio::time::{sleep, timeout_at};

use super::round::{Ask, Progress, writers};
use crate::Service;
use crate::membership::Membership;
use crate::peer_rpc::ControlRequest;

const MAX_WAIT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// After so many waits in vain in a row, the backup is left alone for a while, so that it cannot hold the moves up by much.
const MAX_FAILURES: u32 = 3;
const LEAVE_ALONE_FOR: Duration = Duration::from_secs(60);

/// What a node that takes shards over remembers of their rounds.
#[derive(Default)]
pub struct BeforeMoves {
    /// The shards that it had claimed at the last call, in order.
    claimed: Vec<Shard>,
    failures: u32,
    given_up: Option<Instant>,
}

impl BeforeMoves {
    /// Asks for a round of each shard that the node has newly claimed. Returns whether that has taken any time.
    pub async fn save(&mut self, membership: &Membership, me: NodeId) -> bool {
        let (map, deadline) = (membership.map(), Instant::now() + MAX_WAIT);
        let Ok(Some(settings)) = Settings::find(&map.sections) else { return false };
        let is_claimed = |&shard: &Shard| matches!(map.step(shard, me, None), Step::Take(Mandate::Move(_)));
        let before = std::mem::replace(&mut self.claimed, map.shards().filter(is_claimed).collect());
        let new = Vec::from_iter(self.claimed.iter().copied().filter(|it| before.binary_search(it).is_err()));
        if new.is_empty() || self.given_up.is_some_and(|at| at.elapsed() < LEAVE_ALONE_FOR) {
            return false;
        }
        let rounds = new.into_iter().map(|shard| {
            let ask = Ask::after(&Progress::default(), &settings, shard, 0);
            complete_round(membership, writers(&map, shard), ask, deadline)
        });
        let has_failed = timeout_at(deadline.into(), join_all(rounds)).await.is_err();
        self.failures = if has_failed { self.failures + 1 } else { 0 };
        self.given_up = (self.failures >= MAX_FAILURES).then(Instant::now);
        true
    }
}

async fn complete_round(membership: &Membership, writers: Vec<NodeId>, ask: Ask, deadline: Instant) {
    loop {
        for &writer in &writers {
            let reply = membership.ask::<bytes::Bytes>(
                writer,
                ControlRequest::Call(Service::Backup, ask.encode()),
                deadline,
            );
            if reply.await.is_ok_and(|reply| Progress::decode(&reply).is_ok_and(|it| it.trouble.is_none())) {
                return;
            }
        }
        sleep(RETRY_AFTER).await;
    }
}
