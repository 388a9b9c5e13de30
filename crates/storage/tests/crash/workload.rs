//! Uses a store as a node does, from several threads, and checks all that it answers meanwhile.
//!
//! One thread for each shard changes that shard's groups (see [`crate::replica`]). One thread syncs.
//! Others read, hold views across checkpoints, export states, and change the catalog and a local value.

use std::collections::{BTreeSet, VecDeque};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use parking_lot::{Condvar, Mutex};
use quorate_entity::Catalog;
use quorate_protocol::{Batch, Disk, Entry, Head, Page, Partition, Record, Seq, Shard, Stamp};
use quorate_storage::{Error, Reach, Store, View};
use serde::{Deserialize, Serialize};

use crate::child::Notes;
use crate::history::Note;
use crate::logs::{self, Logs, SHARDS, User};
use crate::replica::Replica;
use crate::state::{COUNTER, Records, State, read_view};

/// How many syncs are tried after the first has failed. None of them may succeed falsely.
const SYNCS_AFTER_FAILURE: usize = 3;
const HELD_VIEWS: usize = 6;

/// What one run of the workload does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Decides the groups' logs and the store's options. All runs on one disk have the same.
    pub seed: u64,
    /// See [`Logs::has_bad_block`]. The scrubber runs only then.
    pub has_bad_block: bool,
    /// Decides the steps of this run.
    pub run: u64,
    /// How many steps are taken in each shard.
    pub steps: usize,
    /// The average pause between two steps, which gives the store's own threads time to work.
    pub pause: Duration,
}

/// How far batches have got.
#[derive(Default)]
struct Progress {
    has_batches: bool,
    /// By partition.
    synced: Vec<Seq>,
    has_failed: bool,
}

/// What the threads of a run share.
pub struct Node<'a> {
    pub store: Store,
    /// The store of another replica, which has only chosen entries and supplies the pages to install.
    pub peer: Store,
    /// The first of several pages of a state that no group ever has.
    pub stray_page: Page,
    pub logs: Logs,
    pub notes: &'a Notes,
    /// By partition, what its batches have written once all that are appended have been synced.
    pub records: Vec<Mutex<Records>>,
    progress: Mutex<Progress>,
    signal: Condvar,
    is_over: AtomicBool,
}

/// Opens the store in `folder`, takes the plan's steps unless the disk fails, and closes it.
pub fn run(folder: &Path, peers: &Path, plan: &Plan, notes: &Notes) {
    let (logs, options) = (Logs::new(plan.seed, plan.has_bad_block), crate::options(plan.seed));
    let (store, saved) = match Store::open(folder, &options) {
        Ok(opened) => opened,
        Err(error) => return notes.failed(error),
    };
    notes.say(Note::Opened);
    let state = match State::read(&store, &saved, folder, &logs) {
        Ok(state) => state,
        Err(error) => return notes.failed(error),
    };
    notes.say(Note::Found(state.clone()));
    if plan.steps == 0 {
        return;
    }
    if plan.has_bad_block {
        store.scrub_every(Duration::from_secs(1));
    }
    let other = |name| Store::open(&peers.join(name), &crate::roomy_options()).unwrap().0;
    let peer = other("source");
    let synced = state.records.iter().map(|records| records.stamp.seq).collect();
    let node = &Node {
        store,
        stray_page: stray_page(&peer),
        peer,
        logs,
        notes,
        records: state.promised_records().map(Mutex::new).collect(),
        progress: Mutex::new(Progress { synced, ..Progress::default() }),
        signal: Condvar::new(),
        is_over: AtomicBool::new(false),
    };
    let mut random = Rng::with_seed(plan.run);
    let (state, target) = (&state, &other("target"));
    thread::scope(|scope| {
        let mut spawn = |work: Box<dyn FnOnce(Rng) -> Result<()> + Send>| {
            let random = random.fork();
            scope.spawn(move || work(random).unwrap_or_else(|error| notes.failed(error)))
        };
        spawn(Box::new(|_| node.keep_syncing()));
        spawn(Box::new(|random| node.keep_reading(plan, random)));
        spawn(Box::new(|random| node.keep_exporting(target, plan, random)));
        spawn(Box::new(|random| node.keep_configuring(state.counter, plan, random)));
        let replica =
            |shard| spawn(Box::new(move |random| Replica::new(node, shard, state, random).run(plan)));
        let replicas = Vec::from_iter((0..SHARDS).map(Shard).map(replica));
        let results = Vec::from_iter(replicas.into_iter().map(|thread| thread.join()));
        node.is_over.store(true, SeqCst);
        assert!(results.iter().all(Result::is_ok));
    });
}

fn stray_page(peer: &Store) -> Page {
    let (mut random, id) = (Rng::with_seed(0), 1000);
    let messages =
        (100..103).map(|message| logs::upsert(id, message, vec![1; 600_000], &mut random)).collect();
    let entry = Entry { txns: [logs::transaction(1, messages, &mut random)].into(), ..Entry::default() };
    peer.apply(logs::group_of(id), std::slice::from_ref(&entry), Head::default().after(&entry)).unwrap();
    peer.export(logs::group_of(id), None).unwrap().unwrap()
}

