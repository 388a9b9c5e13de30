//! Transactions, and the nodes that run the real `quorate_txn::home::commit` for them, as `api/src/datastore/home.rs` does.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::Poll;

use futures_util::future::try_join_all;
use quorate_entity::{
    Basis, Bustle, Check, Commit, Dating, Dealing, Heed, Holder, Horizon, Outcome, Read, ReadSet, Stamp,
};
use quorate_protocol::{Footprint, GroupId, Instant, Slot, Tenant, Txn, TxnId};
use quorate_txn::home::{self, Writes};
use quorate_txn::spanning::{self, Checked, Claim, Committer, Failure, Logs, Plan, States};
use quorate_txn::{Fate, Open, Reads, Seen, Table};

use super::groups::{Answer, Asked, FENCE, GROUPS, Groups, Lost, Write, ask, found, id_of};
use crate::transactions::nodes::{COUNTER, lookup, set_with_time};

/// One transaction, and what its client has been told.
#[derive(Default)]
pub struct Work {
    pub name: String,
    pub number: usize,
    /// The groups of each of its reads.
    lookups: Vec<Vec<usize>>,
    pub writes: Vec<usize>,
    pub receivers: Vec<usize>,
    is_direct: bool,
    /// When it began, and when it was last shown a read.
    pub begun: u64,
    pub last_read: Cell<u64>,
    pub shown: RefCell<Vec<(usize, Option<Write>)>>,
    /// When it was first told that it had committed, and at which version.
    pub acknowledged: Cell<Option<(u64, u64)>>,
    /// The update time that it was told, and by how many nodes its commit has been run.
    pub time: Cell<Option<u64>>,
    pub runs: Cell<usize>,
    /// It was told that it never commits.
    pub is_denied: Cell<bool>,
    /// It waits for locks no longer.
    pub is_tired: Cell<bool>,
    /// All that it has read, once it has asked to commit.
    sealed: RefCell<Option<Reads>>,
}

impl Work {
    pub fn new(name: &str, number: usize, program: &[&str], groups: &mut Groups) -> Work {
        let of = |verb| {
            let lists = program.iter().filter_map(move |word| word.strip_prefix(verb));
            lists.map(|letters| Vec::from_iter(letters.bytes().map(|letter| usize::from(letter - b'a'))))
        };
        let (lookups, writes, is_direct) =
            (of('r').collect(), of('w').flatten().collect(), program.contains(&"direct"));
        Work {
            name: name.into(),
            number,
            lookups,
            writes,
            is_direct,
            receivers: of('s').flatten().collect(),
            begun: groups.tick(),
            ..Work::default()
        }
    }

    pub fn id(&self) -> TxnId {
        TxnId((self.number as u128).to_be_bytes())
    }

    pub fn cancellation(&self) -> Txn {
        Commit::cancel(self.id(), self.begun).into_txn()
    }
}

pub struct Node {
    pub name: String,
    pub groups: Rc<RefCell<Groups>>,
}

/// A node while it runs a work's commit.
struct Home<'a>(&'a Node, &'a Work, Cell<Option<Leftover>>, Dating);

/// What [`spanning::finish`] is to be given once a commit has ended.
type Leftover = (Holder, Vec<GroupId>, Option<Option<u64>>);

impl Node {
    pub async fn run(self, work: Rc<Work>) -> Result<(), Lost> {
        let mut reads = Reads::default();
        for groups in &work.lookups {
            let (earlier, renew) = (reads.claims(), |group, slot| reads.renew(group, slot));
            let Some((shown, seen)) = spanning::read(
                &Home(&self, &work, Cell::default(), Dating::default()),
                earlier,
                renew,
                async || self.look_up(groups).await,
            )
            .await?
            else {
                return Ok(());
            };
            reads.merge(seen).unwrap();
            work.shown.borrow_mut().extend(shown);
            work.last_read.set(self.groups.borrow_mut().tick());
        }
        work.sealed.replace(Some(reads));
        self.commit(&work).await
    }

    async fn look_up(&self, groups: &[usize]) -> Result<(Vec<(usize, Option<Write>)>, Reads), Lost> {
        let look_up = async |&number: &usize| {
            let (group, read) = lookup(number, COUNTER);
            let footprint = read.footprint();
            let Answer::Reply(reply) = self.ask("read", group, Asked::Read(read.observing())).await? else {
                unreachable!()
            };
            Ok((
                (number, found(&reply)),
                Seen { group, slot: Some(reply.slot), footprint, observed: reply.observed },
            ))
        };
        let (shown, groups) = try_join_all(groups.iter().map(look_up)).await?.into_iter().unzip();
        Ok((shown, Reads { groups, ..Reads::default() }))
    }

    /// Reads all groups at the present time, or at the highest version if that is later.
    pub async fn cut(self) -> Result<(), Lost> {
        let time = self
            .groups
            .borrow()
            .writes
            .iter()
            .flatten()
            .map(|it| it.version)
            .fold(self.stamp().version(), u64::max);
        try_join_all((0..GROUPS).map(|group| self.ask("cut", id_of(group), Asked::Cut(time)))).await.map(drop)
    }

