//! A bad block among the rows costs only some groups, never gives a wrong answer, and does not stay.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_protocol::{Advance, Disk, Effort, Entry, GroupId, Partition, Slot};
use quorate_storage::{Error, Reach};

use crate::fixture::{
    CRAMPED, Fixture, deletion, delivery, eventually, files, group, has_message, head, tables_of, vote_for,
};

pub const USERS: i64 = 60;
/// Such messages have keys of their own in the tables. Larger ones go to blob files.
pub const SMALL: usize = 600;
pub const LARGE: usize = 3000;
/// The end of a table, without which RocksDB cannot open it, is shorter than this.
const TABLE_TAIL: u64 = 1600;
pub const OFTEN: Duration = Duration::from_millis(300);

/// A store whose files are damaged, and a peer that has executed the same entries.
pub struct Pair {
    pub own: Fixture,
    pub peer: Fixture,
}

impl Pair {
    pub fn new() -> Pair {
        Pair { own: Fixture::new(), peer: Fixture::new() }
    }

    /// Every user has that many messages of that size, all in one table or blob file.
    pub fn with_messages(count: i64, size: usize) -> Pair {
        let pair = Pair::new();
        for (user, message) in (1..=USERS).flat_map(|user| (1..=count).map(move |message| (user, message))) {
            pair.apply(user, delivery(user, message, size));
        }
        pair.own.store.checkpoint().unwrap();
        pair
    }

    pub fn apply(&self, user: i64, entry: Entry) {
        self.own.apply(user, entry.clone());
        self.peer.apply(user, entry);
    }

    pub fn restart(self) -> Pair {
        Pair { own: self.own.reopen(), ..self }
    }

    /// Changes the files while the store is closed.
    pub fn restart_after(self, change: impl FnOnce(&Path)) -> Pair {
        let dir = self.own.close();
        change(dir.path());
        Pair { own: Fixture::open(dir), ..self }
    }

    pub fn damaged(&self) -> Vec<GroupId> {
        self.own.store.damaged_groups(Partition(0))
    }

    fn repair(&self, group: GroupId) {
        let mut from = None;
        loop {
            let page = self.peer.store.export(group, from.as_ref()).unwrap().unwrap();
            self.own.store.install(group, &page).unwrap();
            from = page.next;
            if from.is_none() {
                return;
            }
        }
    }

    /// Checks that every group has the peer's head, and is either refused or the same. Returns those that are refused.
    pub fn refused(&self) -> Vec<i64> {
        let is_refused = |&user: &i64| {
            assert_eq!(self.own.store.load(group(user)).unwrap().head, self.peer.view(user).head());
            match self.own.store.view(group(user), Reach::Sweep).and_then(|view| view.checksum()) {
                Ok(checksum) => assert_eq!(checksum, self.peer.checksum(user), "user {user}"),
                Err(Error::GroupDamaged(_)) => return true,
                Err(other) => panic!("user {user}: {other}"),
            }
            false
        };
        (1..=USERS).filter(is_refused).collect()
    }

    /// Plays the protocol's part until `is_over`, and nothing is refused any more.
    pub fn repair_until(&self, is_over: impl Fn() -> bool) {
        eventually("all groups are repaired", || {
            let is_over = is_over();
            self.damaged().into_iter().for_each(|group| self.repair(group));
            is_over && self.refused().is_empty() && self.damaged().is_empty()
        });
    }
}

pub fn flip(file: &Path, at: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(file).unwrap(), [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 0x10], at).unwrap();
}

pub fn length(file: &Path) -> u64 {
    fs::metadata(file).unwrap().len()
}

fn flip_in_the_middle(file: Option<PathBuf>) -> PathBuf {
    file.inspect(|file| flip(file, length(file) / 2)).unwrap()
}

