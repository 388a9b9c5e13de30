//! Which lookup asks for the keys that an earlier one has deferred.
//!
//! The clients send nothing but those keys, in their order. So the port keeps the node's note of what the earlier replies have shown, under
//! a hash of the keys, and adds it to the next lookup of just those keys.
//!
//! Some libraries send the keys back with any field that they do not know. Their last deferred key also carries the note, which then
//! reaches any port, however late.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message as _;
use quorate_call::prepare::{NOTE_FIELD, contents_of};
use quorate_call::{Conduct, Library, Message, next_field};
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_entity::{pb, put_bytes};
use tonic::{Code, Status};

/// The number of `keys` in a lookup, and of `deferred` in its reply.
pub(super) const KEYS_FIELD: u32 = 3;
const OPTIONS_FIELD: u32 = 1;
/// Those of `project_id` and `database_id`.
const DATABASE_FIELDS: [u32; 2] = [8, 9];
// The fields of a `Key`, and one of its partition.
const PARTITION_FIELD: u32 = 1;
const PATH_FIELD: u32 = 2;
const NAMESPACE_FIELD: u32 = 4;

/// Java asks for the rest only once its program has dealt with the first reply.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// Beyond this, the oldest notes are dropped.
const MAX_BYTES: usize = 16 << 20;
/// What a note takes beside its content.
const BYTES_PER_NOTE: usize = 128;
/// Two lookups that defer the same keys cannot be told apart. So a reply waits this long for the other's sequel to have come.
const MAX_WAIT: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(2);

/// gRPC's clients take replies of 4 MiB, and a key that carries a note has a longer header.
const MAX_CARRYING_REPLY: usize = (4 << 20) - 8;

/// A sequel may come on another connection, and so on another thread.
static AWAITED: LazyLock<Awaited> = LazyLock::new(Awaited::default);

/// The notes of the lookups whose deferred keys have not been asked for yet.
#[derive(Default)]
struct Awaited {
    notes: Mutex<Notes>,
    /// How many lists of keys those are for. While there is none, a lookup needs neither a hash nor the lock.
    lists: AtomicUsize,
    hasher: RandomState,
}

/// Those for each list of keys, with the oldest first, and when the old ones were last dropped.
#[derive(Default)]
struct Notes(HashMap<u64, Vec<(Instant, Bytes)>>, Option<Instant>);

impl Notes {
    /// Adds a note, unless it `may_wait` and had better, because another lookup has just deferred the same keys in other states.
    fn add(&mut self, list: u64, note: &Bytes, may_wait: bool, now: Instant) -> bool {
        let notes = self.0.entry(list).or_default();
        if may_wait && notes.iter().any(|(since, other)| other != note && now < *since + MAX_WAIT) {
            return false;
        }
        notes.push((now, note.clone()));
        let mut sizes = Vec::from_iter(
            self.0.values().flatten().map(|(since, note)| (*since, note.len() + BYTES_PER_NOTE)),
        );
        let mut excess = sizes.iter().map(|it| it.1).sum::<usize>().saturating_sub(MAX_BYTES);
        if excess > 0 {
            sizes.sort_unstable();
            excess += MAX_BYTES / 4;
            let is_dropped =
                |(_, size): &&(_, usize)| excess.checked_sub(*size).map(|left| excess = left).is_some();
            let last = sizes.iter().take_while(is_dropped).last().map(|it| it.0);
            self.retain(|since| Some(since) > last);
        }
        true
    }

    fn retain(&mut self, is_kept: impl Fn(Instant) -> bool) {
        self.0.retain(|_, notes| {
            notes.retain(|&(since, _)| is_kept(since));
            !notes.is_empty()
        });
    }

