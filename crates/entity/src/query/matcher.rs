//! Whether an entity is a result, and at which positions. This file defines what a query means.
//!
//! An entity is walked once, and its values are sorted. Each condition then takes one binary search, so
//! matching takes time in proportion to the entity's size plus the query's, times a logarithm.

use std::ops::{ControlFlow, Range};

use super::{Column, Condition, KEY_PROPERTY, Query, Test};
use crate::indexed::each_value;
use crate::meter::{Meter, cost};
use crate::short_bytes::ShortBytes;
use crate::stored::Stored;
use crate::{Corrupt, ordered};

/// Where a result lies in the order. Two results with the same identity count as one.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    /// The result's sort values and key, encoded so that positions sort as their bytes do.
    pub bytes: ShortBytes,
    /// The identity is this many of the first bytes: the distinct columns, or else all.
    pub identity: usize,
}

/// A function that is offered positions in rising order, and breaks when it wants no later one.
pub type Offer<'a> = dyn FnMut(&Position) -> ControlFlow<()> + 'a;

/// For each column, the values that it can take under one clause, in its order.
type Choices<'a> = Vec<Vec<&'a [u8]>>;

/// A query, prepared for being tried against one entity after another.
pub struct Matcher<'q> {
    query: &'q Query,
    /// The positions between the cursors.
    pub window: Range<ShortBytes>,
    /// Each property that the query names, in order. Elsewhere a property is its place in this list.
    names: Vec<&'q str>,
    /// For each property, its values in the entity at hand, in order and each once.
    values: Vec<Vec<ShortBytes>>,
    /// For each clause, its rules in the order of their properties.
    clauses: Vec<Vec<Rule<'q>>>,
    /// The property of each column.
    columns: Vec<usize>,
}

/// All the conditions that one clause puts on one property.
struct Rule<'q> {
    property: usize,
    conditions: &'q [Condition],
}

impl Query {
    /// The names of the properties that the query filters or sorts by, perhaps repeated.
    pub(super) fn properties(&self) -> impl Iterator<Item = &str> + Clone {
        let filtered = self.clauses.iter().flatten().map(|condition| condition.property.as_str());
        filtered.chain(self.columns.iter().map(|column| column.sort.property.as_str()))
    }
}

impl<'q> Matcher<'q> {
    /// Prepares the query for matching.
    pub fn new(query: &'q Query) -> Matcher<'q> {
        let mut names: Vec<_> = query.properties().collect();
        names.sort_unstable();
        names.dedup();
        let place = |property: &str| names.partition_point(|name| *name < property);
        let rules = |clause: &'q Vec<Condition>| {
            let by_property = clause.chunk_by(|a, b| a.property == b.property);
            by_property
                .map(|conditions| Rule { property: place(&conditions[0].property), conditions })
                .collect()
        };
        Matcher {
            query,
            window: query.start.under(&[])..query.end.under(&[]),
            values: vec![Vec::new(); names.len()],
            clauses: query.clauses.iter().map(rules).collect(),
            columns: query.columns.iter().map(|column| place(&column.sort.property)).collect(),
            names,
        }
    }

    /// Offers the entity's positions within the window, each clause's in order. Some may repeat.
    /// It counts its work, and offers nothing more once `meter` has stopped.
    /// The work depends only on the query, the entity, and where `offer` breaks.
    pub fn positions(
        &mut self,
        path: &[u8],
        entity: Stored,
        meter: &Meter,
        offer: &mut Offer,
    ) -> Result<(), Corrupt> {
        let values = &mut self.values;
        values.iter_mut().for_each(Vec::clear);
        each_value(entity, &self.names, meter, &mut |found| {
            values[found.place].extend(ordered::value(found.content));
        })?;
        if meter.spend(cost::CONDITION + 4 * values.len()).is_break() {
            return Ok(());
        }
        for values in values.iter_mut().filter(|values| values.len() > 1) {
            values.sort_unstable();
            values.dedup();
        }
        if let Ok(key) = self.names.binary_search(&KEY_PROPERTY) {
            values[key].clear();
            values[key].push(path.into());
        }
        let _ = self.offer_positions(meter, offer);
        Ok(())
    }

    /// Breaks if the meter has stopped.
    fn offer_positions(&self, meter: &Meter, offer: &mut Offer) -> ControlFlow<()> {
        let (mut first, mut spread) = (None::<Position>, Vec::new());
        for clause in &self.clauses {
            if !self.satisfies(clause, meter)? {
                continue;
            }
            meter.spend(cost::CONDITION * self.columns.len())?;
            if !self.query.is_spread() {
                let Some(position) = self.first_position(clause) else { continue };
                meter.spend(position.bytes.len())?;
                first = first.into_iter().chain([position]).min();
            } else if let Some(choices) = self.choices(clause) {
                meter.spend(choices.iter().map(|values| 16 * values.len()).sum())?;
                spread.push(choices);
            }
        }
        for choices in &spread {
            meter.spend(cost::CONDITION * (spread.len() - 1))?;
            let rivals = Vec::from_iter(spread.iter().filter(|other| self.sorts_before(other, choices)));
            let _ = self.combine(choices, 0, &rivals, &mut Position::default(), meter, offer);
        }
        // The entity's position must not depend on the cursor, or a later page would return it again.
        first
            .filter(|first| self.window.contains(&first.bytes))
            .map_or(ControlFlow::Continue(()), |at| offer(&at))
    }

