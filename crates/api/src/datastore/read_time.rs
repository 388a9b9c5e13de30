//! `read_time`, in requests and in replies. Here it is converted from and to a version, which is what a time means further in.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt};
use prost::Message as _;
use prost::encoding::{WireType, decode_key, decode_varint, encode_key, encode_varint, skip_field};
use quorate_call::{Method, errors, parts::in_slices};
use quorate_entity::{Check, Heed, Period, Read, Reply, timestamp};
use quorate_node::RECENT_MICROS;
use quorate_worker::Consistency;
use tonic::Status;

use super::read::Wanted;
use super::{Call, Datastore};
use crate::transaction::Handle;

const MAX_AGE_MICROS: u64 = 3_600_000_000;
/// A client's clock may be this far ahead of the cluster's.
const MAX_LEAD_MICROS: u64 = 2_000_000;
/// Another node's stamps may be this far ahead, so a time within that may be right.
const MAX_DOUBT_MICROS: u64 = 120_000_000;
/// Where no recent time is kept closed, a commit with a stamp this old has been seen by a current read, or never applies. One without an id is sent for ten seconds
/// under one stamp, a read may miss a proposal for two more, and clocks differ.
const SETTLED_AFTER_MICROS: u64 = 20_000_000;
const GROUPS_AT_ONCE: usize = 128;
/// The number of `batch` in the responses to both sorts of query.
pub(super) const BATCH_FIELD: u32 = 1;

/// The most that [`put`] adds.
pub const MAX_BYTES: usize = 20;

pub(super) fn from_before_a_rise() -> Status {
    Status::failed_precondition(
        "read_time is from before the cluster was restored, or before its clocks were put right. Use a later time.",
    )
}

