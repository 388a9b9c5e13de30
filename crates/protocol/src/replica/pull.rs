//! Pulls a peer's list of groups page by page: a summary after a gap, or an inventory in recovery.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::Replica;
use crate::context::Env;
use crate::fetch_window::Reply;
use crate::job::Work;
use crate::link::Link;
use crate::listing::{Order, drop_stocked};
use crate::report::Event;
use crate::stock::{GROUPS_PER_HASH, Stock};
use crate::version::Feature;
use crate::{GroupId, Instant, Items, ListGroups, Message, NodeId, Scope, Settings, Shard, ShardMessage};

/// A page is asked for again after this long. A link loses nothing, but a peer ignores a request that crosses
/// a change of its status.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A full page of an inventory is this many times larger than its first, which is small so that hundreds of quiet shards
/// can ask at once. That of a summary is as much smaller again, because it does not wait for room on the link.
const FULL_PAGE: usize = 16;
/// So many lists of all of a shard's groups begin with a full page, which spares each of a few moving replicas round trips.
const FULL_FIRST_PAGES: usize = 4;
/// How many full pages of inventories may be under way from one peer.
const BUDGET: usize = 16;
/// A stock has up to so many pages of groups, and sketches of so many may be on their way to one peer while the links have room.
const STOCK_PAGES: usize = 8;
const SKETCHED_PAGES: usize = 32;
/// About how many bytes a group takes in a summary, and in an inventory.
const SUMMARY_BYTES: usize = 18;
const INVENTORY_BYTES: usize = 72;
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
/// holds up little.
const NEXT_PAGE_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(super) struct Pull {
    pub peer: NodeId,
    pub life: u64,
    scope: Scope,
    /// Where the page begins that is due or under way. `None` for the first.
    from: Option<GroupId>,
    /// How many groups that page is expected to have, at most.
    expected: usize,
    /// Whether most of the list is likely to be known here already.
    is_mostly_known: bool,
    /// If so, what this disk had of the groups from there on.
    stock: Option<Arc<Stock>>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Due,
    /// The page is to have so many groups at most.
    TakingStock {
        limit: u32,
    },
    Asked {
        token: u64,
        at: Instant,
        limit: u32,
    },
    DroppingKnown {
        token: u64,
        next: Option<GroupId>,
        compared: usize,
    },
    Done,
}

/// Bounds the pages under way, over all shards, so that they neither fill a link nor memory.
pub(crate) struct PageBudget {
    /// The bytes from each peer. Those of inventories are counted apart.
    under_way: BTreeMap<(NodeId, bool), usize>,
    /// How many groups are being sketched for each peer.
    sketched: BTreeMap<NodeId, usize>,
    /// How many more full pages of summaries may be asked for in this poll.
    pages_left: usize,
}

impl PageBudget {
    pub fn new(settings: &Settings) -> PageBudget {
        PageBudget {
            under_way: BTreeMap::new(),
            sketched: BTreeMap::new(),
            pages_left: settings.summary_pages.max(1),
        }
    }

    /// Counts what the replica has under way, pages that it has not yet absorbed included.
    pub fn charge(&mut self, env: &Env, replica: &Replica) {
        for pull in replica.pulls() {
            if !matches!(pull.stage, Stage::Due | Stage::Done) || !replica.copies.is_empty() {
                *self.under_way.entry((pull.peer, pull.scope == Scope::Inventory)).or_default() +=
                    pull.expected * pull.bytes_per_group();
                *self.sketched.entry(pull.peer).or_default() += pull.sketched(env);
            }
        }
    }

    /// Returns how many groups the pull may ask for now, if any.
    fn admit(&mut self, env: &mut Env, pull: &mut Pull) -> Option<usize> {
        let (spent, page) = (
            self.under_way.entry((pull.peer, pull.scope == Scope::Inventory)).or_default(),
            env.settings.page,
        );
        let (sketched, is_full) = (self.sketched.entry(pull.peer).or_default(), env.links.state.is_full());
        let limit = match (pull.scope, pull.from) {
            _ if *spent >= BUDGET * page * INVENTORY_BYTES => return None,
            _ if pull.is_sketched(env) && *sketched >= page * if is_full { 1 } else { SKETCHED_PAGES } => {
                return None;
            }
            (Scope::Inventory | Scope::Summary { since: None }, None)
                if *spent < FULL_FIRST_PAGES * page * pull.bytes_per_group()
                    && env.links.state == crate::LinkState::Free =>
            {
                page
            }
            (Scope::Inventory, None) => page.div_ceil(FULL_PAGE),
            (_, None) if pull.is_sketched(env) && !is_full => page.div_ceil(FULL_PAGE),
            (Scope::Inventory, Some(_)) => page,
            (Scope::Summary { .. }, None) => page.div_ceil(FULL_PAGE * FULL_PAGE),
            (Scope::Summary { .. }, Some(_)) => {
                let spare = env.room_for_summaries(pull.peer, *spent == 0).saturating_sub(*spent);
                let room = spare.max(env.backlog.share.left());
                self.pages_left = self.pages_left.checked_sub(1).filter(|_| room > 0)?;
                let limit = (room / SUMMARY_BYTES).clamp(page.div_ceil(FULL_PAGE), page);
                env.backlog.share.spend(pull.expected.min(limit) * SUMMARY_BYTES, spare == 0);
                limit
            }
        };
        pull.expected = if pull.from.is_some() { pull.expected.min(limit) } else { limit };
        *spent += pull.expected * pull.bytes_per_group();
        *sketched += pull.sketched(env);
        Some(limit)
    }
}

