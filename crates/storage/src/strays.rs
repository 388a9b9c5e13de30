//! Takes the keys that no row stands for out of the [indexes over all groups](crate::global).
//!
//! An install finds the old state's keys by reading its rows. A damaged copy's rows cannot be read, and a large one's would not fit in memory, so its group gets a **note** among
//! the shard's [listed keys](crate::listed) instead. The indexer then goes through all of the shard's keys, and deletes those of the noted
//! groups that their rows lack. See journal/bugs/bug-6770-an-index-keeps-the-keys-of-a-damaged-copy.md.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use quorate_entity::{GlobalKey, has_global_row};
use quorate_protocol::version::Feature;
use quorate_protocol::{GroupId, Shard};

use crate::damage::mark;
use crate::engine::layout;
use crate::group::lock::GroupLock;
use crate::memory::Memory;
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::{Error, Reach, Result, listed};

/// The first byte of a note. The group follows.
const NOTE: u8 = 4;
const KEYS_PER_STEP: usize = 4096;
/// A bad block damages many groups, and those that are repaired within this time share one search.
const ROUND_EVERY: Duration = Duration::from_secs(1);

fn note_of(group: GroupId) -> Vec<u8> {
    [&[NOTE][..], &group.0].concat()
}

impl Memory {
    /// Notes that a group may have listed keys without rows. Returns by how many bytes the changes have grown.
    /// Below version 15 the note is only in memory.
    pub(crate) fn note_strays(&mut self, parts: &Parts, group: GroupId) -> u64 {
        self.global.newly_noted.insert(group);
        let is_stored = Feature::NotesOfStrays.is_allowed_at(parts.version.load(SeqCst));
        if is_stored { self.list(self.shard_of(group), note_of(group), true) } else { 0 }
    }
}

/// The indexer's way through the shards that may have notes.
#[derive(Default)]
pub struct Strays {
    left: BTreeSet<Shard>,
    search: Option<Search>,
    began: Option<Instant>,
}

/// One pass over a shard's keys.
struct Search {
    shard: Shard,
    groups: BTreeSet<GroupId>,
    from: Vec<u8>,
}

impl Strays {
    /// A bounded amount of work. Returns whether more is left.
    pub fn step(&mut self, parts: &Parts) -> Result<bool> {
        if let Some(search) = self.search.take() {
            self.search = search.go_on(parts)?;
        } else if let Some(shard) = self.left.pop_first() {
            self.search = Search::begin(parts, shard)?;
        } else if self.began.is_none_or(|it| it.elapsed() >= ROUND_EVERY) {
            // Only the disk knows of the notes from before the start.
            if self.began.replace(Instant::now()).is_none() {
                self.left.extend((0..parts.format.shards).map(Shard));
            }
            for memory in parts.memories() {
                self.left.extend(memory.global.newly_noted.iter().map(|&group| memory.shard_of(group)));
            }
        }
        Ok(self.search.is_some() || !self.left.is_empty())
    }
}

impl Search {
    fn begin(parts: &Parts, shard: Shard) -> Result<Option<Search>> {
        let mut memory = parts.memory(shard.partition(parts.format.partitions));
        let is_of_shard = |group: &GroupId| group.shard(parts.format.shards) == shard;
        let mut groups = BTreeSet::from_iter(memory.global.newly_noted.extract_if(.., is_of_shard));
        drop(memory);
        for note in listed::first_keys(parts, shard, vec![NOTE]..vec![NOTE + 1], usize::MAX)? {
            groups.insert(GroupId(layout::field(&note, 1)?));
        }
        Ok((!groups.is_empty()).then(|| Search { shard, groups, from: GlobalKey::all().start }))
    }

    /// Returns itself, unless it has ended.
    fn go_on(self, parts: &Parts) -> Result<Option<Search>> {
        if !parts.usage.has_room(Class::Heavy) {
            return Ok(Some(self));
        }
        let keys =
            listed::first_keys(parts, self.shard, self.from.clone()..GlobalKey::all().end, KEYS_PER_STEP)?;
        for key in &keys {
            if let Ok((_, group)) = GlobalKey(key).split()
                && self.groups.contains(&group)
            {
                delete_if_stray(parts, group, key)?;
            }
        }
        if let Some(last) = keys.get(KEYS_PER_STEP - 1) {
            return Ok(Some(Search { from: [last, &[0][..]].concat(), ..self }));
        }
        let mut memory = parts.memory(self.shard.partition(parts.format.partitions));
        // A group that has been noted again may have strays among the keys that this search had passed.
        let done = Vec::from_iter(self.groups.difference(&memory.global.newly_noted).copied());
        let bytes: u64 = done.into_iter().map(|group| memory.list(self.shard, note_of(group), false)).sum();
        drop(memory);
        parts.usage.add(Class::Heavy, bytes as i64, Duration::ZERO);
        Ok(None)
    }
}

fn delete_if_stray(parts: &Parts, group: GroupId, key: &[u8]) -> Result<()> {
    let attempt = || {
        // While the lock is held, no write can list the key anew.
        let (_lock, view, ()) = GroupLock::acquire(parts, group, Reach::Sweep, true, |_| Ok(()))?;
        if has_global_row(&view.unless_damaged()?, GlobalKey(key))? {
            return Ok(0);
        }
        Ok(parts.memory_of(group).list(group.shard(parts.format.shards), key.to_vec(), false))
    };
    let bytes = match attempt() {
        // The end of its mark will note it again.
        Err(Error::GroupDamaged(_)) if mark::is_marked(parts, group) => 0,
        Err(Error::GroupDamaged(_)) => parts.memory_of(group).note_strays(parts, group),
        bytes => bytes?,
    };
    parts.usage.add(Class::Heavy, bytes as i64, Duration::ZERO);
    Ok(())
}