impl Call<'_> {
    /// The version that a client means by this `read_time`.
    pub(super) async fn version_at(&self, time: u64) -> Result<u64, Status> {
        self.version_for(None, time).await
    }

    /// The same in this transaction, whose time keeps the meaning that it had at its beginning.
    async fn version_for(&self, handle: Option<Handle>, time: u64) -> Result<u64, Status> {
        // The offset may be about to rise, or have risen without this node's knowledge. An exact version does not depend on it.
        if time <= quorate_entity::Offsets::EXACT {
            self.node.stamp_to_use(self.deadline).await.map_err(errors::failed_harmlessly)?;
        }
        let (offsets, now) = (self.router.offsets(), self.node.stamp());
        Ok(match handle.map(|it| self.node.running_time().saturating_sub(it.begun)) {
            Some(age) => offsets.version_since(time, now.saturating_sub(age), now),
            None => offsets.version_at(time, now),
        })
    }

    /// The consistency of a read at a client's `read_time`, in this transaction.
    pub(super) async fn at_time(&self, handle: Option<Handle>, time: u64) -> Result<Consistency, Status> {
        self.at(self.version_for(handle, time).await?).await
    }

    /// The consistency of a read at this version, which must be of the last hour.
    ///
    /// The read closes the time, and so puts all later versions above it. It therefore waits until a confirmed clock has got there.
    pub(super) async fn at(&self, time: u64) -> Result<Consistency, Status> {
        self.check_time(time)?;
        let now =
            self.node.confirmed_stamp(self.deadline).await.map_err(errors::failed_harmlessly)?.version();
        self.check_time(time)?;
        if time > now {
            tokio::time::sleep(Duration::from_micros((time - now).min(MAX_LEAD_MICROS))).await;
        }
        Ok(Consistency::At(time))
    }

    /// [`Call::at_time`], but it also takes the time of a group that is read, whatever this node's clock shows. A reply may have had that time.
    pub(super) async fn at_for(&self, time: u64, wanted: &Wanted) -> Result<Consistency, Status> {
        let time = self.version_at(time).await?;
        let (refusal, reads) = match (self.at(time).await, wanted) {
            (Err(refusal), Wanted::Groups(reads)) if self.router.may_close(time) => (refusal, reads),
            (result, _) => return result,
        };
        // A time that no group has reached must not be closed.
        let how = if time > self.node.stamp() { Consistency::Current } else { Consistency::At(time) };
        let ask = |&(group, _): &(_, Read)| {
            self.read_group(group, how, Read::check(self.tenant, group, Check::of_version(Heed::Wait)))
        };
        let replies = in_slices(reads).map(ask).buffered(self.widen(reads.len().min(GROUPS_AT_ONCE)));
        let is_reached = replies.try_any(async |reply| reply.version >= time).await?;
        is_reached.then_some(Consistency::At(time)).ok_or(refusal)
    }

    /// The consistency of a read at a time that its group has reached. That time is closed, unless it is too far ahead for that.
    pub(super) fn as_of(&self, time: u64) -> Consistency {
        if self.router.may_close(time) { Consistency::At(time) } else { Consistency::Reached(time) }
    }

    /// The consistency of a transaction's reads of several groups.
    pub(super) async fn consistency_of(&self, handle: Handle) -> Result<Consistency, Status> {
        match handle.read_time {
            Some(time) => self.at_time(Some(handle), time).await,
            None => Ok(Consistency::Current),
        }
    }

    /// The earliest `read_time` that is accepted `now`, other than the version of a group that is read.
    pub(super) fn oldest_time(&self, now: u64) -> u64 {
        self.router
            .age_counts_from(now)
            .saturating_sub(MAX_AGE_MICROS)
            .max(self.router.offsets().first_since_rise())
    }

    fn check_time(&self, time: u64) -> Result<(), Status> {
        let confirmed = self.node.stamp_if_confirmed();
        let now = confirmed.unwrap_or_else(|| self.node.stamp());
        match time {
            _ if (self.oldest_time(now)..=now + MAX_LEAD_MICROS).contains(&time) => Ok(()),
            _ if confirmed.is_none() || (now..now + MAX_DOUBT_MICROS).contains(&time) => {
                // An export knows these words.
                Err(Status::unavailable(
                    "read_time is not in the last hour by this node's clock, which may be wrong. Try again.",
                ))
            }
            _ if time > now => Err(Status::invalid_argument("read_time is in the future.")),
            _ if self.router.offsets().time_of(now).saturating_sub(self.router.offsets().time_of(time))
                < MAX_AGE_MICROS =>
            {
                Err(from_before_a_rise())
            }
            _ => Err(Status::failed_precondition(
                "read_time is more than an hour ago. For older states, use `quorate restore` with a backup.",
            )),
        }
    }

    /// A time at which a read would give these replies again, if one is known. Their state was current `age` microseconds before the call,
    /// or at some time since its transaction began.
    pub(super) fn time_of(&self, replies: &[Reply], how: Consistency, age: u64) -> Option<u64> {
        // A snapshot read passes over intents of any age.
        let may_be_locked = how == Consistency::Snapshot && replies.iter().any(|it| it.is_unfinished);
        self.time_within(Period::of(replies), how, if may_be_locked { u64::MAX } else { age })
    }

    /// The same for states that share this period.
    pub(super) fn time_within(&self, period: Period, how: Consistency, age: u64) -> Option<u64> {
        self.read_time_of(self.version_within(period, how, age)?)
    }

    /// The `read_time` that stands for this version, if one does.
    pub(super) fn read_time_of(&self, version: u64) -> Option<u64> {
        read_time_of(self.datastore, version)
    }

    /// The version of [`Call::time_within`].
    pub(super) fn version_within(&self, period: Period, how: Consistency, age: u64) -> Option<u64> {
        let of_transaction = self.handle.map_or(0, |it| self.node.running_time().saturating_sub(it.begun));
        version_within(self.datastore, period, how, self.began, age.max(of_transaction))
    }
}

/// [`Call::read_time_of`], where there is no call.
pub fn read_time_of(datastore: &Datastore, version: u64) -> Option<u64> {
    let offsets = datastore.router.offsets();
    if offsets.is_empty() { Some(version) } else { offsets.read_time_of(version, datastore.node.stamp()) }
}

