//! Keeps a client library's own copy of a commit without an id from applying a second time.
//!
//! A library sends such an *echo* when its gateway has crashed, its connection has broken, or it has had no answer in time.
//! An echo looks just like a second write that the program means.
//! So it can be neither applied nor given the first one's result, and is told that it is in doubt.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_protocol::Instant;
use serde::{Deserialize, Serialize};

use crate::{CommitList, list};

/// A commit that arrived this long before a gap may have been unanswered then. No call lasts for over a minute.
const IN_PROGRESS: Duration = Duration::from_secs(65);
/// The shortest pauses of the gateway that cause echoes. The first is for Java, whose time-out may end 3 s after its answer
/// was due. The second is for the other libraries, which wait for 20 s before they take a connection for broken.
const PAUSES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(15)];
const PULSE_EVERY: Duration = Duration::from_secs(1);
const PULSE_KEY: [u8; 16] = *b"quorate pulse v1";
const GAPS_KEY: [u8; 16] = *b"quorate gaps  v1";
/// Beyond this many gaps of one kind, two count as one.
const MAX_GAPS: usize = 16;

/// A time in which no answer left the gateway, by the boot clock.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Gap {
    from: Instant,
    until: Instant,
}

/// When a commit with some content was last sent, or given up by its client.
#[derive(Serialize, Deserialize)]
struct Record {
    at: Instant,
    is_given_up: bool,
}

/// A record, and the time after which its client sends no echo, if that is known. Lists of version 12 lack the time.
type Listing = (Record, Option<Instant>);

/// Lists of version 13 have this in the place of that time, in records that only version 12 was to take for given up.
const ONLY_FOR_VERSION_12: Option<Instant> = Some(Instant(0));

fn read(list: &dyn CommitList, content: [u8; 16]) -> Result<Option<Listing>, String> {
    list::read(list, content).or_else(|_| Ok(list::read(list, content)?.map(|record| (record, None))))
}

fn span_of(gaps: &[Gap]) -> Option<Gap> {
    Some(Gap { from: gaps.first()?.from, until: gaps.last()?.until })
}

/// When the gateway has last run, and its latest gaps. A copy is in the commit list, for the next process.
#[derive(Serialize, Deserialize)]
pub struct Echoes {
    seen: Instant,
    /// For each of [`PAUSES`], the span of the gaps that can still cause echoes.
    gaps: [Option<Gap>; 2],
    has_stopped_in_order: bool,
    /// Those gaps one by one, oldest first. Each `until` is put off by the length of the later gaps, in which no echo could arrive.
    /// They have a record of their own, since earlier releases do not know them.
    #[serde(skip)]
    parts: [Vec<Gap>; 2],
    #[serde(skip)]
    stored: Option<Instant>,
    /// The commits that have been given up, until the list has taken that.
    #[serde(skip)]
    unlisted: BTreeMap<[u8; 16], Listing>,
}

impl Echoes {
    /// Echoes arrive within this time of their client's hanging up, or before the gateway has run for so long after a gap.
    pub const LASTS: Duration = Duration::from_secs(120);
    /// A commit whose answer has not been read must be [listed again](Echoes::renew) this often.
    pub const RENEW_EVERY: Duration = Duration::from_secs(45);

    /// For a process that takes over the list `now`.
    pub fn inherit(list: &dyn CommitList, now: Instant) -> Echoes {
        let blank = |seen, has_stopped_in_order| Echoes {
            seen,
            gaps: [None; 2],
            has_stopped_in_order,
            parts: Default::default(),
            stored: None,
            unlisted: BTreeMap::new(),
        };
        let mut echoes = match list::read(list, PULSE_KEY) {
            Ok(Some(echoes)) => echoes,
            // Anything that the list holds may be from the last process's last minute.
            Ok(None) | Err(_) => blank(Instant(0), false),
        };
        let parts: [Vec<Gap>; 2] = list::read(list, GAPS_KEY).ok().flatten().unwrap_or_default();
        for ((own, parts), span) in echoes.parts.iter_mut().zip(parts).zip(echoes.gaps) {
            *own = if span_of(&parts) == span { parts } else { Vec::from_iter(span) };
        }
        if !echoes.has_stopped_in_order {
            (0..PAUSES.len()).for_each(|kind| echoes.add_gap(kind, now));
        }
        Echoes { gaps: echoes.gaps, parts: echoes.parts, ..blank(now, false) }
    }

    fn add_gap(&mut self, kind: usize, until: Instant) {
        self.drop_old_gaps(kind);
        let (parts, length) = (&mut self.parts[kind], until.since(self.seen));
        parts.iter_mut().for_each(|gap| gap.until = gap.until + length);
        parts.push(Gap { from: self.seen, until });
        // The oldest is never prolonged, and the others stay evenly spread.
        let distance = |&place: &usize| parts[place].until.since(parts[place - 2].until);
        if let Some(place) = (2..parts.len()).min_by_key(distance).filter(|_| parts.len() > MAX_GAPS) {
            parts[place - 1].until = parts.remove(place).until;
        }
        self.gaps[kind] = span_of(parts);
    }

