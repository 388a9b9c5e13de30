//! Which lookup asks for the keys that an earlier one has deferred.
//!
//! Some libraries send the keys back with any field that they do not know. Their last deferred key *carries* the node's note of what the
//! earlier replies have shown, which then reaches any port, however late, and proves that the request is a sequel.
//!
//! The others send nothing but those keys, in their order. So the port also *remembers* the note, and adds it to any lookup of just those
//! keys. That is a guess, so a node may refuse the lookup for it, but never shows another state.

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message as _;
use quorate_call::manner::{MANNER_FIELD, Manner};
use quorate_call::prepare::{NOTE_FIELD, contents_of};
use quorate_call::{Conduct, Library, Message, next_field};
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_entity::{Scope, pb, put_bytes};
use tonic::{Code, Status};

use super::database_of;
use super::notes::{Notes, Rival};
use super::variants::{Deferring, Variant};

/// The number of `keys` in a lookup, and of `deferred` in its reply.
pub(super) const KEYS_FIELD: u32 = 3;
const OPTIONS_FIELD: u32 = 1;
// The fields of a `Key`, and one of its partition.
const PARTITION_FIELD: u32 = 1;
const PATH_FIELD: u32 = 2;
const NAMESPACE_FIELD: u32 = 4;

/// gRPC's clients take replies of 4 MiB, and a key that carries a note has a longer header.
const MAX_CARRYING_REPLY: usize = (4 << 20) - 8;

/// A sequel may come on another connection, and so on another thread.
static AWAITED: LazyLock<Awaited> = LazyLock::new(Awaited::default);

/// The notes that this process remembers.
#[derive(Default)]
struct Awaited {
    notes: Mutex<Notes>,
    /// While there is none, a lookup needs neither a hash nor the lock.
    has_any: AtomicBool,
    hasher: RandomState,
}

impl Awaited {
    fn change<T>(&self, change: impl FnOnce(&mut Notes) -> T) -> T {
        let mut notes = self.notes.lock();
        let result = change(&mut notes);
        self.has_any.store(!notes.is_empty(), Relaxed);
        result
    }
}

/// A lookup on its way through the port.
pub struct Lookup {
    library: Library,
    /// Whether its keys can carry a note.
    carries: bool,
    request: Bytes,
    /// Its list of keys, and whether those have carried its note, if it has been given any.
    sequel: Option<(u64, bool)>,
}

impl Lookup {
    /// Adds the notes to a request that may be a sequel.
    pub fn begin(library: Library, conduct: Conduct, request: &mut Bytes) -> Result<Lookup, Status> {
        let mut fields = &request[..];
        if std::iter::from_fn(|| next_field(&mut fields))
            .any(|(it, _)| [NOTE_FIELD, MANNER_FIELD].contains(&it))
        {
            return Err(quorate_call::errors::foreign_field());
        }
        let carries = conduct.returns_keys_whole;
        let carried = carries.then(|| take_carried_note(request)).flatten();
        let mut lookup = Lookup { library, carries, request: request.clone(), sequel: None };
        let has_carried_note = carried.is_some();
        let may_be_a_sequel = has_carried_note || AWAITED.has_any.load(Relaxed);
        if let Some(list) =
            may_be_a_sequel.then(|| lookup.list_of(contents_of(request, KEYS_FIELD))).flatten()
            && let notes =
                carried.map_or_else(|| AWAITED.change(|all| all.of(list, Instant::now())), |it| vec![it])
            && !notes.is_empty()
        {
            let mut noted = request.to_vec();
            notes.iter().for_each(|note| put_bytes(&mut noted, NOTE_FIELD, &[note]));
            Manner { has_carried_note, ..Manner::default() }.put(&mut noted);
            (*request, lookup.sequel) = (noted.into(), Some((list, has_carried_note)));
        }
        Ok(lookup)
    }

    /// Takes the note out of a reply that has one, and keeps it.
    pub fn end(self, answer: Result<Message, Status>) -> Result<Message, Status> {
        match (self.sequel, answer.as_ref().map_or_else(Status::code, |_| Code::Ok)) {
            (Some((list, false)), Code::Ok) => AWAITED.change(|all| all.spend(list, Instant::now())),
            (Some((list, _)), Code::Ok | Code::Aborted | Code::FailedPrecondition) => {
                AWAITED.change(|all| all.close(list))
            }
            // After any other error its library may send the same request again.
            _ => {}
        }
        let reply = answer?;
        let Some((note, length)) = last_note(reply.bytes()) else { return Ok(reply) };
        let ([project, database], size) = (database_of(&self.request), reply.bytes().len());
        let unreadable = || Status::unavailable(quorate_call::errors::BAD_MEMORY);
        let scope = Scope::new(project, database).map_err(|_| unreadable())?;
        let deferring =
            Deferring::new(&reply.bytes()[..size - length], note, scope).ok_or_else(unreadable)?;
        let variant = self.remember(&deferring).ok_or_else(unreadable)?;
        let mut carried = Vec::new();
        if self.carries && size <= MAX_CARRYING_REPLY {
            put_bytes(&mut carried, NOTE_FIELD, &[&variant.note.content]);
        }
        Ok(Message::build(size + 8, |out| deferring.write(&variant, &carried, out)))
    }

    /// Chooses a form of the reply whose deferred keys no other lookup may ask for, as far as there is one, and remembers its note.
    fn remember<'a>(&self, reply: &Deferring<'a>) -> Option<Variant<'a>> {
        let mut taken = Vec::new();
        for variant in reply.variants() {
            let list = self.list_of(variant.deferred.iter().copied())?;
            let add_if_free = |all: &mut Notes| {
                (all.rival(list, &variant.note) == Rival::None)
                    .then(|| all.add(list, variant.note.clone(), Instant::now()))
            };
            if AWAITED.change(add_if_free).is_some() {
                return Some(variant);
            }
            taken.push((list, variant));
        }
        AWAITED.change(|all| {
            let (list, variant) = taken.into_iter().min_by_key(|(list, it)| all.rival(*list, &it.note))?;
            all.add(list, variant.note.clone(), Instant::now());
            Some(variant)
        })
    }

    /// A hash of its own keys or of those that it defers, with what else its sequel has in common with it. Node's library encodes the
    /// keys anew, without their project. A lookup in a transaction or at a time has none, since it needs no note.
    fn list_of<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> Option<u64> {
        let options =
            pb::ReadOptions::decode(contents_of(&self.request, OPTIONS_FIELD).last().unwrap_or_default());
        let may_lag = match options.ok()?.consistency_type {
            Some(ConsistencyType::ReadConsistency(how)) => how == i32::from(ReadConsistency::Eventual),
            Some(_) => return None,
            None => false,
        };
        let mut hasher = AWAITED.hasher.build_hasher();
        (self.library as u8, may_lag, database_of(&self.request)).hash(&mut hasher);
        for key in keys {
            let partition = contents_of(key, PARTITION_FIELD).last().unwrap_or_default();
            contents_of(partition, NAMESPACE_FIELD).last().unwrap_or_default().hash(&mut hasher);
            contents_of(key, PATH_FIELD).for_each(|element| element.hash(&mut hasher));
        }
        Some(hasher.finish())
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

/// Where the field of a lookup's last key lies, and that key.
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
