//! [Views](crate::message) of a `Query` and of its filters, as a request has them.

use smallvec::SmallVec;

use super::KEY_PROPERTY;
use crate::message::wire::{self, Field, take_field};
use crate::message::{Irregular, Nesting, Value};
use crate::{Invalid, Scope, value};

/// The fields of a `Query`, which have not been checked. A property that is left out has an empty name.
#[derive(Default)]
pub struct QueryRequest<'a> {
    /// The names of the projected properties.
    pub projection: Vec<&'a str>,
    /// The names of the kinds.
    pub kinds: SmallVec<[&'a str; 1]>,
    /// An encoded `Filter`.
    pub filter: Option<&'a [u8]>,
    /// The name and the direction of each property to sort by.
    pub order: SmallVec<[(&'a str, i32); 2]>,
    /// The names of the properties in which results must differ.
    pub distinct_on: Vec<&'a str>,
    /// It is empty if the results begin with the first.
    pub start_cursor: &'a [u8],
    /// It is empty if the results end with the last.
    pub end_cursor: &'a [u8],
    /// How many results to skip.
    pub offset: i32,
    /// The most results to return.
    pub limit: Option<i32>,
    /// The query asks for a vector search, which is always refused.
    pub finds_nearest: bool,
}

impl<'a> QueryRequest<'a> {
    /// Reads an encoded `Query`.
    pub fn parse(mut encoded: &'a [u8]) -> Result<QueryRequest<'a>, Irregular> {
        let mut query = QueryRequest::default();
        while let Some(field) = take_field(&mut encoded)? {
            match field {
                (2, Field::Bytes(projection)) => {
                    query.projection.push(property_name(only_field(projection, 1)?)?)
                }
                (3, Field::Bytes(kind)) => query.kinds.push(wire::string(only_field(kind, 1)?)?),
                (4, Field::Bytes(filter)) if query.filter.is_none() => query.filter = Some(filter),
                (5, Field::Bytes(order)) => query.order.push(parse_order(order)?),
                (6, Field::Bytes(property)) => query.distinct_on.push(property_name(property)?),
                (7, Field::Bytes(cursor)) => query.start_cursor = cursor,
                (8, Field::Bytes(cursor)) => query.end_cursor = cursor,
                (10, Field::Number(offset)) => query.offset = offset as i32,
                (12, Field::Bytes(limit)) if query.limit.is_none() => query.limit = Some(parse_limit(limit)?),
                (13, Field::Bytes(_)) => query.finds_nearest = true,
                _ => return Err(Irregular),
            }
        }
        Ok(query)
    }
}

/// The content of a message's only field, which is a string or a message. It is empty if it is left out.
fn only_field(mut message: &[u8], number: u32) -> Result<&[u8], Irregular> {
    match take_field(&mut message)? {
        None => Ok(&[]),
        Some((found, Field::Bytes(content))) if found == number && message.is_empty() => Ok(content),
        _ => Err(Irregular),
    }
}

/// Reads a `PropertyReference`.
fn property_name(reference: &[u8]) -> Result<&str, Irregular> {
    wire::string(only_field(reference, 2)?)
}

/// Reads a `PropertyOrder`.
fn parse_order(mut encoded: &[u8]) -> Result<(&str, i32), Irregular> {
    let (mut name, mut direction) = (None, 0);
    while let Some(field) = take_field(&mut encoded)? {
        match field {
            (1, Field::Bytes(property)) if name.is_none() => name = Some(property_name(property)?),
            (2, Field::Number(number)) => direction = number as i32,
            _ => return Err(Irregular),
        }
    }
    Ok((name.unwrap_or_default(), direction))
}

/// Reads a `google.protobuf.Int32Value`.
fn parse_limit(mut encoded: &[u8]) -> Result<i32, Irregular> {
    match take_field(&mut encoded)? {
        None => Ok(0),
        Some((1, Field::Number(limit))) if encoded.is_empty() => Ok(limit as i32),
        _ => Err(Irregular),
    }
}

/// A `Filter` whose values have been checked. Its names and operators have not.
pub enum Filter<'a> {
    /// The filter says nothing.
    Empty,
    /// An AND or an OR, as the number of its operator says, of other filters.
    Composite(i32, Vec<Filter<'a>>),
    /// A comparison of one property.
    Comparison(Comparison<'a>),
}

/// A `PropertyFilter`.
pub struct Comparison<'a> {
    /// The name of the property.
    pub property: &'a str,
    /// The number of the operator.
    pub operator: i32,
    /// A `Value` in normal form. It is empty if the filter has none.
    pub value: Vec<u8>,
}

impl<'a> Filter<'a> {
    /// Reads an encoded `Filter` that is a field of a message with the nesting `outer`.
    pub fn parse(scope: Scope, mut encoded: &'a [u8], outer: Nesting) -> Result<Filter<'a>, Invalid> {
        let nesting = outer.inner()?;
        match (take_field(&mut encoded)?, encoded) {
            (None, _) => Ok(Filter::Empty),
            (Some((1, Field::Bytes(composite))), []) => {
                Filter::parse_composite(scope, composite, nesting.inner()?)
            }
            (Some((2, Field::Bytes(comparison))), []) => {
                Filter::parse_comparison(scope, comparison, nesting.inner()?)
            }
            _ => Err(Irregular.into()),
        }
    }

    fn parse_composite(scope: Scope, mut encoded: &'a [u8], nesting: Nesting) -> Result<Filter<'a>, Invalid> {
        let (mut operator, mut filters) = (0, Vec::new());
        while let Some(field) = take_field(&mut encoded)? {
            match field {
                (1, Field::Number(number)) => operator = number as i32,
                (2, Field::Bytes(inner)) => filters.push(Filter::parse(scope, inner, nesting)?),
                _ => return Err(Irregular.into()),
            }
        }
        Ok(Filter::Composite(operator, filters))
    }

    fn parse_comparison(
        scope: Scope,
        mut encoded: &'a [u8],
        nesting: Nesting,
    ) -> Result<Filter<'a>, Invalid> {
        let (mut property, mut operator, mut given) = (None, 0, None);
        while let Some(field) = take_field(&mut encoded)? {
            match field {
                (1, Field::Bytes(reference)) if property.is_none() => {
                    nesting.inner()?;
                    property = Some(property_name(reference)?);
                }
                (2, Field::Number(number)) => operator = number as i32,
                (3, Field::Bytes(value)) if given.is_none() => given = Some(value),
                _ => return Err(Irregular.into()),
            }
        }
        let mut value = Vec::new();
        if let Some(given) = given {
            let scope = if property == Some(KEY_PROPERTY) { scope.of_own_keys() } else { scope };
            value.reserve(given.len() + 32);
            value::normalize(scope, Value::parse(given)?, nesting.inner()?, &mut value)?;
        }
        Ok(Filter::Comparison(Comparison { property: property.unwrap_or_default(), operator, value }))
    }
}
