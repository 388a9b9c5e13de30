//! The two kinds by which an ancestor query reads a group's own history. No entity of theirs is stored. Their rows are made for
//! each read, and the query then runs over those as over any others.

use compact_str::CompactString;
use prost::Message;

use super::{Listing, Query, Test, VERSION_PROPERTY, conditions_on};
use crate::head::Head;
use crate::meter::{Meter, cost};
use crate::pb::key::{PathElement, path_element::IdType};
use crate::pb::value::ValueType;
use crate::stored::Stored;
use crate::write::deleted_since;
use crate::{Corrupt, MemoryRows, Rows, layout, ordered, pb};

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

impl Listing {
    /// The head and the rows that a query of the group's `history` runs over. It is `None` if the query asks for the deletions since
    /// a version of which the group cannot tell. A state that `may_lag` has none after its own version.
    pub fn rows_of<R: Rows>(
        &self,
        history: History,
        rows: &R,
        may_lag: bool,
        meter: &Meter,
    ) -> Result<Option<MemoryRows>, R::Error> {
        const DAMAGED: Corrupt = Corrupt("the key of a deleted entity");
        let head = Head::load(rows)?.unwrap_or_else(Head::unwritten);
        let root = pb::Key::decode(&self.root[..]).unwrap_or_default();
        let kind = self.query.kind.as_ref().map_or("", CompactString::as_str);
        let mut made = MemoryRows::default();
        let mut add = |below_root: Vec<PathElement>, version: u64| {
            let mut key = root.clone();
            key.path.extend(below_root);
            let row = [&layout::kind_prefix(kind)[..], &layout::path(&(&key).into())].concat();
            let own_kind = key.path.last().filter(|_| history == History::Deletions);
            let properties = own_kind
                .map(|last| ("kind", ValueType::StringValue(last.kind.clone())))
                .into_iter()
                .chain([(VERSION_PROPERTY, ValueType::IntegerValue(version as i64))])
                .map(|(name, value)| {
                    (name.to_owned(), pb::Value { value_type: Some(value), ..Default::default() })
                });
            let entity = pb::Entity { properties: properties.collect(), key: Some(key) }.encode_to_vec();
            meter.note(4 * cost::VALUE + 16 * entity.len());
            made.0.entry(row).or_insert_with(|| Stored::encode(&entity, version, version));
        };
        match history {
            History::Version => {
                add(vec![PathElement { kind: kind.into(), id_type: Some(IdType::Id(1)) }], head.version)
            }
            History::Deletions => {
                let since = self.query.since();
                let deleted =
                    deleted_since(rows, &head, since, meter)?.filter(|_| since <= head.version || may_lag);
                let Some(deleted) = deleted else { return Ok(None) };
                for (version, path) in deleted.into_iter().take_while(|_| meter.stopped().is_none()) {
                    add(ordered::as_path(&path).ok_or(DAMAGED)?, version);
                }
            }
        }
        let Head { version, unfinished, .. } = head;
        made.0.insert(layout::HEAD.to_vec(), Head { version, unfinished, ..Head::unwritten() }.encode());
        Ok(Some(made))
    }
}
