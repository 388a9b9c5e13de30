//! Readers beside a writer, with the cache of records between them.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;

use quorate_protocol::{Advance, Disk, Record};

use crate::fixture::{Fixture, OPTIONS, delivery, group, has_message, head};

const WRITES: u64 = 20_000;

/// Slot n delivers message n, so the head says which messages there must be.
#[test]
fn a_view_is_one_moment_and_no_older_than_any_before_it() {
    let (disk, seen) = (Fixture::new(), AtomicU64::new(0));
    let read = || {
        while seen.load(SeqCst) < WRITES {
            let least = seen.load(SeqCst);
            let view = disk.view(1);
            let applied = view.head().applied.0;
            assert!(applied >= least);
            seen.fetch_max(applied, SeqCst);
            assert!(applied == 0 || has_message(&view, 1, applied as i64).unwrap());
            assert!(!has_message(&view, 1, applied as i64 + 1).unwrap());
        }
    };
    thread::scope(|scope| {
        (0..3).for_each(|_| drop(scope.spawn(read)));
        for message in 1..=WRITES {
            let entry = delivery(1, message as i64, 10);
            if message % 3 == 0 {
                let advance = Advance {
                    group: group(1),
                    entries: vec![entry],
                    head: head(message),
                    confirmed: head(message - 1).applied,
                    forecasts: Vec::new(),
                    attested: None,
                };
                disk.store.advance_in_bulk(&[advance], message % 2 == 0).unwrap();
            } else {
                disk.apply(1, entry);
            }
            seen.fetch_max(message, SeqCst);
        }
    });
}

#[test]
fn a_reader_does_not_bring_a_forgotten_group_back() {
    let disk = Fixture::new();
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for round in 1..=100 {
                disk.apply(1, delivery(1, round, 10));
                assert_eq!(has_message(&disk.view(1), 1, round), Ok(true));
                disk.write(1, vec![Record::Forget(group(1).shard(OPTIONS.shards))]);
                assert_eq!(has_message(&disk.view(1), 1, round), Ok(false));
            }
        });
        while !writer.is_finished() {
            disk.view(1);
        }
    });
}
