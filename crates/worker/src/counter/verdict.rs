//! What the places of the counter say, together, about the disk that a node starts on.
//!
//! The durable place goes with its volume to other machines, and the one in memory stays behind. So either can be out of
//! date, and neither is believed alone once a node has both. Any place can prove a disk old.

use std::io;

use quorate_protocol::{Saved, Trail};

use super::Counter;

/// What the counter says about one partition of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It has every vote, so it goes on in its life and votes at once.
    Fresh,
    /// Only the durable place says so, and that may have been restored together with the disk. The node asks its peers,
    /// and goes by the counter only if too few of them answer.
    Presumed,
    /// It may lack votes, so it must recover.
    Doubtful,
}

impl Counter {
    /// Judges what each partition has saved, and fills in [`Saved::counter`] and [`Saved::is_old`] to match.
    pub fn judge(&mut self, saved: &mut [Saved]) -> io::Result<Vec<Verdict>> {
        let was_paired = self.was_paired;
        if was_paired && self.durable.is_none() {
            self.in_memory.trails.iter_mut().for_each(Trail::break_off);
        }
        let mut verdicts = Vec::new();
        for (index, saved) in saved.iter_mut().enumerate() {
            let (disk, in_memory) = (saved.stamp, self.in_memory.trails[index].proves_fresh(saved.stamp));
            let durable = self.durable.as_ref().is_some_and(|it| it.trails[index].proves_fresh(disk));
            let trails = Vec::from_iter(self.places().map(|place| &mut place.trails[index]));
            let dissenting = || trails.iter().filter(|trail| !trail.proves_fresh(disk));
            saved.is_old = dissenting().any(|trail| trail.proves_old(disk));
            let verdict = match (saved.is_old, in_memory, durable) {
                (false, true, _) if durable || !was_paired => Verdict::Fresh,
                (false, false, true) => Verdict::Presumed,
                _ => Verdict::Doubtful,
            };
            saved.counter = match verdict {
                Verdict::Fresh => Some(disk),
                Verdict::Presumed => None,
                Verdict::Doubtful => dissenting().filter_map(|trail| trail.last()).max_by_key(|it| it.seq),
            };
            for trail in trails {
                // A crash between a sync and its raise leaves the counter behind votes that may now be sent.
                if verdict != Verdict::Doubtful {
                    trail.raise(disk);
                }
                trail.start_on(disk);
            }
            // The next start must not find both places agreed before this partition has begun its new life.
            if verdict == Verdict::Presumed {
                self.in_memory.trails[index].break_off();
            }
            verdicts.push(verdict);
        }
        // A disk that the counter does not know may yet be refused, and must then have changed nothing.
        if verdicts.iter().any(|&verdict| verdict != Verdict::Doubtful) {
            self.raise(&[])?;
        }
        Ok(verdicts)
    }
}
