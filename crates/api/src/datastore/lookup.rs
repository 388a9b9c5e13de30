//! A lookup over several groups, which share one budget of bytes and one of work.
//!
//! The groups are asked in waves. Each is given a part of the room that the reply has left, and answers either
//! within it, or with how much it would need. In that case it is asked again, with that much, if that is left.
//! A group's answer is taken whole or not at all, so it shows one state of the group. The groups that are left over
//! are deferred, and room for their keys is set aside from the start.
//!
//! Groups are also left over for lack of time, work or memory, but only if the lookup's [`Manner`] allows that.

use std::collections::VecDeque;
use std::time::Instant;

use futures_util::StreamExt;
use quorate_admission::{Class, Request};
use quorate_call::manner::{self, Manner};
use quorate_call::message::Message;
use quorate_call::{errors, parts::in_slices};
use quorate_entity::{Meter, Read, Reply};
use quorate_protocol::GroupId;
use quorate_worker::{Consistency, LARGE_REPLY};
use tonic::Status;

use super::read::join;
use super::{Call, read_time};

const GROUPS_AT_ONCE: usize = 128;
/// The room that a group is given at least, before anything is known of it.
const FIRST_GUESS: usize = 2 << 10;
/// A lookup of more groups than this is charged to its project, at this much for each.
const FREE_GROUPS: usize = 16;
/// A lookup that the node has no memory for defers the rest, if it has answered one in this many of its groups.
/// Otherwise it fails, since it would take too many replies.
const LEAST_SHARE: usize = 16;
/// One that has used half of its time defers the rest if it has answered that share, or this many groups. It can ask so
/// many one after another in any region, and 1,000 groups then still take under 100 replies.
const ENOUGH_GROUPS: usize = 16;
/// A lookup that has run out of time once asks at least so many groups at once, however busy the node is. 1,000 groups then take 16 waves.
const AT_ONCE_WHEN_PATIENT: usize = 64;

/// A group that has not answered yet.
struct Pending {
    group: GroupId,
    read: Read,
    /// The bytes that its keys take if they are deferred.
    keys: usize,
    /// The bytes that its answer is expected to take beyond those.
    needs: usize,
    /// It has found so many too few.
    outgrows: Option<usize>,
}