#[test]
fn the_scrubber_finds_a_bad_blob_that_nobody_reads_and_it_costs_one_group() {
    let pair = Pair::with_messages(1, LARGE);
    flip_in_the_middle(files(pair.own.path(), "blob").pop());
    pair.own.store.scrub_every(OFTEN);
    eventually("the scrubber has found it", || !pair.damaged().is_empty());
    assert_eq!(pair.refused().len(), 1);
    pair.repair_until(|| true);
    assert_eq!(pair.own.store.damage().bad_files, 1);
}

#[test]
fn the_scrubber_finds_nothing_in_a_sound_store_that_is_being_compacted() {
    let pair = Pair::with_messages(1, LARGE);
    pair.own.store.scrub_every(OFTEN);
    for round in 0..20 {
        (1..=USERS).for_each(|user| pair.apply(user, delivery(user, 1 + round % 3, LARGE)));
        pair.own.store.checkpoint().unwrap();
    }
    let (before, size) = (pair.own.store.damage().scrubbed_bytes, pair.own.store.sizes().tables);
    eventually("all has been read", || pair.own.store.damage().scrubbed_bytes > before + size);
    assert_eq!(pair.own.store.damage().bad_files, 0);
}

#[test]
fn a_restart_makes_up_for_the_scrubbing_that_it_missed() {
    let pair = Pair::with_messages(1, LARGE);
    pair.own.store.scrub_every(Duration::from_secs(1));
    eventually("the scrubber has begun", || pair.own.store.damage().scrubbed_bytes > 0);
    let mut pair = pair.restart_after(|dir| drop(flip_in_the_middle(files(dir, "blob").pop())));
    // No run lasts for a period, and a scrubber that began anew each time would read only what is due at once.
    eventually("the scrubber has found it", || {
        pair.own.store.scrub_every(Duration::from_secs(1));
        std::thread::sleep(Duration::from_millis(300));
        let has_found = !pair.damaged().is_empty();
        pair.own = std::mem::replace(&mut pair.own, Fixture::new()).reopen();
        has_found
    });
}

#[test]
fn a_damaged_group_gives_out_nothing_but_keeps_its_votes_and_follows_its_log() {
    let pair =
        Pair::with_messages(1, LARGE).restart_after(|dir| drop(flip_in_the_middle(files(dir, "blob").pop())));
    let [user] = pair.refused()[..] else { panic!("one group has the bad blob") };
    // This entry needs the bad row, so the apply would find the damage by itself.
    let (entry, undecided) = (delivery(user, 1, 10), delivery(user, 2, 10));
    pair.own.write(1, vote_for(user, 3, &undecided));
    let advance = Advance {
        group: group(user),
        entries: vec![entry.clone()],
        head: head(2),
        confirmed: head(1).applied,
        forecasts: Vec::new(),
        attested: None,
    };
    let advanced = pair.own.store.advance(&advance, Effort::Quick).unwrap();
    assert!(advanced.is_damaged && advanced.outcomes == [None]);
    pair.peer.apply(user, entry.clone());

    let pair = pair.restart();
    let (store, id) = (&pair.own.store, group(user));
    assert_eq!(pair.damaged(), [id]);
    let stored = store.load(id).unwrap();
    assert_eq!((stored.head, &stored.votes[0].entry), (head(2), &undecided));
    assert_eq!(store.entry(id, Slot(2)).unwrap(), Some(entry));
    assert_eq!(store.export(id, None).unwrap(), None);
    assert_eq!((store.history(id).unwrap().digests, store.digest(id, Slot(2)).unwrap()), (vec![], None));
    store.keep_aside(id).unwrap();
    assert!(matches!(store.view(id, Reach::Disk), Err(Error::GroupDamaged(_))));

    pair.repair(id);
    assert_eq!(pair.restart().refused(), [0; 0]);
}

