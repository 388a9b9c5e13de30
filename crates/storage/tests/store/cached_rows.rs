//! Entities that the store caches beside RocksDB's blocks are never out of date.

use std::ops::ControlFlow;

use quorate_entity::Rows;
use quorate_protocol::{Disk, Record};
use quorate_storage::{Reach, View};

use crate::bad_memory::flip;
use crate::fixture::{Fixture, OPTIONS, deletion, delivery, group, has_message};

/// A store whose group has messages of this size, too many for its record.
fn with_messages(numbers: std::ops::RangeInclusive<i64>, size: usize) -> Fixture {
    let disk = Fixture::new();
    numbers.for_each(|message| disk.apply(1, delivery(1, message, size)));
    disk.store.checkpoint().unwrap();
    disk
}

/// The entities, as a scan finds them. Scans go past the cache.
fn entities(view: &View) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut found = Vec::new();
    let mut add = |key: &[u8], value: &[u8]| {
        found.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    };
    view.scan(&b"e"[..]..b"f", false, &mut add).unwrap();
    found
}

fn assert_lookups_agree_with_a_scan(view: &View, keys: &[(Vec<u8>, Vec<u8>)]) {
    let right = entities(view);
    for (key, _) in keys {
        let value = right.iter().find(|row| row.0 == *key).map(|row| &row.1[..]);
        assert!(view.get(key).unwrap().as_deref() == value, "at slot {}", view.head().applied.0);
    }
}

#[test]
fn views_of_all_ages_find_their_own_rows_across_checkpoints() {
    let (disk, mut rng) = (with_messages(1..=12, 500), fastrand::Rng::with_seed(56));
    let (keys, mut views) = (entities(&disk.view(1)), vec![disk.view(1)]);
    for _ in 0..300 {
        match rng.u8(..8) {
            0 => disk.store.checkpoint().unwrap(),
            1 => disk.apply(1, deletion(1, rng.i64(1..=12))),
            2 => views.push(disk.view(1)),
            3 | 4 => disk.apply(1, delivery(1, rng.i64(1..=12), rng.choice([500, 2000, 20_000]).unwrap())),
            _ => assert_lookups_agree_with_a_scan(rng.choice(&views).unwrap(), &keys),
        }
        assert_lookups_agree_with_a_scan(&disk.view(1), &keys);
    }
}

#[test]
fn what_has_been_written_lately_is_read_without_the_disk() {
    let view = with_messages(1..=12, 500).view(1).reaching(Reach::Memory);
    assert!(has_message(&view, 1, 3).unwrap());
}

/// A state of several pages goes to the spare generation, so the second such state is where the first rows were.
#[test]
fn rows_do_not_outlive_a_state_that_is_replaced_or_a_shard_that_is_forgotten() {
    for is_forgotten in [false, true] {
        let (disk, source) = (with_messages(1..=12, 500), with_messages(20..=39, 100_000));
        let keys = entities(&disk.view(1));
        if is_forgotten {
            disk.write(1, vec![Record::Forget(group(1).shard(OPTIONS.shards))]);
        }
        for _ in 0..2 {
            let mut from = None;
            while let Some(page) = source.store.export(group(1), from.as_ref()).unwrap() {
                disk.store.install(group(1), &page).unwrap();
                from = page.next;
                if from.is_none() {
                    break;
                }
            }
        }
        disk.store.checkpoint().unwrap();
        assert_lookups_agree_with_a_scan(&disk.view(1), &keys);
    }
}

#[test]
fn a_cached_row_that_has_changed_is_read_again() {
    let disk = with_messages(1..=12, 500);
    let keys = entities(&disk.view(1));
    flip(disk.view(1).get(&keys[3].0).unwrap().unwrap().as_ptr().addr() + 100, 1);
    assert_lookups_agree_with_a_scan(&disk.view(1), &keys);
}

#[test]
fn a_cache_that_is_made_smaller_lets_go_and_fills_again_when_it_grows() {
    let disk = Fixture::new();
    (1..=2000).for_each(|user| disk.apply(user, delivery(user, 1, 500)));
    let full = disk.store.sizes().cache;
    disk.store.resize_cache(full as usize / 4);
    assert!(disk.store.sizes().cache < full / 4);
    disk.store.checkpoint().unwrap();
    disk.store.resize_cache(OPTIONS.cache_bytes);
    assert!((1..=2000).all(|user| entities(&disk.view(user)).len() == 1));
    assert!(disk.store.sizes().cache > full);
}
