//! What one client knows of one mailbox, and the rules that answers are held to.
//!
//! An answer must show all that was known `before` the request was sent (writes acknowledged, and
//! earlier answers), and nothing beyond what has been sent `now` that it has come back.

use quorate_lab::Region;

use super::data::{Flags, Item, PAGE, Tally, is_preloaded};

pub type Verdict = Result<(), String>;

/// How much of what happens to a mailbox passes through this client.
#[derive(Clone, Copy, Debug)]
pub struct Sight {
    /// By region: whether this client sends all of that region's writes.
    pub regions: [bool; 5],
    /// No earlier run has changed the preloaded data.
    pub from_the_start: bool,
    /// Nobody else flags, moves or deletes its messages.
    pub all_changes: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Counter {
    highest: Tally,
    begun: Tally,
    acknowledged: Tally,
    /// The least that one of our writes raised the tally to, or 0. It shows where earlier runs ended.
    lowest_result: Tally,
}

impl Counter {
    pub fn begin(&mut self, origin: Region) {
        self.begun = self.begun.plus_one(origin);
    }

    pub fn acknowledge(&mut self, origin: Region, result: Tally) {
        self.acknowledged = self.acknowledged.plus_one(origin);
        self.see(result);
        let (lowest, reached) = (&mut self.lowest_result.0[origin.index()], result.0[origin.index()]);
        if *lowest == 0 || reached < *lowest {
            *lowest = reached;
        }
    }

    pub fn see(&mut self, seen: Tally) {
        self.highest.0 = std::array::from_fn(|region| self.highest.0[region].max(seen.0[region]));
    }

    pub fn is_news(&self, seen: Tally) -> bool {
        seen.0.iter().zip(self.highest.0).any(|(&seen, highest)| seen > highest)
    }

