//! A *survey* is one read of every group in a part of a shard, behind a single barrier.
//!
//! A replica answers for the groups whose copies are both current and confirmed, which are nearly all, straight from its
//! disk. So the protocol loads none of those, and moves no leader or lease for them. It only names the other groups, and
//! whoever asks then makes an ordinary current read of each.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};
use std::rc::Rc;
use std::time::{Duration, Instant};

use quorate_admission::{Class, Request};
use quorate_entity::global::Realm;
use quorate_entity::{Meter, Read, Reply};
use quorate_protocol::{Answer, Disk, Footprint, Freshness, GroupId, IfAlone, Partition, ReadStamp, Tenant};
use quorate_storage::{Error, Reach, Store, View};
use serde::{Deserialize, Serialize};

use crate::{AttemptError, Worker};

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// A survey ends after this time on its thread, so that it is not hedged.
const MAX_TIME: Duration = Duration::from_millis(200);
const MAX_UNSETTLED: usize = 1024;

/// Asks a replica for a survey.
#[derive(Clone, Serialize, Deserialize)]
pub struct SurveyRequest {
    /// The groups, which are all of one shard.
    pub range: RangeInclusive<GroupId>,
    /// What is read of each. It must have an empty answer in an empty group.
    pub read: Read,
    /// The survey ends after the group with which its [work](Survey::work) reaches this.
    pub work: u64,
}

/// What a replica has found in the first groups of a range.
#[derive(Default, Serialize, Deserialize)]
pub struct Survey {
    /// The groups that have an answer or may have one, in order. Some others are there for their versions.
    pub findings: Vec<Finding>,
    /// Where the rest of the range begins, if the survey has not covered all of it.
    pub next: Option<GroupId>,
    /// The work of the reads, and [`Survey::WORK_PER_GROUP`] for each group that was looked at.
    pub work: u64,
}

/// One group of a [`Survey`].
#[derive(Serialize, Deserialize)]
pub struct Finding {
    /// The group.
    pub group: GroupId,
    /// Its answer, or `None` if only a current read can give that.
    pub reply: Option<Reply>,
    /// Where a survey may begin, for this to be its first group. See [`boundary`].
    pub from: GroupId,
}

impl Survey {
    /// What looking at a group counts as, even if it has no answer.
    pub const WORK_PER_GROUP: u64 = 128;

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        let replies = self.findings.iter().flat_map(|it| &it.reply);
        size_of_val(&self.findings[..]) + replies.map(|reply| reply.body.len()).sum::<usize>()
    }
}

impl Worker {
    /// Makes a survey at this node's replica, on whichever worker owns the shard. It may be dropped at any time.
    /// With a `time`, it closes that in place of the barrier, and only names the groups that have changed since.
    pub async fn survey(
        &self,
        request: SurveyRequest,
        time: Option<u64>,
        deadline: Instant,
    ) -> Result<Survey, AttemptError> {
        let partition = self.options().partition_of(*request.range.start());
        let survey = move |worker: Rc<Worker>| async move {
            let (tenant, shape) = (request.read.tenant(), quorate_entity::Outline::named("scan of groups"));
            crate::costs::of_search(tenant, shape, worker.survey_own_shard(request, time, deadline)).await
        };
        self.shared.owners.call(partition, survey).await
    }

    async fn survey_own_shard(
        &self,
        request: SurveyRequest,
        time: Option<u64>,
        deadline: Instant,
    ) -> Result<Survey, AttemptError> {
        let partition = self.options().partition_of(*request.range.start());
        let driver = self.driver(partition);
        let deletions = driver.deletions();
        self.check_majority(*request.range.start())?;
        let unsettled = self.find_unsettled(request.range.clone(), time, MAX_UNSETTLED, deadline).await?;
        let (store, asked) =
            (self.shared.store.clone(), Request::new(Class::LongRead, request.read.tenant()));
        let survey = self
            .run_in_background(asked.by(deadline), move |_| {
                survey(&store, partition, &request, time, &unsettled)
            })
            .await?;
        // A shard that has moved away and been deleted meanwhile would look empty.
        (driver.deletions() == deletions).then_some(self.or_fail(survey)?).ok_or(AttemptError::Elsewhere)
    }

