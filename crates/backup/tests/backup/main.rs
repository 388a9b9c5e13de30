//! A store that is filled by hand, its backup in a folder, and a model of every state that it has had.

mod faults;
mod garbage;
mod size;
mod world;

use std::fs;
use std::path::{Path, PathBuf};

use quorate_backup::{Backup, Chain, Error, Location, Point, partners_since};
use quorate_protocol::Shard;
use world::{World, read_all};

const KEY: &[u8] = b"0123456789abcdef 0123456789abcdef\n";

#[test]
fn every_moment_is_read_back_exactly_through_sweeps_and_changes_of_writer() {
    for seed in 0..4 {
        let mut world = World::new(seed, (seed % 2 == 0).then_some(KEY));
        world.write(60);
        let first = world.complete();
        for round in 0..24 {
            world.write(12);
            if world.rng.u8(..4) == 0 {
                world.forget_chains();
            }
            // A horizon after the last base makes a new sweep due.
            world.round(if round == 8 { first + 1 } else { 0 });
        }
        let last = world.complete();
        for time in (first..=last).step_by(3) {
            assert!(world.read(Some(time)).unwrap() == world.model_at(time), "seed {seed}, time {time}");
        }
        assert!(world.read(None).unwrap() == world.model_at(last));
        assert!(world.read(Some(first - 30)).unwrap_err().to_string().contains("begins at"));
        assert!(world.read(Some(last + 1)).unwrap_err().to_string().contains("ends at"));
        world.verify().unwrap();
    }
}

#[test]
fn transactions_over_several_groups_are_read_back_whole_wherever_each_shard_ends() {
    let mut world = World::new(3, None);
    let first = world.complete();
    let entities = |world: &World, time| world.read(time).unwrap().values().map(Vec::len).sum::<usize>();
    for message in 1..=20 {
        world.write_across(message, |world| {
            let shard = world.rng.u16(..3);
            world.round_in(shard..shard + 1, 0);
            let end = world.backup.tally().unwrap().time;
            assert!(world.read_one_by_one(end) == world.read(Some(end)).unwrap());
            for time in [None, Some(end), Some(world.rng.u64(first..=end))] {
                assert_eq!(entities(world, time) % 2, 0, "message {message}, time {time:?}");
            }
        });
    }
    world.complete();
    assert_eq!(entities(&world, None), 40);
    world.verify().unwrap();
}

#[test]
fn a_transaction_that_ends_with_a_finish_is_read_back_whole_and_names_its_partners() {
    let mut world = World::new(3, None);
    world.closes = true;
    let first = world.complete();
    for message in 1..=10 {
        let (primary, other, version) = world.finish_across(message, |world| {
            let shard = world.rng.u16(..3);
            world.round_in(shard..shard + 1, 0);
            let end = world.backup.tally().unwrap().time;
            for time in [None, Some(end), Some(world.rng.u64(first..=end))] {
                let entities = world.read(time).unwrap().values().map(Vec::len).sum::<usize>();
                assert_eq!(entities % 2, 0, "message {message}, time {time:?}");
            }
        });
        world.complete();
        let partners = |time| Vec::from_iter(partners_since(&world.backup, primary, time).unwrap());
        assert_eq!([version - 1, version].map(partners), [vec![other], vec![]]);
    }
}

/// Bug 2222.
#[test]
fn an_image_from_beyond_the_backups_end_brings_no_part_of_a_transaction() {
    let mut world = World::new(3, None);
    world.write(30);
    let end = world.complete();
    (101..=110).for_each(|message| world.write_across(message, |_| {}));
    world.move_to_a_replica_without_the_log();
    world.round_in(0..1, 0);
    assert!(world.read(None).unwrap() == world.model_at(end));
}

/// Bug 2222.
#[test]
fn the_next_writer_finds_the_end_of_a_gap_in_the_files() {
    let mut world = World::new(3, None);
    let gap_end = |world: &World| {
        (0..2).map(|shard| Chain::load(world.backup.clone(), Shard(shard), 0).unwrap().gap_end()).max()
    };
    world.write(30);
    let before = world.complete();
    assert_eq!(gap_end(&world), Some(0));
    world.write(30);
    world.move_to_a_replica_without_the_log();
    world.complete();
    let end = gap_end(&world).unwrap();
    assert!(end > before && world.read(Some(end)).unwrap() == world.model_at(end));
    assert!(world.read(Some(end - 1)).unwrap_err().to_string().contains("lacks the history of group"));
    world.forget_chains();
    world.write(30);
    world.complete();
    assert_eq!(gap_end(&world), Some(end));
}

