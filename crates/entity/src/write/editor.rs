//! Changing some properties of an encoded entity, without decoding the others.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::convert::Infallible;

use prost::Message;

use crate::message::{Property, field, wire};
use crate::stored::{self, DAMAGED};
use crate::{Corrupt, pb};

/// An entity in normal form, and the changes that have been made to it.
pub struct Editor<'a> {
    /// The properties that the entity had, in the order of their names.
    original: &'a [Property<'a>],
    /// The properties that have been decoded and perhaps changed, by name. `None` stands for a missing one.
    touched: BTreeMap<&'a [u8], Option<pb::Value>>,
}

/// Decodes one property of an entity in normal form. Returns `None` if the entity lacks it.
pub fn decode_property(properties: &[Property], name: &[u8]) -> Result<Option<pb::Value>, Corrupt> {
    let place = properties.binary_search_by(|(other, _)| other.iter().cmp(name)).ok();
    place.map(|place| pb::Value::decode(properties[place].1)).transpose().map_err(|_| DAMAGED)
}

impl<'a> Editor<'a> {
    /// An editor that has made no changes yet.
    pub fn new(original: &'a [Property<'a>]) -> Editor<'a> {
        Editor { original, touched: BTreeMap::new() }
    }

    /// The property with this name, which the caller may change, add or remove.
    pub fn property(&mut self, name: &'a [u8]) -> Result<&mut Option<pb::Value>, Corrupt> {
        Ok(match self.touched.entry(name) {
            Entry::Occupied(touched) => touched.into_mut(),
            Entry::Vacant(vacant) => vacant.insert(decode_property(self.original, name)?),
        })
    }

    /// Encodes the edited entity, in normal form, with this encoded `Key`.
    pub fn encode(&self, key: &[u8], expected_size: usize) -> Vec<u8> {
        let mut out = Vec::with_capacity(expected_size);
        wire::put_bytes(&mut out, field::KEY, &[key]);
        let mut originals = self.original.iter().peekable();
        for (&name, value) in &self.touched {
            while let Some((earlier, value)) = originals.next_if(|(original, _)| *original <= name) {
                if *earlier != name {
                    stored::copy_property(&mut out, earlier, value);
                }
            }
            if let Some(value) = value {
                let Ok(()) = stored::put_property::<Infallible>(&mut out, name, value.encoded_len(), |out| {
                    value.encode_raw(out);
                    Ok(())
                });
            }
        }
        originals.for_each(|(name, value)| stored::copy_property(&mut out, name, value));
        out
    }
}
