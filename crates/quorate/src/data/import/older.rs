//! Entities in App Engine's older form, `EntityProto`, which Datastore's managed export has. They become what Datastore's API shows of them.

use std::collections::btree_map::{BTreeMap, Entry};

use anyhow::{Context, Result, bail, ensure};
use prost::Message;
use quorate_entity::pb::key::path_element::IdType;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{MEANING_VECTOR, SECONDS, pb};

// The meanings that decide a value's type. Any other is passed on.
const TIME: i32 = 7;
const POINT: i32 = 9;
const BLOB: i32 = 14;
const SHORT_BLOB: i32 = 16;
const ENTITY: i32 = 19;
const USER: i32 = 20;
const COMPRESSED: i32 = 22;
const POINT_WITHOUT_MEANING: i32 = 23;
const EMPTY_LIST: i32 = 24;
/// No entity that can be stored is nested so deeply.
const MAX_NESTING: usize = 64;

#[derive(Message)]
struct Entity {
    #[prost(message, optional, tag = "13")]
    key: Option<Key>,
    #[prost(message, repeated, tag = "14")]
    indexed: Vec<Property>,
    #[prost(message, repeated, tag = "15")]
    unindexed: Vec<Property>,
}

/// An entity whose properties are not looked at.
#[derive(Message)]
struct Keyed {
    #[prost(message, optional, tag = "13")]
    key: Option<Key>,
}

#[derive(Message)]
struct Key {
    #[prost(string, tag = "13")]
    application: String,
    #[prost(message, optional, tag = "14")]
    path: Option<Path>,
    #[prost(string, tag = "20")]
    namespace: String,
    #[prost(string, tag = "23")]
    database: String,
}

#[derive(Message)]
struct Path {
    #[prost(group, repeated, tag = "1")]
    elements: Vec<Element>,
}

#[derive(Message)]
struct Element {
    #[prost(string, tag = "2")]
    kind: String,
    #[prost(int64, tag = "3")]
    id: i64,
    #[prost(string, tag = "4")]
    name: String,
}

/// One value. An array has one of these for each of its values.
#[derive(Message)]
struct Property {
    #[prost(int32, tag = "1")]
    meaning: i32,
    #[prost(string, tag = "2")]
    meaning_uri: String,
    #[prost(string, tag = "3")]
    name: String,
    #[prost(bool, tag = "4")]
    is_in_array: bool,
    #[prost(message, optional, tag = "5")]
    value: Option<Value>,
    /// An embedded entity that is indexed lies among the unindexed properties. This is then its place among the indexed ones.
    #[prost(int32, optional, tag = "6")]
    place: Option<i32>,
    /// It only repeats a property of such an entity, for the indexes.
    #[prost(bool, tag = "7")]
    is_derived: bool,
}

#[derive(Message)]
struct Value {
    #[prost(int64, optional, tag = "1")]
    integer: Option<i64>,
    #[prost(bool, optional, tag = "2")]
    boolean: Option<bool>,
    #[prost(bytes = "vec", optional, tag = "3")]
    bytes: Option<Vec<u8>>,
    #[prost(double, optional, tag = "4")]
    double: Option<f64>,
    #[prost(group, optional, tag = "5")]
    point: Option<Point>,
    #[prost(group, optional, tag = "8")]
    user: Option<User>,
    #[prost(group, optional, tag = "12")]
    key: Option<KeyValue>,
}

#[derive(Message)]
struct Point {
    #[prost(double, tag = "6")]
    latitude: f64,
    #[prost(double, tag = "7")]
    longitude: f64,
}

#[derive(Message)]
struct User {
    #[prost(string, optional, tag = "9")]
    email: Option<String>,
    #[prost(string, optional, tag = "10")]
    auth_domain: Option<String>,
    #[prost(string, optional, tag = "19")]
    user_id: Option<String>,
    #[prost(string, optional, tag = "21")]
    federated_identity: Option<String>,
    #[prost(string, optional, tag = "22")]
    federated_provider: Option<String>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(string, tag = "13")]
    application: String,
    #[prost(group, repeated, tag = "14")]
    elements: Vec<ValueElement>,
    #[prost(string, tag = "20")]
    namespace: String,
    #[prost(string, tag = "23")]
    database: String,
}