    fn satisfies(&self, clause: &[Rule], meter: &Meter) -> ControlFlow<(), bool> {
        for Rule { property, conditions } in clause {
            let values = &self.values[*property];
            let Some(probes) = values.len().checked_ilog2() else { return ControlFlow::Continue(false) };
            // No value in an entity is longer than a key, so no comparison is either.
            let compared = conditions.iter().map(|condition| 4 + condition.value.len().min(8 << 10) / 16);
            meter.spend(
                cost::CONDITION * conditions.len() + (2 + probes as usize) * compared.sum::<usize>(),
            )?;
            let mut equalities = conditions.iter().filter(|condition| condition.test == Test::Equal);
            if !equalities
                .all(|condition| values.binary_search_by(|value| value[..].cmp(&condition.value)).is_ok())
                || admitted(values, conditions).next().is_none()
            {
                return ControlFlow::Continue(false);
            }
        }
        ControlFlow::Continue(true)
    }

    /// The values by which a column sorts under a clause that the entity satisfies, in rising order.
    fn sorted_by<'a>(
        &'a self,
        clause: &'a [Rule],
        column: usize,
    ) -> impl DoubleEndedIterator<Item = &'a [u8]> {
        let property = self.columns[column];
        let rule = clause.binary_search_by_key(&property, |rule| rule.property);
        admitted(&self.values[property], rule.map_or(&[], |place| clause[place].conditions))
    }

    fn first_position(&self, clause: &[Rule]) -> Option<Position> {
        let mut position = Position::default();
        for (place, column) in self.query.columns.iter().enumerate() {
            let mut values = self.sorted_by(clause, place);
            let first = if column.sort.descending { values.next_back() } else { values.next() }?;
            self.push(&mut position, place, first);
        }
        Some(position)
    }

    /// `None` if some column can take no value.
    fn choices<'a>(&'a self, clause: &'a [Rule]) -> Option<Choices<'a>> {
        // Only a column that has no value fails, and it is found before any long list is made.
        (0..self.columns.len()).try_for_each(|place| self.sorted_by(clause, place).next().map(drop))?;
        let choices = self.query.columns.iter().enumerate().map(|(place, column)| {
            let (values, most) = (self.sorted_by(clause, place), if column.spread { usize::MAX } else { 1 });
            if column.sort.descending {
                values.rev().take(most).collect()
            } else {
                values.take(most).collect()
            }
        });
        Some(choices.collect())
    }

    /// Whether one clause's choices put a combination of projected values before where another's put it. Clauses can
    /// differ in the value by which they sort an array that is not projected.
    fn sorts_before(&self, these: &Choices, those: &Choices) -> bool {
        let columns = self.query.columns.iter().zip(these.iter().zip(those));
        let mut differing = columns.filter(|(column, (a, b))| !column.spread && a[0] != b[0]);
        differing.next().is_some_and(|(column, (a, b))| (a[0] < b[0]) != column.sort.descending)
    }

    /// There can be billions of combinations, so those outside the window are never made.
    ///
    /// A combination of projected values is one result, at its first position. So it is left to the `rivals` if one of
    /// them has it too. They are the clauses that sort the entity earlier, and have all the values chosen so far.
    fn combine(
        &self,
        choices: &Choices,
        place: usize,
        rivals: &[&Choices],
        position: &mut Position,
        meter: &Meter,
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
            return if position.bytes >= *start && rivals.is_empty() {
                offer(position)
            } else {
                ControlFlow::Continue(())
            };
        };
        values.iter().try_for_each(|value| {
            meter.spend((cost::CONDITION + value.len()) * (1 + 4 * rivals.len()) + length / 16)?;
            let Column { sort, spread } = &self.query.columns[place];
            let order = |other: &&[u8]| if sort.descending { value.cmp(other) } else { other.cmp(value) };
            let has_it = |rival: &&Choices| !spread || rival[place].binary_search_by(order).is_ok();
            let rivals = Vec::from_iter(rivals.iter().copied().filter(has_it));
            position.bytes.truncate(length);
            self.push(position, place, value);
            self.combine(choices, place + 1, &rivals, position, meter, offer)
        })
    }

    fn push(&self, position: &mut Position, place: usize, value: &[u8]) {
        ordered::directed(&mut position.bytes, value, self.query.columns[place].sort.descending);
        if self.query.distinct == 0 || place < self.query.distinct {
            position.identity = position.bytes.len();
        }
    }
}

/// The values by which a property sorts under a clause's conditions on it, in rising order: those in their
/// range, or else those that it is to equal, or else all. The entity must have those that it is to equal.
/// The conditions are sorted by their test, and then by their value.
fn admitted<'a>(
    values: &'a [ShortBytes],
    conditions: &'a [Condition],
) -> impl DoubleEndedIterator<Item = &'a [u8]> {
    let (equal, unequal) = conditions.split_at(conditions.partition_point(|on| on.test == Test::Equal));
    let (excluded, bounds) = unequal.split_at(unequal.partition_point(|on| on.test == Test::NotEqual));
    let (equal, mut range) = match (equal, unequal) {
        ([_, ..], []) => (equal, &values[..0]),
        _ => (&equal[..0], values),
    };
    for bound in bounds {
        range = match bound.test {
            Test::Below | Test::AtMost => &range[..range.partition_point(|value| bound.admits(value))],
            _ => &range[range.partition_point(|value| !bound.admits(value))..],
        };
    }
    let in_range = range
        .iter()
        .map(|value| &value[..])
        .filter(|value| excluded.binary_search_by(|on| on.value[..].cmp(value)).is_err());
    equal.iter().map(|condition| &condition.value[..]).chain(in_range)
}