impl Pull {
    pub fn new(peer: NodeId, life: u64, scope: Scope) -> Pull {
        let is_mostly_known = !matches!(scope, Scope::Summary { since: Some(_) });
        Pull { peer, life, scope, from: None, expected: 0, is_mostly_known, stock: None, stage: Stage::Due }
    }

    /// The inventory for a first copy.
    pub fn for_blank(peer: NodeId, life: u64) -> Pull {
        Pull { is_mostly_known: false, ..Pull::new(peer, life, Scope::Inventory) }
    }

    pub fn is_done(&self) -> bool {
        self.stage == Stage::Done
    }

    /// The token of the page that the peer has been asked for and has not sent, if there is one.
    pub fn awaited(&self) -> Option<u64> {
        if let Stage::Asked { token, .. } = self.stage { Some(token) } else { None }
    }

    fn bytes_per_group(&self) -> usize {
        if self.scope == Scope::Inventory { INVENTORY_BYTES } else { SUMMARY_BYTES }
    }

    /// Whether the peer is to be told which groups to leave out.
    fn is_sketched(&self, env: &Env) -> bool {
        self.is_mostly_known && Feature::Sketches.is_allowed_at(env.version)
    }

    /// About how many groups the sketch for its next page has.
    fn sketched(&self, env: &Env) -> usize {
        match &self.stock {
            Some(stock) => stock.rest(self.from.unwrap_or(stock.from)).len(),
            None if self.is_sketched(env) => env.backlog.last_stock.unwrap_or(env.settings.page),
            None => 0,
        }
    }

    fn start(&self, env: &Env, shard: Shard) -> GroupId {
        self.from.unwrap_or(shard.bounds(env.settings.shards).0)
    }

    /// Ids are hashes, so the rest of the shard is about as dense as the page that has arrived.
    fn expect_rest(&mut self, (first, last): (GroupId, GroupId), groups: usize, next: GroupId, most: usize) {
        let [from, next, last] =
            [self.from.unwrap_or(first), next, last].map(|id| u128::from_be_bytes(id.0) as f64);
        self.expected = ((groups as f64 * (last - next) / (next - from)) as usize).clamp(1, most.max(1));
    }

    /// `life` is that of the replica which pulls.
    fn advance(&mut self, env: &mut Env, (shard, life): (Shard, u64), budget: &mut PageBudget) {
        let is_coming =
            |at| env.links.get(self.peer).is_some_and(|it| it.pressure.may_be_bringing(env.now, at));
        let (token, limit) = match self.stage {
            Stage::Asked { token, at, limit } if env.now.since(at) > ASK_AGAIN_AFTER && !is_coming(at) => {
                (token, limit)
            }
            Stage::Due => match budget.admit(env, self) {
                Some(limit) if self.stock.is_none() && self.is_sketched(env) => {
                    self.stage = Stage::TakingStock { limit: limit as u32 };
                    let order = Order::Stock { life, limit: STOCK_PAGES * env.settings.page };
                    return env.order_scan(shard, self.start(env, shard), order);
                }
                Some(limit) => (env.random.draw(), limit as u32),
                None => return,
            },
            _ => return,
        };
        self.ask(env, shard, token, limit);
    }

