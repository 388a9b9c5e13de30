//! An entity as its row holds it: an encoded `EntityResult`, which a reply takes as it is.

use std::ops::ControlFlow;

use bytes::Bytes;

use crate::message::wire::{self, Field, delimited_size, take_delimited, take_field};
use crate::message::{Irregular, Key, Property, field};
use crate::value::{micros, timestamp};
use crate::{Corrupt, Rows, layout, pb};

/// The number of `entity` in an `EntityResult`.
pub const ENTITY: u32 = 1;
/// The number of `cursor` in an `EntityResult`.
pub const CURSOR: u32 = 3;
/// The number of `version` in an `EntityResult`.
pub const VERSION: u32 = 4;
const UPDATE_TIME: u32 = 5;
const CREATE_TIME: u32 = 6;

/// The error for an entity that cannot be read.
pub const DAMAGED: Corrupt = Corrupt("an entity");

/// The parts of an entity's row.
#[derive(Clone, Copy)]
pub struct Stored<'a> {
    /// An encoded `Entity`, in [normal form](crate::value).
    pub entity: &'a [u8],
    /// The entity's version. Less its [offset](crate::Offsets), that is the time of its last change, in microseconds.
    pub version: u64,
    update_time: &'a [u8],
    create_time: &'a [u8],
}

impl<'a> Stored<'a> {
    /// Makes the row of an encoded `Entity` whose update time is its version.
    pub fn encode(entity: &[u8], version: u64, created: u64) -> Bytes {
        Stored::encode_dated(entity, version, [created, version])
    }

    /// Makes the row of another encoded `Entity` that has this one's version and times.
    pub fn with_entity(self, entity: &[u8]) -> Result<Bytes, Corrupt> {
        Ok(Stored::encode_dated(entity, self.version, [self.created()?, self.updated()?]))
    }

    /// Makes the row of an encoded `Entity` that was created and last changed at these times, in one allocation of exactly its size.
    pub fn encode_dated(entity: &[u8], version: u64, times: [u64; 2]) -> Bytes {
        let [created, updated] = times.map(timestamp);
        let size = delimited_size(ENTITY, entity.len())
            + wire::number_size(VERSION, version)
            + delimited_size(UPDATE_TIME, wire::timestamp_size(updated))
            + delimited_size(CREATE_TIME, wire::timestamp_size(created));
        let mut row = Vec::with_capacity(size);
        wire::put_bytes(&mut row, ENTITY, &[entity]);
        wire::put_number(&mut row, VERSION, version);
        wire::put_timestamp(&mut row, UPDATE_TIME, updated);
        wire::put_timestamp(&mut row, CREATE_TIME, created);
        row.into()
    }

    /// Finds the parts of a row, without looking inside the entity.
    pub fn parse(row: &'a [u8]) -> Result<Stored<'a>, Corrupt> {
        let mut rest = row;
        let entity = take_delimited(&mut rest, ENTITY).ok_or(DAMAGED)?;
        let Ok(Some((VERSION, Field::Number(version)))) = take_field(&mut rest) else { return Err(DAMAGED) };
        let update_time = take_delimited(&mut rest, UPDATE_TIME).ok_or(DAMAGED)?;
        Ok(Stored {
            entity,
            version,
            update_time,
            create_time: take_delimited(&mut rest, CREATE_TIME).ok_or(DAMAGED)?,
        })
    }

    /// When the entity was created, in microseconds since 1970.
    pub fn created(self) -> Result<u64, Corrupt> {
        decode_time(self.create_time)
    }

    /// When it was last changed.
    pub fn updated(self) -> Result<u64, Corrupt> {
        decode_time(self.update_time)
    }

    /// The entity's encoded `Key`.
    pub fn encoded_key(self) -> Result<&'a [u8], Corrupt> {
        take_delimited(&mut { self.entity }, field::KEY).ok_or(DAMAGED)
    }

    /// The entity's key.
    pub fn key(self) -> Result<Key<'a>, Corrupt> {
        Key::parse(self.encoded_key()?).map_err(damaged)
    }
}

