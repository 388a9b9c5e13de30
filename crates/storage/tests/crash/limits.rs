//! What waits for a checkpoint stays bounded, although a tiny entry can dirty a megabyte or take long to execute.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use quorate_entity::pb::mutation::Operation;
use quorate_protocol::{Advance, Batch, Disk, Effort, Entry, Head, Partition, Seq, Slot, Stamp};
use quorate_storage::{Reach, Store, View};

use crate::child::{Notes, Task};
use crate::history::Note;
use crate::logs::{group_of, masked_transaction, noise, read_rows, upsert};
use crate::tracer::{self, Fault};
use crate::trials;

/// Each has a megabyte. When all are stored, an entry of a hundred bytes edits each, and so dirties all of it.
const MESSAGES: i64 = 480;
const USERS: i64 = 8;

/// A store with the usual limits for a cache of 16 MB, and mailboxes of large messages.
struct Mailboxes {
    store: Store,
    heads: [Head; USERS as usize],
    random: Rng,
    applies: u64,
}

impl Mailboxes {
    fn filled(folder: &Path, messages: i64) -> Mailboxes {
        let (store, _) = Store::open(folder, &crate::roomy_options()).unwrap();
        let mut mailboxes =
            Mailboxes { store, heads: Default::default(), random: Rng::with_seed(1), applies: 0 };
        for message in 0..messages {
            let body = noise(100, &mut mailboxes.random).repeat(10_000);
            let change = upsert(user_of(message), message + 1, body, &mut mailboxes.random);
            mailboxes.apply(user_of(message), vec![change], None);
        }
        mailboxes
    }

    /// The change that sets a message's time, given that it is applied with that mask.
    fn edit_of(&mut self, message: i64) -> Operation {
        upsert(user_of(message), message + 1, Vec::new(), &mut self.random)
    }

    fn edit(&mut self, message: i64) {
        let change = self.edit_of(message);
        self.apply(user_of(message), vec![change], Some("time"));
    }

    fn apply(&mut self, user: i64, changes: Vec<Operation>, mask: Option<&str>) -> Entry {
        let txn = masked_transaction(1, changes, mask, &mut self.random);
        let (entry, head) =
            (Entry { txns: [txn].into(), ..Entry::default() }, &mut self.heads[user as usize - 1]);
        let advance = Advance {
            group: group_of(user),
            head: head.after(&entry),
            entries: vec![entry.clone()],
            confirmed: head.applied,
            forecasts: Vec::new(),
            attested: None,
        };
        // A store that is behind may block, or apply nothing.
        while *head != advance.head {
            *head = self.store.advance(&advance, Effort::Long).unwrap().head;
        }
        self.applies += 1;
        if self.applies.is_multiple_of(10) {
            let stamp = Stamp { life: 1, seq: Seq(self.applies) };
            self.store.append(Partition(0), Batch { records: Vec::new(), stamp });
            self.store.sync().unwrap();
        }
        entry
    }
}

fn user_of(message: i64) -> i64 {
    message % USERS + 1
}

/// Only a test that has a process of its own may call this.
fn assert_peak_memory_below(most_megabytes: u64) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()).unwrap();
    let megabytes = peak.parse::<u64>().unwrap() >> 10;
    assert!(megabytes < most_megabytes, "the store has taken {megabytes} MB");
}

#[test]
fn memory_stays_bounded_while_checkpoints_fall_behind() {
    trials::run(1, &[], |seed| {
        let fault = Fault::SlowTables(Duration::from_secs(10));
        tracer::record(&crate::disk::Disk::new(), Task::DirtyMuch, fault, &mut Rng::with_seed(seed));
    });
}

/// The traced part of that test. It opens the store again at the end, because a replay must be bounded too.
pub fn dirty_much(folder: &Path, notes: &Notes) {
    let mut mailboxes = Mailboxes::filled(folder, MESSAGES);
    // The tables become slow with this note.
    notes.say(Note::Opened);
    for message in 0..MESSAGES {
        mailboxes.edit(message);
        assert_peak_memory_below(250);
    }
    let Mailboxes { store, heads, .. } = mailboxes;
    drop(store);
    let (store, _) = Store::open(folder, &crate::roomy_options()).unwrap();
    let view = store.view(group_of(1), Reach::Sweep).unwrap();
    let bytes = read_rows(&view, false).unwrap().0.values().map(Bytes::len).sum::<usize>();
    assert!(view.head() == heads[0] && bytes as i64 > MESSAGES / USERS * 1_000_000);
    assert_peak_memory_below(250);
}

/// A view is taken after every edit, and held until the store calls it a burden, as a transaction's is.
#[test]
fn memory_stays_bounded_while_views_keep_changed_rows_alive() {
    trials::run(1, &[], |_| {
        let folder = crate::scratch_folder();
        let mut mailboxes = Mailboxes::filled(folder.path(), 80);
        let (views, is_over) = (Mutex::new(Vec::<View>::new()), AtomicBool::new(false));
        thread::scope(|scope| {
            scope.spawn(|| {
                // It is slow, so the store has to delay applies as well.
                while !is_over.load(SeqCst) {
                    thread::sleep(Duration::from_secs(3));
                    views.lock().retain(|view| !view.is_burden());
                }
            });
            for edit in 0..800 {
                mailboxes.edit(edit % 80);
                let view = mailboxes.store.view(group_of(user_of(edit)), Reach::Disk).unwrap();
                views.lock().push(view);
            }
            is_over.store(true, SeqCst);
        });
        assert_peak_memory_below(500);
    });
}

/// Each transaction rewrites 30 MB and then fails, so it leaves nothing but its outcome. All of them together log
/// and dirty too little for a checkpoint, but a restart would have to execute them all again.
#[test]
fn work_that_changes_little_leads_to_a_checkpoint() {
    trials::run(1, &[], |_| {
        let folder = crate::scratch_folder();
        let mut mailboxes = Mailboxes::filled(folder.path(), 31 * USERS);
        mailboxes.store.checkpoint().unwrap();
        let mut waiting = 0;
        for _ in 0..600 {
            let mut changes = Vec::from_iter((0..31).map(|place| mailboxes.edit_of(place * USERS)));
            let Some(Operation::Upsert(existing)) = changes.pop() else { unreachable!() };
            changes.push(Operation::Insert(existing));
            mailboxes.apply(1, changes, Some("time"));
            // Only a checkpoint makes the changes in memory fewer.
            let now = mailboxes.store.sizes().changes;
            if now < std::mem::replace(&mut waiting, now) {
                return;
            }
        }
        panic!("no checkpoint has been taken");
    });
}

/// A region that returns fetches entries, and not whole mailboxes, however many checkpoints it has missed.
#[test]
fn applied_entries_are_served_after_many_checkpoints_and_a_restart() {
    let folder = crate::scratch_folder();
    let (mut mailboxes, mut entries) = (Mailboxes::filled(folder.path(), 0), Vec::new());
    for message in 1..=100 {
        let change = upsert(1, message, noise(100_000, &mut mailboxes.random), &mut mailboxes.random);
        entries.push(mailboxes.apply(1, vec![change], None));
        if message % 10 == 0 {
            mailboxes.store.checkpoint().unwrap();
        }
    }
    drop(mailboxes);
    let (store, _) = Store::open(folder.path(), &crate::roomy_options()).unwrap();
    for (slot, entry) in (1..).map(Slot).zip(entries) {
        assert!(store.entry(group_of(1), slot).unwrap() == Some(entry), "{slot:?} is not served");
    }
}
