//! Byte strings that sort as the values do in Datastore.
//!
//! No encoding is a prefix of another, so they can be joined into tuples, and inverting the bits
//! reverses the order. None begins with `0x00` or `0xff`, inverted or not, so a tuple followed by
//! `0xff` lies just past every longer tuple that starts with it.

use serde::{Deserialize, Serialize};

use crate::message::{Content, Element, Id, Key};
use crate::pb::key::{PathElement, path_element::IdType};
use crate::short_bytes::ShortBytes;
use crate::value::micros;

const NULL: u8 = 0x10;
const INTEGER: u8 = 0x20;
const BOOLEAN: u8 = 0x30;
const TEXT: u8 = 0x40;
const DOUBLE: u8 = 0x50;
const POINT: u8 = 0x60;
/// The first byte of a key, and of a path within a group. The other types of value have the bytes above.
pub const KEY: u8 = 0x70;

/// The byte that ends a text, and a path.
pub const END: u8 = 0;
const ESCAPE: u8 = 1;
const ID: u8 = 1;
const NAME: u8 = 2;

/// Encodes a value in normal form. Integers and timestamps are one type here, as are strings and blobs.
/// Arrays and entities have no place in the order, so they give `None`. Only what they hold has a place.
pub fn value(value: Content) -> Option<ShortBytes> {
    let mut out = ShortBytes::new();
    match value {
        Content::Null => out.push(NULL),
        Content::Integer(number) => integer(tagged(&mut out, INTEGER), number),
        Content::Timestamp(time) => integer(tagged(&mut out, INTEGER), micros(time)),
        Content::Boolean(flag) => out.append(&[BOOLEAN, u8::from(flag)]),
        Content::String(bytes) | Content::Blob(bytes) => text(tagged(&mut out, TEXT), bytes),
        Content::Double(number) => double(tagged(&mut out, DOUBLE), number),
        Content::Point([latitude, longitude]) => {
            double(tagged(&mut out, POINT), latitude);
            double(&mut out, longitude);
        }
        Content::Key(key) => {
            let key = Key::parse(key).ok()?;
            partition(tagged(&mut out, KEY), &key);
            elements(&mut out, &key.path);
            out.push(END);
        }
        Content::Entity(_) | Content::Array(_) => return None,
    }
    Some(out)
}

fn tagged(out: &mut ShortBytes, tag: u8) -> &mut ShortBytes {
    out.push(tag);
    out
}

/// Appends a string or a blob. Its zeros are escaped, so that a zero can end it.
pub fn text(out: &mut ShortBytes, text: &[u8]) {
    if text.iter().any(|&byte| matches!(byte, END | ESCAPE)) {
        return escaped_text(out, text);
    }
    out.append(text);
    out.push(END);
}

#[cold]
fn escaped_text(out: &mut ShortBytes, mut text: &[u8]) {
    while let Some(place) = text.iter().position(|&byte| matches!(byte, END | ESCAPE)) {
        out.append(&text[..place]);
        out.append(&[ESCAPE, text[place] + 1]);
        text = &text[place + 1..];
    }
    out.append(text);
    out.push(END);
}

/// Whether `encoded` begins with what [`text`] appends for this text.
pub fn starts_with_text(encoded: &[u8], text: &[u8]) -> bool {
    let mut encoded = encoded.iter().copied();
    let mut is_next = |byte| encoded.next() == Some(byte);
    let has_all = text.iter().all(|&byte| match byte {
        END | ESCAPE => is_next(ESCAPE) && is_next(byte + 1),
        _ => is_next(byte),
    });
    has_all && is_next(END)
}

/// Appends an integer: one byte that gives the sign and the length, and then only the bytes that matter.
pub fn integer(out: &mut ShortBytes, number: i64) {
    let magnitude = if number < 0 { !number } else { number };
    let length = 8 - (magnitude.leading_zeros() / 8) as u8;
    out.push(if number < 0 { 0x7f - length } else { 0x80 + length });
    out.append(&number.to_be_bytes()[usize::from(8 - length)..]);
}

/// Appends a floating-point number. NaN comes first, and the two zeros are equal.
fn double(out: &mut ShortBytes, number: f64) {
    let bits = (number + 0.0).to_bits();
    let rank = if bits >> 63 == 1 { !bits } else { bits | 1 << 63 };
    out.append(&if number.is_nan() { 0 } else { rank }.to_be_bytes());
}

/// Appends the project, the database and the namespace of a key, if it has a partition.
pub fn partition(out: &mut ShortBytes, key: &Key) {
    if let Some(partition) = key.partition {
        partition.parts().into_iter().for_each(|part| text(out, part));
    }
}

/// Appends the elements of a complete path without an [`END`], which makes a prefix of every descendant's path.
pub fn elements(out: &mut ShortBytes, path: &[Element]) {
    for element in path {
        text(out, element.kind);
        match element.id {
            Some(Id::Number(id)) => integer(tagged(out, ID), id),
            Some(Id::Name(name)) => text(tagged(out, NAME), name),
            None => {}
        }
    }
}

/// The first `count` of the encoded `elements`, if there are that many.
pub fn first_elements(elements: &[u8], count: u8) -> Option<&[u8]> {
    let mut rest = elements;
    for _ in 0..count {
        rest = match past_text(rest)? {
            [ID, length @ 0x80..=0xff, digits @ ..] => digits.get(usize::from(length - 0x80)..)?,
            [ID, length, digits @ ..] => digits.get(usize::from(0x7f - length)..)?,
            [NAME, name @ ..] => past_text(name)?,
            _ => return None,
        };
    }
    Some(&elements[..elements.len() - rest.len()])
}

