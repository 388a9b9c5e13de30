//! The disk's part in summaries and inventories: making a page for a peer, and finding what is new in a peer's page.

use std::ops::ControlFlow;

use crate::job::REPLY_BYTES;
use crate::rules::Rule;
use crate::{
    AcceptorState, Ballot, Disk, GroupId, Head, Items, ListGroups, Scope, ShardMessage, Slot, Stored,
};

/// A page of a list ends after this many groups have been scanned, even if few of them were wanted.
const MAX_SCANNED: usize = 1 << 17;
/// Loading a group costs less than scanning past this many.
const SCANNED_FOR_A_LOAD: usize = 16;

/// Makes the page that a peer has asked for. `last` is the last id of the shard.
pub(crate) fn list<D: Disk>(disk: &D, request: ListGroups, last: GroupId) -> Result<ShardMessage, D::Error> {
    let since = if let Scope::Summary { since } = request.scope { since } else { None };
    let (mut found, mut scanned, mut next) = (Vec::new(), 0, None);
    disk.scan(request.from, last, &mut |group, acceptor, head| {
        if found.len() >= request.limit.max(1) as usize || scanned >= MAX_SCANNED {
            next = Some(group);
            return ControlFlow::Break(());
        }
        scanned += 1;
        if since.is_none_or(|since| acceptor.touched > since) {
            found.push((group, acceptor, head));
        }
        ControlFlow::Continue(())
    })?;
    let items = match request.scope {
        Scope::Summary { .. } => {
            let promises = found.iter().filter_map(open_promise).collect();
            Items::Summary(found.into_iter().filter_map(summarize).collect(), promises)
        }
        Scope::Inventory => Items::Inventory(with_votes(disk, found, &mut next)?),
    };
    Ok(ShardMessage::Listing { token: request.token, items, next })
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

/// Drops items that tell of nothing which this disk lacks.
pub(crate) fn drop_known<D: Disk>(disk: &D, items: Items) -> Result<Items, D::Error> {
    Ok(match items {
        Items::Summary(slots, promises) => Items::Summary(
            keep_news(disk, slots, |&slot, _, head| slot > head.applied)?,
            keep_news(disk, promises, |&ballot, acceptor, _| ballot > acceptor.promise)?,
        ),
        Items::Inventory(items) => Items::Inventory(keep_news(disk, items, |theirs, acceptor, head| {
            theirs.decided() > head.applied
                || theirs.acceptor.promise > acceptor.promise
                || !theirs.votes.is_empty()
        })?),
    })
}

/// Keeps the items for which `is_news` holds, or whose group this disk lacks. They are in order, so one scan
/// of the disk serves for all. If they turn out to be too far apart for that to pay, the rest are kept too.
fn keep_news<D: Disk, T>(
    disk: &D,
    items: Vec<(GroupId, T)>,
    is_news: impl Fn(&T, AcceptorState, Head) -> bool,
) -> Result<Vec<(GroupId, T)>, D::Error> {
    let (Some(&(first, _)), Some(&(last, _))) = (items.first(), items.last()) else { return Ok(items) };
    let (mut items, mut news) = (items.into_iter().peekable(), Vec::new());
    let mut may_scan = SCANNED_FOR_A_LOAD * SCANNED_FOR_A_LOAD;
    disk.scan(first, last, &mut |group, acceptor, head| {
        while let Some((id, item)) = items.next_if(|(id, _)| *id <= group) {
            may_scan += SCANNED_FOR_A_LOAD;
            if id < group || is_news(&item, acceptor, head) {
                news.push((id, item));
            }
        }
        may_scan -= 1;
        if may_scan == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    news.extend(items);
    Ok(news)
}
