//! A gateway's side of transactions: it decides how each one ends.
//!
//! Each call of a client is an [`Exchange`]. The coordinator says what to send for it, is told what was [`Heard`], and in
//! the end says what the client is told. An exchange may be dropped at any point, and so may the whole process.
//!
//! What a client is told stays true, for three reasons. Only this gateway sends the mutations of the ids that it issues,
//! and only while they are open in its memory. It lists the primary before it sends them. And the primary's first record of
//! the transaction is final. So an id with no record never commits, and any other can be settled.

use std::time::Duration;

use quorate_protocol::{Footprint, GroupId, Instant, NodeId, Tenant, TxnId};
use serde::{Deserialize, Serialize};

use crate::{
    CommitList, Fate, Handle, Issuer, Primary, Reads, Rule, Seen, Step, Table, Ticket, TxnStatus, list,
};

/// For so long the outcome is sought for a caller that cannot ask again: that of a commit without an id, or of `Rollback`.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// The pause before a step is sent again doubles from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(800)];

/// Where a transaction's reads are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Home {
    /// The node.
    pub node: NodeId,
    /// The group that it has read first.
    pub group: GroupId,
    /// What later steps must show there.
    pub ticket: Ticket,
}

/// What a client asks of a transaction.
#[derive(Clone, Debug)]
pub enum Ask {
    /// To read this group, and perhaps others.
    Read(GroupId),
    /// To commit mutations, which this group decides.
    Commit(Primary),
    /// To commit no mutations, at this time in microseconds since 1970.
    CommitNothing(u64),
    /// To roll it back.
    Rollback,
    /// To write one group's part of a commit without an id. Its handle is the gateway's own, and is never begun.
    Part {
        /// That group.
        group: GroupId,
        /// Whether the commit has other parts, so that giving this one up would leave it half done.
        is_one_of_several: bool,
    },
}

/// Where a step goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum To {
    /// To any replicas of this group, or with `None` to any node.
    Group(Option<GroupId>),
    /// To this home only, and only once.
    Home(Home),
}

/// What an exchange does next.
#[must_use]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Next {
    /// Waits so long, sends the client's request with this step, and gives the result to [`Coordinator::hear`].
    Send(Duration, To, Step),
    /// Answers the client.
    End(Ending),
}

/// What the client is told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The last result, as it is.
    AsHeard,
    /// Its commit of nothing has succeeded, at this time.
    CommittedNothing(u64),
    /// Its `Rollback` has succeeded.
    RolledBack,
    /// It has been rolled back, but its provisional reads were not true, or could not be checked.
    RolledBackUnconfirmed,
    /// The transaction never commits.
    Aborted,
    /// The commit may have applied, or still may.
    InDoubt,
    /// The call comes after a `Rollback`.
    AfterRollback,
    /// The read comes after a commit.
    AfterCommit,
    /// The read comes after a commit that its log has refused.
    AfterRefusal,
    /// The transaction has committed, so this `Rollback` or this other commit does nothing.
    HasCommitted,
    /// The commit list has failed for this reason, so nothing was sent, and the transaction never commits.
    Unlisted(String),
}

/// What has come of sending one step.
#[derive(Clone, Copy, Debug)]
pub struct Heard {
    /// What the node has reported. With no answer it is [`Fate::Nothing`], or [`Fate::NoHome`] if a home is given up.
    pub fate: Fate,
    /// The home that has served a read.
    pub home: Option<Home>,
    /// Whether any copy of the step has left the gateway of which it is not known that it did nothing.
    pub has_strays: bool,
    /// Whether the step has failed for a reason that may pass.
    pub is_passing: bool,
}

/// One call of a client, on its way.
pub struct Exchange {
    handle: Handle,
    ask: Ask,
    began: Instant,
    /// The step that was sent last, and where to.
    sent: (To, Step),
    pause: Duration,
    /// Whether an earlier step may have an effect.
    has_strays: bool,
    unwanted: Option<Home>,
}

impl Exchange {
    /// A call that arrives `now`.
    pub fn new(handle: Handle, ask: Ask, now: Instant) -> Exchange {
        let sent = (To::Group(None), Step::Plain);
        Exchange { handle, ask, began: now, sent, pause: PAUSES[0], has_strays: false, unwanted: None }
    }

