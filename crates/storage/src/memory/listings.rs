//! The answers to the queries that a partition's groups were last asked.
//!
//! A mailbox is listed again and again, and a listing reads several blocks. Every change to a group's rows passes
//! through [`Listings::note_write`] under the partition's lock, and an answer is kept only if its group has not
//! changed since it was read. So an answer that is found here is current, or knows which rows to patch it with.

use quorate_entity::{CachedListing, HEAD_ROW, Read, Reply};
use quorate_protocol::{GroupId, Head};

use super::cache::{self, Cache};
use crate::group::write::ChangedKeys;
use crate::parts::Parts;
use crate::{Reach, View};

/// A group keeps the answers to this many different queries, such as one for each of a few folders.
const MAX_PER_GROUP: usize = 4;
/// What the cache and the allocator take for each answer, at most.
const OVERHEAD_BYTES: usize = 600;

#[derive(Clone)]
struct BySize;

impl quick_cache::Weighter<GroupId, Vec<CachedListing>> for BySize {
    fn weight(&self, _: &GroupId, listings: &Vec<CachedListing>) -> u64 {
        (OVERHEAD_BYTES / 4 + listings.iter().map(|listing| OVERHEAD_BYTES + listing.size()).sum::<usize>())
            as u64
    }
}

/// One partition's answers, by group, the oldest first.
pub struct Listings(Cache<GroupId, Vec<CachedListing>, BySize>);

impl Listings {
    /// A cache that takes up to about this much memory.
    pub fn new(bytes: usize) -> Listings {
        Listings(cache::new(bytes, BySize))
    }

    /// Tells a group's answers of changes, and drops those that cannot be patched. With `None`, its rows have been replaced.
    pub fn note_write(&mut self, group: GroupId, changes: Option<&ChangedKeys>) {
        if let Some(mut listings) = self.0.peek_mut(&group) {
            listings.retain_mut(|listing| {
                changes.is_some_and(|keys| listing.note_changes(keys.iter().map(|(key, _)| key)))
            });
            listings.shrink_to_fit();
        }
    }

    /// Drops all answers of the groups that are gone.
    pub fn forget(&mut self, is_gone: impl Fn(&GroupId) -> bool) {
        self.0.retain(|group, _| !is_gone(group));
    }

    /// Changes how much memory it may take.
    pub fn resize(&mut self, bytes: usize) {
        self.0.set_capacity(bytes as u64);
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        self.0.weight()
    }
}

/// The answer that `read` would get from the group as it is now, if that is kept, and the group's head.
pub fn find(parts: &Parts, group: GroupId, read: &Read) -> Option<(Reply, Head)> {
    read.is_cacheable().then_some(())?;
    let mut memory = parts.memory_of(group);
    let place = memory.listings.0.peek(&group)?.iter().position(|listing| listing.is_for(read))?;
    if let Some(outdated) = memory.listings.0.get(&group).map(|it| &it[place]).filter(|it| it.needs_a_patch())
    {
        let (outdated, record) = (outdated.clone(), memory.with_record(group, |record| record.clone())?);
        drop(memory);
        let view =
            View::new(parts, group, Reach::Memory).ok().filter(|it| it.record().is_same_version(&record))?;
        let reply = outdated.patched(&view, view.head().applied, read)?;
        offer(parts, &view, read, &reply);
        return Some((reply, view.head()));
    }
    let (head_row, head) = memory.with_record(group, |record| {
        (record.get(HEAD_ROW).filter(|_| record.is_sound()), record.state.head)
    })?;
    Some((memory.listings.0.get_mut(&group)?[place].reply(read, head_row.as_deref(), head.applied)?, head))
}

/// Keeps the answer that `read` got from `view`, unless the group has changed since that was taken.
pub fn offer(parts: &Parts, view: &View, read: &Read, reply: &Reply) {
    // A group whose rows are all in its record is listed about as quickly as an answer is found.
    if !read.is_cacheable() || view.record().overflow().is_empty() {
        return;
    }
    let Some(listing) = CachedListing::new(&view.reaching(Reach::Memory), read, reply) else { return };
    let (group, mut memory) = (view.group(), parts.memory_of(view.group()));
    if memory.with_record(group, |record| record.is_same_version(view.record())) != Some(true) {
        return;
    }
    let mut listings =
        memory.listings.0.peek_mut(&group).map(|mut it| std::mem::take(&mut *it)).unwrap_or_default();
    listings.retain(|other| !other.is_for(read));
    listings.drain(..listings.len().saturating_sub(MAX_PER_GROUP - 1));
    listings.reserve_exact(1);
    listings.push(listing);
    memory.listings.0.insert(group, listings);
}