    /// Only a gateway sends a commit to two nodes.
    pub async fn commit_again(self, work: Rc<Work>) -> Result<(), Lost> {
        if work.is_direct { Ok(()) } else { self.commit(&work).await }
    }

    async fn commit(&self, work: &Work) -> Result<(), Lost> {
        let Some(reads) = work.sealed.borrow().clone().filter(|_| !work.writes.is_empty()) else {
            return Ok(());
        };
        let has_numbers = self.groups.borrow().has_numbers;
        let writes =
            work.writes.iter().map(|&it| set_with_time(it, COUNTER, work.number as i64, has_numbers));
        let mutations = Vec::from_iter(writes.chain(work.letters()));
        let mut table = Table::<()>::new(1);
        let open = table.begin(work.id(), Tenant::default(), Instant(0));
        (open.group, open.spans) = (reads.groups.first().map(|it| it.group), reads.groups.len() > 1);
        table.observe(work.id(), reads).unwrap().unwrap();
        let (open, first) = (table.seal(work.id()).unwrap(), mutations[0].group);
        let writes = match work.writes.len() == 1 && open.can_be_checked_in(first) {
            true => Writes::One(Some(first), mutations),
            false => Writes::Across(Plan::new(mutations)),
        };
        let home = Home(self, work, Cell::default(), Dating::default());
        work.runs.update(|it| it + 1);
        if let Ok(outcome) = home::commit(&home, Some(open), writes).await {
            self.tell(work, &outcome);
            let offsets = self.groups.borrow().offsets.clone();
            let offsets = home.3.outdated(&offsets).unwrap_or(offsets);
            work.time.set(outcome.version().map(|it| offsets.time_of(it)));
        }
        let Some((holder, others, known)) = home.2.take() else { return Ok(()) };
        spanning::finish(self, holder, &others, known).await
    }

    pub async fn roll_back(self, work: Rc<Work>) -> Result<(), Lost> {
        let Some(&primary) = work.writes.first() else { return Ok(()) };
        let cancel = async |group, id| loop {
            match self.send(group, Commit::cancel(id, work.begun).into_txn()).await? {
                Outcome::Blocked(_) => {}
                outcome => break Ok(outcome),
            }
        };
        let outcome = match work.is_direct {
            true => match cancel(id_of(FENCE), work.id()).await? {
                Outcome::Referred(group) => cancel(group, work.id()).await?,
                outcome => outcome,
            },
            false => spanning::settle_listed(id_of(primary), work.id(), cancel).await?,
        };
        self.tell(&work, &outcome);
        Ok(())
    }

    pub async fn sweep(self, group: usize) -> Result<(), Lost> {
        let debts = self.groups.borrow().debts(group);
        for (holder, others) in debts {
            match others {
                Some(others) => spanning::finish(&self, holder, &others, None).await?,
                None => spanning::settle(&self, holder, id_of(group)).await?,
            }
        }
        Ok(())
    }

    fn tell(&self, work: &Work, outcome: &Outcome) {
        let now = self.groups.borrow_mut().tick();
        work.acknowledged.update(|first| first.or(outcome.version().map(|version| (now, version))));
        work.is_denied.update(|was| was || matches!(Fate::of(outcome), Fate::Refused | Fate::Cancelled));
    }

    pub fn stamp(&self) -> Stamp {
        let groups = self.groups.borrow();
        Horizon::NONE.stamp(&groups.offsets, groups.time(), 0).unwrap()
    }

    pub async fn ask(&self, sort: &'static str, group: GroupId, asked: Asked) -> Result<Answer, Lost> {
        ask(&self.groups, &self.name, sort, group, asked).await
    }

    pub async fn append(&self, sort: &'static str, group: GroupId, txn: Txn) -> Result<Outcome, Lost> {
        let Answer::Outcome(outcome) = self.ask(sort, group, Asked::Append(txn)).await? else {
            unreachable!()
        };
        Ok(outcome)
    }
}

impl Logs for Node {
    type Error = Lost;

    async fn send(&self, group: GroupId, txn: Txn) -> Result<Outcome, Lost> {
        self.append(["cancel", "lock", "resolve", "clear"][usize::from(txn.id.0[0])], group, txn).await
    }
}

impl Home<'_> {
    async fn check_by(
        &self,
        claim: &Claim,
        heed: Heed,
        asked: impl Fn(Read) -> Asked,
    ) -> Result<Checked, Lost> {
        let Claim::Group(group, reads, basis) = claim.clone() else { unreachable!("no work has a query") };
        let read = Read::check(Tenant::default(), group, Check { reads, basis, heed });
        Ok(match self.0.ask("check", group, asked(read)).await? {
            Answer::Reply(reply) if !reply.is_other_state => {
                Checked::Holds { slot: reply.slot, version: reply.version }
            }
            Answer::Locked(holder) => Checked::Blocked(group, holder),
            _ => Checked::Changed,
        })
    }
}

