//! Creates each user from their home region, so that the group starts out led there. It also stands in for a long outage.

use std::iter::Peekable;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use indicatif::ProgressBar;
use prost::Message;
use quorate_lab::Region;

use super::data::{Data, Flags, Tally};
use super::users::Users;
use crate::client::pb;
use crate::client::request::upsert;
use crate::load::Worker;

const GROUPS_A_CALL: u32 = 64;
const MUTATIONS_A_CALL: usize = 500;
const BYTES_A_CALL: usize = 512 << 10;
/// Queueing that keeps the nodes busy, but does not make them look dead to each other.
const QUEUEING: Duration = Duration::from_millis(150);
/// A call that does not queue may take so many times as long as the quickest. That one may have gone to a group which had its leader
/// already, in one trip over the WAN. A new group takes several, and a call waits for the slowest of its groups.
const SPREAD: u32 = 3;

/// How many calls are in flight. It settles where half of them queue for longer than `QUEUEING`, so
/// a cluster of any size is filled about as fast as it can take it.
struct Window {
    calls: f64,
    most: f64,
    quickest: Duration,
}

impl Window {
    fn adapt(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
        let step = if took < SPREAD * self.quickest + QUEUEING { 0.3 } else { -0.3 };
        self.calls = (self.calls + step).clamp(1.0, self.most);
    }
}

/// What is written to the groups.
#[derive(Clone, Copy)]
pub enum Contents {
    Mailboxes,
    /// One more message for each of the first so many users, from the regions that are not dark.
    Missed {
        users: u32,
        dark: Region,
    },
}

pub struct Preload {
    pub data: Arc<Data>,
    pub contents: Contents,
    /// The most groups that this process creates at a time.
    pub window: u32,
    pub bar: ProgressBar,
    pub bytes: AtomicU64,
}

impl Preload {
    pub async fn run(self: Arc<Self>, worker: Rc<Worker>) -> Result<()> {
        try_join_all(worker.origins.iter().map(|&home| self.fill_region(&worker, home))).await.map(drop)
    }

    async fn fill_region(&self, worker: &Worker, home: Region) -> Result<()> {
        let (count, origin) = match self.contents {
            Contents::Mailboxes => (self.data.users.count, home),
            Contents::Missed { users, dark } if dark != home => (users, home),
            Contents::Missed { users, .. } => {
                (users, Region::ALL[(home.index() + 1 + worker.share.thread.index as usize % 4) % 5])
            }
        };
        let users = worker.share.slice().users(count).filter(|&user| Users::home(user) == home);
        let mut mutations = users.flat_map(|user| self.entities(user)).peekable();
        let most = self.window / GROUPS_A_CALL / worker.share.thread.count / worker.origins.len() as u32;
        let mut window = Window { calls: 1.0, most: most.max(1).into(), quickest: Duration::MAX };
        let mut calls = FuturesUnordered::new();
        loop {
            while calls.len() < window.calls as usize && mutations.peek().is_some() {
                calls.push(self.put(worker, origin, next_batch(&mut mutations)));
            }
            let Some(took) = calls.next().await else { return Ok(()) };
            window.adapt(took?);
        }
    }

    async fn put(&self, worker: &Worker, home: Region, batch: Vec<pb::Mutation>) -> Result<Duration> {
        let mut session = worker.patient_session(home);
        session.put(batch).await.with_context(|| format!("cannot preload in {home}"))?;
        self.bytes.fetch_add(session.commit_bytes, Ordering::Relaxed);
        Ok(session.commit_took)
    }

    fn entities(&self, user: u32) -> impl Iterator<Item = (u32, pb::Entity)> {
        self.bar.inc(1);
        let entities: Box<dyn Iterator<Item = pb::Entity>> = match self.contents {
            Contents::Mailboxes => Box::new(self.mailbox(user)),
            Contents::Missed { .. } => Box::new(self.data.missed_message(user)),
        };
        entities.map(move |entity| (user, entity))
    }

    fn mailbox(&self, user: u32) -> impl Iterator<Item = pb::Entity> {
        let (data, count) = (&*self.data, i64::from(self.data.users.preloaded_messages(user)));
        let messages =
            (1..=count).map(move |id| data.message(user, id, Flags { unread: id == count, ..Flags::NEW }));
        let bodies =
            (1..=count).filter(move |&id| data.has_body(user, id)).map(move |id| data.body(user, id));
        messages.chain(bodies).chain([data.user(user, 1, count + 1, Tally::default())])
    }
}

fn next_batch(entities: &mut Peekable<impl Iterator<Item = (u32, pb::Entity)>>) -> Vec<pb::Mutation> {
    let (mut batch, mut groups, mut bytes) = (Vec::new(), 0, 0);
    while groups < GROUPS_A_CALL
        && batch.len() < MUTATIONS_A_CALL
        && bytes < BYTES_A_CALL
        && let Some((user, entity)) = entities.next()
    {
        let mutation = upsert(entity);
        groups += u32::from(entities.peek().is_none_or(|&(next, _)| next != user));
        bytes += mutation.encoded_len();
        batch.push(mutation);
    }
    batch
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 6830.
    #[test]
    fn the_window_opens_for_new_groups_over_a_wan_and_closes_when_calls_queue() {
        let mut window = Window { calls: 1.0, most: 32.0, quickest: Duration::MAX };
        let mut after = |ms| {
            (0..200).for_each(|_| window.adapt(Duration::from_millis(ms)));
            window.calls
        };
        assert_eq!([70, 280, 1000, 280].map(&mut after), [32.0, 32.0, 1.0, 32.0]);
    }
}
