//! Reading the oldest letters of an outbox, and packing them for their receivers.

use std::ops::ControlFlow::{Break, Continue};

use bytes::Bytes;
use quorate_protocol::rules::QueueRule;
use quorate_protocol::{GroupId, Txn};
use serde::{Deserialize, Serialize};

use super::{Letter, Position};
use crate::meter::{Meter, cost};
use crate::rows::try_scan_metered;
use crate::short_bytes::ShortBytes;
use crate::{Commit, Corrupt, Format, Reply, Rows, codec, layout};

const FORMAT: u8 = 1;
/// A page ends at either of these. The largest letter still fits in its reply.
const PAGE_LETTERS: usize = 1024;
const PAGE_BYTES: usize = 896 << 10;
/// So many of the largest entities are less than one transaction may replace, so no parcel is refused.
const PARCEL_LETTERS: usize = 128;

/// The oldest letters for some receivers.
#[derive(Default, Serialize, Deserialize)]
struct Letters<B> {
    /// In the order of their receivers, and then of their positions.
    letters: Vec<(GroupId, Position, B)>,
    /// The first receiver of the next page.
    next: Option<GroupId>,
}

/// The body of the reply to [`Read::outbox`](crate::Read::outbox).
pub fn read_page<R: Rows>(rows: &R, first: GroupId, meter: &Meter) -> Result<Vec<u8>, R::Error> {
    let (mut page, mut bytes) = (Letters::<Bytes>::default(), 0);
    let mut from = Some(layout::outbox_row(first, Position::default()));
    while let Some(start) = from.take() {
        let (range, mut parcel) = (start[..].into()..ShortBytes::join(&[&[layout::OUTBOX + 1]]), 0);
        try_scan_metered(rows, &range, false, meter, |row, letter| {
            let (receiver, position) = layout::split_outbox_row(row)?;
            if page.letters.last().is_some_and(|last| last.0 != receiver) {
                parcel = 0;
            }
            if page.letters.len() >= PAGE_LETTERS || bytes >= PAGE_BYTES || parcel >= PARCEL_LETTERS {
                match parcel {
                    0 => page.next = Some(receiver),
                    _ => {
                        from = Some(layout::outbox_row(
                            receiver,
                            Position { version: u64::MAX, place: u32::MAX },
                        ))
                    }
                }
                return Ok(Break(()));
            }
            if meter.spend(cost::GET + letter.len()).is_break() {
                return Ok(Break(()));
            }
            page.letters.pop_if(|_| parcel > 0 && !QueueRule::ParcelBeginsWithTheOldest.holds());
            page.letters.push((receiver, position, Bytes::copy_from_slice(letter)));
            (parcel, bytes) = (parcel + 1, bytes + letter.len());
            Ok(Continue(()))
        })?;
    }
    Ok(codec::with_encoded(&(FORMAT, page), <[u8]>::to_vec))
}

/// Some letters for one receiver.
pub struct Parcel {
    /// That receiver.
    pub receiver: GroupId,
    /// Their positions, which rise.
    pub positions: Vec<Position>,
    /// What delivers them.
    pub txn: Txn,
}

/// A page of an outbox, ready to be sent.
pub struct OutboxPage {
    /// One for each of its receivers.
    pub parcels: Vec<Parcel>,
    /// The first receiver of the next page.
    pub next: Option<GroupId>,
}

impl OutboxPage {
    /// Packs the reply to a [read](crate::Read::outbox) of this sender's outbox. It fails if anything has changed in memory since.
    /// `now` must have been stamped after that read, so that no backup has a delivery without its commit.
    pub fn pack(
        sender: GroupId,
        reply: &Reply,
        now: u64,
        format: Format,
        offsets: &crate::Offsets,
    ) -> Result<OutboxPage, Corrupt> {
        const CHANGED: Corrupt = Corrupt("a page of queued messages");
        let Letters::<&[u8]> { letters, next } = codec::decode(FORMAT, &reply.body, CHANGED.0)?;
        let pack = |letters: &[(GroupId, Position, &[u8])]| {
            let (receiver, positions) = (letters[0].0, Vec::from_iter(letters.iter().map(|it| it.1)));
            let mutations = letters.iter().map(|it| Letter::open(it.2).map(Letter::into_mutation));
            let commit =
                Commit::deliver(sender, positions.clone(), now, mutations.collect::<Result<_, _>>()?);
            Ok(Parcel {
                receiver,
                positions,
                txn: commit.in_format(format).dated_by(offsets).into_checked_txn(receiver).ok_or(CHANGED)?,
            })
        };
        let parcels = letters.chunk_by(|a, b| a.0 == b.0).map(pack).collect::<Result<_, _>>()?;
        reply.is_sound().then_some(OutboxPage { parcels, next }).ok_or(CHANGED)
    }
}
