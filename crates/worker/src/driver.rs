//! One partition's protocol state, and the carrying out of its effects.

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use quorate_protocol::{
    Answer, Batch, GroupId, Host, Instant, Job, Lane, Message, NodeId, Notice, Partition, RegionSet, Saved,
    Seq, Settings, Shard, Ticket,
};
use quorate_storage::{Error, Reach};
use quorate_transport::bulk::spare_laggards;
use quorate_transport::session::{Encoded, Session};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_local;

use crate::earlier::EarlierViews;
use crate::shared::Shared;
use crate::signal::Signal;
use crate::snapshots::{Snapshot, Snapshots};
use crate::validate::is_spoiled;
use crate::watch::Watched;
use crate::{Permit, boot_clock};

/// Tells one partition's [`Host`] what has happened and when. The messages and answers that come of it are passed
/// on at once, in order. Its votes and its jobs for the disk wait for the end of the worker's turn.
///
/// Every worker has a driver for every partition, but may use only those whose partitions [are here](Driver::is_here).
pub struct Driver {
    pub(crate) partition: Partition,
    shared: Arc<Shared>,
    state: RefCell<Option<Box<State>>>,
    has_left: Notify,
    departures: Cell<u64>,
    /// Those of all the worker's partitions.
    snapshots: Rc<RefCell<Snapshots>>,
    /// Tells the worker that it has something to do at the end of this turn.
    end_of_turn: Rc<Signal>,
    synced: Notify,
    pub(crate) watched: Watched,
}

struct State {
    host: Host,
    sessions: FxHashMap<NodeId, Arc<Session>>,
    /// The requests that the host has yet to answer, and what admission control has given them.
    waiting: FxHashMap<Ticket, (oneshot::Sender<Answer>, Option<Permit>)>,
    last_ticket: u64,
    /// The jobs that could not be done from memory.
    jobs: Vec<Job>,
    /// An empty list, which takes turns with the host's.
    spare_jobs: Vec<Job>,
    /// How many shards have been deleted.
    deletions: u32,
    /// What that has been after each shard's last deletion.
    deleted: FxHashMap<Shard, u32>,
    /// How often groups have been stopped, by the last byte of their ids.
    stops: [u32; 256],
    notices: Vec<Notice>,
    earlier: EarlierViews,
    encoded: Encoded,
}

/// A partition on its way to another worker.
pub(crate) struct Luggage {
    state: Box<State>,
    snapshots: Vec<(u64, Snapshot)>,
    watched: Watched,
}

/// What a partition has for other threads at the end of a turn.
pub(crate) struct Pending {
    pub batch: Option<Batch>,
    pub jobs: Vec<Job>,
    /// When the host next needs a turn, even if nothing happens.
    pub deadline: Instant,
}

/// The small jobs of one partition that nobody waits for, and the time by which they must be sent.
#[derive(Default)]
pub(crate) struct Deferred {
    pub jobs: Vec<Job>,
    pub due: Option<Instant>,
}

impl Driver {
    /// The partition begins at the worker that is given what it has `saved`.
    pub(crate) fn new(
        partition: Partition,
        saved: Option<Saved>,
        shared: Arc<Shared>,
        snapshots: Rc<RefCell<Snapshots>>,
        end_of_turn: Rc<Signal>,
    ) -> Rc<Driver> {
        let (options, whole) = (&shared.options, &shared.options.protocol);
        let settings = Settings {
            cached_groups: options.share(whole.cached_groups),
            // Groups are not spread quite evenly.
            busy_groups: options.share(2 * whole.busy_groups).min(whole.busy_groups),
            catch_up_budget: whole.catch_up_budget.div_ceil(options.partitions.into()),
            compared_groups: options.share(whole.compared_groups),
            summary_pages: options.share(whole.summary_pages),
            held_bytes_in_all: options.share(whole.held_bytes_in_all).max(whole.held_bytes),
            is_intact: |txn| quorate_entity::unseal(txn).is_some(),
            clock: quorate_transport::clock_name(),
            ..whole.clone()
        };
        let state = |saved| State {
            host: Host::new(settings, options.me, saved, rand::random(), boot_clock()),
            sessions: FxHashMap::default(),
            waiting: FxHashMap::default(),
            last_ticket: 0,
            jobs: Vec::new(),
            spare_jobs: Vec::new(),
            deletions: 0,
            deleted: FxHashMap::default(),
            stops: [0; 256],
            notices: Vec::new(),
            encoded: Encoded::default(),
            earlier: EarlierViews::new(shared.made_bytes.clone()),
        };
        let state = RefCell::new(saved.map(state).map(Box::new));
        end_of_turn.raise();
        Rc::new(Driver {
            partition,
            shared,
            state,
            has_left: Notify::new(),
            departures: Cell::new(0),
            snapshots,
            end_of_turn,
            synced: Notify::new(),
            watched: Watched::default(),
        })
    }

