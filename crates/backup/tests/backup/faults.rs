//! Files that are missed, clocks that are wrong, and writes that are given up.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use quorate_backup::{Chain, Point, Saving, Tally, TallyFile};
use quorate_protocol::{Batch, Choice, Disk, Entry, GroupId, Record, Shard, Slot};
use quorate_storage::Reach;

use crate::world::World;

const HOUR: u64 = 3_600_000_000;

impl World {
    fn file(&self, shard: usize, number: u64) -> PathBuf {
        self.folder().join(format!("shards/{shard:05}/{number:010}"))
    }

    fn newest_file(&self, shard: usize) -> PathBuf {
        self.file(shard, self.backup.tally().unwrap().ends[shard])
    }

    /// A new writer makes a round while it cannot see this file.
    fn round_without(&mut self, file: &PathBuf) {
        let aside = self.folder().join("aside");
        fs::rename(file, &aside).unwrap();
        self.forget_chains();
        self.round(0);
        fs::rename(aside, file).unwrap();
    }

    /// Returns the time.
    fn write_and_save(&mut self) -> u64 {
        self.write(30);
        self.complete()
    }

    #[track_caller]
    fn assert_restores(&self, time: u64) {
        assert!(self.read(Some(time)).unwrap() == self.model_at(time), "time {time}");
    }

    #[track_caller]
    fn assert_refuses(&self, time: u64, words: &str) {
        let said = self.read(Some(time)).map(drop).unwrap_err().to_string();
        assert!(said.contains(words), "{said}");
    }
}

/// Bug 3614.
#[test]
fn the_end_stays_restorable_while_a_shard_is_copied_afresh() {
    for shard in 0..2 {
        let mut world = World::new(1, None);
        world.write_and_save();
        let before = world.write_and_save();
        world.write(30);
        world.round_without(&world.file(shard, 2));
        for _ in 0..5 {
            world.assert_restores(world.backup.tally().unwrap().time);
            world.write(30);
            world.round(0);
        }
        assert_eq!(world.backup.tally().unwrap().time, world.now);
        world.assert_restores(before);
        world.assert_refuses(before + 1, "lacks the history");
    }
}

/// Bug 3603.
#[test]
fn the_history_outlasts_a_newest_file_that_is_missed_once() {
    for shard in 0..2 {
        let mut world = World::new(2, None);
        let times = [(); 3].map(|()| world.write_and_save());
        let newest = world.newest_file(shard);
        world.round_without(&newest);
        let last = world.write_and_save();
        times.into_iter().chain([last]).for_each(|time| world.assert_restores(time));
        world.verify().unwrap();

        fs::remove_file(&newest).unwrap();
        assert!(world.verify().unwrap_err().to_string().contains(newest.to_str().unwrap()));
        world.assert_refuses(times[2], "is missing");
        world.assert_restores(last);
    }
}

/// Bug 3603.
#[test]
fn the_history_is_found_again_after_a_writer_has_seen_no_file_of_a_shard() {
    let mut world = World::new(2, None);
    let times = [(); 3].map(|()| world.write_and_save());
    let files = crate::files(&world.folder().join("shards/00001"));
    let contents = Vec::from_iter(files.iter().map(|file| fs::read(file).unwrap()));
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
    world.forget_chains();
    let last = world.write_and_save();
    files.iter().zip(contents).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    times.into_iter().chain([last]).for_each(|time| world.assert_restores(time));
    world.assert_refuses(times[2] + 1, "lacks the history");
}

/// Bug 3606.
#[test]
fn a_time_before_a_salvage_never_gives_the_salvaged_state() {
    let mut world = World::new(3, None);
    let kept = world.write_and_save();
    world.write_and_save();
    // This round writes no increment, so only the tally has its time.
    world.pass_time();
    let promised = world.complete();
    let whole = world.model_at(promised);
    world.pass_time();
    world.go_back_to(kept);
    let after = world.complete();
    assert!(world.read(Some(promised)).unwrap() == whole);
    world.assert_refuses(promised + 1, "lacks the history");
    world.assert_restores(after);
    assert!(world.read(None).unwrap() == world.model_at(kept));
}

/// Bug 3601.
#[test]
fn writes_are_found_behind_an_increment_that_a_fast_clock_has_timed() {
    let mut world = World::new(4, None);
    world.write_and_save();
    world.ahead = HOUR;
    world.write_and_save();
    world.ahead = 0;
    for time in [(); 3].map(|()| world.write_and_save()) {
        world.assert_restores(time);
    }
}

