//! A view of a `Key`.

use smallvec::SmallVec;

use super::wire::{self, Field, delimited_size, take_field, utf8};
use super::{Irregular, Nesting};
use crate::pb::{self, key::path_element::IdType};

// The fields of `Key`, of `PartitionId`, and of `PathElement`.
const PARTITION: u32 = 1;
const PATH: u32 = 2;
const PROJECT: u32 = 2;
const DATABASE: u32 = 3;
const NAMESPACE: u32 = 4;
const KIND: u32 = 1;
const ID: u32 = 2;
const NAME: u32 = 3;

/// The key of an entity. All of its byte strings are UTF-8.
#[derive(Debug, Default)]
pub struct Key<'a> {
    /// A request may leave it out.
    pub partition: Option<Partition<'a>>,
    /// The root comes first, and the entity itself last.
    pub path: SmallVec<[Element<'a>; 2]>,
}

/// The project, database and namespace of a key. An empty string means the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Partition<'a> {
    /// The id of the project.
    pub project: &'a [u8],
    /// The id of the database within the project.
    pub database: &'a [u8],
    /// The id of the namespace within the database.
    pub namespace: &'a [u8],
}

/// One step of a key's path.
#[derive(Clone, Copy, Debug, Default)]
pub struct Element<'a> {
    /// The kind of the entity.
    pub kind: &'a [u8],
    /// An incomplete key has none in its last element.
    pub id: Option<Id<'a>>,
}

/// What tells an entity from the others of its kind and parent.
#[derive(Clone, Copy, Debug)]
pub enum Id<'a> {
    /// A numeric id.
    Number(i64),
    /// A name.
    Name(&'a [u8]),
}

