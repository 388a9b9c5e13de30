//! Reads answers where they lie. Decoding twenty entities into maps and strings would cost the
//! client more than the query costs the server.
//!
//! Whatever is malformed looks absent, and so fails the check that expected it.

use bytes::Bytes;
use prost::encoding::decode_varint;

#[derive(Clone, Copy)]
enum Field<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

/// A protobuf message's fields, by tag.
fn fields(mut rest: &[u8]) -> impl Iterator<Item = (u64, Field<'_>)> {
    std::iter::from_fn(move || {
        let head = decode_varint_or_end(&mut rest)?;
        let length = match head & 7 {
            0 => return Some((head >> 3, Field::Number(decode_varint_or_end(&mut rest)?))),
            1 => 8,
            2 => decode_varint_or_end(&mut rest)? as usize,
            5 => 4,
            _ => return None,
        };
        Some((head >> 3, Field::Bytes(rest.split_off(..length)?)))
    })
}

/// Nearly all tags and lengths take one or two bytes. prost is not asked at the end, because its error allocates.
#[inline(always)]
fn decode_varint_or_end(rest: &mut &[u8]) -> Option<u64> {
    let (value, after) = match *rest {
        [] => return None,
        [only @ ..0x80, after @ ..] => (u64::from(*only), after),
        [low, high @ ..0x80, after @ ..] => (u64::from(low & 0x7f) | u64::from(*high) << 7, after),
        _ => return decode_long_varint(rest),
    };
    *rest = after;
    Some(value)
}

#[inline(never)]
fn decode_long_varint(rest: &mut &[u8]) -> Option<u64> {
    decode_varint(rest).ok()
}

fn all(message: &[u8], tag: u64) -> impl Iterator<Item = &[u8]> {
    fields(message).filter_map(move |field| match field {
        (found, Field::Bytes(bytes)) if found == tag => Some(bytes),
        _ => None,
    })
}

fn first(message: &[u8], tag: u64) -> &[u8] {
    all(message, tag).next().unwrap_or_default()
}

fn number(message: &[u8], tag: u64) -> i64 {
    let found = fields(message).find_map(|field| match field {
        (found, Field::Number(number)) if found == tag => Some(number),
        _ => None,
    });
    found.unwrap_or(0) as i64
}

/// An entity in an answer. An absent property reads as zero or empty.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// The numeric id of the group's root.
    pub root: i64,
    pub kind: &'a [u8],
    pub id: i64,
    entity: &'a [u8],
}

impl<'a> Row<'a> {
    fn from_result(result: &'a [u8]) -> Row<'a> {
        let entity = first(result, 1);
        let mut path = all(first(entity, 1), 2);
        let root = path.next().unwrap_or_default();
        let leaf = path.last().unwrap_or(root);
        Row { root: number(root, 2), kind: first(leaf, 1), id: number(leaf, 2), entity }
    }

    /// Every property, with its name. One pass over these is cheaper than asking for several by name.
    pub fn properties(&self) -> impl Iterator<Item = (&'a [u8], Value<'a>)> + use<'a> {
        all(self.entity, 3).map(|entry| {
            let (mut name, mut value) = (&[][..], Value::default());
            for field in fields(entry) {
                match field {
                    (1, Field::Bytes(bytes)) => name = bytes,
                    (2, Field::Bytes(bytes)) => value = Value(bytes),
                    _ => {}
                }
            }
            (name, value)
        })
    }

    fn value(&self, name: &str) -> Value<'a> {
        self.properties().find(|(other, _)| *other == name.as_bytes()).unwrap_or_default().1
    }

    pub fn is(&self, kind: &str) -> bool {
        self.kind == kind.as_bytes()
    }

    pub fn integer(&self, name: &str) -> i64 {
        self.value(name).integer()
    }

    pub fn blob(&self, name: &str) -> &'a [u8] {
        first(self.value(name).0, 18)
    }
}

