//! The oracle: which states a store may be in after a crash at some point of a run.
//!
//! The workload says when each of its changes begins and when it has become visible. A state is allowed
//! if, for each partition, there is a moment such that the state has every change that was visible
//! before that moment, none that began after it, and every batch that was reported as synced.
//! Times are numbers of events in the run's trace.

use anyhow::{Result, bail, ensure};
use quorate_protocol::{Digest, Partition, Seq, Stamp};
use serde::{Deserialize, Serialize};

use crate::logs::{Logs, User};
use crate::state::{Applied, Records, State};
use crate::tracer::Event;

const NEVER: usize = usize::MAX;

/// What the workload tells the tracer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// The store has been opened. All that it holds must be durable from now on.
    Opened,
    /// This is what it holds.
    Found(State),
    /// A batch is about to be appended, which leads to these records and forgets these groups.
    Appending(Partition, Records, Vec<User>),
    /// `sync` has returned this stamp.
    Synced(Partition, Stamp),
    /// An apply or an install is about to begin, and may lead to any of these.
    Changing(User, Vec<Applied>),
    /// It has returned. An apply gives a digest.
    Changed(User, Applied, Option<Digest>),
    /// The local counter is about to be set.
    Counting(u64),
    /// `set_local` has returned.
    Counted,
    /// A call has failed for want of a working disk, with this message.
    Failed(String),
    /// Something that shows how much of the store the workload has reached.
    Reached(String),
}

/// A value, with the span of time in which it became visible.
#[derive(Clone, Debug)]
struct Version<T> {
    began: usize,
    ended: usize,
    value: T,
}

/// A change to one group's rows.
#[derive(Clone, Debug)]
struct Change {
    /// More than one only if the call failed.
    results: Vec<Applied>,
    /// The batch that made the change, if that forgot the group's shard.
    batch: Option<Seq>,
}

/// What the workload has done in one run.
#[derive(Clone)]
pub struct History {
    /// When the store had been opened. Until then, the history of the run before it applies.
    pub opened_at: usize,
    /// By partition.
    batches: Vec<Vec<Version<Records>>>,
    /// By user.
    changes: Vec<Vec<Version<Change>>>,
    counter: Vec<Version<u64>>,
}

/// The states that are allowed after one crash.
#[derive(Clone)]
pub struct Allowed {
    history: std::sync::Arc<History>,
    /// What was synced before this time must be there.
    synced_by: usize,
    crashed_at: usize,
}

impl History {
    /// The history of a store that was opened with this state, and has done nothing since.
    pub fn opened(state: &State, opened_at: usize) -> History {
        fn first<T>(value: T) -> Vec<Version<T>> {
            vec![Version { began: 0, ended: 0, value }]
        }
        History {
            opened_at,
            batches: state.promised_records().map(first).collect(),
            changes: state
                .applied
                .iter()
                .map(|&it| first(Change { results: vec![it], batch: None }))
                .collect(),
            counter: first(state.counter),
        }
    }

    /// The history of a run, and the state with which it began, unless the store could not be opened.
    pub fn of(events: &[Event], logs: &Logs) -> Option<(History, State)> {
        let mut notes = events.iter().enumerate().filter_map(|(time, event)| match event {
            Event::Note(note) => Some((time, note.clone())),
            Event::Call(..) => None,
        });
        let ((opened_at, Note::Opened), (_, Note::Found(state))) = (notes.next()?, notes.next()?) else {
            return None;
        };
        let mut history = History::opened(&state, opened_at);
        notes.for_each(|(time, note)| history.add(time, note, logs));
        Some((history, state))
    }

    fn add(&mut self, now: usize, note: Note, logs: &Logs) {
        let change = |results, batch| Version { began: now, ended: NEVER, value: Change { results, batch } };
        match note {
            Note::Appending(partition, records, forgotten) => {
                for user in forgotten {
                    self.changes[user].push(change(vec![Applied::default()], Some(records.stamp.seq)));
                }
                self.batches[partition.index()].push(Version { began: now, ended: NEVER, value: records });
            }
            Note::Synced(partition, stamp) => {
                let batches = &mut self.batches[partition.index()];
                assert!(batches.iter().any(|it| it.value.stamp == stamp), "{stamp:?} was never appended");
                for batch in batches.iter_mut().filter(|batch| batch.value.stamp.seq <= stamp.seq) {
                    batch.ended = batch.ended.min(now);
                }
                for &user in batches[0].value.acceptors.keys() {
                    let last = self.changes[user].last_mut().unwrap();
                    if last.value.batch.is_some_and(|seq| seq <= stamp.seq) {
                        last.ended = last.ended.min(now);
                    }
                }
            }
            Note::Changing(user, results) => self.changes[user].push(change(results, None)),
            Note::Changed(user, result, digest) => {
                let last = self.changes[user].last_mut().unwrap();
                (last.ended, last.value.results) = (now, vec![result]);
                let moment = logs.moment(user, result.slot, result.is_wrong);
                assert!(
                    digest.is_none_or(|it| moment.has_digest(it)),
                    "user {user} has two digests at {result:?}"
                );
            }
            Note::Counting(value) => self.counter.push(Version { began: now, ended: NEVER, value }),
            Note::Counted => self.counter.last_mut().unwrap().ended = now,
            Note::Opened | Note::Found(_) | Note::Failed(_) | Note::Reached(_) => {}
        }
    }
}

