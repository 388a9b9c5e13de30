//! Any bytes, as an encoded mutation, key, query or stored entity. The entity crate reads those without
//! decoding them, and must understand them exactly as `prost` does.

#![no_main]

use std::sync::{LazyLock, Mutex};

use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use prost::Message;
use quorate_fuzz::agreement::{check_key, check_mutation, check_query, check_stored_entity};
use quorate_fuzz::replica::Replica;
use quorate_fuzz::scramble::scramble;
use quorate_fuzz::{build, generate};

static REPLICA: LazyLock<Mutex<Replica>> = LazyLock::new(|| {
    let [plain, _] = quorate_fuzz::replicas();
    plain.into()
});

fuzz_target!(|data: &[u8]| {
    let _ = match data {
        [0, bytes @ ..] => check_mutation(&mut REPLICA.lock().unwrap().clone(), bytes),
        [1, bytes @ ..] => check_key(bytes),
        [2, bytes @ ..] => check_query(bytes),
        [3, bytes @ ..] => check_stored_entity(bytes),
        _ => false,
    };
});

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    quorate_fuzz::mutate(data, size, most, seed, |rng| {
        let sort = rng.u8(..4);
        let valid = match sort {
            0 => generate::mutation(rng).encode_to_vec(),
            1 => build::key(&generate::path(rng)).encode_to_vec(),
            2 => generate::query(rng).encode_to_vec(),
            _ => generate::entity(rng).encode_to_vec(),
        };
        [vec![sort], scramble(rng, &valid)].concat()
    })
});