#[test]
fn damage_to_a_much_later_file_does_not_stop_a_restore() {
    let mut world = World::new(4, None);
    let early = world.write_and_save();
    world.now += HOUR;
    let late = world.write_and_save();
    world.write_and_save();
    let file = world.newest_file(1);
    world.write_and_save();
    let mut bytes = fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    for spoiled in [bytes, Vec::new()] {
        fs::write(&file, spoiled).unwrap();
        world.assert_restores(early);
        world.assert_refuses(late, file.to_str().unwrap());
    }
}

/// Bug 3604.
#[test]
fn the_first_write_of_a_group_with_older_slots_leaves_no_gap() {
    for is_running in [false, true] {
        let mut world = World::new(5, None);
        if is_running {
            world.complete();
        }
        world.cancel_in_every_group();
        world.move_to_a_replica_without_the_log();
        let first = world.complete();
        (first..=world.write_and_save()).step_by(5).for_each(|time| world.assert_restores(time));
        world.verify().unwrap();
    }
}

/// Bug 2300.
#[test]
fn a_gap_begins_no_earlier_than_the_backups_end() {
    let mut world = World::new(3, None);
    world.write_and_save();
    world.pass_time();
    let end = world.complete();
    world.write(30);
    world.move_to_a_replica_without_the_log();
    world.forget_chains();
    world.complete();
    world.assert_restores(end);
}

/// Bug 3610.
#[test]
fn an_awaited_tally_that_arrives_late_takes_nothing_back() {
    let world = World::new(6, None);
    for time in [10, 30, 20, 15] {
        let tally = Tally { time, written: time, ends: vec![time; 2], ..Tally::default() };
        let before = fs::read(world.folder().join("awaited")).unwrap();
        world.backup.put_tally(TallyFile::Awaited, &tally).unwrap();
        fs::write(world.folder().join("awaited"), before).unwrap();
    }
    let tally = world.backup.tally().unwrap();
    assert_eq!((tally.time, tally.ends), (30, vec![30; 2]));
    assert_eq!(crate::files(&world.folder().join("waits")).len(), 1);
}

/// Writers change, wake up late and lack the log, while files are hidden or lost.
#[test]
fn whatever_befalls_the_files_a_time_is_restored_exactly_or_refused() {
    let mut outcomes = [0; 3];
    for seed in 0..20 {
        let mut world = World::new(seed, None);
        world.closes = seed >= 12;
        let (first, mut gaps, mut has_lost) = (world.write_and_save(), Vec::new(), false);
        for _ in 0..16 {
            let (shard, before) = (world.rng.usize(..2), world.backup.tally().unwrap());
            let number = before.ends[shard].saturating_sub(world.rng.u64(..4)).max(1);
            let (file, shard) = (world.file(shard, number), Shard(shard as u16));
            let mut sleeper = Chain::load(world.backup.clone(), shard, 0).unwrap();
            world.write(5);
            match world.rng.u8(..10) {
                0 | 1 if file.exists() => world.round_without(&file),
                2 if seed % 2 == 0 => {
                    has_lost |= fs::remove_file(file).is_ok();
                    world.forget_chains();
                }
                3 => world.move_to_a_replica_without_the_log(),
                4 => {
                    world.round(0);
                    _ = world.round_of(&mut sleeper, shard, 0);
                    world.forget_chains();
                }
                _ => {}
            }
            world.round(0);
            let gap_end = |shard| Chain::load(world.backup.clone(), Shard(shard), 0).unwrap().gap_end();
            gaps.push(before.time + 1..gap_end(0).max(gap_end(1)));
            if !has_lost {
                world.assert_restores(world.backup.tally().unwrap().time);
            }
        }
        assert_eq!(world.verify().is_err(), has_lost, "seed {seed}");
        for time in (first..=world.backup.tally().unwrap().time).step_by(7) {
            let outcome = match world.read(Some(time)).map_err(|it| it.to_string()) {
                Ok(groups) if groups == world.model_at(time) => 0,
                Err(why) if why.contains("lacks the history") && gaps.iter().any(|it| it.contains(&time)) => {
                    1
                }
                Err(why) if why.contains("is missing") && has_lost => 2,
                wrong => panic!("seed {seed}, time {time}: {:?}", wrong.map(|_| "another state")),
            };
            outcomes[outcome] += 1;
        }
        let last = world.write_and_save();
        world.assert_restores(last);
    }
    assert!(outcomes.iter().all(|&count| count > 0), "{outcomes:?}");
}

