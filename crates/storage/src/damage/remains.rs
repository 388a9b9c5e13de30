//! What is left of a copy that cannot be read whole, and the state that a lost group gets when an operator gives it up.

use std::ops::{ControlFlow, Range};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use quorate_entity::{GivenUp, Rows, is_entity};
use quorate_protocol::{Digest, GroupId, Page, Slot};
use serde::{Deserialize, Serialize};

use super::rescue;
use crate::group::load;
use crate::group::record::{ALL_KEYS, GroupRecord};
use crate::parts::Parts;
use crate::{Error, Reach, Result, Store, View, diverged, transfer};

/// No row has a longer key.
const MAX_KEY_BYTES: usize = 16 << 10;
/// How long a give-up waits for bad tables to be replaced. One that the disk fails to read is kept for much longer.
const LONGEST_REPLACING: Duration = Duration::from_secs(8);

/// What one replica has of a group.
#[derive(Debug, Serialize, Deserialize)]
pub struct Remains {
    /// The last slot that it knows to be decided.
    pub decided: Slot,
    /// The slot of its rows, if all of those can be read and trusted.
    pub sound_at: Option<Slot>,
    /// How many entities can be read. Those of a damaged copy may be outdated, or have been deleted.
    pub entities: u64,
    /// Where they have been saved, if there are any.
    pub file: Option<PathBuf>,
}

impl Store {
    /// Reads all that it can of a group, and with `is_saved` puts those entities in the folder `diverged`.
    pub fn remains(&self, group: GroupId, is_saved: bool) -> Result<Remains> {
        let (parts, mut entities, mut hash) = (&*self.parts, 0, 0);
        let (view, has_record) = beneath_mark(parts, group)?;
        let is_whole = each_readable(&view, &mut |key, row| {
            entities += u64::from(is_entity(key));
            hash = crate::engine::layout::chain(hash, row);
            Ok(())
        })?;
        let save = || {
            let name = format!("{group}-remains-{hash:016x}");
            diverged::save(&parts.engine.folder, &name, |put| {
                each_readable(&view, &mut |key, row| if is_entity(key) { Ok(put(row)?) } else { Ok(()) })
                    .map(drop)
            })
        };
        let is_final = parts.memory_of(group).metadata.damaged.get(&group).is_some_and(|it| it.is_final);
        let is_sound = has_record && is_whole && !is_final;
        if is_sound {
            // A copy that only a cache has must not be given up, even if memory has no room to write it anew just now.
            is_readable(rescue::secure(parts, group))?;
        }
        Ok(Remains {
            decided: self.load_within(group, Reach::Sweep)?.decided(),
            sound_at: is_sound.then(|| view.head().applied),
            entities,
            file: (is_saved && entities > 0).then(save).transpose()?,
        })
    }

    /// States of a group, each as its slot and its digest, after which this replica has applied no transaction. It reads no rows.
    pub fn latest_states(&self, group: GroupId) -> Result<Vec<(Slot, Digest)>> {
        let confirmed = self.load_within(group, Reach::Sweep)?.acceptor.confirmed;
        let own = load::state(&self.parts, group, Reach::Sweep)?;
        let later = own.head.applied.since(confirmed.slot) as usize;
        let idle =
            self.logged(group, own.head.applied)?.take(later).take_while(|(_, entry)| entry.txns.is_empty());
        let earlier = (idle.count() == later).then_some((confirmed.slot, confirmed.digest));
        Ok(earlier.into_iter().chain([(own.head.applied, own.digest)]).collect())
    }