/// A sound copy that is behind can catch up only from these entries, or from votes that it checks against these digests.
#[test]
fn a_bad_record_hides_neither_the_entries_of_its_group_nor_the_digest_of_its_log() {
    let pair = Pair::with_messages(2, 10);
    let pair = pair.restart_after(|dir| drop(flip_in_the_middle(tables_of(dir, "records").pop())));
    let refused = pair.refused();
    assert!(!refused.is_empty());
    for id in refused.into_iter().map(group) {
        let (own, peer) = (&pair.own.store, &pair.peer.store);
        let entries = [1, 2].map(|slot| peer.entry(id, Slot(slot)).unwrap().unwrap());
        assert_eq!([1, 2].map(|slot| own.entry(id, Slot(slot)).unwrap()), entries.clone().map(Some));
        let digest = own.log_digest(id, Slot(2), &[]).unwrap();
        assert!(digest.is_some());
        assert_eq!(peer.log_digest(id, Slot(1), &entries[1..]).unwrap(), digest);
        assert_ne!(peer.log_digest(id, Slot(1), &entries[..1]).unwrap(), digest);
    }
}

#[test]
fn the_entries_of_a_damaged_group_outlast_any_other_writes_until_it_is_repaired() {
    let pair = Pair::with_messages(1, LARGE);
    let dir = pair.own.close();
    flip_in_the_middle(files(dir.path(), "blob").pop());
    let pair = Pair { own: Fixture::open_with(dir, &CRAMPED), ..pair };
    let [user] = pair.refused()[..] else { panic!("one group has the bad blob") };
    let write_until_trimmed = || {
        let (store, other) = (&pair.own.store, USERS + 1);
        let slot = store.load(group(other)).unwrap().head.applied.next();
        eventually("the log has been trimmed", || {
            (0..20).for_each(|_| pair.own.apply(other, delivery(other, 1, 20_000)));
            store.checkpoint().unwrap();
            store.entry(group(other), slot).unwrap().is_none()
        });
    };
    // The first entry was executed before the damage, and the others are passed over.
    for _ in 0..3 {
        pair.apply(user, delivery(user, 1, 30_000));
        write_until_trimmed();
    }
    for slot in (1..=4).map(Slot) {
        let [own, peer] = [&pair.own, &pair.peer].map(|it| it.store.entry(group(user), slot).unwrap());
        assert!(own.is_some() && own == peer, "{slot:?}");
    }

    let oldest = files(pair.own.path(), "old").remove(0);
    pair.repair(group(user));
    write_until_trimmed();
    assert!(!oldest.exists());
}

#[test]
fn damage_that_only_the_replay_finds_does_not_lower_a_head() {
    for (family, size) in [("records", 10), ("rows", SMALL)] {
        let pair = Pair::with_messages(if size == SMALL { 8 } else { 1 }, size);
        (1..=USERS).for_each(|user| pair.apply(user, deletion(user, 1)));
        let mut table = PathBuf::new();
        let pair = pair.restart_after(|dir| table = flip_in_the_middle(tables_of(dir, family).pop()));
        assert!((1..30).contains(&pair.refused().len()), "{family}");
        pair.repair_until(|| !table.exists());
    }
}

/// The newer table deletes a message of every user. Without its bad block, some of those would be back.
#[test]
fn giving_up_a_block_brings_back_no_deleted_row_not_even_in_an_old_view() {
    let pair = Pair::with_messages(8, SMALL);
    for round in 0..3 {
        // A few more tables push the messages down, so that the next one is not compacted at once.
        (1..=USERS).for_each(|user| pair.apply(user, delivery(user, 20 + round, SMALL)));
        pair.own.store.checkpoint().unwrap();
        // Two new tables start a compaction. One that began late would take three, and leave the last alone for good.
        if round != 1 {
            eventually("the rows have been compacted", || tables_of(pair.own.path(), "rows").len() == 1);
        }
    }
    for user in 1..=USERS {
        pair.apply(user, deletion(user, 1));
        pair.apply(user, delivery(user, 9, SMALL));
    }
    let pair = pair.restart().restart();
    let views =
        Vec::from_iter((1..=USERS).map(|user| pair.own.store.view(group(user), Reach::Sweep).unwrap()));
    let table = flip_in_the_middle(tables_of(pair.own.path(), "rows").pop());
    pair.own.store.scrub_every(OFTEN);
    eventually("the table has been replaced", || !table.exists());

    let lost = pair.refused();
    assert!((1..30).contains(&lost.len()), "{lost:?}");
    for (user, view) in (1..).zip(&views) {
        match has_message(view, user, 1) {
            Ok(has) => assert!(!has, "user {user} has a deleted message again"),
            Err(error) => assert!(matches!(error, Error::GroupDamaged(_)) && lost.contains(&user), "{error}"),
        }
    }
    drop(views);
    let pair = pair.restart();
    assert_eq!(pair.refused(), lost);
    pair.repair_until(|| true);
}

