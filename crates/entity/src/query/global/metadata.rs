//! The kinds `__namespace__`, `__kind__` and `__property__`. Their entities are made for each query, of the names that
//! the groups have, and the query then runs over them.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use prost::Message;
use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::{GlobalQuery, Namespace, row_prefix};
use crate::message::{Element, Id, Key};
use crate::meter::cost;
use crate::ordered::{self, END, Edge};
use crate::pb::value::ValueType;
use crate::rows::try_scan_metered;
use crate::short_bytes::ShortBytes;
use crate::stored::{DAMAGED, Stored};
use crate::value::plain;
use crate::{MemoryRows, Meter, Rows, layout, pb};

/// How Datastore names the types of values, in the order of their bits.
const REPRESENTATIONS: [&str; 7] = ["BOOLEAN", "DOUBLE", "INT64", "NULL", "POINT", "REFERENCE", "STRING"];
const BYTES_PER_NAME: usize = 64;

/// One of the three kinds.
#[derive(Clone, Copy, PartialEq)]
pub enum Metadata {
    Namespaces,
    Kinds,
    Properties,
}

/// Namespaces, kinds, or kinds with their properties. A property has a bit for each of its representations.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Names {
    all: BTreeMap<(Vec<u8>, String), u8>,
    bytes: usize,
}

impl Metadata {
    pub fn named(kind: &str) -> Option<Metadata> {
        [Metadata::Namespaces, Metadata::Kinds, Metadata::Properties].into_iter().find(|it| it.kind() == kind)
    }

    fn kind(self) -> &'static str {
        match self {
            Metadata::Namespaces => "__namespace__",
            Metadata::Kinds => "__kind__",
            Metadata::Properties => "__property__",
        }
    }

    /// The entities for all these names, in rows whose paths have their roots.
    pub(super) fn rows<'a>(
        self,
        namespace: &Namespace,
        parts: impl Iterator<Item = &'a Names>,
    ) -> MemoryRows {
        let (mut all, mut rows) = (BTreeMap::<_, u8>::new(), MemoryRows::default());
        parts.flat_map(|names| &names.all).for_each(|(name, bits)| *all.entry(name).or_default() |= bits);
        for ((name, property), bits) in all {
            let element = |kind: Metadata, name| {
                // No key can have an empty name, so the default namespace has an id.
                let id = if <[u8]>::is_empty(name) { Id::Number(1) } else { Id::Name(name) };
                Element { kind: kind.kind().as_bytes(), id: Some(id) }
            };
            let mut entity = pb::Entity::default();
            let path = match self {
                Metadata::Properties => {
                    let shown = (0..).zip(REPRESENTATIONS).filter(|(bit, _)| bits >> bit & 1 == 1);
                    let values = shown.map(|(_, name)| plain(ValueType::StringValue(name.into()))).collect();
                    let array = plain(ValueType::ArrayValue(pb::ArrayValue { values }));
                    entity.properties.insert("property_representation".into(), array);
                    vec![element(Metadata::Kinds, name), element(self, property.as_bytes())]
                }
                _ => vec![element(self, name)],
            };
            let key = Key { partition: Some(namespace.partition()), path: path.into() };
            entity.key = Some(pb::Key::from(&key));
            let row =
                ShortBytes::join(&[&layout::kind_prefix(self.kind()), &layout::global_lineage(&key), &[END]]);
            rows.0.insert(row.to_vec(), Stored::encode(&entity.encode_to_vec(), 1, 1));
        }
        rows
    }
}

impl Names {
    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.bytes
    }

    fn note(&mut self, name: &[u8], property: String, bits: u8) {
        let size = BYTES_PER_NAME + name.len() + property.len();
        *self.all.entry((name.to_vec(), property)).or_insert_with(|| {
            self.bytes += size;
            0
        }) |= bits;
    }

    /// Adds the names that one group has, until they take more than `room`. The dotted names of one entity can have 500 MB.
    pub fn add<R: Rows>(
        &mut self,
        (metadata, room): (Metadata, usize),
        global: &GlobalQuery,
        group: GroupId,
        rows: &R,
        meter: &Meter,
    ) -> Result<(), R::Error> {
        let Some(namespace) = global.namespace.neighbour(rows, group)? else { return Ok(()) };
        if metadata == Metadata::Namespaces {
            self.note(&namespace, String::new(), 0);
            return Ok(());
        }
        let all = row_prefix(None);
        let mut next = (namespace == global.namespace.partition().namespace).then(|| all.clone());
        while let Some(start) = next.take() {
            try_scan_metered(rows, &(start..Edge::LAST.under(&all)), false, meter, |row, entity| {
                let stored = Stored::parse(entity)?;
                let kind = stored.key()?.path.last().ok_or(DAMAGED)?.kind;
                if self.bytes > room || meter.spend(cost::ROW + entity.len()).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
                if metadata == Metadata::Kinds {
                    self.note(kind, String::new(), 0);
                } else if may_be_asked_for(kind, &global.query().lineage) {
                    self.add_properties(
                        kind,
                        "",
                        &pb::Entity::decode(stored.entity).map_err(|_| DAMAGED)?,
                        room,
                    );
                    return Ok(ControlFlow::Continue(()));
                }
                next = Some(Edge::LAST.under(layout::split_entity_row(row)?.0));
                Ok(ControlFlow::Break(()))
            })?;
        }
        Ok(())
    }

    fn add_properties(&mut self, kind: &[u8], prefix: &str, entity: &pb::Entity, room: usize) {
        for (name, value) in &entity.properties {
            if self.bytes <= room {
                self.add_value(kind, &[prefix, name].concat(), value, room);
            }
        }
    }

    fn add_value(&mut self, kind: &[u8], name: &str, value: &pb::Value, room: usize) {
        let bit = match value.value_type.as_ref().filter(|_| !value.exclude_from_indexes) {
            None => return,
            Some(ValueType::ArrayValue(array)) => {
                return array.values.iter().for_each(|item| self.add_value(kind, name, item, room));
            }
            Some(ValueType::EntityValue(inner)) => {
                return self.add_properties(kind, &format!("{name}."), inner, room);
            }
            Some(ValueType::BooleanValue(_)) => 0,
            Some(ValueType::DoubleValue(_)) => 1,
            Some(ValueType::IntegerValue(_) | ValueType::TimestampValue(_)) => 2,
            Some(ValueType::NullValue(_)) => 3,
            Some(ValueType::GeoPointValue(_)) => 4,
            Some(ValueType::KeyValue(_)) => 5,
            Some(ValueType::StringValue(_) | ValueType::BlobValue(_)) => 6,
        };
        self.note(kind, name.into(), 1 << bit);
    }
}

/// Whether the properties of a kind can be under the ancestor that has this lineage.
fn may_be_asked_for(kind: &[u8], lineage: &[u8]) -> bool {
    let mut own = ShortBytes::from(&[ordered::KEY][..]);
    ordered::elements(
        &mut own,
        &[Element { kind: Metadata::Kinds.kind().as_bytes(), id: Some(Id::Name(kind)) }],
    );
    own.starts_with(lineage) || lineage.starts_with(&own)
}
