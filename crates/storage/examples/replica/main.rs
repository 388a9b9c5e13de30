//! Measures what one replica's storage costs under `mail`, with no network and no protocol: CPU,
//! the latency of a synced vote and of reads, write amplification, space, and the time to restart.

mod mail;

use std::collections::{HashMap, VecDeque};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use clap::Parser;
use cpu_time::{ProcessTime, ThreadTime};
use mail::Mailbox;
use quorate_entity::Catalog;
use quorate_protocol::{
    AcceptorState, Advance, Batch, Confirmed, Disk, Effort, Forecast, GroupId, Head, Outlook, Record, Shard,
    Slot, Stamp, Vote,
};
use quorate_storage::{Options, Reach, Store};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Votes arrive in bunches this far apart, and are applied this many bunches later.
const TICK: Duration = Duration::from_millis(4);
const TICKS_TO_CHOOSE: usize = 16;

#[derive(Parser)]
struct Args {
    /// A folder to create, and to delete at the end.
    dir: PathBuf,
    /// Measure nothing: add the users to a stopped node's data folder. Do it to all five of a demo.
    #[arg(long)]
    fill: bool,
    #[arg(long, default_value_t = 500_000)]
    users: usize,
    /// Each user begins with so many messages with bodies, after one without.
    #[arg(long, default_value_t = 0)]
    messages: usize,
    /// Writes a second.
    #[arg(long, default_value_t = 8000)]
    rate: usize,
    /// Reads a second.
    #[arg(long, default_value_t = 12_000)]
    reads: usize,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// How many times to run for that long. Each gets a line.
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// The share of writes that deliver a message.
    #[arg(long, default_value_t = 0.3)]
    deliveries: f64,
    /// The share of slots that are confirmed only after their apply.
    #[arg(long, default_value_t = 0.2)]
    unconfirmed: f64,
    /// Delete a mailbox's oldest message once it has more than this many.
    #[arg(long, default_value_t = usize::MAX)]
    keep: usize,
    /// Pick users evenly instead of with skew.
    #[arg(long)]
    uniform: bool,
    /// How much faster than the real clock the transactions' stamps run, so that outcomes expire.
    #[arg(long, default_value_t = 1)]
    hasten: u64,
    /// Store random bytes, instead of text that compresses to half.
    #[arg(long)]
    incompressible: bool,
    #[arg(long, default_value_t = 512)]
    cache_mib: usize,
}

impl Args {
    fn pick(&self) -> usize {
        if self.uniform { fastrand::usize(..self.users) } else { mail::skewed(self.users) }
    }

    /// Calls `tick` at the pace of [`TICK`] for one round. Returns the CPU time that this thread used.
    fn paced(&self, mut tick: impl FnMut() -> Result<()>) -> Result<Duration> {
        let (began, cpu) = (Instant::now(), ThreadTime::now());
        for count in 0..self.seconds as u32 * per_second() as u32 {
            thread::sleep((TICK * count).saturating_sub(began.elapsed()));
            tick()?;
        }
        Ok(cpu.elapsed())
    }
}

fn per_second() -> usize {
    1000 / TICK.as_millis() as usize
}

type Bunch = Vec<(GroupId, Vote)>;

fn main() -> Result<()> {
    let args = Args::parse();
    mail::INCOMPRESSIBLE.store(args.incompressible, std::sync::atomic::Ordering::Relaxed);
    let options = Options { shards: 256, partitions: 1, cache_bytes: args.cache_mib << 20 };
    if args.fill {
        return preload(&args, &Store::open(&args.dir, &options)?.0).map(drop);
    }
    fs::create_dir(&args.dir).context("the folder must not exist yet")?;
    let (store, _) = Store::open(&args.dir, &options)?;
    store.raise_version(*quorate_protocol::version::supported().end())?;
    store.set_catalog(Catalog::from_yaml(mail::INDEX)?)?;
    let mut mailboxes = preload(&args, &store)?;
    let began = Instant::now();
    for _ in 0..args.rounds {
        round(&args, &store, &mut mailboxes, began)?;
    }
    drop(store);
    restart(&args, &options)?;
    Ok(fs::remove_dir_all(&args.dir)?)
}

