//! Turns GQL, Datastore's query language, into the structured query that it stands for.
//!
//! Only the text and its bindings are checked here. Whether the query makes sense is decided as for any other query.
//!
//! ```
//! use quorate_gql::{Statement, parse, pb};
//!
//! let text = "SELECT * FROM Message WHERE unread = true LIMIT 20";
//! let gql = pb::GqlQuery { query_string: text.into(), allow_literals: true, ..Default::default() };
//! let Statement::Query(query) = parse(&gql, &Default::default())? else { panic!() };
//! assert_eq!((query.kind[0].name.as_str(), query.limit), ("Message", Some(20)));
//! # Ok::<(), quorate_gql::Error>(())
//! ```

#![warn(missing_docs)]

mod grammar;
mod input;
#[cfg(test)]
mod tests;
mod token;
mod values;

pub use googleapis_tonic_google_datastore_v1::google::datastore::v1 as pb;

/// The longest text of a query.
pub const MAX_TEXT_BYTES: usize = 64 << 10;
/// How deep parentheses may be nested.
pub const MAX_NESTING: usize = 20;
/// The most bytes that a query takes from outside its text: each bound value as often as it is used, and a partition for each key.
pub const MAX_BOUND_BYTES: usize = 256 << 10;

/// What a text of GQL stands for.
#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    /// It asks for entities, for some of their properties, or for their keys.
    Query(pb::Query),
    /// It asks for counts, sums or averages.
    Aggregation(pb::AggregationQuery),
}

/// What is wrong with a query, and where.
#[derive(Debug, thiserror::Error)]
#[error("the GQL is not valid at line {line}, column {column}: {why}.")]
pub struct Error {
    line: usize,
    column: usize,
    why: String,
}

impl Error {
    /// An error at this byte of the text.
    fn at(text: &str, place: usize, why: impl Into<String>) -> Error {
        let lines = text[..place].split('\n');
        let column = lines.clone().next_back().unwrap_or_default().chars().count() + 1;
        Error { line: lines.count(), column, why: why.into() }
    }
}

/// Parses a query and fills in its bindings. A key that the text spells out is in `partition`, unless it names another.
pub fn parse(gql: &pb::GqlQuery, partition: &pb::PartitionId) -> Result<Statement, Error> {
    if gql.query_string.len() > MAX_TEXT_BYTES {
        return Err(Error::at("", 0, format!("it is longer than {} KiB", MAX_TEXT_BYTES >> 10)));
    }
    grammar::statement(&mut input::Input::new(gql, partition)?)
}
