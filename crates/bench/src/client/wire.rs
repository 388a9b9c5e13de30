//! Encodes the most frequent requests straight from their few variables.
//!
//! Building a request from prost's types takes a dozen allocations, and prost measures each nested message
//! once for every message around it. The tests check that the bytes are the same as prost's.

use bytes::Bytes;
use prost::Message;
use prost::encoding::{encode_varint, encoded_len_varint};

use super::pb;
use super::request::{self, PROJECT};

/// A compression flag and a length come before each gRPC message.
pub const FRAME_HEADER: usize = 5;

/// A protobuf message that is being written.
pub struct Wire(Vec<u8>);

impl Wire {
    /// A gRPC message whose fields `fill` writes. `capacity` is a guess at its size.
    pub fn frame(capacity: usize, fill: impl FnOnce(&mut Wire)) -> Bytes {
        let mut wire = Wire(Vec::with_capacity(FRAME_HEADER + capacity));
        wire.0.extend([0; FRAME_HEADER]);
        fill(&mut wire);
        let length = (wire.0.len() - FRAME_HEADER) as u32;
        wire.0[1..FRAME_HEADER].copy_from_slice(&length.to_be_bytes());
        wire.0.into()
    }

    fn varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.0.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.0.push(value as u8);
    }

    /// Writes an integer, a boolean or an enumeration.
    pub fn number(&mut self, tag: u64, value: i64) {
        self.varint(tag << 3);
        self.varint(value as u64);
    }

    /// Writes a string, unless it is empty.
    pub fn text(&mut self, tag: u64, text: &str) {
        if !text.is_empty() {
            self.nested(tag, |wire| wire.0.extend(text.as_bytes()));
        }
    }

    /// Writes the fields of `message` as fields of this one.
    pub fn fields_of(&mut self, message: &impl Message) {
        message.encode_raw(&mut self.0);
    }

    /// Writes a message that prost encodes, and returns its size.
    pub fn message(&mut self, tag: u64, message: &impl Message) -> usize {
        self.nested(tag, |wire| wire.fields_of(message))
    }

    /// Writes a message whose fields `fill` writes, and returns its size.
    pub fn nested(&mut self, tag: u64, fill: impl FnOnce(&mut Wire)) -> usize {
        self.varint(tag << 3 | 2);
        // Most lengths take one byte. A longer one moves what follows it.
        let place = self.0.len();
        self.0.push(0);
        fill(self);
        let length = self.0.len() - place - 1;
        if length < 0x80 {
            self.0[place] = length as u8;
        } else {
            let mut prefix = [0; 10];
            encode_varint(length as u64, &mut &mut prefix[..]);
            self.0.splice(place..=place, prefix[..encoded_len_varint(length as u64)].iter().copied());
        }
        length
    }

    fn partition(&mut self, tag: u64, namespace: &str) {
        self.nested(tag, |partition| {
            partition.text(2, PROJECT);
            partition.text(4, namespace);
        });
    }
}

/// Something that a lookup can ask for.
pub trait Key {
    /// Writes it as the field `tag`.
    fn write(&self, tag: u64, wire: &mut Wire);
}

impl Key for pb::Key {
    fn write(&self, tag: u64, wire: &mut Wire) {
        wire.message(tag, self);
    }
}

/// The key of a root or of its child, each a kind and a numeric id. It owns no memory.
#[derive(Clone, Copy)]
pub struct Path<'a> {
    /// The namespace, within the benchmarks' project.
    pub namespace: &'a str,
    /// The root of the entity group.
    pub root: (&'a str, i64),
    /// Absent in the root's own key.
    pub child: Option<(&'a str, i64)>,
}

impl Key for Path<'_> {
    fn write(&self, tag: u64, wire: &mut Wire) {
        wire.nested(tag, |key| {
            key.partition(1, self.namespace);
            for (kind, id) in [self.root].into_iter().chain(self.child) {
                key.nested(2, |element| {
                    element.text(1, kind);
                    element.number(2, id);
                });
            }
        });
    }
}

impl From<Path<'_>> for pb::Key {
    fn from(Path { namespace, root, child }: Path) -> pb::Key {
        let root = request::root(namespace, root.0, root.1);
        child.into_iter().fold(root, |parent, (kind, id)| request::child(parent, kind, id))
    }
}

/// A current query for the entities under an ancestor that have a given text in one property, and the
/// highest values in another.
#[derive(Clone, Copy)]
pub struct Listing<'a> {
    /// The entity whose descendants are listed.
    pub ancestor: Path<'a>,
    /// The kind of the entities that are listed.
    pub kind: &'a str,
    /// A property, and the text that it must have.
    pub equal: (&'a str, &'a str),
    /// How many entities are listed, and the property that orders them.
    pub highest: (usize, &'a str),
}

impl Listing<'_> {
    /// The `RunQueryRequest`, as a gRPC message.
    pub fn frame(&self) -> Bytes {
        Wire::frame(200, |request| {
            request.partition(2, self.ancestor.namespace);
            request.nested(3, |query| {
                query.nested(3, |kind| kind.text(1, self.kind));
                query.nested(4, |filter| _ = filter.nested(1, |composite| self.write_filters(composite)));
                query.nested(5, |order| {
                    order.nested(1, |property| property.text(2, self.highest.1));
                    order.number(2, pb::property_order::Direction::Descending as i64);
                });
                query.nested(12, |limit| limit.number(1, self.highest.0 as i64));
            });
            request.text(8, PROJECT);
        })
    }

    fn write_filters(&self, composite: &mut Wire) {
        composite.number(1, pb::composite_filter::Operator::And as i64);
        let mut add = |name: &str, operator: request::Operator, value: &dyn Fn(&mut Wire)| {
            composite.nested(2, |filter| {
                filter.nested(2, |comparison| {
                    comparison.nested(1, |property| property.text(2, name));
                    comparison.number(2, operator as i64);
                    comparison.nested(3, value);
                });
            });
        };
        add("__key__", request::Operator::HasAncestor, &|value| self.ancestor.write(5, value));
        add(self.equal.0, request::Operator::Equal, &|value| value.text(17, self.equal.1));
    }
}

#[cfg(test)]
mod tests {
    use super::super::frame;
    use super::*;

    #[test]
    fn keys_and_listings_are_the_bytes_that_prost_writes() {
        let long = "n".repeat(200);
        for (namespace, id) in [("", 1), ("5f", 128), (&long[..], i64::MAX)] {
            let ancestor = Path { namespace, root: ("User", id), child: None };
            let child = Path { child: Some(("Message", id)), ..ancestor };
            let lookup = pb::LookupRequest { keys: vec![child.into()], ..Default::default() };
            assert_eq!(Wire::frame(0, |request| child.write(3, request)), frame(&lookup));

            let listing =
                Listing { ancestor, kind: "Message", equal: ("folder", "inbox"), highest: (20, "time") };
            let query = request::Query::new(ancestor.into(), "Message")
                .filter("folder", request::Operator::Equal, request::text("inbox"))
                .highest(20, "time");
            let expected = pb::RunQueryRequest {
                project_id: PROJECT.into(),
                partition_id: query.partition.clone(),
                query_type: Some(pb::run_query_request::QueryType::Query(query.build())),
                ..Default::default()
            };
            assert_eq!(listing.frame(), frame(&expected));
        }
    }
}
