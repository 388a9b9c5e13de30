//! A warm read: a current read that its worker can answer on the spot, from memory and under a lease.
//!
//! Nearly all reads are such. Any other gets no answer here, and then takes the way of `read`, where it can wait.
//! `journal/speed/a-warm-read-is-a-plain-function.md` has the trials.

use quorate_entity::{Meter, Read, Reply, read_metered};
use quorate_protocol::{GroupId, Head, ReadStamp};

use super::plan::ReadPlan;
use super::steps::Reading;
use crate::Worker;
use crate::evaluate::ORDINARY;

impl Worker {
    /// The answer to a current read outside a transaction, if it is warm. The caller must count the reply's memory.
    ///
    /// Nothing else happens on this thread meanwhile, so the steps may come in another order. The protocol is asked last, so that
    /// it does not count a read twice which turns out to be cold.
    pub fn read_warm(&self, group: GroupId, read: &Read, stamp: ReadStamp) -> Option<Reply> {
        let (driver, plan) = (self.driver(self.options().partition_of(group)), ReadPlan::CURRENT);
        let is_free = driver.is_here() && self.check_in_service().is_ok();
        let slot = is_free.then(|| driver.settled_slot(group))??;
        let reading = Reading { worker: self, driver, group, read, plan };
        let may_serve =
            |head: Head| head.applied == slot && head.lease_regions.contains(self.options().me.region);
        let mut reply = match reading.kept_reply() {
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
        let is_answered = is_whole
            && !reply.is_unfinished
            && !self.may_follow_lost_writes(group, read, &reply)
            && driver.ask_both_at_once(
                (group, reply.slot),
                reading.is_fresh(plan.freshness?, stamp),
                reading.is_confirmed(reply.slot),
            )
            && read.is_meant_for(group, false)
            && reply.answers(read);
        self.meters.borrow_mut().reads += usize::from(is_answered);
        reply.holds_until = self.closed_for(group, plan.freshness);
        is_answered
            .then_some(reply)
            .inspect(|it| crate::costs::note_read(self.options(), group, read, Some(it)))
    }
}
