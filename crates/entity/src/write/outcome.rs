//! What the log decided about a transaction.

use bytes::Bytes;
use prost::Message;
use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Fingerprint, Format, Holder, Refusal, refusal};
use crate::short_bytes::ShortBytes;
use crate::{Corrupt, Invalid, Offsets, codec, pb, timestamp};

const FORMAT: u8 = 3;

/// What the log decided about a transaction. Those from `Aborted` to `Cancelled` mean that the
/// transaction never had any effect, and never will.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// The transaction took effect.
    Committed(Committed),
    /// Something that the transaction read has changed.
    Aborted {
        /// A clause such as "another transaction changed User/ada after this one read it".
        why: String,
    },
    /// An insert named an entity that exists.
    AlreadyExists {
        /// The key of the entity, as error messages show it.
        key: String,
    },
    /// An update named an entity that does not exist.
    NotFound {
        /// The key of the entity, as error messages show it.
        key: String,
    },
    /// A precondition failed whose strategy was `FAIL`.
    Conflict {
        /// The key of the entity, as error messages show it.
        key: String,
    },
    /// A mask or a transform would have taken an entity beyond a limit, or the transaction is garbage.
    Invalid(Invalid),
    /// A cancellation reached the log before the transaction did.
    Cancelled,
    /// The transaction is older than the outcomes that the group keeps. This copy had no effect, but an earlier
    /// one may have had.
    Forgotten,
    /// The log of this other group decides the transaction.
    Referred(GroupId),
    /// The Lock has taken effect, and its mutations will have these results, if the transaction commits.
    Locked(Committed),
    /// This copy had no effect, because that transaction has locked the group. Another copy may still have one.
    Blocked(Holder),
    /// The Resolve or the Clear has nothing left to do, or the transaction of an Inquire is undecided.
    Done,
}

impl Outcome {
    /// Decodes an outcome that [`apply`](crate::apply) returned, unless it has changed since.
    pub fn decode(sealed: &[u8]) -> Result<Outcome, Corrupt> {
        Outcome::decode_stored(open(sealed).ok_or(Corrupt("an outcome"))?)
    }

    /// The version at which the transaction has committed, if it has.
    pub fn version(&self) -> Option<u64> {
        if let Outcome::Committed(committed) = self { Some(committed.version) } else { None }
    }

    /// Decodes an outcome of the deduplication table.
    pub(crate) fn decode_stored(bytes: &[u8]) -> Result<Outcome, Corrupt> {
        let refusal = || {
            codec::decode(refusal::FORMAT, bytes, "an outcome").map(|it: Refusal| it.worded(Format::NEWEST))
        };
        codec::decode(FORMAT, bytes, "an outcome").or_else(|_| refusal())
    }

    /// The encoded outcome with only the first `room` bytes of its results, or `None` if it has no more.
    /// A commit's results are never longer than its mutations, as measured by [`Mutation::size`](crate::Mutation::size).
    pub fn shorten(encoded: &[u8], room: usize) -> Option<Bytes> {
        /// The first variant of an outcome, which borrows its results instead of copying them.
        #[derive(Deserialize)]
        enum Borrowed<'a> {
            Committed { version: u64, fingerprint: Fingerprint, effects: &'a [u8] },
        }
        let Borrowed::Committed { version, fingerprint, effects } =
            codec::decode(FORMAT, open(encoded)?, "an outcome").ok()?;
        let effects = (effects.len() > room).then(|| effects[..room].into())?;
        Some(seal(&Outcome::Committed(Committed { version, fingerprint, effects }).encode()))
    }

    /// Encodes the outcome for the deduplication table. The node that waits for it gets it with a [`seal`].
    pub(super) fn encode(&self) -> Bytes {
        codec::encode(FORMAT, self)
    }
}

/// Adds a checksum to an encoded outcome, which has to wait for its confirmation.
pub(super) fn seal(encoded: &[u8]) -> Bytes {
    [encoded, &xxh3_64(encoded).to_le_bytes()].concat().into()
}

fn open(sealed: &[u8]) -> Option<&[u8]> {
    let (encoded, checksum) = sealed.split_last_chunk()?;
    (*checksum == xxh3_64(encoded).to_le_bytes()).then_some(encoded)
}