    /// A home that should be sent [`Step::Release`]. That only frees its memory sooner, so it may be lost.
    pub fn take_unwanted(&mut self) -> Option<Home> {
        self.unwanted.take()
    }

    fn send(&mut self, to: To, step: Step) -> Next {
        self.sent = (to, step.clone());
        Next::Send(Duration::ZERO, to, step)
    }

    fn settle(&mut self, Primary { group, root }: Primary) -> Next {
        self.send(To::Group(Some(group)), Step::Settle(root))
    }

    /// Sends the last step again after a pause, if that may help, and there is patience left.
    fn insist(&mut self, heard: Heard, now: Instant) -> Option<Next> {
        let (pause, (to, step)) = (self.pause, self.sent.clone());
        self.pause = PAUSES[1].min(2 * pause);
        (heard.is_passing && now + pause < self.began + PATIENCE).then_some(Next::Send(pause, to, step))
    }
}

/// A transaction's record in the commit list.
#[derive(Serialize, Deserialize)]
enum Record {
    Sent(Primary),
    CommittedNothing(u64),
}

/// The key of an empty record, which says that a transaction has been shown provisional reads. Earlier releases do not look for it.
fn key_of_provisional_reads(id: TxnId) -> [u8; 16] {
    id.0.map(|byte| !byte)
}

/// What a gateway knows of a transaction that is not open.
enum Standing {
    /// It never commits.
    Unsent {
        is_rolled_back: bool,
    },
    Listed(Record),
    /// Somebody else has issued its id, or its record may have been lost.
    Foreign,
}

/// A gateway's open transactions, and its commit list.
pub struct Coordinator {
    table: Table<Option<Home>>,
    list: Box<dyn CommitList + Send>,
    broken: Option<Rule>,
}

impl Coordinator {
    /// For a process that has just taken over this list.
    pub fn new(list: Box<dyn CommitList + Send>) -> Coordinator {
        Coordinator { table: Table::new(1), list, broken: None }
    }

    /// Breaks one rule, or none.
    #[cfg(feature = "sabotage")]
    pub fn switch_off(&mut self, rule: Option<Rule>) {
        self.broken = rule;
    }

    fn is_off(&self, rule: Rule) -> bool {
        cfg!(feature = "sabotage") && self.broken == Some(rule)
    }

    /// The commit list.
    pub fn list(&mut self) -> &mut dyn CommitList {
        &mut *self.list
    }

    /// How the ids that this gateway issues name it.
    pub fn issuer(&self) -> Issuer {
        Issuer::Gateway { list: self.list.name() }
    }

    /// Opens a transaction. No node hears of it until it reads or commits.
    pub fn begin(&mut self, handle: Handle, tenant: Tenant, now: Instant) {
        self.table.begin(handle.id, tenant, now);
    }

    /// Whether a transaction is open, and no node has answered for it.
    pub fn is_homeless(&mut self, id: TxnId, now: Instant) -> bool {
        self.table.touch(id, now).is_some_and(|open| open.held.is_none())
    }

    /// Whether a transaction is open.
    pub fn is_open(&mut self, id: TxnId, now: Instant) -> bool {
        self.table.touch(id, now).is_some()
    }

    /// Whether an earlier call has found that a transaction has committed.
    pub fn has_seen_commit(&self, handle: Handle) -> bool {
        self.table.status(handle.id) == Some(TxnStatus::Committed)
            || matches!(self.standing(handle), Standing::Listed(Record::CommittedNothing(_)))
    }

    /// Abandons the transactions that are too old or too idle. Their homes do the same by themselves.
    pub fn expire(&mut self, now: Instant) {
        self.table.expire(now);
    }

    /// Notes that a call of a transaction reads these groups. If that is open and spans groups, it returns all that it has read, since
    /// the call will check them.
    pub fn groups_to_check(
        &mut self,
        id: TxnId,
        reads: impl Iterator<Item = GroupId>,
        now: Instant,
    ) -> Vec<GroupId> {
        let Some(open) = self.table.touch(id, now) else { return Vec::new() };
        let seen = |group| Seen {
            group,
            slot: None,
            footprint: Footprint::Everything,
            observed: Default::default(),
        };
        let groups =
            Vec::from_iter(reads.filter(|&group| *open.group.get_or_insert(group) != group).map(seen));
        let mut all = Vec::from_iter(open.reads.groups.iter().chain(&groups).map(|seen| seen.group));
        if !all.is_empty() {
            all.extend(open.group);
            // A group that is left out only costs its check a barrier.
            _ = self.table.observe(id, Reads { groups, ..Reads::default() });
        }
        all
    }