impl home::Home for Home<'_> {
    type Held = ();

    fn name(&self) -> (TxnId, u64, Tenant) {
        (self.1.id(), self.1.begun, Tenant::default())
    }

    fn fence(&self) -> Option<GroupId> {
        self.1.is_direct.then(|| id_of(FENCE))
    }

    /// Only one node runs a direct caller's commit, so its word is final.
    fn note(&self, fate: Fate) {
        self.1.is_denied.update(|was| was || (self.1.is_direct && fate == Fate::Nothing));
    }

    async fn end_reads(&self, _: &Open<()>, _: Option<GroupId>, _: Option<&ReadSet>) -> Result<(), Lost> {
        Ok(())
    }

    async fn get_ready(&self, _: Option<&mut Open<()>>, _: &Plan, _: &Reads) -> Result<(), Lost> {
        Ok(())
    }

    async fn send_whole(&self, group: GroupId, commit: Commit, _: usize) -> Result<Outcome, Failure<Lost>> {
        let in_doubt = |error| Failure { error, may_commit: true };
        let (has_numbers, offsets) =
            (self.0.groups.borrow().has_numbers, self.0.groups.borrow().offsets.clone());
        let is_new = has_numbers || !offsets.is_empty();
        let commit =
            if is_new { commit.in_format(quorate_entity::Format::NEWEST).dated_by(&offsets) } else { commit };
        loop {
            match self.0.append("commit", group, commit.clone().into_txn()).await.map_err(in_doubt)? {
                Outcome::Blocked(holder) => _ = self.await_release(group, holder).await.map_err(in_doubt)?,
                outcome => return Ok(outcome),
            }
        }
    }

    fn finish_later(&self, holder: Holder, others: Vec<GroupId>, known: Option<Option<u64>>) {
        self.2.set(Some((holder, others, known)));
    }

    /// Scripts and seeds say when letters are delivered.
    fn deliver_later(&self, _: GroupId, _: u64) {}
}

impl States for Home<'_> {
    type Error = Lost;

    async fn check(&self, claim: &Claim, heed: Heed) -> Result<Checked, Lost> {
        self.check_by(claim, heed, Asked::Read).await
    }

    async fn end_of_patience(&self) {
        std::future::poll_fn(|_| if self.1.is_tired.get() { Poll::Ready(()) } else { Poll::Pending }).await
    }
}

impl Logs for Home<'_> {
    type Error = Lost;

    async fn send(&self, group: GroupId, txn: Txn) -> Result<Outcome, Lost> {
        match txn.id == self.1.id() && txn.body != self.1.cancellation().body {
            true => self.0.append("refer", group, txn).await,
            false => self.0.send(group, txn).await,
        }
    }
}

impl Committer for Home<'_> {
    async fn stamp(&self) -> Result<Stamp, Lost> {
        self.3.note(self.0.stamp());
        Ok(self.0.stamp())
    }

    fn may_close(&self, _: u64) -> bool {
        true
    }

    fn may_finish(&self) -> bool {
        self.0.groups.borrow().may_finish
    }

    /// No promise may rest on it, so scripts and seeds say which group seems busy.
    async fn bustle(&self, group: GroupId) -> Bustle {
        Bustle(if self.0.groups.borrow().busy.map(id_of) == Some(group) { 9 } else { 0 })
    }

    fn is_listed(&self) -> bool {
        !self.1.is_direct
    }

    /// No promise may rest on it.
    async fn close_early(&self, _: GroupId, _: u64) {}

    async fn close_and_check(&self, claim: &Claim, heed: Heed, version: u64) -> Result<Checked, Lost> {
        self.check_by(claim, heed, |read| Asked::Closing(version, read)).await
    }

    async fn pack(&self, group: GroupId, step: Commit) -> Result<Txn, Lost> {
        Ok(step
            .in_format(quorate_entity::Format::NEWEST)
            .dated_by(&self.0.groups.borrow().offsets)
            .into_checked_txn(group)
            .unwrap())
    }

    async fn send_for_client(&self, group: GroupId, txn: Txn) -> Result<Outcome, Lost> {
        let sort = match (quorate_entity::dealing(&txn), txn.id.0[0]) {
            (Some(Dealing::Finishes(_)), _) => "finish",
            (Some(Dealing::Decides), _) => "decide",
            (_, 1) => "lock",
            _ => "inquire",
        };
        self.0.append(sort, group, txn).await
    }

    async fn lead_to(&self, primary: GroupId) -> Result<bool, Lost> {
        let referral = Commit::refer(self.1.id(), self.1.begun, primary).into_txn();
        Ok(!self.1.is_direct
            || self.0.append("refer", id_of(FENCE), referral).await? == Outcome::Referred(primary))
    }

    /// A wait that is lost stands for one that has lasted too long.
    async fn await_release(&self, group: GroupId, holder: Holder) -> Result<bool, Lost> {
        let anything = Claim::Group(group, Footprint::Everything, Basis::Slot(Slot(u64::MAX)));
        Ok(self.check(&anything, Heed::WaitFor(holder.txn)).await.is_ok())
    }
}
