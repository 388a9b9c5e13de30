//! What this crate spends on the `mail` workload: one thread, rows in memory, and no network or disk.
//!
//!     cargo run --release -p quorate-entity --example mail -- [--full] [--cold] [--short]
//!
//! `--full` gives every user thirty messages with bodies. `--cold` empties the core's own caches before each
//! step, as the rest of a node's work does. `--short` is small enough for callgrind, which counts instructions
//! however busy the machine is: pass it `--zero-before=*Run::measure --toggle-collect=*Stopwatch::time`.

mod parse;
mod requests;
mod stopwatch;

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use prost::Message;
use quorate_entity::pb::mutation::Operation::{Delete, Insert, Upsert};
use quorate_entity::{
    Catalog, Commit, Corrupt, MemoryRows, Meter, Outcome, Read, ReadSet, Reply, Rows, Visit, Window, pb,
};
use quorate_protocol::{Effort, Entry, Slot, TxnId};
use requests::{body, card, count_delivery, key, message, mutation};
use stopwatch::{Stopwatch, Totals};

const USERS_PER_WRITE_A_SECOND: u64 = 240;
const READS_PER_WRITE: usize = 8;
const REPLICAS: f64 = 5.0;
const APPLY: &str = "write: apply at one replica";

#[derive(Default)]
struct Mailbox {
    rows: MemoryRows,
    applied: Slot,
    /// The ids of its messages, oldest first.
    messages: Vec<u64>,
    gets: Cell<usize>,
}

impl Rows for Mailbox {
    type Error = Corrupt;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Corrupt> {
        self.gets.update(|gets| gets + 1);
        self.rows.get(key)
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<(), Corrupt> {
        self.rows.scan(range, reverse, visit)
    }
}

struct Run {
    mailboxes: Vec<Mailbox>,
    catalog: Catalog,
    /// The simulated time, in microseconds since 1970.
    now: u64,
    watch: Stopwatch,
    /// For all applies: rows read, rows written, bytes written, and bytes of transactions.
    traffic: [usize; 4],
}

fn main() {
    let has = |flag: &str| std::env::args().any(|argument| argument == flag);
    let users = if has("--full") || has("--short") { 5000 } else { 50_000 };
    let writes = if has("--cold") || has("--short") { 3000 } else { 30_000 };
    fastrand::seed(1);
    let mut run = Run {
        mailboxes: (0..users).map(|_| Mailbox::default()).collect(),
        catalog: Catalog::from_yaml(requests::INDEXES).unwrap(),
        now: 1_800_000_000_000_000,
        watch: Stopwatch::default(),
        traffic: [0; 4],
    };
    (0..users).for_each(|user| run.preload(user, has("--full")));
    (0..users / 2).for_each(|_| run.write());
    run.measure(writes, has("--cold"));
    run.report(writes as f64);
}

impl Run {
    fn preload(&mut self, user: usize, is_full: bool) {
        let (count, bodies) = match is_full {
            true => (30, 30),
            false if user < self.mailboxes.len() / 20 => (30, 2),
            false => (1, 0),
        };
        let ids = Vec::from_iter((0..count).map(|number| 1_577_836_800_000_000 + number * 60_000_000));
        let messages = ids.iter().map(|&id| message(user, id, "inbox"));
        let entities = messages.chain(ids.iter().rev().take(bodies).map(|&id| body(user, id)));
        let mutations = entities.chain([requests::user(user)]).map(|entity| mutation(Upsert(entity)));
        self.commit(user, ReadSet::default(), mutations.collect());
        self.mailboxes[user].messages = ids;
    }

    #[inline(never)]
    fn measure(&mut self, writes: usize, is_cold: bool) {
        self.watch =
            Stopwatch { ballast: vec![1; if is_cold { 4 << 20 } else { 0 }], ..Stopwatch::default() };
        self.traffic = [0; 4];
        for _ in 0..writes {
            self.write();
            (0..READS_PER_WRITE).for_each(|_| self.read());
        }
    }

    /// Popularity follows Zipf's law with an exponent of 0.9, cut flat at one write a second.
    fn pick_user(&self) -> usize {
        let (head, area) = (self.mailboxes.len() as f64 / 3200.0, 13.4);
        let draw = fastrand::f64() * area;
        let rank = head * if draw < 1.0 { draw } else { (1.0 + (draw - 1.0) * 0.1).powi(10) };
        rank as usize % self.mailboxes.len()
    }

    fn pick_message(&self, user: usize, newest: usize) -> u64 {
        let messages = &self.mailboxes[user].messages;
        messages[messages.len() - 1 - fastrand::usize(..newest.min(messages.len()))]
    }

    fn write(&mut self) {
        self.now += 1_000_000 * USERS_PER_WRITE_A_SECOND / self.mailboxes.len() as u64;
        let (user, choice) = (self.pick_user(), fastrand::u8(..100));
        let id = if choice < 30 { self.now } else { self.pick_message(user, 20) };
        let child = |kind| key(user, Some((kind, id)));
        let (root, counted) = (key(user, None), mutation(Upsert(requests::user(user))));
        let messages = &mut self.mailboxes[user].messages;
        let (keys, mutations) = match choice {
            0..30 => {
                messages.push(id);
                let [message, body] = [message(user, id, "inbox"), body(user, id)].map(Insert).map(mutation);
                match choice < 15 {
                    true => (vec![], vec![count_delivery(user), message, body]),
                    false => (vec![root], vec![message, body, counted]),
                }
            }
            30..41 if messages.len() > 1 => {
                messages.retain(|other| *other != id);
                let [message, body] = ["Message", "Body"].map(|kind| mutation(Delete(child(kind))));
                (vec![root, child("Message")], vec![message, body, counted])
            }
            30..85 => {
                let folder = if choice < 74 { "inbox" } else { "archive" };
                (vec![root, child("Message")], vec![mutation(Upsert(message(user, id, folder))), counted])
            }
            _ => {
                let contact = key(user, Some(("Contact", fastrand::u64(1..=8))));
                (vec![contact.clone()], vec![mutation(Upsert(card(contact)))])
            }
        };
        let mut observed = ReadSet::default();
        if !keys.is_empty() {
            let (request, mailbox) = (requests::lookup(keys), &self.mailboxes[user]);
            warm_up(mailbox, parse::lookup(&request));
            self.watch.time("write: its lookup", || {
                let reply = answer(mailbox, parse::lookup(&request).observing());
                observed.merge(reply.observed).unwrap();
            });
        }
        self.commit(user, observed, mutations);
    }

