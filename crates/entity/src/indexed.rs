//! Finding the indexed values of an encoded entity, in one pass for any number of property names.
//!
//! Only the values that are asked for are decoded. Decoding a whole entity can take a hundred times its
//! size in memory, and doing so for each name would multiply the entity's size by the query's.

use std::ops::ControlFlow;

use crate::Corrupt;
use crate::message::field::{ARRAY, ENTITY_VALUE, EXCLUDED, INTEGER, ITEMS};
use crate::message::wire::{self, Field};
use crate::message::{Content, Key, Value};
use crate::meter::{Meter, cost};
use crate::query::VERSION_PROPERTY;
use crate::stored::{DAMAGED, Stored, properties};

/// No entity that protobuf can decode is nested more deeply.
const MAX_NESTING: usize = 100;

/// One indexed value of an entity. It is never an array or an embedded entity.
#[derive(Clone, Copy)]
pub struct Indexed<'a> {
    /// The place of its name among the names that were asked for.
    pub place: usize,
    /// What it holds.
    pub content: Content<'a>,
    /// The encoded `Value`.
    pub encoded: &'a [u8],
}

/// A function that is shown each indexed value that is found.
pub type Found<'a> = dyn FnMut(Indexed) + 'a;

/// Visits the indexed values of `entity` under each of `names`, which are sorted and all different. A dot
/// in a name may lead into an embedded entity, or be part of a property's name. Ends early if `meter` stops.
pub fn each_indexed(entity: &[u8], names: &[&str], meter: &Meter, found: &mut Found) -> Result<(), Corrupt> {
    let flow = Walk { meter, found }.entity(entity, Names { first: 0, names, matched: 0 }, 0);
    flow.break_value().flatten().map_or(Ok(()), Err)
}

/// The same for a stored entity, whose version is an indexed value too.
#[inline]
pub fn each_value(stored: Stored, names: &[&str], meter: &Meter, found: &mut Found) -> Result<(), Corrupt> {
    if let Some(place) = names.iter().position(|name| *name == VERSION_PROPERTY) {
        let mut encoded = Vec::new();
        wire::put_number(&mut encoded, INTEGER, stored.version);
        found(Indexed { place, content: Content::Integer(stored.version as i64), encoded: &encoded });
    }
    each_indexed(stored.entity, names, meter, found)
}

/// Counts each value of an encoded `Entity`, indexed or not, once for each level of its nesting. The time that
/// it takes to decode the entity and encode it again is in proportion to that.
pub fn levels_of_values(entity: &[u8]) -> usize {
    levels_within(entity, 1)
}

fn levels_within(entity: &[u8], level: usize) -> usize {
    properties(entity).map(|(_, value)| levels_of_value(value, level)).sum()
}

/// The same for one encoded `Value` that lies at `level`, where an entity's own properties are at 1.
pub fn levels_of_value(value: &[u8], level: usize) -> usize {
    let inner = match Outline::of(value) {
        _ if level > MAX_NESTING => 0,
        Outline { array: Some(array), .. } => {
            wire::delimited(array, ITEMS).map(|item| levels_of_value(item, level + 1)).sum()
        }
        Outline { entity: Some(entity), .. } => levels_within(entity, level + 1),
        _ => 0,
    };
    level + inner
}

/// The parts of an encoded `Value` that say whether and where to look inside it.
#[derive(Default)]
pub struct Outline<'a> {
    /// The value is excluded from indexes, with all that it holds.
    pub excluded: bool,
    /// The encoded `Entity`, if the value is one.
    pub entity: Option<&'a [u8]>,
    array: Option<&'a [u8]>,
}

