//! Paths into an entity, and masks made of them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::error::{refuse, require};
use crate::indexed::Outline;
use crate::limits::MAX_DEPTH;
use crate::message::{Property, field, wire};
use crate::meter::{Meter, cost};
use crate::pb::value::ValueType;
use crate::query::KEY_PROPERTY;
use crate::stored::{self, Stored};
use crate::value::{check_property_name, plain};
use crate::write::{Editor, decode_property};
use crate::{Corrupt, Invalid, pb};

type Properties = BTreeMap<String, pb::Value>;

/// The path to a property, perhaps inside embedded entities. It never leads into an array.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PropertyPath {
    /// The name of one of the entity's own properties.
    first: CompactString,
    /// The names that lead on from there, through embedded entities.
    rest: Vec<CompactString>,
}

impl PropertyPath {
    /// Reads a path in which dots separate names, and a backslash makes the next character part of a name.
    pub fn parse(text: &str) -> Result<PropertyPath, Invalid> {
        let mut path = PropertyPath { first: CompactString::default(), rest: Vec::new() };
        let mut characters = text.chars();
        while let Some(character) = characters.next() {
            let name = path.rest.last_mut().unwrap_or(&mut path.first);
            match character {
                '.' => path.rest.push(CompactString::default()),
                '\\' => match characters.next() {
                    Some(escaped) => name.push(escaped),
                    None => refuse!("a property path ends with a lone backslash"),
                },
                _ => name.push(character),
            }
            require!(path.rest.len() <= MAX_DEPTH, "a property path is more than {MAX_DEPTH} deep");
        }
        path.names().try_for_each(|name| check_property_name(name.as_bytes()))?;
        Ok(path)
    }

    /// Whether a path that came from the log leads to a place where a stored entity can have a value.
    pub fn is_well_formed(&self) -> bool {
        self.rest.len() <= MAX_DEPTH && self.names().all(|name| !name.is_empty())
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.names().map(|name| 32 + name.len()).sum()
    }

    /// How many names it has.
    pub fn depth(&self) -> usize {
        self.rest.len() + 1
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &CompactString> {
        std::iter::once(&self.first).chain(&self.rest)
    }

    /// The name that the path has `depth` levels below the entity, which is empty beyond its end.
    fn name_at(&self, depth: usize) -> &[u8] {
        self.names().nth(depth).map_or(&[], |name| name.as_bytes())
    }

    /// Whether `other` is this path, or leads into the value at this path.
    fn covers(&self, other: &PropertyPath) -> bool {
        self.first == other.first && other.rest.starts_with(&self.rest)
    }

    /// The value at this path, if there is one.
    pub fn get<'a, 'e>(&'a self, entity: &'e mut Editor<'a>) -> Result<Option<&'e pb::Value>, Corrupt> {
        Ok(self.rest.iter().fold(entity.property(self.first.as_bytes())?.as_ref(), child))
    }

    /// The value at this path, made null if it is missing. A value on the way that is no entity is replaced.
    pub fn entry<'a, 'e>(&'a self, entity: &'e mut Editor<'a>) -> Result<&'e mut pb::Value, Corrupt> {
        let null = || plain(ValueType::NullValue(0));
        let mut value = entity.property(self.first.as_bytes())?.get_or_insert_with(null);
        for name in &self.rest {
            value = make_entity(value, false).entry(name.to_string()).or_insert_with(null);
        }
        Ok(value)
    }

    /// The same, but `None` if a value on the way is neither an entity nor null.
    pub fn entry_within_entities<'a, 'e>(
        &'a self,
        entity: &'e mut Editor<'a>,
    ) -> Result<Option<&'e mut pb::Value>, Corrupt> {
        let mut value = entity.property(self.first.as_bytes())?.as_ref();
        for name in &self.rest {
            let content = value.and_then(|it| it.value_type.as_ref());
            if !matches!(content, None | Some(ValueType::NullValue(_) | ValueType::EntityValue(_))) {
                return Ok(None);
            }
            value = child(value, name);
        }
        self.entry(entity).map(Some)
    }
}

/// Makes `to` agree with `from` at the place within them that `names` lead to. `None` stands for no value.
fn copy(names: &[CompactString], from: Option<&pb::Value>, to: &mut Option<pb::Value>) {
    let Some((name, deeper)) = names.split_first() else { return *to = from.cloned() };
    let is_wanted = names.iter().fold(from, child).is_some();
    if !is_wanted && to.as_ref().and_then(inner).is_none() {
        return;
    }
    // A new embedded entity is excluded from indexes if the given one is, or its values could be too long.
    let is_excluded = from.is_some_and(|from| from.exclude_from_indexes);
    let properties = make_entity(to.get_or_insert_default(), is_excluded);
    let mut value = properties.remove(name.as_str());
    copy(deeper, child(from, name), &mut value);
    properties.extend(value.map(|value| (name.to_string(), value)));
}

fn child<'a>(parent: Option<&'a pb::Value>, name: &CompactString) -> Option<&'a pb::Value> {
    inner(parent?)?.get(name.as_str())
}

