//! Any bytes, as a row, a row's key, a transaction in the log, an outcome, or a read from another
//! node. Whatever the answer is, it is not a panic.

#![no_main]

use std::sync::{LazyLock, Mutex};

use bytes::Bytes;
use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use quorate_entity::{Catalog, Commit, Format, Meter, Mutation, Outcome, Read, ReadSet, Reply};
use quorate_fuzz::build::{self, scope};
use quorate_fuzz::generate;
use quorate_fuzz::replica::{self, Replica, SECOND, START};
use quorate_protocol::{Effort, Entry, Txn};

static REPLICA: LazyLock<Mutex<Replica>> = LazyLock::new(|| {
    let [_, indexed] = quorate_fuzz::replicas();
    indexed.into()
});

/// A row to put, an encoded read, and the body of a transaction.
type Input<'a> = (&'a [u8], &'a [u8], &'a [u8], &'a [u8]);

fuzz_target!(|data: &[u8]| {
    if let Ok(input) = postcard::from_bytes(data) {
        run(input);
    }
});

fn run((key, value, read, body): Input) {
    if let Ok(Outcome::Committed(committed)) = Outcome::decode(value) {
        committed.results();
    }
    let _ = postcard::from_bytes::<Reply>(value).map(|reply| ReadSet::default().merge(reply.observed));
    quorate_entity::replicated_part(key, value);
    let _ = quorate_entity::validate_row(key, value);

    let Replica { mut rows, catalog, applied, .. } = REPLICA.lock().unwrap().clone();
    rows.0.insert(key.to_vec(), Bytes::copy_from_slice(value));
    if let Ok(read) = postcard::from_bytes::<Read>(read) {
        let _ = (
            read.footprint(),
            read.size(),
            Read::defer_all([&read]),
            quorate_entity::read_metered(&rows, applied, &read, &Meter::allowing(32 << 20)),
        );
    }
    let txn = replica::txn(100, ReadSet::default(), Vec::new());
    let txn = Txn { body: quorate_entity::seal(txn.id, body.to_vec()), ..txn };
    let entries = [Entry { txns: [txn].into(), ..Entry::default() }];
    if let Ok(applied) = quorate_entity::apply(
        &rows,
        &catalog,
        applied.next(),
        &entries,
        Effort::Long,
        &mut Default::default(),
    ) {
        rows.write(applied.changes);
    }
    for catalog in [Catalog::default(), catalog] {
        if let Ok(Some(changes)) = quorate_entity::upkeep(&rows, &catalog, None) {
            rows.write(changes);
        }
    }
}

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    quorate_fuzz::mutate(data, size, most, seed, |rng| {
        let mut replica = REPLICA.lock().unwrap().clone();
        let read = match rng.u8(..4) {
            0 => Read::aggregation(scope(), None, build::aggregation(generate::query(rng), "a")).ok(),
            1 => None,
            _ => Read::query(scope(), None, generate::query(rng), None).ok(),
        };
        let read = read
            .map_or_else(|| replica::lookup(&["K/root", &generate::path(rng)]), |(_, read)| read)
            .observing();
        // As if read long ago, so that it is checked.
        replica.applied.0 = 0;
        let stamp = START + rng.u64(..1000) * SECOND;
        let mutation = match rng.u8(..8) {
            0 => build::delete("K/root/__entity_group__/1"),
            1 => build::upsert("K/root/M/1", &[("a", build::embedded(&[("__next__", build::text("n"))]))]),
            _ => quorate_fuzz::mutation(rng),
        };
        let (id, mutations) =
            (replica::id(100), Mutation::of_commit(scope(), [mutation], true, |_| 77).unwrap());
        let commit = Commit::new(id, stamp, stamp, replica.observe(read.clone()), mutations);
        let txn = match rng.u8(..8) {
            0 => Commit::tidy(id, stamp, stamp + rng.u64(..60 * 86_400) * SECOND).into_txn(),
            1..4 => commit.into_txn(),
            _ => commit.in_format(Format::Six).into_txn(),
        };
        let head = replica.rows.0.get_key_value(&b"h"[..]).filter(|_| rng.u8(..4) == 0);
        let (key, value) =
            head.or_else(|| replica.rows.0.iter().nth(rng.usize(..replica.rows.0.len()))).unwrap();
        postcard::to_stdvec(&(key, value, postcard::to_stdvec(&read).unwrap(), txn.body)).unwrap()
    })
});
