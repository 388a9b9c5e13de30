//! The notes that a port remembers, each under a hash of the keys that its lookup has deferred.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;

/// Java asks for the rest only once its program has dealt with the first reply.
pub const KEPT_FOR: Duration = Duration::from_secs(60);
/// The answer to a sequel may be lost, and its library then asks again within this time.
const KEPT_WHEN_SPENT: Duration = Duration::from_secs(10);
/// A list that is given out again keeps so many spent notes. Each can refuse one new lookup of just those keys.
pub const MAX_SPENT: usize = 4;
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

struct Kept {
    note: Note,
    until: Instant,
    /// A sequel has been answered for it.
    is_spent: bool,
}

impl Kept {
    fn size(&self) -> usize {
        self.note.content.len() + BYTES_PER_NOTE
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

/// Those for each list of keys, with the oldest first.
#[derive(Default)]
pub struct Notes {
    lists: HashMap<u64, Vec<Kept>>,
    /// They take no more than this.
    bytes: usize,
    swept: Option<Instant>,
}

impl Notes {
    pub fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    pub fn rival(&self, list: u64, note: &Note) -> Rival {
        let others = self.lists.get(&list).into_iter().flatten().filter(|it| it.note.states != note.states);
        let rivals = others.map(|it| if it.is_spent { Rival::Answered(it.until) } else { Rival::Awaited });
        rivals.max().unwrap_or(Rival::None)
    }

    pub fn add(&mut self, list: u64, note: Note, now: Instant) {
        let (notes, kept) =
            (self.lists.entry(list).or_default(), Kept { note, until: now + KEPT_FOR, is_spent: false });
        self.bytes += kept.size();
        let mut surplus = notes.iter().filter(|it| it.is_spent).count().saturating_sub(MAX_SPENT);
        let is_surplus = |it: &mut Kept| {
            it.is_spent
                && (it.note.states != kept.note.states
                    || surplus.checked_sub(1).map(|left| surplus = left).is_some())
        };
        notes.extract_if(.., is_surplus).for_each(drop);
        notes.push(kept);
        if self.bytes > MAX_BYTES {
            let mut sizes = Vec::from_iter(self.lists.values().flatten().map(|it| (it.until, it.size())));
            sizes.sort_unstable();
            let mut room = MAX_BYTES / 4 * 3;
            let overflows =
                |(_, size): &&(_, usize)| room.checked_sub(*size).map(|left| room = left).is_none();
            let last_dropped = sizes.iter().rev().find(overflows).map_or(now, |it| it.0);
            self.drop_until(last_dropped);
        }
    }

    fn drop_until(&mut self, time: Instant) {
        self.lists.retain(|_, notes| {
            notes.retain(|it| it.until > time);
            !notes.is_empty()
        });
        self.bytes = self.lists.values().flatten().map(Kept::size).sum();
    }

    /// The notes of different states, of which any may be that of a lookup for this list.
    pub fn of(&mut self, list: u64, now: Instant) -> Vec<Bytes> {
        if self.swept.is_none_or(|swept| now >= swept + SWEEP_EVERY) {
            self.swept = Some(now);
            self.drop_until(now);
        }
        let mut notes = Vec::from_iter(self.lists.get(&list).into_iter().flatten().map(|it| &it.note));
        notes.sort_by_key(|it| it.states);
        notes.dedup_by_key(|it| it.states);
        notes.into_iter().map(|it| it.content.clone()).collect()
    }

    /// Takes note that a request for this list has been answered. The oldest note stays longest, since that finds all that any other would.
    pub fn spend(&mut self, list: u64, now: Instant) {
        if let Some(kept) =
            self.lists.get_mut(&list).and_then(|notes| notes.iter_mut().rfind(|it| !it.is_spent))
        {
            (kept.is_spent, kept.until) = (true, now + KEPT_WHEN_SPENT);
        }
    }

    /// Takes note that one will not come again, because it has been refused, or because it carries its own note. It may have
    /// been a repeated one, so a spent note goes first, and every lookup that has yet to ask still finds one.
    pub fn close(&mut self, list: u64) {
        let Some(notes) = self.lists.get_mut(&list) else { return };
        notes.remove(notes.iter().rposition(|it| it.is_spent).unwrap_or(notes.len() - 1));
        if notes.is_empty() {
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
        for expected in [&["1", "2"][..], &["1"], &["1"], &[]] {
            assert_eq!(notes.of(1, now), expected);
            notes.close(1);
        }
    }

    #[test]
    fn the_oldest_notes_make_room() {
        let (mut notes, start) = (Notes::default(), Instant::now());
        let note = Note { content: vec![0; 1 << 20].into(), states: 0 };
        (0..40).for_each(|list| notes.add(list, note.clone(), start + Duration::from_millis(list)));
        assert!(notes.lists.len() <= 16 && notes.lists.contains_key(&39) && !notes.lists.contains_key(&0));
    }
}
