//! How a note travels in a lookup's deferred keys, for a library that shows those to no program.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use prost::Message as _;
use quorate_call::prepare::NOTE_FIELD;
use quorate_call::{Conduct, Library, next_field};
use quorate_entity::pb::key::PathElement;
use quorate_entity::pb::key::path_element::IdType;
use quorate_entity::{pb, put_bytes};

use super::deferred::KEYS_FIELD;

/// No entity can have this kind.
const NOTE_KIND: &str = "__note__";

/// Where a library keeps a note.
#[derive(Clone, Copy)]
pub enum Carrier {
    /// In an unknown field of the last key.
    Field,
    /// In the name of one more key. Node's library encodes the keys anew, but asks for any that a reply defers.
    Key,
}

impl Carrier {
    pub fn of(library: Library, conduct: Conduct) -> Option<Carrier> {
        conduct
            .returns_keys_whole
            .then_some(Carrier::Field)
            .or((library == Library::Node).then_some(Carrier::Key))
    }

    /// Adds a note to a reply that ends with its deferred keys.
    pub fn add(self, reply: &[u8], note: &[u8]) -> Vec<u8> {
        match (self, last_key(reply)) {
            (Carrier::Field, Some((field, key))) => {
                let mut key = key.to_vec();
                put_bytes(&mut key, NOTE_FIELD, &[note]);
                with_key(reply, field, Some(&key))
            }
            _ => {
                let path = vec![PathElement {
                    kind: NOTE_KIND.into(),
                    id_type: Some(IdType::Name(STANDARD.encode(note))),
                }];
                let key = pb::Key { partition_id: Some(Default::default()), path };
                with_key(reply, reply.len()..reply.len(), Some(&key.encode_to_vec()))
            }
        }
    }

    /// Takes the note out of a lookup, if that has one.
    pub fn take(self, request: &mut Bytes) -> Option<Bytes> {
        let (field, key) = last_key(request)?;
        let (note, rest) = match self {
            Carrier::Field => last_note(key)
                .map(|(note, length)| (request.slice_ref(note), Some(&key[..key.len() - length])))?,
            Carrier::Key => {
                key.windows(NOTE_KIND.len()).any(|it| it == NOTE_KIND.as_bytes()).then_some(())?;
                let root =
                    pb::Key::decode(key).ok()?.path.into_iter().next().filter(|it| it.kind == NOTE_KIND)?;
                let IdType::Name(name) = root.id_type? else { return None };
                (STANDARD.decode(name).ok()?.into(), None)
            }
        };
        *request = with_key(request, field, rest).into();
        Some(note)
    }
}

/// The note with which a reply or a key ends, if it does, and the length of that field.
pub fn last_note(mut reply: &[u8]) -> Option<(&[u8], usize)> {
    loop {
        let left = reply.len();
        if let (NOTE_FIELD, Some(note)) = next_field(&mut reply)? {
            return reply.is_empty().then_some((note, left));
        }
    }
}

/// Where the field of a lookup's last key lies, or that of a reply's last deferred one, and that key.
fn last_key(message: &[u8]) -> Option<(Range<usize>, &[u8])> {
    let (mut rest, mut start, mut last) = (message, 0, None);
    while let Some((number, content)) = next_field(&mut rest) {
        let end = message.len() - rest.len();
        last = content.filter(|_| number == KEYS_FIELD).map(|key| (start..end, key)).or(last);
        start = end;
    }
    last
}

/// A message with this key, or with nothing, in place of one of its fields.
fn with_key(message: &[u8], field: Range<usize>, key: Option<&[u8]>) -> Vec<u8> {
    let mut edited = message[..field.start].to_vec();
    key.inspect(|key| put_bytes(&mut edited, KEYS_FIELD, &[key]));
    edited.extend_from_slice(&message[field.end..]);
    edited
}