impl Node<'_> {
    /// Appends the batch that `change` makes. It is given the partition's records to bring up to date.
    pub fn append(
        &self,
        partition: Partition,
        forgotten: Vec<User>,
        change: impl FnOnce(&mut Records) -> Vec<Record>,
    ) -> Seq {
        let mut records = self.records[partition.index()].lock();
        records.stamp = Stamp { life: 7, seq: Seq(records.stamp.seq.0 + 1) };
        let batch = Batch { records: change(&mut records), stamp: records.stamp };
        self.notes.say(Note::Appending(partition, records.clone(), forgotten));
        self.store.append(partition, batch);
        self.progress.lock().has_batches = true;
        self.signal.notify_all();
        records.stamp.seq
    }

    /// Waits until a batch has been synced.
    pub fn wait_for(&self, partition: Partition, seq: Seq) -> Result<()> {
        let mut progress = self.progress.lock();
        self.signal.wait_while(&mut progress, |it| it.synced[partition.index()] < seq && !it.has_failed);
        ensure!(progress.synced[partition.index()] >= seq, Error::Io("an earlier sync failed".into()));
        Ok(())
    }

    /// Counts something that a run should be seen to do.
    pub fn reached(&self, what: &str) {
        self.notes.say(Note::Reached(what.into()));
    }

    fn keep_syncing(&self) -> Result<()> {
        let mut failures = 0;
        while !self.is_over.load(SeqCst) && failures <= SYNCS_AFTER_FAILURE {
            let mut progress = self.progress.lock();
            self.signal.wait_while_for(&mut progress, |it| !it.has_batches, Duration::from_millis(20));
            if !std::mem::take(&mut progress.has_batches) {
                continue;
            }
            drop(progress);
            match self.store.sync() {
                Ok(stamps) => {
                    for (partition, stamp) in stamps {
                        self.notes.say(Note::Synced(partition, stamp));
                        self.progress.lock().synced[partition.index()] = stamp.seq;
                    }
                }
                Err(error) => {
                    failures += 1;
                    self.progress.lock().has_failed = true;
                    self.signal.notify_all();
                    self.notes.failed(error);
                    self.append(Partition(0), Vec::new(), |_| Vec::new());
                }
            }
            self.signal.notify_all();
        }
        Ok(())
    }

    /// Sleeps for about so many of the plan's pauses. Returns whether the run goes on.
    fn rest(&self, pauses: u32, plan: &Plan, random: &mut Rng) -> bool {
        for _ in 0..random.u32(1..=2 * pauses) {
            thread::sleep(plan.pause);
            if self.is_over.load(SeqCst) {
                return false;
            }
        }
        true
    }

    /// A view must show one moment, both when it races with writers and long after it was taken.
    fn keep_reading(&self, plan: &Plan, mut random: Rng) -> Result<()> {
        let mut held = VecDeque::<(User, View, bool)>::new();
        while self.rest(1, plan, &mut random) {
            let user = random.usize(self.logs.users());
            let reach = random.choice([Reach::Memory, Reach::Disk, Reach::Sweep]).unwrap();
            let read =
                self.store.view(self.logs.group(user), reach).map_err(anyhow::Error::from).and_then(|view| {
                    Ok((read_view(&view, &self.logs, user, random.bool())?.0, view.reaching(Reach::Disk)))
                });
            match self.logs.unless_damaged(read) {
                Err(error) if reach == Reach::Memory && error.downcast_ref() == Some(&Error::WouldBlock) => {}
                read => held.extend(read?.map(|(is_wrong, view)| (user, view, is_wrong))),
            }
            if held.len() > HELD_VIEWS {
                // The oldest is seldom the one to go, so some are held for most of the run.
                self.read_again(held.remove(random.usize(..40).min(HELD_VIEWS)).unwrap(), random.bool())?;
            }
        }
        held.into_iter().try_for_each(|held| self.read_again(held, false))
    }

    fn read_again(&self, (user, view, was_wrong): (User, View, bool), reverse: bool) -> Result<()> {
        let read = self.logs.unless_damaged(read_view(&view, &self.logs, user, reverse))?;
        ensure!(read.is_none_or(|(is_wrong, _)| is_wrong == was_wrong), "a view of user {user} has changed");
        Ok(())
    }

    /// All pages of a transfer must show one moment, however slowly they are fetched.
    fn keep_exporting(&self, target: &Store, plan: &Plan, mut random: Rng) -> Result<()> {
        let mut filled = BTreeSet::new();
        while self.rest(4, plan, &mut random) {
            let user = random.usize(self.logs.users());
            let (group, shard) = (self.logs.group(user), self.logs.shard(user));
            if !filled.insert(user) {
                filled.retain(|&other| other == user || self.logs.shard(other) != shard);
                let batch = Batch { records: vec![Record::Forget(shard)], stamp: Stamp::default() };
                target.append(shard.partition(logs::PARTITIONS), batch);
                target.sync().unwrap();
            }
            let mut from = None;
            while let Some(page) = self.store.export(group, from.as_ref())? {
                target.install(group, &page).unwrap();
                if page.next.is_none() {
                    read_view(&target.view(group, Reach::Disk).unwrap(), &self.logs, user, false)?;
                    self.reached(if from.is_some() { "an export of several pages" } else { "an export" });
                    break;
                }
                from = page.next;
                self.rest(4, plan, &mut random);
            }
        }
        Ok(())
    }

    fn keep_configuring(&self, mut counter: u64, plan: &Plan, mut random: Rng) -> Result<()> {
        while self.rest(8, plan, &mut random) {
            if random.u8(..8) == 0 {
                self.store.checkpoint()?;
            } else if random.bool() {
                counter += 1;
                self.notes.say(Note::Counting(counter));
                self.store.set_local(COUNTER, &counter.to_le_bytes())?;
                self.notes.say(Note::Counted);
            } else {
                self.store.set_catalog(if random.u8(..3) == 0 {
                    Catalog::default()
                } else {
                    logs::catalog()
                })?;
            }
        }
        Ok(())
    }
}
