//! Entities that have grown, by masks or transforms, beyond what one mutation may take once decoded.

use quorate_entity::pb;
use quorate_entity::pb::mutation::{ConflictResolutionStrategy, Operation};
use quorate_entity::pb::value::ValueType;

/// In values. A node takes about twice as many.
const MAX_WEIGHT: usize = 200_000;
const WEIGHT_OF_ENTITY_OR_KEY: usize = 14;
/// A mask has up to 1,000 paths, of 64 KiB together, and each counts as longer than it is.
const MAX_MASK_BYTES: usize = 32 << 10;

/// Whether a node has refused a commit for such an entity.
pub fn is_refusal(error: &anyhow::Error) -> bool {
    error.to_string().contains("MiB once decoded")
}

fn weight(value: &pb::Value) -> usize {
    1 + match &value.value_type {
        Some(ValueType::ArrayValue(array)) => array.values.iter().map(weight).sum(),
        Some(ValueType::EntityValue(it)) => {
            WEIGHT_OF_ENTITY_OR_KEY + it.properties.values().map(weight).sum::<usize>()
        }
        Some(ValueType::KeyValue(_)) => WEIGHT_OF_ENTITY_OR_KEY,
        _ => 0,
    }
}

/// Mutations for one transaction that do what this upsert does. The first replaces the entity, and the others add properties.
/// If its base version does not hold, they all fail.
pub fn in_pieces(mutation: &pb::Mutation) -> Vec<pb::Mutation> {
    let Some(Operation::Upsert(entity)) = &mutation.operation else { return vec![mutation.clone()] };
    let mut properties = Vec::from_iter(entity.properties.iter().map(|(name, it)| (weight(it), name, it)));
    properties.sort_by_key(|(weight, ..)| *weight);
    let empty = || pb::Entity { key: entity.key.clone(), ..Default::default() };
    let (mut pieces, mut load, mut mask_bytes) = (vec![empty()], 0, 0);
    for (weight, name, value) in properties {
        if load + weight > MAX_WEIGHT || (pieces.len() > 1 && mask_bytes > MAX_MASK_BYTES) {
            pieces.push(empty());
            (load, mask_bytes) = (0, 0);
        }
        (load, mask_bytes) = (load + weight, mask_bytes + name.len() + 40);
        pieces.last_mut().expect("there is one").properties.insert(name.clone(), value.clone());
    }
    let path = |name: &String| name.replace('\\', r"\\").replace('.', r"\.");
    let base = mutation.conflict_detection_strategy;
    let upsert = |(place, piece): (usize, pb::Entity)| {
        let paths = piece.properties.keys().map(path).collect();
        let plain = pb::Mutation { operation: Some(Operation::Upsert(piece)), ..Default::default() };
        match (place, base) {
            (0, None) => plain,
            (0, base) => pb::Mutation {
                conflict_detection_strategy: base,
                conflict_resolution_strategy: ConflictResolutionStrategy::Fail.into(),
                ..plain
            },
            _ => pb::Mutation { property_mask: Some(pb::PropertyMask { paths }), ..plain },
        }
    };
    pieces.into_iter().enumerate().map(upsert).collect()
}
