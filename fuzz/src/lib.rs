//! What the targets share: the entity tests' generators, and a group that has something of everything.

#![allow(dead_code, reason = "the tests' helpers do more than fuzzing needs")]

#[path = "../../crates/entity/tests/entity/agreement.rs"]
pub mod agreement;
#[path = "../../crates/entity/tests/entity/build.rs"]
pub mod build;
#[path = "../../crates/entity/tests/entity/generate.rs"]
pub mod generate;
#[path = "../../crates/entity/tests/entity/replica.rs"]
pub mod replica;
#[path = "../../crates/entity/tests/entity/scramble.rs"]
pub mod scramble;

use fastrand::Rng;
use quorate_entity::pb::mutation::{ConflictDetectionStrategy, Operation};
use quorate_entity::pb::property_transform::TransformType;
use quorate_entity::{Catalog, pb};
use replica::Replica;

/// The same group without indexes, and with some.
pub fn replicas() -> [Replica; 2] {
    let mut rng = Rng::with_seed(1);
    let indexes = generate::catalog(&mut rng).indexes.into_iter().step_by(3).collect();
    let mut replicas = [
        Replica::default(),
        Replica { catalog: Catalog { indexes, ..Catalog::default() }, ..Replica::default() },
    ];
    for _ in 0..12 {
        let write = build::mutation(Operation::Upsert(generate::entity(&mut rng)));
        replicas.iter_mut().for_each(|replica| drop(replica.write([write.clone()])));
    }
    replicas
}

/// A valid mutation of any sort, for the fuzzer to spoil.
pub fn mutation(rng: &mut Rng) -> pb::Mutation {
    let entity = generate::entity(rng);
    let values = pb::ArrayValue { values: vec![build::int(1), build::double(2.0)] };
    let transforms = [
        TransformType::Increment(build::int(1)),
        TransformType::Maximum(build::double(2.0)),
        TransformType::SetToServerValue(1),
        TransformType::AppendMissingElements(values.clone()),
        TransformType::RemoveAllFromArray(values),
    ];
    let conflict_detection_strategy = Some(ConflictDetectionStrategy::BaseVersion(0));
    match rng.u8(..6) {
        0 => build::delete(&generate::path(rng)),
        1 => build::transform("K/root", rng.choice(["a", "e.x"]).unwrap(), rng.choice(transforms).unwrap()),
        2 => pb::Mutation {
            property_mask: build::mask(&["a", "e.x"]),
            ..build::mutation(Operation::Upsert(entity))
        },
        3 => pb::Mutation { conflict_detection_strategy, ..build::mutation(Operation::Insert(entity)) },
        _ => build::mutation(Operation::Upsert(entity)),
    }
}

/// Mutates bytes as libFuzzer would, but now and then starts afresh from something valid, which
/// chance alone would take days to find.
pub fn mutate(
    data: &mut [u8],
    size: usize,
    most: usize,
    seed: u32,
    valid: impl Fn(&mut Rng) -> Vec<u8>,
) -> usize {
    let mut rng = Rng::with_seed(seed.into());
    match (rng.u8(..32) == 0).then(|| valid(&mut rng)) {
        Some(fresh) if fresh.len() <= most => {
            data[..fresh.len()].copy_from_slice(&fresh);
            fresh.len()
        }
        _ => libfuzzer_sys::fuzzer_mutate(data, size, most),
    }
}