/// Bug 4214. The store forbids deleting, and so keeps the older file.
#[test]
fn only_the_last_awaited_tally_is_read() {
    let world = World::new(6, None);
    for time in 1..4 {
        world
            .backup
            .put_tally(TallyFile::Awaited, &Tally { time, ends: vec![0; 2], ..Tally::default() })
            .unwrap();
    }
    fs::write(world.folder().join("waits/1"), "unreadable").unwrap();
    assert_eq!(world.backup.tally().unwrap().time, 3);
}

fn after_a_fast_clock() -> World {
    let mut world = World::new(4, None);
    world.complete();
    world.ahead = HOUR;
    world.complete();
    world.ahead = 0;
    world
}

/// Bug 4211.
#[test]
fn a_time_from_a_wrong_date_excuses_no_missing_file() {
    let mut world = after_a_fast_clock();
    let [_, (_, file), (time, _)] = [(); 3].map(|()| (world.write_and_save(), world.newest_file(1)));
    fs::remove_file(file).unwrap();
    world.assert_refuses(time, "is missing");
}

/// Bug 4211.
#[test]
fn a_wrong_date_excuses_no_missing_file_once_that_date_has_come() {
    let mut world = World::new(4, None);
    world.closes = true;
    world.complete();
    world.ahead = HOUR;
    world.write_and_save();
    world.ahead = 0;
    let [_, (_, file), (time, _)] = [(); 3].map(|()| (world.write_and_save(), world.newest_file(1)));
    world.now += 2 * HOUR;
    world.write_and_save();
    fs::remove_file(file).unwrap();
    world.assert_refuses(time, "is missing");
}

/// Bug 3612.
#[test]
fn a_wrong_date_lets_no_history_expire() {
    let mut world = World::new(4, None);
    let first = world.write_and_save();
    for days in [10, 20, 30] {
        world.ahead = days * 24 * HOUR;
        world.write_and_save();
        world.round(world.now + world.ahead - 7 * 24 * HOUR);
    }
    world.assert_restores(first);
}

/// Bug 4215. The first shard has the cluster's own groups.
#[test]
fn no_file_after_the_one_that_has_closed_a_time_stops_its_restore() {
    let mut world = World::new(4, None);
    world.closes = true;
    world.write_and_save();
    let (early, needed) = (world.write_and_save(), world.backup.tally().unwrap().ends);
    let [_, late] = [(); 2].map(|()| world.write_and_save());
    for (shard, end) in world.backup.tally().unwrap().ends.into_iter().enumerate() {
        for file in (needed[shard] + 1..=end).map(|number| world.file(shard, number)) {
            let sound = fs::read(&file).unwrap();
            let (last, rest) = sound.split_last().unwrap();
            for spoiled in [rest.to_vec(), [rest, &[last ^ 1]].concat()] {
                fs::write(&file, spoiled).unwrap();
                world.assert_restores(early);
                world.assert_refuses(late, file.to_str().unwrap());
                world.verify().unwrap_err();
            }
            fs::write(&file, sound).unwrap();
        }
    }
}

/// Bug 4213. These tallies list no gaps, like those of version 12.
#[test]
fn the_increments_show_every_time_that_is_refused() {
    let mut world = World::new(4, None);
    let first = world.write_and_save();
    world.write(30);
    world.move_to_a_replica_without_the_log();
    let [_, sound] = [(); 2].map(|()| world.write_and_save());
    world.write_and_save();
    world.write(30);
    world.round_without(&world.file(1, 2));
    let last = world.write_and_save();
    let gaps = Point::choose(&world.backup, None, None).unwrap().gaps(&world.backup).unwrap();
    let is_listed = |time| gaps.iter().any(|&(begin, end)| begin < time && time < end);
    assert!(is_listed(first + 9) && is_listed(last - 9) && !is_listed(sound));
    (first..=last).step_by(5).filter(|&time| !is_listed(time)).for_each(|time| world.assert_restores(time));
}

/// Bug 4217.
#[test]
fn no_time_is_claimed_that_lacks_a_write_from_a_wrong_date() {
    let mut world = World::new(4, None);
    let before = world.complete();
    world.now += HOUR;
    world.write_across(1, |_| {});
    world.now -= HOUR;
    world.complete();
    assert_eq!(world.backup.tally().unwrap().end(), before);
}

