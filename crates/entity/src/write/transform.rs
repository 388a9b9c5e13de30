//! Changes to a property that are worked out in log order, and so need no read.

use std::cmp::Ordering;
use std::collections::HashSet;

use prost::Message;
use serde::{Deserialize, Serialize};

use super::Editor;
use crate::error::{refuse, require};
use crate::indexed::levels_of_value;
use crate::mask::PropertyPath;
use crate::message::wire::{self, Field, take_field};
use crate::message::{Content, Irregular, Nesting, Value};
use crate::pb::property_transform::ServerValue;
use crate::pb::value::ValueType::{self, ArrayValue, DoubleValue, EntityValue, IntegerValue};
use crate::short_bytes::ShortBytes;
use crate::validate::is_valid_value;
use crate::value::{normalize, plain, timestamp};
use crate::{Corrupt, Invalid, Scope, pb};

/// A validated `PropertyTransform`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transform {
    path: PropertyPath,
    action: Action,
    /// A `Value` in normal form.
    operand: ShortBytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Action {
    SetToNow,
    Increment,
    Maximum,
    Minimum,
    Append,
    Remove,
    /// The path leads to a counter in the group's root, and the operand to the place of its [next number](super::numbers).
    /// It needs format 6.
    Next,
}

impl Transform {
    /// Checks an encoded `PropertyTransform` that is a field of a mutation.
    pub fn parse(scope: Scope, mut encoded: &[u8]) -> Result<Transform, Invalid> {
        let nesting = Nesting::OUTERMOST.inner()?;
        let (mut property, mut given) = ("", None);
        while let Some(field) = take_field(&mut encoded)? {
            match field {
                (1, Field::Bytes(name)) => property = wire::string(name)?,
                _ if given.is_none() => given = Some(field),
                _ => return Err(Irregular.into()),
            }
        }
        let holding = |content| Value { content: Some(content), ..Value::default() };
        // An array is a field of the transform itself, which so takes the place of a value around the array.
        let (action, operand, nesting) = match given {
            Some((2, Field::Number(what))) if what as i32 == ServerValue::RequestTime as i32 => {
                (Action::SetToNow, holding(Content::Null), nesting)
            }
            Some((3, Field::Bytes(by))) => (Action::Increment, Value::parse(by)?, nesting.inner()?),
            Some((4, Field::Bytes(other))) => (Action::Maximum, Value::parse(other)?, nesting.inner()?),
            Some((5, Field::Bytes(other))) => (Action::Minimum, Value::parse(other)?, nesting.inner()?),
            Some((6, Field::Bytes(items))) => (Action::Append, holding(Content::Array(items)), nesting),
            Some((7, Field::Bytes(items))) => (Action::Remove, holding(Content::Array(items)), nesting),
            _ => refuse!("a property transform does not say what to do"),
        };
        if matches!(action, Action::Increment | Action::Maximum | Action::Minimum) {
            let is_number = matches!(operand.content, Some(Content::Integer(_) | Content::Double(_)));
            require!(is_number, "{action:?} needs an integer or a double");
        }
        let mut normal = Vec::with_capacity(32);
        normalize(scope, operand, nesting, &mut normal)?;
        Ok(Transform { path: PropertyPath::parse(property)?, action, operand: normal[..].into() })
    }

    /// Takes a number from this counter, for this place in the entity.
    pub fn next(counter: PropertyPath, place: &pb::Value) -> Transform {
        Transform { path: counter, action: Action::Next, operand: encode(place) }
    }

    /// The counter and the encoded place, if it takes a number. Such a transform is not [applied](Transform::apply) as others are.
    pub fn as_next(&self) -> Option<(&PropertyPath, &[u8])> {
        (self.action == Action::Next).then(|| (&self.path, &self.operand[..]))
    }

    /// Whether a transform that came from the log can be applied, and leaves an entity that can be stored.
    pub fn is_well_formed(&self) -> bool {
        self.path.is_well_formed() && is_valid_value(&self.operand)
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.path.size() + self.operand.len()
    }

    /// The [levels of the values](crate::indexed::levels_of_values) that it may add to an entity.
    pub fn levels(&self) -> usize {
        let depth = self.path.depth();
        (1..depth).sum::<usize>() + levels_of_value(&self.operand, depth)
    }

    /// The size of its operand, if the transform goes through a whole array.
    pub fn array_bytes(&self) -> Option<usize> {
        matches!(self.action, Action::Append | Action::Remove).then_some(self.operand.len())
    }

