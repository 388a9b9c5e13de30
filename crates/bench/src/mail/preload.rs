//! Creates each user from their home region, so that the group starts out led there.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use quorate_lab::Region;

use super::data::{Data, Flags, Tally};
use super::users::Users;
use crate::client::pb;
use crate::client::request::upsert;
use crate::load::Worker;

const GROUPS_A_CALL: u32 = 64;
const MUTATIONS_A_CALL: usize = 500;

pub struct Preload {
    pub data: Arc<Data>,
    /// Groups that this process is creating at a time.
    pub window: u32,
    pub bar: ProgressBar,
    pub bytes: AtomicU64,
}

impl Preload {
    pub async fn run(self: Arc<Self>, worker: Rc<Worker>) -> Result<()> {
        try_join_all(worker.origins.iter().map(|&home| self.fill_region(&worker, home))).await.map(drop)
    }

    async fn fill_region(&self, worker: &Worker, home: Region) -> Result<()> {
        let users =
            worker.share.slice().users(self.data.users.count).filter(|&user| Users::home(user) == home);
        let mutations = RefCell::new(users.flat_map(|user| self.entities(user)).map(upsert));
        let lane = async || {
            loop {
                let batch = next_batch(&mut *mutations.borrow_mut());
                if batch.is_empty() {
                    return Ok(());
                }
                let mut session = worker.patient_session(home);
                session.put(batch).await.with_context(|| format!("cannot preload in {home}"))?;
                self.bytes.fetch_add(session.commit_bytes, Ordering::Relaxed);
            }
        };
        let lanes = self.window / GROUPS_A_CALL / worker.share.thread.count / worker.origins.len() as u32;
        try_join_all((0..lanes.max(1)).map(|_| lane())).await.map(drop)
    }

    /// The User comes last, and marks the group's end.
    fn entities(&self, user: u32) -> impl Iterator<Item = pb::Entity> {
        let (data, count) = (&*self.data, i64::from(self.data.users.preloaded_messages(user)));
        self.bar.inc(1);
        let messages =
            (1..=count).map(move |id| data.message(user, id, Flags { unread: id == count, ..Flags::NEW }));
        let bodies =
            (count - 1..=count).filter(move |&id| data.has_body(user, id)).map(move |id| data.body(user, id));
        messages.chain(bodies).chain([data.user(user, 1, count + 1, Tally::default())])
    }
}

fn next_batch(mutations: &mut impl Iterator<Item = pb::Mutation>) -> Vec<pb::Mutation> {
    let (mut batch, mut groups) = (Vec::new(), 0);
    while groups < GROUPS_A_CALL
        && batch.len() < MUTATIONS_A_CALL
        && let Some(mutation) = mutations.next()
    {
        groups += u32::from(writes_a_root(&mutation));
        batch.push(mutation);
    }
    batch
}

fn writes_a_root(mutation: &pb::Mutation) -> bool {
    let Some(pb::mutation::Operation::Upsert(entity)) = &mutation.operation else { return false };
    entity.key.as_ref().is_some_and(|key| key.path.len() == 1)
}
