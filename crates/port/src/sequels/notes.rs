//! The notes that a port remembers, each under a hash of the keys that its lookup has deferred.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;

/// Java asks for the rest only once its program has dealt with the first reply.
pub const KEPT_FOR: Duration = Duration::from_secs(60);
/// The answer to a sequel may be lost, and its library then asks again within this time.
const KEPT_WHEN_SPENT: Duration = Duration::from_secs(10);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// Beyond this, the oldest notes are dropped.
const MAX_BYTES: usize = 16 << 20;
/// What a note takes beside its content.
const BYTES_PER_NOTE: usize = 192;

/// What a lookup's replies have shown.
#[derive(Clone)]
pub struct Note {
    /// As a node has encoded it.
    pub content: Bytes,
    /// A hash of its groups' versions. Of two notes that agree in it, the older finds no transaction that the newer would not.
    pub states: u64,
}

/// The lookups that have deferred one list of keys. Nothing tells which of them a request continues, so their requests are only counted,
/// and all their notes stay for as long as any may come.
#[derive(Default)]
struct Kept {
    /// One for each set of states, and when it is dropped.
    notes: Vec<(Note, Instant)>,
    /// For each request that has yet to come, when it is given up. The newest go first, so that an abandoned one ends in its time.
    awaited: Vec<Instant>,
    /// So many have been answered, and may come again.
    answered: usize,
    /// The most that have been awaited at once, since none was. One break loses no more answers than that.
    at_once: usize,
}

impl Kept {
    fn size(&self) -> usize {
        self.notes.iter().map(|it| it.0.content.len() + BYTES_PER_NOTE).sum::<usize>()
            + size_of_val(&self.awaited[..])
    }

    fn until(&self) -> Option<Instant> {
        self.notes.iter().map(|it| it.1).max()
    }
}

/// What stands in the way of giving a list of keys to another lookup, from the least to the most.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Rival {
    /// No lookup that has shown other states may ask for it.
    None,
    /// One may ask again until then, if it has lost its answer.
    Answered(Instant),
    /// One has yet to ask.
    Awaited,
}

/// Those for each list of keys.
#[derive(Default)]
pub struct Notes {
    lists: HashMap<u64, Kept>,
    /// They take no more than this.
    bytes: usize,
    swept: Option<Instant>,
}

impl Notes {
    pub fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    pub fn rival(&self, list: u64, note: &Note) -> Rival {
        match self.lists.get(&list).filter(|kept| kept.notes.iter().any(|it| it.0.states != note.states)) {
            Some(kept) => {
                kept.until().filter(|_| kept.awaited.is_empty()).map_or(Rival::Awaited, Rival::Answered)
            }
            None => Rival::None,
        }
    }

    pub fn add(&mut self, list: u64, note: Note, now: Instant) {
        let (kept, until) = (self.lists.entry(list).or_default(), now + KEPT_FOR);
        self.bytes += note.content.len() + BYTES_PER_NOTE;
        if kept.awaited.is_empty() {
            kept.notes.retain(|it| it.0.states == note.states);
            (kept.answered, kept.at_once) = (if kept.notes.is_empty() { 0 } else { kept.answered }, 0);
        }
        match kept.notes.iter_mut().find(|it| it.0.states == note.states) {
            Some(equal) => equal.1 = until,
            None => kept.notes.push((note, until)),
        }
        kept.awaited.push(until);
        kept.at_once = kept.at_once.max(kept.awaited.len());
        if self.bytes > MAX_BYTES {
            let each = self.lists.values().flat_map(|kept| &kept.notes);
            let mut sizes =
                Vec::from_iter(each.map(|(note, until)| (*until, note.content.len() + BYTES_PER_NOTE)));
            sizes.sort_unstable();
            let mut room = MAX_BYTES / 4 * 3;
            let overflows =
                |(_, size): &&(_, usize)| room.checked_sub(*size).map(|left| room = left).is_none();
            let last_dropped = sizes.iter().rev().find(overflows).map_or(now, |it| it.0);
            self.drop_until(last_dropped);
        }
    }

    fn drop_until(&mut self, time: Instant) {
        self.lists.retain(|_, kept| {
            kept.notes.retain(|it| it.1 > time);
            kept.awaited.retain(|&until| until > time);
            !kept.notes.is_empty()
        });
        self.bytes = self.lists.values().map(Kept::size).sum();
    }

