//! When a group has work to do although nobody writes it: entities expire, and remembered deletions have had their time.
//!
//! Each store keeps its groups in a **due list** for each of those, by the second at which they are to be looked at. An entry is only
//! a hint. Whoever follows it reads the group, and then enters it for its next time. Times are rounded up to a *step*, at a phase that
//! follows from the group's id. So a group's work is done in few commits, and the groups' work is spread evenly.

mod expiry;

use std::time::Duration;

pub(crate) use expiry::expiry_row;
pub use expiry::{Expired, Policies, Policy, is_for_expiry};
use quorate_protocol::GroupId;

use crate::head::{Head, HeadVersion};
use crate::write::{OUTCOMES_LAST, erased_at, forgettable_from, oldest_deletion};
use crate::{Rows, layout};

const SECOND: u64 = 1_000_000;
/// A group's deletions are tidied at most once in this many seconds, which are about six days.
const TIDY_STEP: Step = Step(19);
/// An erased group's outcomes are forgotten at most once in about a minute.
const OUTCOME_STEP: Step = Step(6);
/// A group that is still written this long after its erasure has had its earlier outcomes forgotten by those writes.
const IN_USE_AGAIN_AFTER: u64 = 86_400 * SECOND;
/// A region leaves a group's work to the one before it for no less and no longer than these many seconds.
const STAGGER: [u64; 2] = [2, 600];

/// One of the due lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum List {
    /// Groups whose entities expire. Its seconds are times.
    Expiry,
    /// Groups that remember deletions. Its seconds are those of versions.
    Deletions,
}

/// What a look at a due group has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It has no work, until it is written.
    Nothing,
    /// It is to be looked at again at this second.
    Later(u64),
    /// It has work now.
    Work,
}

/// Who looks at a group, and when.
#[derive(Clone, Copy)]
pub struct Look {
    /// The group.
    pub group: GroupId,
    /// The time or the stamp, as the list has it, in microseconds.
    pub now: u64,
    /// How many regions come before this one in doing the group's work.
    pub rank: u64,
}

/// So many seconds, as a power of two.
#[derive(Clone, Copy)]
struct Step(u8);

impl Step {
    /// The longest that leaves a fifth of `within` for doing the work.
    fn within(within: Duration) -> Step {
        Step((within.as_secs() / 5 * 4).max(1).ilog2().min(31) as u8)
    }

    /// The group's first second that is not before this time.
    fn round_up(self, micros: u64, group: GroupId) -> u64 {
        let (second, phase) = (micros.div_ceil(SECOND), u128::from_be_bytes(group.0) as u64);
        second + (phase.wrapping_sub(second) & ((1 << self.0) - 1))
    }
}

impl Look {
    /// The finding for work that the first region takes up at this second.
    fn at(self, second: u64, step: Step) -> Finding {
        let own = second + self.rank * ((1 << step.0) / 32).clamp(STAGGER[0], STAGGER[1]);
        if own <= self.now / SECOND { Finding::Work } else { Finding::Later(own) }
    }

    /// Whether the group needs a [`Commit::tidy`](crate::Commit::tidy).
    pub fn for_deletions<R: Rows>(self, rows: &R) -> Result<Finding, R::Error> {
        let due = oldest_deletion(rows)?.map(|it| TIDY_STEP.round_up(forgettable_from(it), self.group));
        Ok(due.map_or(Finding::Nothing, |second| self.at(second, TIDY_STEP)))
    }

    /// The same for the outcomes of an erased group, whose errors may name keys. Only a commit forgets those, and nobody else may ever
    /// write the group. They go by the cluster's `running` time.
    pub fn for_outcomes<R: Rows>(self, rows: &R, running: u64) -> Result<Finding, R::Error> {
        let erased = erased_at(rows)?;
        let head = if erased > 0 { Head::load(rows)? } else { None };
        let Some((from, head)) = head.and_then(|head| Some((head.dedup.expires_from()?, head))) else {
            return Ok(Finding::Nothing);
        };
        if from > running && head.version > erased.saturating_add(IN_USE_AGAIN_AFTER) {
            return Ok(Finding::Nothing);
        }
        let due = self.now.saturating_add(from).saturating_sub(running);
        Ok(self.at(
            if from > running { OUTCOME_STEP.round_up(due, self.group) } else { due / SECOND },
            OUTCOME_STEP,
        ))
    }
}

impl Finding {
    /// The more urgent of two.
    #[must_use]
    pub fn or(self, other: Finding) -> Finding {
        match (self, other) {
            (Finding::Later(one), Finding::Later(other)) => Finding::Later(one.min(other)),
            (Finding::Work, _) | (_, Finding::Nothing) => self,
            _ => other,
        }
    }
}

/// The second for which a group is entered in [`List::Deletions`] when it is erased, by the value of its head's row if that is at hand.
pub fn entry_for_erasure(group: GroupId, head: Option<impl AsRef<[u8]>>) -> u64 {
    let head = head.and_then(|head| HeadVersion::decode(head.as_ref()).ok());
    head.map_or(0, |it| OUTCOME_STEP.round_up(it.version.saturating_add(OUTCOMES_LAST), group))
}

/// The entry that a group needs once the row with this key has been put. `head` gives the value of its head's row, if that is at hand.
#[inline]
pub fn entry_for<H: AsRef<[u8]>>(
    group: GroupId,
    key: &[u8],
    head: impl FnOnce() -> Option<H>,
) -> Option<(List, u64)> {
    match key {
        layout::DELETIONS => {
            let version = head().and_then(|head| HeadVersion::decode(head.as_ref()).ok());
            let second = version.map(|it| TIDY_STEP.round_up(forgettable_from(it.version), group));
            Some((List::Deletions, second.unwrap_or(0)))
        }
        [layout::INDEX, ..] => {
            let (step, time, _) = expiry::split_row(key)?;
            Some((List::Expiry, step.round_up(time, group)))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_rounded_up_by_less_than_four_fifths_of_its_allowance() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let (group, time) = (GroupId(random.u128(..).to_be_bytes()), random.u64(..1 << 52));
            let within = random.u64(10..1 << 25);
            let step = Step::within(Duration::from_secs(within));
            let rounded = step.round_up(time, group) * SECOND;
            assert!((time..time + within * SECOND / 5 * 4).contains(&rounded));
            assert_eq!(step.round_up(rounded, group) * SECOND, rounded);
        }
    }
}
