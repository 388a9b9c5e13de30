//! How old the letters in an outbox are, for those who wait until the present ones have left.

use std::ops::ControlFlow::{Break, Continue};

use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::Letter;
use crate::rows::try_scan_metered;
use crate::short_bytes::ShortBytes;
use crate::{Corrupt, Meter, Reply, Rows, codec, layout};

const FORMAT: u8 = 1;

/// A group's answer to a [scan of outboxes](crate::scan::ScanGroupsRequest::is_of_outboxes).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OutboxSpan {
    /// The group.
    pub sender: GroupId,
    /// The version of the first commit that still has a letter there.
    pub oldest: u64,
    /// That of the last.
    pub newest: u64,
}

impl OutboxSpan {
    /// The body of that answer. It is empty unless the group has letters of this project.
    pub(crate) fn read<R: Rows>(
        rows: &R,
        sender: GroupId,
        project: &str,
        meter: &Meter,
    ) -> Result<Vec<u8>, R::Error> {
        let [start, end] = [layout::OUTBOX, layout::OUTBOX + 1].map(|it| ShortBytes::join(&[&[it]]));
        let mut span = None::<OutboxSpan>;
        try_scan_metered(rows, &(start..end), false, meter, |row, letter| {
            if span.is_none() && Letter::open(letter)?.project() != project.as_bytes() {
                return Ok(Break(()));
            }
            let version = layout::split_outbox_row(row)?.1.version;
            let span = span.get_or_insert(OutboxSpan { sender, oldest: version, newest: version });
            (span.oldest, span.newest) = (span.oldest.min(version), span.newest.max(version));
            Ok(Continue(()))
        })?;
        Ok(span.map(|span| codec::encode(FORMAT, &span).to_vec()).unwrap_or_default())
    }

    /// The span in such an answer, unless that is empty.
    pub fn of(reply: &Reply) -> Result<Option<OutboxSpan>, Corrupt> {
        (!reply.body.is_empty())
            .then(|| codec::decode(FORMAT, &reply.body, "the span of an outbox"))
            .transpose()
    }
}
