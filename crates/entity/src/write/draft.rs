//! Working out one transaction's mutations apart from the group's rows, because a later one may yet fail them all.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;

use super::budget::{Budget, Interrupt};
use super::deletions::Deletions;
use super::editor::Editor;
use super::mutation::{Change, Precondition, Verb};
use super::outcome::Effect;
use super::transform::{self, Transform};
use super::{Format, Refusal, Subject, numbers};
use crate::head::Head;
use crate::indexed::levels_of_values;
use crate::message::Entity;
use crate::queue::{Backlog, Letter};
use crate::rows::continue_if;
use crate::stored::{self, Stored};
use crate::{Corrupt, Rows, layout, limits, pb, weight};

/// A commit may delete many large entities, so only this much of what they held is kept in memory.
const MAX_KEPT_BYTES: usize = 1 << 20;

/// An entity's row before and after a transaction.
pub struct Revision {
    /// The row before the transaction. The outer `None` means that it was not kept, and has to be read again.
    pub before: Option<Option<Bytes>>,
    /// The row after the transaction, or `None` if the entity is deleted.
    pub after: Option<Bytes>,
}

/// The numbers that one mutation has taken.
#[derive(Default)]
struct Taken {
    numbers: Vec<pb::Value>,
    /// The mutation writes the root, and so must store the counters itself.
    is_for_the_root: bool,
    /// The root's row as the transaction has read it, if the mutation may write its counters back. The inner `None` is a missing root.
    root_as_read: Option<Option<Bytes>>,
}

/// The changes that a transaction has made so far.
pub struct Draft<'a> {
    /// The version that the transaction's writes will have.
    pub version: u64,
    now: u64,
    /// By how much its version and its stamp are above their times.
    offset: u64,
    /// The rules by which it is decided.
    pub format: Format,
    kept_bytes: usize,
    /// The record of deletions, once a precondition has needed it.
    deletions: Option<Deletions>,
    /// The entities that have changed, by the keys of their rows.
    pub revisions: BTreeMap<Cow<'a, [u8]>, Revision>,
    /// The [letters](crate::queue) that it sends, in order.
    pub letters: Vec<Bytes>,
    /// It has the group forget which entities it has had.
    pub erases: bool,
    raised: numbers::Raised<'a>,
}

