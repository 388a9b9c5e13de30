//! Checking a mutation, as far as that needs no stored data.

use std::borrow::Cow;

use prost::Message;
use quorate_protocol::{GroupId, Tenant};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::transform::Transform;
use super::{Format, numbers};
use crate::error::{refuse, require};
use crate::mask::Mask;
use crate::message::wire::{self, Field, take_field};
use crate::message::{Entity, Id, Irregular, Key, Nesting, field};
use crate::pb::mutation::ConflictResolutionStrategy as Resolution;
use crate::queue::Letter;
use crate::validate::is_valid_entity;
use crate::{Invalid, ParseError, Scope, codec, layout, limits, pb, stored, value};

pub(super) const MAX_TRANSFORMS: usize = 500;
/// A request's keys may leave out their project and database, and filling those in can make it twenty
/// times as large. This bounds what it becomes, which is what every replica must hold and write.
const MAX_COMMIT_BYTES: usize = 16 << 20;
/// A result has a version of 9 bytes, two times of 14 each, and a flag of 2. That is so until the year 4253.
const PLAIN_RESULT_BYTES: usize = 39;
/// The longest result of a transform is a time, with the flag that keeps it out of indexes.
const TRANSFORM_RESULT_BYTES: usize = 19;

// The fields of a `Mutation`.
const INSERT: u32 = 4;
const UPDATE: u32 = 5;
const UPSERT: u32 = 6;
const DELETE: u32 = 7;
const BASE_VERSION: u32 = 8;
const MASK: u32 = 9;
const RESOLUTION: u32 = 10;
const UPDATE_TIME: u32 = 11;
const TRANSFORMS: u32 = 12;

/// A validated mutation with a complete key.
#[derive(Clone, Debug)]
pub struct Mutation {
    /// The group of its entity.
    pub group: GroupId,
    /// The key, if it was completed with an id from `allocate`.
    pub allocated: Option<pb::Key>,
    /// The project that asks for it.
    pub(super) tenant: Tenant,
    /// What goes into the log.
    pub(super) change: Change<'static>,
    /// Of the group and the change, as they were made.
    pub(super) checksum: u64,
}

/// A mutation as the log holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change<'a> {
    /// The key of the entity's row.
    #[serde(borrow, serialize_with = "codec::as_bytes")]
    pub row: Cow<'a, [u8]>,
    /// What is done to the entity.
    pub verb: Verb,
    /// An `Entity` in normal form, which is stored as it is unless there is a mask or a transform.
    /// That of a delete has only a key.
    #[serde(borrow, serialize_with = "codec::as_bytes")]
    pub entity: Cow<'a, [u8]>,
    /// Only these properties are taken from `entity`. The stored entity keeps its others.
    pub mask: Option<Mask>,
    /// These are applied in order, after the mask.
    pub transforms: Vec<Transform>,
    /// The mutation applies only if this holds.
    pub precondition: Option<Precondition>,
}

/// A hash of a commit's mutations, which tells a copy of that commit from another commit under the same id. It is
/// taken of their normal forms, so the order in which a client has encoded an entity's properties does not matter.
/// With 64 bits, a pair that collides could be found in minutes (bug 1017).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    /// The fingerprint of a commit that has these mutations.
    pub fn of(mutations: &[Mutation]) -> Fingerprint {
        Fingerprint::of_changes(mutations.iter().map(|mutation| &mutation.change))
    }

    pub(super) fn of_changes<'a>(changes: impl Iterator<Item = &'a Change<'a>>) -> Fingerprint {
        let add = |hash, change| codec::with_encoded(&(hash, change), codec::strong_hash);
        Fingerprint(changes.fold([0; 16], add))
    }
}

/// What a mutation does to its entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verb {
    /// Writes an entity that must not exist yet.
    Insert,
    /// Writes an entity that must exist already.
    Update,
    /// Writes an entity whether it exists or not.
    Upsert,
    /// Deletes an entity if it exists.
    Delete,
}

/// The version that a mutation expects its entity to have.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Precondition {
    /// The base version, or the update time in microseconds.
    pub version: u64,
    /// Only a base version can say that an entity was missing. An update time cannot.
    pub may_be_missing: bool,
    /// A conflict fails the whole commit, instead of skipping this mutation.
    pub fatal: bool,
}

