//! Whether an entity is a result, and at which positions. This is what a query means.

use std::ops::{ControlFlow, Range};

use super::{Condition, KEY_PROPERTY, Query, Test, conditions_on, has_inequality};
use crate::stored::Stored;
use crate::{Corrupt, ordered};

/// Where a result lies. Results are the same, or not distinct, if their identities are.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub bytes: Vec<u8>,
    /// The identity is this much of the bytes.
    pub identity: usize,
}

/// Is offered positions in rising order, and breaks when it wants no later one.
pub type Offer<'a> = dyn FnMut(&Position) -> ControlFlow<()> + 'a;

pub struct Matcher<'q> {
    query: &'q Query,
    /// The positions between the cursors.
    pub window: Range<Vec<u8>>,
    /// Each property that the query names, and its values in the entity at hand.
    values: Vec<(&'q str, Vec<Vec<u8>>)>,
}

impl Query {
    pub(super) fn properties(&self) -> impl Iterator<Item = &str> {
        let filtered = self.clauses.iter().flatten().map(|condition| condition.property.as_str());
        filtered.chain(self.columns.iter().map(|column| column.sort.property.as_str()))
    }
}

impl<'q> Matcher<'q> {
    pub fn new(query: &'q Query) -> Matcher<'q> {
        let mut values: Vec<_> = query.properties().map(|property| (property, Vec::new())).collect();
        values.sort_unstable();
        values.dedup();
        Matcher { query, window: query.start.under(&[])..query.end.under(&[]), values }
    }

    /// Offers the entity's positions within the window, each clause's in order. Some may repeat.
    pub fn positions(&mut self, path: &[u8], entity: Stored, offer: &mut Offer) -> Result<(), Corrupt> {
        for (property, values) in &mut self.values {
            *values =
                if *property == KEY_PROPERTY { vec![path.to_vec()] } else { entity.ordered(property)? };
        }
        let clauses = self.query.clauses.iter().filter(|clause| self.satisfies(clause));
        if self.query.is_spread() {
            for choices in clauses.filter_map(|clause| self.choices(clause)) {
                let _ = self.combine(&choices, 0, &mut Position::default(), offer);
            }
        } else if let Some(first) = clauses.filter_map(|clause| self.first_position(clause)).min() {
            // Its place must not depend on the cursor, or a later page would return it again.
            if self.window.contains(&first.bytes) {
                let _ = offer(&first);
            }
        }
        Ok(())
    }

    fn values(&self, property: &str) -> &[Vec<u8>] {
        self.values.iter().find(|(name, _)| *name == property).map_or(&[], |(_, values)| values)
    }

    fn satisfies(&self, clause: &[Condition]) -> bool {
        clause.iter().all(|condition| match condition.test {
            Test::Equal => self.values(&condition.property).binary_search(&condition.value).is_ok(),
            _ => self.admitted(clause, &condition.property).next().is_some(),
        })
    }

    /// The values by which a property sorts under a clause, in rising order: those in its range, or
    /// else those that it is to equal, or else all.
    fn admitted<'a>(
        &'a self,
        clause: &'a [Condition],
        property: &'a str,
    ) -> impl DoubleEndedIterator<Item = &'a Vec<u8>> {
        let ranged = has_inequality(clause, property);
        let conditions = conditions_on(clause, property);
        self.values(property).iter().filter(move |value| {
            let mut conditions = conditions.clone().peekable();
            if ranged {
                conditions.all(|condition| condition.test == Test::Equal || condition.admits(value))
            } else {
                conditions.peek().is_none() || conditions.any(|condition| condition.admits(value))
            }
        })
    }

    fn first_position(&self, clause: &[Condition]) -> Option<Position> {
        let mut position = Position { bytes: Vec::with_capacity(48), identity: 0 };
        for (place, column) in self.query.columns.iter().enumerate() {
            let mut values = self.admitted(clause, &column.sort.property);
            self.push(
                &mut position,
                place,
                if column.sort.descending { values.next_back() } else { values.next() }?,
            );
        }
        Some(position)
    }

    /// For each column, the values that it can take, in its order. `None` if one can take none.
    fn choices<'a>(&'a self, clause: &'a [Condition]) -> Option<Vec<Vec<&'a Vec<u8>>>> {
        let choices = self.query.columns.iter().map(|column| {
            let mut values: Vec<_> = self.admitted(clause, &column.sort.property).collect();
            if column.sort.descending {
                values.reverse();
            }
            values.truncate(if column.spread { usize::MAX } else { 1 });
            (!values.is_empty()).then_some(values)
        });
        choices.collect()
    }

    /// There can be billions of combinations, so those outside the window are never made.
    fn combine(
        &self,
        choices: &[Vec<&Vec<u8>>],
        place: usize,
        position: &mut Position,
        offer: &mut Offer,
    ) -> ControlFlow<()> {
        let Range { start, end } = &self.window;
        let length = position.bytes.len();
        if position.bytes >= *end {
            return ControlFlow::Break(());
        }
        if position.bytes[..] < start[..length.min(start.len())] {
            return ControlFlow::Continue(());
        }
        let Some(values) = choices.get(place) else {
            return if position.bytes >= *start { offer(position) } else { ControlFlow::Continue(()) };
        };
        values.iter().try_for_each(|value| {
            position.bytes.truncate(length);
            self.push(position, place, value);
            self.combine(choices, place + 1, position, offer)
        })
    }

    fn push(&self, position: &mut Position, place: usize, value: &[u8]) {
        ordered::directed(&mut position.bytes, value, self.query.columns[place].sort.descending);
        if self.query.distinct == 0 || place < self.query.distinct {
            position.identity = position.bytes.len();
        }
    }
}
