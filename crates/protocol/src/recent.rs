//! The groups in which this host has lately voted or promised. A peer that has missed only a few of those is told of them without a scan.
//! That is so after a link's short break, and for all the peers of a region that has been dark.
//! Script: catch_up/a_short_gap_takes_no_scan

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use crate::rules::Rule;
use crate::{GroupId, Seq};

#[derive(Clone, Debug)]
pub(crate) struct Recent {
    /// All that has been touched in the batches after this one is here.
    complete_after: Seq,
    /// In the order of the batches.
    touches: VecDeque<(Seq, GroupId)>,
    most: usize,
}

impl Recent {
    /// `synced` is the last batch of the earlier processes.
    pub fn new(synced: Seq, most: usize) -> Recent {
        Recent { complete_after: synced, touches: VecDeque::new(), most }
    }

    pub fn note(&mut self, batch: Seq, group: GroupId) {
        if self.touches.len() >= self.most
            && let Some((forgotten, _)) = self.touches.pop_front()
        {
            self.complete_after = forgotten;
        }
        self.touches.push_back((batch, group));
    }

    /// Those of these groups that have been touched after that batch, in order, if all of them are remembered.
    /// Script: catch_up/a_long_gap_takes_a_scan
    pub fn since(&self, batch: Seq, among: RangeInclusive<GroupId>) -> Option<Vec<GroupId>> {
        (batch >= self.complete_after || Rule::RecentVotesAreComplete.is_off()).then_some(())?;
        let later = self.touches.range(self.touches.partition_point(|it| it.0 <= batch)..);
        let mut groups = Vec::from_iter(later.map(|it| it.1).filter(|group| among.contains(group)));
        groups.sort_unstable();
        groups.dedup();
        Some(groups)
    }
}