/// The fields of a `Mutation` in a request, which have not been checked.
#[derive(Default)]
struct Unchecked<'a> {
    /// The verb, and the encoded `Entity`, or for a delete the encoded `Key`.
    operation: Option<(Verb, &'a [u8])>,
    /// The expected version, and whether it was given as a base version.
    expected: Option<(i64, bool)>,
    resolution: i32,
    mask: Option<pb::PropertyMask>,
    transforms: SmallVec<[&'a [u8]; 4]>,
}

impl<'a> Unchecked<'a> {
    fn parse(mut encoded: &'a [u8]) -> Result<Unchecked<'a>, Irregular> {
        let mut given = Unchecked::default();
        while let Some(field) = take_field(&mut encoded)? {
            match field {
                (number @ (INSERT | UPDATE | UPSERT | DELETE), Field::Bytes(subject))
                    if given.operation.is_none() =>
                {
                    let verbs = [Verb::Insert, Verb::Update, Verb::Upsert, Verb::Delete];
                    given.operation = Some((verbs[(number - INSERT) as usize], subject));
                }
                (BASE_VERSION, Field::Number(version)) => given.expected = Some((version as i64, true)),
                (UPDATE_TIME, Field::Bytes(time)) if given.expected.is_none() => {
                    given.expected = Some((value::micros(wire::timestamp(time)?), false));
                }
                (RESOLUTION, Field::Number(resolution)) => given.resolution = resolution as i32,
                (MASK, Field::Bytes(mask)) if given.mask.is_none() => given.mask = Some(parse_mask(mask)?),
                (TRANSFORMS, Field::Bytes(transform)) => given.transforms.push(transform),
                _ => return Err(Irregular),
            }
        }
        Ok(given)
    }

    fn precondition(&self) -> Result<Option<Precondition>, Invalid> {
        let Ok(resolution) = Resolution::try_from(self.resolution) else {
            refuse!("a mutation has an unknown conflict resolution strategy")
        };
        let (version, may_be_missing) = match self.expected {
            Some(expected) => expected,
            None if resolution == Resolution::StrategyUnspecified => return Ok(None),
            None => refuse!("a conflict resolution strategy needs a base version or an update time"),
        };
        let Ok(version) = version.try_into() else { refuse!("a base version or an update time is negative") };
        Ok(Some(Precondition { version, may_be_missing, fatal: resolution == Resolution::Fail }))
    }
}

fn parse_mask(mut encoded: &[u8]) -> Result<pb::PropertyMask, Irregular> {
    let mut mask = pb::PropertyMask::default();
    while let Some(field) = take_field(&mut encoded)? {
        let (1, Field::Bytes(path)) = field else { return Err(Irregular) };
        mask.paths.push(wire::string(path)?.to_owned());
    }
    Ok(mask)
}

impl Mutation {
    /// Checks one request's encoded mutations, each and together. `allocate` gives a positive id for an
    /// incomplete key. It is told the place of the mutation, and may be asked twice for the same place.
    pub fn parse_commit<'a>(
        scope: Scope,
        encoded: impl IntoIterator<Item = &'a [u8]>,
        transactional: bool,
        allocate: impl Fn(usize) -> i64,
    ) -> Result<Vec<Mutation>, ParseError> {
        let (mut mutations, mut bytes) = (Vec::new(), 0);
        for (place, encoded) in encoded.into_iter().enumerate() {
            let mutation = match Mutation::parse_regular(scope, encoded, || allocate(place)) {
                Ok(mutation) => mutation,
                Err(_) => Mutation::new(scope, pb::Mutation::decode(encoded)?, || allocate(place))?,
            };
            bytes += mutation.change.size();
            if bytes > MAX_COMMIT_BYTES {
                return Err(ParseError::Invalid(Invalid::Argument(format!(
                    "with the project filled into every key, the commit has more than {} MiB: split it",
                    MAX_COMMIT_BYTES >> 20
                ))));
            }
            mutations.push(mutation);
        }
        Mutation::check_repeats(&mutations, transactional)?;
        Ok(mutations)
    }

    /// Does the same as [`Mutation::parse_commit`] for mutations that have been decoded.
    pub fn of_commit(
        scope: Scope,
        given: impl IntoIterator<Item = pb::Mutation>,
        transactional: bool,
        allocate: impl Fn(usize) -> i64,
    ) -> Result<Vec<Mutation>, Invalid> {
        let encoded = Vec::from_iter(given.into_iter().map(|mutation| mutation.encode_to_vec()));
        let parsed =
            Mutation::parse_commit(scope, encoded.iter().map(Vec::as_slice), transactional, allocate);
        parsed.map_err(|error| match error {
            ParseError::Invalid(invalid) => invalid,
            ParseError::Malformed(_) => Irregular.into(),
        })
    }

    /// Checks one decoded mutation. `allocate` gives a positive id, if the key needs one.
    #[inline(never)]
    pub fn new(
        scope: Scope,
        mutation: pb::Mutation,
        allocate: impl FnOnce() -> i64,
    ) -> Result<Mutation, Invalid> {
        Mutation::parse_regular(scope, &mutation.encode_to_vec(), allocate)
    }

    fn parse_regular(
        scope: Scope,
        encoded: &[u8],
        allocate: impl FnOnce() -> i64,
    ) -> Result<Mutation, Invalid> {
        let given = Unchecked::parse(encoded)?;
        let precondition = given.precondition()?;
        let Some((mut verb, subject)) = given.operation else {
            refuse!("a mutation must be an insert, an update, an upsert or a delete")
        };
        let entity = match verb {
            Verb::Delete => Entity { key: Some(subject), ..Entity::default() },
            _ => Entity::parse(subject)?,
        };
        let Some(key) = entity.key else { refuse!("an entity to be written has no key") };
        let mut key = Key::parse(key)?;
        let incomplete = key.path.last_mut().filter(|last| last.id.is_none());
        let is_allocated = incomplete.is_some() && matches!(verb, Verb::Insert | Verb::Upsert);
        if let Some(last) = incomplete.filter(|_| is_allocated) {
            last.id = Some(Id::Number(allocate()));
            // Should the id be taken after all, that must not overwrite somebody's entity.
            verb = Verb::Insert;
        }
        let is_erasure = verb == Verb::Delete
            && matches!(key.path[..], [_, last] if last.kind == layout::GROUP_KIND.as_bytes() && matches!(last.id, Some(Id::Number(1))));
        let order = is_erasure.then(|| key.path.pop()).flatten();
        scope.check_unreserved(&mut key, true)?;
        key.path.extend(order);
        require!(
            !is_erasure || precondition.is_none(),
            "an erasure cannot have a base version or an update time"
        );
        let mut normal = Vec::with_capacity(subject.len() + 64);
        let mut normalize = |entity: &Entity| {
            normal.clear();
            key.put(&mut normal, field::KEY);
            value::normalize_properties(scope, entity, Nesting::OUTERMOST.inner()?, &mut normal)
        };
        let mask = Mask::parse(given.mask.filter(|_| verb != Verb::Delete));
        let mut takings = Vec::new();
        // The name that asks for a number is reserved, so no other entity need be searched for it.
        if let Err(invalid) = normalize(&entity) {
            let room = MAX_TRANSFORMS.saturating_sub(given.transforms.len());
            let mask = mask.as_ref().ok().and_then(Option::as_ref);
            let numbered = numbers::set_apart(subject, mask, room)?.ok_or(invalid)?;
            normalize(&Entity::parse(&numbered.plain)?)?;
            takings = numbered.transforms;
        }

        require!(verb != Verb::Delete || given.transforms.is_empty(), "a delete cannot have transforms");
        require!(
            given.transforms.len() <= MAX_TRANSFORMS,
            "a mutation has more than {MAX_TRANSFORMS} transforms"
        );
        let row = layout::entity_row(&key).to_vec();
        let is_letter = layout::is_letter(&row);
        require!(!is_letter || takings.is_empty(), "the message {} cannot take a number", key.describe());
        if !is_letter {
            limits::check(&normal, Format::NEWEST)?
                .map_err(|excess| Invalid::Argument(excess.describe(&key.describe())))?;
        }
        let change = Change {
            row: row.into(),
            verb,
            entity: normal.into(),
            mask: mask?,
            transforms: given
                .transforms
                .iter()
                .map(|one| Transform::parse(scope, one))
                .chain(takings.into_iter().map(Ok))
                .collect::<Result<_, _>>()?,
            precondition,
        };
        if is_letter {
            Letter::check(scope, &change)?;
        }
        let allocated = is_allocated.then(|| pb::Key::from(&key));
        Ok(Mutation { allocated, ..Mutation::of(scope.tenant(), key.group()?, change) })
    }

    pub(crate) fn of(tenant: Tenant, group: GroupId, change: Change<'static>) -> Mutation {
        Mutation { group, allocated: None, tenant, checksum: codec::checksum(&(group, &change)), change }
    }

    /// Whether it puts a letter in its group's outbox.
    pub fn sends(&self) -> bool {
        layout::is_letter(&self.change.row)
    }

    /// Whether it takes a number from its group's root.
    pub fn takes_numbers(&self) -> bool {
        self.change.takes_numbers()
    }

    /// Whether it is a delete.
    pub fn deletes(&self) -> bool {
        self.change.verb == Verb::Delete
    }

    /// Whether it orders the erasure of its group.
    pub fn erases(&self) -> bool {
        layout::is_erasure(&self.change.row)
    }

    /// The same mutation for another group, which is one that no key leads to.
    #[must_use]
    pub fn for_group(self, group: GroupId) -> Mutation {
        Mutation { group, checksum: codec::checksum(&(group, &self.change)), ..self }
    }

    /// The key of its group's root.
    pub fn root(&self) -> pb::Key {
        let key = wire::take_delimited(&mut &self.change.entity[..], field::KEY)
            .and_then(|key| Key::parse(key).ok());
        let mut key = key.expect("an entity in normal form begins with its key");
        key.path.truncate(1);
        pb::Key::from(&key)
    }

    /// A hash of a commit's mutations that depends neither on their encoding nor on the ids that their keys were given.
    pub fn hash_as_given(mutations: &[Mutation]) -> [u8; 16] {
        mutations.iter().fold([0; 16], |hash, Mutation { allocated, change, .. }| {
            let Some(mut key) = allocated.clone() else {
                return codec::with_encoded(&(hash, change), codec::strong_hash);
            };
            key.path.last_mut().expect("a key has a path").id_type = None;
            let mut properties = &change.entity[..];
            wire::take_delimited(&mut properties, field::KEY);
            let (row, entity, mask, transforms) =
                (Cow::default(), properties.into(), change.mask.clone(), change.transforms.clone());
            let change = Change { row, entity, mask, transforms, ..*change };
            codec::with_encoded(&(hash, change, key.encode_to_vec()), codec::strong_hash)
        })
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        let decoded = |key: &pb::Key| key.encoded_len() + size_of_val(&key.path[..]);
        let allocated = self.allocated.as_ref().map_or(0, decoded);
        size_of::<Mutation>() + self.change.row.len() + self.change.size() + allocated
    }

    /// The most bytes that its result can take in the reply to a commit.
    pub fn max_result_bytes(&self) -> usize {
        let key = self.allocated.as_ref().map_or(0, |key| 3 + key.encoded_len());
        let transforms = self.change.transforms.len() * TRANSFORM_RESULT_BYTES;
        let content = key + PLAIN_RESULT_BYTES + transforms;
        1 + wire::varint_size(content as u64) + content
    }

    /// Applies Datastore's rules for several mutations of one entity in one request.
    fn check_repeats(mutations: &[Mutation], transactional: bool) -> Result<(), Invalid> {
        let entity = |place: usize| (&mutations[place].change.row, mutations[place].group);
        let mut places: SmallVec<[usize; 8]> = (0..mutations.len()).collect();
        places.sort_unstable_by_key(|&place| (entity(place), place));
        let repeats = places.windows(2).filter(|pair| entity(pair[0]) == entity(pair[1]));
        let repeats = repeats.map(|pair| (mutations[pair[0]].change.verb, pair[1]));
        let is_refused = |&(before, place): &(Verb, usize)| match mutations[place].change.verb {
            _ if !transactional => true,
            Verb::Insert => before != Verb::Delete,
            Verb::Update => before == Verb::Delete,
            Verb::Upsert | Verb::Delete => false,
        };
        let Some((before, place)) = repeats.filter(is_refused).min_by_key(|(_, place)| *place) else {
            return Ok(());
        };
        let change = &mutations[place].change;
        require!(transactional, "a commit outside a transaction has two mutations of {}", change.describe());
        refuse!("{:?} cannot follow {before:?} of {} in one commit", change.verb, change.describe())
    }
}

impl Change<'_> {
    /// The bytes of its values and of its paths.
    pub fn size(&self) -> usize {
        let transforms = self.transforms.iter().map(Transform::size);
        self.entity.len() + self.mask.as_ref().map_or(0, Mask::size) + transforms.sum::<usize>()
    }

    /// The key of its entity, as error messages show it.
    pub fn describe(&self) -> String {
        stored::describe(&self.entity)
    }

    /// Whether it can be decided. An entity that indexes or reads could not use would stop every replica.
    pub fn is_well_formed(&self) -> bool {
        layout::split_entity_row(&self.row).is_ok()
            && is_valid_entity(&self.entity)
            && self.mask.as_ref().is_none_or(Mask::is_well_formed)
            && self.transforms.iter().all(Transform::is_well_formed)
    }

    /// Whether it takes a [number](numbers), and so writes its group's root too.
    pub fn takes_numbers(&self) -> bool {
        self.transforms.iter().any(|it| it.as_next().is_some())
    }

    /// Whether its entity is stored as it is.
    pub fn is_verbatim(&self) -> bool {
        self.mask.is_none() && self.transforms.is_empty()
    }
}
