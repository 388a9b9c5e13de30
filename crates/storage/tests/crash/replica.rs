//! The steps of the workload in one shard: all that the protocol may do to a disk, in a random order.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use fastrand::Rng;
use quorate_protocol::{
    Advance, Advanced, Ballot, Cursor, Disk, Effort, Incarnation, NodeId, Page, Partition, Quorum, Record,
    ReplicaRecord, Seq, Shard, Slot, Stop, Vote,
};
use quorate_storage::Error;

use crate::history::Note;
use crate::logs::{PARTITIONS, User};
use crate::state::{Acceptor, Applied, Records, State, read_group};
use crate::workload::{Node, Plan};

/// The one thread that changes a shard.
pub struct Replica<'a> {
    node: &'a Node<'a>,
    shard: Shard,
    partition: Partition,
    applied: BTreeMap<User, Applied>,
    /// The last batch that this thread has appended.
    appended: Seq,
    random: Rng,
}

impl<'a> Replica<'a> {
    /// Goes on from the state with which the store was opened.
    pub fn new(node: &'a Node<'a>, shard: Shard, state: &State, random: Rng) -> Replica<'a> {
        let users = node.logs.users().filter(|&user| node.logs.shard(user) == shard);
        let applied = users.map(|user| (user, state.applied[user])).collect();
        Replica { node, shard, partition: shard.partition(PARTITIONS), applied, appended: Seq(0), random }
    }

    /// Takes the plan's steps, unless one fails.
    pub fn run(mut self, plan: &Plan) -> Result<()> {
        let users = Vec::from_iter(self.applied.keys().copied());
        // A transfer that a crash has interrupted begins again.
        if self.random.bool() && !self.applied[&users[0]].is_wrong {
            self.install(users[0])?;
        }
        for _ in 0..plan.steps {
            std::thread::sleep(plan.pause.mul_f64(2.0 * self.random.f64()));
            // The last user is seldom written, so its undecided votes outlive the files that they were in.
            let among = if self.random.u8(..8) == 0 { users.len() } else { users.len() - 1 };
            let user = users[self.random.usize(..among)];
            let damaged = self.node.store.damaged_groups(self.partition);
            match self.random.u8(..100) {
                0..30 if damaged.contains(&self.node.logs.group(user)) => {
                    self.node.reached("a repair of a damaged group");
                    self.install_pages(user, &self.pages(user, self.applied[&user].slot))?
                }
                _ if self.applied[&user].is_wrong && self.random.bool() => self.repair(user)?,
                0..36 => self.vote(user),
                36..40 => self.vote(users[users.len() - 1]),
                40..44 => self.move_cursor(),
                44..46 => self.forget(user)?,
                46..49 => self.abandon_install(users[0])?,
                49..54 => self.check(user)?,
                _ if self.applied[&user].is_wrong => {}
                54..57 => self.diverge(user)?,
                57..65 => self.install(user)?,
                65..68 => self.install_in_bulk()?,
                68..74 => self.apply_in_bulk()?,
                _ => self.apply(user)?,
            }
            // An entry can be chosen and applied before this replica's vote for it has been synced.
            if self.random.u8(..3) == 0 {
                self.node.wait_for(self.partition, self.appended)?;
            }
        }
        Ok(())
    }

    fn append(&mut self, change: impl FnOnce(&mut Records) -> Vec<Record>) {
        self.appended = self.node.append(self.partition, Vec::new(), change);
    }

    fn acceptor(&self, user: User) -> Acceptor {
        self.node.records[self.partition.index()].lock().acceptors[&user].clone()
    }

    /// Votes in some slots, in place of any earlier votes there, and deletes the votes that have been applied.
    fn vote(&mut self, user: User) {
        let (logs, mut random, applied) = (&self.node.logs, self.random.fork(), self.applied[&user].slot);
        let group = logs.group(user);
        self.append(|records| {
            let Acceptor { state, votes, .. } = records.acceptors.get_mut(&user).unwrap();
            let done = votes.extract_if(..=applied, |_, _| random.u8(..4) > 0);
            let mut batch = Vec::from_iter(done.map(|(slot, _)| Record::Unvote(group, slot)));
            state.promise = Ballot { round: state.promise.round + 1, ..Ballot::default() };
            let first = applied.0 + random.choice([1, 1, 1, 2, 4]).unwrap();
            for slot in (first..first + random.u64(..=3)).map(Slot) {
                let loses = random.u8(..4) == 0;
                votes.insert(slot, (state.promise, loses));
                (state.highest, state.touched) = (state.highest.max(slot), records.stamp.seq);
                let entry = logs.moment(user, slot, loses).entry.clone();
                batch.push(Record::Vote(group, Vote { slot, ballot: state.promise, entry }));
            }
            batch.push(Record::AcceptorState(group, *state));
            batch
        });
    }

    fn move_cursor(&mut self) {
        let shard = self.shard;
        self.append(|records| {
            let mut record =
                ReplicaRecord::founding(Quorum::FIVE.each(|region| NodeId { region, number: 0 }));
            record.cursors[0] = Some(Cursor { incarnation: Incarnation::default(), seq: records.stamp.seq });
            record.void = postcard::from_bytes(&[records.stamp.seq.0 as u8 % 128; 14]).unwrap();
            record.floors = postcard::from_bytes(&[records.stamp.seq.0 as u8 % 3; 7]).unwrap();
            record.census = postcard::from_bytes(&[records.stamp.seq.0 as u8 % 4, 0]).unwrap();
            record.reserve = records.stamp.seq.0 % 5 / 2;
            records.replicas.insert(shard, crate::state::split(&record));
            vec![Record::Replica(shard, record.into())]
        });
    }

    /// Gives the shard up, and acquires it again. Often this user's group has just been stopped.
    fn forget(&mut self, user: User) -> Result<()> {
        if self.random.bool() && !self.applied[&user].is_wrong {
            self.diverge(user)?;
        }
        let users = self.applied.keys().copied().collect();
        self.appended = self.node.append(self.partition, users, |records| {
            for (&user, applied) in &mut self.applied {
                let was_stopped = records.acceptors.insert(user, Acceptor::default()).unwrap().stop.is_some();
                records.kept.extend((was_stopped && applied.slot.0 > 0).then_some((user, applied.slot)));
                *applied = Applied::default();
            }
            records.replicas.remove(&self.shard);
            vec![Record::Forget(self.shard)]
        });
        self.node.reached("a forgotten shard");
        let forgetting = self.appended;
        if self.random.bool() {
            self.move_cursor();
        }
        self.node.wait_for(self.partition, forgetting)
    }

    /// Once its batches are synced, the running store must show a group exactly as it was written.
    fn check(&mut self, user: User) -> Result<()> {
        let Node { store, logs, .. } = self.node;
        self.node.wait_for(self.partition, self.appended)?;
        let (group, expected) = (logs.group(user), self.applied[&user]);
        let (applied, head) = read_group(store, logs, user)?;
        ensure!(applied == expected, "user {user} has {applied:?}, and not {expected:?}");
        let cached = Some(store.cached().load(group)).filter(|it| !matches!(it, Err(Error::WouldBlock)));
        for stored in cached.into_iter().chain([store.load(group)]) {
            let (stored, expected) =
                (stored?, Acceptor { stop: None, ..self.acceptor(user).after(head.applied) });
            let found = Acceptor::of(&stored, logs, user)?;
            ensure!(
                stored.head == head && found == expected,
                "user {user} loads {found:?}, and not {expected:?}"
            );
        }
        if store.entry(group, head.applied)?.is_some() {
            self.node.reached("an entry served from the log");
        }
        Ok(())
    }

    /// Announces an apply of the next few entries.
    fn begin_apply(&mut self, user: User, count: u64, is_wrong: bool) -> Advance {
        let (logs, before) = (&self.node.logs, self.applied[&user]);
        let slots = (1..=count).map(|step| Slot(before.slot.0 + step));
        let results = slots.clone().map(|slot| Applied { slot, is_wrong, ..before });
        self.node.notes.say(Note::Changing(user, results.collect()));
        let moments = Vec::from_iter(slots.map(|slot| logs.moment(user, slot, is_wrong)));
        let entries = moments.iter().map(|moment| moment.entry.clone()).collect();
        Advance {
            group: logs.group(user),
            entries,
            head: moments[moments.len() - 1].head,
            confirmed: Slot(moments[0].head.applied.0.saturating_sub(2)),
            forecasts: Vec::new(),
            attested: None,
        }
    }

    fn end_apply(&mut self, user: User, advanced: Advanced, is_wrong: bool) -> Result<()> {
        let (before, slot) = (self.applied[&user], advanced.head.applied);
        if advanced.is_damaged && self.node.logs.has_bad_block {
            self.node.reached("an apply in a damaged group");
            self.changed(user, Applied { slot, ..before }, None);
            return Ok(());
        }
        let (votes, mut outcomes) = (self.acceptor(user).votes, Vec::new());
        for slot in (before.slot.0 + 1..=slot.0).map(Slot) {
            outcomes.extend(self.node.logs.moment(user, slot, is_wrong).outcomes.clone());
            self.node.reached(match votes.get(&slot) {
                None => "an apply without a vote",
                Some(&(_, loses)) if loses != is_wrong => "an apply after a vote that lost",
                Some(_) => "an apply of a vote",
            });
        }
        ensure!(advanced.outcomes == outcomes, "user {user} has the wrong outcomes up to {slot:?}");
        self.changed(user, Applied { slot, is_wrong, ..before }, Some(&advanced));
        Ok(())
    }

    fn changed(&mut self, user: User, applied: Applied, advanced: Option<&Advanced>) {
        self.node.notes.say(Note::Changed(user, applied, advanced.map(|it| it.digest)));
        self.applied.insert(user, applied);
    }

    fn apply(&mut self, user: User) -> Result<()> {
        let (store, count) = (&self.node.store, self.random.u64(1..=3));
        let advance = self.begin_apply(user, count, false);
        let advanced = match self.random.u8(..3) {
            0 => store.advance(&advance, Effort::Long)?,
            1 => store.advance(&advance, Effort::Quick)?,
            _ => match store.cached().advance(&advance, Effort::Quick) {
                Err(Error::WouldBlock) => store.advance(&advance, Effort::Long)?,
                advanced => advanced?,
            },
        };
        self.end_apply(user, advanced, false)
    }

    fn healthy_users(&mut self) -> Vec<User> {
        let healthy = self.applied.iter().filter(|(_, applied)| !applied.is_wrong);
        healthy.map(|(&user, _)| user).filter(|_| self.random.u8(..3) > 0).collect()
    }

    fn apply_in_bulk(&mut self) -> Result<()> {
        let users = self.healthy_users();
        let advances = Vec::from_iter(users.iter().map(|&user| self.begin_apply(user, 2, false)));
        let all = self.node.store.advance_in_bulk(&advances, self.random.bool())?;
        users.into_iter().zip(all).try_for_each(|(user, advanced)| self.end_apply(user, advanced, false))
    }

    /// Makes the group differ from its peers, and usually says so.
    fn diverge(&mut self, user: User) -> Result<()> {
        if self.node.logs.has_bad_block {
            return Ok(());
        }
        let advance = self.begin_apply(user, 1, true);
        self.end_apply(user, self.node.store.advance(&advance, Effort::Long)?, true)?;
        if self.random.u8(..4) > 0 {
            self.set_stop(user, Some(Stop::Outvoted(advance.head.applied, Default::default())));
        }
        Ok(())
    }

    fn set_stop(&mut self, user: User, stop: Option<Stop>) {
        let group = self.node.logs.group(user);
        self.append(|records| {
            records.acceptors.get_mut(&user).unwrap().stop = stop;
            vec![Record::Stop(group, stop)]
        });
    }

    /// Keeps a wrong copy aside, and replaces it with a peer's, which may be at the very same slot.
    fn repair(&mut self, user: User) -> Result<()> {
        let slot = self.applied[&user].slot;
        self.node.store.keep_aside(self.node.logs.group(user))?;
        self.node.records[self.partition.index()].lock().kept.insert((user, slot));
        let pages = self.pages(user, slot);
        self.install_pages(user, &pages)?;
        self.set_stop(user, None);
        self.node.reached(if pages[0].head.applied == slot { "a repair in place" } else { "a repair" });
        Ok(())
    }

    /// The peer's state at this slot, or at a later one if it is further on.
    fn pages(&self, user: User, slot: Slot) -> Vec<Page> {
        let Node { peer, logs, .. } = self.node;
        let group = logs.group(user);
        for slot in (peer.load(group).unwrap().head.applied.0 + 1..=slot.0).map(Slot) {
            let moment = logs.moment(user, slot, false);
            let advance = Advance {
                group,
                entries: vec![moment.entry.clone()],
                head: moment.head,
                confirmed: moment.head.applied,
                forecasts: Vec::new(),
                attested: None,
            };
            assert!(moment.has_digest(peer.advance(&advance, Effort::Long).unwrap().digest));
        }
        let mut pages = vec![peer.export(group, None).unwrap().unwrap()];
        while let Some(next) = pages[pages.len() - 1].next.clone() {
            pages.push(peer.export(group, Some(&next)).unwrap().unwrap());
        }
        pages
    }

    fn later_pages(&mut self, user: User) -> Vec<Page> {
        let slot = Slot(self.applied[&user].slot.0 + self.random.u64(1..=5));
        self.pages(user, slot)
    }

    fn install(&mut self, user: User) -> Result<()> {
        let pages = self.later_pages(user);
        self.install_pages(user, &pages)
    }

    /// Begins a transfer that is never completed. No later state may show any of its rows.
    fn abandon_install(&mut self, user: User) -> Result<()> {
        self.node.reached("an abandoned install");
        self.install_pages(user, std::slice::from_ref(&self.node.stray_page))
    }

    fn install_pages(&mut self, user: User, pages: &[Page]) -> Result<()> {
        let group = self.node.logs.group(user);
        for page in pages {
            if page.next.is_some() {
                self.node.store.install(group, page)?;
                self.vote(user);
                continue;
            }
            self.node.notes.say(Note::Changing(user, vec![self.installed(page)]));
            self.node.store.install(group, page)?;
            self.changed(user, self.installed(page), None);
            self.node.reached(if pages.len() > 1 { "an install of several pages" } else { "an install" });
        }
        Ok(())
    }

    fn install_in_bulk(&mut self) -> Result<()> {
        let users = self.healthy_users().into_iter();
        let mut small = Vec::from_iter(users.map(|user| (user, self.later_pages(user).remove(0))));
        small.retain(|(_, page)| page.next.is_none());
        small
            .iter()
            .for_each(|(user, page)| self.node.notes.say(Note::Changing(*user, vec![self.installed(page)])));
        let pages = Vec::from_iter(small.iter().map(|(user, page)| (self.node.logs.group(*user), page)));
        self.node.store.install_in_bulk(&pages)?;
        small.iter().for_each(|(user, page)| self.changed(*user, self.installed(page), None));
        Ok(())
    }

    fn installed(&self, page: &Page) -> Applied {
        Applied {
            slot: page.head.applied,
            is_wrong: false,
            installed: self.node.logs.installed(page.head.applied),
        }
    }
}
