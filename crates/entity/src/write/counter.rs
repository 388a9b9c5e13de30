//! The counters from which [numbers](super::numbers) have been taken, as a log shows it. Nothing else says which of a root's properties those are.

use super::mutation::Change;
use crate::mask::PropertyPath;
use crate::pb;
use crate::pb::value::ValueType::{EntityValue, IntegerValue};
use crate::value::plain;

/// A property of a root from which a mutation has asked for a number.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Counter(PropertyPath);

impl Counter {
    pub(super) fn of<'a>(change: &'a Change) -> impl Iterator<Item = Counter> + 'a {
        change.transforms.iter().filter_map(|transform| Some(Counter(transform.as_next()?.0.clone())))
    }

    /// The last number that it has given in this state of the root.
    pub fn count_in(&self, mut root: &pb::Entity) -> Option<i64> {
        let mut names = self.0.names().peekable();
        loop {
            match root.properties.get(names.next()?.as_str())?.value_type.as_ref()? {
                IntegerValue(count) if names.peek().is_none() => return Some(*count),
                EntityValue(inner) => root = inner,
                _ => return None,
            }
        }
    }

    /// Raises it in this root to that number, and makes it if it is missing. It destroys no other value.
    pub fn raise(&self, root: &mut pb::Entity, number: i64) {
        let (mut properties, mut names) = (&mut root.properties, self.0.names().peekable());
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