    /// The state of a group that is given up, after the last slot that this replica knows to be decided.
    pub fn state_to_give_up(&self, group: GroupId, mut state: GivenUp) -> Result<Page> {
        each_readable(&beneath_mark(&self.parts, group)?.0, &mut |key, row| {
            state.offer(key, row);
            Ok(())
        })?;
        // Bug 5842. Each gap of a table marks its groups when it is found, even one that has a new state by then.
        let began = Instant::now();
        while self.parts.engine.findings.has_bad_table() && began.elapsed() < LONGEST_REPLACING {
            std::thread::sleep(LONGEST_REPLACING / 200);
        }
        let own = load::state(&self.parts, group, Reach::Sweep)?;
        let decided = self.load_within(group, Reach::Sweep)?.acceptor.decided;
        let beyond = decided.filter(|it| it.head.applied > own.head.applied);
        let (head, log_digest) = beyond.map_or((own.head, own.log_digest), |it| (it.head, it.hash));
        Ok(transfer::whole_state(head, log_digest, &state.into_rows(head.applied), self.version()))
    }
}

/// The group's rows whether or not it is marked as damaged, and whether those in its record are among them.
pub(super) fn beneath_mark(parts: &Parts, group: GroupId) -> Result<(View, bool)> {
    let captured = parts.memory_of(group).capture_beneath_mark(group);
    match captured.into_view(Reach::Sweep) {
        Ok(view) if view.record().is_sound() => return Ok((view, true)),
        Ok(_) | Err(Error::GroupDamaged(_)) => {}
        Err(error) => return Err(error),
    }
    let record = GroupRecord::bare(load::state(parts, group, Reach::Sweep)?);
    let captured = parts.memory_of(group).capture_with(group, Some(record));
    Ok((captured.into_view(Reach::Sweep)?, false))
}

type Take<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> Result<()>;

/// Visits the rows that can be read, and returns whether those are all. It gets past any number of bad values. A bad block of a
/// table hides its keys too, so the rows behind it are read from the other end.
fn each_readable(view: &View, take: Take) -> Result<bool> {
    let mut left = ALL_KEYS.start.to_vec()..ALL_KEYS.end.to_vec();
    if read_until_damage(view, &mut left, false, take)? {
        return Ok(true);
    }
    while let Some(bad) = first_bad_key(view, &left.start)? {
        left.start = [&bad[..], &[0]].concat();
        if read_until_damage(view, &mut left, false, take)? {
            return Ok(false);
        }
    }
    read_until_damage(view, &mut left, true, take).map(|_| false)
}

/// Takes the rows that it has read out of the range, and returns whether it has got through.
fn read_until_damage(view: &View, left: &mut Range<Vec<u8>>, reverse: bool, take: Take) -> Result<bool> {
    let (range, mut taken) = (left.clone(), Ok(()));
    let scanned = view.scan(&range.start[..]..&range.end[..], reverse, &mut |key, row| {
        match reverse {
            true => left.end = key.to_vec(),
            false => left.start = [key, &[0]].concat(),
        }
        taken = take(key, row);
        if taken.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    taken.and_then(|()| is_readable(scanned))
}

/// The key of the row at which a scan from `start` fails. RocksDB does not name it, but a scan that ends before it succeeds.
fn first_bad_key(view: &View, start: &[u8]) -> Result<Option<Vec<u8>>> {
    let is_clear_until = |end: &[u8]| {
        is_readable(view.scan(start..end.max(start), false, &mut |_, _| ControlFlow::Continue(())))
    };
    let mut key = Vec::new();
    while key.len() < MAX_KEY_BYTES && is_clear_until(&[&key[..], &[0]].concat())? {
        let mut byte = 0;
        for bit in (0..8).rev().map(|place| 1_u8 << place) {
            if is_clear_until(&[&key[..], &[byte | bit]].concat())? {
                byte |= bit;
            }
        }
        key.push(byte);
    }
    Ok((start < &key[..] && &key[..] < ALL_KEYS.end).then_some(key))
}

fn is_readable(scanned: Result<()>) -> Result<bool> {
    match scanned {
        Err(Error::GroupDamaged(_)) => Ok(false),
        scanned => scanned.map(|()| true),
    }
}