impl<'a> Key<'a> {
    /// Reads an encoded key whose nesting is far from protobuf's limit.
    pub fn parse(mut encoded: &'a [u8]) -> Result<Key<'a>, Irregular> {
        let mut key = Key::default();
        while let Some(field) = take_field(&mut encoded)? {
            match field {
                (PARTITION, Field::Bytes(partition)) if key.partition.is_none() => {
                    key.partition = Some(Partition::parse(partition)?);
                }
                (PATH, Field::Bytes(element)) => key.path.push(Element::parse(element)?),
                _ => return Err(Irregular),
            }
        }
        Ok(key)
    }

    /// Reads an encoded key that is a field of a message with the nesting `outer`.
    pub fn parse_within(encoded: &'a [u8], outer: Nesting) -> Result<Key<'a>, Irregular> {
        let nesting = outer.inner()?;
        if !encoded.is_empty() {
            nesting.inner()?;
        }
        Key::parse(encoded)
    }

    /// Whether its last element has an id or a name.
    pub fn is_complete(&self) -> bool {
        self.path.last().is_some_and(|last| last.id.is_some())
    }

    /// How many bytes [`Key::encode`] appends.
    pub fn encoded_size(&self) -> usize {
        let partition =
            self.partition.map_or(0, |partition| delimited_size(PARTITION, partition.encoded_size()));
        partition
            + self.path.iter().map(|element| delimited_size(PATH, element.encoded_size())).sum::<usize>()
    }

    /// Appends the key's fields, exactly as `prost` would.
    pub fn encode(&self, out: &mut Vec<u8>) {
        if let Some(partition) = self.partition {
            wire::put_header(out, PARTITION, partition.encoded_size());
            put_unless_empty(out, PROJECT, partition.project);
            put_unless_empty(out, DATABASE, partition.database);
            put_unless_empty(out, NAMESPACE, partition.namespace);
        }
        for element in &self.path {
            wire::put_header(out, PATH, element.encoded_size());
            put_unless_empty(out, KIND, element.kind);
            match element.id {
                Some(Id::Number(id)) => wire::put_number(out, ID, id as u64),
                Some(Id::Name(name)) => wire::put_bytes(out, NAME, &[name]),
                None => {}
            }
        }
    }

    /// Appends the key as the field `number` of another message.
    pub fn put(&self, out: &mut Vec<u8>, number: u32) {
        wire::put_header(out, number, self.encoded_size());
        self.encode(out);
    }
}

#[inline]
fn put_unless_empty(out: &mut Vec<u8>, number: u32, text: &[u8]) {
    if !text.is_empty() {
        wire::put_header(out, number, text.len());
        out.extend_from_slice(text);
    }
}

#[inline]
fn size_unless_empty(number: u32, text: &[u8]) -> usize {
    if text.is_empty() { 0 } else { delimited_size(number, text.len()) }
}

impl<'a> Partition<'a> {
    #[inline]
    fn parse(mut encoded: &'a [u8]) -> Result<Partition<'a>, Irregular> {
        let mut partition = Partition::default();
        while let Some(field) = take_field(&mut encoded)? {
            let (number, Field::Bytes(text)) = field else { return Err(Irregular) };
            let part = match number {
                PROJECT => &mut partition.project,
                DATABASE => &mut partition.database,
                NAMESPACE => &mut partition.namespace,
                _ => return Err(Irregular),
            };
            *part = utf8(text)?;
        }
        Ok(partition)
    }

    /// The project, the database and the namespace, in that order.
    pub fn parts(self) -> [&'a [u8]; 3] {
        [self.project, self.database, self.namespace]
    }

    #[inline]
    fn encoded_size(self) -> usize {
        size_unless_empty(PROJECT, self.project)
            + size_unless_empty(DATABASE, self.database)
            + size_unless_empty(NAMESPACE, self.namespace)
    }
}

impl<'a> Element<'a> {
    #[inline]
    fn parse(mut encoded: &'a [u8]) -> Result<Element<'a>, Irregular> {
        let mut element = Element::default();
        while let Some(field) = take_field(&mut encoded)? {
            match field {
                (KIND, Field::Bytes(kind)) => element.kind = utf8(kind)?,
                (ID, Field::Number(id)) => element.id = Some(Id::Number(id as i64)),
                (NAME, Field::Bytes(name)) => element.id = Some(Id::Name(utf8(name)?)),
                _ => return Err(Irregular),
            }
        }
        Ok(element)
    }

    #[inline]
    fn encoded_size(&self) -> usize {
        size_unless_empty(KIND, self.kind)
            + match self.id {
                Some(Id::Number(id)) => wire::number_size(ID, id as u64),
                Some(Id::Name(name)) => delimited_size(NAME, name.len()),
                None => 0,
            }
    }
}

impl<'a> From<&'a pb::PartitionId> for Partition<'a> {
    fn from(id: &'a pb::PartitionId) -> Partition<'a> {
        let [project, database, namespace] =
            [&id.project_id, &id.database_id, &id.namespace_id].map(String::as_bytes);
        Partition { project, database, namespace }
    }
}

impl<'a> From<&'a pb::Key> for Key<'a> {
    fn from(key: &'a pb::Key) -> Key<'a> {
        let element = |element: &'a pb::key::PathElement| Element {
            kind: element.kind.as_bytes(),
            id: element.id_type.as_ref().map(|id| match id {
                IdType::Id(id) => Id::Number(*id),
                IdType::Name(name) => Id::Name(name.as_bytes()),
            }),
        };
        Key {
            partition: key.partition_id.as_ref().map(Partition::from),
            path: key.path.iter().map(element).collect(),
        }
    }
}

impl From<&Key<'_>> for pb::Key {
    fn from(key: &Key) -> pb::Key {
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let partition_id = key.partition.map(|partition| {
            let [project_id, database_id, namespace_id] = partition.parts().map(text);
            pb::PartitionId { project_id, database_id, namespace_id }
        });
        let element = |element: &Element| pb::key::PathElement {
            kind: text(element.kind),
            id_type: element.id.map(|id| match id {
                Id::Number(id) => IdType::Id(id),
                Id::Name(name) => IdType::Name(text(name)),
            }),
        };
        pb::Key { partition_id, path: key.path.iter().map(element).collect() }
    }
}
