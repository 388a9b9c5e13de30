//! Policies by which entities expire, and finding those that have.
//!
//! A policy gives each group that has its kind an index, with a row for each entity whose property is a timestamp. No query can use that
//! index, because it also has the values that are excluded from indexes. An expiry is an ordinary delete with a base version.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Finding, Look, Step};
use crate::error::require;
use crate::head::HeadSummary;
use crate::index::{GroupIndex, Index, Sort};
use crate::key::check_name;
use crate::message::{Content, Value};
use crate::ordered::Edge;
use crate::pb::mutation::{ConflictDetectionStrategy, Operation};
use crate::query::KEY_PROPERTY;
use crate::rows::{continue_if, try_scan};
use crate::short_bytes::ShortBytes;
use crate::stored::{self, DAMAGED, Stored};
use crate::{Catalog, Corrupt, Invalid, Mutation, ProjectIndex, Rows, Scope, layout, pb, value};

/// The depth of an index for expiry is this plus its [`Step`]. No key has an ancestor that deep.
const EXPIRY_DEPTH: u8 = 192;
/// In the key of such an index's row, this follows the index's number. The step, the time and the entity's path come after it.
const EXPIRY_ROW: u8 = 1;
const WITHIN: std::ops::RangeInclusive<Duration> =
    Duration::from_secs(10)..=Duration::from_secs(366 * 86_400);
/// One commit deletes no more entities than this, and no more once they have this many bytes.
const COMMIT_ENTITIES: usize = 500;
const COMMIT_BYTES: usize = 2 << 20;
/// One look finds enough for no more commits than this.
const MAX_COMMITS: usize = 16;

/// Says when the entities of one kind expire.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// The property that has the time. Only a timestamp counts.
    pub property: String,
    /// An entity is to be deleted no later than this after that time.
    pub within: Duration,
    /// Nothing is deleted before this time, in microseconds since 1970. A policy without one is paused.
    pub from: Option<u64>,
    /// When its first wait ends. A pause and its end do not shorten that.
    pub earliest: u64,
}

/// The policies, by project and then by kind. Each holds in all databases and namespaces of its project.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policies(pub BTreeMap<String, BTreeMap<String, Policy>>);

/// The deletes of some expired entities of one group, divided into commits.
#[derive(Default)]
pub struct Expired {
    /// Those commits.
    pub commits: Vec<Vec<Mutation>>,
    /// The size of the entities in the last.
    bytes: usize,
}

impl Policy {
    /// Checks a policy for this kind.
    pub fn check(&self, kind: &str) -> Result<(), Invalid> {
        for (what, name) in [("a policy's kind", kind), ("a policy's property", &self.property)] {
            check_name(what, name)?;
            require!(!crate::is_reserved(name.as_bytes()), "{what} cannot be the reserved name {name}");
        }
        require!(
            WITHIN.contains(&self.within),
            "a policy must allow from 10 seconds to 366 days for deleting an entity"
        );
        Ok(())
    }

    fn index(&self, kind: &str) -> Index {
        let columns = vec![Sort::ascending(&self.property), Sort::ascending(KEY_PROPERTY)];
        Index { kind: kind.into(), depth: EXPIRY_DEPTH + Step::within(self.within).0, columns }
    }
}

impl Policies {
    /// Adds the indexes that they need to a catalog.
    pub fn add_indexes(&self, catalog: &mut Catalog) {
        for (project, own) in &self.0 {
            let indexes =
                own.iter().map(|(kind, it)| ProjectIndex { index: it.index(kind), has_ancestor: true });
            catalog.of_projects.entry(project.clone()).or_default().extend(indexes);
        }
    }

    /// The same policies, all paused.
    #[must_use]
    pub fn paused(mut self) -> Policies {
        self.0.values_mut().flat_map(BTreeMap::values_mut).for_each(|policy| policy.from = None);
        self
    }

    /// The policy for an entity, if it has one.
    fn of(&self, entity: Stored) -> Result<Option<&Policy>, Corrupt> {
        let key = entity.key()?;
        let text = |bytes| str::from_utf8(bytes).map_err(|_| DAMAGED);
        let own = self.0.get(text(key.partition.ok_or(DAMAGED)?.project)?);
        Ok(own.zip(Some(text(key.path.last().ok_or(DAMAGED)?.kind)?)).and_then(|(own, kind)| own.get(kind)))
    }
}

impl Catalog {
    /// Whether any of its indexes is that of a policy.
    pub fn has_expiry(&self) -> bool {
        self.of_projects.values().flatten().any(|it| is_for_expiry(&it.index))
    }
}

/// Whether this is the index of a policy.
pub fn is_for_expiry(index: &Index) -> bool {
    index.depth >= EXPIRY_DEPTH
}

/// The time in an entity's property, in microseconds. Times before 1970 count as that year's first.
fn time_in(entity: Stored, property: &str) -> Result<Option<u64>, Corrupt> {
    let found = stored::properties(entity.entity).find(|(name, _)| *name == property.as_bytes());
    Ok(match found.map(|(_, value)| Value::parse(value)).transpose().map_err(stored::damaged)? {
        Some(Value { content: Some(Content::Timestamp(time)), .. }) => {
            Some(value::micros(time).max(0) as u64)
        }
        _ => None,
    })
}

/// The key of the row that an entity has in a policy's index, if it has one.
pub fn expiry_row(held: &GroupIndex, path: &[u8], entity: &[u8]) -> Result<Option<ShortBytes>, Corrupt> {
    let property = &held.index.columns.first().ok_or(Corrupt("an index for expiry"))?.property;
    let (prefix, step) = (layout::index_prefix(held.number), held.index.depth - EXPIRY_DEPTH);
    let row = |time: u64| ShortBytes::join(&[&prefix, &[EXPIRY_ROW, step], &time.to_be_bytes(), path]);
    Ok(time_in(Stored::parse(entity)?, property)?.map(row))
}