/// The results of a transaction that took effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Committed {
    /// The version of the entities that it wrote. Less its [offset](crate::Offsets), that is the commit's time.
    pub version: u64,
    /// The fingerprint of the mutations that took effect.
    pub fingerprint: Fingerprint,
    /// One encoded [`Effect`] after another. There can be megabytes of them, and a rollback needs none.
    effects: ShortBytes,
}

/// What one mutation did. Times count back from the commit's version, which keeps them short.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Effect {
    /// How far the time of the entity's creation, and its version, are below the commit's version, if it exists afterwards.
    /// The first is zero if this commit has created it.
    pub ages: Option<(u64, u64)>,
    /// The mutation's precondition failed, so it was skipped.
    pub conflict: bool,
    /// The result of each transform, as an encoded `Value`.
    pub transformed: Vec<ShortBytes>,
}

impl Committed {
    /// A commit with no results yet.
    pub fn new(version: u64, fingerprint: Fingerprint) -> Committed {
        Committed { version, fingerprint, effects: ShortBytes::new() }
    }

    /// Adds what the next mutation did.
    pub(super) fn push(&mut self, effect: &Effect) {
        codec::with_encoded(effect, |encoded| self.effects.append(encoded));
    }

    /// The results of a transaction over several groups that commits at this version. Each part has those of one Lock, and
    /// the places of its mutations in the request. It is `None` unless they fill every place. A Finish applies this, so it is part of format 6.
    pub fn join<'a>(
        version: u64,
        fingerprint: Fingerprint,
        parts: impl IntoIterator<Item = (&'a [usize], &'a Committed)>,
    ) -> Option<Committed> {
        let mut effects = Vec::new();
        for (places, part) in parts {
            // Only what the transaction itself writes has an age of zero.
            let age = |age| {
                if age == 0 { 0 } else { u64::saturating_add(age, version.saturating_sub(part.version)) }
            };
            let mut own = part.each_effect();
            for &place in places {
                let effect = own.next()?;
                let ages = effect.ages.map(|(created, changed)| (age(created), age(changed)));
                effects.push((place, Effect { ages, ..effect }));
            }
        }
        effects.sort_unstable_by_key(|&(place, _)| place);
        let mut whole = Committed::new(version, fingerprint);
        effects.iter().for_each(|(_, effect)| whole.push(effect));
        effects.iter().map(|&(place, _)| place).eq(0..effects.len()).then_some(whole)
    }

    /// Whether all its transforms that set the time of the request have set the same. No other transform yields a time.
    pub fn has_one_request_time(&self) -> bool {
        let values =
            self.each_effect().flat_map(|it| it.transformed).flat_map(|it| pb::Value::decode(&it[..]));
        let mut times = values.filter_map(|value| match value.value_type {
            Some(pb::value::ValueType::TimestampValue(time)) => Some(time),
            _ => None,
        });
        times.next().is_none_or(|first| times.all(|time| time == first))
    }

    /// The result of each mutation, without its `key`.
    pub fn results(&self) -> Vec<pb::MutationResult> {
        self.each_result(&Offsets::default()).collect()
    }

    /// The same results in a cluster with these offsets. They are decoded only as they are taken.
    pub fn each_result(&self, offsets: &Offsets) -> impl Iterator<Item = pb::MutationResult> {
        self.each_effect().map(|effect| self.result(&effect, offsets))
    }

    fn each_effect(&self) -> impl Iterator<Item = Effect> {
        let mut rest = &self.effects[..];
        std::iter::from_fn(move || {
            let effect: Effect;
            (effect, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(effect)
        })
    }

    fn result(&self, effect: &Effect, offsets: &Offsets) -> pb::MutationResult {
        let at = |age| self.version.saturating_sub(age);
        let created_at = |age| if age == 0 { offsets.time_of(self.version) } else { at(age) };
        pb::MutationResult {
            key: None,
            version: at(effect.ages.map_or(0, |(_, changed)| changed)) as i64,
            create_time: effect.ages.map(|(created, _)| timestamp(created_at(created))),
            update_time: effect.ages.map(|(_, changed)| timestamp(offsets.time_of(at(changed)))),
            conflict_detected: effect.conflict,
            transform_results: effect
                .transformed
                .iter()
                .flat_map(|value| pb::Value::decode(&value[..]))
                .collect(),
        }
    }
}