fn inner(value: &pb::Value) -> Option<&Properties> {
    match &value.value_type {
        Some(ValueType::EntityValue(entity)) => Some(&entity.properties),
        _ => None,
    }
}

/// A value that is no entity is replaced by an empty one, which inherits nothing from it.
fn make_entity(value: &mut pb::Value, exclude_from_indexes: bool) -> &mut Properties {
    if inner(value).is_none() {
        *value = pb::Value { exclude_from_indexes, ..plain(ValueType::EntityValue(pb::Entity::default())) };
    }
    match &mut value.value_type {
        Some(ValueType::EntityValue(entity)) => &mut entity.properties,
        _ => unreachable!("it was made an entity just now"),
    }
}

/// The properties that a read returns, or that a mutation writes. Clones share their memory, because a lookup
/// gives one to each of up to a thousand groups.
///
/// Its paths are sorted, and none leads into another, so no value is copied twice.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mask(Arc<[PropertyPath]>);

impl Mask {
    const MAX_PATHS: usize = 1000;
    /// A lookup sends its mask to the node of each of its groups, so a mask must be small.
    const MAX_BYTES: usize = 64 << 10;

    /// Checks a request's mask, if it has one.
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

    /// Whether a mask that came from the log can be applied, in a time that is in proportion to its entities.
    pub fn is_well_formed(&self) -> bool {
        self.0.iter().all(PropertyPath::is_well_formed) && self.0.is_sorted_by_key(|path| &path.first)
    }

    /// Whether it takes the whole of the value that these names lead to.
    pub fn lets_through(&self, names: &[&str]) -> bool {
        let leads_there = |path: &PropertyPath| path.names().zip(names).all(|(ours, theirs)| ours == theirs);
        self.0.iter().any(|path| path.depth() <= names.len() && leads_there(path))
    }

    /// Makes `to` agree with `from` in the masked properties, which may delete some.
    pub fn copy<'a>(&'a self, from: &[Property], to: &mut Editor<'a>) -> Result<(), Corrupt> {
        for paths in self.0.chunk_by(|a, b| a.first == b.first) {
            let name = paths[0].first.as_bytes();
            let (from, to) = (decode_property(from, name)?, to.property(name)?);
            paths.iter().for_each(|path| copy(&path.rest, from.as_ref(), to));
        }
        Ok(())
    }
}

/// The `EntityResult` that a read with this mask returns for a stored one. It lacks properties if `meter` stops.
pub fn masked<'a>(mask: Option<&Mask>, row: &'a [u8], meter: &Meter) -> Result<Cow<'a, [u8]>, Corrupt> {
    let Some(mask) = mask else { return Ok(Cow::Borrowed(row)) };
    let stored = Stored::parse(row)?;
    let mut part = stored::key_only(stored.encoded_key()?);
    let _ = select(&mask.0, 0, stored.entity, meter, &mut part);
    Ok(Cow::Owned(stored.with_entity(&part)?.into()))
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
    for (name, value) in stored::properties(entity) {
        meter.spend(search)?;
        let paths = &paths[paths.partition_point(|path| path.name_at(depth) < name)..];
        let paths = &paths[..paths.partition_point(|path| path.name_at(depth) == name)];
        let Some(first) = paths.first() else { continue };
        if first.rest.len() <= depth {
            let size = wire::delimited_size(1, name.len()) + wire::delimited_size(2, value.len());
            meter.spend(size * depth / 4)?;
            stored::copy_property(out, name, value);
        } else if let Outline { entity: Some(embedded), excluded, .. } = Outline::of(value) {
            let mut inner = Vec::new();
            select(paths, depth + 1, embedded, meter, &mut inner)?;
            if !inner.is_empty() {
                let mut value = Vec::new();
                wire::put_bytes(&mut value, field::ENTITY_VALUE, &[&inner]);
                if excluded {
                    wire::put_number(&mut value, field::EXCLUDED, 1);
                }
                stored::copy_property(out, name, &value);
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
