//! Replacing a group's state with a peer's.
//!
//! Every page is logged like any other change, and a restart installs it again. So a state is durable no later than
//! whatever follows it, and a large one passes through memory a checkpoint at a time.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use quorate_protocol::version::Feature;
use quorate_protocol::{GroupId, Page, Slot};

use super::page::Content;
use crate::damage::mark::{self, During};
use crate::engine::layout::State;
use crate::engine::pace::Job;
use crate::engine::reader::Reach;
use crate::group::lock::GroupLock;
use crate::group::record::{ALL_KEYS, GroupRecord};
use crate::group::write::GroupWrite;
use crate::group::{load, seal};
use crate::limits::MIB;
use crate::memory::metadata::Staging;
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::vote_log::record::Logged;
use crate::{Error, Result, View, room};

/// Far longer than an export lasts, in rounds of tidying, so that no page can follow.
const MAX_IDLE_ROUNDS: u32 = 1800;
/// A group with more rows than this is replaced through its spare generation, not row by row.
const MAX_ROWS_REPLACED: usize = 10_000;
/// So is one with this many more bytes than the new state, since a quick job that read them all could pass for a disk that hangs.
const MAX_BYTES_REPLACED: usize = 8 << 20;
/// A refill can write much faster than compaction packs, and the store would then grow far beyond its size. So installs slow down
/// while compaction is far behind. They never stop, because it may be held up by a bad block that only an install can repair.
const PAUSE_FOR_A_MIB: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// Where a page comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Peer,
    /// It was checked before it was logged.
    Log,
}

/// Installs a page of each of several groups. If one of them is refused, none is installed.
pub fn install(parts: &Parts, pages: &[(GroupId, &Page)]) -> Result<()> {
    parts.usage.wait_for_room(Class::Heavy, &parts.engine)?;
    if parts.engine.pacer.is_urgent(Job::Compaction) {
        let bytes: usize = pages.iter().map(|(_, page)| page.rows.len()).sum();
        std::thread::sleep(PAUSE_FOR_A_MIB.mul_f64(bytes as f64 / MIB as f64).min(LONGEST_PAUSE));
    }
    if pages.len() > 1 {
        load::prefetch(parts, pages.iter().map(|&(group, _)| group), false);
    }
    let prepare = |&(group, page)| {
        mark::surviving(parts, group, During::Service, || prepare(parts, group, page, Source::Peer))
    };
    for prepared in pages.iter().map(prepare).collect::<Result<Vec<_>>>()? {
        prepared.commit(parts, Source::Peer)?;
    }
    // The protocol asks for no more pages once room is short.
    room::measure_for_copies(parts);
    parts.sync_if_much_waits()
}

/// Installs a page that the log has.
pub fn replay(parts: &Parts, group: GroupId, page: &Page) -> Result<()> {
    mark::surviving(parts, group, During::Replay, || prepare(parts, group, page, Source::Log))?
        .commit(parts, Source::Log)
}

/// What a page does to a group, which stays locked until that is committed.
struct Prepared<'a> {
    lock: GroupLock<'a>,
    page: &'a Page,
    is_broken: bool,
    write: GroupWrite,
    work: Duration,
    /// The rows of the old state whose keys are [listed](crate::global), unless they are too many, or reading them has failed.
    listed: Option<Vec<Vec<u8>>>,
}

fn prepare<'a>(parts: &'a Parts, group: GroupId, page: &'a Page, source: Source) -> Result<Prepared<'a>> {
    let refuse = |why: &str| Error::Refused(format!("a page of group {group} {why}"));
    let (lock, old, staging) = GroupLock::acquire(parts, group, Reach::Sweep, true, |memory| {
        Ok(memory.metadata.staged.get(&group).cloned())
    })?;
    if page.next.is_none() && page.head.applied < old.head().applied {
        return Err(refuse("is older than the stored state"));
    }
    let expected = staging.as_ref().and_then(|staging| staging.next.as_ref());
    if page.from.is_some() && page.from.as_ref() != expected && source == Source::Peer {
        return Err(refuse("does not follow the one before it"));
    }
    let mut is_small = page.from.is_none() && page.next.is_none();
    let (write, is_broken) = seal::twice(|| write_of(page, &old, staging.as_ref(), &mut is_small))?;
    if source == Source::Peer && old.head().applied > Slot(0) {
        room::note_second_copy(parts, write.rows.iter().map(|rows| rows.bytes()).sum());
    }
    let is_replaced = page.next.is_none() && !old.record().state.is_damaged;
    // A note that is only in memory could be lost, and the keys of erased entities would then stay.
    let may_note = Feature::NotesOfStrays.is_allowed_at(parts.version.load(SeqCst));
    let most = if may_note { MAX_ROWS_REPLACED } else { usize::MAX };
    let old_rows = || quorate_entity::global_rows(&old, &[], most).ok();
    let listed = if is_replaced { old_rows().filter(|rows| rows.len() < most) } else { Some(Vec::new()) };
    Ok(Prepared { work: lock.held_for(), lock, page, is_broken, write, listed })
}

