//! Taking back the mark of a group that can be read again.
//!
//! A disk may fail its reads for a while and then give back every byte, and the group's other copies may be gone.
//! So each marked group is read again from time to time. If all that is beneath its mark can be read, the entries
//! that it has passed over since are executed there, and the mark goes.
//!
//! None of this is logged. A crash brings the mark back, and the replay passes over the later entries too. So the
//! group's entries are spared until the next checkpoint, as if it were still damaged.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quorate_protocol::GroupId;

use super::rescue;
use crate::group::apply;
use crate::group::lock::GroupLock;
use crate::group::write::GroupWrite;
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::vote_log::record::SkipPointers;
use crate::{Error, Reach, Result};

/// The pause before a group is read again doubles from the one to the other.
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(30);
/// After this long, an attempt lets the scrubber do other work. What it has executed stays.
const MAX_TURN: Duration = Duration::from_secs(1);

/// When each group whose mark is not final is read next, and how long the pause before that was.
#[derive(Default)]
pub(super) struct Mender {
    attempts: BTreeMap<GroupId, (Instant, Duration)>,
}

impl Mender {
    /// Tries the groups that are due, except those that `must_wait`. Returns how long it is until the next one is.
    pub fn work(&mut self, parts: &Parts, must_wait: impl Fn(GroupId) -> bool) -> Result<Duration> {
        let (began, before) = (Instant::now(), std::mem::take(&mut self.attempts));
        let attempt = |group| (group, before.get(&group).copied().unwrap_or((began + MIN_PAUSE, MIN_PAUSE)));
        for memory in parts.memories() {
            let open = memory.metadata.damaged.iter().filter(|(_, damage)| !damage.is_final);
            self.attempts.extend(open.map(|(&group, _)| attempt(group)));
        }
        let due = self.attempts.iter_mut().filter(|(_, (due, _))| *due <= began);
        let mut due = Vec::from_iter(due);
        due.sort_unstable_by_key(|(_, (due, _))| *due);
        for (&group, (due, pause)) in due.into_iter().take_while(|_| began.elapsed() < MAX_TURN) {
            *pause = match must_wait(group) {
                true => MIN_PAUSE,
                false => match mend(parts, group) {
                    Ok(()) => MIN_PAUSE,
                    Err(Error::GroupDamaged(_) | Error::Refused(_) | Error::Io(_)) => {
                        MAX_PAUSE.min(2 * *pause)
                    }
                    Err(other) => return Err(other),
                },
            };
            *due = Instant::now() + *pause;
        }
        let next = self.attempts.values().map(|(due, _)| due.saturating_duration_since(Instant::now())).min();
        Ok(next.unwrap_or(Duration::MAX))
    }
}

/// Takes back a group's mark, or gets nearer to that.
fn mend(parts: &Parts, group: GroupId) -> Result<()> {
    let beneath = parts.memory_of(group).capture_beneath_mark(group);
    beneath.into_view(Reach::Sweep)?.check_whole()?;
    rescue::secure(parts, group)?;
    let began = Instant::now();
    // Executing entries is far quicker than choosing them, so this gains on the group's writers.
    while began.elapsed() < MAX_TURN && parts.usage.has_room(Class::Heavy) && !take_step(parts, group)? {}
    Ok(())
}

/// Executes one entry that the group has passed over, or else takes back its mark. Returns whether that was all.
fn take_step(parts: &Parts, group: GroupId) -> Result<bool> {
    let (lock, _, (damage, beneath, catalog)) =
        GroupLock::acquire(parts, group, Reach::Sweep, true, |memory| {
            let damage = memory.metadata.damaged.get(&group).copied();
            Ok((damage, memory.capture_beneath_mark(group), memory.catalog.clone()))
        })?;
    let Some(marked) = damage.filter(|damage| !damage.is_final).map(|damage| damage.state) else {
        return Ok(true);
    };
    let view = beneath.into_view(Reach::Sweep)?;
    let mut record = view.record().clone();
    let lacks = |what: &str| Error::GroupDamaged(format!("it lacks {what}"));
    // A transfer stages its pages in the generation that the mark calls the spare one.
    if record.state.generation != marked.generation || record.state.head.applied > marked.head.applied {
        return Err(lacks("the rows that it had when it was marked"));
    }
    if record.state.head != marked.head {
        let entry = parts.history(group, marked).entry(record.state.head.applied.next());
        let entry = entry.ok_or_else(|| lacks("an entry that it has passed over"))?;
        return apply::make_up_for(lock, &view, &catalog, entry).map(|()| false);
    }
    if record.state.pointers == SkipPointers::default() {
        (record.state.pointers, record.state.last_entry) = (marked.pointers, marked.last_entry);
    }
    // The protocol may forget what was confirmed of this copy, and clients may have read up to there.
    record.state.replaced = marked.replaced;
    let write = GroupWrite { record: Some(record), ..GroupWrite::default() };
    lock.commit(write, (Class::Ordinary, Duration::ZERO), false, |memory, _| {
        parts.mended.lock().insert(group, memory.cuts);
    })?;
    tracing::warn!(%group, "this node's copy of a group can be read again, and no longer counts as damaged");
    parts.indexer.want(parts, group, None);
    Ok(true)
}