    fn state(&self) -> Ref<'_, State> {
        Ref::map(self.state.borrow(), |state| state.as_deref().expect("this worker owns the partition"))
    }

    fn state_mut(&self) -> RefMut<'_, State> {
        RefMut::map(self.state.borrow_mut(), |state| {
            state.as_deref_mut().expect("this worker owns the partition")
        })
    }

    /// Whether this worker owns the partition. That can change whenever a task waits.
    pub(crate) fn is_here(&self) -> bool {
        self.state.borrow().is_some()
    }

    /// Polls `work` until it ends, or the partition is not here. It never polls it once the partition has left.
    pub(crate) async fn while_here<T>(&self, mut work: impl Future<Output = T> + Unpin) -> Option<T> {
        self.is_here().then_some(())?;
        let (stay, mut leaving) = (self.departures.get(), pin!(self.has_left.notified()));
        let poll = |cx: &mut Context| match (self.departures.get() == stay).then(|| work.poll_unpin(cx)) {
            Some(Poll::Ready(result)) => Poll::Ready(Some(result)),
            _ => leaving.poll_unpin(cx).map(|()| None),
        };
        poll_fn(poll).await
    }

    /// Starts a task that ends when the partition leaves, even if it is back before the task has begun.
    pub(crate) fn spawn_while_here(self: &Rc<Self>, task: impl Future<Output = ()> + 'static) {
        let (driver, stay, task) = (self.clone(), self.departures.get(), Box::pin(task));
        spawn_local(async move {
            if driver.departures.get() == stay {
                driver.while_here(task).await;
            }
        });
    }

    /// Tells the host something, wherever it is.
    pub(crate) fn tell(&self, act: impl FnOnce(&mut Host, Instant) + Send + 'static) {
        self.shared.owners.run(self.partition, |_, driver| driver.act(act));
    }

    /// Gives the partition up. The requests that the host has taken will be answered from its next worker.
    pub(crate) fn leave(&self) -> Luggage {
        self.has_left.notify_waiters();
        self.departures.update(|count| count + 1);
        let is_ours = |group| self.shared.options.partition_of(group) == self.partition;
        Luggage {
            state: self.state.take().expect("this worker owns the partition"),
            snapshots: self.snapshots.borrow_mut().take_groups(is_ours),
            watched: self.watched.leave(),
        }
    }

    pub(crate) fn arrive(&self, Luggage { state, snapshots, watched }: Luggage) {
        self.state.replace(Some(state));
        self.snapshots.borrow_mut().adopt(snapshots);
        self.watched.arrive(watched);
        self.end_of_turn.raise();
    }

    /// The partition that this drives.
    pub fn partition(&self) -> Partition {
        self.partition
    }

    /// Whether the shard belongs to this partition, whether or not this node holds it.
    pub fn covers(&self, shard: Shard) -> bool {
        shard.partition(self.shared.options.partitions) == self.partition
    }

    /// Looks at the host.
    pub fn look<R>(&self, look: impl FnOnce(&Host, Instant) -> R) -> R {
        look(&self.state().host, boot_clock())
    }

    /// Tells the host something, and carries out what comes of it.
    pub fn act<R>(&self, act: impl FnOnce(&mut Host, Instant) -> R) -> R {
        self.step(|state, now| act(&mut state.host, now))
    }

    /// Gives the host a request, and waits for its answer. The request goes on if its caller leaves, so it keeps
    /// its `permit` until it is answered.
    pub(crate) async fn ask(
        &self,
        permit: Option<Permit>,
        request: impl FnOnce(&mut Host, Instant, Ticket),
    ) -> Answer {
        if self.shared.failure.has_happened() {
            return Answer::Elsewhere;
        }
        let answer = self.step(|state, now| {
            state.last_ticket += 1;
            let ticket = Ticket(state.last_ticket);
            request(&mut state.host, now, ticket);
            self.run_cached_jobs(state);
            let at_once = state.host.output().answers.pop_if(|(answered, _)| *answered == ticket);
            at_once.map(|(_, answer)| answer).ok_or_else(|| {
                let (sender, receiver) = oneshot::channel();
                state.waiting.insert(ticket, (sender, permit));
                receiver
            })
        });
        match answer {
            Ok(answer) => answer,
            Err(later) => {
                let _waiting = quorate_trace::wait_for_consensus();
                later.await.unwrap_or(Answer::Unavailable { silent: RegionSet::NONE })
            }
        }
    }

    /// The group's last applied slot and its digest, if the group is in memory and that slot is confirmed.
    pub(crate) fn settled(&self, group: GroupId) -> Option<quorate_protocol::Confirmed> {
        self.state_mut().host.settled(group)
    }

    /// Whether a current read that has been answered from this `state` may leave now. These are the two
    /// questions of any read, in one step. Neither may leave anything waiting.
    pub(crate) fn ask_both_at_once(
        &self,
        (group, state): (GroupId, quorate_protocol::Confirmed),
        is_fresh: impl FnOnce(&mut Host, Instant, Ticket),
        is_confirmed: impl FnOnce(&mut Host, Instant, Ticket),
    ) -> bool {
        !self.shared.failure.has_happened()
            && self.step(|State { host, last_ticket, .. }, now| {
                *last_ticket += 1;
                let ticket = Ticket(*last_ticket);
                let is_readable = |host: &mut Host| {
                    host.output().answers.pop_if(|it| *it == (ticket, Answer::Readable)).is_some()
                };
                is_fresh(host, now, ticket);
                // The protocol has spoken of its applied state, which must be the one that was read.
                is_readable(host) && host.settled(group) == Some(state) && {
                    is_confirmed(host, now, ticket);
                    is_readable(host)
                }
            })
    }

    pub(crate) fn link_up(&self, session: &Arc<Session>) {
        self.step(|state, now| {
            state.sessions.insert(session.peer, session.clone());
            state.host.link_up(now, session.peer);
        });
    }

    pub(crate) fn link_down(&self, peer: NodeId) {
        self.step(|state, now| {
            state.sessions.remove(&peer);
            state.host.link_down(now, peer);
        });
    }

    /// Messages of a session that has ended are dropped.
    pub(crate) fn receive(&self, session: &Arc<Session>, messages: std::vec::Drain<Message>) {
        self.step(|state, now| {
            if state.sessions.get(&session.peer).is_some_and(|live| Arc::ptr_eq(live, session)) {
                state.host.prefetch_for(session.peer, first_few(messages.as_slice()));
                messages.for_each(|message| state.host.receive(now, session.peer, message));
            }
        });
    }

    /// The batch with that number is durable, and the freshness counter says so.
    pub(crate) fn synced(&self, seq: Seq) {
        self.act(|host, now| host.synced(now, seq));
        self.synced.notify_waiters();
    }

    /// Tells the protocol which of this partition's groups the store holds damaged copies of, so that it repairs them,
    /// and which it no longer does.
    pub fn report_damage(&self) {
        let damaged = self.shared.store.damaged_groups(self.partition);
        let is_sound = |group: &_| damaged.binary_search(group).is_err();
        let mended = self.look(|host, _| Vec::from_iter(host.damaged_groups().filter(is_sound)));
        if !damaged.is_empty() || !mended.is_empty() {
            self.act(|host, now| {
                mended.into_iter().for_each(|group| host.mended(now, group));
                damaged.into_iter().for_each(|group| host.damaged(now, group));
            });
        }
    }

    /// Makes this partition's freshness counter cover all that has been written to the store so far.
    pub(crate) async fn advance_counter(&self) {
        let seq = self.act(|host, now| host.advance_stamp(now));
        while !self.look(|host, _| host.has_synced(seq)) {
            self.synced.notified().await;
        }
    }

    /// Deletes this node's copy of a shard, unless the host refuses.
    pub fn delete_shard(&self, shard: Shard) {
        self.step(|state, now| {
            if state.host.delete_shard(now, shard) {
                self.watched.send_elsewhere(shard.bounds(self.shared.options.protocol.shards));
                state.deletions += 1;
                state.deleted.insert(shard, state.deletions);
                state
                    .earlier
                    .remove_groups(|group| group.shard(self.shared.options.protocol.shards) == shard);
            }
        });
    }

    /// The views of groups' earlier states. They must be let go before anything else is asked of the driver.
    pub(crate) fn earlier_views(&self) -> RefMut<'_, EarlierViews> {
        RefMut::map(self.state_mut(), |state| &mut state.earlier)
    }

    /// See [`Snapshots::take`].
    pub(crate) fn take_snapshot(&self, number: u64) -> bool {
        self.snapshots.borrow_mut().take(number)
    }

    pub(crate) fn expire_earlier_views(&self) {
        let State { host, earlier, .. } = &mut *self.state_mut();
        earlier.expire(host, std::time::Instant::now());
    }

    /// If this is the same after a view was taken as before the host allowed the read, the view does not show a
    /// shard that has been deleted.
    pub(crate) fn deletions(&self) -> u32 {
        self.state().deletions
    }

    /// The same for one shard.
    pub(crate) fn deletions_of(&self, shard: Shard) -> u32 {
        self.state().deleted.get(&shard).copied().unwrap_or(0)
    }

    /// As [`Driver::stops`], for all groups together.
    pub(crate) fn all_stops(&self) -> u32 {
        self.state().stops.iter().fold(0, |sum, stops| sum.wrapping_add(*stops))
    }

    /// If this is the same after a view was read as before the host allowed that, the group has not been stopped since.
    pub(crate) fn stops(&self, group: GroupId) -> u32 {
        self.state().stops[usize::from(group.0[15])]
    }

    /// What the host has noticed since the last call, for the log.
    pub fn take_notices(&self) -> Vec<Notice> {
        std::mem::take(&mut self.state_mut().notices)
    }

    /// Gives up on the requests that are waiting, after the disk has failed.
    pub(crate) fn abandon_requests(&self) {
        self.state_mut().waiting.clear();
    }

    /// Ticks the host if that is due, and takes what it has for the disk.
    pub(crate) fn end_turn(&self, now: Instant) -> Pending {
        if self.state().host.deadline() <= now {
            self.act(Host::tick);
        }
        let State { host, jobs, .. } = &mut *self.state_mut();
        Pending { batch: host.take_batch(), jobs: std::mem::take(jobs), deadline: host.deadline() }
    }

    /// The clock is read after the event has arrived, as the host requires.
    fn step<R>(&self, act: impl FnOnce(&mut State, Instant) -> R) -> R {
        let state = &mut *self.state_mut();
        let result = act(state, boot_clock());
        self.run_cached_jobs(state);
        if !state.host.output().messages.is_empty() {
            self.send_messages(state);
        }
        let output = state.host.output();
        for (ticket, answer) in output.answers.drain(..) {
            if let Some((waiter, _permit)) = state.waiting.remove(&ticket) {
                _ = waiter.send(answer);
            }
        }
        if let Some(changed) = &mut output.changed {
            self.watched.note_changes(changed.drain(..));
        }
        if !output.notices.is_empty() {
            self.take_note(state);
        }
        self.end_of_turn.raise();
        result
    }

    fn send_messages(&self, State { host, sessions, encoded, .. }: &mut State) {
        let mut messages = std::mem::take(&mut host.output().messages);
        if messages.iter().any(|(_, lane, _)| *lane == Lane::Bulk) {
            spare_laggards(
                host.quorum(),
                &mut messages,
                |peer| sessions.get(&peer).is_none_or(|session| session.on_their_way.lock().lags()),
                |peer| host.round_trip(boot_clock(), peer.region),
            );
        }
        for (peer, lane, message) in messages.drain(..) {
            let is_encoded = lane != Lane::Bulk && encoded.message() == Some(&message);
            if !is_encoded && is_spoiled(&message) {
                // A session may leave out no message, so nothing more is sent. The disk has what is right.
                sessions.clear();
                let why = "a transaction that this node was to send has changed in its memory";
                self.shared.failure.report(Error::Io(why.into()));
            }
            let Some(session) = sessions.get(&peer) else { continue };
            if lane == Lane::Bulk {
                session.send_bulk(message);
                continue;
            }
            if !is_encoded {
                encoded.set(self.partition, message);
            }
            session.send_stream(encoded, lane == Lane::Stream);
        }
        encoded.clear();
        host.output().messages = messages;
    }

    /// A stopped copy may be wrong, and a repair does not replace the snapshots that were taken of it. So those go at once.
    fn take_note(&self, state: &mut State) {
        let mut stopped = FxHashSet::default();
        for notice in state.host.output().notices.drain(..) {
            if let Notice::Stop { group, stop: Some(_) } = notice {
                let stops = &mut state.stops[usize::from(group.0[15])];
                *stops = stops.wrapping_add(1);
                stopped.insert(group);
                self.watched.send_elsewhere((group, group));
            }
            if let Notice::ReplicaStatus { shard, .. } = notice {
                self.watched.send_elsewhere(shard.bounds(self.shared.options.protocol.shards));
            }
            // No caller has seen its answer yet, and so none has sent its write again with the old deadline.
            if let Notice::ClockStood(lost) = notice {
                quorate_transport::make_up_for(lost);
            }
            state.notices.push(notice);
        }
        if !stopped.is_empty() {
            self.snapshots.borrow_mut().remove_groups(|group| stopped.contains(&group));
            state.earlier.remove_groups(|group| stopped.contains(&group));
        }
    }

    /// Does the host's jobs on the spot if memory is enough for them, and keeps the others for a pool.
    fn run_cached_jobs(&self, state: &mut State) {
        while !state.host.output().jobs.is_empty() {
            let mut jobs =
                std::mem::replace(&mut state.host.output().jobs, std::mem::take(&mut state.spare_jobs));
            self.shared.store.cached().prefetch_for(first_few(&jobs));
            for job in jobs.drain(..).filter(|_| !self.shared.failure.has_happened()) {
                if let Some(group) = job.long_apply_to()
                    && let Ok(view) = self.shared.store.view(group, Reach::Memory)
                {
                    let (confirmed, _) = state.host.confirmed(group).unwrap_or_default();
                    state.earlier.keep(view, confirmed, std::time::Instant::now());
                }
                match job.try_run(&self.shared.store.cached()) {
                    Ok(done) => state.host.done(boot_clock(), done),
                    Err(job) => state.jobs.push(job),
                }
            }
            jobs.shrink_to(FEW);
            state.spare_jobs = jobs;
        }
    }
}

/// The processor's cache can keep the groups of so many messages or jobs.
const FEW: usize = 32;

fn first_few<T>(batch: &[T]) -> &[T] {
    &batch[..batch.len().min(FEW)]
}
