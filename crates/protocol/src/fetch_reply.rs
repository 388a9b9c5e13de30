//! The disk's part in answering a fetch: entries if the log has them, and otherwise the group's state.

use std::cell::Cell;
use std::ops::ControlFlow;

use crate::job::{REPLY_BYTES, load};
use crate::{
    Basis, Disk, Entry, FetchItem, Fetched, Fork, GroupId, Head, Landmark, LogDigest, Need, RegionSet, Slot,
    Stored, Testimony,
};

/// The limit for the entries of a group that is far behind. It gets one reply in each round trip, and in that time
/// its leader may write this much. With smaller replies, a replica could never catch up with that.
const LONG_REPLY_BYTES: usize = 8 << 20;
/// A reply has at most this many entries of one group.
const MAX_ENTRIES: usize = 1024;
/// A group with no more slots than this may be only a round trip old.
const YOUNG: Slot = Slot(64);

pub(crate) fn answer_fetch<D: Disk>(
    disk: &D,
    items: Vec<FetchItem>,
    withheld: &[GroupId],
    background: bool,
    max_bytes: usize,
) -> Result<Vec<(GroupId, Fetched)>, D::Error> {
    let mut bytes = 0;
    let cold = disk.read_ahead(&mut items.iter().map(|item| item.group));
    let answer = |item: FetchItem| {
        let is_withheld = withheld.contains(&item.group);
        let has_room = bytes < REPLY_BYTES.min(max_bytes);
        let fetched = if has_room {
            fetch_one(disk, &item, is_withheld, background, max_bytes)?
        } else {
            Fetched::Later
        };
        bytes += fetched.size();
        Ok((item.group, fetched))
    };
    let answers = items.into_iter().map(answer).collect();
    disk.let_go(&mut cold.into_iter());
    answers
}