/// The same in every run.
fn preload(args: &Args, store: &Store) -> Result<Vec<Mailbox>> {
    fastrand::seed(1);
    let mut mailboxes = vec![Mailbox::default(); args.users];
    for (user, mailbox) in mailboxes.iter_mut().enumerate() {
        let bodies = [0].into_iter().chain((0..args.messages).map(|_| mail::body_size()));
        let entries = Vec::from_iter(bodies.map(|body| mailbox.write(user, true, body, args.keep, 1)));
        store.apply(mail::group(user), &entries, Head { applied: mailbox.slot, ..Head::default() })?;
    }
    store.sync()?;
    Ok(mailboxes)
}

fn round(args: &Args, store: &Store, mailboxes: &mut [Mailbox], began: Instant) -> Result<()> {
    let (cpu, written, wall) = (ProcessTime::now(), bytes_written()?, Instant::now());
    let (to_vote, votes) = mpsc::sync_channel(256);
    let payload = |mailboxes: &[Mailbox]| mailboxes.iter().map(|mailbox| mailbox.written).sum::<usize>();
    let (payload_before, mut read_times) = (payload(mailboxes), Vec::new());
    let mut peak = 0;
    let (making, reading, Replicated { syncs, voting, applying }) = thread::scope(|scope| -> Result<_> {
        let replica = scope.spawn(move || replicate(args, store, &votes));
        let reader =
            scope.spawn(|| args.paced(|| read(args, store, args.reads / per_second(), &mut read_times)));
        let making = args.paced(|| {
            if fastrand::usize(..per_second() / 10) == 0 {
                peak = peak.max(store.folder_bytes());
            }
            let now = 2 + began.elapsed().as_micros() as u64 * args.hasten;
            let bunch: Bunch = (0..args.rate / per_second()).map(|_| propose(args, mailboxes, now)).collect();
            Ok(to_vote.send(bunch)?)
        });
        drop(to_vote);
        let replicated = replica.join().expect("no panic")?;
        Ok((making?, reader.join().expect("no panic")?, replicated))
    })?;
    let writes = (args.rate as u64 * args.seconds) as f64;
    let each = |cpu: Duration| cpu.as_secs_f64() * 1e6 / writes;
    println!(
        "{:.0} writes/s | CPU us: write {:.1} (vote {:.1}, apply {:.1}), read {:.1} | \
         sync ms {} | read ms {} | amplification {:.1} | MB: live {}, folder {} (peak {}), log {}",
        writes / wall.elapsed().as_secs_f64(),
        each(cpu.elapsed() - making - reading),
        each(voting),
        each(applying),
        reading.checked_div(read_times.len() as u32).unwrap_or_default().as_secs_f64() * 1e6,
        percentiles(syncs),
        percentiles(read_times),
        (bytes_written()? - written) as f64 / (payload(mailboxes) - payload_before) as f64,
        mailboxes.iter().map(Mailbox::live_bytes).sum::<usize>() / 1_000_000,
        store.folder_bytes() / 1_000_000,
        peak / 1_000_000,
        store.sizes().log / 1_000_000,
    );
    Ok(())
}

fn propose(args: &Args, mailboxes: &mut [Mailbox], now: u64) -> (GroupId, Vote) {
    let user = args.pick();
    let entry =
        mailboxes[user].write(user, fastrand::f64() < args.deliveries, mail::body_size(), args.keep, now);
    (mail::group(user), Vote { slot: mailboxes[user].slot, ballot: Default::default(), entry })
}

struct Replicated {
    /// How long each synced write took.
    syncs: Vec<Duration>,
    /// The CPU time of the replica's thread, in two parts. RocksDB's own come on top.
    voting: Duration,
    applying: Duration,
}