fn decode_time(encoded: &[u8]) -> Result<u64, Corrupt> {
    micros(wire::timestamp(encoded).map_err(damaged)?).try_into().map_err(|_| DAMAGED)
}

/// Stored entities are regular, so one that is not has been damaged.
pub fn damaged(Irregular: Irregular) -> Corrupt {
    DAMAGED
}

/// The key of an encoded `Entity`, as error messages show it.
#[cold]
pub fn describe(entity: &[u8]) -> String {
    let key = wire::delimited(entity, field::KEY).next().and_then(|key| Key::parse(key).ok());
    key.map(|key| key.describe()).unwrap_or_default()
}

/// The properties of an `Entity` in normal form, which follow its key if it has one.
#[inline]
pub fn properties(mut entity: &[u8]) -> impl Iterator<Item = Property<'_>> {
    take_delimited(&mut entity, field::KEY);
    std::iter::from_fn(move || take_property(&mut entity))
}

/// Takes the next property of an `Entity` in normal form. Returns `None` if anything else comes next.
#[inline(always)]
pub fn take_property<'a>(rest: &mut &'a [u8]) -> Option<Property<'a>> {
    let mut property = take_delimited(rest, field::PROPERTIES)?;
    let name = take_delimited(&mut property, field::PROPERTY_NAME)?;
    let value = take_delimited(&mut property, field::PROPERTY_VALUE)?;
    property.is_empty().then_some((name, value))
}

/// Appends one property to an encoded `Entity`. `write` appends the fields of its `Value`, which are expected
/// to take `expected_length` bytes.
pub fn put_property<E>(
    out: &mut Vec<u8>,
    name: &[u8],
    expected_length: usize,
    write: impl FnOnce(&mut Vec<u8>) -> Result<(), E>,
) -> Result<(), E> {
    let length = delimited_size(field::PROPERTY_NAME, name.len())
        + delimited_size(field::PROPERTY_VALUE, expected_length);
    wire::put_message(out, field::PROPERTIES, length, |out| {
        wire::put_header(out, field::PROPERTY_NAME, name.len());
        out.extend_from_slice(name);
        wire::put_message(out, field::PROPERTY_VALUE, expected_length, write)
    })
}

/// Appends one property, whose `Value` is encoded already, to an encoded `Entity`.
pub fn copy_property(out: &mut Vec<u8>, name: &[u8], value: &[u8]) {
    let Ok(()) = put_property::<std::convert::Infallible>(out, name, value.len(), |out| {
        out.extend_from_slice(value);
        Ok(())
    });
}

/// The root key of a group, which cannot be worked out from the group's id. `None` if it has no entities.
pub fn root_of<R: Rows>(rows: &R) -> Result<Option<pb::Key>, R::Error> {
    let mut key = Ok(None);
    rows.scan(&[layout::ENTITY][..]..&[layout::ENTITY + 1][..], false, &mut |_, row| {
        key = Stored::parse(row).and_then(Stored::key).map(|key| Some(pb::Key::from(&key)));
        ControlFlow::Break(())
    })?;
    Ok(key?.map(|key| pb::Key { path: key.path.into_iter().take(1).collect(), ..key }))
}

/// The keys of all a group's entities.
pub fn keys_of<R: Rows>(rows: &R) -> Result<Vec<pb::Key>, R::Error> {
    let mut keys = Vec::new();
    rows.scan(&[layout::ENTITY][..]..&[layout::ENTITY + 1][..], false, &mut |_, row| {
        keys.push(Stored::parse(row).and_then(Stored::key).map(|key| pb::Key::from(&key)));
        ControlFlow::Continue(())
    })?;
    Ok(keys.into_iter().collect::<Result<_, _>>()?)
}

/// An encoded `Entity` that has only this encoded `Key`.
pub fn key_only(key: &[u8]) -> Vec<u8> {
    let mut entity = Vec::new();
    wire::put_bytes(&mut entity, field::KEY, &[key]);
    entity
}
