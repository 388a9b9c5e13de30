//! Finds the deleted data that groups still have in live rows, where no compaction would drop it.
//!
//! Such **leftovers** are the [undo rows](undo) of a group that is no longer written, and the rows of a dropped index. Whoever leaves
//! them asks for their deletion, but a full queue or a restart forgets that, and undo rows need a confirmation that nobody may ask for.
//! So they are found from what is stored: each checkpoint names the records that it has written with undo rows, and a *round* goes
//! through all records after each start, and then twice in each `erase_within_s`. A suspect stays one until it is seen to be clean.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_entity::{HEAD_ROW, Rows, has_dropped_index};
use quorate_protocol::{Confirmed, GroupId};
use quorate_turn::chores;

use super::{Maintenance, ROUND, Rest};
use crate::engine::layout::{self, Family};
use crate::group::record::GroupRecord;
use crate::group::{scan, undo};
use crate::parts::Parts;
use crate::{Error, Reach, Result, Store, View};

/// Further suspects are left to another round, which pauses while there are half as many.
const MAX_SUSPECTS: usize = 1 << 16;
const RECORDS_PER_STEP: usize = 1024;
const SUSPECTS_PER_STEP: usize = 128;
/// The work rests for so many times as long as it has taken.
const REST_FACTOR: u32 = 9;
/// A round begins no sooner than this after the start or after the last, unless erasure must be quicker.
const LEAST_PAUSE: Duration = Duration::from_secs(60);
/// `quorate status` reports leftovers of this age, since erasure has no more time to spare.
const LATE_AFTER: Duration = Duration::from_secs(600);

/// The groups that may have leftovers.
#[derive(Default)]
pub struct Suspects(Mutex<SuspectList>);

#[derive(Default)]
struct SuspectList {
    since: BTreeMap<GroupId, Instant>,
    /// One has been left out since the last round began.
    is_incomplete: bool,
    /// Those whose undo rows wait for a confirmation.
    unconfirmed: BTreeSet<GroupId>,
}

impl Suspects {
    pub fn add(&self, group: GroupId) {
        let mut list = self.0.lock();
        if list.since.len() < MAX_SUSPECTS {
            list.since.entry(group).or_insert_with(Instant::now);
        } else {
            list.is_incomplete |= !list.since.contains_key(&group);
        }
    }
}

/// How far the maintenance thread has come.
pub struct Search {
    /// The next record of the round, if one is under way.
    next: Option<GroupId>,
    /// When the store was opened or the last round ended, and whether any has.
    rests_since: Instant,
    has_ended: bool,
    /// The suspects that have yet to be looked at in this turn, and when that began.
    turn: Vec<GroupId>,
    turn_began: Instant,
}

impl Search {
    pub fn new() -> Search {
        let now = Instant::now();
        Search { next: None, rests_since: now, has_ended: false, turn: Vec::new(), turn_began: now }
    }

    /// Reads some records, if a round is due. Returns whether it has.
    fn go_round(&mut self, parts: &Parts, within: Duration) -> Result<bool> {
        let mut list = parts.suspects.0.lock();
        let is_needed = !self.has_ended || list.is_incomplete;
        let pause = if is_needed { LEAST_PAUSE.min(within / 4) } else { within / 2 };
        if self.next.is_none() && self.rests_since.elapsed() >= pause {
            (self.next, list.is_incomplete) = (Some(GroupId::default()), false);
        }
        let Some(first) = self.next.filter(|_| list.since.len() < MAX_SUSPECTS / 2) else { return Ok(false) };
        drop(list);
        self.next = read_records(parts, first)?;
        if self.next.is_none() {
            (self.rests_since, self.has_ended) = (Instant::now(), true);
        }
        Ok(true)
    }

