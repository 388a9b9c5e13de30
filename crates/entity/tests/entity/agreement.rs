//! Checks that the crate understands encoded bytes exactly as `prost` does. The fuzzers use these too.
//!
//! Each function takes any bytes, and returns whether they were accepted.

use prost::Message;
use quorate_entity::{Commit, Mutation, Outcome, ParseError, Read, ReadSet, pb, validate_row};

use crate::build::scope;
use crate::replica::{Replica, START, id};

/// An error can quote its input, and fuzzers copy the strings that they see compared.
fn says_irregular(error: &str, input: &[u8]) -> bool {
    let words = "a message is malformed";
    error.contains(words) && !String::from_utf8_lossy(input).contains(words)
}

/// A mutation must be refused or accepted as its decoded form is. If it is accepted, no replica may take it
/// for garbage, and it must leave entities whose bytes are those that `prost` would write.
pub fn check_mutation(replica: &mut Replica, bytes: &[u8]) -> bool {
    let direct = Mutation::parse_commit(scope(), [bytes], true, |_| 7);
    let decoded = pb::Mutation::decode(bytes).map_err(ParseError::from);
    let expected = decoded.and_then(|decoded| Ok(vec![Mutation::new(scope(), decoded, || 7)?]));
    assert_eq!(format!("{direct:?}"), format!("{expected:?}"), "{bytes:?}");
    let Ok(mutations) = direct else {
        assert!(!says_irregular(&format!("{direct:?}"), bytes), "prost's own bytes were irregular");
        return false;
    };
    let before = replica.rows.clone();
    let txn =
        Commit::new(id(1000 + replica.applied.0), START, START, ReadSet::default(), mutations).into_txn();
    if let [Outcome::Invalid(why)] = &replica.apply(&[txn])[..] {
        assert!(!why.to_string().contains("garbled"), "{bytes:?}");
    }
    let entities = replica.rows.0.iter().filter(|(key, _)| quorate_entity::is_entity(key));
    for (_, row) in entities.filter(|(key, row)| before.0.get(*key) != Some(row)) {
        assert_eq!(pb::EntityResult::decode(&row[..]).unwrap().encode_to_vec(), *row, "{bytes:?}");
    }
    true
}

/// If an encoded key is accepted as it is, then `prost` must decode it to a key that gives the same read.
pub fn check_key(bytes: &[u8]) -> bool {
    let Ok(direct) = Read::parse_lookups(scope(), &[bytes], None) else { return false };
    assert_eq!(Read::lookups(scope(), vec![pb::Key::decode(bytes).unwrap()], None), Ok(direct), "{bytes:?}");
    true
}

/// The same for an encoded query. One that `prost` has written must never be refused as irregular.
pub fn check_query(bytes: &[u8]) -> bool {
    // The query is decoded as a field of its request, because that counts towards the limit on nesting.
    let mut request = Vec::new();
    prost::encoding::bytes::encode(3, &bytes.to_vec(), &mut request);
    let expected = match pb::RunQueryRequest::decode(&request[..]).map(|request| request.query_type) {
        Ok(Some(pb::run_query_request::QueryType::Query(query))) => {
            Some(Read::query(scope(), None, query, None))
        }
        _ => None,
    };
    assert!(!matches!(&expected, Some(Err(why)) if says_irregular(&why.to_string(), bytes)));
    let Ok(direct) = Read::parse_query(scope(), None, bytes, None, Default::default()) else { return false };
    assert_eq!(expected, Some(Ok(direct)), "{bytes:?}");
    true
}

/// If an encoded entity passes the check that keeps garbage out of rows, then `prost` must decode it, with
/// its key and with every one of its properties.
pub fn check_stored_entity(bytes: &[u8]) -> bool {
    let mut row = Vec::new();
    prost::encoding::bytes::encode(1, &bytes.to_vec(), &mut row);
    let time = Some(quorate_entity::timestamp(START));
    let rest = pb::EntityResult { version: 2, create_time: time, update_time: time, ..Default::default() };
    row.extend(rest.encode_to_vec());
    if validate_row(b"eK\0p\0", &row).is_err() {
        return false;
    }
    /// An entity whose properties are left as they are encoded.
    #[derive(Message)]
    struct Undecoded {
        #[prost(bytes = "vec", repeated, tag = "3")]
        properties: Vec<Vec<u8>>,
    }
    let entity = pb::Entity::decode(bytes).unwrap();
    assert!(entity.key.is_some(), "{bytes:?}");
    assert_eq!(entity.properties.len(), Undecoded::decode(bytes).unwrap().properties.len(), "{bytes:?}");
    assert!(entity.properties.iter().all(|(name, value)| !name.is_empty() && value.value_type.is_some()));
    true
}
