//! Measures single groups on a real store: listing a folder as a mailbox grows, with and without
//! an index, and applying a hot calendar's transactions. Times are one thread's CPU.

#[allow(dead_code, reason = "the entity tests' builders do more than is needed here")]
#[path = "../../entity/tests/entity/build.rs"]
mod build;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use build::{Op, filter, int, key, query, scope, text, upsert};
use clap::Parser;
use cpu_time::ThreadTime;
use quorate_entity::{Catalog, Commit, Mutation, Outcome, Read, ReadSet, Reply, group_of, pb};
use quorate_protocol::{Entry, GroupId, Head, Slot, Txn, TxnId};
use quorate_storage::{Options, Reach, Store};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const INDEXES: &str = "indexes:
- {kind: Message, properties: [{name: folder}, {name: time, direction: desc}]}
- {kind: Event, properties: [{name: start}]}";

#[derive(Parser)]
struct Args {
    /// A folder to create, and to delete at the end.
    dir: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    messages: i64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    std::fs::create_dir(&args.dir).context("the folder must not exist yet")?;
    let (store, _) = Store::open(&args.dir, &Options { shards: 256, partitions: 1, cache_bytes: 256 << 20 })?;
    store.set_catalog(Catalog::from_yaml(INDEXES)?)?;
    let mut mailboxes = [Group::mailbox(&store, 100)?, Group::mailbox(&store, args.messages)?];
    for _ in 0..3 {
        for mailbox in &mailboxes {
            println!("{}: list 20 {:.1?}", mailbox.root, mailbox.list("time", 20_000)?);
        }
    }
    for mailbox in &mut mailboxes {
        println!("{}: list 20 with no index {:.1?}", mailbox.root, mailbox.list("size", 3)?);
        let flag = mailbox.flag()?;
        println!("{}: apply a flag {flag:.1?}", mailbox.root);
    }
    for batch in [1, 16, 256] {
        println!(
            "calendar: apply a booking, {batch} to a slot, {:.1?}",
            Group::new(&store, batch)?.book(batch)?
        );
    }
    let took = Group::mailbox(&store, args.messages / 10)?.outgrow_scans()?;
    println!(
        "a busy group of {} with no index: checks are fast after {took:.1?} of wall time",
        args.messages / 10
    );
    drop(store);
    Ok(std::fs::remove_dir_all(&args.dir)?)
}

struct Group<'a> {
    store: &'a Store,
    root: String,
    id: GroupId,
    applied: Slot,
    txns: u64,
}