/// Answers one item of a fetch: with entries if the log still has them, and otherwise with the state. A
/// replica that has nothing of the group gets the state, which is smaller than its history, unless the state
/// is damaged or withheld. Script: damage/a_damaged_replica_sends_its_log_to_one_that_has_nothing
fn fetch_one<D: Disk>(
    disk: &D,
    item: &FetchItem,
    is_withheld: bool,
    background: bool,
    max_bytes: usize,
) -> Result<Fetched, D::Error> {
    let Stored { acceptor, head, provenance, .. } = load(disk, item.group)?;
    let confirmed = provenance.map_or(Slot(0), |_| acceptor.confirmed.slot);
    let testimony = provenance.map(|it| Testimony::new(head.applied, it, confirmed, acceptor));
    let (promise, decided, applied) = (acceptor.promise, acceptor.decided, head.applied);
    let takes_entries = item.page.is_none() && item.need != Need::Repair;
    if takes_entries && applied <= item.after {
        return report_missing(disk, item, head, decided);
    }
    let limit = max_bytes.min(if item.need == Need::MoreEntries { LONG_REPLY_BYTES } else { REPLY_BYTES });
    // Whether the state may be wrong in slots that the peer has applied, and cannot give the next entry either.
    let is_doubtful = Cell::new(false);
    let entries = || {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        let mut add = |entries: &mut Vec<Entry>, entry: Entry| {
            bytes += entry.size();
            entries.push(entry);
            let has_room = bytes < limit && entries.len() < MAX_ENTRIES;
            if has_room { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        if takes_entries {
            disk.entries(item.group, item.after.next()..=applied, &mut |it| add(&mut entries, it))?;
        }
        // The peer's copy may be right where this one is wrong, so it must not be replaced.
        // Script: divergence/an_unconfirmed_state_replaces_no_copy
        if takes_entries && entries.is_empty() && confirmed < item.after {
            is_doubtful
                .set(!disk.unconfirmed_entries(item.group, item.after, &mut |it| add(&mut entries, it))?);
        }
        let last = Slot(item.after.0 + entries.len() as u64);
        let is_partial = last < applied;
        let testimony = match testimony {
            Some(it) if is_partial && !entries.is_empty() => recall(disk, item.group, it, last)?,
            _ => testimony,
        };
        Ok((!entries.is_empty()).then_some(Fetched::Entries {
            promise,
            after: item.after,
            entries,
            is_partial,
            testimony,
        }))
    };
    // A state that is not confirmed needs more executions, and no more copies.
    // Script: confirm/a_replica_that_has_nothing_executes_what_is_not_confirmed
    if (item.after > Slot(0) || item.need == Need::MoreEntries || confirmed < applied)
        && let Some(entries) = entries()?
    {
        return Ok(entries);
    }
    // A replica that cannot hear a new group's leader fetches all its slots. A state would leave it no earlier ones to read.
    if item.after == Slot(0)
        && applied <= YOUNG
        && !background
        && let Some(all @ Fetched::Entries { is_partial: false, .. }) = entries()?
    {
        return Ok(all);
    }
    let is_withheld = is_withheld || is_doubtful.get() && item.need != Need::LastResort;
    let has_copy = takes_entries && item.after > Slot(0) && item.need != Need::LastResort;
    let page = match &item.basis {
        _ if is_withheld => None,
        Basis::OnRequest if has_copy && disk.is_large(item.group)? => return Ok(Fetched::Large),
        Basis::Outline(outline) => disk.export_patch(item.group, item.page.as_ref(), outline)?,
        _ => disk.export(item.group, item.page.as_ref())?,
    };
    // A repair may have put a less confirmed state in the place of the one that was examined.
    let is_replaced = || Ok(disk.digest(item.group, applied)? != provenance.map(|it| it.digest));
    // The peer must learn of the choice that this very state goes back to.
    let has_other_choice =
        || Ok(provenance.is_none() || disk.load(item.group)?.acceptor.choice != acceptor.choice);
    match page {
        Some(_) if item.page.is_none() && has_other_choice()? => Ok(Fetched::Later),
        Some(_) if takes_entries && item.after > Slot(0) && is_replaced()? => Ok(Fetched::Later),
        Some(page) => {
            // The peer then keeps its own copy aside.
            let disputed = is_doubtful.get().then_some(Fork { agreed: Slot(0), differed: page.head.applied });
            // A repair is sent any state, and may have ended by the time that this arrives.
            let after = if item.need == Need::Repair { Slot(0) } else { item.after };
            let is_patch = matches!(item.basis, Basis::Outline(_));
            Ok(Fetched::Page { promise, after, page: Box::new(page), disputed, testimony, is_patch })
        }
        None => match entries()? {
            Some(entries) => Ok(entries),
            None if takes_entries => report_missing(disk, item, head, decided),
            None => Ok(Fetched::Nothing),
        },
    }
}

/// What is true of an earlier slot of the copy that has this testimony, if the log still has its digest. A choice of an operator's
/// says nothing of the slots before its own.
fn recall<D: Disk>(
    disk: &D,
    group: GroupId,
    present: Testimony,
    slot: Slot,
) -> Result<Option<Testimony>, D::Error> {
    if !present.choice.is_before(slot.next()) {
        return Ok(None);
    }
    // A state that has been installed meanwhile has no digests of earlier slots.
    let confirmed = present.confirmed.min(slot);
    Ok(disk.digest(group, slot)?.map(|digest| Testimony { slot, digest, confirmed, ..present }))
}

/// The answer of a replica that has nothing to send. If it knows that later slots are decided, it says so, with the
/// digests of the log against which the votes on those slots can be checked.
fn report_missing<D: Disk>(
    disk: &D,
    item: &FetchItem,
    head: Head,
    decided: Option<Landmark>,
) -> Result<Fetched, D::Error> {
    let hash = |slot| disk.log_digest(item.group, slot, &[]);
    let own = if head.applied > item.after {
        hash(head.applied)?.map(|hash| Landmark { head, hash })
    } else {
        None
    };
    let known = || own.into_iter().chain(decided).filter(|it| it.head.applied > item.after);
    let (Some(mut nearest), Some(furthest)) =
        (known().map(Landmark::digest).min(), known().max_by_key(|it| it.head.applied))
    else {
        return Ok(Fetched::Nothing);
    };
    // The log is trimmed from its beginning, so the first slot that has a digest is found by halving.
    let mut without = item.after;
    while own.is_some() && nearest.slot.since(without) > 1 {
        let slot = Slot(without.0 + nearest.slot.since(without) / 2);
        match hash(slot)? {
            Some(hash) => nearest = LogDigest { slot, hash },
            None => without = slot,
        }
    }
    Ok(Fetched::Missing { nearest, furthest, futile: RegionSet::NONE })
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use bytes::Bytes;

    use super::*;
    use crate::{AcceptorState, Advance, Advanced, Digest, Effort, History, Page, Provenance};

    /// A disk without a log, whose state is at slot 3 and is not known to be confirmed.
    #[derive(Default)]
    struct Source {
        cannot_give_entries: bool,
        is_repaired_before_export: bool,
        digest: Cell<Digest>,
    }

    impl Disk for Source {
        type Error = Infallible;

        fn load(&self, _: GroupId) -> Result<Stored, Infallible> {
            let provenance = Some(Provenance { digest: self.digest.get(), installed: Slot(3) });
            Ok(Stored { head: Head { applied: Slot(3), ..Head::default() }, provenance, ..Stored::default() })
        }

        fn digest(&self, _: GroupId, slot: Slot) -> Result<Option<Digest>, Infallible> {
            Ok((slot == Slot(3)).then(|| self.digest.get()))
        }

        fn entry(&self, _: GroupId, _: Slot) -> Result<Option<Entry>, Infallible> {
            Ok(None)
        }

        fn unconfirmed_entries(
            &self,
            _: GroupId,
            _: Slot,
            _: &mut dyn FnMut(Entry) -> ControlFlow<()>,
        ) -> Result<bool, Infallible> {
            Ok(!self.cannot_give_entries)
        }

        fn export(&self, group: GroupId, _: Option<&Bytes>) -> Result<Option<Page>, Infallible> {
            self.digest.set(Digest([self.is_repaired_before_export.into(); 8]));
            Ok(Some(Page { head: self.load(group)?.head, from: None, next: None, rows: Bytes::new() }))
        }

        fn scan(
            &self,
            _: GroupId,
            _: GroupId,
            _: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
        ) -> Result<(), Infallible> {
            unreachable!()
        }

        fn advance(&self, _: &Advance, _: Effort) -> Result<Advanced, Infallible> {
            unreachable!()
        }

        fn history(&self, _: GroupId) -> Result<History, Infallible> {
            unreachable!()
        }

        fn keep_aside(&self, _: GroupId) -> Result<(), Infallible> {
            unreachable!()
        }

        fn install(&self, _: GroupId, _: &Page) -> Result<(), Infallible> {
            unreachable!()
        }
    }

    fn fetch(source: &Source, need: Need) -> Fetched {
        let item =
            FetchItem { group: GroupId([0; 16]), after: Slot(2), page: None, need, basis: Basis::Nothing };
        let Ok(fetched) = fetch_one(source, &item, false, true, usize::MAX);
        fetched
    }

    /// Bug 811.
    #[test]
    fn a_state_that_cannot_give_its_unconfirmed_entries_is_only_a_last_resort() {
        assert!(matches!(fetch(&Source::default(), Need::CatchUp), Fetched::Page { disputed: None, .. }));
        let source = Source { cannot_give_entries: true, ..Source::default() };
        assert_eq!(fetch(&source, Need::CatchUp), Fetched::Nothing);
        assert!(matches!(fetch(&source, Need::LastResort), Fetched::Page { disputed: Some(_), .. }));
        assert!(matches!(fetch(&source, Need::Repair), Fetched::Page { disputed: None, .. }));
    }

    /// Bug 1082.
    #[test]
    fn a_state_for_a_repair_does_not_pass_for_one_that_is_confirmed() {
        assert!(matches!(fetch(&Source::default(), Need::CatchUp), Fetched::Page { after: Slot(2), .. }));
        assert!(matches!(fetch(&Source::default(), Need::Repair), Fetched::Page { after: Slot(0), .. }));
    }

    /// Bug 811.
    #[test]
    fn a_state_that_is_installed_while_a_fetch_is_answered_is_not_sent() {
        let source = Source { is_repaired_before_export: true, ..Source::default() };
        assert_eq!(fetch(&source, Need::CatchUp), Fetched::Later);
        assert!(matches!(fetch(&source, Need::CatchUp), Fetched::Page { .. }));
    }
}