#[test]
fn a_compaction_that_meets_a_bad_table_or_blob_stops_no_write_and_gets_rid_of_it() {
    for is_blob in [false, true] {
        let pair = Pair::with_messages(8, if is_blob { LARGE } else { SMALL });
        let dir = pair.own.path();
        let file =
            flip_in_the_middle(if is_blob { files(dir, "blob") } else { tables_of(dir, "rows") }.pop());
        // Nothing reads the damaged rows, since these are other groups, but their keys lie between them.
        let write_more = || {
            (100..110).for_each(|user| pair.own.apply(user, delivery(user, 1, LARGE)));
            pair.own.store.checkpoint().unwrap();
        };
        eventually("a compaction has found it", || (write_more(), !pair.damaged().is_empty()).1);
        (0..60).for_each(|_| write_more());
        (100..110).for_each(|user| pair.peer.apply(user, delivery(user, 1, 10)));
        let is_own = |id: &GroupId| (1..=USERS).any(|user| group(user) == *id);
        eventually("the bad file is gone", || {
            pair.damaged().into_iter().filter(is_own).for_each(|group| pair.repair(group));
            write_more();
            !file.exists()
        });
        pair.damaged().into_iter().filter(is_own).for_each(|group| pair.repair(group));
        assert_eq!(pair.refused(), [0; 0]);
    }
}

/// RocksDB lets no checkpoint through while level 0 is full, and only a checkpoint lets compaction get past the block.
#[test]
fn a_store_whose_compaction_is_far_behind_a_bad_block_opens_and_gets_past_it() {
    let mut table = PathBuf::new();
    let pair = Pair::with_messages(8, SMALL).restart_after(|dir| {
        table = flip_in_the_middle(tables_of(dir, "rows").pop());
        let (state, mut options) = (dir.join("state"), rocksdb::Options::default());
        options.set_disable_auto_compactions(true);
        let families =
            rocksdb::DB::list_cf(&options, &state).unwrap().into_iter().map(|name| (name, options.clone()));
        let db = rocksdb::DB::open_cf_with_opts(&options, &state, families).unwrap();
        let rows = db.cf_handle("rows").unwrap();
        for _ in 0..60 {
            [[0; 17], [0xff; 17]].iter().for_each(|key| db.delete_cf(rows, key).unwrap());
            db.flush_cf(rows).unwrap();
        }
    });
    pair.repair_until(|| !table.exists() && tables_of(pair.own.path(), "rows").len() < 10);
}

#[test]
fn a_state_whose_staged_pages_were_in_a_bad_block_is_not_taken_for_a_repair() {
    let pair = Pair::new();
    (1..=4000).for_each(|message| pair.peer.apply(1, delivery(1, message, SMALL)));
    let mut page = pair.peer.store.export(group(1), None).unwrap().unwrap();
    pair.own.store.install(group(1), &page).unwrap();
    pair.own.store.checkpoint().unwrap();
    let table = flip_in_the_middle(tables_of(pair.own.path(), "rows").pop());
    pair.own.store.scrub_every(OFTEN);
    eventually("the table has been replaced", || !table.exists());
    while let Some(next) = page.next {
        page = pair.peer.store.export(group(1), Some(&next)).unwrap().unwrap();
        pair.own.store.install(group(1), &page).unwrap();
    }
    assert_eq!(pair.refused(), [1]);
    let pair = pair.restart();
    assert_eq!(pair.refused(), [1]);
    pair.repair_until(|| true);
}

