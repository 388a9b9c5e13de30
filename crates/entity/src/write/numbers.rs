//! Numbers that a commit takes from a counter in its group's root, which a client asks for with the value `{"__next__": "uid"}`.
//!
//! That value never reaches the log. The node that checks the mutation puts a plain integer in its place, and adds a transform
//! that names the counter and the place. So limits, masks and indexes only ever see an ordinary entity.

use std::collections::BTreeSet;

use prost::Message;

use super::Editor;
use super::transform::Transform;
use crate::error::{refuse, require};
use crate::mask::{Mask, PropertyPath};
use crate::message::{Content, Irregular, Key, Value, array_items, field, wire};
use crate::pb::value::ValueType::{ArrayValue, EntityValue, IntegerValue, NullValue, StringValue};
use crate::value::plain;
use crate::{Corrupt, Invalid, ReadSet, layout, pb, stored};

const NEXT: &str = "__next__";
/// It stands in for a number until that is taken. No integer has a longer encoding, so the entity cannot grow.
const PLACEHOLDER: i64 = -1;

/// A search of an entity for the values that ask for numbers.
struct Search<'a> {
    mask: Option<&'a Mask>,
    /// The names of properties, and the places in arrays, that lead to the value at hand.
    place: Vec<pb::Value>,
    /// How many more transforms the mutation may have.
    room: usize,
    has_found_any: bool,
    transforms: Vec<Transform>,
}

/// An entity that has asked for numbers.
pub struct Numbered {
    /// The encoded `Entity`, with a placeholder for each.
    pub plain: Vec<u8>,
    /// They take those that its mask lets through.
    pub transforms: Vec<Transform>,
}

/// Searches an encoded `Entity`, whose mutation has `room` for so many more transforms. Returns `None` if it asks for no number.
#[inline(never)]
pub fn set_apart(entity: &[u8], mask: Option<&Mask>, room: usize) -> Result<Option<Numbered>, Invalid> {
    let Ok(mut entity) = pb::Entity::decode(entity) else { return Ok(None) };
    let mut search = Search { mask, place: Vec::new(), room, has_found_any: false, transforms: Vec::new() };
    search.entity(&mut entity)?;
    Ok(search
        .has_found_any
        .then(|| Numbered { plain: entity.encode_to_vec(), transforms: search.transforms }))
}

impl Search<'_> {
    fn entity(&mut self, entity: &mut pb::Entity) -> Result<(), Invalid> {
        entity
            .properties
            .iter_mut()
            .try_for_each(|(name, value)| self.value(StringValue(name.clone()), value))
    }

    fn value(&mut self, step: pb::value::ValueType, value: &mut pb::Value) -> Result<(), Invalid> {
        self.place.push(plain(step));
        match &mut value.value_type {
            Some(EntityValue(request)) if request.properties.contains_key(NEXT) => {
                self.add(request)?;
                (value.value_type, value.meaning) = (Some(IntegerValue(PLACEHOLDER)), 0);
            }
            Some(EntityValue(entity)) => self.entity(entity)?,
            Some(ArrayValue(array)) => {
                (0..).zip(&mut array.values).try_for_each(|(at, item)| self.value(IntegerValue(at), item))?
            }
            _ => {}
        }
        self.place.pop();
        Ok(())
    }

    fn add(&mut self, request: &pb::Entity) -> Result<(), Invalid> {
        let has_no_more = request.properties.len() == 1 && request.key.iter().all(|it| it.path.is_empty());
        let (Some(StringValue(counter)), true) = (&request.properties[NEXT].value_type, has_no_more) else {
            refuse!(
                "an embedded entity that asks for a number must have no key and only the property {NEXT}, a string that names a \
                 property of the group's root"
            )
        };
        let counter = PropertyPath::parse(counter)?;
        self.has_found_any = true;
        let names = self.place.iter().map_while(|step| match &step.value_type {
            Some(StringValue(name)) => Some(&name[..]),
            _ => None,
        });
        if self.mask.is_none_or(|mask| mask.lets_through(&Vec::from_iter(names))) {
            require!(
                self.transforms.len() < self.room,
                "a mutation asks for too many numbers: together with its transforms it may have {}",
                super::mutation::MAX_TRANSFORMS
            );
            let place = plain(ArrayValue(pb::ArrayValue { values: self.place.clone() }));
            self.transforms.push(Transform::next(counter, &place));
        }
        Ok(())
    }
}

