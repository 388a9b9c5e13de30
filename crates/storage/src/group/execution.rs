//! Executing entries on some rows. Nothing is changed: [`apply`](super::apply) installs the result, at once or after a [forecast](super::forecast).

use std::borrow::Cow;

use quorate_entity::{Applied, Catalog, Rows, Window};
use quorate_protocol::{Digest, Effort, Entry, GroupId, Head};
use smallvec::SmallVec;

use crate::engine::layout::{self, State};
use crate::{Error, Result};

/// Only the hottest groups of a node need a window kept, and each may take megabytes.
const MAX_WINDOWS: usize = 8;

/// What some entries do to a group.
pub struct Execution {
    pub applied: Applied,
    /// The digest and the log's digest before each of the entries that have been executed.
    pub digests_before: SmallVec<[(Digest, u64); 1]>,
    /// The state after them, but for its pointers into the log.
    pub after: State,
}

impl Execution {
    /// Executes as many of the entries that follow `before` as the effort allows.
    pub fn of(
        entries: &[Entry],
        (rows, before): (&impl Rows<Error = Error>, State),
        catalog: &Catalog,
        effort: Effort,
        window: &mut Window,
    ) -> Result<Execution> {
        let applied = execute_admitted(before.head, entries, |entries| {
            quorate_entity::apply(rows, catalog, before.head.applied.next(), entries, effort, window)
        })?;
        Ok(Execution::following(before, entries, applied))
    }

    /// A damaged group's entries are logged and move its head like any others, but they change no row and decide nothing.
    pub fn passing_over(entries: &[Entry], before: State) -> Execution {
        let outcomes = vec![None; entries.iter().map(|entry| entry.txns.len()).sum()];
        let applied = Applied { effects: vec![0; entries.len()], outcomes, ..Applied::default() };
        Execution::following(before, entries, applied)
    }

    fn following(mut state: State, entries: &[Entry], applied: Applied) -> Execution {
        let mut digests_before = SmallVec::new();
        for (entry, &effects) in entries.iter().zip(&applied.effects) {
            digests_before.push((state.digest, state.log_digest));
            follow(&mut state, entry, effects);
        }
        Execution { applied, digests_before, after: state }
    }

    /// How many entries have been executed.
    pub fn count(&self) -> usize {
        self.digests_before.len()
    }
}

/// The format of a transaction among these that only a later release can execute.
pub fn later_format(entries: &[Entry]) -> Option<u8> {
    entries.iter().flat_map(|it| it.txns.iter()).find_map(quorate_entity::later_format)
}

/// Moves the head and the digests past an entry that has had these effects.
pub(crate) fn follow(state: &mut State, entry: &Entry, effects: u64) {
    state.head = state.head.after(entry);
    state.log_digest = layout::chain_entry(state.log_digest, entry);
    let words = [state.digest.0, state.log_digest.to_le_bytes(), effects.to_le_bytes()];
    state.digest = Digest(layout::chain(0, words.as_flattened()).to_le_bytes());
}

/// Executes the entries that follow `head`. One that is not [admitted](Head::admits) is executed as if it were empty,
/// and its transactions are postponed.
pub(crate) fn execute_admitted(
    mut head: Head,
    entries: &[Entry],
    execute: impl FnOnce(&[Entry]) -> Result<Applied>,
) -> Result<Applied> {
    let mut admitted = Cow::Borrowed(entries);
    for (index, entry) in entries.iter().enumerate() {
        if !head.admits(entry) {
            admitted.to_mut()[index] = Entry::default();
        }
        head = head.after(entry);
    }
    let mut applied = execute(&admitted)?;
    if let Cow::Owned(admitted) = admitted {
        let mut decided = std::mem::take(&mut applied.outcomes).into_iter();
        for (entry, executed) in entries.iter().zip(&admitted).take(applied.effects.len()) {
            let outcomes = decided.by_ref().take(executed.txns.len()).chain(std::iter::repeat(None));
            applied.outcomes.extend(outcomes.take(entry.txns.len()));
        }
    }
    Ok(applied)
}

/// The windows of recent changes that executions have left in one partition, the most recently used last. Each
/// comes with the digest of the state that it is for, which may be one that has only been forecast.
pub struct Windows {
    kept: Vec<(GroupId, Digest, Window)>,
    capacity: usize,
}

impl Windows {
    /// For one of so many partitions.
    pub fn new(partitions: u16) -> Windows {
        Windows { kept: Vec::new(), capacity: (MAX_WINDOWS / usize::from(partitions)).max(2) }
    }

    /// The window for an execution that begins at this digest. A group that has one is hot, and a thread that
    /// may not block leaves it to others: an attempt that fails loses the window, which is costly to build again.
    pub fn take(&mut self, group: GroupId, digest: Digest, may_block: bool) -> Result<Window> {
        match self.kept.iter().position(|it| (it.0, it.1) == (group, digest)) {
            Some(_) if !may_block => Err(Error::WouldBlock),
            Some(place) => Ok(self.kept.remove(place).2),
            None => Ok(Window::default()),
        }
    }

    /// Returns the window that had to make room, which the caller frees outside the partition's lock.
    pub fn keep(&mut self, group: GroupId, digest: Digest, window: Window) -> Option<Window> {
        self.kept.push((group, digest, window));
        let own = self.kept.iter().position(|it| it.0 == group).filter(|place| place + 1 < self.kept.len());
        own.or((self.kept.len() > self.capacity).then_some(0)).map(|place| self.kept.remove(place).2)
    }

    /// Drops the windows of groups whose state is replaced or deleted.
    pub fn forget(&mut self, is_gone: impl Fn(&GroupId) -> bool) {
        self.kept.retain(|(group, ..)| !is_gone(group));
    }
}
