//! Fences all the groups of an absent leader at once, so that their reads write nothing.
//!
//! A majority without that leader says which [`Allowance`] it has given. The highest ceiling bounds the floor of every entry that
//! the leader had proposed by then. Once a higher time is closed in the shard, this replica has heard of each such entry that will
//! ever be executed. A ceiling stands still while its node is away, so the time is closed once, and only the question is repeated.
//! If any of that fails, groups are fenced one by one (`group/fence.rs`). Script: late/one_close_fences_all_groups_of_an_absent_leader

use std::time::Duration;

use super::{Allowance, MAX_GAP, Replica};
use crate::context::Env;
use crate::report::Event;
use crate::rules::Rule;
use crate::{Incarnation, Instant, NodeId, PerRegion, RegionId, ShardMessage};

/// The peers are asked again once their last answers, or the last failure, are this old.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// No read waits for an attempt that has taken this long.
const AWAITED_FOR: Duration = Duration::from_millis(1500);
const GIVEN_UP_AFTER: Duration = Duration::from_secs(5);
/// An absence in which no read has been interested for this long is forgotten.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

/// What is known of the proposals of an incarnation that cannot be heard.
#[derive(Clone, Debug)]
pub(super) struct Absence {
    region: RegionId,
    incarnation: Incarnation,
    /// Its proposals from before this time are known here or will never be executed, and so are those of any heir but this one.
    fenced: Option<(Instant, Option<Incarnation>)>,
    /// When the last attempt began.
    tried: Instant,
    attempt: Option<Attempt>,
    /// Whether the last attempt that has ended has failed.
    has_failed: bool,
}

#[derive(Clone, Debug)]
enum Attempt {
    /// The answers count only for as long as the replica's peers stay the same.
    Asking { epoch: u64, answers: PerRegion<Option<Option<Allowance>>> },
    /// The ceiling has been in the past since then, if it is.
    Closing { bound: Allowance, since: Option<Instant> },
}

/// How an attempt stands.
enum Step {
    Waiting,
    Fenced(Option<Incarnation>),
    Failed,
    /// It may be begun again at once.
    Outdated,
}

impl Replica {
    /// Every proposal that the incarnation or an heir made before this time is known here, or will never be executed.
    pub fn fenced_until(&self, env: &Env, region: RegionId, incarnation: Incarnation) -> Option<Instant> {
        let (until, heir) = self.absences[self.find_absence(region, incarnation)?].fenced?;
        let heir = heir.filter(|_| !Rule::ShardFencesSpareHeirs.is_off());
        let of_heir = heir.map_or(Some(until), |heir| self.votes_known_until(env, region, heir));
        Some(until).filter(|&until| until > env.links.last_standstill).min(of_heir)
    }

    fn find_absence(&self, region: RegionId, incarnation: Incarnation) -> Option<usize> {
        self.absences.iter().position(|it| (it.region, it.incarnation) == (region, incarnation))
    }

    /// Sees to it that [`Replica::fenced_until`] is recent, and returns whether a read should wait for that.
    pub fn fence_absent(&mut self, env: &mut Env, region: RegionId, incarnation: Incarnation) -> bool {
        // Below version 14 there are no ceilings.
        if env.date.is_none() {
            return false;
        }
        let index = self.find_absence(region, incarnation).unwrap_or_else(|| {
            self.absences.retain(|it| env.now.since(it.tried) < FORGOTTEN_AFTER);
            let (fenced, tried, attempt, has_failed) = Default::default();
            self.absences.push(Absence { region, incarnation, fenced, tried, attempt, has_failed });
            self.absences.len() - 1
        });
        let absence = &mut self.absences[index];
        let is_due = absence.tried == Instant::default() || env.now.since(absence.tried) > ASK_AGAIN_AFTER;
        if absence.attempt.is_none() && is_due {
            absence.tried = env.now;
            absence.attempt =
                Some(Attempt::Asking { epoch: self.epoch, answers: env.quorum().each(|_| None) });
            for peer in self.peers().filter(|peer| peer.region != region) {
                self.tell(env, peer, ShardMessage::AskAllowance { region, incarnation, sent: env.now });
            }
        }
        let Absence { attempt, tried, has_failed, .. } = &self.absences[index];
        attempt.is_some() && !has_failed && env.now.since(*tried) < env.wait_before_fence(AWAITED_FOR)
    }

