//! Pulls a peer's list of groups page by page: a summary after a gap, or an inventory in recovery.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Replica;
use crate::context::Env;
use crate::job::Work;
use crate::link::Link;
use crate::report::Event;
use crate::{GroupId, Instant, Items, ListGroups, Message, NodeId, Scope, Settings, Shard, ShardMessage};

/// A page is asked for again after this long. A link loses nothing, but a peer ignores a request that crosses
/// a change of its status.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A full page is this many times larger than a first page, which is small so that hundreds of quiet shards
/// can ask at once.
const FULL_PAGE: usize = 16;
/// How much may be under way from one peer, measured in first pages.
const BUDGET: usize = 16 * FULL_PAGE;
/// A group takes this many times less room in a summary than in an inventory.
const SUMMARY_DISCOUNT: usize = 4;
/// A page with this few groups is not compared with the disk first, because loading them costs less than a
/// scan.
const FEW: usize = 8;
/// Nor is a page that has only one in this many of the groups that a full page has.
const SPARSE: usize = 32;
/// A page with more stale groups than this shows that the replica has been away, and catch-up then waits for
/// the rest of the summary. A replica that has just recovered finds fewer, and must not slow the recovery of
/// the node's other replicas.
const MUCH_NEWS: usize = 64;
/// How long catch-up waits for the next page of such a summary. It is short, so that a summary which is stuck
/// holds up nothing.
const NEXT_PAGE_WITHIN: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub(super) struct Pull {
    pub peer: NodeId,
    pub life: u64,
    scope: Scope,
    /// Where the page begins that is due or under way. `None` for the first.
    from: Option<GroupId>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Due,
    Asked { token: u64, at: Instant },
    DroppingKnown { token: u64, next: Option<GroupId> },
    Done,
}

/// Bounds the pages under way, over all shards, so that they neither fill a link nor memory.
pub(crate) struct PageBudget {
    under_way: BTreeMap<NodeId, usize>,
    /// How many more full pages of summaries may be asked for in this poll.
    pages_left: usize,
}

impl PageBudget {
    pub fn new(settings: &Settings) -> PageBudget {
        PageBudget { under_way: BTreeMap::new(), pages_left: settings.summary_pages.max(1) }
    }

    /// Counts what the replica has under way, pages that it has not yet absorbed included.
    pub fn charge(&mut self, replica: &Replica) {
        for pull in replica.pulls() {
            if !matches!(pull.stage, Stage::Due | Stage::Done) || !replica.copies.is_empty() {
                *self.under_way.entry(pull.peer).or_default() += pull.weight();
            }
        }
    }

    fn admit(&mut self, pull: &Pull, most: usize) -> bool {
        let spent = self.under_way.entry(pull.peer).or_default();
        let paced = usize::from(pull.from.is_some() && pull.scope != Scope::Inventory);
        let fits = *spent < most && paced <= self.pages_left;
        if fits {
            *spent += pull.weight();
            self.pages_left -= paced;
        }
        fits
    }
}

impl Pull {
    pub fn new(peer: NodeId, life: u64, scope: Scope) -> Pull {
        Pull { peer, life, scope, from: None, stage: Stage::Due }
    }

    pub fn is_done(&self) -> bool {
        self.stage == Stage::Done
    }

    /// The token of the page that the peer has been asked for and has not sent, if there is one.
    pub fn awaited(&self) -> Option<u64> {
        if let Stage::Asked { token, .. } = self.stage { Some(token) } else { None }
    }

    /// The length of the next page, measured in first pages.
    fn length(&self) -> usize {
        if self.from.is_some() { FULL_PAGE } else { 1 }
    }

    fn weight(&self) -> usize {
        self.length().div_ceil(if self.scope == Scope::Inventory { 1 } else { SUMMARY_DISCOUNT })
    }

    fn advance(&mut self, env: &mut Env, shard: Shard, budget: &mut PageBudget, most: usize) {
        let is_coming =
            |at| env.links.get(self.peer).is_some_and(|it| it.pressure.may_be_bringing(env.now, at));
        let token = match self.stage {
            Stage::Due if budget.admit(self, most) => env.random.draw(),
            Stage::Asked { token, at } if env.now.since(at) > ASK_AGAIN_AFTER && !is_coming(at) => token,
            _ => return,
        };
        self.stage = Stage::Asked { token, at: env.now };
        let from = self.from.unwrap_or(shard.bounds(env.settings.shards).0);
        let limit = (env.settings.page * self.length()).div_ceil(FULL_PAGE) as u32;
        let request = ListGroups { token, life: self.life, scope: self.scope, from, limit };
        env.send(self.peer, Message::Shard(shard, ShardMessage::ListGroups(request)));
    }
}