    /// Changes the entity, and returns the transform's result as an encoded `Value`.
    pub fn apply<'a>(&'a self, entity: &mut Editor<'a>, now: u64) -> Result<ShortBytes, Corrupt> {
        let operand = pb::Value::decode(&self.operand[..]).map_err(|_| Corrupt("a transform"))?;
        let value = self.path.entry(entity)?;
        let result = match (self.action, number(value), number(&operand)) {
            (Action::Append | Action::Remove, ..) => {
                *value = plain(edit_array(self.action, items(std::mem::take(value)), items(operand)));
                return Ok(encode(&plain(ValueType::NullValue(0))));
            }
            (Action::SetToNow, ..) => Some(ValueType::TimestampValue(timestamp(now - now % 1000))),
            (Action::Increment, Some(old), Some(by)) => Some(old.add(by).into()),
            (Action::Maximum, Some(old), Some(other)) => Some(old.extreme(other, Ordering::Greater).into()),
            (Action::Minimum, Some(old), Some(other)) => Some(old.extreme(other, Ordering::Less).into()),
            _ => operand.value_type,
        };
        // A counter that was kept out of the indexes stays out.
        let exclude_from_indexes = value.exclude_from_indexes || operand.exclude_from_indexes;
        *value = pb::Value { value_type: result, exclude_from_indexes, meaning: 0 };
        Ok(encode(value))
    }
}

pub fn encode(value: &pb::Value) -> ShortBytes {
    value.encode_to_vec()[..].into()
}

fn items(value: pb::Value) -> Vec<pb::Value> {
    match value.value_type {
        Some(ArrayValue(array)) => array.values,
        _ => Vec::new(),
    }
}

fn edit_array(action: Action, mut values: Vec<pb::Value>, given: Vec<pb::Value>) -> ValueType {
    let identity = |value: &pb::Value| canonical(value.clone()).encode_to_vec();
    if action == Action::Append {
        let mut present: HashSet<_> = values.iter().map(identity).collect();
        values.extend(given.into_iter().filter(|value| present.insert(identity(value))));
    } else {
        let unwanted: HashSet<_> = given.iter().map(identity).collect();
        values.retain(|value| !unwanted.contains(&identity(value)));
    }
    ArrayValue(pb::ArrayValue { values })
}

/// One form for all values that count as the same element, such as 3 and 3.0.
fn canonical(value: pb::Value) -> pb::Value {
    let value_type = value.value_type.map(|content| match content {
        DoubleValue(double) if double.is_nan() => DoubleValue(f64::NAN),
        DoubleValue(double) if Number::Integer(double as i64).compare(Number::Double(double)).is_eq() => {
            IntegerValue(double as i64)
        }
        ArrayValue(array) => {
            ArrayValue(pb::ArrayValue { values: array.values.into_iter().map(canonical).collect() })
        }
        EntityValue(mut entity) => {
            entity.properties.values_mut().for_each(|inner| *inner = canonical(std::mem::take(inner)));
            EntityValue(entity)
        }
        other => other,
    });
    pb::Value { value_type, ..Default::default() }
}

#[derive(Clone, Copy)]
enum Number {
    Integer(i64),
    Double(f64),
}

fn number(value: &pb::Value) -> Option<Number> {
    match value.value_type {
        Some(IntegerValue(integer)) => Some(Number::Integer(integer)),
        Some(DoubleValue(double)) => Some(Number::Double(double)),
        _ => None,
    }
}

impl Number {
    fn double(self) -> f64 {
        match self {
            Number::Integer(integer) => integer as f64,
            Number::Double(double) => double,
        }
    }

    fn add(self, other: Number) -> Number {
        match (self, other) {
            (Number::Integer(ours), Number::Integer(theirs)) => Number::Integer(ours.saturating_add(theirs)),
            _ => Number::Double(self.double() + other.double()),
        }
    }

    /// `other` if it lies on that `side` of this one. NaN beats everything.
    fn extreme(self, other: Number, side: Ordering) -> Number {
        let replace = !self.double().is_nan() && (other.double().is_nan() || other.compare(self) == side);
        if replace { other } else { self }
    }

    /// Exact, even where a double cannot hold the integer.
    fn compare(self, other: Number) -> Ordering {
        let whole = |number| match number {
            Number::Integer(integer) => i128::from(integer),
            Number::Double(double) => double as i128,
        };
        let roughly = self.double().partial_cmp(&other.double()).unwrap_or(Ordering::Less);
        roughly.then(whole(self).cmp(&whole(other)))
    }
}

impl From<Number> for ValueType {
    fn from(number: Number) -> ValueType {
        match number {
            Number::Integer(integer) => IntegerValue(integer),
            // Processors disagree about the bits of the NaN that they produce, and replicas must not.
            Number::Double(double) if double.is_nan() => DoubleValue(f64::from_bits(0x7ff8 << 48)),
            Number::Double(double) => DoubleValue(double),
        }
    }
}
