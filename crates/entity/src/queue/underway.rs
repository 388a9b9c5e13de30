//! The letters that were on their way at some time: those in a sender's outbox that lie beyond their receivers' marks.

use std::ops::ControlFlow::{Break, Continue};

use prost::Message;
use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::{Backlog, Letter, Position};
use crate::meter::{Meter, cost};
use crate::pb::mutation::Operation;
use crate::rows::try_scan_metered;
use crate::scan::{Marks, ScanGroupsRequest};
use crate::short_bytes::ShortBytes;
use crate::write::Verb;
use crate::{Corrupt, Reply, Rows, codec, layout, pb};

const FORMAT: u8 = 1;
const MARKS_PER_PAGE: usize = 4096;
/// No [`Marks`] are encoded like this.
const NO_PAGE: &[u8] = &[u8::MAX];
const PAGE: &str = "a page of queued messages";

/// One of the reads that find them.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Underway {
    /// The first letters of a group of this scan, from a [place](Posted::place) on.
    Letters(Box<ScanGroupsRequest>, Vec<u8>),
    /// A receiver's mark for this sender.
    Mark(GroupId),
    /// A receiver's first marks, from that for the sender with this position on.
    Marks(Vec<u8>),
}

/// Whether the group has ever sent a letter. Its first leaves a mark for no sender, which stays.
pub(crate) fn has_ever_sent<R: Rows>(rows: &R) -> Result<bool, R::Error> {
    Ok(rows.get(&layout::mark_row(GroupId::default()))?.is_some())
}

/// An encoded page of [`Marks`]. An erased group keeps its marks, or a stale outbox would deliver its letters again. But they name
/// who has written to it, so it answers with [`Marks::withheld`].
fn read_marks<R: Rows>(rows: &R, from: &[u8], meter: &Meter) -> Result<Vec<u8>, R::Error> {
    if crate::erased_at(rows)? > 0 {
        // A node of the release before passes that page on. Whoever follows it must get an error, and no page that passes for the last.
        let withheld = Marks::withheld();
        return Ok(if from == withheld.next { NO_PAGE.to_vec() } else { withheld.encode_to_vec() });
    }
    let range = ShortBytes::join(&[&[layout::MARK], from])..ShortBytes::join(&[&[layout::MARK + 1]]);
    let mut page = Marks::default();
    try_scan_metered(rows, &range, false, meter, |row, mark| {
        let sender = &row[1..];
        if page.marks.len() == MARKS_PER_PAGE {
            page.next = sender.into();
            return Ok(Break(()));
        }
        page.marks.extend((sender != GroupId::default().0).then(|| [sender, mark].concat()));
        Ok(Continue(()))
    })?;
    Ok(page.encode_to_vec())
}

impl Underway {
    pub(crate) fn answer<R: Rows>(
        &self,
        rows: &R,
        group: GroupId,
        meter: &Meter,
    ) -> Result<Vec<u8>, R::Error> {
        let (scan, from) = match self {
            Underway::Mark(sender) => {
                return Ok(rows.get(&layout::mark_row(*sender))?.map(|it| it.to_vec()).unwrap_or_default());
            }
            Underway::Marks(from) => return read_marks(rows, from, meter),
            Underway::Letters(..) if Backlog::of(rows)?.is_none() => return Ok(Vec::new()),
            Underway::Letters(scan, from) => (scan, from.strip_prefix(&group.0).unwrap_or_default()),
        };
        let range = ShortBytes::join(&[&[layout::OUTBOX], from])..ShortBytes::join(&[&[layout::OUTBOX + 1]]);
        let (mut page, mut bytes) = (Vec::new(), 0);
        try_scan_metered(rows, &range, false, meter, |row, letter| {
            if Letter::open(letter)?.project() != scan.project_id.as_bytes()
                || meter.spend(cost::GET + letter.len()).is_break()
            {
                return Ok(Break(()));
            }
            let (receiver, position) = layout::split_outbox_row(row)?;
            let letter = Posted::has_room(page.len(), bytes).then(|| letter.to_vec());
            let flow = if letter.is_some() { Continue(()) } else { Break(()) };
            bytes += letter.as_ref().map_or(0, Vec::len);
            page.push(Posted { sender: group, receiver, position, letter });
            Ok(flow)
        })?;
        Ok(if page.is_empty() { Vec::new() } else { codec::encode(FORMAT, &page).to_vec() })
    }
}

/// A letter in an outbox. It may have arrived.
#[derive(Serialize, Deserialize)]
pub struct Posted {
    /// Whose outbox that is.
    pub sender: GroupId,
    /// The group that it is for.
    pub receiver: GroupId,
    position: Position,
    /// A reply that leaves letters out ends with the first of them, which has none.
    letter: Option<Vec<u8>>,
}

impl Posted {
    /// Whether so many letters with so many bytes take one more. The largest then still fits in a reply.
    fn has_room(letters: usize, bytes: usize) -> bool {
        letters < 256 && bytes < 896 << 10
    }

    /// The first letters in the replies to a [scan of letters](crate::Read::letters), and the one with which the next page must begin.
    pub fn page(replies: &[Reply]) -> Result<(Vec<Posted>, Option<Posted>), Corrupt> {
        let (mut page, mut bytes) = (Vec::new(), 0);
        for reply in replies {
            let letters: Vec<Posted> = codec::decode(FORMAT, &reply.body, PAGE)?;
            reply.is_sound().then_some(()).ok_or(Corrupt(PAGE))?;
            for posted in letters {
                match &posted.letter {
                    Some(letter) if Posted::has_room(page.len(), bytes) => bytes += letter.len(),
                    _ => return Ok((page, Some(posted))),
                }
                page.push(posted);
            }
        }
        Ok((page, None))
    }

    /// What makes a scan begin its sender's outbox with it.
    pub fn place(&self) -> Vec<u8> {
        [&self.sender.0[..], &layout::outbox_row(self.receiver, self.position)[1..]].concat()
    }

    /// What it will do, unless the reply to a [read of its receiver's mark](crate::Read::mark) shows that it has arrived.
    pub fn unless_taken(&self, mark: &Reply) -> Result<Option<pb::Mutation>, Corrupt> {
        let taken = (!mark.body.is_empty()).then(|| Position::of_mark(&mark.body)).transpose()?;
        mark.is_sound().then_some(()).ok_or(Corrupt(PAGE))?;
        let Some(letter) = self.letter.as_ref().filter(|_| Some(self.position) > taken) else {
            return Ok(None);
        };
        let letter = Letter::open(letter)?;
        let entity = pb::Entity::decode(&letter.entity[..]).map_err(|_| Corrupt(PAGE))?;
        let operation = match letter.verb {
            Verb::Delete => entity.key.map(Operation::Delete),
            _ => Some(Operation::Upsert(entity)),
        };
        Ok(Some(pb::Mutation { operation, ..Default::default() }))
    }
}
