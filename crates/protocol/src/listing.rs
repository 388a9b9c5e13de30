//! The disk's part in summaries and inventories: making a page for a peer, and finding what is new in a peer's page.

use std::ops::ControlFlow;
use std::sync::Arc;

use crate::job::REPLY_BYTES;
use crate::rules::Rule;
use crate::stock::{GROUPS_PER_HASH, Standing, Stock};
use crate::{
    AcceptorState, Ballot, Disk, GroupId, Head, Items, ListGroups, NodeId, Scope, Shard, ShardMessage,
    Sketch, Slot, Stored,
};

/// A page of a list ends after this many groups have been scanned, even if few of them were wanted.
const MAX_SCANNED: usize = 1 << 17;
/// Loading a group costs less than scanning past this many.
const SCANNED_FOR_A_LOAD: usize = 16;
/// With so many groups in one place of a sketch, its owner is far behind there, and they are listed without waiting for the rest.
const MAX_COMPARED: usize = 8 * GROUPS_PER_HASH;

/// One pass over some of a shard's groups, for all who want something of them.
#[derive(Clone, Debug)]
pub(crate) struct Scan {
    pub shard: Shard,
    pub from: GroupId,
    /// The last id of the shard.
    pub last: GroupId,
    pub orders: Vec<Order>,
    /// The only groups that can be wanted, in order, if that is known.
    pub only: Option<Vec<GroupId>>,
}

#[derive(Clone, Debug)]
pub(crate) enum Order {
    /// The page that a peer has asked for.
    Page { peer: NodeId, request: ListGroups, sketch: Option<Box<Sketch>> },
    /// A stock of so many groups, for that life of this replica.
    Stock { life: u64, limit: usize },
}

impl Order {
    pub fn is_same_as(&self, other: &Order) -> bool {
        match (self, other) {
            (Order::Page { peer, request, .. }, Order::Page { peer: theirs, request: asked, .. }) => {
                (peer, request) == (theirs, asked)
            }
            (Order::Stock { life, .. }, Order::Stock { life: theirs, .. }) => life == theirs,
            _ => false,
        }
    }
}

/// What an [`Order`] has brought.
#[derive(Clone, Debug)]
pub(crate) enum Scanned {
    Page { peer: NodeId, life: u64, listing: ShardMessage },
    Stock { life: u64, stock: Arc<Stock> },
}

type Found = (GroupId, AcceptorState, Head);

/// An order that is being carried out.
struct Making {
    order: Order,
    found: Vec<Found>,
    /// The last so many of those are in one place of the sketch, and have yet to be compared with it.
    uncompared: usize,
    stock: Vec<Standing>,
    /// The first group that is left for the next order.
    next: Option<GroupId>,
}

impl Making {
    fn new(order: Order) -> Making {
        Making { order, found: Vec::new(), uncompared: 0, stock: Vec::new(), next: None }
    }

    fn visit(&mut self, (group, acceptor, head): Found, is_first: bool) {
        match &self.order {
            Order::Stock { limit, .. } if self.stock.len() >= *limit && !is_first => self.next = Some(group),
            Order::Stock { .. } => self.stock.push(Standing::of(group, acceptor, head)),
            Order::Page { request, sketch, .. } => {
                let (ListGroups { scope, limit, .. }, sketch) = (*request, sketch.as_deref());
                let has_left_place = |sketch: &Sketch| {
                    self.found.last().is_some_and(|last| sketch.place_of(last.0) != sketch.place_of(group))
                };
                let is_beyond = sketch.and_then(|it| it.next).is_some_and(|next| next <= group) && !is_first;
                let has_sketch = sketch.is_some();
                if self.uncompared >= MAX_COMPARED || sketch.is_some_and(has_left_place) {
                    self.compare();
                }
                if is_beyond || self.found.len() - self.uncompared >= limit.max(1) as usize {
                    self.next = Some(group);
                } else if !matches!(scope, Scope::Summary { since: Some(since) } if acceptor.touched <= since)
                {
                    self.found.push((group, acceptor, head));
                    self.uncompared += usize::from(has_sketch);
                }
            }
        }
    }

    /// Leaves out the groups of one place if the asker has got as far in each, but for those in which this disk has more than its head.
    /// Script: recovery/a_sketch_hides_no_vote
    fn compare(&mut self) {
        let first = self.found.len() - std::mem::take(&mut self.uncompared);
        let (Order::Page { sketch: Some(sketch), .. }, Some(&(group, ..))) =
            (&self.order, self.found.get(first))
        else {
            return;
        };
        let standings =
            self.found[first..].iter().map(|&(group, acceptor, head)| Standing::of(group, acceptor, head));
        if sketch.matches(sketch.place_of(group), standings) {
            let is_told = |(_, acceptor, head): &mut Found| {
                acceptor.highest.max(acceptor.decided_beyond(*head).applied) <= head.applied
                    || Rule::SketchesHideNoVotes.is_off()
            };
            self.found.extract_if(first.., is_told).for_each(drop);
        }
    }

