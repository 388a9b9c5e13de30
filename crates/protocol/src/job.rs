//! Work that blocks on the disk, done outside the host so that it stalls no other group.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::context::Env;
use crate::divergence::Purpose;
use crate::fetch_reply::answer_fetch;
use crate::group::Compared;
use crate::listing::{Scan, Scanned, drop_known};
use crate::rules::Rule;
use crate::{
    AcceptorState, Advance, Advanced, Basis, Digest, Disk, Effort, Entry, FetchItem, Fetched, Forecast,
    GroupId, Head, History, Instant, Items, Need, NodeId, Outlook, Page, Provenance, Recheck, Shard, Slot,
    SlotDigest, Stored, Tenant, TxnId, Undo,
};

/// A reply to a fetch, or a page of a list of groups, ends with the item that takes it past this many bytes.
pub(crate) const REPLY_BYTES: usize = 1 << 20;
/// At most this many groups catch up in one write, because a client of any of them waits for all.
const MAX_IN_BULK: usize = 64;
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
    /// Outlines this replica's rows for the page that begins there.
    Outline {
        group: GroupId,
        began: Instant,
        from: Option<Bytes>,
    },
    /// Puts this replica's rows into a peer's patch.
    Complete {
        group: GroupId,
        began: Instant,
        outline: Bytes,
        peer: NodeId,
        patch: Box<Fetched>,
    },
    FetchReply {
        peer: NodeId,
        items: Vec<FetchItem>,
        /// The groups among those whose state is known to be wrong, and is not to be sent.
        withheld: Vec<GroupId>,
        background: bool,
        max_bytes: usize,
    },
    Scan(Scan),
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
    RowsCompared(GroupId, Instant, Compared),
    FetchAnswered {
        peer: NodeId,
        /// As [`Job::compares_rows`].
        has_compared: bool,
        fetched: Vec<(GroupId, Fetched)>,
        /// The `need` and the `after` of each item.
        needs: Vec<(Need, Slot)>,
        background: bool,
    },
    Scanned(Shard, Vec<Scanned>),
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
    /// It has applied some entries, or none if the next one needs a long apply, or more room.
    Applied {
        head: Head,
        digest: Digest,
        digests_before: Vec<Digest>,
        outcomes: Vec<(TxnId, Option<Bytes>)>,
        undo: Undo,
    },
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
        let Advanced { head, digest, digests_before, outcomes, is_damaged, undo } = advanced;
        let ids = advance.entries.iter().flat_map(|entry| entry.txns.iter()).map(|txn| txn.id);
        let change = if is_damaged && !Rule::DamagedCopyDecidesNothing.is_off() {
            Change::Passed { head, txns: ids.take(outcomes.len()).collect() }
        } else {
            Change::Applied { head, digest, digests_before, outcomes: ids.zip(outcomes).collect(), undo }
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
/// show it. Long jobs, comparisons and reads of histories are not counted, or one of them would silence the whole node.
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
        if job.long_for().is_none() && !job.reads_a_history() && !job.compares_rows() {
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

    /// The group of a load, a forecast or a quick apply, and the first forecast that the apply takes over.
    pub fn touches(&self) -> Option<(GroupId, Option<&Forecast>)> {
        match &self.0 {
            Work::Load { group, .. } | Work::Forecast(Outlook { group, .. }) => Some((*group, None)),
            Work::Apply { advance, .. } => Some((advance.group, advance.forecasts.first())),
            _ => None,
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
            Work::Prove { .. } | Work::Examine(_) | Work::Outline { .. } | Work::Complete { .. } => true,
            Work::ApplyInBulk(_) | Work::Scan(_) | Work::DropKnown { .. } => true,
        }
    }

    /// Whether the job can be held back for a few milliseconds, to be run with others, at no cost to this
    /// node's clients. A peer's client may wait that much longer for a confirmation.
    pub fn can_wait(&self) -> bool {
        matches!(self.0, Work::Apply { can_wait: true, .. } | Work::Install { background: true, .. })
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
        match jobs.iter().all(Job::is_background) {
            true => drop(disk.read_ahead(&mut jobs.iter().filter_map(loaded))),
            false => disk.prefetch(&mut jobs.iter().filter_map(loaded)),
        }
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

    /// Whether the job reads many megabytes of rows, to find those in which two copies differ.
    fn compares_rows(&self) -> bool {
        match &self.0 {
            Work::FetchReply { items, .. } => items.iter().any(|it| matches!(it.basis, Basis::Outline(_))),
            work => matches!(work, Work::Outline { .. } | Work::Complete { .. }),
        }
    }

    /// Tries the job on a disk that answers only from memory, and whose failures change nothing. A job that
    /// fails there, or that is of a kind which needs the real disk, is handed back to be [run](Job::run).
    #[allow(clippy::result_large_err, reason = "the job is only handed back")]
    pub fn try_run<D: Disk>(mut self, memory: &D) -> Result<Done, Job> {
        const FEW_DIGESTS: usize = 32;
        let finished = match &mut self.0 {
            // Stale groups come by the thousand, and are read together.
            &mut Work::Load { group, background: false } => {
                load(memory, group).ok().map(|stored| Finished::Loaded { group, stored })
            }
            Work::Apply { advance, .. } => {
                let advanced = memory.advance(advance, Effort::Quick).ok();
                advanced.map(|advanced| Finished::Written(Written::applied(advance, advanced)))
            }
            Work::Forecast(outlook) => Written::foreseen(memory, outlook).ok().map(Finished::Written),
            // A replica that has been away is sent hundreds of full messages at once.
            Work::Compare(digests) if digests.len() <= FEW_DIGESTS => {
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
        let has_compared = self.compares_rows();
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
                disk.let_go(&mut advances.iter().map(|advance| advance.group));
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
            Work::Outline { group, began, from } => {
                let outline = disk.outline(group, from.as_ref())?;
                Finished::RowsCompared(group, began, Compared::Outline { from, outline })
            }
            Work::Complete { group, began, outline, peer, mut patch } => {
                let Fetched::Page { page, is_patch, .. } = &mut *patch else {
                    unreachable!("a patch is a page")
                };
                let whole = disk.complete(group, &outline, page)?.map(|it| (**page, *is_patch) = (it, false));
                Finished::RowsCompared(group, began, Compared::Page(peer, whole.map(|()| patch)))
            }
            Work::FetchReply { peer, items, withheld, background, max_bytes } => {
                let needs = items.iter().map(|item| (item.need, item.after)).collect();
                Finished::FetchAnswered {
                    peer,
                    has_compared,
                    needs,
                    fetched: answer_fetch(disk, items, &withheld, background, max_bytes)?,
                    background,
                }
            }
            Work::Scan(scan) => Finished::Scanned(scan.shard, scan.run(disk)?),
            Work::DropKnown { shard, token, items } => {
                Finished::KnownDropped { shard, token, items: drop_known(disk, items)? }
            }
        }))
    }
}

/// Loads a group, and drops a confirmation that may be an earlier copy's. Whether a damaged copy is the confirmed one is
/// decided when it can be read again.
pub(crate) fn load<D: Disk>(disk: &D, group: GroupId) -> Result<Stored, D::Error> {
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
