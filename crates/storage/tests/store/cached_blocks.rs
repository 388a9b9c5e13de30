//! A cache hides no bad block from a check of the disk, and what only a cache has is written anew (bugs 6001 and 6008).

use std::path::PathBuf;

use quorate_protocol::{AcceptorState, Disk, GroupId, Record, Slot};
use quorate_storage::{DiskCheck, Error, Reach, check_disk};

use crate::bad_blocks::{LARGE, OFTEN, Pair, SMALL, USERS, flip, length};
use crate::fixture::{eventually, files, group, tables_of};

/// A compaction would replace a bad table with what the cache has.
fn await_compactions(pair: &Pair) {
    eventually("the tables have settled", || {
        let before = files(pair.own.path(), "sst");
        std::thread::sleep(2 * OFTEN);
        before == files(pair.own.path(), "sst")
    });
}

/// A store in which clients have read everything, and one of whose files has then gone bad at `place`.
fn spoiled_beneath_the_cache(kind: &str, place: fn(u64) -> u64) -> (Pair, PathBuf) {
    let (count, size) = match kind {
        "blob" => (2, LARGE),
        "rows" => (8, SMALL),
        _ => (1, 10),
    };
    let pair = Pair::with_messages(count, size).restart().restart();
    await_compactions(&pair);
    // The newest table of promises then has nothing that a load does not read.
    let promise = |user| {
        Record::AcceptorState(
            group(user),
            AcceptorState { highest: Slot(count as u64), ..Default::default() },
        )
    };
    pair.own.write(1, (1..=USERS).map(promise).collect());
    pair.own.store.checkpoint().unwrap();
    await_compactions(&pair);
    (1..=USERS).for_each(|user| assert_eq!(pair.own.checksum(user), pair.peer.checksum(user)));
    (1..=USERS).for_each(|user| drop(pair.own.store.load(group(user)).unwrap()));
    let dir = pair.own.path();
    let file = if kind == "blob" { files(dir, "blob") } else { tables_of(dir, kind) }.pop().unwrap();
    flip(&file, place(length(&file)));
    (pair, file)
}

fn fails_a_check(pair: &Pair, user: i64) -> bool {
    let read = || pair.own.store.view(group(user), Reach::Sweep)?.checksum();
    match check_disk(&DiskCheck::default(), read) {
        Ok(checksum) => assert_eq!(checksum, pair.peer.checksum(user)),
        Err(Error::GroupDamaged(_)) => return true,
        Err(other) => panic!("{other}"),
    }
    false
}

/// No peer has repaired anything, and yet a restart finds all groups whole.
fn loses_nothing(pair: Pair) {
    pair.own.store.checkpoint().unwrap();
    let pair = pair.restart();
    assert_eq!((pair.refused(), pair.damaged()), (vec![], vec![]));
}

type Place = fn(u64) -> u64;
const MIDDLE: Place = |length| length / 2;
const HEADER: Place = |_| 1;
const FOOTER: Place = |length| length - 2;

#[test]
fn a_check_finds_a_bad_block_that_is_cached_and_the_cached_copy_is_saved() {
    let places = [("blob", HEADER), ("blob", FOOTER), ("rows", FOOTER), ("records", FOOTER)];
    for (kind, place) in ["blob", "rows", "records"].map(|kind| (kind, MIDDLE)).into_iter().chain(places) {
        let (pair, _) = spoiled_beneath_the_cache(kind, place);
        let failures = || (1..=USERS).filter(|&user| fails_a_check(&pair, user)).count();
        assert!(failures() > 0, "{kind}, {}", place(1000));
        eventually("the check passes", || failures() == 0);
        loses_nothing(pair);
    }
}

#[test]
fn the_scrubber_saves_the_cached_copy_of_a_bad_blob() {
    for place in [MIDDLE, FOOTER] {
        let (pair, file) = spoiled_beneath_the_cache("blob", place);
        pair.own.store.scrub_every(OFTEN);
        let read_again = |since| pair.own.store.damage().scrubbed_bytes > since + 4 * length(&file);
        eventually("the scrubber has found it", || pair.own.store.damage().bad_files > 0);
        // It looks at the groups near the damage before it reads any other file.
        let since = pair.own.store.damage().scrubbed_bytes;
        eventually("the scrubber has gone on", || !file.exists() || read_again(since));
        loses_nothing(pair);
    }
}

#[test]
fn a_copy_counts_as_sound_before_a_give_up_only_if_it_outlasts_a_restart() {
    let (pair, _) = spoiled_beneath_the_cache("blob", MIDDLE);
    for user in 1..=USERS {
        assert_eq!(pair.own.store.remains(group(user), false).unwrap().sound_at, Some(Slot(2)));
    }
    loses_nothing(pair);
}

#[test]
fn a_check_that_finds_a_bad_block_of_cached_promises_does_not_cost_the_disk() {
    let (pair, table) = spoiled_beneath_the_cache("groups", |_| 100);
    let (first, last) = (GroupId::default(), GroupId([0xff; 16]));
    let scan = || pair.own.store.scan(first, last, &mut |_, _, _| std::ops::ControlFlow::Continue(()));
    scan().expect("the cache has the block");
    assert!(matches!(check_disk(&DiskCheck::default(), scan), Err(Error::Io(_))));
    eventually("the table has been replaced", || pair.own.store.sync().map(|_| !table.exists()).unwrap());
    check_disk(&DiskCheck::default(), scan).unwrap();
    loses_nothing(pair);
}