#[derive(Message)]
struct ValueElement {
    #[prost(string, tag = "15")]
    kind: String,
    #[prost(int64, tag = "16")]
    id: i64,
    #[prost(string, tag = "17")]
    name: String,
}

/// The key of a record. One that has none is no entity at all.
pub fn key_of(record: &[u8]) -> Result<pb::Key> {
    let key = Keyed::decode(record).ok().and_then(|it| it.key).map(pb::Key::from);
    key.filter(|key| !key.path.is_empty()).context("it is not an entity of a Datastore export")
}

/// Decodes one record of an export.
pub fn decode(record: &[u8]) -> Result<pb::Entity> {
    convert(Entity::decode(record).context("its properties cannot be read")?, 0)
}

fn convert(Entity { key, mut indexed, mut unindexed }: Entity, depth: usize) -> Result<pb::Entity> {
    ensure!(depth < MAX_NESTING, "its entities are nested too deeply");
    indexed.retain(|it| !it.is_derived);
    let mut stashed = Vec::from_iter(unindexed.extract_if(.., |it| it.place.is_some_and(|place| place >= 0)));
    stashed.sort_by_key(|it| it.place);
    for property in stashed {
        indexed.insert(indexed.len().min(property.place.unwrap_or(0) as usize), property);
    }
    let mut properties = BTreeMap::<String, pb::Value>::new();
    let flagged = |all: Vec<Property>, is_excluded| all.into_iter().map(move |it| (it, is_excluded));
    for (mut property, is_excluded) in flagged(indexed, false).chain(flagged(unindexed, true)) {
        let (name, is_item) =
            (std::mem::take(&mut property.name), property.is_in_array && property.meaning != EMPTY_LIST);
        let value =
            property.into_value(is_excluded, depth).with_context(|| format!("in its property {name:?}"))?;
        match properties.entry(name) {
            Entry::Vacant(place) => _ = place.insert(if is_item { array(vec![value]) } else { value }),
            Entry::Occupied(mut earlier) => match &mut earlier.get_mut().value_type {
                Some(ValueType::ArrayValue(array)) if is_item => array.values.push(value),
                _ => bail!("it has two properties named {:?}", earlier.key()),
            },
        }
    }
    properties.values_mut().for_each(mark_vector);
    let key = key.map(pb::Key::from).filter(|key| !key.path.is_empty());
    Ok(pb::Entity { key, properties: properties.into_iter().collect() })
}

/// The file marks each element of a vector, and the API the array.
fn mark_vector(value: &mut pb::Value) {
    let is_marked = |it: &pb::Value| it.meaning == MEANING_VECTOR && it.exclude_from_indexes;
    if let Some(ValueType::ArrayValue(pb::ArrayValue { values })) = &mut value.value_type
        && !values.is_empty()
        && values.iter().all(is_marked)
    {
        values.iter_mut().for_each(|it| (it.meaning, it.exclude_from_indexes) = (0, false));
        (value.meaning, value.exclude_from_indexes) = (MEANING_VECTOR, true);
    }
}

fn array(values: Vec<pb::Value>) -> pb::Value {
    pb::Value { value_type: Some(ValueType::ArrayValue(pb::ArrayValue { values })), ..Default::default() }
}