impl<'a> Outline<'a> {
    /// Reads the outline of an encoded `Value`, in a time that does not depend on what it holds.
    pub fn of(value: &'a [u8]) -> Outline<'a> {
        let mut outline = Outline::default();
        for field in wire::fields(value) {
            match field {
                (EXCLUDED, Field::Number(flag)) => outline.excluded = flag != 0,
                (ENTITY_VALUE, Field::Bytes(entity)) => outline.entity = Some(entity),
                (ARRAY, Field::Bytes(array)) => outline.array = Some(array),
                _ => {}
            }
        }
        outline
    }
}

/// The names that begin with the path that the walk has taken, which is `matched` bytes long.
#[derive(Clone, Copy)]
struct Names<'a> {
    /// The place of `names[0]` among all names.
    first: usize,
    names: &'a [&'a str],
    matched: usize,
}

impl<'a> Names<'a> {
    /// Those that continue with `part`, if any do.
    #[inline]
    fn followed_by(self, part: &[u8]) -> Option<Names<'a>> {
        let [name] = self.names else { return self.search(part) };
        let rest = name.as_bytes().get(self.matched..)?;
        let continues = rest.len() >= part.len() && rest.iter().zip(part).all(|(a, b)| a == b);
        continues.then_some(Names { matched: self.matched + part.len(), ..self })
    }

    /// Does the same as [`Names::followed_by`] for any number of names.
    #[inline(never)]
    fn search(self, part: &[u8]) -> Option<Names<'a>> {
        let rest = |name: &'a str| name.as_bytes().get(self.matched..).unwrap_or_default();
        let before = self.names.partition_point(|name| rest(name) < part);
        let count = self.names[before..].partition_point(|name| rest(name).starts_with(part));
        let names = &self.names[before..before + count];
        (count > 0).then_some(Names { first: self.first + before, names, matched: self.matched + part.len() })
    }

    /// The place of the name that is exactly the path, if there is one.
    fn exact(self) -> Option<usize> {
        (self.names.first()?.len() == self.matched).then_some(self.first)
    }
}

/// Breaks with `None` if the meter has stopped.
type Flow = ControlFlow<Option<Corrupt>>;

struct Walk<'a> {
    meter: &'a Meter<'a>,
    found: &'a mut Found<'a>,
}

impl Walk<'_> {
    #[inline]
    fn spend(&self, units: usize) -> Flow {
        self.meter.spend(units).map_break(|()| None)
    }

    fn entity(&mut self, entity: &[u8], names: Names, depth: usize) -> Flow {
        let search = cost::FIELD * (1 + names.names.len().max(1).ilog2() as usize / 2);
        for (name, value) in properties(entity) {
            self.spend(search)?;
            if let Some(names) = names.followed_by(name) {
                self.value(value, names.exact(), names.followed_by(b"."), depth + 1)?;
            }
        }
        Flow::Continue(())
    }

    /// `exact` is the place of the name that leads to this value, and `inner` are those that lead into it.
    fn value(&mut self, value: &[u8], exact: Option<usize>, inner: Option<Names>, depth: usize) -> Flow {
        if depth > MAX_NESTING {
            return Flow::Break(Some(DAMAGED));
        }
        match (Outline::of(value), exact, inner) {
            (Outline { excluded: true, .. }, ..) | (_, None, None) => {}
            (Outline { array: Some(array), .. }, ..) => {
                for item in wire::delimited(array, ITEMS) {
                    self.spend(cost::FIELD)?;
                    self.value(item, exact, inner, depth + 1)?;
                }
            }
            (Outline { entity: Some(entity), .. }, _, Some(inner)) => self.entity(entity, inner, depth)?,
            (Outline { entity: None, .. }, Some(place), _) => {
                self.spend(cost::VALUE + 4 * value.len())?;
                let content = match Value::parse(value).map(|value| value.content) {
                    Ok(Some(Content::Key(key))) if Key::parse(key).is_err() => None,
                    content => content.ok().flatten(),
                };
                let Some(content) = content else { return Flow::Break(Some(DAMAGED)) };
                (self.found)(Indexed { place, content, encoded: value });
            }
            _ => {}
        }
        Flow::Continue(())
    }
}
