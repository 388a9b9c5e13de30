//! What has been deleted leaves the files, whatever befalls the writers.

use std::fs;
use std::path::PathBuf;

use quorate_backup::{Chain, Garbage, Saving};
use quorate_protocol::Shard;
use quorate_storage::Reach;

use crate::world::World;

const RETENTION: u64 = 100;

impl World {
    /// Gives the first user a message of random bytes, which compression leaves as they are. Returns some of those, and the shard.
    fn write_secret(&mut self) -> (Vec<u8>, Shard) {
        let body = Vec::from_iter(std::iter::repeat_with(|| self.rng.u8(..)).take(4096));
        (body[2000..2032].into(), self.deliver(1, 1, body.into()).shard(2))
    }

    fn overwrite_secret(&mut self) {
        self.deliver(1, 1, Default::default());
    }

    fn holders(&self, secret: &[u8]) -> Vec<PathBuf> {
        let has_it = |file: &PathBuf| fs::read(file).unwrap().windows(secret.len()).any(|it| it == secret);
        crate::files(self.folder()).into_iter().filter(has_it).collect()
    }

    /// Makes rounds for a little over so many retention periods, in which nothing is written.
    fn idle_for(&mut self, periods: u64) {
        let end = self.now + periods * RETENTION + 60;
        while self.now < end {
            self.pass_time();
            self.round(self.now - RETENTION);
        }
    }

    fn garbage(&self, shard: Shard) -> Option<Garbage> {
        let mut chain = Chain::load(self.backup.clone(), shard, 0).unwrap();
        self.round_of(&mut chain, shard, self.now - RETENTION).unwrap();
        chain.garbage()
    }

    /// The backup is sound and clean, and an idle shard is not copied again.
    #[track_caller]
    fn assert_is_rid_of(&mut self, secret: &[u8]) {
        assert_eq!(self.holders(secret), [""; 0].map(PathBuf::from));
        let ends = self.backup.tally().unwrap().ends;
        self.forget_chains();
        self.idle_for(3);
        assert_eq!(self.backup.tally().unwrap().ends, ends);
        assert_eq!([0, 1].map(|shard| self.garbage(Shard(shard))), [None, None]);
        self.verify().unwrap();
    }
}

/// Bug 9250.
#[test]
fn what_is_overwritten_while_a_copy_is_taken_expires_in_a_quiet_shard() {
    for has_new_writers in [false, true] {
        let mut world = World::new(1, None);
        world.overwrite_secret();
        world.complete();
        world.idle_for(1);
        world.overwrite_secret();
        world.round(world.now - RETENTION);
        let (secret, shard) = world.write_secret();
        world.overwrite_secret();
        world.round(world.now - RETENTION);
        assert!(!world.holders(&secret).is_empty());
        let overwritten = world.now;
        world.idle_for(1);
        if has_new_writers {
            world.forget_chains();
            assert_eq!(world.garbage(shard), Some(Garbage { since: overwritten, obstacle: None }));
        }
        world.idle_for(1);
        world.assert_is_rid_of(&secret);
    }
}

/// Bug 9253.
#[test]
fn a_file_that_has_outlasted_its_base_is_deleted_later() {
    for has_new_writers in [false, true] {
        let mut world = World::new(2, None);
        let (secret, _) = world.write_secret();
        world.complete();
        let file = world.holders(&secret).remove(0);
        let bytes = fs::read(&file).unwrap();
        world.overwrite_secret();
        world.idle_for(2);
        assert!(!file.exists());
        fs::write(file, bytes).unwrap();
        if has_new_writers {
            world.forget_chains();
        }
        world.idle_for(0);
        world.assert_is_rid_of(&secret);
    }
}

/// Bug 9257.
#[test]
fn what_a_crash_has_left_of_a_file_is_deleted_and_a_rivals_next_file_is_spared() {
    let mut world = World::new(3, None);
    let (secret, shard) = world.write_secret();
    world.overwrite_secret();
    world.complete();
    let [left, rivals] = [1, 2].map(|it| world.folder().join(format!("shards/{:05}/{it:010}#1", shard.0)));
    fs::write(left, &secret).unwrap();
    fs::write(&rivals, "under way").unwrap();
    world.idle_for(0);
    world.assert_is_rid_of(&secret);
    assert!(rivals.exists());
}

/// Bug 9356. A folder under a file's name cannot be deleted as one.
#[test]
fn a_delete_that_keeps_failing_is_reported_and_stops_no_round() {
    let mut world = World::new(4, None);
    let (secret, shard) = world.write_secret();
    world.complete();
    let obstacle = world.folder().join(format!("shards/{:05}/{:010}#1", shard.0, 1));
    fs::create_dir(&obstacle).unwrap();
    world.overwrite_secret();
    let overwritten = world.now;
    world.idle_for(4);
    assert_eq!(world.backup.tally().unwrap().end(), world.now);
    let Garbage { since, obstacle: why } = world.garbage(shard).unwrap();
    assert!(since <= overwritten + 10 && why.is_some(), "{since}");
    fs::remove_dir(obstacle).unwrap();
    world.idle_for(0);
    world.assert_is_rid_of(&secret);
}

/// The last index still lists the change that has outdated the first base. A link that leads to itself makes a listing fail.
#[test]
fn a_listing_that_fails_in_a_clean_shard_is_not_taken_for_old_garbage() {
    let mut world = World::new(5, None);
    let (secret, shard) = world.write_secret();
    world.complete();
    world.overwrite_secret();
    world.idle_for(9);
    let mut chain = Chain::load(world.backup.clone(), shard, 0).unwrap();
    let obstacle = world.folder().join(format!("shards/{:05}/loop", shard.0));
    std::os::unix::fs::symlink(".", &obstacle).unwrap();
    assert!(world.round_of(&mut chain, shard, world.now - RETENTION).is_err());
    assert_eq!(chain.garbage(), None);
    fs::remove_file(obstacle).unwrap();
    world.assert_is_rid_of(&secret);
}

/// Bug 10852. The mailbox takes more than one file.
#[test]
fn what_an_interrupted_first_copy_has_saved_expires_in_a_quiet_shard() {
    let mut world = World::new(6, None);
    let (secret, shard) = world.write_secret();
    let group = (2..=260).map(|message| world.write_large(message)).last().unwrap();
    let mut chain = Chain::load(world.backup.clone(), shard, 0).unwrap();
    let (mut draft, view) =
        (chain.draft(0, world.now).unwrap(), world.store.view(group, Reach::Disk).unwrap());
    draft.save(&world.store, &view, Saving { may_leave_gap: false, is_swept: true }).unwrap();
    drop(draft);
    assert!(!world.holders(&secret).is_empty());
    (1..=260).for_each(|message| _ = world.deliver(1, message, Default::default()));
    world.complete();
    world.idle_for(2);
    world.assert_is_rid_of(&secret);
}
