//! Work that blocks on the disk, done outside the host so that it stalls no other group.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::context::Env;
use crate::divergence::Purpose;
use crate::listing::{drop_known, list};
use crate::rules::Rule;
use crate::{
    AcceptorState, Advance, Advanced, Digest, Disk, Effort, Entry, FetchItem, Fetched, Forecast, Fork,
    GroupId, Head, History, Instant, Items, Landmark, ListGroups, LogDigest, Need, NodeId, Outlook, Page,
    Provenance, Recheck, RegionSet, Shard, ShardMessage, Slot, SlotDigest, Stored, Tenant, Testimony, TxnId,
};

/// A reply to a fetch, or a page of a list of groups, ends with the item that takes it past this many bytes.
pub(crate) const REPLY_BYTES: usize = 1 << 20;
/// The limit for the entries of a group that is far behind. It gets one reply in each round trip, and in that time
/// its leader may write this much. With smaller replies, a replica could never catch up with that.
const LONG_REPLY_BYTES: usize = 8 << 20;
/// A reply has at most this many entries of one group.
const MAX_ENTRIES: usize = 1024;
/// At most this many groups catch up in one write, because a client of any of them waits for all.
const MAX_IN_BULK: usize = 16;
const SMALL_WRITE: usize = 16 << 10;

/// A piece of work for the disk. Jobs may run on any thread, in any order, and side by side.
#[derive(Clone, Debug)]
pub struct Job(pub(crate) Work);

/// The result of a job, for [`Host::done`](crate::Host::done).
#[derive(Clone, Debug)]
pub struct Done(pub(crate) Finished);

#[derive(Clone, Debug)]
pub(crate) enum Work {
    Load {
        group: GroupId,
        background: bool,
    },
    Apply {
        advance: Advance,
        /// No client of this node waits for the apply, and none is likely to, because this region is not one of the
        /// group's lease regions.
        can_wait: bool,
    },
    ApplyInBulk(Vec<Advance>),
    /// Executes entries that have been voted for, and stores nothing.
    Forecast(Outlook),
    /// Applies an entry that a quick apply has declined.
    ApplyAtLength {
        advance: Advance,
        background: bool,
    },
    /// Keeps a stopped group's copy aside, and then installs the last page of the one that replaces it.
    Replace {
        group: GroupId,
        page: Box<Page>,
    },
    /// Finds the groups whose digests here differ from a peer's.
    Compare(Vec<SlotDigest>),
    ReadHistory {
        group: GroupId,
        purpose: Purpose,
    },
    /// Finds out how a copy that the disk has mended came to be.
    Examine(GroupId),
    /// Executes the unconfirmed slots of a state that was installed.
    Recheck(GroupId),
    /// Finds out whether these entries, in the slots that follow `after`, give the log that digest.
    Prove {
        group: GroupId,
        after: Slot,
        entries: Vec<Entry>,
        hash: u64,
    },
    Install {
        group: GroupId,
        page: Box<Page>,
        /// The state is to repair a damaged copy, and may be wrong where that is right. So the copy is kept aside if it can be
        /// read again by now. Script: damage/a_copy_that_is_mended_during_its_repair_is_kept_aside
        keeps_readable: bool,
        background: bool,
    },
    FetchReply {
        peer: NodeId,
        items: Vec<FetchItem>,
        /// The groups among those whose state is known to be wrong, and is not to be sent.
        withheld: Vec<GroupId>,
        background: bool,
        max_bytes: usize,
    },
    ListGroups {
        peer: NodeId,
        shard: Shard,
        request: ListGroups,
        last: GroupId,
    },
    /// Drops from a peer's listing whatever this disk already has.
    DropKnown {
        shard: Shard,
        token: u64,
        items: Items,
    },
}

