//! Keys, values and filters as people type and read them.

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use quorate_entity::pb;
use quorate_entity::pb::key::PathElement;
use quorate_entity::pb::key::path_element::IdType;
use quorate_entity::pb::property_filter::Operator;
use quorate_entity::pb::value::ValueType;
use serde_json::{Map, Value as Json, json};

use crate::output::is_control;

/// Datastore cannot index a longer string or blob.
const MAX_INDEXED_BYTES: usize = 1500;

/// `User/ada/Message/42`. Digits are an id, unless they are in double quotes, as a name with a slash must be.
pub fn parse_key(text: &str, partition: &pb::PartitionId) -> Result<pb::Key> {
    let (mut is_first, mut is_quoted, mut is_escaped) = (true, false, false);
    let parts = text.split(|letter| {
        is_quoted ^= letter == '"' && (is_first || (is_quoted && !is_escaped));
        is_escaped = is_quoted && !is_escaped && letter == '\\';
        is_first = letter == '/' && !is_quoted;
        is_first
    });
    let parts: Vec<&str> = parts.collect();
    ensure!(!parts.contains(&""), "{text:?} is not a key such as User/ada/Message/42");
    for part in parts.iter().filter(|part| part.starts_with('"')) {
        serde_json::from_str::<String>(part).with_context(|| {
            format!("in the key {text}, {part} begins with a quote, but is no JSON string")
        })?;
    }
    for part in parts.iter().skip(1).step_by(2) {
        if let Some(id) = part.parse::<i64>().ok().filter(|id| id.to_string() != *part) {
            bail!(
                "in the key {text}, {part} may mean an id or a name. Write {id} for the id, or \"{part}\" for the name, and keep a shell from dropping those quotes"
            );
        }
    }
    let unquote = |part: &str| serde_json::from_str(part).unwrap_or_else(|_| part.to_owned());
    let element = |pair: &[&str]| PathElement {
        kind: unquote(pair[0]),
        id_type: pair
            .get(1)
            .map(|part| part.parse().map_or_else(|_| IdType::Name(unquote(part)), IdType::Id)),
    };
    Ok(pb::Key { partition_id: Some(partition.clone()), path: parts.chunks(2).map(element).collect() })
}

pub fn show_key(key: &pb::Key) -> String {
    let quote = |name: &str| {
        let ambiguous = name.parse::<i64>().is_ok() || name.contains(['/', '"']) || name.contains(is_control);
        if ambiguous { json!(name).to_string() } else { name.to_owned() }
    };
    let elements = key.path.iter().map(|element| match &element.id_type {
        Some(IdType::Id(id)) => format!("{}/{id}", quote(&element.kind)),
        Some(IdType::Name(name)) => format!("{}/{}", quote(&element.kind), quote(name)),
        None => quote(&element.kind),
    });
    elements.collect::<Vec<_>>().join("/")
}

/// JSON if it is that, and otherwise a string.
pub fn parse_value(text: &str, partition: &pb::PartitionId) -> Result<pb::Value> {
    from_json(serde_json::from_str(text).unwrap_or_else(|_| json!(text)), partition)
}

fn from_json(json: Json, partition: &pb::PartitionId) -> Result<pb::Value> {
    let value = match json {
        Json::Null => ValueType::NullValue(0),
        Json::Bool(truth) => ValueType::BooleanValue(truth),
        Json::Number(number) => match number.as_i64() {
            Some(integer) => ValueType::IntegerValue(integer),
            None => ValueType::DoubleValue(number.as_f64().context("the number is out of range")?),
        },
        Json::String(text) => ValueType::StringValue(text),
        Json::Array(items) => {
            let values = items.into_iter().map(|item| from_json(item, partition));
            ValueType::ArrayValue(pb::ArrayValue { values: values.collect::<Result<_>>()? })
        }
        Json::Object(fields) => from_object(fields, partition)?,
    };
    let exclude_from_indexes = match &value {
        ValueType::StringValue(text) => text.len() > MAX_INDEXED_BYTES,
        ValueType::BlobValue(blob) => blob.len() > MAX_INDEXED_BYTES,
        _ => false,
    };
    Ok(pb::Value { value_type: Some(value), exclude_from_indexes, meaning: 0 })
}

/// The types that JSON lacks are objects with one field, whose name starts with `$`.
fn from_object(fields: Map<String, Json>, partition: &pb::PartitionId) -> Result<ValueType> {
    let tagged = fields.iter().next().filter(|(name, _)| fields.len() == 1 && name.starts_with('$'));
    Ok(match tagged.map(|(name, value)| (name.as_str(), value)) {
        Some(("$time", Json::String(time))) => ValueType::TimestampValue(time.parse()?),
        Some(("$key", Json::String(key))) => ValueType::KeyValue(parse_key(key, partition)?),
        Some(("$base64", Json::String(blob))) => ValueType::BlobValue(BASE64_STANDARD.decode(blob)?.into()),
        Some(("$point", point)) => {
            let (latitude, longitude) = serde_json::from_value(point.clone())?;
            let mut point = ValueType::GeoPointValue(Default::default());
            if let ValueType::GeoPointValue(point) = &mut point {
                (point.latitude, point.longitude) = (latitude, longitude);
            }
            point
        }
        Some((tag, _)) => bail!("{tag} is not one of $time, $key and $base64 with a string, or $point"),
        None => {
            let properties = fields.into_iter().map(|(name, json)| Ok((name, from_json(json, partition)?)));
            ValueType::EntityValue(pb::Entity { key: None, properties: properties.collect::<Result<_>>()? })
        }
    })
}

