//! A warm read: a current read that its worker can answer on the spot, from memory and under a lease.
//!
//! Nearly all reads are such. Any other gets no answer here, and then takes the way of `read`, where it can wait.
//! `journal/speed/a-warm-read-is-a-plain-function.md` has the trials.

use quorate_entity::{Meter, Read, Reply, read_metered};
use quorate_protocol::{Confirmed, GroupId, Head, ReadStamp, Slot};
use quorate_transport::stamp_by_boot_clock;

use super::plan::ReadPlan;
use super::steps::Reading;
use crate::Worker;
use crate::evaluate::ORDINARY;

/// The answer to a warm read. It may be given again for as long as its group is in the same state.
pub struct WarmReply {
    /// Whoever gives out its body must check that it [is sound](Reply::is_sound) afterwards.
    pub reply: Reply,
    /// The digest tells this state from another one after the same slot, which a repair may have put in its place.
    state: Confirmed,
    /// A repair can also mend rows and leave the digest as it is (bug 6911). So can the return of a shard that was deleted.
    replacements: u32,
}

impl WarmReply {
    /// A larger answer is rarely asked for twice, and would push out many small ones.
    pub const MAX_KEPT_BYTES: usize = 16 << 10;

    /// A body is begun with room for a whole page of results. Whoever keeps it goes by its length, so it gets a buffer of that size.
    fn new(mut reply: Reply, state: Confirmed, replacements: u32) -> WarmReply {
        if reply.body.len() <= WarmReply::MAX_KEPT_BYTES {
            reply.body = bytes::Bytes::copy_from_slice(&reply.body);
        }
        WarmReply { reply, state, replacements }
    }

    fn holds_for(&self, read: &Read, state: Confirmed, replacements: u32) -> bool {
        self.state == state && self.replacements == replacements && self.reply.is_still_for(read)
    }
}

impl Worker {
    /// The answer to a current read outside a transaction, if it is warm. `last` may hold an earlier answer to the same read, and
    /// is left with the new one. The caller must count the reply's memory.
    ///
    /// Nothing else happens on this thread meanwhile, so the steps may come in another order. The protocol is asked last, so that
    /// it does not count a read twice which turns out to be cold. The read has not been admitted, so it begins nothing there.
    pub fn read_warm<'a>(
        &self,
        group: GroupId,
        read: &Read,
        stamp: ReadStamp,
        last: &'a mut Option<WarmReply>,
    ) -> Option<&'a Reply> {
        let (driver, plan) = (self.driver(self.options().partition_of(group)), ReadPlan::CURRENT);
        let is_free = driver.is_here() && self.check_in_service().is_ok();
        let state = is_free.then(|| driver.settled(group))??;
        let reading = Reading { worker: self, driver, group, read, plan };
        let replacements = self.shared.store.replacements(group).wrapping_add(driver.deletions());
        match last.as_mut().filter(|it| it.holds_for(read, state, replacements)) {
            // It costs only its bytes this time.
            Some(it) => it.reply.work = 0,
            None => {
                let reply = self.reply_from_memory(&reading, state.slot);
                *last = reply.map(|reply| WarmReply::new(reply, state, replacements))
            }
        }
        let reply = &mut last.as_mut()?.reply;
        let is_answered = !self.may_follow_lost_writes(group, read, reply)
            && driver.ask_both_at_once(
                (group, state),
                |host, now, ticket| {
                    host.try_read(now, ticket, group, plan.footprint(read), stamp_by_boot_clock(stamp))
                },
                reading.is_confirmed(reply.slot),
            )
            && read.is_meant_for(group, false);
        self.meters.borrow_mut().reads += usize::from(is_answered);
        reply.holds_until = self.closed_for(group, plan.freshness);
        is_answered
            .then_some(&*reply)
            .inspect(|it| crate::costs::note_read(self.options(), group, read, Some(it)))
    }

    /// A whole answer from the state after `slot`, if that is in memory, and this region may serve it under a lease.
    fn reply_from_memory(&self, reading: &Reading, slot: Slot) -> Option<Reply> {
        let &Reading { group, read, .. } = reading;
        let may_serve =
            |head: Head| head.applied == slot && head.lease_regions.contains(self.options().me.region);
        let reply = match reading.kept_reply() {
            Some((reply, head)) => may_serve(head).then_some(reply)?,
            None => {
                let view = reading.present_view().ok().filter(|view| may_serve(view.head()))?;
                let reply = read_metered(&view, slot, read, &Meter::allowing(ORDINARY)).ok()?.ok()?;
                (reply.wish.is_none() && view.group() == group).then_some(())?;
                self.shared.store.offer_listing(&view, read, &reply);
                reply
            }
        };
        let is_whole = reply.unfinished.is_none() && reply.needs_room.is_none() && reply.check_end().is_ok();
        (is_whole && !reply.is_unfinished && reply.slot == slot && reply.answers(read)).then_some(reply)
    }
}

#[cfg(test)]
mod tests {
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::{MemoryRows, Scope, pb};
    use quorate_protocol::Digest;

    use super::*;

    #[test]
    fn a_reply_that_may_be_kept_holds_no_more_than_its_length() {
        let path = vec![PathElement { kind: "K".into(), id_type: Some(IdType::Id(1)) }];
        let keys = vec![pb::Key { partition_id: None, path }];
        let read = Read::lookups(Scope::new("p", "").unwrap(), keys, None).unwrap().remove(0).1;
        let mut reply = quorate_entity::read(&MemoryRows::default(), Slot(0), &read).unwrap();
        let (mut roomy, length) = (Vec::with_capacity(16 << 10), reply.body.len());
        roomy.extend_from_slice(&reply.body);
        reply.body = roomy.into();
        let kept = WarmReply::new(reply, Confirmed::default(), 0).reply;
        assert!(kept.is_sound());
        assert_eq!(kept.body.try_into_mut().unwrap().capacity(), length);
    }

    #[test]
    fn a_reply_holds_neither_for_a_repaired_state_after_the_same_slot_nor_for_a_read_that_has_changed() {
        let [read, other] = [1, 2].map(|id| {
            let path = vec![PathElement { kind: "K".into(), id_type: Some(IdType::Id(id)) }];
            let keys = vec![pb::Key { partition_id: None, path }];
            Read::lookups(Scope::new("p", "").unwrap(), keys, None).unwrap().remove(0).1
        });
        let state = Confirmed { slot: Slot(7), digest: Digest([1; 8]) };
        let kept = WarmReply {
            reply: quorate_entity::read(&MemoryRows::default(), state.slot, &read).unwrap(),
            state,
            replacements: 3,
        };
        assert!(kept.holds_for(&read, state, 3));
        assert!(!kept.holds_for(&read, state, 4));
        assert!(!kept.holds_for(&read, Confirmed { digest: Digest([2; 8]), ..state }, 3));
        assert!(!kept.holds_for(&read, Confirmed { slot: Slot(8), ..state }, 3));
        assert!(!kept.holds_for(&other, state, 3));
    }
}