#[derive(Clone, Debug)]
pub(crate) enum Finished {
    Loaded {
        group: GroupId,
        stored: Stored,
    },
    Written(Written),
    WrittenInBulk(Vec<Written>),
    /// Ends a job that may take long, and that so says nothing of whether the disk hangs.
    WrittenAtLength(Written),
    Compared(Vec<GroupId>),
    HistoryRead {
        group: GroupId,
        purpose: Purpose,
        history: History,
        acceptor: AcceptorState,
    },
    Examined(GroupId, Slot, Option<Provenance>),
    Rechecked(GroupId, Option<Recheck>),
    /// Has the entries that have proved to be the chosen ones, which may be none.
    Proved {
        group: GroupId,
        after: Slot,
        entries: Vec<Entry>,
    },
    FetchAnswered {
        peer: NodeId,
        fetched: Vec<(GroupId, Fetched)>,
        /// The `need` and the `after` of each item.
        needs: Vec<(Need, Slot)>,
        background: bool,
    },
    GroupsListed {
        peer: NodeId,
        shard: Shard,
        life: u64,
        listing: ShardMessage,
    },
    KnownDropped {
        shard: Shard,
        token: u64,
        items: Items,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct Written {
    pub group: GroupId,
    pub change: Change,
}

/// What a job has done to a group's rows.
#[derive(Clone, Debug)]
pub(crate) enum Change {
    /// It has applied some entries, or none if the next one needs a long apply.
    Applied { head: Head, digest: Digest, digests_before: Vec<Digest>, outcomes: Vec<(TxnId, Option<Bytes>)> },
    /// It has moved the head of a damaged group past the entries with these transactions.
    Passed { head: Head, txns: Vec<TxnId> },
    /// It has changed nothing, and says what some entries would do.
    Foreseen(Vec<Forecast>),
    /// It has stored a page that was not the last.
    Staged,
    /// It has installed a state with that digest, or without one if the state is damaged.
    Installed(Head, Option<Digest>),
}

impl Written {
    fn applied(advance: &Advance, advanced: Advanced) -> Written {
        let Advanced { head, digest, digests_before, outcomes, is_damaged } = advanced;
        let ids = advance.entries.iter().flat_map(|entry| entry.txns.iter()).map(|txn| txn.id);
        let change = if is_damaged && !Rule::DamagedCopyDecidesNothing.is_off() {
            Change::Passed { head, txns: ids.take(outcomes.len()).collect() }
        } else {
            Change::Applied { head, digest, digests_before, outcomes: ids.zip(outcomes).collect() }
        };
        Written { group: advance.group, change }
    }

    fn foreseen<D: Disk>(disk: &D, outlook: &Outlook) -> Result<Written, D::Error> {
        Ok(Written { group: outlook.group, change: Change::Foreseen(disk.forecast(outlook)?) })
    }

    fn installed<D: Disk>(disk: &D, group: GroupId, page: &Page) -> Result<Written, D::Error> {
        let change = match page.next {
            None => Change::Installed(page.head, disk.digest(group, page.head.applied)?),
            Some(_) => Change::Staged,
        };
        Ok(Written { group, change })
    }
}

/// The quick jobs that have not come back. A disk that hangs on reads need not delay any sync, so only these
/// show it. Long jobs and reads of histories are not counted, or one of them would silence the whole node.
#[derive(Clone, Debug, Default)]
pub(crate) struct Jobs {
    running: usize,
    /// When a job last came back, or when the first of the running ones was started.
    moved: Instant,
    /// When each load, forecast or quick apply began that a client may be waiting for. A group has one of those at a time.
    awaited: FxHashMap<GroupId, Instant>,
    /// How long the oldest of those had taken, when that was last measured.
    pub delay: Duration,
}

impl Jobs {
    pub fn finish(&mut self, now: Instant, finished: &Finished) {
        self.running = self.running.saturating_sub(1);
        self.moved = now;
        if let Finished::Loaded { group, .. } | Finished::Written(Written { group, .. }) = finished {
            self.awaited.remove(group);
        }
    }

    pub fn measure_delay(&mut self, now: Instant) {
        self.delay = self.awaited.values().min().map_or(Duration::ZERO, |&began| now.since(began));
    }
}

impl Env {
    pub fn start(&mut self, work: Work) {
        if let Work::Load { group, background: false }
        | Work::Apply { advance: Advance { group, .. }, .. }
        | Work::Forecast(Outlook { group, .. }) = work
        {
            self.jobs.awaited.insert(group, self.now);
        }
        let job = Job(work);
        if job.long_for().is_none() && !job.reads_a_history() {
            if self.jobs.running == 0 {
                self.jobs.moved = self.now;
            }
            self.jobs.running += 1;
        }
        self.out.jobs.push(job);
    }

    /// Applies entries in the background, in one job with the groups before if there is room. Threads that
    /// each write one small group mostly wait for each other.
    pub fn apply_in_bulk(&mut self, advance: Advance) {
        let bytes =
            |advances: &[Advance]| advances.iter().flat_map(|it| &it.entries).map(Entry::size).sum::<usize>();
        match self.out.jobs.last_mut() {
            Some(Job(Work::ApplyInBulk(advances)))
                if advances.len() < MAX_IN_BULK && bytes(advances) < self.settings.large_entry =>
            {
                advances.push(advance)
            }
            _ => self.start(Work::ApplyInBulk(vec![advance])),
        }
    }

    /// Whether quick jobs are running, and none has come back for a long time.
    /// Script: health/a_hung_disk_is_a_dark_node
    pub fn is_disk_hung(&self) -> bool {
        self.jobs.running > 0 && self.now.since(self.jobs.moved) > 2 * self.settings.suspect_after
    }

    /// Whether some load or apply is overdue, however many other jobs come back. Most jobs need only memory, so a disk
    /// that hangs may show in no other way. The node then stops being well. It does not fall silent, because a heavy
    /// load can make the disks of all regions late at once.
    /// Script: health/jobs_that_come_back_do_not_hide_one_that_hangs
    pub fn is_disk_late(&self) -> bool {
        self.jobs.delay > 2 * self.settings.suspect_after
    }

    /// Whether the disk is late, and some other region is better placed to serve this node's clients.
    pub fn gives_way_to_peers(&self) -> bool {
        self.is_disk_late() && self.links.all.iter().any(|(peer, _)| self.is_healthy(peer))
    }
}

impl Job {
    /// If the job may take seconds, the tenant that it works for. It must then run where no other kind of job
    /// waits for it. Work that no client has asked for is the default tenant's.
    pub fn long_for(&self) -> Option<Tenant> {
        matches!(self.0, Work::ApplyAtLength { .. } | Work::Replace { .. } | Work::Recheck(_))
            .then(|| self.tenant())
    }

    /// The tenant whose recent commits the job applies. All other work, catch-up included, is the default
    /// tenant's.
    pub fn tenant(&self) -> Tenant {
        match &self.0 {
            Work::Apply { advance: Advance { entries, .. }, .. }
            | Work::ApplyAtLength { advance: Advance { entries, .. }, background: false }
            | Work::Forecast(Outlook { entries, .. }) => {
                let txns = entries.iter().flat_map(|entry| entry.txns.iter());
                txns.map(|txn| txn.tenant).max().unwrap_or_default()
            }
            _ => Tenant::default(),
        }
    }

    /// The group of a long apply.
    pub fn long_apply_to(&self) -> Option<GroupId> {
        if let Work::ApplyAtLength { advance, .. } = &self.0 { Some(advance.group) } else { None }
    }

    /// About how many bytes of entries a long apply holds.
    pub fn long_bytes(&self) -> usize {
        match &self.0 {
            Work::ApplyAtLength { advance, .. } => advance.entries.iter().map(Entry::size).sum(),
            _ => 0,
        }
    }

    /// Whether no client waits for the job. It should then not delay the jobs that a client does wait for.
    pub fn is_background(&self) -> bool {
        match self.0 {
            Work::Load { background, .. }
            | Work::Install { background, .. }
            | Work::ApplyAtLength { background, .. }
            | Work::FetchReply { background, .. } => background,
            Work::Apply { .. } | Work::Forecast(_) | Work::Recheck(_) => false,
            Work::Replace { .. } | Work::Compare(_) | Work::ReadHistory { .. } => true,
            Work::Prove { .. } | Work::Examine(_) => true,
            Work::ApplyInBulk(_) | Work::ListGroups { .. } | Work::DropKnown { .. } => true,
        }
    }

    /// Whether the job can be held back for a few milliseconds, to be run with others, at no cost to this
    /// node's clients. A peer's client may wait that much longer for a confirmation.
    pub fn can_wait(&self) -> bool {
        matches!(self.0, Work::Apply { can_wait: true, .. } | Work::Install { background: true, .. })
    }

    /// The group that the job applies entries to, unless it does so in the background.
    pub fn applies_to(&self) -> Option<GroupId> {
        if let Work::Apply { advance, .. } = &self.0 { Some(advance.group) } else { None }
    }

    /// Whether the job is a small write, which would gain from [`Job::run_together`].
    pub fn is_small_write(&self) -> bool {
        match &self.0 {
            Work::Apply { advance: Advance { entries, .. }, .. }
            | Work::Forecast(Outlook { entries, .. }) => {
                entries.iter().map(Entry::size).sum::<usize>() <= SMALL_WRITE
            }
            Work::Install { page, keeps_readable: false, .. } => page.rows.len() <= SMALL_WRITE,
            _ => false,
        }
    }

    /// Runs them all: the loads among them as one read, the applies as one write, and the installs as
    /// another.
    pub fn run_together<D: Disk>(jobs: Vec<Job>, disk: &D) -> Result<Vec<Done>, D::Error> {
        let (mut advances, mut pages, mut done) = (Vec::new(), Vec::new(), Vec::with_capacity(jobs.len()));
        let loaded = |job: &Job| if let Work::Load { group, .. } = job.0 { Some(group) } else { None };
        disk.prefetch(&mut jobs.iter().filter_map(loaded));
        for job in jobs {
            match job.0 {
                Work::Apply { advance, .. } => advances.push(advance),
                Work::Install { group, page, keeps_readable: false, .. } => pages.push((group, page)),
                _ => done.push(job.run(disk)?),
            }
        }
        let outcomes = if advances.is_empty() { Vec::new() } else { disk.advance_in_bulk(&advances, true)? };
        let pages: Vec<_> = pages.iter().map(|(group, page)| (*group, &**page)).collect();
        if !pages.is_empty() {
            disk.install_in_bulk(&pages)?;
        }
        let applied = advances.iter().zip(outcomes).map(|(advance, it)| Written::applied(advance, it));
        let installed = pages.into_iter().map(|(group, page)| Written::installed(disk, group, page));
        let installed = installed.collect::<Result<Vec<_>, _>>()?;
        done.extend(applied.chain(installed).map(|written| Done(Finished::Written(written))));
        Ok(done)
    }

    /// Whether the job only reads one group's small records, so that it is safe to try on a cache and run
    /// again on a miss.
    pub fn is_load(&self) -> bool {
        matches!(self.0, Work::Load { .. })
    }

    /// Whether the job reads a group's history, which can take thousands of reads of the disk.
    pub fn reads_a_history(&self) -> bool {
        matches!(self.0, Work::ReadHistory { .. })
    }

    /// Tries the job on a disk that answers only from memory, and whose failures change nothing. A job that
    /// fails there, or that is of a kind which needs the real disk, is handed back to be [run](Job::run).
    pub fn try_run<D: Disk>(mut self, memory: &D) -> Result<Done, Job> {
        let finished = match &mut self.0 {
            &mut Work::Load { group, .. } => {
                load(memory, group).ok().map(|stored| Finished::Loaded { group, stored })
            }
            Work::Apply { advance, .. } => {
                let advanced = memory.advance(advance, Effort::Quick).ok();
                advanced.map(|advanced| Finished::Written(Written::applied(advance, advanced)))
            }
            Work::Forecast(outlook) => Written::foreseen(memory, outlook).ok().map(Finished::Written),
            Work::Compare(digests) => {
                // The real disk is left with the digests that differ, and those that memory does not have.
                digests.retain(|&(group, slot, theirs)| {
                    !memory.digest(group, slot).is_ok_and(|ours| ours.is_none_or(|ours| ours == theirs))
                });
                digests.is_empty().then(|| Finished::Compared(Vec::new()))
            }
            _ => None,
        };
        finished.map(Done).ok_or(self)
    }

    /// Does the work, which may block.
    pub fn run<D: Disk>(self, disk: &D) -> Result<Done, D::Error> {
        Ok(Done(match self.0 {
            Work::Load { group, .. } => Finished::Loaded { group, stored: load(disk, group)? },
            Work::Apply { advance, .. } => {
                Finished::Written(Written::applied(&advance, disk.advance(&advance, Effort::Quick)?))
            }
            Work::Forecast(outlook) => Finished::Written(Written::foreseen(disk, &outlook)?),
            Work::ApplyAtLength { advance, .. } => {
                Finished::WrittenAtLength(Written::applied(&advance, disk.advance(&advance, Effort::Long)?))
            }
            Work::Replace { group, page } => {
                disk.keep_aside(group)?;
                disk.install(group, &page)?;
                Finished::WrittenAtLength(Written::installed(disk, group, &page)?)
            }
            Work::Compare(digests) => Finished::Compared(compare(disk, digests)?),
            Work::ReadHistory { group, purpose } => {
                let history = disk.history(group)?;
                let is_damaged = history.digests.is_empty();
                let acceptor = if is_damaged { AcceptorState::default() } else { disk.load(group)?.acceptor };
                Finished::HistoryRead { group, purpose, history, acceptor }
            }
            Work::Recheck(group) => Finished::Rechecked(group, disk.recheck(group)?),
            Work::Examine(group) => {
                let Stored { head, provenance, .. } = disk.load(group)?;
                Finished::Examined(group, head.applied, provenance)
            }
            Work::Prove { group, after, mut entries, hash } => {
                if disk.log_digest(group, after, &entries)? != Some(hash)
                    && !Rule::VotesMustMatchTheLog.is_off()
                {
                    entries.clear();
                }
                Finished::Proved { group, after, entries }
            }
            Work::ApplyInBulk(advances) => {
                let each = advances.iter().zip(disk.advance_in_bulk(&advances, false)?);
                Finished::WrittenInBulk(
                    each.map(|(advance, outcomes)| Written::applied(advance, outcomes)).collect(),
                )
            }
            Work::Install { group, page, keeps_readable, .. } => {
                if keeps_readable && disk.load(group)?.provenance.is_some() {
                    disk.keep_aside(group)?;
                }
                disk.install(group, &page)?;
                Finished::Written(Written::installed(disk, group, &page)?)
            }
            Work::FetchReply { peer, items, withheld, background, max_bytes } => {
                let needs = items.iter().map(|item| (item.need, item.after)).collect();
                Finished::FetchAnswered {
                    peer,
                    needs,
                    fetched: answer_fetch(disk, items, &withheld, max_bytes)?,
                    background,
                }
            }
            Work::ListGroups { peer, shard, request, last } => Finished::GroupsListed {
                peer,
                shard,
                life: request.life,
                listing: list(disk, request, last)?,
            },
            Work::DropKnown { shard, token, items } => {
                Finished::KnownDropped { shard, token, items: drop_known(disk, items)? }
            }
        }))
    }
}

/// Loads a group, and drops a confirmation that may be an earlier copy's. Whether a damaged copy is the confirmed one is
/// decided when it can be read again.
fn load<D: Disk>(disk: &D, group: GroupId) -> Result<Stored, D::Error> {
    let mut stored = disk.load(group)?;
    let (saved, Some(copy)) = (stored.acceptor.confirmed, stored.provenance) else { return Ok(stored) };
    // Only the log still has the digest of a state that was installed and has been written since.
    // Script: confirm/an_installed_state_stays_confirmed
    if stored.confirmed() != saved
        && !(copy.installed == saved.slot && disk.digest(group, saved.slot)? == Some(saved.digest))
    {
        stored.acceptor.confirmed = Default::default();
    }
    Ok(stored)
}

fn compare<D: Disk>(disk: &D, digests: Vec<SlotDigest>) -> Result<Vec<GroupId>, D::Error> {
    let mut different = Vec::new();
    for (group, slot, theirs) in digests {
        different.extend(disk.digest(group, slot)?.filter(|&ours| ours != theirs).map(|_| group));
    }
    Ok(different)
}

fn answer_fetch<D: Disk>(
    disk: &D,
    items: Vec<FetchItem>,
    withheld: &[GroupId],
    max_bytes: usize,
) -> Result<Vec<(GroupId, Fetched)>, D::Error> {
    let mut bytes = 0;
    let answer = |item: FetchItem| {
        let is_withheld = withheld.contains(&item.group);
        let has_room = bytes < REPLY_BYTES.min(max_bytes);
        let fetched = if has_room { fetch_one(disk, &item, is_withheld, max_bytes)? } else { Fetched::Later };
        bytes += fetched.size();
        Ok((item.group, fetched))
    };
    items.into_iter().map(answer).collect()
}

/// Answers one item of a fetch: with entries if the log still has them, and otherwise with the state. A
/// replica that has nothing of the group gets the state, which is smaller than its history, unless the state
/// is damaged or withheld. Script: damage/a_damaged_replica_sends_its_log_to_one_that_has_nothing
fn fetch_one<D: Disk>(
    disk: &D,
    item: &FetchItem,
    is_withheld: bool,
    max_bytes: usize,
) -> Result<Fetched, D::Error> {
    let Stored { acceptor, head, provenance, .. } = load(disk, item.group)?;
    let confirmed = provenance.map_or(Slot(0), |_| acceptor.confirmed.slot);
    let testimony = provenance.map(|it| Testimony::new(head.applied, it, confirmed, acceptor));
    let (promise, decided, applied) = (acceptor.promise, acceptor.decided, head.applied);
    let takes_entries = item.page.is_none() && item.need != Need::Repair;
    if takes_entries && applied <= item.after {
        return report_missing(disk, item, head, decided);
    }
    let limit = max_bytes.min(if item.need == Need::MoreEntries { LONG_REPLY_BYTES } else { REPLY_BYTES });
    // Whether the state may be wrong in slots that the peer has applied, and cannot give the next entry either.
    let is_doubtful = Cell::new(false);
    let entries = || {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        let mut add = |entries: &mut Vec<Entry>, entry: Entry| {
            bytes += entry.size();
            entries.push(entry);
            let has_room = bytes < limit && entries.len() < MAX_ENTRIES;
            if has_room { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        if takes_entries {
            disk.entries(item.group, item.after.next()..=applied, &mut |it| add(&mut entries, it))?;
        }
        // The peer's copy may be right where this one is wrong, so it must not be replaced.
        // Script: divergence/an_unconfirmed_state_replaces_no_copy
        if takes_entries && entries.is_empty() && confirmed < item.after {
            is_doubtful
                .set(!disk.unconfirmed_entries(item.group, item.after, &mut |it| add(&mut entries, it))?);
        }
        let is_partial = item.after.0 + (entries.len() as u64) < applied.0;
        Ok((!entries.is_empty()).then_some(Fetched::Entries {
            promise,
            after: item.after,
            entries,
            is_partial,
            testimony,
        }))
    };
    // A state that is not confirmed needs more executions, and no more copies.
    // Script: confirm/a_replica_that_has_nothing_executes_what_is_not_confirmed
    if (item.after > Slot(0) || item.need == Need::MoreEntries || confirmed < applied)
        && let Some(entries) = entries()?
    {
        return Ok(entries);
    }
    let is_withheld = is_withheld || is_doubtful.get() && item.need != Need::LastResort;
    let page = if is_withheld { None } else { disk.export(item.group, item.page.as_ref())? };
    // A repair may have put a less confirmed state in the place of the one that was examined.
    let is_replaced = || Ok(disk.digest(item.group, applied)? != provenance.map(|it| it.digest));
    // The peer must learn of the choice that this very state goes back to.
    let has_other_choice =
        || Ok(provenance.is_none() || disk.load(item.group)?.acceptor.choice != acceptor.choice);
    match page {
        Some(_) if item.page.is_none() && has_other_choice()? => Ok(Fetched::Later),
        Some(_) if takes_entries && item.after > Slot(0) && is_replaced()? => Ok(Fetched::Later),
        Some(page) => {
            // The peer then keeps its own copy aside.
            let disputed = is_doubtful.get().then_some(Fork { agreed: Slot(0), differed: page.head.applied });
            // A repair is sent any state, and may have ended by the time that this arrives.
            let after = if item.need == Need::Repair { Slot(0) } else { item.after };
            Ok(Fetched::Page { promise, after, page: Box::new(page), disputed, testimony })
        }
        None => match entries()? {
            Some(entries) => Ok(entries),
            None if takes_entries => report_missing(disk, item, head, decided),
            None => Ok(Fetched::Nothing),
        },
    }
}

/// The answer of a replica that has nothing to send. If it knows that later slots are decided, it says so, with the
/// digests of the log against which the votes on those slots can be checked.
fn report_missing<D: Disk>(
    disk: &D,
    item: &FetchItem,
    head: Head,
    decided: Option<Landmark>,
) -> Result<Fetched, D::Error> {
    let hash = |slot| disk.log_digest(item.group, slot, &[]);
    let own = if head.applied > item.after {
        hash(head.applied)?.map(|hash| Landmark { head, hash })
    } else {
        None
    };
    let known = || own.into_iter().chain(decided).filter(|it| it.head.applied > item.after);
    let (Some(mut nearest), Some(furthest)) =
        (known().map(Landmark::digest).min(), known().max_by_key(|it| it.head.applied))
    else {
        return Ok(Fetched::Nothing);
    };
    // The log is trimmed from its beginning, so the first slot that has a digest is found by halving.
    let mut without = item.after;
    while own.is_some() && nearest.slot.since(without) > 1 {
        let slot = Slot(without.0 + nearest.slot.since(without) / 2);
        match hash(slot)? {
            Some(hash) => nearest = LogDigest { slot, hash },
            None => without = slot,
        }
    }
    Ok(Fetched::Missing { nearest, furthest, futile: RegionSet::NONE })
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;

    /// A disk without a log, whose state is at slot 3 and is not known to be confirmed.
    #[derive(Default)]
    struct Source {
        cannot_give_entries: bool,
        is_repaired_before_export: bool,
        digest: Cell<Digest>,
    }

    impl Disk for Source {
        type Error = Infallible;

        fn load(&self, _: GroupId) -> Result<Stored, Infallible> {
            let provenance = Some(Provenance { digest: self.digest.get(), installed: Slot(3) });
            Ok(Stored { head: Head { applied: Slot(3), ..Head::default() }, provenance, ..Stored::default() })
        }

        fn digest(&self, _: GroupId, slot: Slot) -> Result<Option<Digest>, Infallible> {
            Ok((slot == Slot(3)).then(|| self.digest.get()))
        }

        fn entry(&self, _: GroupId, _: Slot) -> Result<Option<Entry>, Infallible> {
            Ok(None)
        }

        fn unconfirmed_entries(
            &self,
            _: GroupId,
            _: Slot,
            _: &mut dyn FnMut(Entry) -> ControlFlow<()>,
        ) -> Result<bool, Infallible> {
            Ok(!self.cannot_give_entries)
        }

        fn export(&self, group: GroupId, _: Option<&Bytes>) -> Result<Option<Page>, Infallible> {
            self.digest.set(Digest([self.is_repaired_before_export.into(); 8]));
            Ok(Some(Page { head: self.load(group)?.head, from: None, next: None, rows: Bytes::new() }))
        }

        fn scan(
            &self,
            _: GroupId,
            _: GroupId,
            _: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
        ) -> Result<(), Infallible> {
            unreachable!()
        }

        fn advance(&self, _: &Advance, _: Effort) -> Result<Advanced, Infallible> {
            unreachable!()
        }

        fn history(&self, _: GroupId) -> Result<History, Infallible> {
            unreachable!()
        }

        fn keep_aside(&self, _: GroupId) -> Result<(), Infallible> {
            unreachable!()
        }

        fn install(&self, _: GroupId, _: &Page) -> Result<(), Infallible> {
            unreachable!()
        }
    }

    fn fetch(source: &Source, need: Need) -> Fetched {
        let item = FetchItem { group: GroupId([0; 16]), after: Slot(2), page: None, need };
        let Ok(fetched) = fetch_one(source, &item, false, usize::MAX);
        fetched
    }

    /// Bug 811.
    #[test]
    fn a_state_that_cannot_give_its_unconfirmed_entries_is_only_a_last_resort() {
        assert!(matches!(fetch(&Source::default(), Need::CatchUp), Fetched::Page { disputed: None, .. }));
        let source = Source { cannot_give_entries: true, ..Source::default() };
        assert_eq!(fetch(&source, Need::CatchUp), Fetched::Nothing);
        assert!(matches!(fetch(&source, Need::LastResort), Fetched::Page { disputed: Some(_), .. }));
        assert!(matches!(fetch(&source, Need::Repair), Fetched::Page { disputed: None, .. }));
    }

    /// Bug 1082.
    #[test]
    fn a_state_for_a_repair_does_not_pass_for_one_that_is_confirmed() {
        assert!(matches!(fetch(&Source::default(), Need::CatchUp), Fetched::Page { after: Slot(2), .. }));
        assert!(matches!(fetch(&Source::default(), Need::Repair), Fetched::Page { after: Slot(0), .. }));
    }

    /// Bug 811.
    #[test]
    fn a_state_that_is_installed_while_a_fetch_is_answered_is_not_sent() {
        let source = Source { is_repaired_before_export: true, ..Source::default() };
        assert_eq!(fetch(&source, Need::CatchUp), Fetched::Later);
        assert!(matches!(fetch(&source, Need::CatchUp), Fetched::Page { .. }));
    }
}
