//! Entries that a release has stored are executed again by every later one, and must give the very same result.

use bytes::Bytes;
use quorate_entity::{Catalog, Changes, MemoryRows, Outcome, Window};
use quorate_protocol::{Effort, Entry, Slot};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::build::{aggregation, mutation};
use crate::generate;
use crate::replica::{Replica, listing, txn_at};

const VERSIONS: [u32; 4] = [11, 12, 13, 14];
const ADVICE: &str = "A node executes stored entries again at every start, and stops their groups if the result differs. \
    So transactions of a released format keep their rules, limits and error texts for ever. Put the change under a \
    new format of transaction (docs/formats.md), and never make the fixture again";

/// The log of one group, and what the release made of it.
#[derive(Deserialize)]
struct History {
    name: String,
    catalog: Vec<u8>,
    steps: Vec<Step>,
    rows: Vec<(Vec<u8>, Bytes)>,
}

#[derive(Deserialize)]
struct Step {
    entry: Vec<u8>,
    effect: u64,
    outcomes: Vec<Option<Bytes>>,
    changed_rows: u64,
    changed_index_rows: u64,
}

fn histories(version: u32) -> Vec<History> {
    let path = format!("{}/../../tests/fixtures/{version}/log.lz4", env!("CARGO_MANIFEST_DIR"));
    let plain = lz4_flex::block::decompress_size_prepended(&std::fs::read(path).unwrap()).unwrap();
    let histories = postcard::from_bytes::<Vec<History>>(&plain).unwrap().into_iter();
    histories.map(|it| History { name: format!("version {version}: {}", it.name), ..it }).collect()
}

fn hash(changes: &Changes, replicated: bool) -> u64 {
    let rows = changes.iter().filter(|(key, _)| quorate_entity::is_replicated(key) == replicated);
    xxh3_64(&postcard::to_stdvec(&Vec::from_iter(rows)).unwrap())
}

#[test]
fn every_entry_has_the_outcomes_the_digest_and_the_rows_that_it_had() {
    for History { name, catalog, steps, rows: expected } in VERSIONS.into_iter().flat_map(histories) {
        let catalog: Catalog = postcard::from_bytes(&catalog).unwrap();
        let (mut rows, mut window) = (MemoryRows::default(), Window::default());
        for (slot, step) in (1..).zip(steps) {
            let place = format!("in slot {slot} of {name:?}. {ADVICE}");
            let entries: [Entry; 1] = postcard::from_bytes(&step.entry).unwrap();
            assert!(postcard::to_stdvec(&entries).unwrap() == step.entry, "the encoding has changed {place}");
            let mut apply = |effort| {
                quorate_entity::apply(&rows, &catalog, Slot(slot), &entries, effort, &mut window).unwrap()
            };
            let quick = Some(apply(Effort::Quick)).filter(|quick| !quick.effects.is_empty());
            let applied = quick.unwrap_or_else(|| apply(Effort::Long));

            assert_eq!(applied.outcomes.len(), step.outcomes.len());
            for (now, then) in applied.outcomes.iter().zip(&step.outcomes) {
                let show = |outcome: &Option<Bytes>| outcome.as_deref().map(Outcome::decode);
                assert!(now == then, "{:?} has become {:?} {place}", show(then), show(now));
            }
            assert_eq!(applied.effects, [step.effect], "the digest has changed {place}");
            // These hashes include the head's list of indexes, which is a replica's own affair.
            if catalog.indexes.is_empty() {
                let hashes = [true, false].map(|replicated| hash(&applied.changes, replicated));
                assert_eq!(hashes, [step.changed_rows, step.changed_index_rows], "rows have changed {place}");
            }
            assert!(applied.is_intact(&rows).unwrap());
            rows.write(applied.changes);
        }
        assert_eq!(quorate_entity::wrong_indexes(&rows).unwrap(), [0; 0], "{name}");
        let [now, then] = [rows, MemoryRows(expected.into_iter().collect())]
            .map(|rows| Replica { rows, ..Replica::default() });
        assert!(now.replicated() == then.replicated(), "{name:?} ends with other rows. {ADVICE}");
    }
}

#[test]
fn the_rows_pass_a_transfer_and_their_indexes_are_still_right() {
    for History { name, rows, .. } in VERSIONS.into_iter().flat_map(histories) {
        rows.iter().for_each(|(key, value)| quorate_entity::validate_row(key, value).unwrap());
        let rows = MemoryRows(rows.into_iter().collect());
        assert_eq!(quorate_entity::wrong_indexes(&rows).unwrap(), [0; 0], "{name}");
    }
}

#[test]
fn stored_indexes_go_on_being_written_and_read() {
    VERSIONS.into_iter().for_each(write_and_read_indexes);
}

fn write_and_read_indexes(version: u32) {
    let (mut rng, mut with_results) = (fastrand::Rng::with_seed(0), 0);
    for History { name, catalog, steps, rows } in histories(version) {
        let (rows, applied) = (MemoryRows(rows.into_iter().collect()), Slot(steps.len() as u64));
        let mut indexed =
            Replica { rows, applied, catalog: postcard::from_bytes(&catalog).unwrap(), ..Replica::default() };
        let mut plain = Replica { catalog: Catalog::default(), ..indexed.clone() };
        while plain.upkeep(None) {}
        for number in (1_000_000..1_000_040).filter(|_| !catalog.starts_with(&[0])) {
            let write =
                mutation(quorate_entity::pb::mutation::Operation::Upsert(generate::awkward_entity(&mut rng)));
            let txns = [txn_at(number, 1 << 52, Default::default(), vec![write])];
            assert!(matches!(
                (&indexed.apply(&txns)[0], &plain.apply(&txns)[0]),
                (Outcome::Committed(_), Outcome::Committed(_))
            ));
            let query = generate::query(&mut rng);
            assert_eq!(indexed.keys(&query), plain.keys(&query), "{name}: {query:?}");
            let count = |replica: &Replica| replica.aggregate(aggregation(query.clone(), "a")).remove(0);
            assert_eq!(count(&indexed), count(&plain), "{name}: {query:?}");
            with_results += usize::from(!plain.keys(&query).is_empty());
            let wanted = indexed
                .read(&listing(&query))
                .wanted()
                .or_else(|| rng.choice(&indexed.catalog.indexes).cloned());
            indexed.upkeep(wanted.as_ref());
        }
        while indexed.upkeep(None) {}
        assert_eq!(quorate_entity::wrong_indexes(&indexed.rows).unwrap(), [0; 0], "{name}");
    }
    assert!(with_results > 20, "{with_results}");
}
