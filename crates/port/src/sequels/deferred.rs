//! Which lookup asks for the keys that an earlier one has deferred.
//!
//! The deferred keys of some libraries *carry* the node's note of what the earlier replies have shown.
//! That then reaches any port, however late, and proves that the request is a sequel.
//!
//! The others send nothing but those keys, in their order. So the port also *remembers* the note, and adds it to any lookup of just those
//! keys. That is a guess, so a node may refuse the lookup for it, but never shows another state.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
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

use super::carried::{Carrier, last_note};
use super::database_of;
use super::notes::{Note, Notes, Rival};
use super::saved::Saved;
use super::variants::{Deferring, Variant};
use crate::Copies;

/// The number of `keys` in a lookup, and of `deferred` in its reply.
pub(super) const KEYS_FIELD: u32 = 3;
const OPTIONS_FIELD: u32 = 1;
// The fields of a `Key`, and one of its partition.
const PARTITION_FIELD: u32 = 1;
const PATH_FIELD: u32 = 2;
const NAMESPACE_FIELD: u32 = 4;

/// So many equal lookups of an earlier process are awaited. Each can refuse one new lookup of just their deferred keys.
const MAX_RECALLED: usize = 4;
/// gRPC's clients take no larger reply.
const MAX_REPLY: usize = 4 << 20;

/// A sequel may come on another connection, and so on another thread.
static AWAITED: LazyLock<Awaited> = LazyLock::new(Awaited::default);

/// The notes that this process remembers.
#[derive(Default)]
struct Awaited {
    notes: Mutex<Notes>,
    /// While there is none, a lookup needs neither a hash nor the lock.
    has_any: AtomicBool,
    saved: Mutex<Option<(Arc<Copies>, Saved)>>,
}

impl Awaited {
    fn save(&self, keys: u64, note: &Note) {
        if let Some((copies, saved)) = &mut *self.saved.lock() {
            copies.with_list(|list, now| saved.add(list, keys, note, now));
        }
    }

    fn change<T>(&self, change: impl FnOnce(&mut Notes) -> T) -> T {
        let mut notes = self.notes.lock();
        let result = change(&mut notes);
        self.has_any.store(!notes.is_empty(), Relaxed);
        result
    }
}

/// Takes over the notes that earlier processes have saved in this port's commit list, and saves new ones there.
pub fn keep_notes_with(copies: &Arc<Copies>) {
    let (saved, earlier) = copies.with_list(|list, now| Saved::open(list, now));
    let mut counts = HashMap::<_, usize>::new();
    for (list, note) in earlier {
        // Most have been answered, which the list does not say.
        if *counts.entry((list, note.states)).and_modify(|it| *it += 1).or_default() < MAX_RECALLED {
            AWAITED.change(|all| all.add(list, note, Instant::now()));
        }
    }
    *AWAITED.saved.lock() = Some((copies.clone(), saved));
}

/// A lookup on its way through the port.
pub struct Lookup {
    library: Library,
    /// How its keys can carry a note.
    carrier: Option<Carrier>,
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
        let carrier = Carrier::of(library, conduct);
        let carried = carrier.and_then(|it| it.take(request));
        let mut lookup = Lookup { library, carrier, request: request.clone(), sequel: None };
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
        let (list, variant) = self.remember(&deferring).ok_or_else(unreadable)?;
        let reply = Message::build(size, |out| deferring.write(&variant, out));
        Ok(match self.carrier.map(|it| it.add(reply.bytes(), &variant.note.content)) {
            Some(carrying) if carrying.len() <= MAX_REPLY => Message::copied(&carrying),
            _ => {
                AWAITED.save(list, &variant.note);
                reply
            }
        })
    }

    /// Chooses a form of the reply whose deferred keys no other lookup may ask for, as far as there is one, and remembers its note.
    fn remember<'a>(&self, reply: &Deferring<'a>) -> Option<(u64, Variant<'a>)> {
        let mut taken = Vec::new();
        for variant in reply.variants() {
            let list = self.list_of(variant.deferred.iter().copied())?;
            let add_if_free = |all: &mut Notes| {
                (all.rival(list, &variant.note) == Rival::None)
                    .then(|| all.add(list, variant.note.clone(), Instant::now()))
            };
            if AWAITED.change(add_if_free).is_some() {
                return Some((list, variant));
            }
            taken.push((list, variant));
        }
        AWAITED.change(|all| {
            let (list, variant) = taken.into_iter().min_by_key(|(list, it)| all.rival(*list, &it.note))?;
            all.add(list, variant.note.clone(), Instant::now());
            Some((list, variant))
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
        let mut hasher = DefaultHasher::new();
        (self.library as u8, may_lag, database_of(&self.request)).hash(&mut hasher);
        for key in keys {
            let partition = contents_of(key, PARTITION_FIELD).last().unwrap_or_default();
            contents_of(partition, NAMESPACE_FIELD).last().unwrap_or_default().hash(&mut hasher);
            contents_of(key, PATH_FIELD).for_each(|element| element.hash(&mut hasher));
        }
        Some(hasher.finish())
    }
}