/// [`Call::version_within`], where there is no call.
pub fn version_within(
    datastore: &Datastore,
    period: Period,
    how: Consistency,
    began: Instant,
    age: u64,
) -> Option<u64> {
    // The clock is read first, so that a pause of the process only makes the time earlier.
    let (now, router) = (datastore.node.surely_passed().unwrap_or(0), &datastore.router);
    Some(match how {
        Consistency::At(time) => time,
        _ if router.keeps_times_closed() && period.is_empty() => return None,
        // It is recent, but not so recent that another node would wait for it. Of old times, only a version can be read.
        _ if router.keeps_times_closed() => Some(period.nearest(now.saturating_sub(RECENT_MICROS / 2)))
            .filter(|&time| router.age_counts_from(now).saturating_sub(time) < MAX_AGE_MICROS / 2)
            .filter(|&time| time >= router.offsets().first_since_rise())
            .unwrap_or(period.from),
        _ => {
            let age = age.saturating_add(began.elapsed().as_micros() as u64 + SETTLED_AFTER_MICROS);
            let settled = now.saturating_sub(age);
            // A commit in another of its groups may still get a lower version than a recent one.
            if period.is_empty() && period.from > settled {
                return None;
            }
            period.from.max(settled)
        }
    })
}

/// Adds a `read_time` to the encoded response of a read, which begins at `start`.
pub fn put(method: Method, time: Option<u64>, out: &mut Vec<u8>, start: usize) {
    let Some(time) = time else { return };
    let (time, end) = (timestamp(time), out.len());
    let number = match method {
        Method::Lookup => return prost::encoding::message::encode(7, &time, out),
        Method::RunQuery => 8,
        _ => 3,
    };
    // Protobuf would merge a second batch into the first, but Node's library keeps only the last.
    let Some((length_at, batch)) = find_field(&out[start..], BATCH_FIELD) else { return };
    let (length_at, batch) = (start + length_at, start + batch.start..start + batch.end);
    encode_key(number, WireType::LengthDelimited, out);
    time.encode_length_delimited(out).expect("a vector grows");
    let added = out.len() - end;
    out[batch.end..].rotate_right(added);
    let mut length = [0; 10];
    let unused = {
        let mut rest = &mut length[..];
        encode_varint((batch.len() + added) as u64, &mut rest);
        rest.len()
    };
    out.splice(length_at..batch.start, length[..length.len() - unused].iter().copied());
}

/// Where the length of a message's field is, and where its content is.
pub(super) fn find_field(message: &[u8], field: u32) -> Option<(usize, std::ops::Range<usize>)> {
    let mut rest = message;
    loop {
        let (number, wire_type) = decode_key(&mut rest).ok()?;
        if number == field {
            let (length_at, length) = (message.len() - rest.len(), decode_varint(&mut rest).ok()? as usize);
            let start = message.len() - rest.len();
            return (length <= rest.len()).then_some((length_at, start..start + length));
        }
        skip_field(wire_type, number, &mut rest, Default::default()).ok()?;
    }
}

#[cfg(test)]
mod tests {
    use quorate_entity::pb;

    use super::*;

    #[test]
    fn a_batch_of_any_length_gets_its_time_and_stays_one_field() {
        for length in (0..300).chain(16_350..16_400) {
            let batch = pb::QueryResultBatch { end_cursor: vec![7; length].into(), ..Default::default() };
            let mut response =
                pb::RunQueryResponse { batch: Some(batch), transaction: "t".into(), ..Default::default() };
            let mut encoded = [&b"head"[..], &response.encode_to_vec()].concat();
            put(Method::RunQuery, Some(1_800_000_000_123_456), &mut encoded, 4);
            response.batch.as_mut().unwrap().read_time = Some(timestamp(1_800_000_000_123_456));
            assert_eq!(encoded, [&b"head"[..], &response.encode_to_vec()].concat());
        }
    }
}
