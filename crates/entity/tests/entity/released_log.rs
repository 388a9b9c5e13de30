//! Entries that a release has stored are executed again by every later one, and must give the very same result.

use bytes::Bytes;
use quorate_entity::{Catalog, Changes, MemoryRows, Outcome, Window};
use quorate_protocol::{Effort, Entry, Slot};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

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

fn histories() -> Vec<History> {
    let packed = include_bytes!("../../../../tests/fixtures/11/log.lz4");
    postcard::from_bytes(&lz4_flex::block::decompress_size_prepended(packed).unwrap()).unwrap()
}

fn hash(changes: &Changes, replicated: bool) -> u64 {
    let rows = changes.iter().filter(|(key, _)| quorate_entity::is_replicated(key) == replicated);
    xxh3_64(&postcard::to_stdvec(&Vec::from_iter(rows)).unwrap())
}

#[test]
fn every_entry_has_the_outcomes_the_digest_and_the_rows_that_it_had() {
    for History { name, catalog, steps, rows: expected } in histories() {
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
            assert_eq!(hash(&applied.changes, true), step.changed_rows, "rows have changed {place}");
            assert_eq!(
                hash(&applied.changes, false),
                step.changed_index_rows,
                "index rows have changed {place}"
            );
            rows.write(applied.changes);
        }
        assert!(rows.0.into_iter().eq(expected), "{name:?} ends with other rows. {ADVICE}");
    }
}

#[test]
fn the_rows_pass_a_transfer_and_their_indexes_are_still_right() {
    for History { name, rows, .. } in histories() {
        rows.iter().for_each(|(key, value)| quorate_entity::validate_row(key, value).unwrap());
        let rows = MemoryRows(rows.into_iter().collect());
        assert_eq!(quorate_entity::wrong_indexes(&rows).unwrap(), [0; 0], "{name}");
    }
}
