//! Finding the positions that several ranges of index rows all have. Each range jumps to where another stands, so the
//! shortest one sets the cost.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use super::plan::Source;
use crate::Rows;
use crate::meter::{Meter, cost};
use crate::rows::{continue_if, try_scan_metered};
use crate::short_bytes::ShortBytes;

/// Each jump reads this many rows, so that ranges which alternate do not jump for every one.
const READ_AHEAD: usize = 16;

/// One of the ranges.
struct Leg<'a> {
    /// What its rows' keys have before their positions.
    prefix: &'a [u8],
    /// The positions and the values of its next rows.
    ahead: VecDeque<(ShortBytes, ShortBytes)>,
    /// No rows come after those.
    has_ended: bool,
}

impl Leg<'_> {
    /// Drops the rows before the position `from`. Afterwards `ahead` is empty only if no other row lies before `end`.
    fn advance<R: Rows>(&mut self, rows: &R, from: &[u8], end: &[u8], meter: &Meter) -> Result<(), R::Error> {
        while self.ahead.pop_front_if(|(position, _)| position[..] < *from).is_some() {}
        if !self.ahead.is_empty()
            || self.has_ended
            || meter.spend(cost::SEEK + from.len() + end.len()).is_break()
        {
            return Ok(());
        }
        let range = ShortBytes::join(&[self.prefix, from])..ShortBytes::join(&[self.prefix, end]);
        try_scan_metered(rows, &range, false, meter, |key, value| {
            self.ahead.push_back((key[self.prefix.len()..].into(), value.into()));
            let is_allowed = meter.spend(cost::ROW + key.len() + value.len()).is_continue();
            Ok(continue_if(is_allowed && self.ahead.len() < READ_AHEAD))
        })?;
        self.has_ended = self.ahead.len() < READ_AHEAD;
        Ok(())
    }
}

/// Shows `visit` rising positions, until it breaks or the meter stops. Those that all ranges of the source have are
/// among them, and come with the value of their row in the first. The others only tell how far the search has come.
pub fn intersect<R: Rows>(
    rows: &R,
    source: &Source,
    meter: &Meter,
    mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<ControlFlow<()>, R::Error>,
) -> Result<(), R::Error> {
    let ((first, start), end) =
        (source.range.start.split_at(source.prefix), &source.range.end[source.prefix..]);
    let prefixes = [first].into_iter().chain(source.others.iter().map(|other| &other[..]));
    let mut legs =
        Vec::from_iter(prefixes.map(|prefix| Leg { prefix, ahead: VecDeque::new(), has_ended: false }));
    // So many of the legs stand at the position that is sought.
    let (mut sought, mut agreeing) = (ShortBytes::from(start), 0);
    for place in (0..legs.len()).cycle() {
        legs[place].advance(rows, &sought, end, meter)?;
        let Some((position, _)) = legs[place].ahead.front().filter(|_| meter.stopped().is_none()) else {
            break;
        };
        if *position != sought {
            if agreeing > 0 && visit(&sought, None)?.is_break() {
                break;
            }
            (sought, agreeing) = (position.clone(), 0);
        }
        agreeing += 1;
        if agreeing == legs.len() {
            if visit(&sought, legs[0].ahead.front().map(|(_, value)| &value[..]))?.is_break() {
                break;
            }
            sought.push(0);
            agreeing = 0;
        }
    }
    Ok(())
}
