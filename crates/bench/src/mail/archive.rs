//! Mailboxes that have been in use for years, for the benchmarks that copy them.

use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use futures_util::stream::{self, TryStreamExt};
use quorate_lab::Region;

use super::data::{Data, Flags, Tally};
use super::users::{Mailboxes, Users};
use crate::client::Reading;
use crate::client::request::upsert;
use crate::load::{Clock, Generator, Schedule, Worker};

const MESSAGES_A_CALL: usize = 20;
/// So many mailboxes are filled side by side, so that their bodies are mixed on the disk.
const SIDE_BY_SIDE: usize = 160;
/// So many of a mailbox's bodies are read back.
const SAMPLES: usize = 20;

pub struct Archive {
    generator: Generator,
    data: Arc<Data>,
    users: Range<u32>,
}

impl Archive {
    pub fn new(seed: u32, users: Range<u32>, generator: Generator) -> Archive {
        let all = Users { seed, count: users.end, locality: true, mailboxes: Mailboxes::Full };
        Archive { generator, data: Arc::new(Data::new(all, false)), users }
    }

    /// Some of the mailboxes, which one thread calls.
    pub fn part(&self, users: Range<u32>) -> Archive {
        Archive {
            generator: Generator { threads: 1, ..self.generator.clone() },
            data: self.data.clone(),
            users,
        }
    }

    /// Puts these messages in every mailbox, from any region but `except`. Returns the bytes that were stored.
    pub async fn deliver(&self, ids: RangeInclusive<i64>, except: Option<Region>) -> Result<u64> {
        self.sum_over_users(move |worker, data, user| {
            let ids = Vec::from_iter(ids.clone());
            async move {
                let mut origins = (user..).map(Users::home).filter(|&it| Some(it) != except);
                let mut session = worker.patient_session(origins.next().expect("it has no end"));
                let mut bytes = 0;
                for ids in ids.chunks(MESSAGES_A_CALL) {
                    let both = |&id| [data.message(user, id, Flags::NEW), data.body(user, id)];
                    let root = data.user(user, 1, ids[ids.len() - 1] + 1, Tally::default());
                    session.put(ids.iter().flat_map(both).chain([root]).map(upsert).collect()).await?;
                    bytes += session.commit_bytes;
                }
                Ok(bytes)
            }
        })
        .await
    }

    /// Reads the last body and some others of every mailbox from that region's own copy. Returns how many it has read.
    pub async fn check(&self, last: i64, region: Region) -> Result<u64> {
        self.sum_over_users(move |worker, data, user| async move {
            let mut session = worker.patient_session(region);
            for id in std::iter::repeat_with(|| fastrand::i64(1..=last)).take(SAMPLES - 1).chain([last]) {
                let found = session.lookup([data.child_path(user, "Body", id)], Reading::Snapshot).await?;
                let text = found.of_kind("Body").map(|body| body.blob("text"));
                ensure!(text == Some(data.body_text(user, id)), "{region} lacks body {id} of user {user}");
            }
            Ok(SAMPLES as u64)
        })
        .await
    }

    pub(super) async fn sum_over_users<F: Future<Output = Result<u64>>>(
        &self,
        work: impl Fn(Rc<Worker>, Arc<Data>, u32) -> F + Send + Sync + 'static,
    ) -> Result<u64> {
        let (data, work, total) = (self.data.clone(), Arc::new(work), Arc::new(AtomicU64::default()));
        let (sum, at_once) = (total.clone(), SIDE_BY_SIDE.div_ceil(self.generator.threads as usize));
        let (Range { start, end }, threads) = (self.users.clone(), self.generator.threads as usize);
        let job = move |worker: Rc<Worker>| {
            let users = stream::iter((start + worker.share.thread.index..end).step_by(threads).map(Ok));
            let (data, work, sum) = (data.clone(), work.clone(), sum.clone());
            users.try_for_each_concurrent(at_once, move |user| {
                let (done, sum) = (work(worker.clone(), data.clone(), user), sum.clone());
                async move { done.await.map(|amount| _ = sum.fetch_add(amount, Relaxed)) }
            })
        };
        self.generator.run(&Schedule::default(), Clock::starting(None)?, job).await?;
        Ok(total.load(Relaxed))
    }
}
