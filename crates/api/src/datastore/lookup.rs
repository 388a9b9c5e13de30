//! A lookup over several groups, which share one budget of bytes and one of work.
//!
//! The groups are asked in waves. Each is given a part of the room that the reply has left, and answers either
//! within it, or with how much it would need. In that case it is asked again, with that much, if that is left.
//! A group's answer is taken whole or not at all, so it shows one state of the group.

use std::collections::VecDeque;

use futures_util::StreamExt;
use quorate_admission::{Class, Request};
use quorate_entity::{Meter, Read};
use quorate_protocol::GroupId;
use quorate_worker::Consistency;
use tonic::Status;

use super::{Call, in_slices};
use crate::message::Message;

/// The Python client refuses 4 MiB, so a lookup defers the groups that would take it beyond this.
const MAX_REPLY_BYTES: usize = 7 << 19;
const GROUPS_AT_ONCE: usize = 128;
/// The room that a group is given at least, before anything is known of it.
const FIRST_GUESS: usize = 2 << 10;
/// A lookup of more groups than this is charged to its project, at this much for each.
const FREE_GROUPS: usize = 16;
const MICROS_PER_GROUP: u64 = 20;

/// A group that has not answered yet.
struct Pending {
    group: GroupId,
    read: Read,
    /// The bytes that its answer is expected to take.
    needs: usize,
}

impl Call<'_> {
    /// Protobuf merges messages that are joined end to end, so the groups' responses make one.
    pub(super) async fn read_groups(
        &self,
        reads: Vec<(GroupId, Read)>,
        how: Consistency,
    ) -> Result<Message, Status> {
        let at_once = self.widen(reads.len().min(GROUPS_AT_ONCE));
        let mut pending: VecDeque<_> =
            reads.into_iter().map(|(group, read)| Pending { group, read, needs: FIRST_GUESS }).collect();
        let (mut bodies, mut size, mut work) = (Vec::new(), 0, 0);
        while let Some(first) = pending.front() {
            let room = MAX_REPLY_BYTES.saturating_sub(size);
            if !bodies.is_empty() && (first.needs > room || work >= Meter::BATCH_WORK) {
                break;
            }
            let (count, spare) = next_wave(&pending, at_once, room);
            if count > FREE_GROUPS {
                let request =
                    Request::new(Class::HeavyRead, self.tenant).costing(MICROS_PER_GROUP * count as u64);
                let admitted = self.router.worker().admission().admit(request.by(self.deadline)).await;
                admitted.map_err(|why| self.refusal(why))?;
            }
            // A lookup always returns something, or its client would ask for ever.
            let is_unbounded = bodies.is_empty() && (count == 1 || work >= Meter::BATCH_WORK);
            let wave: Vec<_> = match is_unbounded {
                true => vec![(first.group, first.read.clone())],
                false => pending
                    .range(..count)
                    .map(|one| (one.group, one.read.clone().within(one.needs + spare)))
                    .collect(),
            };
            let mut replies =
                in_slices(wave).map(|(group, read)| self.read_group(group, how, read)).buffered(count);
            let (mut again, mut wanted) = (Vec::new(), 0);
            while let Some(reply) = replies.next().await.transpose()? {
                let asked = pending.pop_front().expect("each reply is for a pending group");
                work += reply.work;
                wanted += reply.needs_room.unwrap_or(reply.body.len());
                match reply.needs_room {
                    Some(needs) => again.push(Pending { needs, ..asked }),
                    None => {
                        size += reply.body.len();
                        bodies.push(reply.body);
                    }
                }
                // The rest of the wave would be read in vain.
                if wanted >= room || work >= Meter::BATCH_WORK {
                    break;
                }
            }
            again.into_iter().rev().for_each(|one| pending.push_front(one));
        }
        bodies.extend(pending.iter().map(|one| one.read.deferred()));
        Ok(Message::build(size, |out| bodies.iter().for_each(|body| out.extend_from_slice(body))))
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
