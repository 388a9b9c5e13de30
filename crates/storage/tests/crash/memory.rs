//! Memory stays bounded while checkpoints fall behind, although the entries are tiny and their rows are huge.

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use quorate_protocol::{Advance, Batch, Disk, Effort, Entry, Head, Partition, Seq, Stamp};
use quorate_storage::{Options, Reach, Store};

use crate::child::{Notes, Task};
use crate::history::Note;
use crate::logs::{Logs, group_of, masked_transaction, noise, read_rows, upsert};
use crate::state::State;
use crate::tracer::{self, Fault};

const CACHE_BYTES: usize = 16 << 20;
/// Each has a megabyte. When all are stored, an entry of a hundred bytes edits each, and so dirties all of it.
const MESSAGES: i64 = 480;
const MAX_RESIDENT_MEGABYTES: u64 = 250;

#[test]
fn memory_stays_bounded_while_checkpoints_fall_behind() {
    let fault = Fault::SlowTables(Duration::from_secs(10));
    tracer::record(&crate::disk::Disk::new(), Task::DirtyMuch, fault, &mut Rng::with_seed(1));
}

/// The child's part. It opens the store again at the end, because a replay must be bounded too.
pub fn dirty_much(folder: &Path, notes: &Notes) {
    let options = Options { cache_bytes: CACHE_BYTES, ..crate::roomy_options() };
    let (mut heads, mut random) = ([Head::default(); 8], Rng::with_seed(1));
    let (store, _) = Store::open(folder, &options).unwrap();
    for step in 0..2 * MESSAGES {
        let (is_edit, user) = (step >= MESSAGES, step % heads.len() as i64);
        // The tables become slow with this note.
        if step == MESSAGES {
            notes.say(Note::Opened(State::empty(&Logs::new(0))));
        }
        let body = if is_edit { Vec::new() } else { noise(100, &mut random).repeat(10_000) };
        let change = upsert(user + 1, step % MESSAGES + 1, body, &mut random);
        let txn = masked_transaction(1, vec![change], is_edit.then_some("time"), &mut random);
        let (entry, head) = (Entry { txns: [txn].into(), lease_regions: None }, &mut heads[user as usize]);
        let advance = Advance { group: group_of(user + 1), head: head.after(&entry), entries: vec![entry] };
        // A store that is behind may block, or apply nothing.
        while *head != advance.head {
            *head = store.advance(&advance, Effort::Long).unwrap().head;
        }
        if step % 20 == 19 {
            let stamp = Stamp { life: 1, seq: Seq(step as u64) };
            store.append(Partition(0), Batch { records: Vec::new(), stamp });
            store.sync().unwrap();
            assert_bounded(step);
        }
    }
    drop(store);
    let (store, _) = Store::open(folder, &options).unwrap();
    let view = store.view(group_of(1), Reach::Sweep).unwrap();
    let bytes = read_rows(&view, false).unwrap().0.values().map(Bytes::len).sum::<usize>();
    assert!(view.head() == heads[0] && bytes > MESSAGES as usize / heads.len() * 1_000_000);
    assert_bounded(2 * MESSAGES);
}

fn assert_bounded(entries: i64) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()).unwrap();
    let megabytes = peak.parse::<u64>().unwrap() >> 10;
    assert!(megabytes < MAX_RESIDENT_MEGABYTES, "it has taken {megabytes} MB after {entries} entries");
}
