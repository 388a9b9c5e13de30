//! What clients do, and the oracle that compares what they were told with the logs.

use std::time::Duration;

use quorate_entity::Mutation;
use quorate_protocol::{Instant, Tenant};
use quorate_txn::{Ask, Ending, Fate, Handle};

use super::gateways::{Call, WRITE_LIFE};
use super::nodes::{Answer, COUNTER, increment, is_provisional, primary, set};
use super::{GATEWAYS, GROUPS, World};

/// A transaction, or a commit without an id. Each adds one to a mark of its own, which so counts its applications. A
/// transaction that has read its group's counter also writes that back, with one added.
pub struct Work {
    /// `None` for a commit without an id.
    handle: Option<Handle>,
    pub gateway: usize,
    group: usize,
    /// The counter, as each read has shown it.
    read: Vec<i64>,
    /// Those of its first commit, which every later one repeats.
    mutations: Option<Vec<Mutation>>,
    is_acknowledged: bool,
    /// What it was told that says that it never applies.
    denial: Option<&'static str>,
    /// Whether a read of it was told that it is aborted.
    has_lost_a_read: bool,
    /// Whether a commit of it has ended in doubt, or without an answer.
    was_in_doubt: bool,
    /// Whether its gateway has lost records that are as new as its id.
    pub is_robbed: bool,
    /// The commits that are in progress, and when the last one ended.
    commits: (usize, Instant),
}

impl World {
    pub(super) fn begin_work(&mut self) {
        let (work, gateway, group) =
            (self.works.len(), self.random.usize(..GATEWAYS), self.random.usize(..GROUPS));
        let handle = (self.random.u8(..4) > 0).then(|| self.draw_handle(gateway));
        let (read, mutations, is_acknowledged, denial, was_in_doubt, commits) = Default::default();
        let is_robbed =
            handle.is_some_and(|it| it.begun < self.gateways[gateway].coordinator.list().complete_from());
        self.works.push(Work {
            handle,
            gateway,
            group,
            read,
            mutations,
            is_acknowledged,
            denial,
            has_lost_a_read: false,
            was_in_doubt,
            is_robbed,
            commits,
        });
        let Some(handle) = handle else { return self.put(work) };
        self.gateways[gateway].coordinator.begin(handle, Tenant::default(), self.now);
        for _ in 0..self.random.usize(..4) {
            self.within(150, move |world| world.call(work, Ask::Read(primary(group).group)));
        }
        self.after(Duration::from_millis(120), move |world| {
            for (chance, millis) in [(90, 200), (40, 400), (40, 8000)] {
                if world.random.u8(..100) < chance {
                    world.within(millis, move |world| world.commit(work));
                }
                if world.random.u8(..100) < 100 - chance {
                    world.within(millis, move |world| world.call(work, Ask::Rollback));
                }
            }
        });
    }

    /// Sends a commit without an id, as a new call or as its library's copy of one.
    pub(super) fn put(&mut self, work: usize) {
        let Work { gateway, group, .. } = self.works[work];
        let mutations = self.works[work].mutations.insert(vec![increment(group, work)]).clone();
        if !self.admit(gateway, &mutations) {
            return self.count("an echo is refused");
        }
        let ask = Ask::Part { group: primary(group).group, is_one_of_several: self.random.bool() };
        let handle = self.draw_handle(gateway);
        self.works[work].commits.0 += 1;
        self.start(gateway, Call { work, group, handle, ask, mutations, finds_it_open: false });
    }

    fn commit(&mut self, work: usize) {
        let Work { group, ref read, ref mut mutations, .. } = self.works[work];
        let all = || {
            read.first()
                .map(|value| set(group, COUNTER, value + 1))
                .into_iter()
                .chain([increment(group, work)])
                .collect()
        };
        match mutations.get_or_insert_with(|| if self.random.u8(..10) == 0 { Vec::new() } else { all() })[..]
        {
            [] => self.call(work, Ask::CommitNothing(self.now.0)),
            _ => self.call(work, Ask::Commit(primary(group))),
        }
    }

    fn call(&mut self, work: usize, ask: Ask) {
        let Work { handle, gateway, group, .. } = self.works[work];
        let gateway = if self.has_trouble() { self.random.usize(..GATEWAYS) } else { gateway };
        let is_commit = matches!(ask, Ask::Commit(_));
        let mutations = self.works[work].mutations.clone().filter(|_| is_commit).unwrap_or_default();
        self.works[work].commits.0 += usize::from(is_commit);
        self.start(
            gateway,
            Call {
                work,
                group,
                handle: handle.expect("it is a transaction"),
                ask,
                mutations,
                finds_it_open: false,
            },
        );
    }