    /// The notes of which any may be that of a lookup for this list.
    pub fn of(&mut self, list: u64, now: Instant) -> Vec<Bytes> {
        if self.swept.is_none_or(|swept| now >= swept + SWEEP_EVERY) {
            self.swept = Some(now);
            self.drop_until(now);
        }
        self.lists
            .get(&list)
            .into_iter()
            .flat_map(|kept| &kept.notes)
            .map(|it| it.0.content.clone())
            .collect()
    }

    /// Takes note that a request for this list has been answered.
    pub fn spend(&mut self, list: u64, now: Instant) {
        let Some(kept) = self.lists.get_mut(&list).filter(|kept| !kept.awaited.is_empty()) else { return };
        kept.awaited.pop();
        kept.answered = kept.at_once.min(kept.answered + 1);
        if kept.awaited.is_empty() {
            kept.notes.iter_mut().for_each(|it| it.1 = now + KEPT_WHEN_SPENT);
        }
    }

    /// Takes note that one will not come again, because it has been refused, or because it carries its own note. It may have
    /// been a repeated one, so those count first, and every lookup that has yet to ask still finds its note.
    pub fn close(&mut self, list: u64) {
        let Some(kept) = self.lists.get_mut(&list) else { return };
        match kept.answered {
            0 => drop(kept.awaited.pop()),
            _ => kept.answered -= 1,
        }
        if kept.answered == 0 && kept.awaited.is_empty() {
            self.lists.remove(&list);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note(states: u64) -> Note {
        Note { content: states.to_string().into(), states }
    }

    #[test]
    fn a_note_outlasts_its_answer_but_not_its_refusal() {
        let (mut notes, now) = (Notes::default(), Instant::now());
        for list in [1, 2] {
            notes.add(list, note(1), now);
        }
        assert!(notes.rival(1, &note(1)) == Rival::None && notes.rival(1, &note(2)) == Rival::Awaited);
        notes.spend(1, now);
        notes.close(2);
        assert!(matches!(notes.rival(1, &note(2)), Rival::Answered(_)));
        assert_eq!([1, 2].map(|list| notes.of(list, now).len()), [1, 0]);
        assert!(notes.of(1, now + KEPT_WHEN_SPENT).is_empty() && notes.is_empty());
    }

    #[test]
    fn lookups_that_must_share_a_list_get_all_their_notes() {
        let (mut notes, now) = (Notes::default(), Instant::now());
        [1, 1, 2].into_iter().for_each(|states| notes.add(1, note(states), now));
        notes.spend(1, now);
        notes.add(1, note(3), now);
        for _ in 0..4 {
            assert_eq!(notes.of(1, now + KEPT_WHEN_SPENT), ["1", "2", "3"]);
            notes.close(1);
        }
        assert!(notes.is_empty());
    }

    #[test]
    fn lookups_that_have_finished_in_turn_cause_one_refusal_at_most() {
        let (mut notes, now) = (Notes::default(), Instant::now());
        for _ in 0..7 {
            notes.add(1, note(1), now);
            notes.spend(1, now);
        }
        notes.close(1);
        assert!(notes.is_empty());
    }

    #[test]
    #[should_panic(expected = "known issue 11201:")]
    fn known_issue_11201_a_refusal_after_a_finished_lookup_drops_its_note() {
        let (mut notes, now) = (Notes::default(), Instant::now());
        notes.add(1, note(1), now);
        notes.spend(1, now);
        notes.add(1, note(1), now);
        notes.close(1);
        assert!(
            notes.of(1, now + 2 * KEPT_WHEN_SPENT).is_empty(),
            "known issue 11201: the note refuses each retry"
        );
    }

    #[test]
    fn the_oldest_notes_make_room() {
        let (mut notes, start) = (Notes::default(), Instant::now());
        let note = Note { content: vec![0; 1 << 20].into(), states: 0 };
        (0..40).for_each(|list| notes.add(list, note.clone(), start + Duration::from_millis(list)));
        assert!(notes.lists.len() <= 16 && notes.lists.contains_key(&39) && !notes.lists.contains_key(&0));
    }
}