    /// The different notes, of which any may be that of a lookup for this list.
    fn of(&mut self, list: u64, now: Instant) -> Vec<Bytes> {
        if self.1.is_none_or(|swept| now >= swept + MAX_WAIT) {
            self.1 = Some(now);
            self.retain(|since| now < since + KEPT_FOR);
        }
        let mut notes = Vec::from_iter(self.0.get(&list).into_iter().flatten().map(|it| it.1.clone()));
        notes.sort_unstable();
        notes.dedup();
        notes
    }

    /// Takes note that one sequel has had its answer. The oldest note stays longest, since that finds all that any other would.
    fn remove_one(&mut self, list: u64, known: &[Bytes]) {
        let Some(notes) = self.0.get_mut(&list) else { return };
        if let Some(place) = notes.iter().rposition(|(_, note)| known.contains(note)) {
            notes.remove(place);
        }
        if notes.is_empty() {
            self.0.remove(&list);
        }
    }
}

impl Awaited {
    fn change<T>(&self, change: impl FnOnce(&mut Notes) -> T) -> T {
        let mut notes = self.notes.lock();
        let result = change(&mut notes);
        self.lists.store(notes.0.len(), Relaxed);
        result
    }
}

/// A lookup on its way through the port.
pub struct Lookup {
    library: Library,
    /// Whether its keys can carry a note.
    carries: bool,
    request: Bytes,
    /// Its list of keys and the notes that it has been given, if it is a sequel.
    sequel: Option<(u64, Vec<Bytes>)>,
}

impl Lookup {
    /// Adds the notes to a request that is a sequel.
    pub fn begin(library: Library, conduct: Conduct, request: &mut Bytes) -> Lookup {
        let carries = conduct.returns_keys_whole;
        let carried = carries.then(|| take_carried_note(request)).flatten();
        let mut lookup = Lookup { library, carries, request: request.clone(), sequel: None };
        let may_be_a_sequel = carried.is_some() || AWAITED.lists.load(Relaxed) > 0;
        if let Some(list) = may_be_a_sequel.then(|| lookup.list_in(request)).flatten()
            && let notes =
                carried.map_or_else(|| AWAITED.change(|all| all.of(list, Instant::now())), |it| vec![it])
            && !notes.is_empty()
        {
            let mut noted = request.to_vec();
            notes.iter().for_each(|note| put_bytes(&mut noted, NOTE_FIELD, &[note]));
            (*request, lookup.sequel) = (noted.into(), Some((list, notes)));
        }
        lookup
    }

    /// Takes the note out of a reply that has one, and keeps it.
    pub async fn end(self, answer: Result<Message, Status>) -> Result<Message, Status> {
        // After any other error its library may send the same request again.
        let is_final = answer
            .as_ref()
            .err()
            .is_none_or(|why| matches!(why.code(), Code::Aborted | Code::FailedPrecondition));
        if let Some((list, notes)) = self.sequel.as_ref().filter(|_| is_final) {
            AWAITED.change(|all| all.remove_one(*list, notes));
        }
        let reply = answer?;
        let Some((note, length)) = last_note(reply.bytes()) else { return Ok(reply) };
        if let Some(list) = self.list_in(reply.bytes()) {
            Box::pin(keep(list, Bytes::copy_from_slice(note))).await;
        }
        let (rest, note_field) = reply.bytes().split_at(reply.bytes().len() - length);
        Ok(match last_key(rest).filter(|_| self.carries && reply.bytes().len() <= MAX_CARRYING_REPLY) {
            Some((field, key)) => Message::copied(&with_key(rest, field, &[key, note_field])),
            None => reply.edited(|out| out.truncate(out.len() - length)),
        })
    }

    /// A hash of the keys in its request or of the deferred ones in its reply, with what else its sequel has in common with it. Node's
    /// library encodes the keys anew, without their project. A lookup in a transaction or at a time has none, since it needs no note.
    fn list_in(&self, message: &[u8]) -> Option<u64> {
        let options =
            pb::ReadOptions::decode(contents_of(&self.request, OPTIONS_FIELD).last().unwrap_or_default());
        let may_lag = match options.ok()?.consistency_type {
            Some(ConsistencyType::ReadConsistency(how)) => how == i32::from(ReadConsistency::Eventual),
            Some(_) => return None,
            None => false,
        };
        Some(hash_of_keys((self.library as u8, may_lag), &self.request, message))
    }
}