/// Bug 2300. A round without news writes no file, so a writer that has loaded the chain before it takes the gap to begin before the backup's end.
#[test]
fn an_image_whose_writer_has_not_heard_of_the_backups_end_brings_no_part_of_a_transaction() {
    let mut world = World::new(3, None);
    world.write(30);
    world.complete();
    let mut chain = Chain::load(world.backup.clone(), Shard(0), 0).unwrap();
    world.pass_time();
    let end = world.complete();
    (101..=110).for_each(|message| world.write_across(message, |_| {}));
    world.move_to_a_replica_without_the_log();
    assert!(chain.time() < end);
    world.round_of(&mut chain, Shard(0), 0).unwrap();
    assert!(chain.gap_end() > end);
    assert!(world.read(None).unwrap() == world.model_at(end));
}

#[test]
fn retention_deletes_only_what_no_time_after_the_horizon_needs() {
    let mut world = World::new(7, None);
    let mut times = Vec::new();
    for _ in 0..12 {
        world.write(20);
        times.push(world.complete());
        let horizon = times[times.len().saturating_sub(4)];
        world.round(horizon);
        for &time in times.iter().filter(|&&time| time >= horizon) {
            assert!(world.read(Some(time)).unwrap() == world.model_at(time));
        }
    }
    assert!(world.read(Some(times[0])).unwrap_err().to_string().contains("begins at"));
    assert!(!world.folder().join("shards/00000/0000000001").exists());
    world.verify().unwrap();
}

/// Bug 2665.
#[test]
fn retention_spares_the_end_of_a_backup_that_one_shard_holds_back() {
    let mut world = World::new(8, None);
    world.write(40);
    let end = world.complete();
    for _ in 0..30 {
        world.write(20);
        world.round_in(0..1, world.now);
    }
    assert!(world.read(Some(end)).unwrap() == world.model_at(end));
    world.verify().unwrap();

    // The shard has a later base, and lets the first go as soon as the others have caught up.
    world.round_in(1..u16::MAX, 0);
    world.round_in(0..1, world.now);
    assert!(!world.folder().join("shards/00000/0000000001").exists());
}

/// Bug 2666.
#[test]
fn a_file_that_expires_while_a_backup_is_verified_is_not_missed() {
    let mut world = World::new(9, None);
    world.write(40);
    world.complete();
    let point = quorate_backup::Point::choose(&world.backup, None, None).unwrap();
    while world.folder().join("shards/00000/0000000001").exists() {
        world.write(20);
        let now = world.complete();
        world.round(now);
    }
    point.verify(&world.backup, 2, &drop).unwrap();
    let oldest = files(&world.folder().join("shards/00000")).into_iter().min().unwrap();
    fs::remove_file(oldest).unwrap();
    assert!(point.verify(&world.backup, 2, &drop).is_err_and(|it| it.to_string().contains("is missing")));
}

#[test]
fn entries_that_no_replica_has_leave_a_gap_that_is_never_read_through() {
    let mut world = World::new(1, None);
    world.write(30);
    let before = world.complete();
    world.write(60);
    world.move_to_a_replica_without_the_log();
    let after = world.complete();
    assert!(world.read(Some(before)).unwrap() == world.model_at(before));
    assert!(world.read(Some(after)).unwrap() == world.model_at(after));
    assert!(world.read(Some(before + 20)).unwrap_err().to_string().contains("lacks the history of group"));
}