impl Property {
    fn into_value(self, exclude_from_indexes: bool, depth: usize) -> Result<pb::Value> {
        let meaning = self.meaning;
        let (content, meaning) = match self.value.unwrap_or_default() {
            _ if meaning == EMPTY_LIST => return Ok(array(Vec::new())),
            Value { integer: Some(micros), .. }
                if meaning == TIME && SECONDS.contains(&micros.div_euclid(1_000_000)) =>
            {
                let mut time = quorate_entity::timestamp(micros.rem_euclid(1_000_000) as u64);
                time.seconds = micros.div_euclid(1_000_000);
                (ValueType::TimestampValue(time), 0)
            }
            Value { integer: Some(it), .. } => (ValueType::IntegerValue(it), meaning),
            Value { boolean: Some(it), .. } => (ValueType::BooleanValue(it), meaning),
            Value { double: Some(it), .. } => (ValueType::DoubleValue(it), meaning),
            Value { bytes: Some(it), .. } => match meaning {
                _ if self.meaning_uri == "ZLIB" => (ValueType::BlobValue(it.into()), COMPRESSED),
                ENTITY => match Entity::decode(&it[..]) {
                    Ok(entity) => (ValueType::EntityValue(convert(entity, depth + 1)?), 0),
                    Err(_) => (ValueType::BlobValue(it.into()), meaning),
                },
                SHORT_BLOB if exclude_from_indexes => (ValueType::BlobValue(it.into()), meaning),
                BLOB | SHORT_BLOB => (ValueType::BlobValue(it.into()), 0),
                _ => match String::from_utf8(it) {
                    Ok(text) => (ValueType::StringValue(text), meaning),
                    Err(error) => (ValueType::BlobValue(error.into_bytes().into()), 0),
                },
            },
            Value { point: Some(Point { latitude, longitude }), .. } => {
                let mut point = ValueType::GeoPointValue(Default::default());
                if let ValueType::GeoPointValue(it) = &mut point {
                    (it.latitude, it.longitude) = (latitude, longitude);
                }
                (point, if meaning == POINT { 0 } else { POINT_WITHOUT_MEANING })
            }
            Value { user: Some(it), .. } => (ValueType::EntityValue(it.into()), USER),
            Value { key: Some(KeyValue { application, elements, namespace, database }), .. } => {
                let elements =
                    elements.into_iter().map(|ValueElement { kind, id, name }| Element { kind, id, name });
                let path = Some(Path { elements: elements.collect() });
                (ValueType::KeyValue(Key { application, path, namespace, database }.into()), meaning)
            }
            _ => (ValueType::NullValue(0), 0),
        };
        Ok(pb::Value { value_type: Some(content), meaning, exclude_from_indexes })
    }
}

impl From<User> for pb::Entity {
    fn from(user: User) -> pb::Entity {
        let parts = [
            ("email", user.email),
            ("auth_domain", user.auth_domain),
            ("user_id", user.user_id),
            ("federated_identity", user.federated_identity),
            ("federated_provider", user.federated_provider),
        ];
        let value = |text| pb::Value {
            value_type: Some(ValueType::StringValue(text)),
            meaning: 0,
            exclude_from_indexes: true,
        };
        let properties = parts.into_iter().filter_map(|(name, text)| Some((name.into(), value(text?))));
        pb::Entity { key: None, properties: properties.collect() }
    }
}