    /// Passes a barrier in a shard of this worker's, and returns the first `most` groups of the range whose copies on this
    /// disk may lack a write that was acknowledged before this call.
    pub async fn pass_barrier(
        &self,
        range: RangeInclusive<GroupId>,
        most: usize,
        deadline: Instant,
    ) -> Result<BTreeSet<GroupId>, AttemptError> {
        self.find_unsettled(range, None, most, deadline).await
    }

    /// The same, unless it is `closing` a time. Then the groups are those whose copies may lack a version or an intent up to that.
    pub async fn find_unsettled(
        &self,
        range: RangeInclusive<GroupId>,
        closing: Option<u64>,
        most: usize,
        deadline: Instant,
    ) -> Result<BTreeSet<GroupId>, AttemptError> {
        self.check_in_service()?;
        let first = *range.start();
        let (driver, shard) =
            (self.driver(self.options().partition_of(first)), first.shard(self.options().protocol.shards));
        let is_sound = || !self.shared.failure.has_happened();
        let may_wait = |_: &_| Instant::now() < deadline && is_sound();
        let failed = match closing {
            Some(time) => driver.close(&[shard], time, LOOK_EVERY, may_wait).await,
            None => driver.pass_barriers(&[shard], LOOK_EVERY, may_wait).await,
        };
        (failed.is_empty() && is_sound()).then_some(()).ok_or(AttemptError::Elsewhere)?;
        Ok(driver.look(|host, _| host.unsettled(range, most)))
    }

    /// Ends when this disk has every acknowledged write to a group of this worker's.
    pub(crate) async fn make_group_current(&self, group: GroupId) -> Result<(), AttemptError> {
        let (current, all) = (Freshness::Survey, Footprint::Everything);
        let reading = self
            .driver(self.options().partition_of(group))
            .ask(None, |host, now, ticket| host.read(now, ticket, group, current, all, ReadStamp::NONE));
        match reading.await {
            Answer::Readable => Ok(()),
            refusal => Err(self.explain(group, refusal)),
        }
    }

    /// A view of a group of this worker's that other replicas have confirmed. It is also current if the group is
    /// `is_unsettled`. Otherwise it is only as new as this disk, and counts as no use of the group.
    pub async fn confirmed_view(
        &self,
        group: GroupId,
        is_unsettled: bool,
        deadline: Instant,
    ) -> Result<View, AttemptError> {
        self.check_in_service()?;
        let driver = self.driver(self.options().partition_of(group));
        let copy = (driver.deletions(), driver.stops(group));
        let readable = |answer| match answer {
            Answer::Readable if (driver.deletions(), driver.stops(group)) == copy => Ok(()),
            Answer::Readable => Err(AttemptError::Elsewhere),
            refusal => Err(self.explain(group, refusal)),
        };
        if is_unsettled {
            self.make_group_current(group).await?;
            readable(Answer::Readable)?;
        }
        let view = match self.shared.store.view(group, Reach::Memory) {
            Err(Error::WouldBlock) => {
                let (store, asked) =
                    (self.shared.store.clone(), Request::new(Class::Background, Tenant::default()));
                self.run_in_background(asked.by(deadline), move |_| store.view(group, Reach::Disk)).await?
            }
            view => view,
        };
        let view = self.or_fail(view)?;
        let slot = view.head().applied;
        readable(
            driver.ask(None, |host, now, ticket| host.confirm(now, ticket, group, slot, IfAlone::Wait)).await,
        )?;
        Ok(view)
    }
}