/// Bug 3502. With few writes at first, some groups are new to the backup.
#[test]
fn entries_from_other_logs_are_saved_only_if_they_lead_to_the_confirmed_state() {
    for earlier in [3, 30] {
        let (mut world, mut logged) = (World::new(7, None), BTreeMap::new());
        world.write(earlier);
        let first = world.complete();
        world.write(60);
        for group in [0, 1].into_iter().flat_map(|shard| world.groups(Shard(shard))) {
            let entries = world.store.logged(group, Slot(u64::MAX)).unwrap();
            logged.extend(entries.map(|(slot, entry)| ((group, slot), entry)));
        }
        world.move_to_a_replica_without_the_log();
        for shard in [0, 1].map(Shard) {
            let mut chain = Chain::load(world.backup.clone(), shard, 0).unwrap();
            let mut draft = chain.draft(0, world.now).unwrap();
            let views = world.groups(shard).into_iter().map(|it| world.store.view(it, Reach::Disk).unwrap());
            let views =
                Vec::from_iter(views.filter(|it| !draft.save(&world.store, it, Saving::ENTRIES).unwrap()));
            let [wrong, absent] = [0, 1].map(|n: usize| (views[n].group(), views[n].head().applied));
            let flawed = |group, slot| match (group, slot) {
                place if place == wrong => Some(Entry::default()),
                place => logged.get(&place).filter(|_| place != absent).cloned(),
            };
            let left = draft.save_found(&world.store, views, flawed).unwrap();
            assert_eq!(Vec::from_iter(left.iter().map(|it| it.group())), [wrong.0, absent.0]);
            assert!(
                draft
                    .save_found(&world.store, left, |group, slot| logged.get(&(group, slot)).cloned())
                    .unwrap()
                    .is_empty()
            );
            draft.finish(true, 0).unwrap();
        }
        world.forget_chains();
        (first..=world.write_and_save()).step_by(7).for_each(|time| world.assert_restores(time));
        world.verify().unwrap();
    }
}

/// A backup that lacks the last entry of a group of so many blocks, a replica without its log, and that group with its entries.
fn lacking_an_entry(blocks: i64) -> (World, GroupId, BTreeMap<Slot, Entry>) {
    let mut world = World::new(7, None);
    world.write(30);
    world.complete();
    (1..=blocks).for_each(|message| _ = world.write_large(message));
    world.complete();
    let group = world.write_large(1);
    let logged = BTreeMap::from_iter(world.store.logged(group, Slot(u64::MAX)).unwrap());
    world.move_to_a_replica_without_the_log();
    (world, group, logged)
}

fn is_saved_from(world: &World, group: GroupId, logged: &BTreeMap<Slot, Entry>) -> bool {
    let mut chain = Chain::load(world.backup.clone(), group.shard(2), 0).unwrap();
    let (mut draft, view) =
        (chain.draft(0, world.now).unwrap(), world.store.view(group, Reach::Disk).unwrap());
    assert!(!draft.save(&world.store, &view, Saving::ENTRIES).unwrap());
    let left = draft.save_found(&world.store, vec![view], |_, slot| logged.get(&slot).cloned()).unwrap();
    draft.finish(false, 0).unwrap();
    left.is_empty()
}

/// Bug 5344.
#[test]
fn entries_from_other_logs_are_saved_for_a_large_group_too() {
    for blocks in [2, 280] {
        let (mut world, group, logged) = lacking_an_entry(blocks);
        let gaps =
            |world: &World| Point::choose(&world.backup, None, None).unwrap().gaps(&world.backup).unwrap();
        let before = gaps(&world);
        assert!(is_saved_from(&world, group, &logged));
        world.forget_chains();
        world.complete();
        assert_eq!(gaps(&world), before);
        world.verify().unwrap();
    }
}

/// A group that is given up keeps the hash of its log, and loses its rows.
#[test]
fn entries_from_other_logs_are_not_saved_for_a_state_that_an_operator_has_chosen() {
    let (world, group, logged) = lacking_an_entry(2);
    let (mut state, now) = (
        world.store.load(group).unwrap().acceptor,
        world.store.view(group, Reach::Disk).unwrap().milestone(),
    );
    state.choice = Choice::of(now.head.applied, now.digest);
    let records = vec![Record::AcceptorState(group, state)];
    world.store.append(Default::default(), Batch { records, stamp: Default::default() });
    assert!(!is_saved_from(&world, group, &logged));
}