    pub fn check(&self, now: &Counter, seen: Tally, sight: Sight) -> Verdict {
        for (index, region) in Region::ALL.into_iter().enumerate() {
            let (seen, lowest) = (seen.0[index], self.lowest_result.0[index]);
            let start = if sight.from_the_start { Some(0) } else { lowest.checked_sub(1) };
            let counted = start.map_or(0, |start| start.saturating_add(self.acknowledged.0[index]));
            let least = self.highest.0[index].max(counted);
            if seen < least {
                return Err(format!(
                    "stale or lost: it shows {seen} writes from {region}, after {least} were known"
                ));
            }
            let most =
                start.filter(|_| sight.regions[index]).map(|start| start.saturating_add(now.begun.0[index]));
            if let Some(most) = most.filter(|&most| seen > most) {
                return Err(format!("applied twice: it shows {seen} writes from {region}, of {most} sent"));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Note {
    pub id: i64,
    /// The highest seen, or 0 if the message is not known to have existed.
    revision: u32,
    in_inbox: bool,
    gone: bool,
    /// A deletion has been sent.
    doomed: bool,
    changes_begun: u32,
    changes_acknowledged: u32,
    /// This client wrote it, and so audits it.
    pub ours: bool,
    /// This client has stopped sending its delivery, whether or not that was acknowledged.
    pub is_delivery_over: bool,
}

impl Note {
    fn untouched(id: i64) -> Note {
        Note { id, revision: is_preloaded(id).into(), in_inbox: true, ..Note::default() }
    }

    fn exists(&self) -> bool {
        self.revision > 0 && !self.gone
    }

    pub fn begin_change(&mut self, deletes: bool) {
        self.changes_begun += 1;
        self.doomed |= deletes;
    }

    pub fn acknowledge(&mut self, was_change: bool, left: Option<Flags>) {
        self.changes_acknowledged += u32::from(was_change);
        self.ours = true;
        self.is_delivery_over |= !was_change;
        self.see(left);
    }

    /// Only a message that was known to exist before the read may be reported absent here.
    pub fn see(&mut self, seen: Option<Flags>) {
        match seen {
            None => self.gone = true,
            Some(flags) if flags.revision > self.revision => {
                (self.revision, self.in_inbox) = (flags.revision, flags.in_inbox);
            }
            Some(_) => {}
        }
    }

    pub fn is_news(&self, seen: Option<Flags>) -> bool {
        seen.map_or(self.exists(), |flags| flags.revision > self.revision)
    }

    pub fn check(&self, now: &Note, seen: Option<Flags>, sight: Sight) -> Verdict {
        let fault = match seen.map(|flags| flags.revision) {
            None if self.exists() && sight.all_changes && !now.doomed => "is missing, and nobody deleted it",
            Some(_) if self.gone => "is back after its deletion",
            Some(revision) if revision < self.revision => "is older than was known",
            Some(revision) if sight.all_changes && revision > 1 + now.changes_begun => "has too many changes",
            _ => return Ok(()),
        };
        Err(format!("message {} {fault}", self.id))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Ledger {
    pub writes_begun: u32,
    pub writes_ended: u32,
    counters: Vec<(Item, Counter)>,
    /// In order of id, and so of time. A preloaded message has none until it changes.
    notes: Vec<Note>,
}

impl Ledger {
    pub fn counter(&self, item: Item) -> Counter {
        self.counters
            .iter()
            .find(|(other, _)| *other == item)
            .map(|(_, counter)| counter.clone())
            .unwrap_or_default()
    }

    pub fn counter_mut(&mut self, item: Item) -> &mut Counter {
        let place = self.counters.iter().position(|(other, _)| *other == item).unwrap_or_else(|| {
            self.counters.reserve_exact(1);
            self.counters.push((item, Counter::default()));
            self.counters.len() - 1
        });
        &mut self.counters[place].1
    }

    pub fn written_items(&self) -> impl Iterator<Item = Item> {
        self.counters.iter().filter(|(_, counter)| counter.begun.total() > 0).map(|&(item, _)| item)
    }

    pub fn notes(&self) -> &[Note] {
        &self.notes
    }

    pub fn note(&self, id: i64) -> Note {
        self.notes
            .binary_search_by_key(&id, |note| note.id)
            .map_or(Note::untouched(id), |place| self.notes[place])
    }

    pub fn note_mut(&mut self, id: i64) -> &mut Note {
        let place = self.notes.binary_search_by_key(&id, |note| note.id).unwrap_or_else(|place| {
            self.notes.insert(place, Note::untouched(id));
            place
        });
        &mut self.notes[place]
    }

    /// The messages known to exist that nobody has asked to delete, newest first.
    pub fn messages(&self, preloaded: u32) -> impl Iterator<Item = Note> {
        let delivered = self.notes.iter().rev().take_while(|note| !is_preloaded(note.id)).copied();
        let older = (1..=preloaded).rev().map(|id| self.note(id.into()));
        delivered.chain(older).filter(|note| note.exists() && !note.doomed)
    }

    /// `rows` must be the newest in the inbox.
    pub fn check_listing(
        &self,
        now: &Ledger,
        rows: &[(i64, Flags)],
        preloaded: u32,
        sight: Sight,
    ) -> Verdict {
        let in_order = rows.is_sorted_by(|newer, older| newer.0 > older.0);
        if !in_order || rows.len() > PAGE || rows.iter().any(|(_, flags)| !flags.in_inbox) {
            return Err("a listing breaks its own filter, order or limit".into());
        }
        for &(id, flags) in rows {
            self.note(id).check(&now.note(id), Some(flags), sight)?;
        }
        if !sight.all_changes {
            return Ok(());
        }
        let oldest = rows.get(PAGE - 1).map_or(0, |&(id, _)| id);
        let in_range = self.messages(preloaded).take_while(|note| note.id >= oldest);
        let unchanged = |note: &Note| note.changes_acknowledged == now.note(note.id).changes_begun;
        let mut expected = in_range.filter(|note| note.in_inbox && unchanged(note));
        match expected.find(|note| rows.iter().all(|&(id, _)| id != note.id)) {
            Some(note) => Err(format!("a listing lacks message {}", note.id)),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: Sight = Sight { regions: [true; 5], from_the_start: true, all_changes: true };

    fn east(count: u32) -> Tally {
        Tally([count, 0, 0, 0, 0])
    }

    /// Which tallies from 0 to 20 pass, after writes with these results. `None` was never answered.
    fn allowed(results: &[Option<u32>], sight: Sight) -> Vec<u32> {
        let mut counter = Counter::default();
        for result in results {
            counter.begin(Region::UsEast);
            result.inspect(|&result| counter.acknowledge(Region::UsEast, east(result)));
        }
        (0..20).filter(|&seen| counter.check(&counter, east(seen), sight).is_ok()).collect()
    }

    #[test]
    fn a_tally_must_lie_between_what_was_acknowledged_and_what_was_sent() {
        assert_eq!(allowed(&[Some(1), Some(2), None], ALL), [2, 3]);
    }

    #[test]
    fn two_writes_with_one_result_are_a_lost_update() {
        assert_eq!(allowed(&[Some(1), Some(1)], ALL), [2]);
    }

    #[test]
    fn a_later_run_counts_from_its_first_result() {
        assert_eq!(allowed(&[Some(8), Some(7)], Sight { from_the_start: false, ..ALL }), [8]);
    }

    #[test]
    fn a_listing_may_lack_only_what_is_being_changed() {
        let before = Ledger::default();
        let rows = [(3, Flags::NEW), (1, Flags::NEW)];
        assert!(before.check_listing(&before, &rows, 3, ALL).is_err());
        let mut now = before.clone();
        now.note_mut(2).begin_change(true);
        assert_eq!(before.check_listing(&now, &rows, 3, ALL), Ok(()));
        now.note_mut(2).acknowledge(true, None);
        assert!(
            now.check_listing(&now, &[(3, Flags::NEW), (2, Flags::NEW), (1, Flags::NEW)], 3, ALL).is_err()
        );
    }

    #[test]
    fn a_message_neither_vanishes_nor_goes_back() {
        let mut note = Note::untouched(1);
        assert!(note.check(&note, None, ALL).is_err());
        assert_eq!(note.check(&note, None, Sight { all_changes: false, ..ALL }), Ok(()));
        note.begin_change(false);
        note.acknowledge(true, Some(Flags { revision: 2, ..Flags::NEW }));
        assert!(note.check(&note, Some(Flags::NEW), ALL).is_err());
    }
}