/// What follows the text that `bytes` begin with.
pub fn past_text(bytes: &[u8]) -> Option<&[u8]> {
    Some(&bytes[bytes.iter().position(|&byte| byte == END)? + 1..])
}

/// Reads encodings from the front of a tuple, whose columns may have either direction. It accepts every
/// encoding that [`value`] and [`path`](crate::layout::path) make, and none that is a prefix of another.
pub struct Reader<'a> {
    /// The part of the tuple that has not been read.
    pub rest: &'a [u8],
    flip: u8,
}

impl<'a> Reader<'a> {
    /// A reader at the start of `tuple`.
    pub fn new(tuple: &'a [u8]) -> Reader<'a> {
        Reader { rest: tuple, flip: 0 }
    }

    /// Takes one column, which holds an entity's path or else a value. `None` if it is malformed or cut short.
    pub fn column(&mut self, is_path: bool, descending: bool) -> Option<&'a [u8]> {
        let start = self.rest;
        self.flip = if descending { 0xff } else { 0 };
        match self.byte()? {
            KEY if is_path => self.path()?,
            _ if is_path => return None,
            NULL => {}
            INTEGER => self.integer()?,
            BOOLEAN => self.skip(1)?,
            TEXT => self.text()?,
            DOUBLE => self.skip(8)?,
            POINT => self.skip(16)?,
            KEY => (0..3).try_for_each(|_| self.text()).and_then(|()| self.path())?,
            _ => return None,
        }
        Some(&start[..start.len() - self.rest.len()])
    }

    fn byte(&mut self) -> Option<u8> {
        Some(self.rest.split_off_first()? ^ self.flip)
    }

    fn skip(&mut self, count: usize) -> Option<()> {
        self.rest.split_off(..count).map(drop)
    }

    fn text(&mut self) -> Option<()> {
        self.skip(self.rest.iter().position(|byte| byte ^ self.flip == END)? + 1)
    }

    fn integer(&mut self) -> Option<()> {
        match self.byte()? {
            length @ 0x80..=0x88 => self.skip(usize::from(length - 0x80)),
            length @ 0x77..=0x7f => self.skip(usize::from(0x7f - length)),
            _ => None,
        }
    }

    fn path(&mut self) -> Option<()> {
        while self.byte()? != END {
            self.text()?;
            match self.byte()? {
                ID => self.integer()?,
                NAME => self.text()?,
                _ => return None,
            }
        }
        Some(())
    }
}

/// The integer of which [`value`] has made this encoding, if it is one.
pub fn as_integer(encoded: &[u8]) -> Option<i64> {
    take_integer(&mut encoded.strip_prefix(&[INTEGER])?)
}

/// The elements of which [`path`](crate::layout::path) has made this encoding.
pub fn as_path(encoded: &[u8]) -> Option<Vec<PathElement>> {
    let (rest, mut path) = (&mut encoded.strip_prefix(&[KEY])?.strip_suffix(&[END])?, Vec::new());
    while !rest.is_empty() {
        let kind = take_text(rest)?;
        let id = match *rest.split_off_first()? {
            ID => IdType::Id(take_integer(rest)?),
            _ => IdType::Name(take_text(rest)?),
        };
        path.push(PathElement { kind, id_type: Some(id) });
    }
    Some(path)
}

fn take_integer(rest: &mut &[u8]) -> Option<i64> {
    let (length, sign) = match *rest.split_off_first()? {
        first @ 0x80.. => (first - 0x80, 0),
        first => (0x7f - first, -1),
    };
    Some(
        rest.split_off(..usize::from(length))?
            .iter()
            .fold(sign, |number, &digit| number << 8 | i64::from(digit)),
    )
}

fn take_text(rest: &mut &[u8]) -> Option<String> {
    let mut text = Vec::new();
    loop {
        match *rest.split_off_first()? {
            END => return String::from_utf8(text).ok(),
            ESCAPE => text.push(rest.split_off_first()?.checked_sub(1)?),
            byte => text.push(byte),
        }
    }
}

/// Appends an encoding so that it sorts in the given direction.
pub fn directed(out: &mut ShortBytes, encoded: &[u8], descending: bool) {
    let start = out.len();
    out.append(encoded);
    if descending {
        out[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
}

/// A copy of an encoding with all of its bits inverted, which sorts in the opposite direction.
pub fn inverted(encoded: &[u8]) -> ShortBytes {
    let mut out = ShortBytes::new();
    directed(&mut out, encoded, true);
    out
}

/// A boundary between tuples: just before all those that start with `at`, or just after them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Edge {
    /// A tuple, or the first columns of one.
    pub at: ShortBytes,
    /// The edge lies after the tuples that start with `at`, and not before them.
    pub past: bool,
}

impl Edge {
    /// The edge before all tuples.
    pub const FIRST: Edge = Edge { at: ShortBytes::new(), past: false };
    /// The edge after all tuples.
    pub const LAST: Edge = Edge { at: ShortBytes::new(), past: true };

    /// The edge just before all tuples that start with `at`.
    pub fn before(at: &[u8]) -> Edge {
        Edge { at: at.into(), past: false }
    }

    /// The edge just after all tuples that start with `at`.
    pub fn past(at: &[u8]) -> Edge {
        Edge { at: at.into(), past: true }
    }

    /// The same boundary among inverted tuples, provided that `at` goes beyond the end of none of them.
    pub fn inverted(&self) -> Edge {
        Edge { at: inverted(&self.at), past: !self.past }
    }

    /// The least byte string that lies after the boundary, among strings made of `prefix` and a tuple.
    pub fn under(&self, prefix: &[u8]) -> ShortBytes {
        let mut bound = ShortBytes::from(prefix);
        bound.append(&self.at);
        if self.past {
            bound.push(0xff);
        }
        bound
    }
}
