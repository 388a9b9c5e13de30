//! One transaction's mutations, worked out aside, because a later one may yet fail them all.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;

use super::Outcome;
use super::mutation::{Change, Precondition, Verb};
use super::outcome::Effect;
use super::transform::Transform;
use crate::head::Head;
use crate::stored::{self, Stored};
use crate::{Corrupt, Invalid, Rows, value};

/// A commit may delete any number of large entities, so what they held is not kept in memory.
const MOST_KEPT_BYTES: usize = 4096;
/// A small mutation with a mask or a transform rewrites a whole entity, on every replica.
const MOST_EDITED_BYTES: usize = 64 << 20;

/// An entity's row before and after a transaction.
pub struct Revision {
    /// `None` if it has to be read again.
    pub before: Option<Option<Bytes>>,
    pub after: Option<Bytes>,
}

pub struct Draft<'a> {
    /// What the transaction's writes will have.
    pub version: u64,
    now: u64,
    edited: usize,
    pub revisions: BTreeMap<&'a [u8], Revision>,
}

impl<'a> Draft<'a> {
    pub fn new(head: &Head, now: u64) -> Draft<'a> {
        Draft { version: now.max(head.version.saturating_add(1)), now, edited: 0, revisions: BTreeMap::new() }
    }

    /// The inner error is the outcome of the whole transaction.
    pub fn add<R: Rows>(
        &mut self,
        rows: &R,
        head: &Head,
        change: &'a Change,
    ) -> Result<Result<Effect, Outcome>, R::Error> {
        let row = match self.revisions.get(&change.row[..]) {
            Some(revision) => revision.after.clone(),
            None => rows.get(&change.row)?,
        };
        let current = row.as_deref().map(Stored::parse).transpose()?;
        let created = current.map(Stored::created).transpose()?.unwrap_or(self.version);
        let version = self.version;
        let age = |earlier| version.saturating_sub(earlier);

        if let Some(precondition) =
            change.precondition.filter(|&precondition| !holds(precondition, current, head))
        {
            if precondition.fatal {
                return Ok(Err(Outcome::Conflict { key: change.describe() }));
            }
            let ages = current.map(|current| (age(created), age(current.version)));
            return Ok(Ok(Effect { ages, conflict: true, transformed: Vec::new() }));
        }
        let mut effect = Effect::default();
        let after = match (change.verb, current) {
            (Verb::Insert, Some(_)) => return Ok(Err(Outcome::AlreadyExists { key: change.describe() })),
            (Verb::Update, None) => return Ok(Err(Outcome::NotFound { key: change.describe() })),
            (Verb::Delete, None) => return Ok(Ok(effect)),
            (Verb::Delete, Some(_)) => None,
            _ if change.is_verbatim() => Some(Stored::encode(&change.entity, self.version, created)),
            _ => match self.edit(change, current, &mut effect)? {
                Ok(entity) => Some(Stored::encode(&entity, self.version, created)),
                Err(invalid) => return Ok(Err(Outcome::Invalid(invalid))),
            },
        };
        effect.ages = after.as_ref().map(|_| (age(created), 0));
        let before = row.as_ref().is_none_or(|row| row.len() <= MOST_KEPT_BYTES).then_some(row);
        self.revisions.entry(&change.row).or_insert(Revision { before, after: None }).after = after;
        Ok(Ok(effect))
    }

    /// Returns the encoded entity that a mask and transforms make.
    fn edit(
        &mut self,
        change: &Change,
        current: Option<Stored>,
        effect: &mut Effect,
    ) -> Result<Result<Vec<u8>, Invalid>, Corrupt> {
        let arrays = change.transforms.iter().filter_map(Transform::array_bytes);
        let size = current.map_or(0, |current| current.entity.len())
            + change.entity.len()
            + arrays.clone().sum::<usize>();
        self.edited += size * arrays.count().max(1);
        if self.edited > MOST_EDITED_BYTES {
            let most = MOST_EDITED_BYTES >> 20;
            let why =
                format!("the commit's masks and transforms would rewrite more than {most} MiB: split it");
            return Ok(Err(Invalid::Argument(why)));
        }
        let mut entity = stored::decode(&change.entity)?;
        if let Some(mask) = &change.mask {
            let given =
                std::mem::replace(&mut entity, current.map(Stored::decode).transpose()?.unwrap_or_default());
            mask.copy(&given, &mut entity);
            entity.key = given.key;
        }
        for transform in &change.transforms {
            effect.transformed.push(transform.apply(&mut entity, self.now)?.encode_to_vec().into());
        }
        Ok(value::encode_within_limits(&entity))
    }
}

/// A missing entity has version 0, and also that of any snapshot in which it is sure to be missing.
fn holds(precondition: Precondition, current: Option<Stored>, head: &Head) -> bool {
    let Precondition { version, may_be_missing, .. } = precondition;
    match current {
        Some(current) => current.version == version,
        None => may_be_missing && (version == 0 || (head.missing_since..=head.version).contains(&version)),
    }
}