/// The step, the time and the path in the key of such a row.
pub(super) fn split_row(key: &[u8]) -> Option<(Step, u64, &[u8])> {
    let [EXPIRY_ROW, step @ 0..=31, rest @ ..] = layout::past_index_prefix(key)? else { return None };
    let (time, path) = rest.split_first_chunk()?;
    Some((Step(*step), u64::from_be_bytes(*time), path))
}

/// Shows the entities in an index for expiry by their times, each with the key of its row.
fn each_by_time<R: Rows>(
    rows: &R,
    held: &GroupIndex,
    mut visit: impl FnMut(u64, &[u8]) -> Result<ControlFlow<()>, R::Error>,
) -> Result<(), R::Error> {
    let (prefix, kind) = (layout::index_prefix(held.number), layout::kind_prefix(&held.index.kind));
    try_scan(rows, &(prefix.clone()..Edge::LAST.under(&prefix)), false, |key, _| {
        let (_, time, path) = split_row(key).ok_or(Corrupt("a row of an index for expiry"))?;
        visit(time, &ShortBytes::join(&[&kind, path]))
    })
}

fn indexes_for_expiry<R: Rows>(rows: &R) -> Result<impl Iterator<Item = GroupIndex>, R::Error> {
    let all = HeadSummary::load(rows)?.indexes.into_iter();
    Ok(all.filter(|held| is_for_expiry(&held.index) && held.is_kept_up()))
}

impl Look {
    /// Whether some of the group's entities are to be deleted. It reads one row of each policy's index, and at most that row's entity.
    pub fn for_expiry<R: Rows>(self, rows: &R, policies: &Policies) -> Result<Finding, R::Error> {
        let mut soonest = Finding::Nothing;
        for held in indexes_for_expiry(rows)? {
            each_by_time(rows, &held, |time, row| {
                soonest = soonest.or(self.for_first(rows, policies, &held.index, time, row)?);
                Ok(ControlFlow::Break(()))
            })?;
        }
        Ok(soonest)
    }

    fn for_first<R: Rows>(
        self,
        rows: &R,
        policies: &Policies,
        index: &Index,
        time: u64,
        row: &[u8],
    ) -> Result<Finding, R::Error> {
        let step = Step((index.depth - EXPIRY_DEPTH).min(31));
        let due = step.round_up(time, self.group);
        if let later @ Finding::Later(_) = self.at(due, step) {
            return Ok(later);
        }
        let row = rows.get(row)?.ok_or(Corrupt("an index for expiry"))?;
        let entity = Stored::parse(&row)?;
        let policy = policies.of(entity)?.filter(|it| it.index(&index.kind) == *index);
        let next_step = step.round_up(self.now + 1, self.group);
        Ok(match policy.and_then(|it| it.from) {
            // The other regions give the first its time also where the entity was due before it could be deleted.
            Some(from) if from <= self.now => {
                let written = Some(entity.updated()?).filter(|&it| it <= self.now).unwrap_or(0);
                self.at(due.max(from.max(written) / super::SECOND), step)
            }
            // The policy may be changed meanwhile.
            _ => Finding::Later(next_step),
        })
    }

    /// The deletes of the group's first expired entities. The indexes only lead to those: each is judged by its own property.
    pub fn expired<R: Rows>(self, rows: &R, policies: &Policies) -> Result<Expired, R::Error> {
        let mut expired = Expired::default();
        for held in indexes_for_expiry(rows)? {
            each_by_time(rows, &held, |time, row| {
                let Some(row) = (time <= self.now).then(|| rows.get(row)).transpose()?.flatten() else {
                    return Ok(ControlFlow::Break(()));
                };
                let entity = Stored::parse(&row)?;
                let has_come = |time: Option<u64>| time.is_some_and(|it| it <= self.now);
                let policy = policies
                    .of(entity)?
                    .filter(|it| has_come(it.from) && it.index(&held.index.kind) == held.index);
                let is_due =
                    policy.map(|it| time_in(entity, &it.property)).transpose()?.is_some_and(has_come);
                Ok(continue_if(is_due && expired.add(entity)?))
            })?;
        }
        Ok(expired)
    }
}

impl Expired {
    /// Whether more entities may have expired than these.
    pub fn is_full(&self) -> bool {
        self.commits.len() == MAX_COMMITS
    }

    /// Adds the delete of an entity, unless there is no room for it.
    fn add(&mut self, entity: Stored) -> Result<bool, Corrupt> {
        if self.commits.last().is_none_or(|last| last.len() == COMMIT_ENTITIES || self.bytes >= COMMIT_BYTES)
        {
            if self.commits.len() == MAX_COMMITS {
                return Ok(false);
            }
            self.commits.push(Vec::new());
            self.bytes = 0;
        }
        let key = pb::Key::from(&entity.key()?);
        let pb::PartitionId { project_id, database_id, .. } = key.partition_id.clone().ok_or(DAMAGED)?;
        let delete = pb::Mutation {
            operation: Some(Operation::Delete(key)),
            conflict_detection_strategy: Some(ConflictDetectionStrategy::BaseVersion(entity.version as i64)),
            ..Default::default()
        };
        let delete =
            Scope::new(&project_id, &database_id).and_then(|scope| Mutation::new(scope, delete, || 0));
        self.commits.last_mut().expect("one has been begun").push(delete.map_err(|_| DAMAGED)?);
        self.bytes += entity.entity.len();
        Ok(true)
    }
}
