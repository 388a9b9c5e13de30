//! The shape of a read, by which an operator is shown what makes the load.

use std::fmt;
use std::hash::{Hash, Hasher};

use super::{Clause, KEY_PROPERTY, Query, Test};

/// A read without its keys, values, cursors and limits. Reads that differ only in those have one outline.
#[derive(Hash)]
pub struct Outline<'a> {
    verb: &'static str,
    query: Option<Bare<'a>>,
}

struct Bare<'a>(&'a Query);

impl<'a> Outline<'a> {
    /// The outline of work that has no query.
    pub fn named(verb: &'static str) -> Outline<'a> {
        Outline { verb, query: None }
    }

    pub(crate) fn of(verb: &'static str, query: &'a Query) -> Outline<'a> {
        Outline { verb, query: Some(Bare(query)) }
    }
}

fn tests(clause: &Clause) -> impl Iterator<Item = (&str, Test)> {
    clause.iter().map(|it| (it.property.as_str(), it.test))
}

impl Bare<'_> {
    /// An `IN` makes a clause for each of its values, and their number is no part of the shape.
    fn clauses(&self) -> impl Iterator<Item = &Clause> {
        let alike = self.0.clauses.chunk_by(|a, b| tests(a).eq(tests(b)));
        alike.map(|clauses| &clauses[0]).filter(|it| !it.is_empty())
    }
}

impl Hash for Bare<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.0.kind, &self.0.columns).hash(state);
        for clause in self.clauses() {
            clause.len().hash(state);
            tests(clause).for_each(|test| test.hash(state));
        }
    }
}

/// Such as `query of Message where label = ? order by time desc`.
impl fmt::Display for Outline<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        /// Names can be long, and there can be many.
        const MOST: usize = 8;
        f.write_str(self.verb)?;
        let Some(bare @ Bare(query)) = &self.query else { return Ok(()) };
        write!(f, " of {:.60}", query.kind.as_deref().unwrap_or("any kind"))?;
        for (place, clause) in bare.clauses().take(MOST).enumerate() {
            let mut word = if place == 0 { "where" } else { "or" };
            for (property, test) in tests(clause).take(MOST) {
                let sign = ["=", "!=", "<", "<=", ">", ">="][test as usize];
                write!(f, " {} {property:.60} {sign} ?", std::mem::replace(&mut word, "and"))?;
            }
        }
        let sorts =
            query.columns.iter().map(|it| &it.sort).filter(|it| it.descending || it.property != KEY_PROPERTY);
        sorts.take(MOST).enumerate().try_for_each(|(place, sort)| {
            let (word, direction) =
                (if place == 0 { " order by" } else { "," }, if sort.descending { " desc" } else { "" });
            write!(f, "{word} {:.60}{direction}", sort.property.as_str())
        })
    }
}