impl Allowed {
    /// What is allowed after a crash just before the event with this number.
    pub fn new(history: &std::sync::Arc<History>, crashed_at: usize) -> Allowed {
        Allowed { history: history.clone(), synced_by: crashed_at, crashed_at }
    }

    /// The same, but the last write to be synced may be missing, because damage to that looks like a tear.
    /// Whatever had been synced before the last synced batch was appended belongs to an earlier write.
    pub fn without_the_last_sync(&self) -> Allowed {
        let synced = self.history.batches.iter().flatten().filter(|batch| batch.ended < self.crashed_at);
        Allowed { synced_by: synced.map(|batch| batch.began).max().unwrap_or(0), ..self.clone() }
    }

    /// Says what is wrong with a state, if anything is.
    pub fn check(&self, state: &State) -> Result<()> {
        let counters = self.versions(&self.history.counter);
        let is_current = |(version, replaced): &(&Version<u64>, usize)| {
            version.value == state.counter && *replaced >= self.synced_by
        };
        ensure!(counters.iter().any(is_current), "the local counter has fallen to {}", state.counter);
        for (partition, records) in state.records.iter().enumerate() {
            self.check_partition(partition, records, &state.applied)?;
        }
        Ok(())
    }

    /// Each version that was begun before the crash, with the time by which the next one had replaced it.
    fn versions<'a, T>(&self, all: &'a [Version<T>]) -> Vec<(&'a Version<T>, usize)> {
        let replaced = all.iter().skip(1).map(|next| next.ended).chain([NEVER]);
        all.iter().zip(replaced).filter(|(version, _)| version.began < self.crashed_at).collect()
    }

    fn check_partition(&self, partition: usize, found: &Records, applied: &[Applied]) -> Result<()> {
        let stamp = found.stamp;
        let batches = self.versions(&self.history.batches[partition]);
        let Some(&(batch, replaced)) = batches.iter().find(|(batch, _)| batch.value.stamp == stamp) else {
            bail!("partition {partition} has {stamp:?}, but was opened with {:?}", batches[0].0.value.stamp);
        };
        ensure!(
            replaced >= self.synced_by,
            "partition {partition} is back at {stamp:?}, before a synced batch"
        );
        let written = &batch.value;
        ensure!(found.replicas == written.replicas, "{:?} are not the replicas at {stamp:?}", found.replicas);
        ensure!(
            found.kept.is_superset(&written.kept),
            "of {:?}, only {:?} are kept aside",
            written.kept,
            found.kept
        );

        // The moments at which the partition was as it is now, as far as the groups so far can tell.
        let mut moments = vec![(batch.began, replaced)];
        for (&user, acceptor) in &found.acceptors {
            let expected = written.acceptors[&user].after(applied[user].slot);
            ensure!(*acceptor == expected, "at {stamp:?}, user {user} has {acceptor:?} and not {expected:?}");
            let spans = self.spans(user, applied[user], stamp.seq);
            let both =
                |&(from, to): &(usize, usize)| spans.iter().map(move |it| (from.max(it.0), to.min(it.1)));
            let left = Vec::from_iter(moments.iter().flat_map(both).filter(|(from, to)| from < to));
            ensure!(
                !left.is_empty(),
                "partition {partition} is no prefix of its changes: user {user} has {:?}, which it had during \
                 {spans:?}, while {stamp:?} and the users before it show the moments {moments:?}",
                applied[user]
            );
            moments = left;
        }
        Ok(())
    }

    /// When a group may have had these rows. Forgetting it is atomic with the batch that says so.
    fn spans(&self, user: User, applied: Applied, seq: Seq) -> Vec<(usize, usize)> {
        let mut spans = Vec::new();
        for (version, replaced) in self.versions(&self.history.changes[user]) {
            match version.value.batch {
                Some(forgetting) if forgetting > seq => break,
                Some(_) => spans.clear(),
                None => {}
            }
            spans.extend(version.value.results.contains(&applied).then_some((version.began, replaced)));
        }
        spans
    }
}