    fn drop_old_gaps(&mut self, kind: usize) {
        self.parts[kind].retain(|gap| self.seen < gap.until + Echoes::LASTS);
        self.gaps[kind] = span_of(&self.parts[kind]);
    }

    /// Notes that the gateway runs. Call it several times a second.
    pub fn tick(&mut self, list: &mut dyn CommitList, now: Instant) -> Result<(), String> {
        for (kind, pause) in PAUSES.into_iter().enumerate() {
            if now.since(self.seen) >= pause {
                self.add_gap(kind, now);
            }
        }
        self.seen = now;
        (0..PAUSES.len()).for_each(|kind| self.drop_old_gaps(kind));
        let gaps = self.gaps.into_iter().flatten();
        list.keep_from(gaps.map(|gap| gap.from - IN_PROGRESS).fold(now - Echoes::LASTS, Instant::min));
        while let Some(given_up) = self.unlisted.first_entry() {
            list::write(list, *given_up.key(), 0, given_up.get())?;
            given_up.remove();
        }
        if self.stored.is_none_or(|stored| now.since(stored) >= PULSE_EVERY) {
            if self.gaps != [None; 2] {
                list::write(list, GAPS_KEY, 0, &self.parts)?;
            }
            list::write(list, PULSE_KEY, 0, self)?;
            self.stored = Some(now);
        }
        Ok(())
    }

    /// Notes that every commit has had its answer or is [expected](Echoes::expect), so that the next process expects no others.
    pub fn stop_in_order(&mut self, list: &mut dyn CommitList, now: Instant) -> Result<(), String> {
        (self.has_stopped_in_order, self.stored) = (true, None);
        self.tick(list, now)
    }

    /// Lists a commit that has this `content`, before it is sent. Returns false instead if it may be an echo. A library that
    /// `resends_when_late` echoes after its time-out, and not only after a broken connection.
    pub fn admit(
        &mut self,
        list: &mut dyn CommitList,
        content: [u8; 16],
        resends_when_late: bool,
        now: Instant,
    ) -> Result<bool, String> {
        if std::mem::take(&mut self.has_stopped_in_order) {
            self.stored = None;
        }
        let ticked = self.tick(list, now);
        if self.is_expected(list, content, resends_when_late) {
            return Ok(false);
        }
        ticked?;
        list::write(list, content, 0, &Record { at: now, is_given_up: false }).map(|()| true)
    }

    /// Whether a commit that has this `content` may be an echo, as of the last [tick](Echoes::tick).
    pub fn is_expected(&self, list: &dyn CommitList, content: [u8; 16], resends_when_late: bool) -> bool {
        let gap = self.gaps[usize::from(!resends_when_late)];
        let may_echo = |(Record { at, is_given_up }, end): Listing| {
            let is_before_the_gap = gap.is_some_and(|gap| (gap.from - IN_PROGRESS..gap.until).contains(&at));
            if end == ONLY_FOR_VERSION_12 {
                return is_before_the_gap;
            }
            (is_before_the_gap || (is_given_up && self.seen < at + Echoes::LASTS))
                && end.is_none_or(|end| self.seen < end)
        };
        self.unlisted.contains_key(&content)
            || read(list, content).map_or(true, |record| record.is_some_and(may_echo))
    }

    /// Notes that the answer to a commit with this `content` has still not been read.
    pub fn renew(&mut self, list: &mut dyn CommitList, content: [u8; 16], now: Instant) {
        // A record that stands for an echo must go on doing so.
        if self.admit(list, content, true, now) != Ok(true) {
            self.expect(list, content, None, now);
        }
    }

    /// Notes that the answers to all admitted commits with this `content` have been read, so that no gap causes an echo of them.
    pub fn acquit(&mut self, list: &mut dyn CommitList, content: [u8; 16], now: Instant) {
        let is_given_up = |(record, _): Listing| record.is_given_up;
        if !self.unlisted.contains_key(&content)
            && read(list, content).is_ok_and(|it| !it.is_some_and(is_given_up))
        {
            // If this fails, the commit merely stays under suspicion.
            _ = list::write(list, content, 0, &(Record { at: now, is_given_up: false }, Some(self.seen)));
        }
    }