    fn finish<D: Disk>(mut self, disk: &D, from: GroupId) -> Result<Scanned, D::Error> {
        self.compare();
        let Making { order, found, stock, mut next, .. } = self;
        let (peer, request) = match order {
            Order::Page { peer, request, .. } => (peer, request),
            Order::Stock { life, .. } => {
                return Ok(Scanned::Stock { life, stock: Arc::new(Stock { from, groups: stock, next }) });
            }
        };
        let items = match request.scope {
            Scope::Summary { .. } => {
                let promises = found.iter().filter_map(open_promise).collect();
                Items::Summary(found.into_iter().filter_map(summarize).collect(), promises)
            }
            Scope::Inventory => Items::Inventory(with_votes(disk, found, &mut next)?),
        };
        let listing = ShardMessage::Listing { token: request.token, items, next };
        Ok(Scanned::Page { peer, life: request.life, listing })
    }
}

impl Scan {
    pub fn run<D: Disk>(self, disk: &D) -> Result<Vec<Scanned>, D::Error> {
        let (mut all, mut scanned) = (Vec::from_iter(self.orders.into_iter().map(Making::new)), 0);
        let mut visit = |group, acceptor, head| {
            for making in all.iter_mut().filter(|it| it.next.is_none()) {
                match scanned < MAX_SCANNED {
                    true => making.visit((group, acceptor, head), scanned == 0),
                    false => making.next = Some(group),
                }
            }
            scanned += 1;
            if all.iter().all(|it| it.next.is_some()) {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        };
        match self.only {
            None => disk.scan(self.from, self.last, &mut visit)?,
            Some(groups) => {
                for group in groups {
                    let Stored { acceptor, head, .. } = disk.load(group)?;
                    if visit(group, acceptor, head).is_break() {
                        break;
                    }
                }
            }
        }
        all.into_iter().map(|making| making.finish(disk, self.from)).collect()
    }
}

fn summarize((group, acceptor, head): (GroupId, AcceptorState, Head)) -> Option<(GroupId, Slot)> {
    let slot = if Rule::SummaryCoversApplied.is_off() {
        acceptor.highest
    } else {
        acceptor.highest.max(head.applied)
    };
    (slot > Slot(0)).then_some((group, slot))
}

/// A promise need not be listed once the log has an entry of that ballot, because the listener will find it there.
fn open_promise(&(group, acceptor, head): &(GroupId, AcceptorState, Head)) -> Option<(GroupId, Ballot)> {
    let is_open = acceptor.promise > head.ballot && !Rule::PromisesAreAnnounced.is_off();
    is_open.then_some((group, acceptor.promise))
}

/// Loads again each group that has undecided votes, so that they and its head show one moment.
fn with_votes<D: Disk>(
    disk: &D,
    found: Vec<(GroupId, AcceptorState, Head)>,
    next: &mut Option<GroupId>,
) -> Result<Vec<(GroupId, Stored)>, D::Error> {
    let (mut items, mut bytes) = (Vec::with_capacity(found.len()), 0);
    for (group, acceptor, head) in found {
        if bytes >= REPLY_BYTES {
            *next = Some(group);
            break;
        }
        let stored = if acceptor.highest > head.applied {
            disk.load(group)?
        } else {
            Stored { acceptor, head, votes: Vec::new(), provenance: None }
        };
        bytes += stored.votes.iter().map(|vote| vote.entry.size()).sum::<usize>();
        items.push((group, stored));
    }
    Ok(items)
}

fn is_later_slot(&slot: &Slot, own: Standing) -> bool {
    slot > own.applied
}

fn is_higher_promise(&ballot: &Ballot, own: Standing) -> bool {
    ballot > own.promise
}

fn has_more(theirs: &Stored, own: Standing) -> bool {
    theirs.decided() > own.applied || theirs.acceptor.promise > own.promise || !theirs.votes.is_empty()
}

/// Drops items that tell of nothing which this disk lacks.
pub(crate) fn drop_known<D: Disk>(disk: &D, items: Items) -> Result<Items, D::Error> {
    Ok(match items {
        Items::Summary(slots, promises) => Items::Summary(
            keep_news(disk, slots, is_later_slot)?,
            keep_news(disk, promises, is_higher_promise)?,
        ),
        Items::Inventory(items) => Items::Inventory(keep_news(disk, items, has_more)?),
    })
}

/// The same, by a stock of the disk.
pub(crate) fn drop_stocked(stock: &Stock, items: &mut Items) {
    fn retain<T>(stock: &Stock, items: &mut Vec<(GroupId, T)>, is_news: fn(&T, Standing) -> bool) {
        items.retain(|(group, item)| stock.get(*group).is_none_or(|own| is_news(item, own)));
    }
    match items {
        Items::Summary(slots, promises) => {
            retain(stock, slots, is_later_slot);
            retain(stock, promises, is_higher_promise);
        }
        Items::Inventory(items) => retain(stock, items, has_more),
    }
}

/// Keeps the items for which `is_news` holds, or whose group this disk lacks. They are in order, so one scan
/// of the disk serves for all. If they turn out to be too far apart for that to pay, the rest are kept too.
fn keep_news<D: Disk, T>(
    disk: &D,
    items: Vec<(GroupId, T)>,
    is_news: fn(&T, Standing) -> bool,
) -> Result<Vec<(GroupId, T)>, D::Error> {
    let (Some(&(first, _)), Some(&(last, _))) = (items.first(), items.last()) else { return Ok(items) };
    let (mut items, mut news) = (items.into_iter().peekable(), Vec::new());
    let mut may_scan = SCANNED_FOR_A_LOAD * SCANNED_FOR_A_LOAD;
    disk.scan(first, last, &mut |group, acceptor, head| {
        while let Some((id, item)) = items.next_if(|(id, _)| *id <= group) {
            may_scan += SCANNED_FOR_A_LOAD;
            if id < group || is_news(&item, Standing::of(group, acceptor, head)) {
                news.push((id, item));
            }
        }
        may_scan -= 1;
        if may_scan == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    news.extend(items);
    Ok(news)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Random;

    /// The groups that are listed for a disk with that stock, page by page.
    fn listed(theirs: &[Found], stock: &Stock, limit: u32, seed: u64) -> Vec<GroupId> {
        let (mut listed, mut next) = (Vec::new(), Some(stock.from));
        while let Some(from) = next.filter(|&from| stock.covers(from)) {
            let request = ListGroups { token: 0, life: 0, scope: Scope::Inventory, from, limit };
            let sketch = stock.sketch(from, GROUPS_PER_HASH, seed).map(Box::new);
            let peer = NodeId { region: crate::RegionId::new(1), number: 1 };
            let mut making = Making::new(Order::Page { peer, request, sketch });
            for (place, &found) in theirs.iter().filter(|it| it.0 >= from).enumerate() {
                if making.next.is_none() {
                    making.visit(found, place == 0);
                }
            }
            making.compare();
            listed.extend(making.found.iter().map(|it| it.0));
            next = making.next;
        }
        listed.extend(theirs.iter().map(|it| it.0).filter(|&group| next.is_some_and(|next| next <= group)));
        listed
    }

    #[test]
    fn a_sketch_leaves_out_most_of_what_is_known_and_nothing_else() {
        let mut random = Random(1);
        for round in 0..600 {
            let mut below = |end: u64| random.draw() % end;
            // Ids may also differ only in their last bits, or lie at the very ends.
            let id = |number: u64| match round % 3 {
                0 => u128::from(number),
                1 => u128::from(number % 2 * u64::MAX) << 64 | u128::from(number),
                _ => u128::from(number) << 64,
            };
            let mut ids = Vec::from_iter((0..below(500)).map(|_| GroupId(id(below(u64::MAX)).to_be_bytes())));
            ids.sort_unstable();
            let (one_in, mut theirs, mut own, mut news) =
                (6 + below(2) * below(2000), vec![], vec![], vec![]);
            for &group in &ids {
                let (mut acceptor, mut head) = (AcceptorState::default(), Head::default());
                let kind = below(one_in);
                own.extend((kind != 0).then_some(Standing::of(group, acceptor, head)));
                match kind {
                    1 => head.applied = Slot(1),
                    2 => acceptor.promise.incarnation.nonce = 1,
                    3 => acceptor.highest = Slot(1),
                    _ => {}
                }
                theirs.extend((kind != 4).then_some((group, acceptor, head)));
                news.extend((kind < 4).then_some(group));
            }
            let next = own.get(below(2000) as usize).map(|it| it.group);
            own.retain(|it| next.is_none_or(|next| it.group < next));
            let stock = Stock { from: GroupId([0; 16]), groups: own, next };
            let listed = listed(&theirs, &stock, 1 + below(100) as u32, below(u64::MAX));
            assert!(listed.is_sorted() && news.iter().all(|it| listed.binary_search(it).is_ok()), "{round}");
            if round % 3 == 2 && next.is_none() {
                assert!(listed.len() <= 30 * (1 + news.len() + ids.len() - theirs.len()), "{round}");
            }
        }
    }
}