    /// Notes what a client is told. With no `ending`, its connection has broken, or it has hung up.
    pub(super) fn tell(&mut self, call: &Call, ending: Option<Ending>, last: Answer) {
        let work = &mut self.works[call.work];
        if !call.mutations.is_empty() {
            work.commits = (work.commits.0 - 1, self.now);
        }
        let is_relayed = ending == Some(Ending::AsHeard);
        match (&ending, &call.ask, last.fate) {
            (Some(Ending::Aborted | Ending::AfterRefusal | Ending::RolledBackUnconfirmed), ..) => {
                work.denial = Some("was told ABORTED")
            }
            (Some(Ending::RolledBack | Ending::AfterRollback), ..) => work.denial = Some("was rolled back"),
            (_, Ask::Read(_) | Ask::Rollback | Ask::CommitNothing(_), _) => {}
            (_, _, Fate::Committed) if is_relayed => work.is_acknowledged = true,
            (_, _, Fate::Refused | Fate::Cancelled) if is_relayed => work.denial = Some("was told ABORTED"),
            (_, _, Fate::Nothing) if is_relayed => {}
            _ => work.was_in_doubt = true,
        }
        let is_given_up = is_relayed && last.fate == Fate::Deferred;
        if let Some(value) = last.value.filter(|_| is_relayed) {
            work.read.push(value);
        }
        // Provisional reads count only once their commit has succeeded, or the `Rollback` that has ended them. A write that was never chosen is negative.
        let has_committed = work.is_acknowledged || matches!(ending, Some(Ending::CommittedNothing(_)));
        let is_one_state = work.read.iter().all(|&value| value >= 0 && value == work.read[0]);
        work.has_lost_a_read |= matches!(call.ask, Ask::Read(_)) && ending == Some(Ending::Aborted);
        let may_have_returned_early = work.mutations.is_none() && !work.has_lost_a_read;
        let has_rolled_back =
            (call.finds_it_open || may_have_returned_early) && ending == Some(Ending::RolledBack);
        let is_excused = is_provisional(call.work) && !has_committed && !has_rolled_back;
        self.require(is_one_state || is_excused, call.work, "has read no one state of its group");
        self.require(!is_given_up, call.work, "has failed, although it only had to wait for its quota");
        let name = |text: String| {
            text.split(|letter: char| !letter.is_alphabetic()).next().map(String::from).unwrap_or_default()
        };
        let ending = ending.map_or("silence".into(), |ending| {
            if is_relayed { format!("{:?}", last.fate) } else { format!("{ending:?}") }
        });
        self.count(format!("{} hears {}", name(format!("{:?}", call.ask)), name(ending)));
    }

    /// A log has just applied a work's mutations.
    pub(super) fn note_applied(&mut self, work: usize) {
        let (in_progress, ended) = self.works[work].commits;
        if in_progress == 0 {
            self.count("a write applies after its call has ended");
            self.require(self.now <= ended + WRITE_LIFE, work, "has applied late");
        }
    }

    /// In a calm, rolls every transaction back, and then compares all that clients were told with the logs.
    pub(super) fn audit(&mut self) {
        let told = Vec::from_iter(self.works.iter_mut().map(|work| work.denial.take()));
        for work in 0..self.works.len() {
            if self.works[work].handle.is_some() {
                self.call(work, Ask::Rollback);
            }
        }
        self.run_out();
        let mut updates = [0; GROUPS];
        for (work, told) in told.into_iter().enumerate() {
            let Work { handle, group, ref mutations, is_acknowledged, denial, is_robbed, .. } =
                self.works[work];
            let (applied, count) = (self.value(group, work), mutations.as_ref().map(Vec::len));
            updates[group] += if count == Some(2) { applied } else { 0 };
            // Known issue 135: a library's copy cannot be told from a new commit once the list is lost.
            self.require(applied <= 1 || (handle.is_none() && is_robbed), work, "has applied twice");
            self.require(applied > 0 || !is_acknowledged, work, "was acknowledged, and has not applied");
            let did_nothing = !is_acknowledged && !self.works[work].was_in_doubt;
            if let Some(denial) =
                told.or(denial).or(did_nothing.then_some("was always told that it did nothing"))
            {
                self.require(applied == 0, work, &format!("{denial}, and has applied"));
            }
            let must_roll_back = handle.is_some() && applied == 0 && count != Some(0) && !is_robbed;
            self.require(
                !must_roll_back || denial.is_some(),
                work,
                "never commits, and cannot be rolled back",
            );
        }
        for (group, updates) in updates.into_iter().enumerate() {
            if self.value(group, COUNTER) != updates {
                // It is told beside the first violation, which would nearly always hide it.
                let first = self.violation.take().map(|it| it + "; ").unwrap_or_default();
                self.violation = Some(format!("{first}group {group} has lost an update"));
            }
        }
    }
}