/// What a page does to the `old` state, and whether the page has failed its checksum. `is_small` says that the page is a
/// whole state, and that the old one has not been found too large to look through.
fn write_of(
    page: &Page,
    old: &View,
    staging: Option<&Staging>,
    is_small: &mut bool,
) -> Result<(GroupWrite, bool)> {
    let mut buffer = Vec::new();
    // The page was checked when it arrived, so one that fails now has changed in memory. The protocol counts on its
    // head, so it is installed all the same, as a damaged state that will be replaced in its turn.
    let content = Content::unpack(&page.rows, &mut buffer);
    let (is_broken, content) = (content.is_none(), content.unwrap_or_default());
    let State { generation: live, is_damaged, .. } = old.record().state;
    let mut write = GroupWrite::default();
    // A damaged group's record may not know of its rows, in either generation.
    write.rows[live.spare().index()].clear = page.from.is_none() && (staging.is_some() || is_damaged);
    write.rows[live.index()].clear = page.next.is_none() && is_damaged;
    let state = State {
        head: page.head,
        log_digest: content.log_digest,
        digest: content.digest,
        installed: page.head.applied,
        replaced: old.head().applied,
        generation: live,
        is_damaged: is_broken || page.from.is_some() && staging.is_some_and(|staging| staging.is_spoiled),
        ..State::default()
    };
    *is_small = *is_small && replace(old, state, &content, &mut write)?;
    if !*is_small {
        write.rows[live.spare().index()].extend(&Vec::from_iter(content.changes()));
        if page.next.is_none() {
            write.rows[live.index()].clear |= !old.record().overflow().is_empty() || !old.record().is_sound();
            write.record = Some(GroupRecord::bare(State { generation: live.spare(), ..state }));
        }
    }
    Ok((write, is_broken))
}

/// Adds the new record and the rows that differ to `write`, unless there are too many old rows to look through.
/// A recovery installs millions of small groups, and a range tombstone for each would cripple reads.
fn replace(old: &View, state: State, new: &Content, write: &mut GroupWrite) -> Result<bool> {
    let empty = GroupRecord::empty(state);
    let (record, overflow) = empty.revise(new.changes());
    let (mut wanted, mut absent) = (BTreeMap::from_iter(overflow), Vec::new());
    // All rows of a damaged group are deleted without being read.
    let old_keys = if old.record().state.is_damaged { ALL_KEYS.end..ALL_KEYS.end } else { ALL_KEYS };
    let (mut bytes, mut is_too_large) = (0, false);
    let most_bytes =
        MAX_BYTES_REPLACED + new.rows.iter().map(|(key, row)| key.len() + row.len()).sum::<usize>();
    old.scan_overflow(old_keys, false, &mut |row, value| {
        match wanted.get(row) {
            Some(&new) if new == Some(value) => drop(wanted.remove(row)),
            Some(_) => {}
            None => absent.push(row.to_vec()),
        }
        bytes += row.len() + value.len();
        is_too_large = absent.len() > MAX_ROWS_REPLACED || bytes > most_bytes;
        if is_too_large { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    if is_too_large {
        return Ok(false);
    }
    let changes = Vec::from_iter(absent.iter().map(|row| (&row[..], None)).chain(wanted));
    write.rows[state.generation.index()].extend(&changes);
    write.record = Some(record);
    Ok(true)
}

impl Prepared<'_> {
    fn commit(self, parts: &Parts, source: Source) -> Result<()> {
        let Prepared { lock, page, is_broken, write, work, listed } = self;
        let (partition, group) = (lock.partition, lock.group);
        lock.commit(write, (Class::Heavy, work), false, |memory, record| {
            if record.is_some_and(|record| record.state.is_damaged) {
                // The rows that were beneath any earlier mark are gone.
                memory.metadata.damaged.entry(group).or_default().is_final = true;
            }
            if source == Source::Peer {
                parts.log.append(partition, &mut [Logged::Page(group, Box::new(page.clone()))], |_, _| {});
            }
            if page.next.is_some() {
                let staging = memory.metadata.staged.entry(group).or_default();
                let is_spoiled = is_broken || staging.is_spoiled && page.from.is_some();
                *staging = Staging { next: page.next.clone(), idle_rounds: 0, is_spoiled };
                return;
            }
            memory.metadata.staged.remove(&group);
            let bytes = match &listed {
                Some(rows) => memory.list_rows(group, rows, false),
                None => memory.note_strays(parts, group),
            };
            parts.usage.add(Class::Heavy, bytes as i64, Duration::ZERO);
            // The new state may have other rows under the same digest, and has no history here.
            memory.windows.forget(|hot| *hot == group);
            memory.cache.remove(&group);
        })
    }
}

/// One round of tidying: discards the rows of transfers that peers have abandoned. Returns whether any are left.
pub fn age(parts: &Parts) -> Result<bool> {
    let mut is_staging = false;
    for mut memory in parts.memories() {
        memory.metadata.staged.values_mut().for_each(|staging| staging.idle_rounds += 1);
        is_staging |= !memory.metadata.staged.is_empty();
    }
    discard_staged(parts, During::Service, |staging| staging.idle_rounds >= MAX_IDLE_ROUNDS)
        .map(|()| is_staging)
}

/// Deletes the rows of the transfers that `is_over` selects. That needs no record in the log: a restart ends
/// all transfers, and a first page that is replayed discards whatever was staged before it.
pub fn discard_staged(parts: &Parts, during: During, is_over: impl Fn(&Staging) -> bool) -> Result<()> {
    let mut over = Vec::new();
    for memory in parts.memories() {
        over.extend(memory.metadata.staged.iter().filter(|(_, it)| is_over(it)).map(|(&group, _)| group));
    }
    for group in over {
        let (lock, view, is_still_over) = mark::surviving(parts, group, during, || {
            GroupLock::acquire(parts, group, Reach::Sweep, true, |memory| {
                Ok(memory.metadata.staged.get(&group).is_some_and(&is_over))
            })
        })?;
        if is_still_over {
            let mut write = GroupWrite::default();
            write.rows[view.record().state.generation.spare().index()].clear = true;
            lock.commit(write, (Class::Heavy, Duration::ZERO), false, |memory, _| {
                memory.metadata.staged.remove(&group);
            })?;
        }
    }
    Ok(())
}