fn survey(
    store: &Store,
    partition: Partition,
    request: &SurveyRequest,
    time: Option<u64>,
    unsettled: &BTreeSet<GroupId>,
) -> Result<Survey, Error> {
    let (began, (first, last)) = (Instant::now(), request.range.clone().into_inner());
    // Each list may be cut short, but only beyond the group at which the survey ends.
    let (mut groups, most) = (BTreeSet::new(), request.work / Survey::WORK_PER_GROUP + 2);
    if request.read.scans_outboxes() {
        groups.extend(store.unfinished_groups(partition).into_iter().filter(|it| request.range.contains(it)));
    } else {
        store.scan(first, last, &mut |group, _, _| {
            groups.insert(group);
            if groups.len() as u64 >= most { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
    }
    groups.extend(unsettled);
    let end = unsettled.last().filter(|_| unsettled.len() == MAX_UNSETTLED);

    let (mut survey, mut previous, mut highest) = (Survey::default(), None, 0);
    for group in groups {
        let from = previous.replace(group).map_or(first, |previous| boundary(previous, group));
        if from > first && (survey.work >= request.work || began.elapsed() > MAX_TIME || end == Some(&group))
        {
            return Ok(Survey { next: Some(from), ..survey });
        }
        let reply = examine(store, group, &request.read, time, unsettled.contains(&group));
        let realm = Realm::of_project(request.read.tenant());
        let reply = match store.unless_foreign(group, realm, reply) {
            Ok(Some(None)) if store.is_foreign(group, realm) => Some(Reply::default()),
            Err(Error::GroupDamaged(_)) => None,
            reply => reply?.unwrap_or_else(|| Some(Reply::default())),
        };
        survey.work += Survey::WORK_PER_GROUP + reply.as_ref().map_or(0, |reply| reply.work);
        // The asker is to learn the highest version, which may be that of a deletion.
        if reply.as_ref().is_none_or(|reply| !reply.body.is_empty() || reply.version > highest) {
            highest = reply.as_ref().map_or(0, |reply| reply.version).max(highest);
            survey.findings.push(Finding { group, reply, from });
        }
    }
    Ok(survey)
}

/// A view of a group that leaves the caches as they are, and whether it is confirmed and has every slot that was voted in here.
pub(crate) fn view_on_disk(store: &Store, group: GroupId) -> Result<(View, bool), Error> {
    // In the other order, the confirmation could be that of a copy which has replaced the one in the view.
    let (stored, view) = (store.load_within(group, Reach::Sweep)?, store.view(group, Reach::Sweep)?);
    let applied = view.head().applied;
    Ok((view, stored.acceptor.highest <= applied && stored.confirmed().slot == applied))
}

/// The group's answer, if this disk alone can give it.
fn examine(
    store: &Store,
    group: GroupId,
    read: &Read,
    time: Option<u64>,
    is_unsettled: bool,
) -> Result<Option<Reply>, Error> {
    let (view, is_confirmed) = view_on_disk(store, group)?;
    let (read, applied) = (read.clone().for_group(group), view.head().applied);
    if read.rules_out(&view)? {
        return Ok(Some(Reply::default()));
    }
    if !is_unsettled
        && is_confirmed
        && let Ok(reply) =
            quorate_entity::read_metered(&view, applied, &read, &Meter::allowing(Meter::BATCH_WORK))?
        && reply.answers(&read)
        && !reply.is_unfinished
        && (time.is_none_or(|time| reply.version <= time) || read.was_always_empty(&view)?)
    {
        return Ok(Some(reply));
    }
    Ok(None)
}

/// The roundest id that is after `previous` and not after `group`. Clients are told where a survey has stopped, and a whole
/// id would let them check their guesses of another project's keys.
pub(crate) fn boundary(previous: GroupId, group: GroupId) -> GroupId {
    let [previous, group] = [previous, group].map(|id| u128::from_be_bytes(id.0));
    GroupId((group & u128::MAX << (previous ^ group).ilog2()).to_be_bytes())
}
