//! When the scrubber reads each file.
//!
//! A hash of a file's number gives it a fixed moment in every period of the wall clock. So each file is read within
//! a period of being written and once in every period after that, the work is spread evenly, and files may come
//! and go freely. All that a restart has to remember is the time up to which the work has been done.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

/// The files are listed this often in a period, within the limits below.
const STEPS_PER_PERIOD: u64 = 1024;
const MIN_STEP_MILLIS: u64 = 250;
const MAX_STEP_MILLIS: u64 = 600_000;

/// A part of a period. Its times are milliseconds of the wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Step {
    start: u64,
    pub end: u64,
    period: u64,
}

impl Step {
    /// The step that follows the work that was `done` by then. It is less than two periods behind, because one
    /// already covers every file. Only whole periods are left out, so that a slow scrubber passes over no file. It
    /// does not wait for a clock that has been set back.
    pub fn after(done: Option<u64>, now: u64, period: Duration) -> Step {
        let period =
            u64::try_from(period.as_millis()).unwrap_or(u64::MAX).clamp(MIN_STEP_MILLIS, u64::MAX / 4);
        let done = done.unwrap_or(now).min(now);
        let start = done + ((now - done) / period).saturating_sub(1) * period;
        Step {
            start,
            end: start + (period / STEPS_PER_PERIOD).clamp(MIN_STEP_MILLIS, MAX_STEP_MILLIS),
            period,
        }
    }

    /// The moment of the file with that number, if it falls within this step.
    pub fn moment_of(self, file: u64) -> Option<u64> {
        let phase = xxh3_64(&file.to_le_bytes()) % self.period;
        let moment = self.start + (phase + self.period - self.start % self.period) % self.period;
        (moment < self.end).then_some(moment)
    }

    /// Whether the clock has been set back to before this step.
    pub fn is_ahead_of(self, now: u64) -> bool {
        now < self.start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);
    const NOW: u64 = 1_800_000_000_123;

    #[test]
    fn a_period_reads_every_file_once_and_no_step_has_much_more_than_its_share() {
        let (mut reads, mut done) = (vec![0; 10_000], NOW);
        let end = NOW + WEEK.as_millis() as u64;
        while done < end {
            let step = Step::after(Some(done), done, WEEK);
            let due =
                Vec::from_iter((0..10_000).filter(|&file| step.moment_of(file).is_some_and(|at| at < end)));
            assert!(due.len() < 30, "{} files in one step", due.len());
            due.into_iter().for_each(|file| reads[file as usize] += 1);
            done = step.end;
        }
        assert!(reads.iter().all(|&count| count == 1));
    }

    /// Bug 910.
    #[test]
    fn a_scrubber_that_is_too_slow_for_its_period_still_reads_every_file_in_turn() {
        let step_millis = Step::after(None, NOW, WEEK).end - NOW;
        for slowness in [2, 3, 4, 1024] {
            let (mut is_read, mut done) = ([false; 1000], NOW - 9 * WEEK.as_millis() as u64);
            for steps in 0..=STEPS_PER_PERIOD {
                let step = Step::after(Some(done), NOW + steps * slowness * step_millis, WEEK);
                (0..)
                    .zip(&mut is_read)
                    .for_each(|(file, is_read)| *is_read |= step.moment_of(file).is_some());
                done = step.end;
            }
            assert_eq!(is_read.iter().filter(|is_read| !**is_read).count(), 0, "{slowness} times too slow");
        }
    }

    #[test]
    fn a_restart_goes_on_where_the_work_stopped_whatever_the_clock_has_done() {
        let week = WEEK.as_millis() as u64;
        assert_eq!(Step::after(Some(NOW - 5000), NOW, WEEK).start, NOW - 5000);
        assert_eq!(Step::after(Some(NOW - 9 * week), NOW, WEEK).start, NOW - week);
        assert_eq!(Step::after(Some(NOW + week), NOW, WEEK).start, NOW);
    }
}