impl From<Key> for pb::Key {
    fn from(Key { application, path, namespace, database }: Key) -> pb::Key {
        // An application's id is its project's, after a letter for its location, as in `s~mail`.
        let project_id = application.rsplit('~').next().unwrap_or_default().into();
        let database_id = if database == "(default)" { String::new() } else { database };
        let element = |Element { kind, id, name }| {
            let by_name = (!name.is_empty()).then_some(IdType::Name(name));
            pb::key::PathElement { kind, id_type: by_name.or((id != 0).then_some(IdType::Id(id))) }
        };
        pb::Key {
            partition_id: Some(pb::PartitionId { project_id, database_id, namespace_id: namespace }),
            path: path.unwrap_or_default().elements.into_iter().map(element).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_json::Form;
    use serde_json::json;

    use super::*;

    fn property(name: &str, meaning: i32, value: Value) -> Property {
        Property { name: name.into(), meaning, value: Some(value), ..Property::default() }
    }

    fn bytes(content: &[u8]) -> Value {
        Value { bytes: Some(content.into()), ..Value::default() }
    }

    fn integer(number: i64) -> Value {
        Value { integer: Some(number), ..Value::default() }
    }

    #[test]
    fn each_type_of_value_becomes_what_the_api_shows() {
        let item = |property| Property { is_in_array: true, ..property };
        let inner = Entity {
            key: Some(Key::default()),
            indexed: vec![property("n", 0, integer(1))],
            unindexed: Vec::new(),
        };
        let elements = vec![ValueElement { kind: "User".into(), id: 7, name: String::new() }];
        let key = KeyValue {
            application: "e~acme.com:mail".into(),
            elements,
            namespace: "eu".into(),
            database: "(default)".into(),
        };
        let user = User { email: Some("ada@example.com".into()), ..User::default() };
        let indexed = vec![
            item(property("list", 0, integer(0))),
            item(property("list", 0, Value::default())),
            Property { is_derived: true, ..property("list.n", 0, integer(1)) },
            property("time", TIME, integer(-1)),
            property("none", EMPTY_LIST, Value::default()),
            property("short", SHORT_BLOB, bytes(b"abc")),
            property(
                "place",
                POINT,
                Value { point: Some(Point { latitude: 1.5, longitude: -2.0 }), ..Value::default() },
            ),
            property("owner", 0, Value { key: Some(key), ..Value::default() }),
            property("user", 0, Value { user: Some(user), ..Value::default() }),
            property("never", TIME, integer(i64::MAX)),
            property("bare", 0, Value { point: Some(Point::default()), ..Value::default() }),
            property("flag", 0, Value { boolean: Some(false), ..Value::default() }),
        ];
        let unindexed = vec![
            item(Property { place: Some(1), ..property("list", ENTITY, bytes(&inner.encode_to_vec())) }),
            property("text", 15, bytes("é".as_bytes())),
            property("digest", SHORT_BLOB, bytes(b"abc")),
            property("opaque", ENTITY, bytes(b"\xe9")),
            item(property("vector", MEANING_VECTOR, Value { double: Some(0.5), ..Value::default() })),
            property("latin", 0, bytes(b"\xe9")),
            Property { meaning_uri: "ZLIB".into(), ..property("packed", BLOB, bytes(b"abc")) },
        ];
        let expected = json!({ "properties": {
            "list": { "arrayValue": { "values": [
                { "integerValue": "0" }, { "entityValue": { "properties": { "n": { "integerValue": "1" } } } }, { "nullValue": null },
            ] } },
            "time": { "timestampValue": "1969-12-31T23:59:59.999999Z" },
            "none": { "arrayValue": {} },
            "short": { "blobValue": "YWJj" },
            "place": { "geoPointValue": { "latitude": 1.5, "longitude": -2.0 } },
            "owner": { "keyValue": {
                "partitionId": { "projectId": "acme.com:mail", "namespaceId": "eu" }, "path": [{ "kind": "User", "id": "7" }],
            } },
            "user": { "meaning": 20, "entityValue": { "properties": { "email": { "stringValue": "ada@example.com", "excludeFromIndexes": true } } } },
            "never": { "integerValue": i64::MAX.to_string(), "meaning": 7 },
            "bare": { "geoPointValue": {}, "meaning": 23 },
            "digest": { "blobValue": "YWJj", "meaning": 16, "excludeFromIndexes": true },
            "opaque": { "blobValue": "6Q==", "meaning": 19, "excludeFromIndexes": true },
            "vector": { "arrayValue": { "values": [{ "doubleValue": 0.5 }] }, "meaning": 31, "excludeFromIndexes": true },
            "flag": { "booleanValue": false },
            "text": { "stringValue": "é", "meaning": 15, "excludeFromIndexes": true },
            "latin": { "blobValue": "6Q==", "excludeFromIndexes": true },
            "packed": { "blobValue": "YWJj", "meaning": 22, "excludeFromIndexes": true },
        } });
        let expected =
            Form::of("Entity").unwrap().to_exact_protobuf(expected.to_string().as_bytes()).unwrap();
        let found = decode(&Entity { key: None, indexed, unindexed }.encode_to_vec()).unwrap();
        assert_eq!(found, pb::Entity::decode(&expected[..]).unwrap());
    }

    #[test]
    fn a_repeated_property_and_endless_nesting_are_errors() {
        let with = |indexed| Entity { indexed, ..Entity::default() }.encode_to_vec();
        assert!(decode(&with(vec![property("n", 0, integer(1)), property("n", 0, integer(2))])).is_err());
        let nested = (0..1000).fold(Vec::new(), |inner, _| with(vec![property("n", ENTITY, bytes(&inner))]));
        assert!(format!("{:#}", decode(&nested).unwrap_err()).contains("nested too deeply"));
    }
}
