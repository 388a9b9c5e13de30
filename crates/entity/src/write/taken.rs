//! Which entities have taken [numbers](super::numbers), as a log shows it. Nothing else says which of a root's properties are counters.

use prost::Message;

use super::mutation::Change;
use crate::mask::PropertyPath;
use crate::pb;
use crate::pb::value::ValueType::{ArrayValue, EntityValue, IntegerValue, StringValue};
use crate::value::plain;

/// A place in an entity for which a mutation has asked for a number.
pub struct Taken {
    /// The entity's key.
    pub key: pb::Key,
    counter: PropertyPath,
    place: Vec<pb::Value>,
}

impl Taken {
    pub(super) fn by<'a>(change: &'a Change) -> impl Iterator<Item = Taken> + 'a {
        let entity = change.takes_numbers().then(|| pb::Entity::decode(&change.entity[..]).ok()).flatten();
        let key = entity.and_then(|it| it.key);
        change.transforms.iter().filter_map(move |transform| {
            let (counter, place) = transform.as_next()?;
            let ArrayValue(place) = pb::Value::decode(place).ok()?.value_type? else { return None };
            Some(Taken { key: key.clone()?, counter: counter.clone(), place: place.values })
        })
    }

    /// The integer that this state of the entity has there.
    pub fn number_in(&self, entity: &pb::Entity) -> Option<i64> {
        let (first, rest) = self.place.split_first()?;
        let Some(StringValue(name)) = &first.value_type else { return None };
        let mut value = entity.properties.get(name)?;
        for step in rest {
            value = match (value.value_type.as_ref()?, step.value_type.as_ref()?) {
                (EntityValue(inner), StringValue(name)) => inner.properties.get(name)?,
                (ArrayValue(array), IntegerValue(at)) => array.values.get(usize::try_from(*at).ok()?)?,
                _ => return None,
            };
        }
        if let Some(IntegerValue(number)) = value.value_type { Some(number) } else { None }
    }

    /// Raises its counter in this root to that number, and makes it if it is missing. It destroys no other value.
    pub fn raise(&self, root: &mut pb::Entity, number: i64) {
        let (mut properties, mut names) = (&mut root.properties, self.counter.names().peekable());
        while let Some(name) = names.next() {
            let is_last = names.peek().is_none();
            let empty = if is_last { IntegerValue(0) } else { EntityValue(Default::default()) };
            let value = properties.entry(name.to_string()).or_default();
            if matches!(value.value_type, None | Some(pb::value::ValueType::NullValue(_))) {
                *value = pb::Value { exclude_from_indexes: value.exclude_from_indexes, ..plain(empty) };
            }
            match &mut value.value_type {
                Some(IntegerValue(count)) if is_last => return *count = number.max(*count),
                Some(EntityValue(inner)) => properties = &mut inner.properties,
                _ => return,
            }
        }
    }
}
