//! Paths into an entity, and masks made of them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::error::{refuse, require};
use crate::indexed::{self, Outline};
use crate::meter::{Meter, cost};
use crate::pb::value::ValueType;
use crate::query::KEY_PROPERTY;
use crate::stored::{self, Stored};
use crate::value::{MAX_DEPTH, check_property_name, plain};
use crate::{Corrupt, Invalid, pb, wire};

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
            require!(path.parents.len() <= MAX_DEPTH, "a property path is more than {MAX_DEPTH} deep");
        }
        path.names().try_for_each(|name| check_property_name(name))?;
        Ok(path)
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.names().map(|name| 32 + name.len()).sum()
    }

    /// How many names it has.
    pub fn depth(&self) -> usize {
        self.parents.len() + 1
    }

    fn names(&self) -> impl Iterator<Item = &String> {
        self.parents.iter().chain([&self.name])
    }

    /// The name that the path has `depth` levels below the entity, which is empty beyond its end.
    fn name_at(&self, depth: usize) -> &[u8] {
        self.names().nth(depth).map_or(&[], String::as_bytes)
    }

    /// Whether `other` is this path, or leads into the value at this path.
    fn covers(&self, other: &PropertyPath) -> bool {
        self.names().eq(other.names().take(self.parents.len() + 1))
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
///
/// Its paths are sorted, and none covers another, so no value is copied twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mask(Arc<[PropertyPath]>);

impl Mask {
    const MAX_PATHS: usize = 1000;
    /// A lookup sends its mask to the node of each of its groups.
    const MAX_BYTES: usize = 64 << 10;

    pub fn parse(mask: Option<pb::PropertyMask>) -> Result<Option<Mask>, Invalid> {
        let Some(pb::PropertyMask { paths }) = mask else { return Ok(None) };
        require!(paths.len() <= Self::MAX_PATHS, "a property mask has more than {} paths", Self::MAX_PATHS);
        require!(
            paths.iter().map(String::len).sum::<usize>() <= Self::MAX_BYTES,
            "the paths of a property mask have more than {} KiB: use fewer or shorter ones",
            Self::MAX_BYTES >> 10
        );
        let paths = paths.iter().filter(|path| *path != KEY_PROPERTY).map(|path| PropertyPath::parse(path));
        let mut paths = paths.collect::<Result<Vec<_>, _>>()?;
        paths.sort_unstable_by(|a, b| a.names().cmp(b.names()));
        paths.dedup_by(|later, earlier| earlier.covers(later));
        Ok(Some(Mask(paths.into())))
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.0.iter().map(PropertyPath::size).sum()
    }

    /// Makes `to` agree with `from` in the masked properties, which may delete some.
    pub fn copy(&self, from: &pb::Entity, to: &mut pb::Entity) {
        self.0.iter().for_each(|path| path.copy(&from.properties, &mut to.properties));
    }
}

/// The `EntityResult` that a read with this mask returns for a stored one. It lacks properties if `meter` stops.
pub fn masked<'a>(mask: Option<&Mask>, row: &'a [u8], meter: &Meter) -> Result<Cow<'a, [u8]>, Corrupt> {
    let Some(mask) = mask else { return Ok(Cow::Borrowed(row)) };
    let stored = Stored::parse(row)?;
    let mut part = stored::key_only(stored.key()?);
    let _ = select(&mask.0, 0, stored.entity, meter, &mut part);
    Ok(Cow::Owned(Stored::encode(&part, stored.version, stored.created()?).into()))
}

/// Appends the properties of an encoded `Entity` that `paths` name, without decoding them. The entity is
/// embedded `depth` levels deep, and the paths are those that lead into it.
fn select(
    paths: &[PropertyPath],
    depth: usize,
    entity: &[u8],
    meter: &Meter,
    out: &mut Vec<u8>,
) -> ControlFlow<()> {
    let search = cost::FIELD * (1 + paths.len().max(1).ilog2() as usize);
    for property in wire::delimited(entity, stored::PROPERTIES) {
        meter.spend(search)?;
        let Some((name, value)) = stored::name_and_value(property) else { continue };
        let paths = &paths[paths.partition_point(|path| path.name_at(depth) < name)..];
        let paths = &paths[..paths.partition_point(|path| path.name_at(depth) == name)];
        let Some(first) = paths.first() else { continue };
        if first.parents.len() <= depth {
            meter.spend(property.len() * depth / 4)?;
            wire::put_bytes(out, stored::PROPERTIES, &[property]);
        } else if let Outline { entity: Some(embedded), excluded, .. } = Outline::of(value) {
            let mut inner = Vec::new();
            select(paths, depth + 1, embedded, meter, &mut inner)?;
            if !inner.is_empty() {
                let (mut value, mut property) = (Vec::new(), Vec::new());
                wire::put_bytes(&mut value, indexed::ENTITY_VALUE, &[&inner]);
                if excluded {
                    wire::put_number(&mut value, indexed::EXCLUDED, 1);
                }
                wire::put_bytes(&mut property, 1, &[name]);
                wire::put_bytes(&mut property, 2, &[&value]);
                wire::put_bytes(out, stored::PROPERTIES, &[&property]);
            }
        }
    }
    ControlFlow::Continue(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_and_overlapping_paths_are_kept_once() {
        let paths = ["a.b", "a-", "a", "c.d.e", "a", "c.d", "a\\.b", "c.f", "a.b.c"].map(String::from).into();
        let mask = Mask::parse(Some(pb::PropertyMask { paths })).unwrap().unwrap();
        let kept: Vec<_> =
            mask.0.iter().map(|path| path.names().cloned().collect::<Vec<_>>().join("/")).collect();
        assert_eq!(kept, ["a", "a-", "a.b", "c/d", "c/f"]);
    }

    #[test]
    fn a_clone_takes_no_memory() {
        let mask = Mask::parse(Some(pb::PropertyMask { paths: vec!["a.b".into()] })).unwrap().unwrap();
        assert_eq!(mask.clone().0.as_ptr(), mask.0.as_ptr());
    }
}