/// Loads, votes, forecasts, and later applies and confirms, as a seat does.
fn replicate(args: &Args, store: &Store, votes: &mpsc::Receiver<Bunch>) -> Result<Replicated> {
    let (mut syncs, mut undecided, mut records) = (Vec::new(), VecDeque::new(), Vec::new());
    let (mut forecasts, mut applying) = (HashMap::<GroupId, Vec<Forecast>>::new(), Duration::ZERO);
    loop {
        let bunch = Vec::from_iter(votes.recv().into_iter().chain(votes.try_iter()).flatten());
        if bunch.is_empty() && undecided.is_empty() {
            return Ok(Replicated { syncs, voting: ThreadTime::now().as_duration() - applying, applying });
        }
        for (group, vote) in &bunch {
            let pledge = AcceptorState { highest: vote.slot, ..store.load(*group)?.acceptor };
            records.extend([Record::AcceptorState(*group, pledge), Record::Vote(*group, vote.clone())]);
        }
        let began = Instant::now();
        store.append(
            Default::default(),
            Batch { records: std::mem::take(&mut records), stamp: Stamp::default() },
        );
        store.sync()?;
        syncs.push(began.elapsed());

        let began = ThreadTime::now();
        for (group, vote) in &bunch {
            let (after, earlier) = (store.load(*group)?.head.applied, forecasts.entry(*group).or_default());
            if vote.slot.since(after) == earlier.len() as u64 + 1 {
                let entries = vec![vote.entry.clone()];
                earlier.extend(store.forecast(&Outlook {
                    group: *group,
                    after,
                    earlier: earlier.clone(),
                    entries,
                })?);
            }
        }
        let left = if bunch.is_empty() { 0 } else { TICKS_TO_CHOOSE };
        undecided.push_back(bunch);
        for (group, vote) in undecided.drain(..undecided.len().saturating_sub(left)).flatten() {
            let (mut own, pledge) =
                (forecasts.remove(&group).unwrap_or_default(), store.load(group)?.acceptor);
            forecasts.extend((own.len() > 1).then(|| (group, own.split_off(1))));
            let head = Head { applied: vote.slot, ..Head::default() };
            let confirmed = Slot(vote.slot.0 - u64::from(fastrand::f64() < args.unconfirmed));
            let advance =
                Advance { group, entries: vec![vote.entry], head, confirmed, forecasts: own, attested: None };
            let confirmed =
                Confirmed { slot: vote.slot, digest: store.advance(&advance, Effort::Long)?.digest };
            let state = AcceptorState { confirmed, ..pledge };
            records.extend([Record::Unvote(group, vote.slot), Record::AcceptorState(group, state)]);
        }
        applying += began.elapsed();
    }
}

fn read(args: &Args, store: &Store, count: usize, times: &mut Vec<Duration>) -> Result<()> {
    // One user in five is at home in this replica's region.
    for user in (0..count).map(|_| args.pick() / 5 * 5) {
        let (group, read, began) = (mail::group(user), mail::read(user), Instant::now());
        if store.cached_listing(group, &read).is_none() {
            let view = store.view(group, Reach::Disk)?;
            store.offer_listing(&view, &read, &quorate_entity::read(&view, view.head().applied, &read)?);
        }
        times.push(began.elapsed());
    }
    Ok(())
}

/// Opens the store again, reads with nothing cached, not even by the kernel, and scans all groups.
fn restart(args: &Args, options: &Options) -> Result<()> {
    let began = Instant::now();
    let (store, _) = Store::open(&args.dir, options)?;
    let opened = began.elapsed();
    for file in files(&args.dir)?.iter().filter_map(|path| fs::File::open(path).ok()) {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    let mut cold = Vec::new();
    read(args, &store, 1000, &mut cold)?;
    let ((first, last), began, mut groups) = (Shard(0).bounds(1), Instant::now(), 0.0);
    store.scan(first, last, &mut |_, _, _| {
        groups += 1.0;
        ControlFlow::Continue(())
    })?;
    let rate = groups / began.elapsed().as_secs_f64() / 1e6;
    println!(
        "opened in {opened:.2?} | cold read ms {} | scanned {rate:.1} million groups/s",
        percentiles(cold)
    );
    Ok(())
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |share: f64| {
        times.get((times.len() as f64 * share) as usize).map_or(0.0, |it| it.as_secs_f64() * 1e3)
    };
    format!("p50 {:.2} p99 {:.2} p99.9 {:.2}", at(0.5), at(0.99), at(0.999))
}

/// What this process has passed to `write`, to files or anywhere else.
fn bytes_written() -> Result<u64> {
    let counters = fs::read_to_string("/proc/self/io")?;
    Ok(counters.lines().find_map(|line| line.strip_prefix("wchar: ")).context("no wchar")?.parse()?)
}

fn files(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for database in fs::read_dir(dir)? {
        files.extend(fs::read_dir(database?.path())?.filter_map(|file| Some(file.ok()?.path())));
    }
    Ok(files)
}
