//! A *search*: before a round gives up on entries, all nodes read through their logs for them.
//!
//! A majority has synced a vote for each entry, so some log has it while only a minority of the disks is lost. But no replica's history
//! need lead there: one that catches up from a moved or refilled peer gets a state, which ends its own history too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use quorate_backup::{Chain, MAX_SKEW_MICROS};
use quorate_protocol::{Entry, GroupId, Slot};
use quorate_storage::{Finds, LogSearch, Standing};

use super::Backups;
use crate::{Node, Service};

/// A node that takes longer over one step counts as silent.
const STEP_TIMEOUT: Duration = Duration::from_secs(15);
/// One that keeps answering gets this long for its whole log. A round may make several searches.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(120);
/// The end of the reason that a round gives for leaving a group out, if its search was [partial](Found::is_partial).
pub const NOT_ALL_SEARCHED: &str = "not all logs could be searched";
/// A search holds no more entries than this.
const MAX_BYTES: usize = 128 << 20;

/// The likeliest entry of each slot.
#[derive(Default)]
pub struct Found {
    entries: BTreeMap<(GroupId, Slot), (Standing, Entry)>,
    bytes: usize,
    /// Another search may find more.
    pub is_partial: bool,
}

impl Found {
    pub fn entry(&self, group: GroupId, slot: Slot) -> Option<Entry> {
        self.entries.get(&(group, slot)).map(|(_, entry)| entry.clone())
    }

    fn add(&mut self, (group, slot, standing, entry): (GroupId, Slot, Standing, Entry)) {
        if self.entries.get(&(group, slot)).is_none_or(|(known, _)| *known < standing) {
            self.bytes += entry.size();
            self.bytes -=
                self.entries.insert((group, slot), (standing, entry)).map_or(0, |(_, it)| it.size());
        }
        // The first groups stay whole, so that each search gets further.
        while self.bytes > MAX_BYTES
            && let Some((_, (_, entry))) = self.entries.pop_last()
        {
            (self.bytes, self.is_partial) = (self.bytes - entry.size(), true);
        }
    }
}

/// Looks for the entries of these slots, which the chain lacks.
pub async fn search_logs(
    node: &Node,
    chain: &Chain,
    wanted: BTreeMap<GroupId, RangeInclusive<Slot>>,
) -> Found {
    let age = Duration::from_micros(node.stamp().saturating_sub(chain.time()) + MAX_SKEW_MICROS);
    if wanted.is_empty() {
        return Found::default();
    }
    let (found, map, deadline) = (Mutex::new(Found::default()), node.map(), Instant::now() + SEARCH_TIMEOUT);
    let search_at = async |member| {
        let (mut search, mut next) = (LogSearch { wanted: wanted.clone(), age, from: 0 }, Some(0));
        while let Some(from) = next {
            search.from = from;
            let question = postcard::to_stdvec(&search).expect("a question is plain data").into();
            let reply = node
                .call(member, Service::LogSearch, question, deadline.min(Instant::now() + STEP_TIMEOUT))
                .await
                .ok()?;
            let finds = postcard::from_bytes::<Option<Finds>>(&reply).ok()??;
            finds.entries.into_iter().for_each(|it| found.lock().add(it));
            next = finds.next;
        }
        Some(())
    };
    let ends = join_all(map.members().map(|it| it.id).filter(|&id| !map.is_retired(id)).map(search_at)).await;
    let found = found.into_inner();
    Found { is_partial: found.is_partial || ends.contains(&None), ..found }
}

impl Backups {
    pub(super) async fn answer_search(self: Arc<Self>, question: Bytes) -> Bytes {
        let finds = async {
            let (search, store) = (postcard::from_bytes(&question).ok()?, self.node.store().clone());
            let _turn = self.searching.acquire().await;
            self.blocking(move || Ok(store.search_log(&search))).await.ok()
        };
        postcard::to_stdvec(&finds.await).expect("an answer is plain data").into()
    }
}