/// A hash of `context`, of a lookup's database, and of the keys in that `request` or the deferred ones in its reply.
fn hash_of_keys(context: impl Hash, request: &[u8], message: &[u8]) -> u64 {
    let mut hasher = AWAITED.hasher.build_hasher();
    (context, DATABASE_FIELDS.map(|it| contents_of(request, it).last())).hash(&mut hasher);
    for key in contents_of(message, KEYS_FIELD) {
        let partition = contents_of(key, PARTITION_FIELD).last().unwrap_or_default();
        contents_of(partition, NAMESPACE_FIELD).last().unwrap_or_default().hash(&mut hasher);
        contents_of(key, PATH_FIELD).for_each(|element| element.hash(&mut hasher));
    }
    hasher.finish()
}

async fn keep(list: u64, note: Bytes) {
    let began = Instant::now();
    while !AWAITED.change(|all| all.add(list, &note, began.elapsed() < MAX_WAIT, Instant::now())) {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// The note with which a reply or a key ends, if it does, and the length of that field.
fn last_note(mut reply: &[u8]) -> Option<(&[u8], usize)> {
    loop {
        let left = reply.len();
        if let (NOTE_FIELD, Some(note)) = next_field(&mut reply)? {
            return reply.is_empty().then_some((note, left));
        }
    }
}

/// Where the field of a lookup's last key lies, or that of a reply's last deferred one, and that key.
fn last_key(message: &[u8]) -> Option<(Range<usize>, &[u8])> {
    let (mut rest, mut start, mut last) = (message, 0, None);
    while let Some((number, content)) = next_field(&mut rest) {
        let end = message.len() - rest.len();
        last = content.filter(|_| number == KEYS_FIELD).map(|key| (start..end, key)).or(last);
        start = end;
    }
    last
}

/// A message with the key of these parts in place of one of its fields.
fn with_key(message: &[u8], field: Range<usize>, key: &[&[u8]]) -> Vec<u8> {
    let mut edited = message[..field.start].to_vec();
    put_bytes(&mut edited, KEYS_FIELD, key);
    edited.extend_from_slice(&message[field.end..]);
    edited
}

/// Takes the note out of a lookup's last key, if that has one.
fn take_carried_note(request: &mut Bytes) -> Option<Bytes> {
    let (field, key) = last_key(request)?;
    let (note, length) = last_note(key)?;
    let note = request.slice_ref(note);
    *request = with_key(request, field, &[&key[..key.len() - length]]).into();
    Some(note)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_that_defer_the_same_keys_take_turns_or_else_get_all_their_notes() {
        let (mut notes, now, [old, new]) =
            (Notes::default(), Instant::now(), ["old", "new"].map(Bytes::from));
        assert!(notes.add(1, &old, true, now) && notes.add(1, &old, true, now), "equal notes need not wait");
        assert!(!notes.add(1, &new, true, now));
        assert!(notes.add(1, &new, true, now + MAX_WAIT));
        for expected in [vec![new, old.clone()], vec![old.clone()], vec![old], vec![]] {
            let found = notes.of(1, now + MAX_WAIT);
            assert_eq!(found, expected);
            notes.remove_one(1, &found);
        }
        assert!(notes.0.is_empty());
    }

    #[test]
    fn the_oldest_notes_make_room() {
        let (mut notes, start, note) = (Notes::default(), Instant::now(), Bytes::from(vec![0; 1 << 20]));
        (0..40).for_each(|list| assert!(notes.add(list, &note, true, start + Duration::from_millis(list))));
        assert!(notes.0.len() <= 16 && notes.0.contains_key(&39) && !notes.0.contains_key(&0));
    }
}
