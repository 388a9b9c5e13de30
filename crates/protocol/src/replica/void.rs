//! Makes all that replaced incarnations may have left undecided void, once for the whole shard.
//!
//! A disk that has been replaced may hold a proposal, and may come back (bug 801). A reboot cannot be told from such a
//! replacement, so each group would need a fence. Instead, all replicas go through these stages under one table:
//!
//! 1. Each knows the table, and so obeys no earlier incarnation, and has sent the votes that it had cast until then.
//! 2. Each has heard those votes of all the others, and has applied their slots.
//! 3. So whatever is ever chosen under a ballot of an earlier incarnation, or a lower ballot than one that such an incarnation
//!    has won, has been applied everywhere. Any other vote under such a ballot is *void*, and no campaign finishes it.
//!
//! Reads rely on that only once every replica has saved it. `docs/protocol.md` has the argument.
//! Script: late/a_recovery_costs_a_group_no_fence

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::context::Env;
use crate::report::Event;
use crate::rules::Rule;
use crate::{Ballot, GroupId, Incarnation, RegionId, ReplicaStatus, Seq, Slot, Table};

/// If the stages have taken this long, some replica is far behind, and nobody waits for them.
const VOID_WITHIN: Duration = Duration::from_secs(20);

/// For each region, the incarnation before which all ballots are void in the slots that have not been applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Void([Incarnation; 7]);

impl Void {
    fn before(table: &Table) -> Void {
        let holder = |index: usize| *table.get(index)?;
        Void(std::array::from_fn(|index| holder(index).map(|it| it.incarnation).unwrap_or_default()))
    }

    fn combine(self, other: Void, choose: fn(Incarnation, Incarnation) -> Incarnation) -> Void {
        Void(std::array::from_fn(|index| choose(self.0[index], other.0[index])))
    }

    /// The earliest incarnation of that region whose ballots are not void.
    pub(crate) fn heir(&self, region: RegionId) -> Incarnation {
        self.0.get(region.index()).copied().unwrap_or_default()
    }

    pub(crate) fn covers(&self, ballot: Ballot) -> bool {
        ballot.incarnation < self.heir(ballot.region)
    }

    /// Whether the holders in that table are the only ones whose ballots are not void.
    pub(crate) fn leaves_only(&self, table: &Table) -> bool {
        table.iter().flatten().all(|holder| self.heir(holder.node.region) >= holder.incarnation)
    }
}

/// How far a replica has got with making earlier incarnations void.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voiding {
    /// What it has done under its present table.
    stage: Stage,
    /// What it knows to be void already.
    void: Void,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Stage {
    #[default]
    Begun,
    Flushed,
    Level,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Succession {
    reached: Voiding,
    /// What the claims say. It follows `reached` once the batch `saved_in` is durable, and so follows all earlier votes.
    pub claimed: Voiding,
    saved_in: Seq,
    /// The slots that are still to be applied before this replica is level.
    goals: Option<Vec<(GroupId, Slot)>>,
    /// What every replica has claimed to be void, in a stream with no gap.
    common: Void,
}

impl Succession {
    pub fn resuming(void: Void) -> Succession {
        let saved = Voiding { stage: Stage::Begun, void };
        Succession { reached: saved, claimed: saved, ..Succession::default() }
    }

    /// The table or the replica's standing has changed.
    pub fn begin_again(&mut self) {
        (self.reached.stage, self.claimed.stage, self.goals) = (Stage::Begun, Stage::Begun, None);
    }
}

impl Replica {
    /// What a campaign need not finish.
    pub fn void(&self) -> &Void {
        &self.succession.reached.void
    }

    /// What no campaign will finish, unless this replica has heard of that campaign already.
    pub fn common_void(&self) -> &Void {
        &self.succession.common
    }

    /// Whether this replica has just recovered, and will soon lead its predecessor's groups without a campaign or a fence in each.
    pub fn is_about_to_inherit(&self, env: &Env) -> bool {
        let is_new = |region: RegionId| {
            let stream = &self.streams[region.index()];
            stream.peer().is_some_and(|peer| env.is_reachable(peer))
                && env.now.since(stream.since) < VOID_WITHIN
        };
        self.common_void().heir(env.me.region) < self.incarnation(env.me.region)
            && env.quorum().others(env.me.region).all(is_new)
    }

    /// Whether it has just recovered together with a peer that has yet to, as after a power cut. It cannot inherit before that.
    pub fn awaits_recovering_peer(&self, env: &Env) -> bool {
        let is_recovering = |region| {
            self.candidate(env, region)
                .is_some_and(|(_, it)| it.status == ReplicaStatus::Recovering { blank: false })
        };
        self.common_void().heir(env.me.region) < self.incarnation(env.me.region)
            && self.streams.iter().all(|it| it.peer().is_none() || env.now.since(it.since) < VOID_WITHIN)
            && env.quorum().others(env.me.region).any(is_recovering)
    }

    /// It is saved by this write, like whatever has been applied or voted until now.
    fn reach(&mut self, env: &mut Env, reached: Voiding) {
        if std::mem::replace(&mut self.succession.reached, reached) != reached {
            self.succession.saved_in = env.writer.open();
            self.save(env);
        }
    }

    pub(super) fn merge_void(&mut self, env: &mut Env, theirs: Voiding) {
        let ours = self.succession.reached;
        self.reach(env, Voiding { void: ours.void.combine(theirs.void, Ord::max), ..ours });
    }

    /// Takes the next step, and returns whether more will follow without any word from a peer. `heard` lists what the shard's
    /// groups in memory have heard of.
    pub fn advance_succession(
        &mut self,
        env: &mut Env,
        heard: impl Iterator<Item = (GroupId, Slot)>,
        has_applied: impl Fn(GroupId, Slot) -> bool,
    ) -> bool {
        let Succession { reached, claimed, saved_in, common, .. } = self.succession;
        if claimed != reached {
            if env.writer.synced() < saved_in {
                return true;
            }
            self.succession.claimed = reached;
            self.announce(env);
        }
        if !self.is_good() || common.leaves_only(&self.table) {
            return false;
        }
        let claims = Vec::from_iter(self.gapless().filter_map(|peer| self.claims.get(&peer)));
        if claims.len() + 1 < env.quorum().count() {
            return false;
        }
        let least = claims.iter().fold(reached.void, |least, it| least.combine(it.voiding.void, Ord::min));
        self.succession.common = common.combine(least, Ord::max);
        let is_in_step = claims.iter().all(|it| it.table == self.table && it.voiding.stage >= reached.stage);
        if !is_in_step || reached.void.leaves_only(&self.table) {
            return false;
        }
        let next = match reached.stage {
            Stage::Begun => Voiding { stage: Stage::Flushed, ..reached },
            // Script: late/a_chosen_write_is_not_made_void
            Stage::Flushed if Rule::VoidOnlyWhenLevel.is_off() => Voiding { stage: Stage::Level, ..reached },
            Stage::Flushed if self.succession.goals.is_none() && !self.marks.is_empty() => return true,
            Stage::Flushed => {
                let goals = self.succession.goals.get_or_insert_with(|| heard.collect());
                goals.retain(|&(group, slot)| !has_applied(group, slot));
                Voiding { stage: if goals.is_empty() { Stage::Level } else { Stage::Flushed }, ..reached }
            }
            Stage::Level => {
                env.count(Event::MadeVoid);
                Voiding { void: reached.void.combine(Void::before(&self.table), Ord::max), ..reached }
            }
        };
        if next.stage == Stage::Level {
            self.note_possible_heirs();
        }
        self.reach(env, next);
        true
    }
}