impl Call<'_> {
    /// Protobuf merges messages that are joined end to end, so the groups' responses make one.
    ///
    /// Each group is read by `read_one`. Unless the lookup `may_defer`, it fails if it cannot answer for all. It also returns the replies
    /// that it has joined. The groups that are `left_out` are deferred in any case. It leaves `note_bytes` of the reply free.
    pub(super) async fn read_groups_by(
        &self,
        reads: Vec<(GroupId, Read)>,
        (left_out, note_bytes): (&[(GroupId, Read)], usize),
        how: Consistency,
        may_defer: bool,
        read_one: impl AsyncFn(GroupId, Read) -> Result<Reply, Status>,
    ) -> Result<(Message, Vec<(GroupId, Reply)>), Status> {
        let (groups, mut answered) = (reads.len(), Vec::new());
        let pending = |(group, read): (_, Read)| Pending {
            group,
            keys: read.deferred_size(),
            read,
            needs: FIRST_GUESS,
            outgrows: None,
        };
        let mut pending: VecDeque<_> = reads.into_iter().map(pending).collect();
        let left_out = left_out.iter().map(|(_, read)| read);
        // The size of the reply if it were sent now.
        let mut size: usize =
            pending.iter().map(|one| one.keys).chain(left_out.clone().map(Read::deferred_size)).sum();
        size += note_bytes;
        let Manner { defers_only_for_size, is_patient, .. } = self.manner;
        let is_worn_out = |work| work >= Meter::BATCH_WORK && !defers_only_for_size;
        let (mut bodies, mut work, mut passed_over) = (Vec::new(), 0, 0);
        // A large answer comes with a permit for its memory. The small ones need permits here, once they add up.
        let (mut permits, mut uncounted) = (Vec::new(), 0);
        let (began, end) = (Instant::now(), self.caller.end_of_call(self.deadline));
        let half_time = began + end.saturating_duration_since(began) / 2;
        while let Some(first) = pending.front() {
            let room = Reply::MAX_BYTES.checked_sub(size).ok_or_else(errors::lookup_too_large)?;
            let has_enough = bodies.len() >= groups.div_ceil(LEAST_SHARE).min(ENOUGH_GROUPS);
            let is_late = may_defer && has_enough && !is_patient && Instant::now() >= half_time;
            // What a group is expected to need may be too much.
            let is_full =
                if defers_only_for_size { first.outgrows >= Some(room) } else { first.needs > room };
            if !bodies.is_empty() && (is_full || is_worn_out(work) || (is_late && !defers_only_for_size)) {
                break;
            }
            if is_late {
                return Err(manner::out_of_time());
            }
            let at_once = self.widen(pending.len().min(GROUPS_AT_ONCE));
            let at_once = if is_patient { at_once.max(AT_ONCE_WHEN_PATIENT) } else { at_once };
            let (count, spare) = next_wave(&pending, at_once, room);
            if count > FREE_GROUPS {
                let request = Request::new(Class::Forwarded, self.tenant).passing().costing(count as u64);
                let admitted = self.router.worker().admission().admit(request.by(end)).await;
                admitted.map_err(|why| self.refusal(why))?;
            }
            // A lookup always returns something, or its client would ask for ever. So one group may have all the room.
            let has_all_room = bodies.is_empty() && (count == 1 || work >= Meter::BATCH_WORK);
            let ask = |one: &Pending, room| (one.group, one.read.clone().within(one.keys + room));
            let share = |one: &Pending| room.min(one.needs + spare);
            let wave: Vec<_> = match has_all_room {
                true => vec![ask(first, room)],
                false => pending.range(..count).map(|one| ask(one, share(one))).collect(),
            };
            let mut replies = in_slices(wave).map(|(group, read)| read_one(group, read)).buffered(count);
            let (mut again, mut wanted, mut no_memory) = (Vec::new(), 0, None);
            while let Some(reply) = replies.next().await.transpose()? {
                let asked = pending.pop_front().expect("each reply is for a pending group");
                let needs = reply.needs_room.unwrap_or(reply.body.len()).saturating_sub(asked.keys);
                (work, wanted) = (work + reply.work, wanted + needs);
                match reply.needs_room {
                    // It may fit in a later reply, which has fewer keys to defer.
                    Some(needs) if has_all_room => {
                        passed_over += 1;
                        if needs > Reply::MAX_BYTES || passed_over == groups || work >= Meter::MAX_WORK {
                            return Err(errors::lookup_too_large());
                        }
                        pending.push_back(Pending { needs, ..asked });
                    }
                    Some(_) => again.push(Pending { needs, outgrows: Some(share(&asked)), ..asked }),
                    None => {
                        size += needs;
                        uncounted += if reply.body.len() <= LARGE_REPLY { reply.body.len() } else { 0 };
                        answered.push(asked.group);
                        bodies.push(reply);
                    }
                }
                if uncounted > LARGE_REPLY {
                    let request =
                        Request::new(Class::Reply, self.tenant).holding(std::mem::take(&mut uncounted));
                    match self.router.worker().admission().admit(request).await {
                        Ok(permit) => permits.push(permit),
                        Err(why) => no_memory = Some(why),
                    }
                }
                // The rest of the wave would be read in vain.
                if wanted >= room || is_worn_out(work) || no_memory.is_some() {
                    break;
                }
            }
            again.into_iter().rev().for_each(|one| pending.push_front(one));
            match no_memory {
                Some(why) if !may_defer || defers_only_for_size || bodies.len() * LEAST_SHARE < groups => {
                    return Err(self.refusal(why));
                }
                Some(_) => break,
                None => {}
            }
        }
        if !may_defer && !pending.is_empty() {
            return Err(errors::lookup_too_large());
        }
        let deferred = Read::defer_all(pending.iter().map(|one| &one.read).chain(left_out));
        let message = join(&bodies, size + read_time::MAX_BYTES, |out| {
            out.extend_from_slice(&deferred);
            read_time::put(self.method, self.time_of(&bodies, how, 0), out, 0);
        })?;
        Ok((message, answered.into_iter().zip(bodies).collect()))
    }
}

/// How many of the first groups to ask together, and how much room each gets beyond what it is expected to need.
fn next_wave(pending: &VecDeque<Pending>, at_once: usize, room: usize) -> (usize, usize) {
    let (mut count, mut left) = (0, room);
    for one in pending.iter().take(at_once) {
        let Some(rest) = left.checked_sub(one.needs) else { break };
        (count, left) = (count + 1, rest);
    }
    (count.max(1), left / count.max(1))
}