    /// Whether the last attempt to fence that incarnation has failed.
    pub fn has_failed_to_fence(&self, region: RegionId, incarnation: Incarnation) -> bool {
        self.find_absence(region, incarnation).is_some_and(|index| self.absences[index].has_failed)
    }

    pub fn is_fencing(&self) -> bool {
        self.absences.iter().any(|it| it.attempt.is_some())
    }

    pub(super) fn on_ask_allowance(
        &self,
        env: &mut Env,
        peer: NodeId,
        (region, incarnation): (RegionId, Incarnation),
        sent: Instant,
    ) {
        if self.peer(peer.region) == Some(peer) {
            let allowance = self.allowance(env, region, incarnation);
            self.tell(env, peer, ShardMessage::Allowed { region, incarnation, sent, allowance });
        }
    }

    pub(super) fn on_allowed(
        &mut self,
        peer: NodeId,
        (region, incarnation): (RegionId, Incarnation),
        sent: Instant,
        allowance: Option<Allowance>,
    ) {
        let index = self.find_absence(region, incarnation).filter(|_| self.peer(peer.region) == Some(peer));
        if let Some(Absence { tried, attempt: Some(Attempt::Asking { answers, .. }), .. }) =
            index.map(|index| &mut self.absences[index])
            && *tried == sent
        {
            answers[peer.region.index()] = Some(allowance);
        }
    }

    /// Takes the next step of each attempt, and returns whether any has ended.
    pub fn advance_absences(&mut self, env: &mut Env) -> bool {
        let mut has_ended = false;
        for index in 0..self.absences.len() {
            let Some(mut attempt) = self.absences[index].attempt.take() else { continue };
            let step = self.pursue_attempt(env, index, &mut attempt);
            let absence = &mut self.absences[index];
            match step {
                Step::Waiting if env.now.since(absence.tried) < GIVEN_UP_AFTER => {
                    absence.attempt = Some(attempt)
                }
                Step::Waiting | Step::Failed => absence.has_failed = true,
                Step::Outdated => absence.tried = Instant::default(),
                Step::Fenced(heir) => {
                    env.count(Event::ShardFenced);
                    (absence.fenced, absence.has_failed) = (Some((absence.tried, heir)), false);
                }
            }
            has_ended |= absence.attempt.is_none();
        }
        has_ended
    }

    fn pursue_attempt(&mut self, env: &mut Env, index: usize, attempt: &mut Attempt) -> Step {
        let Absence { region, incarnation, .. } = self.absences[index];
        match attempt {
            Attempt::Asking { epoch, .. } if *epoch != self.epoch => Step::Outdated,
            Attempt::Asking { answers, .. } => {
                answers[env.me.region.index()] = Some(self.allowance(env, region, incarnation));
                let given = Vec::from_iter(answers.iter().flatten().flatten());
                // Script: late/a_minority_does_not_know_a_leaders_ceiling
                let needed = env.quorum().majority() - usize::from(Rule::AllowancesOfAMajority.is_off());
                if given.len() < needed {
                    let is_awaited = |peer: NodeId| {
                        peer.region != region
                            && env.is_reachable(peer)
                            && answers[peer.region.index()].is_none()
                    };
                    return if self.peers().any(is_awaited) { Step::Waiting } else { Step::Failed };
                }
                // Every region has a say in each heir, so any one answer names them all.
                let heir = given.iter().map(|it| it.heir).min().flatten();
                let ceiling = given.iter().map(|it| it.ceiling).fold(0, u64::max);
                *attempt = Attempt::Closing { bound: Allowance { ceiling, heir }, since: None };
                self.pursue_attempt(env, index, attempt)
            }
            Attempt::Closing { bound, since } => {
                let (time, date) = (bound.ceiling.saturating_add(1), env.date().unwrap_or(0));
                let (floor, gap) = (self.floor(env.me.region), Duration::from_micros);
                let is_sound = gap(time.saturating_sub(date)) < AWAITED_FOR
                    && (time <= floor || gap((time - floor).max(date.saturating_sub(time))) < MAX_GAP);
                if time <= self.closed_until() || Rule::ShardFencesCloseATime.is_off() {
                    Step::Fenced(bound.heir)
                } else if !is_sound {
                    Step::Failed
                // To close it sooner would put the shard's versions ahead of the clocks.
                } else if time <= date && self.close(env, time, *since.get_or_insert(env.now)) {
                    Step::Fenced(bound.heir)
                } else {
                    Step::Waiting
                }
            }
        }
    }
}
