//! What a node's client port does with a request's outermost fields, without tokens and transactions.

use bytes::Bytes;
use prost::Message;
use prost::encoding::{WireType, decode_key, decode_varint};
use quorate_entity::{Mutation, Read, Scope, pb};
use smallvec::SmallVec;

/// Decodes a request without its fields of this number, and returns those as they are.
fn set_apart<M: Message + Default>(mut rest: &[u8], number: u32) -> (M, SmallVec<[&[u8]; 4]>) {
    let (mut others, mut parts) = (SmallVec::<[u8; 128]>::new(), SmallVec::new());
    while !rest.is_empty() {
        let before = rest;
        let ((found, wire_type), length) =
            (decode_key(&mut rest).unwrap(), decode_varint(&mut rest).unwrap());
        let content = rest.split_off(..if wire_type == WireType::Varint { 0 } else { length as usize });
        match found == number {
            true => parts.push(content.unwrap()),
            false => others.extend_from_slice(&before[..before.len() - rest.len()]),
        }
    }
    (M::decode(&others[..]).unwrap(), parts)
}

pub fn lookup(request: &Bytes) -> Read {
    let (request, keys) = set_apart::<pb::LookupRequest>(request, 3);
    let scope = Scope::new(&request.project_id, &request.database_id).unwrap();
    Read::parse_lookups(scope, &keys, request.property_mask).unwrap().remove(0).1
}

pub fn query(request: &Bytes) -> Read {
    let (request, query) = set_apart::<pb::RunQueryRequest>(request, 3);
    let scope = Scope::new(&request.project_id, &request.database_id).unwrap();
    Read::parse_query(
        scope,
        request.partition_id.as_ref(),
        query[0],
        request.property_mask,
        Default::default(),
    )
    .unwrap()
    .1
}

pub fn commit(request: &Bytes) -> Vec<Mutation> {
    let (request, mutations) = set_apart::<pb::CommitRequest>(request, 6);
    let scope = Scope::new(&request.project_id, &request.database_id).unwrap();
    Mutation::parse_commit(scope, mutations, true, |_| 7).unwrap()
}