impl Replica {
    /// The pulls that have not ended.
    pub(super) fn pulls(&self) -> impl Iterator<Item = &Pull> {
        let inventories = self.recovery.iter().flat_map(|recovery| &recovery.inventories);
        self.streams
            .iter()
            .filter_map(|stream| stream.gap.as_ref())
            .chain(inventories)
            .filter(|pull| !pull.is_done())
    }

    fn pulls_mut(&mut self) -> impl Iterator<Item = &mut Pull> {
        let inventories = self.recovery.iter_mut().flat_map(|recovery| &mut recovery.inventories);
        self.streams.iter_mut().filter_map(|stream| stream.gap.as_mut()).chain(inventories)
    }

    /// Asks for the summaries of the nearest peers, ahead of all other pulls, because reads need two
    /// summaries.
    pub fn advance_urgent_pulls(&mut self, env: &mut Env, budget: &mut PageBudget) {
        let lacking = (env.quorum().spare()).saturating_sub(self.gapless().count());
        if lacking > 0 && self.copies.is_empty() {
            let mut gaps: Vec<_> = self.streams.iter_mut().filter_map(|stream| stream.gap.as_mut()).collect();
            gaps.sort_by_key(|pull| {
                env.links.get(pull.peer).and_then(Link::round_trip).unwrap_or(Duration::MAX)
            });
            gaps.into_iter().take(lacking).for_each(|pull| pull.advance(env, self.shard, budget, BUDGET));
        }
    }

    pub(super) fn advance_pulls(&mut self, env: &mut Env, budget: &mut PageBudget) {
        // No read waits for these summaries, so they leave busy links to those that reads do wait for.
        let can_wait = self.is_good() && env.links.state != crate::LinkState::Free;
        let (shard, most) = (self.shard, if can_wait { FULL_PAGE } else { BUDGET });
        if self.copies.is_empty() {
            self.pulls_mut().for_each(|pull| pull.advance(env, shard, budget, most));
        }
    }

    pub(super) fn on_listing(&mut self, env: &mut Env, token: u64, mut items: Items, next: Option<GroupId>) {
        let asked =
            |pull: &&mut Pull| matches!(pull.stage, Stage::Asked { token: asked, .. } if asked == token);
        let Some(pull) = self.pulls_mut().find(asked) else { return };
        pull.stage = Stage::DroppingKnown { token, next };
        let few = FEW.min(env.settings.page / FULL_PAGE).max(items.len() / SPARSE);
        // Four peers list much the same groups, and the disk need be asked only once.
        if let Items::Summary(items, _) = &mut items {
            self.marks.raise_known(items);
        }
        if items.len() <= few {
            self.on_known_dropped(env, token, items);
        } else {
            env.start(Work::DropKnown { shard: self.shard, token, items });
        }
    }

    pub fn on_known_dropped(&mut self, env: &mut Env, token: u64, items: Items) {
        let waiting = self.pulls_mut().find_map(|pull| match pull.stage {
            Stage::DroppingKnown { token: awaited, next } if awaited == token => Some((pull, next)),
            _ => None,
        });
        let Some((pull, next)) = waiting else { return };
        pull.from = next;
        pull.stage = if next.is_some() { Stage::Due } else { Stage::Done };
        let (shards, shard) = (env.settings.shards, self.shard);
        match items {
            Items::Inventory(items) => {
                self.copies.extend(items.into_iter().filter(|(id, _)| id.shard(shards) == shard))
            }
            Items::Summary(mut items, promises) => {
                self.marks.raise_known(&mut items);
                if items.len() > MUCH_NEWS && next.is_some() && !self.can_read(env) {
                    env.backlog.summaries_first_until = env.now + NEXT_PAGE_WITHIN;
                }
                for (group, slot) in items.into_iter().filter(|(id, _)| id.shard(shards) == shard) {
                    self.marks.add(group, slot);
                }
                for (group, ballot) in promises.into_iter().filter(|(id, _)| id.shard(shards) == shard) {
                    self.mark_promise(group, ballot);
                }
            }
        }
        for stream in &mut self.streams {
            if stream.gap.take_if(|pull| pull.is_done()).is_some() {
                self.heard_news = true;
                env.count(Event::SummaryPulled);
            }
        }
    }
}