/// A property's value. One of another type reads as zero or empty.
#[derive(Clone, Copy, Default)]
pub struct Value<'a>(&'a [u8]);

impl<'a> Value<'a> {
    /// The value, if it is a boolean.
    pub fn boolean(self) -> bool {
        number(self.0, 1) != 0
    }

    /// The value, if it is an integer.
    pub fn integer(self) -> i64 {
        number(self.0, 2)
    }

    /// The value's bytes, if it is a string.
    pub fn text(self) -> &'a [u8] {
        first(self.0, 17)
    }
}

/// A `LookupResponse`.
pub struct Found(pub(super) Bytes);

impl Found {
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        all(&self.0, 1).map(Row::from_result)
    }

    /// How many of the entities have not been updated since they were created.
    pub fn written_once(&self) -> usize {
        all(&self.0, 1).filter(|result| first(result, 5) == first(result, 6)).count()
    }

    pub fn of_kind(&self, kind: &str) -> Option<Row<'_>> {
        self.rows().find(|row| row.is(kind))
    }

    /// The keys that must be asked for again.
    pub(super) fn deferred(&self) -> Vec<super::pb::Key> {
        all(&self.0, 3).filter_map(|key| prost::Message::decode(key).ok()).collect()
    }

    /// The keys that were found or said to be missing, rather than deferred.
    pub(super) fn answered(&self) -> usize {
        fields(&self.0).filter(|(tag, _)| matches!(tag, 1 | 2)).count()
    }
}

/// A `RunQueryResponse`.
pub struct Page(pub(super) Bytes);

impl Page {
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        all(first(&self.0, 1), 2).map(Row::from_result)
    }

    /// Where to go on from, if the server stopped before the query's end.
    pub fn unfinished(&self) -> Option<Bytes> {
        let batch = first(&self.0, 1);
        let not_finished = super::pb::query_result_batch::MoreResultsType::NotFinished as i64;
        (number(batch, 5) == not_finished).then(|| self.0.slice_ref(first(batch, 4)))
    }
}

/// A `CommitResponse`.
pub struct Committed(pub(super) Bytes);

impl Committed {
    /// What the first mutation's increments came to.
    pub fn increments(&self) -> impl Iterator<Item = i64> {
        all(first(&self.0, 3), 8).map(|value| number(value, 2))
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::super::{pb, request};
    use super::*;

    fn response() -> Vec<u8> {
        let key = request::child(request::root("space", "User", 7), "Message", 9);
        let properties =
            [("n", request::integer(-3)), ("t", request::text("hello")), ("b", request::boolean(true))];
        let result =
            pb::EntityResult { entity: Some(request::entity(key, properties)), ..Default::default() };
        let transaction = Bytes::from_static(b"id");
        pb::LookupResponse { found: vec![result], transaction, ..Default::default() }.encode_to_vec()
    }

    #[test]
    fn reads_what_prost_wrote() {
        let found = Found(response().into());
        let row = found.of_kind("Message").unwrap();
        assert_eq!((row.root, row.id, row.integer("n"), row.integer("absent")), (7, 9, -3, 0));
        assert_eq!((row.value("t").text(), row.value("b").boolean()), (&b"hello"[..], true));
        assert_eq!(found.answered(), 1);
    }

    #[test]
    fn deferred_keys_are_told_from_answered_ones() {
        let rest =
            pb::LookupResponse { deferred: vec![request::root("space", "User", 8)], ..Default::default() };
        let found = Found([response(), rest.encode_to_vec()].concat().into());
        assert_eq!((found.answered(), found.deferred()), (1, rest.deferred));
    }

    #[test]
    fn a_truncated_answer_lacks_its_row() {
        let whole = response();
        for length in 0..whole.len() - 4 {
            assert_eq!(Found(whole[..length].to_vec().into()).rows().count(), 0);
        }
    }
}
