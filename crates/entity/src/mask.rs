//! Paths into an entity, and masks made of them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use prost::Message;
use serde::{Deserialize, Serialize};

use crate::error::{refuse, require};
use crate::pb::value::ValueType;
use crate::query::KEY_PROPERTY;
use crate::stored::Stored;
use crate::value::{MOST_DEPTH, check_property_name, plain};
use crate::{Corrupt, Invalid, pb};

type Properties = BTreeMap<String, pb::Value>;

/// A property, perhaps inside embedded entities. It never leads into an array.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PropertyPath {
    parents: Vec<String>,
    name: String,
}

impl PropertyPath {
    /// Dots separate names, and a backslash makes the next character part of one.
    pub fn parse(text: &str) -> Result<PropertyPath, Invalid> {
        let mut path = PropertyPath { parents: Vec::new(), name: String::new() };
        let mut characters = text.chars();
        while let Some(character) = characters.next() {
            match character {
                '.' => path.parents.push(std::mem::take(&mut path.name)),
                '\\' => match characters.next() {
                    Some(escaped) => path.name.push(escaped),
                    None => refuse!("a property path ends with a lone backslash"),
                },
                _ => path.name.push(character),
            }
            require!(path.parents.len() <= MOST_DEPTH, "a property path is more than {MOST_DEPTH} deep");
        }
        path.parents.iter().chain([&path.name]).try_for_each(|name| check_property_name(name))?;
        Ok(path)
    }

    /// The value at this path, made null if it is missing. What stands in the way is replaced.
    pub fn entry<'a>(&self, entity: &'a mut pb::Entity) -> &'a mut pb::Value {
        let mut properties = &mut entity.properties;
        for parent in &self.parents {
            properties = make_entity(properties.entry(parent.clone()).or_default());
        }
        properties.entry(self.name.clone()).or_insert_with(|| plain(ValueType::NullValue(0)))
    }

    /// Makes `to` agree with `from` at this path.
    fn copy(&self, mut from: &Properties, mut to: &mut Properties) {
        static EMPTY: Properties = Properties::new();
        let wanted = self.parents.iter().try_fold(from, |outer, parent| inner(outer.get(parent)?));
        let wanted = wanted.and_then(|properties| properties.get(&self.name));
        for parent in &self.parents {
            if wanted.is_none() && to.get(parent).and_then(inner).is_none() {
                return;
            }
            let model = from.get(parent);
            // An embedded entity that is not indexed may hold values too long for an index.
            let like_model = || pb::Value {
                exclude_from_indexes: model.is_some_and(|model| model.exclude_from_indexes),
                ..Default::default()
            };
            to = make_entity(to.entry(parent.clone()).or_insert_with(like_model));
            from = model.and_then(inner).unwrap_or(&EMPTY);
        }
        match wanted {
            Some(value) => to.insert(self.name.clone(), value.clone()),
            None => to.remove(&self.name),
        };
    }
}

fn inner(value: &pb::Value) -> Option<&Properties> {
    match &value.value_type {
        Some(ValueType::EntityValue(entity)) => Some(&entity.properties),
        _ => None,
    }
}

fn make_entity(value: &mut pb::Value) -> &mut Properties {
    match &mut value.value_type {
        Some(ValueType::EntityValue(_)) => {}
        other => *other = Some(ValueType::EntityValue(pb::Entity::default())),
    }
    match &mut value.value_type {
        Some(ValueType::EntityValue(entity)) => &mut entity.properties,
        _ => unreachable!("it was made an entity just now"),
    }
}

/// The properties that a read returns, or that a mutation writes. A lookup's thousand groups share one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mask(Arc<[PropertyPath]>);

impl Mask {
    const MOST_PATHS: usize = 1000;

    pub fn parse(mask: Option<pb::PropertyMask>) -> Result<Option<Mask>, Invalid> {
        let Some(pb::PropertyMask { paths }) = mask else { return Ok(None) };
        require!(paths.len() <= Self::MOST_PATHS, "a property mask has more than {} paths", Self::MOST_PATHS);
        let paths = paths.iter().filter(|path| *path != KEY_PROPERTY).map(|path| PropertyPath::parse(path));
        Ok(Some(Mask(paths.collect::<Result<_, _>>()?)))
    }

    /// Makes `to` agree with `from` in the masked properties, which may delete some.
    pub fn copy(&self, from: &pb::Entity, to: &mut pb::Entity) {
        self.0.iter().for_each(|path| path.copy(&from.properties, &mut to.properties));
    }
}

/// The `EntityResult` that a read with this mask returns for a stored one.
pub fn masked<'a>(mask: Option<&Mask>, row: &'a [u8]) -> Result<Cow<'a, [u8]>, Corrupt> {
    let Some(mask) = mask else { return Ok(Cow::Borrowed(row)) };
    let stored = Stored::parse(row)?;
    let mut whole = stored.decode()?;
    let mut part = pb::Entity { key: whole.key.take(), properties: Properties::new() };
    mask.copy(&whole, &mut part);
    Ok(Cow::Owned(Stored::encode(&part.encode_to_vec(), stored.version, stored.created()?).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clone_takes_no_memory() {
        let mask = Mask::parse(Some(pb::PropertyMask { paths: vec!["a.b".into()] })).unwrap().unwrap();
        assert_eq!(mask.clone().0.as_ptr(), mask.0.as_ptr());
    }
}
