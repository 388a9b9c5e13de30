//! Any bytes, as a file of Datastore's managed export, one of its records, or its metadata.

#![no_main]
#![allow(dead_code, reason = "the modules do more than fuzzing needs")]

#[path = "../../crates/quorate/src/data/import/managed.rs"]
mod managed;
#[path = "../../crates/quorate/src/data/import/older.rs"]
mod older;
#[path = "../../crates/quorate/src/data/import/records.rs"]
mod records;

mod data {
    pub mod progress {
        pub fn count(entities: u64) -> String {
            entities.to_string()
        }
    }
}

use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use prost::Message;
use quorate_entity::{Mutation, pb, put_bytes};
use quorate_fuzz::build::{mutation, scope};
use records::Records;

fuzz_target!(|data: &[u8]| {
    match data {
        [0, record @ ..] => import(record),
        [1, file @ ..] => drop(Records::new(file).take(usize::MAX)),
        [2, fragments @ ..] => drop(Records::new(&log(fragments)[..]).take(usize::MAX)),
        [3, cut, both @ ..] => both.split_at_checked((*cut).into()).into_iter().for_each(list),
        _ => {}
    }
});

fn import(record: &[u8]) {
    let Ok(entity) = older::decode(record) else { return };
    let _ = pb::Entity::decode(&entity.encode_to_vec()[..]);
    let _ = Mutation::new(scope(), mutation(pb::mutation::Operation::Upsert(entity)), || 77);
}

/// A file of fragments with the right checksums. Each is given as its length, its type and its content.
fn log(mut fragments: &[u8]) -> Vec<u8> {
    let mut file = Vec::new();
    while let Some((&length, rest)) = fragments.split_first()
        && let Some((fragment, rest)) = rest.split_at_checked(usize::from(length) + 1)
    {
        let checksum = crc_fast::crc32_iscsi(fragment).rotate_right(15).wrapping_add(0xa282_ead8);
        file.extend([&checksum.to_le_bytes()[..], &[length, 0], fragment].concat());
        fragments = rest;
    }
    file
}

/// A part may only name files beside its own metadata.
fn list((parts, kinds): (&[u8], &[u8])) {
    // A part's path leads to any file, so the fuzzer must not leave its folder.
    if parts.contains(&b'/') {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, content: &[u8]| std::fs::write(folder.path().join(name), content).unwrap();
    write("all.overall_export_metadata", &log(&[&[1, 1, b'3', parts.len() as u8, 1], parts].concat()));
    write("p", kinds);
    write("f", b"");
    if let Ok(Some(export)) = managed::Export::at(folder.path()) {
        assert!(export.files.iter().all(|file| file.parent() == Some(folder.path())));
    }
}

fn field(number: u32, parts: &[&[u8]]) -> Vec<u8> {
    let mut field = Vec::new();
    put_bytes(&mut field, number, parts);
    field
}

/// An `EntityProto`, with properties of any meaning and entities within it.
fn entity(rng: &mut fastrand::Rng, depth: u8) -> Vec<u8> {
    let key = field(13, &[&field(13, &[b"s~mail"]), &field(14, &[b"\x0b\x12\x01K\x18\x01\x0c"])]);
    let mut property = |name: u8| {
        let value = match rng.u8(..6) {
            0 => vec![0x08, rng.u8(..128)],
            1 => [&b"\x2b\x31"[..], &[0; 8], b"\x39", &[0; 8], b"\x2c"].concat(),
            2 => b"\x43\x4a\x01a\x44".into(),
            3 => b"\x63\x6a\x01a\x73\x7a\x01K\x80\x01\x01\x74\x64".into(),
            4 if depth > 0 => field(3, &[&entity(rng, depth - 1)]),
            _ => field(3, &[b"text"]),
        };
        let meaning = rng.choice([0, 0, 7, 9, 14, 16, 19, 19, 20, 22, 24]).unwrap();
        let header = [0x08, meaning, 0x20, rng.u8(..2), 0x1a, 1, name];
        field(rng.u32(14..16), &[&header, &field(5, &[&value])])
    };
    [key, property(b'a'), property(b'b')].concat()
}

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    quorate_fuzz::mutate(data, size, most, seed, |rng| match rng.u8(..8) {
        0 => [&[1], &log(b"\x01\x02a\x01\x03b\x01\x04c")[..]].concat(),
        1 => b"\x03\x07\x0a\x05\x12\x01p\x18\x01\x12\x03\x12\x01f".into(),
        _ => [vec![0], entity(rng, 3)].concat(),
    })
});