impl<'a> Group<'a> {
    fn new(store: &'a Store, name: i64) -> Result<Group<'a>> {
        let root = format!("User/of-{name}");
        Ok(Group { store, id: group_of(&key(&root))?, root, applied: Slot(0), txns: 0 })
    }

    fn mailbox(store: &'a Store, messages: i64) -> Result<Group<'a>> {
        let mut group = Group::new(store, messages)?;
        for first in (1..=messages).step_by(1000) {
            let writes = (first..=messages).take(1000).map(|number| group.message(number)).collect();
            let txn = group.txn(ReadSet::default(), writes)?;
            group.apply(vec![txn])?;
        }
        Ok(group)
    }

    fn message(&self, number: i64) -> pb::Mutation {
        let subject = pb::Value {
            exclude_from_indexes: true,
            ..text(&String::from_iter((0..280).map(|_| fastrand::alphanumeric())))
        };
        let folder = text(if number % 3 == 0 { "sent" } else { "inbox" });
        let properties = [
            ("folder", folder),
            ("time", int(number)),
            ("size", int(fastrand::i64(..))),
            ("subject", subject),
        ];
        upsert(&format!("{}/Message/{number}", self.root), &properties)
    }

    /// Transactions are stamped as if 5,000 came in a second.
    fn txn(&mut self, observed: ReadSet, writes: Vec<pb::Mutation>) -> Result<Txn> {
        self.txns += 1;
        let mutations =
            writes.into_iter().map(|write| Mutation::new(scope(), write, || 1)).collect::<Result<_, _>>()?;
        let (id, now) = (TxnId(fastrand::u128(..).to_be_bytes()), self.txns * 200);
        Ok(Commit::new(id, now, now, observed, mutations).into_txn())
    }

    fn apply(&mut self, txns: Vec<Txn>) -> Result<Duration> {
        self.applied = self.applied.next();
        let (entry, began) = (Entry { txns: txns.into(), ..Entry::default() }, ThreadTime::now());
        let outcomes =
            self.store.apply(self.id, &[entry], Head { applied: self.applied, ..Head::default() })?;
        let took = began.elapsed();
        ensure!(
            outcomes
                .iter()
                .flatten()
                .all(|outcome| matches!(Outcome::decode(outcome), Ok(Outcome::Committed(_))))
        );
        Ok(took)
    }

    fn read(&self, read: &Read) -> Result<Reply> {
        let view = self.store.view(self.id, Reach::Disk)?;
        Ok(quorate_entity::read(&view, view.head().applied, read)?)
    }

    fn lookup(&self, paths: &[&str]) -> Result<ReadSet> {
        let (_, read) = Read::lookups(scope(), paths.iter().map(|path| key(path)).collect(), None)?.remove(0);
        Ok(self.read(&read.observing())?.observed)
    }

    fn list(&self, order: &str, times: u32) -> Result<Duration> {
        let inbox = vec![filter("folder", Op::Equal, text("inbox"))];
        let newest =
            pb::Query { limit: Some(20), ..query(&self.root, "Message", inbox, &[&format!("-{order}")]) };
        let ((_, read), began) = (Read::query(scope(), None, newest, None)?, ThreadTime::now());
        for _ in 0..times {
            ensure!(self.read(&read)?.body.len() > 20 * 400);
        }
        Ok(began.elapsed() / times)
    }

    fn flag(&mut self) -> Result<Duration> {
        let mut took = Duration::ZERO;
        for count in 0..10_000 {
            let number = count % 100 + 1;
            let observed = self.lookup(&[&self.root, &format!("{}/Message/{number}", self.root)])?;
            let txn = self
                .txn(observed, vec![upsert(&self.root, &[("unread", int(count))]), self.message(number)])?;
            took += self.apply(vec![txn])?;
        }
        Ok(took / 10_000)
    }

    /// Applies, back to back, transactions whose check is a long scan, until the index that they ask
    /// for has been built in between.
    fn outgrow_scans(&mut self) -> Result<Duration> {
        let empty = vec![filter("size", Op::Equal, int(0))];
        let (_, read) = Read::query(scope(), None, query(&self.root, "Message", empty, &[]), None)?;
        let (observed, began) = (self.read(&read.observing())?.observed, Instant::now());
        loop {
            let txns = (0..4).map(|_| self.txn(observed.clone(), vec![upsert(&self.root, &[])]));
            let txns = txns.collect::<Result<_>>()?;
            if self.apply(txns)? < Duration::from_millis(2) {
                return Ok(began.elapsed());
            }
        }
    }

    /// Each booking reads the root and its own hour, and is applied after others that it has not seen.
    fn book(&mut self, batch: i64) -> Result<Duration> {
        const BOOKINGS: i64 = 51_200;
        let (mut took, mut in_flight) = (Duration::ZERO, Vec::new());
        let create = self.txn(ReadSet::default(), vec![upsert(&self.root, &[])])?;
        self.apply(vec![create])?;
        for _ in 0..BOOKINGS / batch {
            let mut txns = Vec::new();
            for start in (0..batch).map(|_| fastrand::i64(1..1 << 60)) {
                let hour = vec![
                    filter("start", Op::GreaterThanOrEqual, int(start)),
                    filter("start", Op::LessThan, int(start + 60)),
                ];
                let (_, clashes) = Read::query(scope(), None, query(&self.root, "Event", hour, &[]), None)?;
                let mut observed = self.lookup(&[&self.root])?;
                observed.merge(self.read(&clashes.observing())?.observed)?;
                txns.push(self.txn(
                    observed,
                    vec![build::insert(&format!("{}/Event/{start}", self.root), &[("start", int(start))])],
                )?);
            }
            took += self.apply(std::mem::replace(&mut in_flight, txns))?;
        }
        Ok((took + self.apply(in_flight)?) / BOOKINGS as u32)
    }
}