    /// Takes the first step of a call.
    pub fn start(&mut self, call: &mut Exchange, now: Instant) -> Next {
        let (id, is_writing) = (call.handle.id, matches!(call.ask, Ask::Commit(_)));
        if self.is_off(Rule::OnlyOpenTransactionsWrite)
            && is_writing
            && self.table.status(id).is_none()
            && self.table.touch(id, now).is_none()
        {
            self.table.begin(id, Tenant::default(), now);
        }
        let next = match call.ask.clone() {
            Ask::Part { group, .. } => Some(call.send(To::Group(Some(group)), Step::Part)),
            Ask::Read(group) => self.table.aim(id, group, now).map(|open| match open.held {
                Some(home) => call.send(To::Home(home), Step::Read(Some(home.ticket))),
                None => call.send(To::Group(Some(group)), Step::Read(None)),
            }),
            Ask::Commit(primary) => self.table.seal(id).map(|open| self.commit(call, primary, open.held)),
            Ask::CommitNothing(time) => match self.table.touch(id, now).and_then(|open| open.held) {
                Some(home)
                    if home.ticket.is_provisional
                        && !call.handle.read_only
                        && !self.is_off(Rule::ProvisionalReadsAreChecked) =>
                {
                    Some(call.send(To::Home(home), Step::Check(home.ticket)))
                }
                _ => self.commit_nothing(call, time),
            },
            // It is closed first, so that no commit can follow. The check decides only what the client is told.
            Ask::Rollback => self.table.close(id, TxnStatus::RolledBack).map(|open| match open.held {
                Some(home)
                    if home.ticket.is_provisional
                        && !call.handle.read_only
                        && !self.is_off(Rule::RollbackIsChecked) =>
                {
                    self.table.record(id, TxnStatus::Unconfirmed);
                    call.send(To::Home(home), Step::Check(home.ticket))
                }
                home => {
                    call.unwanted = home;
                    Next::End(Ending::RolledBack)
                }
            }),
        };
        next.unwrap_or_else(|| self.start_after_the_end(call))
    }

    fn commit_nothing(&mut self, call: &mut Exchange, time: u64) -> Option<Next> {
        call.unwanted = self.table.seal(call.handle.id)?.held;
        // A read-only transaction has no effect, so nobody needs to know later how it has ended.
        let noted =
            if call.handle.read_only { Ok(()) } else { self.note(call, Record::CommittedNothing(time)) };
        Some(Next::End(noted.map_or_else(Ending::Unlisted, |()| Ending::CommittedNothing(time))))
    }

    /// Sends the one commit of a transaction that has just been closed.
    fn commit(&mut self, call: &mut Exchange, primary: Primary, home: Option<Home>) -> Next {
        if !self.is_off(Rule::RecordBeforeSending)
            && let Err(why) = self.note(call, Record::Sent(primary.clone()))
        {
            call.unwanted = home;
            return Next::End(Ending::Unlisted(why));
        }
        let step = Step::Commit { ticket: home.map(|home| home.ticket), primary: primary.root };
        call.send(home.map_or(To::Group(Some(primary.group)), To::Home), step)
    }

    fn note(&mut self, call: &Exchange, record: Record) -> Result<(), String> {
        let noted = list::write(self.list(), call.handle.id.0, call.handle.begun, &record);
        noted.inspect_err(|_| self.table.record(call.handle.id, TxnStatus::Abandoned))
    }

    fn standing(&self, handle: Handle) -> Standing {
        let unsent = Standing::Unsent { is_rolled_back: false };
        let is_covered = handle.issuer == self.issuer() && handle.begun >= self.list.complete_from();
        match (self.table.status(handle.id), list::read(&*self.list, handle.id.0)) {
            (Some(TxnStatus::RolledBack | TxnStatus::Unconfirmed), _) => {
                Standing::Unsent { is_rolled_back: true }
            }
            (Some(TxnStatus::Abandoned), _) => unsent,
            (_, Ok(Some(record))) => Standing::Listed(record),
            (_, Ok(None)) if is_covered || self.is_off(Rule::OnlyAWholeListAcquits) => unsent,
            _ => Standing::Foreign,
        }
    }