    fn ask(&mut self, env: &mut Env, shard: Shard, token: u64, limit: u32) {
        self.stage = Stage::Asked { token, at: env.now, limit };
        let (from, per_hash) = (self.start(env, shard), GROUPS_PER_HASH.min(env.settings.page));
        let request = ListGroups { token, life: self.life, scope: self.scope, from, limit };
        let message = match self.stock.as_ref().and_then(|stock| stock.sketch(from, per_hash, token)) {
            Some(sketch) => ShardMessage::ListDifferences(request, Box::new(sketch)),
            None => ShardMessage::ListGroups(request),
        };
        env.send(self.peer, Message::Shard(shard, message));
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

    /// Asks for the summaries of the nearest peers, ahead of all other pulls, because a lease needs two
    /// summaries.
    pub fn advance_urgent_pulls(&mut self, env: &mut Env, budget: &mut PageBudget) {
        let lacking = (env.quorum().spare()).saturating_sub(self.gapless().count());
        if lacking > 0 && self.copies.is_empty() {
            let mut gaps: Vec<_> = self.streams.iter_mut().filter_map(|stream| stream.gap.as_mut()).collect();
            gaps.sort_by_key(|pull| {
                env.links.get(pull.peer).and_then(Link::round_trip).unwrap_or(Duration::MAX)
            });
            gaps.into_iter()
                .take(lacking)
                .for_each(|pull| pull.advance(env, (self.shard, self.life), budget));
        }
    }

    pub(super) fn advance_pulls(&mut self, env: &mut Env, budget: &mut PageBudget) {
        // The summaries beyond a majority's leave the links to those that leases wait for.
        let (own, gives_way) =
            ((self.shard, self.life), env.now < env.backlog.summaries_first_until && self.is_good());
        if self.copies.is_empty() {
            let pulls = self.pulls_mut().filter(|pull| !gives_way || pull.from.is_none());
            pulls.for_each(|pull| pull.advance(env, own, budget));
        }
    }

    /// Asks for the pages that have waited for this stock.
    pub(super) fn on_stock(&mut self, env: &mut Env, stock: &Arc<Stock>) {
        let shard = self.shard;
        env.backlog.last_stock = Some(stock.groups.len());
        for pull in self.pulls_mut() {
            if let Stage::TakingStock { limit } = pull.stage
                && pull.start(env, shard) == stock.from
            {
                let token = env.random.draw();
                pull.stock = Some(stock.clone());
                pull.ask(env, shard, token, limit);
            }
        }
    }

    pub(super) fn on_listing(&mut self, env: &mut Env, token: u64, mut items: Items, next: Option<GroupId>) {
        let bounds = self.shard.bounds(env.settings.shards);
        let Some(pull) = self.pulls().find(|pull| pull.awaited() == Some(token)) else { return };
        let (listed, mut is_all_news) = (items.len(), pull.stock.is_some());
        env.counts.add_many(Event::Listed, listed);
        pull.stock.iter().for_each(|stock| drop_stocked(stock, &mut items));
        let few = FEW.min(env.settings.page / FULL_PAGE).max(listed / SPARSE);
        // Four peers list much the same groups, and the disk need be asked only once.
        if let Items::Summary(items, promises) = &mut items {
            self.marks.raise_known(items);
            is_all_news |= self.is_mostly_stale && promises.len() <= few;
        }
        let compared = if is_all_news || items.len() <= few { 0 } else { items.len() };
        let pull = self.pulls_mut().find(|pull| pull.awaited() == Some(token)).expect("it was just found");
        if let (Stage::Asked { at, .. }, Scope::Summary { .. }, Some(_)) = (pull.stage, pull.scope, pull.from)
        {
            let reply = Reply { sent: at, bytes: listed * SUMMARY_BYTES, among: usize::MAX };
            env.on_summary_page(pull.peer, reply);
        }
        next.into_iter().for_each(|next| pull.expect_rest(bounds, listed, next, env.settings.page));
        pull.stage = Stage::DroppingKnown { token, next, compared };
        if compared == 0 {
            self.on_known_dropped(env, token, items);
        } else {
            env.start(Work::DropKnown { shard: self.shard, token, items });
        }
    }

    pub fn on_known_dropped(&mut self, env: &mut Env, token: u64, items: Items) {
        let waiting = self.pulls_mut().find_map(|pull| match pull.stage {
            Stage::DroppingKnown { token: awaited, next, compared } if awaited == token => {
                Some((pull, next, compared))
            }
            _ => None,
        });
        let Some((pull, next, compared)) = waiting else { return };
        pull.from = next;
        pull.stock.take_if(|stock| next.is_none_or(|next| !stock.covers(next)));
        pull.stage = if next.is_some() { Stage::Due } else { Stage::Done };
        let (shards, shard) = (env.settings.shards, self.shard);
        match items {
            Items::Inventory(items) => {
                self.copies.extend(items.into_iter().filter(|(id, _)| id.shard(shards) == shard))
            }
            Items::Summary(mut items, promises) => {
                if compared > FEW {
                    self.is_mostly_stale = compared - items.len() <= compared / FEW;
                }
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