/// The key of the row of an encoded `Entity`'s root, and an `Entity` that has only the root's key.
pub fn root_of(entity: &[u8]) -> Result<(Vec<u8>, Vec<u8>), Irregular> {
    let mut key = Key::parse(wire::take_delimited(&mut { entity }, field::KEY).ok_or(Irregular)?)?;
    key.path.truncate(1);
    if key.path.is_empty() || !key.is_complete() {
        return Err(Irregular);
    }
    let mut root = Vec::with_capacity(64);
    key.put(&mut root, field::KEY);
    Ok((layout::entity_row(&key).to_vec(), root))
}

/// The last number that a counter has given, unless its value is of another sort.
fn count_in(value: Option<&pb::Value>) -> Option<i64> {
    match value.map(|it| &it.value_type) {
        None | Some(Some(NullValue(_))) => Some(0),
        Some(&Some(IntegerValue(last))) => Some(last),
        _ => None,
    }
}

/// Adds one to a counter, which starts at zero, and returns it. Returns `None` if that would destroy a value, or repeat a number.
pub fn count<'a>(counter: &'a PropertyPath, root: &mut Editor<'a>) -> Result<Option<pb::Value>, Corrupt> {
    let Some(value) = counter.entry_within_entities(root)? else { return Ok(None) };
    let next = count_in(Some(value)).and_then(|last| last.checked_add(1));
    Ok(next.map(|next| {
        value.value_type = Some(IntegerValue(next));
        value.clone()
    }))
}

/// Whether a count can be stored in this root without destroying a value.
pub fn has_place_for<'a>(counter: &'a PropertyPath, root: &mut Editor<'a>) -> Result<bool, Corrupt> {
    let value = counter.entry_within_entities(root)?;
    Ok(value.is_some_and(|it| count_in(Some(it)).is_some()))
}

/// The counters that a transaction has raised so far.
#[derive(Default)]
pub struct Raised<'a> {
    /// The transaction's encoded [`ReadSet`].
    pub read_set: &'a [u8],
    /// The key of the root's row, once there are any counters.
    pub root: Vec<u8>,
    pub counters: BTreeSet<&'a PropertyPath>,
    has_read_root: Option<bool>,
}

impl Raised<'_> {
    /// Whether a write of this row may carry back a counter that has been raised since the transaction read it.
    pub fn may_be_undone_by(&mut self, row: &[u8]) -> bool {
        self.root == row && *self.has_read_root.get_or_insert_with(|| ReadSet::includes(self.read_set, row))
    }
}

/// Gives a counter in the root that is `written` the value that it has `now`, if the write says of it what the transaction has `read`.
pub fn keep_count<'a>(
    counter: &'a PropertyPath,
    [read, now]: &mut [Editor<'a>; 2],
    written: &mut Editor<'a>,
) -> Result<(), Corrupt> {
    let Some(count) = counter.get(now)? else { return Ok(()) };
    let given = counter.get(written)?;
    if count_in(given).is_some() && count_in(given) == count_in(counter.get(read)?) {
        let exclude_from_indexes = given.unwrap_or(count).exclude_from_indexes;
        if let Some(value) = counter.entry_within_entities(written)? {
            *value = pb::Value { exclude_from_indexes, ..count.clone() };
        }
    }
    Ok(())
}

/// The value at the place that a transform of [`set_apart`] names. Only a faulty node names one that the entity lacks.
pub fn value_at<'a, 'e>(
    place: &'a [u8],
    entity: &'e mut Editor<'a>,
) -> Result<Option<&'e mut pb::Value>, Corrupt> {
    let Some(Content::Array(steps)) = Value::parse(place).map_err(stored::damaged)?.content else {
        return Ok(None);
    };
    let mut steps = array_items(steps).map(|step| Value::parse(step.ok()?).ok()?.content);
    let Some(Some(Content::String(first))) = steps.next() else { return Ok(None) };
    let descend = |value: &'e mut pb::Value, step: Option<Content>| match (&mut value.value_type, step?) {
        (Some(EntityValue(entity)), Content::String(name)) => {
            entity.properties.get_mut(std::str::from_utf8(name).ok()?)
        }
        (Some(ArrayValue(array)), Content::Integer(at)) => array.values.get_mut(usize::try_from(at).ok()?),
        _ => None,
    };
    Ok(entity.property(first)?.as_mut().and_then(|value| steps.try_fold(value, descend)))
}
