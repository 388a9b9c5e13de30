//! A store with more blob files than its process may have open. The limit is the whole process's, so this test is a
//! program of its own.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "store/fixture.rs"]
mod fixture;

use fixture::{Fixture, delivery, files, has_message};
use quorate_storage::Options;

const LIMIT: u64 = 150;

#[test]
fn a_store_reads_and_writes_more_blob_files_than_it_may_have_open() {
    rlimit::Resource::NOFILE.set(LIMIT, LIMIT).unwrap();
    let dir = tempfile::TempDir::new_in("/dev/shm").or_else(|_| tempfile::TempDir::new()).unwrap();
    let disk = Fixture::open_with(dir, &Options { cache_bytes: 8 << 20, ..fixture::OPTIONS });
    // A store with few values would merge their files.
    (1..=60).for_each(|message| disk.apply(1, delivery(1, message, 100_000)));
    let mut users = 1;
    while (files(disk.path(), "blob").len() as u64) < LIMIT + 20 {
        users += 1;
        assert!(users < 100_000, "the blob files are merged");
        disk.apply(users, delivery(users, 1, 2000));
        disk.store.checkpoint().unwrap();
    }
    for user in 1..=users {
        assert_eq!(has_message(&disk.view(user), user, 1), Ok(true));
    }
    disk.store.checkpoint().unwrap();
}