impl<'a> Draft<'a> {
    /// An empty draft for a transaction of this format that is stamped `now`.
    pub fn new(head: &Head, now: u64, format: Format) -> Draft<'a> {
        Draft {
            version: now.max(head.last_in_order().saturating_add(1)),
            now,
            offset: 0,
            format,
            kept_bytes: 0,
            deletions: None,
            letters: Vec::new(),
            erases: false,
            raised: numbers::Raised::default(),
            revisions: BTreeMap::new(),
        }
    }

    /// Gives it a version above its entry's floor.
    pub fn above(self, floor: u64) -> Draft<'a> {
        Draft { version: self.version.max(floor.saturating_add(1)), ..self }
    }

    /// Has its entities' times lag their version by this [offset](crate::Offsets).
    pub fn with_offset(self, offset: u64) -> Draft<'a> {
        Draft { offset, ..self }
    }

    /// Tells it the transaction's encoded read set, which has passed its check.
    pub fn after_reading(mut self, read_set: &'a [u8]) -> Draft<'a> {
        self.raised.read_set = read_set;
        self
    }

    /// Works out one more mutation, and returns its result. A refusal fails the whole transaction.
    pub fn add<R: Rows>(
        &mut self,
        rows: &R,
        head: &Head,
        change: &'a Change<'a>,
        budget: &mut Budget,
    ) -> Result<Effect, Interrupt<R::Error>> {
        if layout::is_letter(&change.row) && self.format != Format::Four {
            Letter::open(&change.entity).map_err(|_| Interrupt::Refused(Refusal::Garbled))?;
            self.letters.push(Bytes::copy_from_slice(&change.entity));
            return Ok(Effect::default());
        }
        if layout::is_erasure(&change.row) && self.format >= Format::Six {
            self.erases = true;
            return Ok(Effect::default());
        }
        let refuse = |why: fn(Subject) -> Refusal| Err(Interrupt::Refused(why(Subject::of(&change.entity))));
        let row = self.load(rows, &change.row, budget)?;
        let current = row.as_deref().map(Stored::parse).transpose()?;
        let (version, time) = (self.version, self.version.saturating_sub(self.offset));
        let created = current.map(Stored::created).transpose()?.unwrap_or(time);
        let age = |earlier| version.saturating_sub(earlier);
        let age_of_creation = if created == time { 0 } else { age(created) };
        let encode = |entity: &[u8]| Stored::encode_dated(entity, version, [created, time]);

        let holds = match (change.precondition, current) {
            (None, _) => true,
            (Some(Precondition { version: time, may_be_missing: false, .. }), Some(current)) => {
                current.updated()? == time
            }
            (Some(precondition), Some(current)) => current.version == precondition.version,
            (Some(precondition), None) => self.holds_of_missing(rows, head, change, precondition, budget)?,
        };
        if !holds {
            if change.precondition.is_some_and(|precondition| precondition.fatal) {
                return refuse(Refusal::Conflict);
            }
            let ages = current.map(|current| (age_of_creation, age(current.version)));
            return Ok(Effect { ages, conflict: true, transformed: Vec::new() });
        }
        let mut effect = Effect::default();
        let root_as_read = self.root_as_read(rows, change, budget)?;
        let after = match (change.verb, current) {
            // A root that the transaction has found missing exists only for the sake of its counters.
            (Verb::Insert, Some(_)) if root_as_read != Some(None) => return refuse(Refusal::AlreadyExists),
            (Verb::Update, None) => return refuse(Refusal::NotFound),
            (Verb::Delete, None) => return Ok(effect),
            (Verb::Delete, Some(_)) => None,
            _ if change.is_verbatim() && root_as_read.is_none() => Some(encode(&change.entity)),
            _ => {
                let taken = Taken { root_as_read, ..self.take_numbers(rows, change, budget)? };
                Some(encode(&self.edit(change, current, &taken, &mut effect, budget)?))
            }
        };
        effect.ages = after.as_ref().map(|_| (age_of_creation, 0));
        self.revise(&change.row[..], row, after);
        Ok(effect)
    }

    /// An entity's row as the mutations so far have left it.
    fn load<R: Rows>(
        &self,
        rows: &R,
        row: &[u8],
        budget: &mut Budget,
    ) -> Result<Option<Bytes>, Interrupt<R::Error>> {
        let value = match self.revisions.get(row) {
            Some(revision) => revision.after.clone(),
            None => rows.get(row).map_err(Interrupt::Failed)?,
        };
        budget.load_to_write(value.as_ref().map_or(0, Bytes::len))?;
        Ok(value)
    }

    /// See [`Taken::root_as_read`]. The check of the read set has shown that the stored root is the one that was read.
    fn root_as_read<R: Rows>(
        &mut self,
        rows: &R,
        change: &Change,
        budget: &mut Budget,
    ) -> Result<Option<Option<Bytes>>, Interrupt<R::Error>> {
        if self.format < Format::Seven || !self.raised.may_be_undone_by(&change.row) {
            return Ok(None);
        }
        let row = rows.get(&change.row).map_err(Interrupt::Failed)?;
        let bytes = row.as_ref().map_or(0, Bytes::len);
        budget.load_to_write(bytes)?;
        budget.edit(bytes)?;
        budget.edit_values(self.raised.counters.iter().map(|it| it.depth()).sum())?;
        Ok(Some(row))
    }

    /// Counts a mutation's [numbers] off in the root as it is before that mutation. A root that is missing is created.
    #[inline(never)]
    fn take_numbers<R: Rows>(
        &mut self,
        rows: &R,
        change: &'a Change<'a>,
        budget: &mut Budget,
    ) -> Result<Taken, Interrupt<R::Error>> {
        if !change.takes_numbers() {
            return Ok(Taken::default());
        }
        let (row, only_key) =
            numbers::root_of(&change.entity).or(Err(Interrupt::Refused(Refusal::Garbled)))?;
        let before = self.load(rows, &row, budget)?;
        let current = before.as_deref().map(Stored::parse).transpose()?;
        let entity = current.map_or(&only_key[..], |it| it.entity);
        budget.edit(entity.len())?;
        budget.edit_values(levels_of_values(entity))?;
        let root = Entity::parse(entity).map_err(stored::damaged)?;
        let mut editor = Editor::new(&root.properties);
        let mut taken = Taken { is_for_the_root: row == *change.row, ..Taken::default() };
        self.raised.root.clone_from(&row);
        for (counter, _) in change.transforms.iter().filter_map(Transform::as_next) {
            let refusal = || Interrupt::Refused(Refusal::NoNextNumber(Subject::of(entity)));
            taken.numbers.push(numbers::count(counter, &mut editor)?.ok_or_else(refusal)?);
            self.raised.counters.insert(counter);
        }
        if !taken.is_for_the_root {
            let edited = editor.encode(root.key.ok_or(stored::DAMAGED)?, entity.len() + 32);
            let edited = self.within_limits(edited, [entity, &[]])?;
            let time = self.version.saturating_sub(self.offset);
            let created = current.map(Stored::created).transpose()?.unwrap_or(time);
            let after = Stored::encode_dated(&edited, self.version, [created, time]);
            self.revise(row, before.clone(), Some(after));
        }
        Ok(taken)
    }

    /// Fails if it would erase a group that still has an entity afterwards.
    pub fn check_erasure<R: Rows>(&self, rows: &R) -> Result<(), Interrupt<R::Error>> {
        if !self.erases {
            return Ok(());
        }
        let mut has_entity = self.revisions.values().any(|it| it.after.is_some());
        rows.scan(&[layout::ENTITY][..]..&[layout::ENTITY + 1][..], false, &mut |row, _| {
            has_entity |= !self.revisions.contains_key(row);
            continue_if(!has_entity)
        })
        .map_err(Interrupt::Failed)?;
        if has_entity { Err(Interrupt::Refused(Refusal::NotEmpty)) } else { Ok(()) }
    }

    /// Fails unless the group's outbox has room for the letters.
    pub fn check_outbox(&self, head: &Head) -> Result<(), Refusal> {
        let overfills =
            |outbox: Backlog| self.letters.iter().fold(outbox, |outbox, it| outbox.with(it)).is_too_long();
        match head.unfinished.as_ref().and_then(|it| it.outbox) {
            _ if overfills(Backlog::default()) => Err(Refusal::TooManyLetters),
            Some(outbox) if overfills(outbox) => Err(Refusal::OutboxFull),
            _ => Ok(()),
        }
    }

    /// Notes what becomes of an entity's row.
    pub fn revise(&mut self, row: impl Into<Cow<'a, [u8]>>, before: Option<Bytes>, after: Option<Bytes>) {
        let bytes = before.as_ref().map_or(0, Bytes::len);
        self.kept_bytes += bytes;
        let before = (bytes == 0 || self.kept_bytes <= MAX_KEPT_BYTES).then_some(before);
        self.revisions.entry(row.into()).or_insert(Revision { before, after: None }).after = after;
    }

    /// Whether a missing entity has the version that a precondition expects. It has version 0, and also the version of
    /// any snapshot since which it has been missing. There is no such snapshot if this very transaction has deleted it.
    /// If that can no longer be told, the transaction is refused, since either answer might be wrong.
    fn holds_of_missing<R: Rows>(
        &mut self,
        rows: &R,
        head: &Head,
        change: &Change,
        Precondition { version, may_be_missing, .. }: Precondition,
        budget: &mut Budget,
    ) -> Result<bool, Interrupt<R::Error>> {
        if !may_be_missing || version == 0 {
            return Ok(may_be_missing);
        }
        if version > head.version
            || head.given_up.contains(&version)
            || self.revisions.contains_key(&change.row[..])
        {
            return Ok(false);
        }
        if version >= head.missing_since {
            return Ok(true);
        }
        let deletions = match &mut self.deletions {
            Some(deletions) => deletions,
            unread => unread.insert(Deletions::open(rows, head, budget)?),
        };
        deletions
            .is_missing_since(rows, &change.row, version, budget)?
            .ok_or_else(|| Interrupt::Refused(Refusal::BaseTooOld(Subject::of(&change.entity))))
    }

    /// Returns the encoded entity that a mask and transforms make.
    #[inline(never)]
    fn edit<E: From<Corrupt>>(
        &self,
        change: &Change,
        current: Option<Stored>,
        taken: &Taken,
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
        let old = properties_of(current.filter(|_| change.mask.is_some()))?;
        let states = taken.root_as_read.as_ref().map(|read| -> Result<_, Corrupt> {
            Ok([properties_of(read.as_deref().map(Stored::parse).transpose()?)?, properties_of(current)?])
        });
        let states = states.transpose()?;
        let mut editor = Editor::new(if change.mask.is_some() { &old.properties } else { &given.properties });
        if let Some(mask) = &change.mask {
            mask.copy(&given.properties, &mut editor)?;
        }
        if let Some(states) = &states {
            let mut states = states.each_ref().map(|it| Editor::new(&it.properties));
            for counter in &self.raised.counters {
                numbers::keep_count(counter, &mut states, &mut editor)?;
            }
        }
        effect.transformed.reserve_exact(change.transforms.len());
        let takings = change.transforms.iter().filter_map(Transform::as_next).zip(&taken.numbers);
        for ((_, place), number) in takings.clone() {
            let value = numbers::value_at(place, &mut editor)?.ok_or(Interrupt::Refused(Refusal::Garbled))?;
            value.value_type.clone_from(&number.value_type);
        }
        // Whatever the root's own mutation says of a counter, a number that it takes must not be given again.
        for ((counter, _), number) in takings.filter(|_| taken.is_for_the_root) {
            if self.format >= Format::Seven && !numbers::has_place_for(counter, &mut editor)? {
                return Err(Interrupt::Refused(Refusal::NoNextNumber(Subject::of(&change.entity))));
            }
            let value = counter.entry(&mut editor)?;
            let exclude_from_indexes = value.exclude_from_indexes || number.exclude_from_indexes;
            *value = pb::Value { exclude_from_indexes, ..number.clone() };
        }
        for transform in change.transforms.iter().filter(|it| it.as_next().is_none()) {
            effect.transformed.push(transform.apply(&mut editor, self.now.saturating_sub(self.offset))?);
        }
        effect.transformed.extend(taken.numbers.iter().map(transform::encode));
        let edited = editor.encode(given.key.ok_or(stored::DAMAGED)?, size + 64);
        self.within_limits(edited, [&change.entity[..], current.map_or(&[], |current| current.entity)])
    }

    /// Refuses an encoded entity that edits have taken beyond a limit.
    fn within_limits<E: From<Corrupt>>(
        &self,
        edited: Vec<u8>,
        made_of: [&[u8]; 2],
    ) -> Result<Vec<u8>, Interrupt<E>> {
        if self.format >= Format::Six && weight::has_outgrown_a_mutation(&edited, made_of) {
            return Err(Interrupt::Refused(Refusal::TooHeavy(Subject::of(&edited))));
        }
        match limits::check(&edited, self.format).map_err(stored::damaged)? {
            Ok(()) => Ok(edited),
            Err(excess) => Err(Interrupt::Refused(Refusal::Excess(Subject::of(&edited), excess))),
        }
    }
}

/// A missing entity has no properties.
fn properties_of(row: Option<Stored<'_>>) -> Result<Entity<'_>, Corrupt> {
    Ok(row.map(|it| Entity::parse(it.entity)).transpose().map_err(stored::damaged)?.unwrap_or_default())
}
