//! Checking a mutation, as far as that needs no data.

use std::collections::HashMap;

use bytes::Bytes;
use quorate_protocol::{GroupId, Tenant};
use serde::{Deserialize, Serialize};

use super::transform::Transform;
use crate::error::{refuse, require};
use crate::mask::Mask;
use crate::pb::key::path_element::IdType;
use crate::pb::mutation::{
    ConflictDetectionStrategy as Detection, ConflictResolutionStrategy as Resolution, Operation,
};
use crate::{Invalid, Scope, describe, group_of, layout, pb, stored, value};

const MAX_TRANSFORMS: usize = 500;
/// A request's keys may leave out their project and database, and filling those in can make it twenty
/// times as large. This bounds what it becomes, which is what every replica must hold and write.
const MAX_COMMIT_BYTES: usize = 16 << 20;

/// A validated mutation with a complete key.
#[derive(Clone, Debug)]
pub struct Mutation {
    pub group: GroupId,
    /// The key, if it was completed with an id from `allocate`.
    pub allocated: Option<pb::Key>,
    pub(super) tenant: Tenant,
    pub(super) change: Change,
}

/// A mutation as the log holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub row: Vec<u8>,
    pub verb: Verb,
    /// An encoded `Entity`, which is stored as it is unless there is a mask or a transform.
    /// That of a delete has only a key.
    pub entity: Bytes,
    pub mask: Option<Mask>,
    pub transforms: Vec<Transform>,
    pub precondition: Option<Precondition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verb {
    Insert,
    Update,
    Upsert,
    Delete,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Precondition {
    pub version: u64,
    /// Only a version can say that an entity was missing; an update time cannot.
    pub may_be_missing: bool,
    /// A conflict fails the whole commit, instead of skipping this mutation.
    pub fatal: bool,
}

impl Mutation {
    /// Checks one request's mutations, each and together. `allocate` is told the place of the one that asks.
    pub fn of_commit(
        scope: Scope,
        given: impl IntoIterator<Item = pb::Mutation>,
        transactional: bool,
        allocate: impl Fn(usize) -> i64,
    ) -> Result<Vec<Mutation>, Invalid> {
        let (mut mutations, mut bytes) = (Vec::new(), 0);
        for (place, mutation) in given.into_iter().enumerate() {
            let mutation = Mutation::new(scope, mutation, || allocate(place))?;
            bytes += mutation.change.size();
            require!(
                bytes <= MAX_COMMIT_BYTES,
                "with the project filled into every key, the commit has more than {} MiB: split it",
                MAX_COMMIT_BYTES >> 20
            );
            mutations.push(mutation);
        }
        Mutation::check_repeats(&mutations, transactional)?;
        Ok(mutations)
    }

    /// `allocate` gives a positive id, if the key needs one.
    pub fn new(
        scope: Scope,
        mutation: pb::Mutation,
        allocate: impl FnOnce() -> i64,
    ) -> Result<Mutation, Invalid> {
        let precondition = Precondition::parse(&mutation)?;
        let (mut verb, mut entity) = match mutation.operation {
            Some(Operation::Insert(entity)) => (Verb::Insert, entity),
            Some(Operation::Update(entity)) => (Verb::Update, entity),
            Some(Operation::Upsert(entity)) => (Verb::Upsert, entity),
            Some(Operation::Delete(key)) => {
                (Verb::Delete, pb::Entity { key: Some(key), ..Default::default() })
            }
            None => refuse!("a mutation must be an insert, an update, an upsert or a delete"),
        };
        let Some(key) = &mut entity.key else { refuse!("an entity to be written has no key") };
        let incomplete = key.path.last_mut().filter(|last| last.id_type.is_none());
        let allocated = incomplete.is_some() && matches!(verb, Verb::Insert | Verb::Upsert);
        if let Some(last) = incomplete.filter(|_| allocated) {
            last.id_type = Some(IdType::Id(allocate()));
            // Should the id be taken after all, that must not overwrite somebody's entity.
            verb = Verb::Insert;
        }
        scope.check_writable(key, true)?;
        let (group, row, allocated) =
            (group_of(key)?, layout::entity_row(key), allocated.then(|| key.clone()));
        value::normalize_properties(scope, &mut entity)?;

        let transforms = mutation.property_transforms;
        require!(verb != Verb::Delete || transforms.is_empty(), "a delete cannot have transforms");
        require!(transforms.len() <= MAX_TRANSFORMS, "a mutation has more than {MAX_TRANSFORMS} transforms");
        let change = Change {
            row,
            verb,
            entity: value::encode_within_limits(&entity)?.into(),
            mask: Mask::parse(mutation.property_mask.filter(|_| verb != Verb::Delete))?,
            transforms: transforms
                .into_iter()
                .map(|one| Transform::parse(scope, one))
                .collect::<Result<_, _>>()?,
            precondition,
        };
        Ok(Mutation { group, allocated, tenant: scope.tenant(), change })
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        size_of::<Mutation>() + self.change.row.len() + self.change.size()
    }

    /// How many transforms it has. Each gives one value of its result.
    pub fn transforms(&self) -> usize {
        self.change.transforms.len()
    }

    /// Datastore's rules for several mutations of one entity in one request.
    fn check_repeats(mutations: &[Mutation], transactional: bool) -> Result<(), Invalid> {
        let mut last = HashMap::with_capacity(mutations.len());
        for Mutation { group, change, .. } in mutations {
            let Some(before) = last.insert((group, &change.row), change.verb) else { continue };
            let key = || change.describe();
            require!(transactional, "a commit outside a transaction has two mutations of {}", key());
            let impossible = match change.verb {
                Verb::Insert => before != Verb::Delete,
                Verb::Update => before == Verb::Delete,
                Verb::Upsert | Verb::Delete => false,
            };
            require!(!impossible, "{:?} cannot follow {before:?} of {} in one commit", change.verb, key());
        }
        Ok(())
    }
}

impl Change {
    /// The bytes of its values and of its paths.
    fn size(&self) -> usize {
        let transforms = self.transforms.iter().map(Transform::size);
        self.entity.len() + self.mask.as_ref().map_or(0, Mask::size) + transforms.sum::<usize>()
    }

    pub fn describe(&self) -> String {
        let key = stored::decode(&self.entity).ok().and_then(|entity| entity.key);
        key.as_ref().map(describe).unwrap_or_default()
    }

    /// Whether it can be decided. An entity that indexes or reads could not use would stop every replica.
    pub fn is_well_formed(&self) -> bool {
        layout::split_entity_row(&self.row).is_ok()
            && stored::is_readable(&self.entity)
            && self.transforms.iter().all(|transform| transform.operand().is_ok())
    }

    pub fn is_verbatim(&self) -> bool {
        self.mask.is_none() && self.transforms.is_empty()
    }
}

impl Precondition {
    fn parse(mutation: &pb::Mutation) -> Result<Option<Precondition>, Invalid> {
        let Ok(resolution) = Resolution::try_from(mutation.conflict_resolution_strategy) else {
            refuse!("a mutation has an unknown conflict resolution strategy")
        };
        let (version, may_be_missing) = match &mutation.conflict_detection_strategy {
            Some(Detection::BaseVersion(version)) => (*version, true),
            Some(Detection::UpdateTime(time)) => (value::micros(time), false),
            None if resolution == Resolution::StrategyUnspecified => return Ok(None),
            None => refuse!("a conflict resolution strategy needs a base version or an update time"),
        };
        let Ok(version) = version.try_into() else { refuse!("a base version or an update time is negative") };
        Ok(Some(Precondition { version, may_be_missing, fatal: resolution == Resolution::Fail }))
    }
}