    fn commit(&mut self, user: usize, observed: ReadSet, mutations: Vec<pb::Mutation>) {
        let (request, id, now) =
            (requests::commit(mutations), TxnId(fastrand::u128(..).to_le_bytes()), self.now);
        forget_last_group();
        let mutations = self.watch.time("write: decode and check", || parse::commit(&request));
        let txn =
            self.watch.time("write: package", || Commit::new(id, now, now, observed, mutations).into_txn());
        let entries = [Entry { txns: [txn].into(), ..Entry::default() }];
        let mailbox = &mut self.mailboxes[user];
        mailbox.applied = mailbox.applied.next();
        let apply = || {
            mailbox.gets.set(0);
            let window = &mut Window::default();
            quorate_entity::apply(&*mailbox, &self.catalog, mailbox.applied, &entries, Effort::Long, window)
        };
        // As for reads, the first run only brings the rows into the core's caches.
        apply().unwrap();
        let applied = self.watch.time(APPLY, apply).unwrap();
        self.watch.time("write: reply", || {
            let outcome = Outcome::decode(applied.outcomes[0].as_ref().unwrap());
            let Ok(Outcome::Committed(committed)) = outcome else { panic!("{outcome:?}") };
            pb::CommitResponse { mutation_results: committed.results(), ..Default::default() }.encode_to_vec()
        });
        let written = applied.changes.iter().map(|(key, row)| key.len() + row.as_ref().map_or(0, Bytes::len));
        let traffic =
            [mailbox.gets.get(), applied.changes.len(), written.sum(), entries[0].txns[0].body.len()];
        self.traffic = std::array::from_fn(|place| self.traffic[place] + traffic[place]);
        mailbox.rows.write(applied.changes);
    }

    fn read(&mut self) {
        let user = self.pick_user();
        let (names, parse, request): (_, fn(&Bytes) -> Read, _) = match fastrand::u8(..4) {
            0 => (["read: list, decode", "read: list, answer"], parse::query, requests::listing(user)),
            1 => {
                let id = self.pick_message(user, 2);
                let keys = ["Message", "Body"].map(|kind| key(user, Some((kind, id))));
                (["read: open, decode", "read: open, answer"], parse::lookup, requests::lookup(keys.into()))
            }
            _ => {
                let request = requests::lookup(vec![key(user, None)]);
                (["read: state, decode", "read: state, answer"], parse::lookup, request)
            }
        };
        warm_up(&self.mailboxes[user], parse(&request));
        let read = self.watch.time(names[0], || parse(&request));
        self.watch.time(names[1], || answer(&self.mailboxes[user], read).body.len());
    }

    fn report(&self, writes: f64) {
        let print = |name: &str, Totals { runs, micros, allocations, bytes }| {
            println!("{name:32}{:8.2}{:13.1}{:9.0}", micros / runs, allocations / runs, bytes / runs);
        };
        println!("{:32}{:>8}{:>13}{:>9}", "", "µs", "allocations", "bytes");
        self.watch.steps.iter().for_each(|(name, totals)| print(name, *totals));
        let sums = [("write", "A write, over five replicas", 1), ("read", "A read", READS_PER_WRITE)];
        for (prefix, title, per_write) in sums {
            let mut sum = Totals { runs: writes * per_write as f64, ..Totals::default() };
            for (name, step) in self.watch.steps.iter().filter(|(name, _)| name.starts_with(prefix)) {
                let times = if *name == APPLY { REPLICAS } else { 1.0 };
                sum.micros += times * step.micros;
                sum.allocations += times * step.allocations;
                sum.bytes += times * step.bytes;
            }
            print(title, sum);
        }
        let [gets, rows, bytes, packed] = self.traffic.map(|total| total as f64 / writes);
        println!(
            "A transaction of {packed:.0} bytes reads {gets:.2} rows, and writes {rows:.2} of {bytes:.0} bytes."
        );
    }
}

/// Does what a replica does with a read, once it may answer.
fn answer(mailbox: &Mailbox, read: Read) -> Reply {
    std::hint::black_box((read.footprint(), read.size()));
    let meter = Meter::allowing(Meter::MAX_WORK);
    quorate_entity::read_metered(mailbox, mailbox.applied, &read, &meter).unwrap().unwrap()
}

/// Brings a read's rows into the core's caches, because finding them in memory is the store's cost.
fn warm_up(mailbox: &Mailbox, read: Read) {
    answer(mailbox, read);
    forget_last_group();
}

/// A thread remembers the hash of the last group, but in a node the next request is for another.
fn forget_last_group() {
    quorate_entity::group_of(&key(usize::MAX - 1, None)).unwrap();
}
