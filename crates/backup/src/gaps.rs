//! Finding gaps in the increments themselves. A tally lists those that arise while its keeper looks on, but version 12 listed none.

use quorate_protocol::Shard;

use crate::backup::unless_damaged;
use crate::format::Piece;
use crate::increment::{self, Increment};
use crate::link::block_on;
use crate::{Backup, Result};

impl Backup {
    /// The gaps of one shard, in no order. It reads all of its indexes that are sound.
    pub fn gaps_in(&self, shard: Shard) -> Result<Vec<(u64, u64)>> {
        let sizes = self.bucket.list(&increment::folder(shard))?;
        let (mut gaps, mut before, mut broken) = (Vec::new(), None::<Increment>, None);
        for increment in Increment::read_all(self, shard, sizes.keys().copied(), &sizes) {
            let Some(increment) = unless_damaged(increment)? else { continue };
            let chapter = &increment.index.chapter;
            if let Some(before) = &before {
                if increment.is_break() {
                    broken.get_or_insert(increment.complete_before_break(before));
                }
                if chapter.gap_end > before.index.chapter.gap_end {
                    let begin = unless_damaged(self.first_gap_in(&increment))?.flatten();
                    gaps.extend(begin.map(|begin| (begin, chapter.gap_end.max(chapter.time))));
                }
            }
            if let Some(base) = chapter.bases.last().filter(|_| chapter.sweep.is_none_or(|it| !it.is_first)) {
                gaps.extend(broken.take().map(|begin| (begin, base.time)));
            }
            before = Some(increment);
        }
        Ok(gaps)
    }

    fn first_gap_in(&self, increment: &Increment) -> Result<Option<u64>> {
        let mut begins = Vec::new();
        for block in 0..increment.index.blocks.len() as u32 {
            let bytes = block_on(self.bucket.get_ranges(&increment.name, &[increment.range_of(block)]))?;
            for (_, piece) in increment.decode(self, block, &bytes[0])? {
                if let Piece::ImageEnd { gap_after: begin @ 1.., .. } = piece {
                    begins.push(begin);
                }
            }
        }
        Ok(begins.into_iter().min())
    }
}
