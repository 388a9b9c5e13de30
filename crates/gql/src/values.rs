//! Literals and bound values.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;

use crate::input::Input;
use crate::pb::gql_query_parameter::ParameterType;
use crate::pb::key::PathElement;
use crate::pb::key::path_element::IdType;
use crate::pb::value::ValueType;
use crate::token::Token;
use crate::{Error, pb};

pub fn of(content: ValueType) -> pb::Value {
    pb::Value { value_type: Some(content), ..Default::default() }
}

pub fn value(input: &mut Input) -> Result<pb::Value, Error> {
    match input.binding()? {
        Some(ParameterType::Value(value)) => {
            input.advance();
            return Ok(value.clone());
        }
        Some(ParameterType::Cursor(_)) => {
            return Err(input.error("a cursor can only be a LIMIT or an OFFSET"));
        }
        None => {}
    }
    if let Some(values) = input.call("ARRAY", |input| input.list(",", value))? {
        return Ok(of(ValueType::ArrayValue(pb::ArrayValue { values })));
    }
    if input.sees(&["("]) {
        return Err(input.error("a list of values is written as ARRAY(1, 2)"));
    }
    input.check_literal()?;
    let blob = |text: &str| BASE64_URL_SAFE_NO_PAD.decode(text).ok();
    if let Some(blob) = input.call("BLOB", |input| text(input, "URL-safe base 64 without padding", blob))? {
        return Ok(of(ValueType::BlobValue(blob.into())));
    }
    let time = |text: &str| text.to_ascii_uppercase().parse().ok();
    if let Some(time) =
        input.call("DATETIME", |input| text(input, "a time like '2030-01-31T09:30:00Z'", time))?
    {
        return Ok(of(ValueType::TimestampValue(time)));
    }
    if let Some(key) = input.call("KEY", key)? {
        return Ok(of(ValueType::KeyValue(key)));
    }
    let content = match input.peek(0) {
        Token::String(text) => ValueType::StringValue(text.clone()),
        Token::Integer(number) => ValueType::IntegerValue(*number),
        Token::Double(number) => ValueType::DoubleValue(*number),
        _ if input.sees(&["TRUE"]) => ValueType::BooleanValue(true),
        _ if input.sees(&["FALSE"]) => ValueType::BooleanValue(false),
        _ if input.sees(&["NULL"]) => ValueType::NullValue(0),
        _ => return Err(input.expected("a value, such as 7, 'text' or @name,")),
    };
    input.advance();
    Ok(of(content))
}

/// A string that `parse` accepts.
fn text<T>(input: &mut Input, what: &str, parse: impl FnOnce(&str) -> Option<T>) -> Result<T, Error> {
    let parsed = if let Token::String(text) = input.peek(0) { parse(text) } else { None };
    parsed.ok_or_else(|| input.expected(what)).inspect(|_| input.advance())
}

fn key(input: &mut Input) -> Result<pb::Key, Error> {
    let mut partition = input.partition()?;
    let string = |input: &mut Input| text(input, "a string", |text| Some(text.to_owned()));
    if let Some(project) = input.call("PROJECT", string)? {
        if project != partition.project_id {
            (partition.project_id, partition.database_id) = (project, String::new());
        }
        input.expect(",")?;
    }
    if let Some(namespace) = input.call("NAMESPACE", string)? {
        partition.namespace_id = namespace;
        input.expect(",")?;
    }
    let path = input.list(",", |input| {
        // People write a kind as a string too, as older dialects require.
        let kind = string(input).or_else(|_| input.name())?;
        input.expect(",")?;
        let id = match input.peek(0) {
            Token::Integer(id) => IdType::Id(*id),
            Token::String(name) => IdType::Name(name.clone()),
            _ => return Err(input.expected("an id, or a name in quotes,")),
        };
        input.advance();
        Ok(PathElement { kind, id_type: Some(id) })
    })?;
    Ok(pb::Key { partition_id: Some(partition), path })
}

/// An integer that is not negative, and that `T` can hold.
pub fn count<T: TryFrom<i64>>(input: &mut Input) -> Result<T, Error> {
    let number = match (input.binding()?, input.peek(0)) {
        (Some(ParameterType::Value(pb::Value { value_type: Some(ValueType::IntegerValue(it)), .. })), _) => {
            Some(*it)
        }
        (None, &Token::Integer(it)) => input.check_literal().map(|()| Some(it))?,
        _ => None,
    };
    let count = number.filter(|it| *it >= 0).and_then(|it| it.try_into().ok());
    count
        .ok_or_else(|| input.expected("an integer that is neither negative nor too large"))
        .inspect(|_| input.advance())
}