pub fn properties_to_json(entity: &pb::Entity) -> Map<String, Json> {
    entity.properties.iter().map(|(name, value)| (name.clone(), to_json(value))).collect()
}

fn to_json(value: &pb::Value) -> Json {
    match &value.value_type {
        None | Some(ValueType::NullValue(_)) => Json::Null,
        Some(ValueType::BooleanValue(truth)) => json!(truth),
        Some(ValueType::IntegerValue(integer)) => json!(integer),
        Some(ValueType::DoubleValue(double)) if !double.is_finite() => json!(double.to_string()),
        Some(ValueType::DoubleValue(double)) => json!(double),
        Some(ValueType::StringValue(text)) => json!(text),
        Some(ValueType::TimestampValue(time)) => json!({ "$time": time.to_string() }),
        Some(ValueType::KeyValue(key)) => json!({ "$key": show_key(key) }),
        Some(ValueType::BlobValue(blob)) => json!({ "$base64": BASE64_STANDARD.encode(blob) }),
        Some(ValueType::GeoPointValue(point)) => json!({ "$point": [point.latitude, point.longitude] }),
        Some(ValueType::EntityValue(entity)) => Json::Object(properties_to_json(entity)),
        Some(ValueType::ArrayValue(array)) => array.values.iter().map(to_json).collect(),
    }
}

/// `folder=inbox`, `size>=1000`
pub fn parse_filter(text: &str, partition: &pb::PartitionId) -> Result<pb::Filter> {
    const OPERATORS: [(&str, Operator); 6] = [
        ("<=", Operator::LessThanOrEqual),
        (">=", Operator::GreaterThanOrEqual),
        ("!=", Operator::NotEqual),
        ("<", Operator::LessThan),
        (">", Operator::GreaterThan),
        ("=", Operator::Equal),
    ];
    let parsed = text.find(['<', '>', '!', '=']).and_then(|at| {
        let (name, rest) = text.split_at(at);
        OPERATORS.iter().find_map(|&(sign, operator)| Some((name, operator, rest.strip_prefix(sign)?)))
    });
    let (name, operator, value) =
        parsed.with_context(|| format!("{text:?} is not a filter such as size>=1000"))?;
    Ok(filter(name.trim(), operator, parse_value(value.trim(), partition)?))
}

pub fn filter(name: &str, operator: Operator, value: pb::Value) -> pb::Filter {
    let property = Some(pb::PropertyReference { name: name.to_owned() });
    let filter = pb::PropertyFilter { property, op: operator.into(), value: Some(value) };
    pb::Filter { filter_type: Some(pb::filter::FilterType::PropertyFilter(filter)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 4102.
    #[test]
    fn any_key_that_is_shown_names_itself() {
        let (mut rng, partition) = (fastrand::Rng::with_seed(1), pb::PartitionId::default());
        let mut name = || {
            String::from_iter(
                (0..rng.usize(1..5)).map(|_| ['"', '\\', '/', '7', 'a', ' ', '\n'][rng.usize(..7)]),
            )
        };
        for _ in 0..2000 {
            let path = Vec::from_iter(
                (0..3).map(|_| PathElement { kind: name(), id_type: Some(IdType::Name(name())) }),
            );
            let key = pb::Key { partition_id: Some(partition.clone()), path };
            assert_eq!(parse_key(&show_key(&key), &partition).unwrap(), key);
        }
        assert!(parse_key(r#"User/"ada/Message/1"#, &partition).is_err());
    }

    #[test]
    fn digits_that_no_id_is_shown_as_are_not_taken_for_one() {
        let id_of = |text: &str| parse_key(text, &Default::default()).map(|it| it.path[0].id_type.clone());
        for name in ["007", "+4912345", "-0"] {
            assert!(
                id_of(&format!("User/{name}")).is_err_and(|it| it.to_string().contains("an id or a name"))
            );
            assert_eq!(id_of(&format!("007/\"{name}\"")).unwrap(), Some(IdType::Name(name.into())));
        }
        assert_eq!(id_of("User/-70").unwrap(), Some(IdType::Id(-70)));
    }

    #[test]
    fn what_is_shown_can_be_typed_back() {
        let partition = pb::PartitionId::default();
        let text = r#"User/ada/Message/42/Part/"7"/File/"a/b""#;
        let key = parse_key(text, &partition).unwrap();
        assert_eq!(key.path[1].id_type, Some(IdType::Id(42)));
        assert_eq!(key.path[2].id_type, Some(IdType::Name("7".into())));
        assert_eq!(show_key(&key), text);

        let all = json!([null, true, 1, 1.5, "a", {"$time": "2027-01-01T00:00:00Z"}, {"$key": text},
            {"$base64": "AAE="}, {"$point": [1.5, 2.5]}, {"inner": {"n": 1}}]);
        assert_eq!(to_json(&parse_value(&all.to_string(), &partition).unwrap()), all);
    }
}
