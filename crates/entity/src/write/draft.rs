//! Working out one transaction's mutations apart from the group's rows, because a later one may yet fail them all.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Outcome;
use super::budget::{Budget, Interrupt};
use super::editor::Editor;
use super::mutation::{Change, Precondition, Verb};
use super::outcome::Effect;
use super::transform::Transform;
use crate::head::Head;
use crate::indexed::levels_of_values;
use crate::message::Entity;
use crate::stored::{self, Stored};
use crate::{Corrupt, Rows, value};

/// A commit may delete many large entities, so only this much of what they held is kept in memory.
const MAX_KEPT_BYTES: usize = 1 << 20;

/// An entity's row before and after a transaction.
pub struct Revision {
    /// The row before the transaction. The outer `None` means that it was not kept, and has to be read again.
    pub before: Option<Option<Bytes>>,
    /// The row after the transaction, or `None` if the entity is deleted.
    pub after: Option<Bytes>,
}

/// The changes that a transaction has made so far.
pub struct Draft<'a> {
    /// The version that the transaction's writes will have.
    pub version: u64,
    now: u64,
    kept_bytes: usize,
    /// The entities that have changed, by the keys of their rows.
    pub revisions: BTreeMap<&'a [u8], Revision>,
}

impl<'a> Draft<'a> {
    /// An empty draft for a transaction that is stamped `now`.
    pub fn new(head: &Head, now: u64) -> Draft<'a> {
        Draft {
            version: now.max(head.version.saturating_add(1)),
            now,
            kept_bytes: 0,
            revisions: BTreeMap::new(),
        }
    }

    /// Works out one more mutation, and returns its result. A refusal fails the whole transaction.
    pub fn add<R: Rows>(
        &mut self,
        rows: &R,
        head: &Head,
        change: &'a Change<'a>,
        budget: &mut Budget,
    ) -> Result<Effect, Interrupt<R::Error>> {
        let refuse = |outcome| Err(Interrupt::Refused(outcome));
        let revision = self.revisions.get(&change.row[..]);
        let is_revised = revision.is_some();
        let row = match revision {
            Some(revision) => revision.after.clone(),
            None => rows.get(&change.row).map_err(Interrupt::Failed)?,
        };
        let bytes = row.as_ref().map_or(0, Bytes::len);
        budget.load_to_write(bytes)?;
        let current = row.as_deref().map(Stored::parse).transpose()?;
        let created = current.map(Stored::created).transpose()?.unwrap_or(self.version);
        let version = self.version;
        let age = |earlier| version.saturating_sub(earlier);

        if let Some(precondition) =
            change.precondition.filter(|&precondition| !holds(precondition, current, is_revised, head))
        {
            if precondition.fatal {
                return refuse(Outcome::Conflict { key: change.describe() });
            }
            let ages = current.map(|current| (age(created), age(current.version)));
            return Ok(Effect { ages, conflict: true, transformed: Vec::new() });
        }
        let mut effect = Effect::default();
        let after = match (change.verb, current) {
            (Verb::Insert, Some(_)) => return refuse(Outcome::AlreadyExists { key: change.describe() }),
            (Verb::Update, None) => return refuse(Outcome::NotFound { key: change.describe() }),
            (Verb::Delete, None) => return Ok(effect),
            (Verb::Delete, Some(_)) => None,
            _ if change.is_verbatim() => Some(Stored::encode(&change.entity, self.version, created)),
            _ => {
                Some(Stored::encode(&self.edit(change, current, &mut effect, budget)?, self.version, created))
            }
        };
        effect.ages = after.as_ref().map(|_| (age(created), 0));
        self.kept_bytes += bytes;
        let before = (bytes == 0 || self.kept_bytes <= MAX_KEPT_BYTES).then_some(row);
        self.revisions.entry(&change.row[..]).or_insert(Revision { before, after: None }).after = after;
        Ok(effect)
    }

    /// Returns the encoded entity that a mask and transforms make.
    #[inline(never)]
    fn edit<E: From<Corrupt>>(
        &self,
        change: &Change,
        current: Option<Stored>,
        effect: &mut Effect,
        budget: &mut Budget,
    ) -> Result<Vec<u8>, Interrupt<E>> {
        let arrays = change.transforms.iter().filter_map(Transform::array_bytes);
        let size = current.map_or(0, |current| current.entity.len())
            + change.entity.len()
            + arrays.clone().sum::<usize>();
        let passes = arrays.count().max(1);
        budget.edit(size * passes)?;
        let levels = current.map_or(0, |current| levels_of_values(current.entity))
            + levels_of_values(&change.entity)
            + change.transforms.iter().map(Transform::levels).sum::<usize>();
        budget.edit_values(levels * passes)?;
        let given = Entity::parse(&change.entity).map_err(stored::damaged)?;
        let old = current.filter(|_| change.mask.is_some()).map(|current| Entity::parse(current.entity));
        let old = old.transpose().map_err(stored::damaged)?.unwrap_or_default();
        let mut editor = Editor::new(if change.mask.is_some() { &old.properties } else { &given.properties });
        if let Some(mask) = &change.mask {
            mask.copy(&given.properties, &mut editor)?;
        }
        effect.transformed.reserve_exact(change.transforms.len());
        for transform in &change.transforms {
            effect.transformed.push(transform.apply(&mut editor, self.now)?);
        }
        let edited = editor.encode(given.key.ok_or(stored::DAMAGED)?, size + 64);
        match value::check_limits(&edited).map_err(stored::damaged)? {
            Ok(()) => Ok(edited),
            Err(invalid) => Err(Interrupt::Refused(Outcome::Invalid(invalid))),
        }
    }
}

/// Whether an entity has the version that a precondition expects. A missing entity has version 0, and also the
/// version of any snapshot in which it is sure to be missing. There is no such snapshot if the entity `is_revised`,
/// since it is then this very transaction that has deleted it.
fn holds(precondition: Precondition, current: Option<Stored>, is_revised: bool, head: &Head) -> bool {
    let Precondition { version, may_be_missing, .. } = precondition;
    match current {
        Some(current) => current.version == version,
        None => {
            may_be_missing
                && (version == 0 || (!is_revised && (head.missing_since..=head.version).contains(&version)))
        }
    }
}
