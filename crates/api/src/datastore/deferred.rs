//! The later replies of a lookup that has deferred keys. Together with the earlier ones, they show all of each transaction or none.
//!
//! A reply that defers keys ends with a *note* of the states that the lookup has shown so far. The client's port keeps that, and adds it to
//! the request for those keys. That request is read like any other. If it would then show a transaction that an earlier reply lacks, it is
//! refused. Only a snapshot read that has carried its own note has its groups taken back to just before that instead.
//! See journal/bugs/bug-4600-the-replies-of-one-read-can-show-part-of-a-transaction.md.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use quorate_entity::{Period, Read, Reply, put_bytes};
use quorate_node::Error;
use quorate_protocol::GroupId;
use quorate_protocol::version::Feature;
use quorate_route::Vantage;
use quorate_worker::{Consistency, ReadRequest, SnapshotUse};
use tonic::{Code, Status};

use super::Call;
use super::cut::Round;
use super::read::Reads;
use quorate_call::errors;
use quorate_call::message::Message;
use quorate_call::parts::in_slices;
use quorate_call::prepare::NOTE_FIELD;

/// The most that a note takes for one group, and for its own framing.
const NOTED_BYTES: usize = 36;
const GROUPS_AT_ONCE: usize = 128;
/// No lookup has more groups. The notes of a request, which a client can forge, may name those of a few.
const MAX_NOTED_GROUPS: usize = 4000;
/// So many of a group's shared commits are followed back, each with one read.
const MAX_SHARED_COMMITS: usize = 64;

/// The times at which the state that a lookup has shown of each group is true. This is what a note holds.
pub(super) type Shown = BTreeMap<GroupId, Period>;

pub(super) fn shown_by(answers: &BTreeMap<GroupId, Reply>) -> Shown {
    answers.iter().map(|(&group, reply)| (group, Period::of([reply]))).collect()
}

/// What some notes say. There are several if the port cannot tell which of its lookups a request continues.
fn shown_in(notes: &[Bytes]) -> Result<Shown, Status> {
    let mut shown = Shown::new();
    for note in notes {
        let one = postcard::from_bytes::<Shown>(note)
            .ok()
            .filter(|it| shown.len().max(it.len()) <= MAX_NOTED_GROUPS);
        for (group, period) in one.ok_or_else(errors::foreign_field)? {
            shown.entry(group).and_modify(|it| *it = it.and(period)).or_insert(period);
        }
    }
    Ok(shown)
}

/// The last time up to which each group may be shown, if the transactions with the `hidden` versions must not be. A group's later
/// transactions are hidden with them, and so in their other groups too. `commits` has the versions of each group's shared commits.
fn limits(commits: &BTreeMap<GroupId, BTreeSet<u64>>, hidden: BTreeSet<u64>) -> BTreeMap<GroupId, u64> {
    let (mut limits, mut in_order) = (BTreeMap::new(), BTreeMap::<u64, Vec<GroupId>>::new());
    for (&group, versions) in commits {
        versions.iter().for_each(|&version| in_order.entry(version).or_default().push(group));
    }
    for (version, groups) in in_order {
        if hidden.contains(&version) || groups.iter().any(|group| limits.contains_key(group)) {
            groups.into_iter().for_each(|group| _ = limits.entry(group).or_insert(version - 1));
        }
    }
    limits
}

/// The versions of each group's shared commits.
type Commits = BTreeMap<GroupId, BTreeSet<u64>>;

fn versions_in(commits: Commits) -> BTreeSet<u64> {
    commits.into_values().flatten().collect()
}