#[test]
fn a_bad_block_among_the_promises_still_counts_as_a_lost_disk() {
    let pair = Pair::with_messages(1, SMALL);
    flip(&tables_of(pair.own.path(), "groups")[0], 100);
    pair.own.store.scrub_every(OFTEN);
    eventually("the store has stopped", || matches!(pair.own.store.sync(), Err(Error::Damaged(_))));
}

#[test]
fn a_bad_block_in_the_vote_log_is_made_harmless_before_a_restart_needs_it() {
    let pair = Pair::with_messages(1, SMALL);
    let entry = delivery(1, 2, LARGE);
    pair.own.write(1, vote_for(1, 2, &entry));
    pair.own.write(2, Vec::new());
    let body = &entry.txns[0].body[1000..1032];
    let find = |file: PathBuf| Some((fs::read(&file).ok()?.windows(32).position(|part| part == body)?, file));
    let (at, segment) = files(pair.own.path(), "log").into_iter().find_map(find).unwrap();
    flip(&segment, at as u64);
    pair.own.store.scrub_every(OFTEN);
    eventually("the scrubber has found it", || pair.own.store.damage().bad_files == 1);
    assert_eq!(pair.restart().own.store.load(group(1)).unwrap().votes[0].entry, entry);
}

/// Bits flip anywhere in records, rows and blobs, indexes and filters included, among writes, repairs and restarts.
#[test]
fn random_damage_never_gives_a_wrong_answer_and_is_always_repaired() {
    let seeds = std::env::var("QUORATE_DAMAGE_SEEDS").map_or(4, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let (mut random, mut pair, mut bad_tables) =
            (fastrand::Rng::with_seed(seed), Pair::new(), Vec::new());
        for _ in 0..12 {
            for _ in 0..random.usize(50..300) {
                let (user, message) = (random.i64(1..=USERS), random.i64(1..12));
                let size = random.choice([10, SMALL, SMALL, LARGE]).unwrap();
                pair.apply(
                    user,
                    if random.u8(..3) == 0 { deletion(user, message) } else { delivery(user, message, size) },
                );
            }
            if random.bool() {
                pair.own.store.checkpoint().unwrap();
            }
            let dir = pair.own.path();
            let candidates = [tables_of(dir, "records"), tables_of(dir, "rows"), files(dir, "blob")];
            let file = random.choice(candidates.concat());
            // A checkpoint whose new table does not read back stops the store on purpose, and a restart writes it again.
            pair.own.store.await_checkpoint();
            // A compaction may have replaced the file meanwhile.
            if let Some((path, file)) =
                file.and_then(|path| Some((path.clone(), File::options().write(true).open(path).ok()?)))
            {
                let is_table = path.extension().is_some_and(|it| it == "sst");
                let end =
                    file.metadata().unwrap().len().saturating_sub(if is_table { TABLE_TAIL } else { 0 });
                let at = if random.bool() { random.u64(..=end) } else { end - random.u64(..=end.min(600)) };
                if at < end && !has_range_deletions(&path) {
                    file.write_all_at(&random.u32(..).to_le_bytes()[..(end - at).min(4) as usize], at)
                        .unwrap();
                    bad_tables.extend(is_table.then_some(path));
                }
            }
            match random.u8(..4) {
                0 => pair = pair.restart(),
                1 => {
                    pair.damaged().into_iter().filter(|_| random.bool()).for_each(|group| pair.repair(group))
                }
                2 => pair.own.store.scrub_every(OFTEN),
                _ => drop(pair.refused()),
            }
        }
        pair.own.store.scrub_every(OFTEN);
        pair.repair_until(|| bad_tables.iter().all(|table| !table.exists()));
        pair.restart().repair_until(|| true);
    }
}

/// RocksDB cannot open a table without its range deletions either, and they come after its index.
fn has_range_deletions(table: &Path) -> bool {
    fs::read(table).is_ok_and(|bytes| bytes.windows(9).any(|part| part == b"range_del"))
}
