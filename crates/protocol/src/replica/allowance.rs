//! What this replica can say about the entries that another has proposed with its help. See `ceiling.rs`.
//!
//! It speaks only of an incarnation that it has heard itself, since it came into good standing. The ceiling that it heard then is
//! above the floors of all earlier entries, whoever helped with those. So nothing here has to be saved.

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::ceiling::unbounded;
use crate::context::Env;
use crate::rules::Rule;
use crate::{Holder, Incarnation, RegionId};

/// So many of a region's incarnations are remembered. Older ones have nearly always become void.
const REMEMBERED: usize = 2;

/// What one region has allowed an incarnation of another to propose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Allowance {
    /// No entry for which it has counted this region has a higher floor.
    pub ceiling: u64,
    /// The only incarnation that can have inherited its ballots (`group/heir.rs`), if any can.
    pub heir: Option<Incarnation>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Remembered {
    holder: Holder,
    allowance: Allowance,
    /// The holder is superseded. It hears of that before any later pong, so its node's later ceilings are not its own.
    is_final: bool,
}

impl Remembered {
    fn present_allowance(&self, env: &Env) -> Allowance {
        let link = env.links.get(self.holder.node).filter(|_| !self.is_final);
        let ceiling = link.map_or(0, |link| link.ceilings.allowed());
        Allowance { ceiling: self.allowance.ceiling.max(ceiling), ..self.allowance }
    }
}

impl Replica {
    /// What this replica's region has allowed that incarnation, if it can tell and there is a limit.
    pub(super) fn allowance(
        &self,
        env: &Env,
        region: RegionId,
        incarnation: Incarnation,
    ) -> Option<Allowance> {
        let is_meant =
            |it: &Remembered| (it.holder.node.region, it.holder.incarnation) == (region, incarnation);
        let known = self.allowance_of_peer(env, region).into_iter().chain(self.allowances.iter().copied());
        known
            .into_iter()
            .find(is_meant)
            .map(|it| it.present_allowance(env))
            .filter(|it| it.ceiling < u64::MAX)
    }

    fn allowance_of_peer(&self, env: &Env, region: RegionId) -> Option<Remembered> {
        let holder = self.streams.get(region.index())?.answering_holder(env)?;
        let ceiling = env.links.get(holder.node)?.ceilings.theirs.unwrap_or_else(unbounded);
        Some(Remembered { holder, allowance: Allowance { ceiling, heir: None }, is_final: false })
    }

    /// It must be called before a session or a peer is forgotten. Script: late/a_ceiling_counts_although_its_session_was_brief
    pub(super) fn remember_allowances(&mut self, env: &Env) {
        for known in self.allowances.iter_mut().filter(|_| !Rule::LaterCeilingsCount.is_off()) {
            known.allowance = known.present_allowance(env);
        }
        for region in env.quorum().others(env.me.region) {
            let Some(news) = self.allowance_of_peer(env, region) else { continue };
            self.allowances.retain(|it| it.holder != news.holder);
            self.allowances.insert(0, news);
            let mut count = 0;
            self.allowances.retain(|it| {
                count += usize::from(it.holder.node.region == region);
                it.holder.node.region != region || count <= REMEMBERED
            });
        }
        for known in &mut self.allowances {
            known.is_final = self.table[known.holder.node.region.index()] != Some(known.holder);
        }
    }

    /// Called before this replica claims to be level, which no heir can do without. It forgets an incarnation that may have two.
    /// Script: late/a_fence_for_a_shard_does_not_cover_an_heir
    pub(super) fn note_possible_heirs(&mut self) {
        let table = self.table;
        self.allowances.retain_mut(|Remembered { holder, allowance, .. }| {
            let successor = table[holder.node.region.index()].filter(|it| it != holder);
            successor.is_none_or(|it| *allowance.heir.get_or_insert(it.incarnation) == it.incarnation)
        });
    }
}