impl Call<'_> {
    /// The reply to a lookup outside a transaction and without a `read_time`, of which this `round` has read the present.
    pub(super) async fn follow_up(
        &self,
        reads: &Reads,
        how: Consistency,
        mut round: Round,
    ) -> Result<Message, Status> {
        if (self.notes.is_empty() && round.1.len() == reads.len()) || !self.knows_shared_commits() {
            return Ok(round.0);
        }
        let mut shown = shown_in(&self.notes)?;
        if !shown.is_empty() {
            round = Box::pin(self.fit_to_earlier_replies(reads, how, &shown, round)).await?;
        }
        let Round(message, answers) = round;
        if answers.len() == reads.len() {
            return Ok(message);
        }
        shown.extend(shown_by(&answers));
        let note = postcard::to_stdvec(&shown).expect("a vector grows");
        Ok(message.edited(|out| put_bytes(out, NOTE_FIELD, &[&note])))
    }

    /// The bytes that the reply to a lookup of so many groups must leave free for its note.
    pub(super) fn room_for_note(&self, groups: usize, how: Consistency) -> usize {
        let may_have_one = groups > 1 && !matches!(how, Consistency::At(_)) && self.knows_shared_commits();
        let earlier = self.notes.iter().map(Bytes::len).sum::<usize>().min(MAX_NOTED_GROUPS * NOTED_BYTES);
        // A port may pass it on in base 64.
        if may_have_one { (earlier + groups * NOTED_BYTES) * 4 / 3 } else { 0 }
    }

    fn knows_shared_commits(&self) -> bool {
        self.node.map().allows(Feature::ReadsOfMarksAndSharedCommits)
    }

    /// Whether these states are known to show all of each transaction or none, even if they share no time. They do if none has a shared
    /// commit beyond the time up to which all are known. It needs no majority.
    pub(super) async fn are_whole(&self, states: &Shown) -> Result<bool, Status> {
        let known_until = states.values().map(|it| it.until).min().unwrap_or(u64::MAX);
        let newer = Vec::from_iter(states.iter().filter(|(_, period)| period.from > known_until));
        if !newer.is_empty() && !self.knows_shared_commits() {
            return Ok(false);
        }
        let is_whole = async |(&group, period): (&GroupId, &Period)| {
            let (shared, version) = self.last_shared_commit(group, Consistency::Snapshot).await?;
            Ok(version >= period.from && shared <= known_until)
        };
        Ok(self.of_each(newer, is_whole).await?.into_iter().all(|it| it))
    }

    async fn fit_to_earlier_replies(
        &self,
        reads: &Reads,
        how: Consistency,
        earlier: &Shown,
        mut round: Round,
    ) -> Result<Round, Status> {
        if how == Consistency::Snapshot {
            let mut all = shown_by(&round.1);
            all.extend(earlier);
            if self.are_whole(&all).await? {
                return Ok(round);
            }
            // Only a refusal makes the port drop a note that it has guessed wrongly.
            if !self.manner.has_carried_note && self.router.replicas().lacks_a_majority() {
                return Err(self.torn());
            }
            // These groups may also lack a transaction that an earlier reply has.
            drop(round);
            round = self.read_cut(reads, Consistency::Current).await?;
        }
        let (answers, known_until) =
            (&round.1, earlier.values().map(|it| it.until).min().unwrap_or(u64::MAX));
        let newer = Vec::from_iter(answers.iter().filter(|(_, reply)| reply.version > known_until));
        let last =
            self.of_each(newer, |(&group, _)| self.last_shared_commit(group, Consistency::Current)).await?;
        if last.iter().all(|&(shared, _)| shared <= known_until) {
            return Ok(round);
        }
        let behind = || earlier.iter().map(|(&group, period)| (group, period.until)).collect();
        let ahead = async |since| {
            let groups = reads.iter().map(|it| (it.0, since)).collect();
            self.shared_commits(groups, None).await?.ok_or_else(|| self.torn())
        };
        let missed = match self.shared_commits(behind(), None).await? {
            Some(missed) => missed,
            // An earlier group is too busy to be followed back, so it is asked only about the commits of these groups.
            None => {
                let among = versions_in(ahead(known_until).await?);
                self.shared_commits(behind(), Some(&among)).await?.ok_or_else(|| self.torn())?
            }
        };
        let missed = versions_in(missed);
        let Some(&first) = missed.first() else { return Ok(round) };
        let mut limits = limits(&ahead(first - 1).await?, missed);
        limits.retain(|group, limit| answers.get(group).is_some_and(|reply| reply.version > *limit));
        if limits.is_empty() {
            return Ok(round);
        }
        if self.notes.len() > 1 {
            return Err(self.torn());
        }
        let Round(message, present) = round;
        drop(message);
        let round = self.read_again(reads, how, &present, &limits).await?;
        // Any program can name the deferred keys itself. So the request may be a new lookup, which must not be shown an earlier state.
        let is_current = || round.1.iter().all(|(group, reply)| present[group].body == reply.body);
        let may_go_back = how == Consistency::Snapshot && self.manner.has_carried_note;
        if may_go_back || is_current() { Ok(round) } else { Err(self.torn()) }
    }

    /// Makes another reply of the groups that have `answers`. Those that have `limits` are shown at these times.
    async fn read_again(
        &self,
        reads: &Reads,
        how: Consistency,
        answers: &BTreeMap<GroupId, Reply>,
        limits: &BTreeMap<GroupId, u64>,
    ) -> Result<Round, Status> {
        let (reads, left_out): (Reads, Reads) =
            reads.iter().cloned().partition(|it| answers.contains_key(&it.0));
        let read_one = async |group, read: Read| match (limits.get(&group), &answers[&group]) {
            (None, reply) if reply.body.len() <= read.room() => Ok(reply.clone()),
            (limit, reply) => {
                self.read_or_tear(group, self.as_of(*limit.unwrap_or(&reply.version)), read).await
            }
        };
        let note_bytes = self.room_for_note(reads.len() + left_out.len(), how);
        let (message, answers) =
            self.read_groups_by(reads, (&left_out, note_bytes), how, true, read_one).await?;
        Ok(Round(message, answers.into_iter().collect()))
    }

    /// For each of these groups, the versions of its shared commits after its time, unless one has too many. If they are wanted only `among`
    /// some versions, it may leave the others out.
    async fn shared_commits(
        &self,
        groups: Vec<(GroupId, u64)>,
        among: Option<&BTreeSet<u64>>,
    ) -> Result<Option<Commits>, Status> {
        let follow_back = async |(group, since)| {
            let (mut found, mut how) = (BTreeSet::new(), Consistency::Current);
            for _ in 0..=MAX_SHARED_COMMITS {
                let (shared, _) = self.last_shared_commit(group, how).await?;
                let is_new = shared > since && found.insert(shared);
                let next =
                    among.map_or(shared.checked_sub(1), |among| among.range(..shared).next_back().copied());
                match next.filter(|&next| is_new && next > since) {
                    Some(next) => how = self.as_of(next),
                    None => return Ok(Some((group, found))),
                }
            }
            Ok(None)
        };
        Ok(self.of_each(groups, follow_back).await?.into_iter().collect())
    }

    /// The version of a group's last shared commit, and its own.
    async fn last_shared_commit(&self, group: GroupId, how: Consistency) -> Result<(u64, u64), Status> {
        let read = Read::last_shared_commit(self.tenant, group);
        let reply = self
            .read_or_tear(group, how, if how == Consistency::Snapshot { read.lagging() } else { read })
            .await?;
        reply.last_shared_commit().ok_or_else(|| Status::unavailable(errors::BAD_MEMORY))
    }

    /// The client has named no time, so a state that is no longer kept is no fault of its request.
    async fn read_or_tear(&self, group: GroupId, how: Consistency, read: Read) -> Result<Reply, Status> {
        let request = self.stamped(ReadRequest::new(group, how, SnapshotUse::None, read));
        match self.router.read(request, self.deadline).await {
            Err(Error::NoHistory) => Err(self.torn()),
            answer => Ok(answer.map_err(errors::failed_harmlessly)?.0),
        }
    }

    async fn of_each<I, T, F: Future<Output = Result<T, Status>>>(
        &self,
        groups: Vec<I>,
        ask: impl FnMut(I) -> F,
    ) -> Result<Vec<T>, Status> {
        let at_once = self.widen(groups.len().clamp(1, GROUPS_AT_ONCE));
        in_slices(groups).map(ask).buffered(at_once).try_collect().await
    }

    /// After `ABORTED`, Java and ndb would send the request again, which would then pass for a new lookup.
    fn torn(&self) -> Status {
        Status::new(
            if self.caller.library.habits().hides_cursors { Code::FailedPrecondition } else { Code::Aborted },
            "the lookup cannot go on, because a transaction has written both to groups of its earlier replies and to those of its \
             deferred keys. Run the whole lookup again. With a read_time it is never refused for that.",
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hidden_transaction_takes_those_with_it_that_follow_it_in_any_of_its_groups() {
        let group = |number| GroupId([number; 16]);
        let commits = [(1, vec![10, 20, 30]), (2, vec![15, 30, 40]), (3, vec![10, 40]), (4, vec![15, 50])];
        let commits =
            commits.map(|(number, versions)| (group(number), versions.into_iter().collect())).into();
        assert_eq!(limits(&commits, [20].into()), [(group(1), 19), (group(2), 29), (group(3), 39)].into());
        assert_eq!(limits(&commits, [25].into()), [].into());
    }
}
