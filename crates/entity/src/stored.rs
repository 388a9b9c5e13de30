//! An entity as its row holds it: an encoded `EntityResult`, which a reply takes as it is.

use std::ops::ControlFlow;

use bytes::Bytes;
use prost::Message;

use crate::value::{micros, timestamp};
use crate::wire::{self, Field};
use crate::{Corrupt, Meter, Rows, indexed, layout, ordered, pb};

// The fields of `EntityResult`.
pub const ENTITY: u32 = 1;
pub const CURSOR: u32 = 3;
pub const VERSION: u32 = 4;
const UPDATE_TIME: u32 = 5;
const CREATE_TIME: u32 = 6;
// The fields of `Entity`.
pub const KEY: u32 = 1;
pub const PROPERTIES: u32 = 3;

pub const DAMAGED: Corrupt = Corrupt("an entity");

#[derive(Clone, Copy)]
pub struct Stored<'a> {
    /// An encoded `Entity`.
    pub entity: &'a [u8],
    /// Also the time of its last change, in microseconds.
    pub version: u64,
    create_time: &'a [u8],
}

impl<'a> Stored<'a> {
    pub fn encode(entity: &[u8], version: u64, created: u64) -> Bytes {
        let mut row = Vec::with_capacity(entity.len() + 48);
        wire::put_bytes(&mut row, ENTITY, &[entity]);
        wire::put_number(&mut row, VERSION, version);
        prost::encoding::message::encode(UPDATE_TIME, &timestamp(version), &mut row);
        prost::encoding::message::encode(CREATE_TIME, &timestamp(created), &mut row);
        row.into()
    }

    pub fn parse(row: &'a [u8]) -> Result<Stored<'a>, Corrupt> {
        let mut fields = wire::fields(row);
        match [fields.next(), fields.next(), fields.nth(1)] {
            [
                Some((ENTITY, Field::Bytes(entity))),
                Some((VERSION, Field::Number(version))),
                Some((CREATE_TIME, Field::Bytes(create_time))),
            ] => Ok(Stored { entity, version, create_time }),
            _ => Err(DAMAGED),
        }
    }

    pub fn created(self) -> Result<u64, Corrupt> {
        let time = prost_types::Timestamp::decode(self.create_time).map_err(|_| DAMAGED)?;
        micros(&time).try_into().map_err(|_| DAMAGED)
    }

    pub fn decode(self) -> Result<pb::Entity, Corrupt> {
        decode(self.entity)
    }

    /// An encoded `Key`.
    pub fn key(self) -> Result<&'a [u8], Corrupt> {
        wire::delimited(self.entity, KEY).next().ok_or(DAMAGED)
    }

    /// What queries see under `name`: its indexed values in order, each once.
    pub fn ordered(self, name: &str) -> Result<Vec<Vec<u8>>, Corrupt> {
        let mut values = Vec::new();
        self.each_indexed(name, &mut |value| {
            values.extend(value.value_type.as_ref().and_then(ordered::value))
        })?;
        values.sort_unstable();
        values.dedup();
        Ok(values)
    }

    /// Visits the indexed values under `name`, where a dot may lead into an embedded entity or be
    /// part of a property's name. No other property is decoded.
    pub fn each_indexed(self, name: &str, visit: &mut dyn FnMut(&pb::Value)) -> Result<(), Corrupt> {
        indexed::each_indexed(self.entity, &[name], &Meter::allowing(u64::MAX), &mut |_, value| visit(value))
    }
}

pub fn decode(entity: &[u8]) -> Result<pb::Entity, Corrupt> {
    pb::Entity::decode(entity).map_err(|_| DAMAGED)
}

/// Whether [`Stored`] can answer every question about this encoded `Entity`.
pub fn is_readable(entity: &Bytes) -> bool {
    pb::Entity::decode(entity.clone()).is_ok()
        && wire::delimited(entity, KEY).next().is_some()
        && wire::delimited(entity, PROPERTIES).all(|property| name_and_value(property).is_some())
}

/// The name and the encoded `Value` of one of an entity's properties.
pub fn name_and_value(property: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut fields = wire::fields(property);
    match (fields.next()?, fields.next()?) {
        ((1, Field::Bytes(name)), (2, Field::Bytes(value))) => Some((name, value)),
        _ => None,
    }
}

/// The root key of a group, which its id only hashes. `None` if it has no entities.
pub fn root_of<R: Rows>(rows: &R) -> Result<Option<pb::Key>, R::Error> {
    let mut key = Ok(None);
    rows.scan(&[layout::ENTITY][..]..&[layout::ENTITY + 1][..], false, &mut |_, row| {
        key = Stored::parse(row).and_then(Stored::decode).map(|entity| entity.key);
        ControlFlow::Break(())
    })?;
    Ok(key?.map(|key| pb::Key { path: key.path.into_iter().take(1).collect(), ..key }))
}

/// An encoded `Entity` that has only this encoded `Key`.
pub fn key_only(key: &[u8]) -> Vec<u8> {
    let mut entity = Vec::new();
    wire::put_bytes(&mut entity, KEY, &[key]);
    entity
}