    /// Takes the first step of a call whose transaction is not open.
    fn start_after_the_end(&mut self, call: &mut Exchange) -> Next {
        let (handle, status) = (call.handle, self.table.status(call.handle.id));
        if handle.read_only && matches!(handle.issuer, Issuer::Gateway { .. }) {
            // All that it was shown was one state. So its commit succeeds also where nothing is known of it.
            return Next::End(match (&call.ask, status) {
                (Ask::Rollback, _) => Ending::RolledBack,
                (_, Some(TxnStatus::RolledBack)) => Ending::AfterRollback,
                (&Ask::CommitNothing(time), None | Some(TxnStatus::Sent)) => Ending::CommittedNothing(time),
                (_, Some(TxnStatus::Sent)) => Ending::AfterCommit,
                _ => Ending::Aborted,
            });
        }
        let standing = self.standing(handle);
        // Its verdict has been forgotten, as by a restart.
        if status.is_none()
            && matches!(standing, Standing::Unsent { .. })
            && self.list.get(key_of_provisional_reads(handle.id)) != Ok(None)
        {
            if matches!(call.ask, Ask::Rollback) {
                return Next::End(Ending::RolledBackUnconfirmed);
            }
            // Its program now hears that it is aborted, and may roll it back in order to run it again.
            self.table.record(handle.id, TxnStatus::Abandoned);
        }
        Next::End(match (standing, &call.ask) {
            // A node knows as much as this gateway does, and it can also settle the transactions that nodes have begun.
            (Standing::Foreign, &(Ask::Read(group) | Ask::Commit(Primary { group, .. }))) => {
                return call.send(To::Group(Some(group)), Step::Plain);
            }
            (Standing::Foreign, _) => return call.send(To::Group(None), Step::Plain),
            (_, Ask::Rollback)
                if status == Some(TxnStatus::Unconfirmed) || self.table.has_lapsed(handle.id) =>
            {
                Ending::RolledBackUnconfirmed
            }
            (Standing::Unsent { .. }, Ask::Rollback) => Ending::RolledBack,
            (Standing::Unsent { is_rolled_back: true }, _) => Ending::AfterRollback,
            (Standing::Unsent { .. }, _) => Ending::Aborted,
            (_, Ask::Read(_)) if status == Some(TxnStatus::Refused) => Ending::AfterRefusal,
            (_, Ask::Read(_)) => Ending::AfterCommit,
            (_, Ask::Rollback) if status == Some(TxnStatus::Refused) => Ending::RolledBack,
            (_, Ask::Rollback) if status == Some(TxnStatus::Committed) => Ending::HasCommitted,
            (Standing::Listed(Record::Sent(primary)), _) => return call.settle(primary),
            (Standing::Listed(Record::CommittedNothing(time)), Ask::CommitNothing(_)) => {
                Ending::CommittedNothing(time)
            }
            (Standing::Listed(Record::CommittedNothing(_)), _) => Ending::HasCommitted,
        })
    }

