//! How large a backup gets.

use std::fs;

use quorate_backup::Chain;
use quorate_protocol::Shard;

use crate::world::World;
use crate::{KEY, files};

/// The users after the first are never written again.
fn with_mailboxes(key: Option<&[u8]>, is_zstd: bool, messages: i64) -> World {
    let mut world = World::new(1, key);
    world.is_zstd = is_zstd;
    let words =
        Vec::from_iter((0..500).map(|_| String::from_iter((0..6).map(|_| world.rng.lowercase())) + " "));
    for (user, message) in (1..=8).flat_map(|user| (1..=messages).map(move |message| (user, message))) {
        let text = String::from_iter((0..400).map(|_| &words[world.rng.usize(..words.len())][..]));
        world.deliver(user, message, text.into());
    }
    world.complete();
    world
}

fn bytes(world: &World) -> u64 {
    files(world.folder()).iter().map(|file| file.metadata().unwrap().len()).sum()
}

#[test]
fn zstd_is_smaller_and_continues_a_backup_that_has_none_before_the_upgrade() {
    let [mut old, new] = [false, true].map(|is_zstd| with_mailboxes(None, is_zstd, 50));
    let formats = |world: &World| {
        let increments = files(&world.folder().join("shards")).into_iter();
        Vec::from_iter(std::collections::BTreeSet::from_iter(increments.map(|it| fs::read(it).unwrap()[15])))
    };
    assert!(bytes(&new) < bytes(&old) / 4 * 3, "{} against {}", bytes(&new), bytes(&old));
    assert_eq!((formats(&old), formats(&new)), (vec![1], vec![2]));

    let before = old.read(None).unwrap();
    let (upgraded, group) = (old.now, old.deliver(1, 1, "news".into()));
    old.is_zstd = true;
    old.complete();
    assert_eq!(formats(&old), [1, 2]);
    assert!(old.read(Some(upgraded)).unwrap() == before && old.read(None).unwrap()[&group] != before[&group]);
    old.verify().unwrap();
}

/// Writes a few bytes in each round, for two and a half retention periods of so many rounds. Returns the most that the backup has taken.
fn outlast_retention(world: &mut World, rounds: u64) -> u64 {
    let (before, mut peak) = (world.read(None).unwrap(), 0);
    let mut touched = None;
    for round in 0..rounds * 5 / 2 {
        touched = Some(world.deliver(1, 1, round.to_string().into()));
        world.round(world.now.saturating_sub(rounds));
        if round % rounds.div_ceil(50) == 0 {
            peak = peak.max(bytes(world));
        }
    }
    let (shard, after) = (touched.unwrap().shard(2), world.read(None).unwrap());
    assert!(!world.folder().join(format!("shards/{:05}/0000000001", shard.0)).exists());
    assert!(before.iter().all(|(group, rows)| Some(*group) == touched || after[group] == *rows));
    assert!(world.read(Some(world.now - rounds)).unwrap().len() == before.len());
    world.verify().unwrap();
    peak
}

#[test]
fn a_mailbox_that_nobody_touches_outlasts_two_retention_periods_and_a_change_of_key() {
    let mut world = with_mailboxes(Some(KEY), true, 50);
    let base = bytes(&world);
    assert!(outlast_retention(&mut world, 40) < 3 * base);
    let before = world.read(None).unwrap();
    world.change_key(&[7; 32]);
    world.complete();
    assert!(world.read(None).unwrap() == before);
    assert!(outlast_retention(&mut world, 40) < 3 * base);
}

/// A round stands for 10 s, so the retention is a week.
#[test]
#[ignore = "writes 150,000 files, which takes about six minutes of a core: run it with TMPDIR in memory"]
fn a_weeks_backup_of_a_mostly_idle_store_is_under_three_bases() {
    let mut world = with_mailboxes(None, true, 20_000);
    let base = bytes(&world);
    let peak = outlast_retention(&mut world, 60_480);
    let began = std::time::Instant::now();
    (0..2).for_each(|shard| drop(Chain::load(world.backup.clone(), Shard(shard), 0).unwrap()));
    println!(
        "a base has {base} bytes, and the backup had {peak} at most. Loading took {:?}",
        began.elapsed()
    );
    assert!(peak < 3 * base);
}
