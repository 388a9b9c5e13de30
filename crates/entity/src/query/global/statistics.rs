//! The sizes of kinds, and the kinds `__Stat_Total__` and `__Stat_Kind__` that show them. Their entities are made for each query.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use prost::Message;
use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::GlobalQuery;
use crate::head::HeadSummary;
use crate::message::{Element, Id, Key};
use crate::ordered::END;
use crate::pb::value::ValueType;
use crate::query::{Searcher, Sequel};
use crate::rows::{continue_if, try_scan};
use crate::short_bytes::ShortBytes;
use crate::stored::{DAMAGED, Stored};
use crate::value::plain;
use crate::{Corrupt, MemoryRows, Meter, Reply, Rows, layout, pb, root_of, timestamp};

const TOTAL: &str = "__Stat_Total__";
const KIND: &str = "__Stat_Kind__";
/// What stepping to a row counts as, beside its bytes.
const WORK_PER_ROW: usize = 256;

/// What some entities take in one replica, before compression.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    /// How many there are.
    pub entities: f64,
    /// Their bytes, with their keys.
    pub entity_bytes: f64,
    /// The rows of their indexes.
    pub index_rows: f64,
    /// The bytes of those.
    pub index_bytes: f64,
}

/// By project, database and kind.
pub type Sizes = BTreeMap<[String; 3], Size>;

impl AddAssign for Size {
    fn add_assign(&mut self, other: Size) {
        self.entities += other.entities;
        self.entity_bytes += other.entity_bytes;
        self.index_rows += other.index_rows;
        self.index_bytes += other.index_bytes;
    }
}

impl Size {
    /// That of so many times the entities.
    #[must_use]
    pub fn times(self, factor: f64) -> Size {
        let [entities, entity_bytes, index_rows, index_bytes] =
            [self.entities, self.entity_bytes, self.index_rows, self.index_bytes].map(|it| it * factor);
        Size { entities, entity_bytes, index_rows, index_bytes }
    }

    /// The bytes of entities and of indexes together.
    pub fn bytes(&self) -> f64 {
        self.entity_bytes + self.index_bytes
    }

    /// Adds a group's rows `from` this key on, until that has used up some bytes of `work`. Returns the key at which they go on.
    pub fn measure<R: Rows>(
        rows: &R,
        group: GroupId,
        from: &[u8],
        work: &mut usize,
        sizes: &mut Sizes,
    ) -> Result<Option<Vec<u8>>, R::Error> {
        *work = work.saturating_sub(16 * WORK_PER_ROW);
        // The entities of the cluster's own groups have keys that do not lead to them.
        let root = root_of(rows)?.filter(|root| crate::group_of(root) == Ok(group));
        let Some(partition) = root.and_then(|it| it.partition_id) else { return Ok(None) };
        let indexes = HeadSummary::load(rows)?.indexes;
        let (mut kinds, mut rest) = (Vec::<(ShortBytes, String, Size)>::new(), None);
        for first in [layout::ENTITY, layout::INDEX] {
            let range = ShortBytes::join(&[from.max(&[first])])..ShortBytes::join(&[&[first + 1]]);
            try_scan(rows, &range, false, |row, value| {
                if kinds.last().is_none_or(|(prefix, ..)| !row.starts_with(prefix)) {
                    let (prefix, kind) = if first == layout::ENTITY {
                        let kind = Stored::parse(value)?.key()?.path.last().ok_or(DAMAGED)?.kind;
                        (layout::kind_prefix(kind), String::from_utf8_lossy(kind).into_owned())
                    } else {
                        let mut known =
                            indexes.iter().map(|it| (layout::index_prefix(it.number), &it.index.kind));
                        let Some((prefix, kind)) = known.find(|(prefix, _)| row.starts_with(prefix)) else {
                            return Ok(continue_if(true));
                        };
                        (prefix, kind.to_string())
                    };
                    kinds.push((prefix, kind, Size::default()));
                }
                let (_, _, size) = kinds.last_mut().expect("the row's kind is the last");
                *size += match first {
                    layout::ENTITY => {
                        Size { entities: 1.0, entity_bytes: value.len() as f64, ..Size::default() }
                    }
                    _ => Size {
                        index_rows: 1.0,
                        index_bytes: (row.len() + value.len()) as f64,
                        ..Size::default()
                    },
                };
                *work = work.saturating_sub(WORK_PER_ROW + value.len());
                rest = (*work == 0).then(|| [row, &[0]].concat());
                Ok(continue_if(rest.is_none()))
            })?;
            if rest.is_some() {
                break;
            }
        }
        for (_, kind, size) in kinds {
            *sizes.entry([partition.project_id.clone(), partition.database_id.clone(), kind]).or_default() +=
                size;
        }
        Ok(rest)
    }
}

/// Whether this is one of the two kinds.
pub fn is_statistic(kind: &str) -> bool {
    [TOTAL, KIND].contains(&kind)
}

impl GlobalQuery {
    /// If it asks for statistics, their project and database.
    pub fn of_statistics(&self) -> Option<[String; 2]> {
        let [project, database, _] = &self.namespace.0;
        self.query()
            .kind
            .as_deref()
            .is_some_and(is_statistic)
            .then(|| [project, database].map(|it| it.to_string()))
    }

    /// Answers such a query from the sizes of its database's kinds, which were measured at this time. As in Datastore, they cover
    /// all namespaces, and only the default one shows them.
    pub fn answer_from(&self, kinds: &[(String, Size)], time: u64) -> Result<Reply, Corrupt> {
        let (kind, partition) =
            (self.query().kind.as_deref().unwrap_or_default(), self.namespace.partition());
        let mut total = Size::default();
        kinds.iter().for_each(|(_, size)| total += *size);
        let total = [("total_entity_usage".to_owned(), total)];
        let is_shown = partition.namespace.is_empty() && !kinds.is_empty();
        let mut rows = MemoryRows::default();
        for (name, size) in if kind == TOTAL { &total } else { kinds }.iter().filter(|_| is_shown) {
            let numbers = [
                ("count", size.entities),
                ("bytes", size.bytes()),
                ("entity_bytes", size.entity_bytes),
                ("builtin_index_count", 0.0),
                ("builtin_index_bytes", 0.0),
                ("composite_index_count", size.index_rows),
                ("composite_index_bytes", size.index_bytes),
            ];
            let values = numbers
                .into_iter()
                .map(|(property, number)| (property, ValueType::IntegerValue(number.round() as i64)))
                .chain([("timestamp", ValueType::TimestampValue(timestamp(time)))])
                .chain((kind == KIND).then(|| ("kind_name", ValueType::StringValue(name.clone()))));
            let path = vec![Element { kind: kind.as_bytes(), id: Some(Id::Name(name.as_bytes())) }];
            let key = Key { partition: Some(partition), path: path.into() };
            let properties = values.map(|(property, value)| (property.to_owned(), plain(value))).collect();
            let entity = pb::Entity { key: Some(pb::Key::from(&key)), properties }.encode_to_vec();
            let row = ShortBytes::join(&[&layout::kind_prefix(kind), &layout::global_lineage(&key), &[END]]);
            rows.0.insert(row.to_vec(), Stored::encode_dated(&entity, 1, [time, time]));
        }
        let meter = Meter::allowing(u64::MAX);
        Ok(self.run(&mut Searcher::new(&rows, &[], &meter), &[], &Sequel::Unchecked)?.0)
    }
}