#[test]
fn a_rival_loses_even_if_the_file_that_it_wants_has_expired() {
    let mut world = World::new(2, None);
    world.write(30);
    world.complete();
    let [mut soon, mut late] = [(); 2].map(|()| Chain::load(world.backup.clone(), Shard(0), 0).unwrap());
    world.write(30);
    world.complete();
    assert!(matches!(world.round_of(&mut soon, Shard(0), 0), Err(Error::Rival(_))));
    for _ in 0..3 {
        world.write(30);
        let now = world.complete();
        world.round(now);
    }
    assert!(!late.has_been_continued().unwrap());
    assert!(matches!(world.round_of(&mut late, Shard(0), 0), Err(Error::Damaged { .. })));
    world.verify().unwrap();
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let within = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    within.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

#[test]
fn any_file_that_is_missing_damaged_or_foreign_is_named() {
    for key in [None, Some(KEY)] {
        let [world, other] = [(); 2].map(|()| {
            let mut world = World::new(3, key);
            for _ in 0..3 {
                world.write(20);
                world.complete();
            }
            world
        });
        let mut rng = fastrand::Rng::with_seed(0);
        for path in files(world.folder()) {
            let (sound, name) = (fs::read(&path).unwrap(), path.strip_prefix(world.folder()).unwrap());
            assert!(key.is_none() || !sound.windows(7).any(|it| it == b"Message"));
            let flip =
                |place: usize| Some([&sound[..place], &[sound[place] ^ 4], &sound[place + 1..]].concat());
            let mut spoiled =
                Vec::from_iter((0..21).chain((0..8).map(|_| rng.usize(..sound.len()))).map(flip));
            spoiled.extend(
                [Vec::new(), sound[..sound.len() - 1].into(), [&sound[..], b"\n"].concat()].map(Some),
            );
            spoiled.push(None);
            // With another backup's label, it is all the other files that are foreign.
            spoiled.extend((name != "label").then(|| fs::read(other.folder().join(name)).ok()));
            for bytes in spoiled {
                bytes.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
                for error in [world.verify().unwrap_err(), world.read(None).unwrap_err()] {
                    assert!(error.to_string().contains(path.to_str().unwrap()), "{name:?}: {error}");
                }
            }
            fs::write(&path, sound).unwrap();
        }
    }
}

#[test]
fn a_writer_that_finds_a_file_lost_copies_the_shard_afresh() {
    for lost in ["0000000001", "0000000003"] {
        let mut world = World::new(4, None);
        for _ in 0..3 {
            world.write(20);
            world.complete();
        }
        fs::remove_file(world.folder().join("shards/00001").join(lost)).unwrap();
        world.forget_chains();
        world.write(20);
        let now = world.complete();
        assert!(world.read(None).unwrap() == world.model_at(now));
    }
}

#[test]
fn a_writer_whose_folder_is_no_longer_mounted_begins_no_copy_beneath_it() {
    let mut world = World::new(4, None);
    world.write(20);
    world.complete();
    fs::remove_dir_all(world.folder()).unwrap();
    let error = Chain::load(world.backup.clone(), Shard(0), 1).err().unwrap();
    assert!(error.to_string().contains("label is missing"));
}

/// Bug 9251. The new copy fits into one file.
#[test]
fn a_new_copy_that_falls_due_beneath_a_lost_mount_is_an_error() {
    let mut world = World::new(4, None);
    let shard = world.write_large(1).shard(2);
    world.complete();
    world.write_large(2);
    world.complete();
    let mut chain = Chain::load(world.backup.clone(), shard, 0).unwrap();
    world.pass_time();
    chain.tidy(world.now, world.now..world.now).unwrap();
    assert!(chain.sweep().is_some());
    fs::remove_dir_all(world.folder()).unwrap();
    assert!(world.round_of(&mut chain, shard, 0).is_err());
    assert!(!world.folder().exists());
}

#[test]
fn only_the_same_key_opens_a_backup_however_its_file_was_saved() {
    let world = World::new(5, Some(KEY));
    let open = |key: Option<&[u8]>| Backup::open(&Location::new(&world.location.url, key)?).map(drop);
    open(Some("\u{feff}0123456789abcdef 0123456789abcdef\r\n\r\n".as_bytes())).unwrap();
    assert!(open(None).unwrap_err().to_string().contains("Give its key"));
    assert!(open(Some(&[7; 32])).unwrap_err().to_string().contains("another key"));
    assert!(open(Some(b"secret")).unwrap_err().to_string().contains("at least 16 bytes"));
    for url in [
        "/tmp/x",
        "file://tmp/x",
        "file:///",
        "s3:///x",
        "s3://id:secret@bucket",
        "https://example.com/x",
        "",
    ] {
        assert!(Location::new(url, None).is_err(), "{url}");
    }
}

/// Each folder was written once, by `MAKE_FIXTURE=NAME`, and is never made again.
#[test]
fn released_backups_are_read_as_they_were_written() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures").canonicalize().unwrap();
    let names = (12..=14).flat_map(|it| [format!("{it}/backup"), format!("{it}/encrypted-backup")]);
    for name in names {
        let first_key = name.contains("encrypted").then_some(KEY);
        let key = if name == "14/encrypted-backup" { Some(&[14; 32][..]) } else { first_key };
        let (folder, hashes) = (fixtures.join(&name), fixtures.join(format!("{name}.txt")));
        let describe =
            |time: u64, groups| format!("{time} {}\n", blake3::hash(&postcard::to_stdvec(&groups).unwrap()));
        if std::env::var("MAKE_FIXTURE").is_ok_and(|it| it == name) {
            let mut world = World::new(6, first_key);
            world.closes = true;
            world.write(15);
            let first = world.complete();
            world.write(15);
            world.round(first + 1);
            if let Some(key) = key {
                world.add_key(key);
            }
            world.write(15);
            let times = (first..=world.complete()).step_by(7);
            fs::write(&hashes, String::from_iter(times.map(|time| describe(time, world.model_at(time)))))
                .unwrap();
            assert!(
                std::process::Command::new("cp")
                    .arg("-r")
                    .args([world.folder(), &folder])
                    .status()
                    .unwrap()
                    .success()
            );
        }
        let backup =
            Backup::open(&Location::new(&format!("file://{}", folder.display()), key).unwrap()).unwrap();
        let expected = fs::read_to_string(hashes).unwrap();
        let times = expected.lines().map(|line| line.split(' ').next().unwrap().parse().unwrap());
        assert_eq!(
            String::from_iter(times.map(|time| describe(time, read_all(&backup, Some(time)).unwrap()))),
            expected
        );
        assert!(Point::choose(&backup, None, None).unwrap().verify(&backup, 1, &drop).unwrap().files > 3);
    }
}
