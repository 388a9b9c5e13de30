//! The two kinds by which an ancestor query reads a group's own history. No entity of theirs is stored. Their rows are made for
//! each read, and the query then runs over those as over any others.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use compact_str::CompactString;
use prost::Message;

use super::{Listing, Query, Test, VERSION_PROPERTY, conditions_on};
use crate::head::Head;
use crate::meter::{Meter, cost};
use crate::pb::key::{PathElement, path_element::IdType};
use crate::pb::value::ValueType;
use crate::stored::Stored;
use crate::write::deleted_since;
use crate::{Corrupt, Rows, Visit, layout, ordered, pb, within};

/// One of those kinds.
#[derive(Clone, Copy, PartialEq)]
pub enum History {
    /// `__entity_group__` has one entity, whose version is the group's. App Engine's Datastore had it too.
    Version,
    /// `__deleted__` has the key of each entity that was deleted lately, with the version of its last deletion.
    Deletions,
}

impl History {
    pub fn named(kind: &str) -> Option<History> {
        match kind {
            layout::GROUP_KIND => Some(History::Version),
            "__deleted__" => Some(History::Deletions),
            _ => None,
        }
    }
}

impl Query {
    /// Which part of its group's history it reads, if any.
    pub fn history(&self) -> Option<History> {
        History::named(self.kind.as_deref()?)
    }

    /// The version above which all of its results are, or zero.
    pub fn since(&self) -> u64 {
        let of_clause = |clause: &Vec<_>| {
            let bounds = conditions_on(clause, VERSION_PROPERTY).filter_map(|on| match on.test {
                Test::Above => ordered::as_integer(&on.value),
                Test::AtLeast | Test::Equal => ordered::as_integer(&on.value)?.checked_sub(1),
                _ => None,
            });
            bounds.fold(0, i64::max) as u64
        };
        self.clauses.iter().map(of_clause).min().unwrap_or(0)
    }

    /// The same query for entities of any kind.
    pub fn of_every_kind(&self) -> Query {
        Query { kind: None, ..self.clone() }
    }
}

/// The rows of a [`History`]. Each is made only while it is read, since all repeat a root key that may take kilobytes.
pub struct HistoryRows<'a> {
    history: History,
    root: pb::Key,
    head: Bytes,
    /// The length of the kind's prefix, which a path follows in the key of each row.
    prefix_bytes: usize,
    /// The version of each row.
    versions: BTreeMap<Vec<u8>, u64>,
    meter: &'a Meter<'a>,
}

impl HistoryRows<'_> {
    fn make(&self, row: &[u8], version: u64) -> Result<Bytes, Corrupt> {
        let mut key = self.root.clone();
        key.path.extend(
            ordered::as_path(&row[self.prefix_bytes..]).ok_or(Corrupt("the key of a deleted entity"))?,
        );
        let own_kind = key.path.last().filter(|_| self.history == History::Deletions);
        let properties = own_kind
            .map(|last| ("kind", ValueType::StringValue(last.kind.clone())))
            .into_iter()
            .chain([(VERSION_PROPERTY, ValueType::IntegerValue(version as i64))])
            .map(|(name, value)| {
                (name.to_owned(), pb::Value { value_type: Some(value), ..Default::default() })
            });
        let entity = pb::Entity { properties: properties.collect(), key: Some(key) }.encode_to_vec();
        self.meter.note(4 * cost::VALUE + entity.len());
        Ok(Stored::encode(&entity, version, version))
    }
}

impl Rows for HistoryRows<'_> {
    type Error = Corrupt;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Corrupt> {
        if key == layout::HEAD {
            return Ok(Some(self.head.clone()));
        }
        self.versions.get(key).map(|&version| self.make(key, version)).transpose()
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<(), Corrupt> {
        for (key, &version) in within(&self.versions, range, reverse) {
            if visit(key, &self.make(key, version)?).is_break() {
                break;
            }
        }
        Ok(())
    }
}

impl Listing {
    /// The head and the rows that a query of the group's `history` runs over. It is `None` if the query asks for the deletions since
    /// a version of which the group cannot tell. A state that `may_lag` has none after its own version.
    pub fn rows_of<'a, R: Rows>(
        &self,
        history: History,
        rows: &R,
        may_lag: bool,
        meter: &'a Meter,
    ) -> Result<Option<HistoryRows<'a>>, R::Error> {
        let head = Head::load(rows)?.unwrap_or_else(Head::unwritten);
        let root = pb::Key::decode(&self.root[..]).unwrap_or_default();
        let kind = self.query.kind.as_ref().map_or("", CompactString::as_str);
        let newest_first = match history {
            History::Version => {
                let mut key = root.clone();
                key.path.push(PathElement { kind: kind.into(), id_type: Some(IdType::Id(1)) });
                vec![(head.version, layout::path(&(&key).into()).to_vec())]
            }
            History::Deletions => {
                let since = self.query.since();
                let deleted =
                    deleted_since(rows, &head, since, meter)?.filter(|_| since <= head.version || may_lag);
                let Some(deleted) = deleted else { return Ok(None) };
                deleted
            }
        };
        let (prefix, mut versions) = (layout::kind_prefix(kind), BTreeMap::new());
        for (version, path) in newest_first.into_iter().take_while(|_| meter.stopped().is_none()) {
            meter.note(cost::ROW + path.len());
            versions.entry([&prefix[..], &path].concat()).or_insert(version);
        }
        let Head { version, unfinished, .. } = head;
        let head = Head { version, unfinished, ..Head::unwritten() }.encode();
        Ok(Some(HistoryRows { history, root, head, prefix_bytes: prefix.len(), versions, meter }))
    }
}