    /// Looks at some suspects, if their turn has come. Returns whether it has.
    fn follow_suspects(&mut self, parts: &Parts, within: Duration) -> Result<bool> {
        if self.turn.is_empty() && self.turn_began.elapsed() >= ROUND {
            let list = parts.suspects.0.lock();
            (self.turn, self.turn_began) = (list.since.keys().copied().collect(), Instant::now());
            let limit = LATE_AFTER.min(within.max(LEAST_PAUSE));
            let oldest = list.since.iter().min_by_key(|it| it.1).filter(|it| it.1.elapsed() > limit);
            let late = oldest.map(|(group, since)| {
                format!("group {group} has kept deleted data for {} s", since.elapsed().as_secs())
            });
            drop(list);
            chores::note("erasing what commits have left behind", late.map_or(Ok(()), Err));
        }
        let groups = self.turn.split_off(self.turn.len().saturating_sub(SUSPECTS_PER_STEP));
        for &group in &groups {
            // A checkpoint may name it anew during the look.
            let since = parts.suspects.0.lock().since.remove(&group);
            let is_left = match look_at(parts, group) {
                // The state that replaces a damaged one passes through a checkpoint.
                Err(Error::GroupDamaged(_)) => Ok(false),
                is_left => is_left,
            };
            let mut list = parts.suspects.0.lock();
            match since.filter(|_| is_left != Ok(false)) {
                Some(since) => _ = list.since.insert(group, since),
                None => _ = list.unconfirmed.remove(&group),
            }
            is_left?;
        }
        Ok(!groups.is_empty())
    }
}

/// Names the suspects among some records of the last checkpoint. Returns where to go on.
fn read_records(parts: &Parts, first: GroupId) -> Result<Option<GroupId>> {
    let (tables, mut last, mut count) = (parts.memory_of(first).tables.clone(), first, 0);
    let span = layout::group_span(first, layout::LAST_GROUP);
    let read = tables.within(Reach::Sweep).scan(Family::Records, span, false, &mut |key, value| {
        (last, count) = (GroupId(layout::field(key, 0)?), count + 1);
        if GroupRecord::decode(Bytes::copy_from_slice(value)).is_ok_and(|it| may_have_leftovers(&it)) {
            parts.suspects.add(last);
        }
        Ok(if count < RECORDS_PER_STEP { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    });
    match read {
        // The groups of a bad block are passed one at a time.
        Err(Error::GroupDamaged(_)) => {
            let mut next = None;
            scan::scan(parts, last, layout::LAST_GROUP, &mut |group, _, _| {
                next = Some(group).filter(|&group| group > last);
                if next.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            Ok(next)
        }
        read => read.map(|()| (count == RECORDS_PER_STEP).then_some(last)),
    }
}

fn may_have_leftovers(record: &GroupRecord) -> bool {
    let has_dropped = |head| has_dropped_index(head).unwrap_or(false);
    undo::may_have_steps(record)
        || record.peek(HEAD_ROW).map_or_else(|| record.may_overflow(HEAD_ROW), has_dropped)
}

/// Asks for whatever a group's leftovers need. Returns whether it has any.
fn look_at(parts: &Parts, group: GroupId) -> Result<bool> {
    let view = View::new(parts, group, Reach::Sweep)?;
    let is_clearing = view.get(HEAD_ROW)?.map_or(Ok(false), |head| has_dropped_index(&head))?;
    if is_clearing {
        parts.indexer.want(parts, group, None);
    }
    // A busy group always has some steps. The next checkpoint names it again.
    if parts.memory_of(group).changed_record(group).is_some() || !undo::has_steps(&view)? {
        return Ok(is_clearing);
    }
    if crate::store::is_confirmed(parts, &view)? {
        let confirmed = Confirmed { slot: view.head().applied, digest: view.record().state.digest };
        parts.indexer.want_cleared(parts, group, confirmed);
    } else {
        parts.suspects.0.lock().unconfirmed.insert(group);
    }
    Ok(true)
}

impl Maintenance {
    pub(super) fn find_leftovers(&mut self) -> Result<Rest> {
        let (parts, began) = (&*self.parts, Instant::now());
        let within = *parts.erase_within.lock();
        if self.search.follow_suspects(parts, within)? | self.search.go_round(parts, within)? {
            return Ok(Rest::exactly(REST_FACTOR * began.elapsed()));
        }
        let is_idle = parts.suspects.0.lock().since.is_empty();
        Ok(if is_idle { Rest::until_woken(ROUND) } else { Rest::exactly(ROUND) })
    }
}

impl Store {
    /// Takes the groups that keep deleted data until their states are confirmed, although nobody writes them. The caller asks for those
    /// confirmations. A group is named again for as long as it lacks its own. It never waits for the disk.
    pub fn take_unconfirmed_groups(&self) -> BTreeSet<GroupId> {
        std::mem::take(&mut self.parts.suspects.0.lock().unconfirmed)
    }
}