    /// Notes that a library which sends echoes has not had the answer to a commit with this `content`. It may be known to
    /// send none after some `end`.
    pub fn expect(
        &mut self,
        list: &mut dyn CommitList,
        content: [u8; 16],
        end: Option<Instant>,
        now: Instant,
    ) {
        let earlier = match self.unlisted.get(&content) {
            Some(&(_, end)) => end,
            None if self.is_expected(list, content, true) => {
                read(list, content).ok().flatten().and_then(|it| it.1)
            }
            None => end,
        };
        let end = end.zip(earlier).map(|(end, earlier)| end.max(earlier));
        self.unlisted.insert(content, (Record { at: now, is_given_up: true }, end));
        // If the list fails, later ticks try again.
        _ = self.tick(list, now);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    type List = BTreeMap<[u8; 16], Vec<u8>>;

    impl CommitList for List {
        fn name(&self) -> [u8; 8] {
            [0; 8]
        }

        fn put(&mut self, key: [u8; 16], _: u64, value: &[u8]) -> Result<(), String> {
            self.insert(key, value.into());
            Ok(())
        }

        fn get(&self, key: [u8; 16]) -> Result<Option<Vec<u8>>, String> {
            Ok(BTreeMap::get(self, &key).cloned())
        }

        fn complete_from(&self) -> u64 {
            0
        }
    }

    /// Whether a commit is admitted for Go and for Java, if an equal one was sent before these events. Each has its seconds.
    fn admitted_after(events: &[(&str, u64)]) -> [bool; 2] {
        [false, true].map(|is_java| {
            let (list, mut now) = (&mut List::new(), Instant(1 << 40));
            let mut echoes = Echoes::inherit(list, now);
            assert_eq!(echoes.admit(list, [1; 16], is_java, now), Ok(true));
            for &(event, seconds) in events {
                let end = now + Duration::from_secs(seconds);
                match event {
                    "run" => {
                        (now.0..end.0).step_by(250_000).for_each(|at| echoes.tick(list, Instant(at)).unwrap())
                    }
                    "stop" => echoes.stop_in_order(list, now).unwrap(),
                    "hang up" if is_java => echoes.expect(list, [1; 16], None, now),
                    _ => {}
                }
                now = end;
                if matches!(event, "stop" | "crash") {
                    echoes = Echoes::inherit(list, now);
                }
            }
            assert_eq!(echoes.admit(list, [2; 16], is_java, now), Ok(true), "another commit is no echo");
            echoes.admit(list, [1; 16], is_java, now).unwrap()
        })
    }

    /// Bug 4560.
    #[test]
    fn a_copy_that_only_version_12_must_refuse_blocks_nobody_else() {
        let (list, now) = (&mut List::new(), Instant(1 << 40));
        let mut echoes = Echoes::inherit(list, now);
        echoes.tick(list, now).unwrap();
        list::write(list, [1; 16], 0, &(Record { at: now, is_given_up: true }, ONLY_FOR_VERSION_12)).unwrap();
        assert!(!echoes.is_expected(list, [1; 16], false));
        let after_a_crash = Echoes::inherit(list, now + Duration::from_secs(1));
        assert!(after_a_crash.is_expected(list, [1; 16], false));
    }

    /// Bug 4172.
    #[test]
    fn an_echo_is_expected_until_the_latest_end_of_the_calls_that_were_given_up() {
        let (list, at) = (&mut List::new(), |seconds| Instant(1 << 40) + Duration::from_secs(seconds));
        let mut echoes = Echoes::inherit(list, at(400));
        [405, 402].into_iter().for_each(|end| echoes.expect(list, [1; 16], Some(at(end)), at(400)));
        assert_eq!(
            [404, 405].map(|second| echoes.admit(list, [1; 16], false, at(second))),
            [Ok(false), Ok(true)]
        );
    }

    #[test]
    fn a_program_may_repeat_a_commit_unless_its_library_may_have() {
        let calm: [&[_]; 7] = [
            &[],
            &[("pause", 1)],
            &[("stop", 1)],
            &[("run", 200), ("crash", 1)],
            &[("crash", 1), ("run", 121)],
            &[("crash", 1), ("run", 100), ("crash", 1), ("run", 22)],
            &[("pause", 30), ("run", 100), ("pause", 30), ("run", 22)],
        ];
        calm.into_iter().for_each(|events| assert_eq!(admitted_after(events), [true; 2], "{events:?}"));
        let echoing: [&[_]; 5] = [
            &[("crash", 1)],
            &[("run", 59), ("crash", 900), ("run", 119)],
            &[("crash", 1), ("run", 100), ("crash", 900), ("run", 19)],
            &[("crash", 1), ("stop", 1)],
            &[("pause", 30)],
        ];
        echoing.into_iter().for_each(|events| assert_eq!(admitted_after(events), [false; 2], "{events:?}"));
        for event in [("pause", 3), ("hang up", 1)] {
            assert_eq!(admitted_after(&[event]), [true, false], "{event:?}");
        }
    }
}
