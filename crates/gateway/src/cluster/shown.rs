//! Keeps the snapshot reads of one running gateway from going backwards, whichever nodes answer them.
//!
//! A running node keeps its own answers in order. So the gateway remembers only when each group was last shown by any *other*
//! process, and asks for a state that has every slot which was chosen before then.
//!
//! A node only routes a read of several groups, so different processes often show the same replica. That keeps its answers in order
//! too. So the gateway also remembers the same by the replicas that have answered, and a read may keep to either limit.

use std::time::Duration;

use parking_lot::Mutex;
use quorate_call::Sight;
use quorate_protocol::{GroupId, Instant};
use quorate_route::{Holders, LagLimit, Showings};

/// Groups share so many records, which take about 4 MiB for each kind of source. A neighbour can only make a read ask for a newer state than it must.
const RECORDS: usize = 1 << u16::BITS;

/// The random number of a node's process.
type Process = u64;

/// What all of a gateway's threads have shown.
#[derive(Default)]
pub struct Shown {
    by_process: ShownBy<Process>,
    by_holders: ShownBy<Option<Holders>>,
}

impl Shown {
    /// The most that the answer of this process may lag, which is likely to ask these holders.
    pub fn limit(
        &self,
        sight: &Sight,
        (process, holders): (Process, Holders),
        now: Instant,
    ) -> Option<LagLimit> {
        let anywhere = self.by_process.max_lag(sight, process, now)?;
        // A replica's own answers go backwards only across a restart, after which it must have been level once.
        let theirs = self.by_holders.max_lag(sight, Some(holders), now).unwrap_or(Duration::MAX);
        Some(LagLimit { anywhere, at_holders: (holders, theirs) })
    }

    /// Notes the answer of this process to a read that was sent no earlier than it `began`.
    pub fn note(
        &self,
        sight: &Sight,
        (process, holders): (Process, Option<Holders>),
        began: Instant,
        now: Instant,
    ) {
        self.by_process.note(sight, process, began, now);
        self.by_holders.note(sight, holders, began, now);
    }
}

#[derive(Clone, Copy, Default)]
struct Record<Source> {
    showings: Showings<Source>,
    /// The source that has shown it last has shown this group with all that was shown before this time. So it does so by itself from now on.
    is_level: Option<(GroupId, Instant)>,
}

/// What has been shown by sources that each keep their own answers in order.
struct ShownBy<Source>(Mutex<State<Source>>);

struct State<Source> {
    records: Vec<Record<Source>>,
    /// The reads of all groups, and all reads.
    of_all: Showings<Source>,
    of_any: Showings<Source>,
}

fn place_of(group: GroupId) -> usize {
    u128::from_le_bytes(group.0) as usize % RECORDS
}

impl<Source: Copy + Default> Default for ShownBy<Source> {
    fn default() -> Self {
        let (of_all, of_any) = Default::default();
        ShownBy(Mutex::new(State { records: vec![Record::default(); RECORDS], of_all, of_any }))
    }
}

impl<Source: Copy + PartialEq> ShownBy<Source> {
    /// The most that the answer of this source may lag.
    fn max_lag(&self, sight: &Sight, source: Source, now: Instant) -> Option<Duration> {
        let state = self.0.lock();
        let of_group = |&group: &GroupId| {
            let Record { showings, is_level } = state.records[place_of(group)];
            let shown = showings.last_without(source).max(state.of_all.last_without(source));
            let has_it =
                showings.last.0 == source && is_level.is_some_and(|it| it.0 == group && it.1 > shown);
            (!has_it).then_some(shown)
        };
        let shown = match sight {
            Sight::One(group) => of_group(group),
            Sight::Some(groups) => groups.iter().filter_map(of_group).max(),
            Sight::All => Some(state.of_any.last_without(source)),
        };
        // The replica's clock may be slower.
        shown.filter(|&at| at != Instant::default()).map(|at| now.since(at) * 9 / 10)
    }

    fn note(&self, sight: &Sight, source: Source, began: Instant, now: Instant) {
        let state = &mut *self.0.lock();
        // Another thread may have read the clock later, and taken the lock sooner.
        let now = now.max(state.of_any.last.1);
        state.of_any.note(source, now);
        let mut note = |group, level: Option<_>| {
            let Record { showings, is_level } = &mut state.records[place_of(group)];
            *is_level = level.or(is_level.filter(|_| showings.last.0 == source));
            showings.note(source, now);
        };
        match sight {
            &Sight::One(group) => note(group, Some((group, began))),
            Sight::Some(groups) => groups.iter().for_each(|&group| note(group, None)),
            Sight::All => state.of_all.note(source, now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId([1; 16]);

    /// The seconds that processes 1 and 2 may lag, 100 s after the first of these reads. They are 10 s apart.
    fn lags_after(reads: &[(&Sight, Process)], sight: &Sight) -> [Option<u64>; 2] {
        let (shown, at) = (ShownBy::default(), |seconds| Instant(1) + Duration::from_secs(seconds));
        for (&(sight, process), place) in reads.iter().zip(0..) {
            shown.note(sight, process, at(10 * place), at(10 * place));
        }
        [1, 2].map(|process| shown.max_lag(sight, process, at(100)).map(|lag| lag.as_secs()))
    }

    /// Bug 3056.
    #[test]
    fn a_read_has_all_that_another_process_has_shown_of_its_groups() {
        let sights = [Sight::One(GROUP), Sight::Some(vec![GroupId([2; 16]), GROUP]), Sight::All];
        for (earlier, later) in sights.iter().flat_map(|it| sights.iter().map(move |other| (it, other))) {
            assert_eq!(lags_after(&[(earlier, 1)], later), [None, Some(90)]);
            assert_eq!(lags_after(&[(earlier, 1), (earlier, 2), (earlier, 2)], later)[0], Some(72));
        }
        assert_eq!(lags_after(&[(&sights[1], 1)], &Sight::One(GroupId([3; 16]))), [None; 2]);
    }

    #[test]
    fn only_a_read_that_has_surely_shown_the_group_frees_its_process() {
        let (one, some) = (&Sight::One(GROUP), &Sight::Some(vec![GROUP]));
        let neighbour = &Sight::One(GroupId(0x0101_u128.to_le_bytes()));
        for (second, lag) in [(one, None), (some, Some(90)), (neighbour, Some(90)), (&Sight::All, Some(90))] {
            assert_eq!(lags_after(&[(one, 1), (second, 2)], one)[1], lag);
        }
        assert_eq!(lags_after(&[(one, 2), (&Sight::All, 1)], one)[1], Some(81));
    }
}