    /// Takes the next step of a call, now that its last one has ended.
    pub fn hear(&mut self, call: &mut Exchange, heard: Heard, now: Instant) -> Next {
        let (to, step) = call.sent.clone();
        call.has_strays |=
            heard.fate == Fate::Unknown || (heard.has_strays && !self.is_off(Rule::EveryCopyCounts));
        if let (Step::Commit { .. } | Step::Settle(_), Some(status)) = (&step, heard.fate.status()) {
            self.table.record(call.handle.id, status);
        }
        if self.is_off(Rule::RecordBeforeSending)
            && let (Step::Commit { .. }, Ask::Commit(primary)) = (&step, &call.ask)
        {
            _ = self.note(call, Record::Sent(primary.clone()));
        }
        // A direct call would have gone on waiting, but no copy from a gateway lives that long.
        if heard.fate == Fate::Deferred && (step == Step::Part || !call.has_strays) {
            call.began = now;
            return Next::Send(PAUSES[0], to, step);
        }
        let unless_in_doubt = if call.has_strays { Ending::InDoubt } else { Ending::AsHeard };
        Next::End(match (step, call.ask.clone()) {
            (Step::Read(_), _) => return self.hear_read(call, heard, now),
            (Step::Check(_), Ask::CommitNothing(time)) => return self.hear_check(call, heard, time),
            (Step::Check(_), Ask::Rollback) if heard.fate == Fate::Committed => {
                self.table.record(call.handle.id, TxnStatus::RolledBack);
                Ending::RolledBack
            }
            (Step::Check(_), Ask::Rollback) => {
                call.unwanted = if let To::Home(home) = to { Some(home) } else { None };
                Ending::RolledBackUnconfirmed
            }
            (Step::Settle(_), Ask::Rollback) => match heard.fate {
                Fate::Committed => Ending::HasCommitted,
                Fate::Refused | Fate::Cancelled => Ending::RolledBack,
                Fate::Forgotten => Ending::AsHeard,
                _ => return call.insist(heard, now).unwrap_or(Next::End(Ending::InDoubt)),
            },
            _ if heard.fate.is_final() => Ending::AsHeard,
            (Step::Commit { .. }, Ask::Commit(primary)) => {
                call.unwanted = if let To::Home(home) = to { Some(home) } else { None };
                if call.has_strays {
                    return call.settle(primary);
                }
                self.table.record(call.handle.id, TxnStatus::Abandoned);
                if heard.fate == Fate::NoHome { Ending::Aborted } else { Ending::AsHeard }
            }
            (_, Ask::Part { is_one_of_several, .. }) if is_one_of_several || call.has_strays => {
                return call.insist(heard, now).unwrap_or(Next::End(unless_in_doubt));
            }
            (Step::Part, _) | (Step::Plain, Ask::Read(_)) => Ending::AsHeard,
            // A node's account of somebody else's transaction is true, unless it speaks only of its own copy of the call.
            (Step::Plain, Ask::Commit(_)) if heard.is_passing => Ending::InDoubt,
            (Step::Plain, _) if !(heard.has_strays && heard.is_passing) => Ending::AsHeard,
            _ => Ending::InDoubt,
        })
    }

    /// A check has no effect, so the transaction stays open meanwhile, and it is still this gateway that decides how it ends.
    /// Its home takes no read after the check, so all that has been shown was checked.
    fn hear_check(&mut self, call: &mut Exchange, heard: Heard, time: u64) -> Next {
        let ended = match heard.fate {
            Fate::Committed => self.commit_nothing(call, time),
            fate => self.table.close(call.handle.id, TxnStatus::Abandoned).map(|open| {
                call.unwanted = open.held;
                Next::End(if fate == Fate::Refused { Ending::AsHeard } else { Ending::Aborted })
            }),
        };
        ended.unwrap_or_else(|| self.start_after_the_end(call))
    }

    /// A read is shown only if it was made at the transaction's one home, and the transaction is still open. Only then does
    /// its commit check that read.
    fn hear_read(&mut self, call: &mut Exchange, heard: Heard, now: Instant) -> Next {
        if heard.fate == Fate::NoHome {
            call.unwanted = self.table.close(call.handle.id, TxnStatus::Abandoned).and_then(|open| open.held);
        }
        let handle = call.handle;
        if heard.home.is_some_and(|home| home.ticket.is_provisional && !handle.read_only)
            && let Some(open) = self.table.touch(handle.id, now)
            && !std::mem::replace(&mut open.is_provisional, true)
            && let Err(why) = self.list.put(key_of_provisional_reads(handle.id), handle.begun, &[])
        {
            self.table.close(handle.id, TxnStatus::Abandoned);
            call.unwanted = heard.home;
            return Next::End(Ending::Unlisted(why));
        }
        let open = self.table.touch(handle.id, now);
        if open.is_some_and(|open| heard.home.is_none_or(|home| *open.held.get_or_insert(home) == home)) {
            return Next::End(Ending::AsHeard);
        }
        // The transaction has ended meanwhile, or another of its first reads has chosen the home.
        if call.sent.1 == Step::Read(None) {
            call.unwanted = call.unwanted.or(heard.home);
        }
        self.start(call, now)
    }
}
