//! The rows of a lost group that an operator has given up.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_protocol::{Effort, Entry, Slot, TxnId};

use crate::head::Head;
use crate::write::{DedupTable, RecentChanges, Unfinished, Window, apply_observed};
use crate::{Catalog, Commit, Corrupt, MemoryRows, Mutation, Record, layout};

/// The state must fit in one page.
const MAX_BYTES: usize = 60 << 20;

/// It has none of the lost entities. It keeps what other groups rely on, as far as that can be read: the transactions that it has committed
/// for them, the letters that it owes them, and which of their letters it has had.
pub struct GivenUp {
    version: u64,
    running_time: u64,
    unfinished: Unfinished,
    rows: BTreeMap<Vec<u8>, Bytes>,
    bytes: usize,
}

impl GivenUp {
    /// For a group that is given up at this stamp, and at this running time of the cluster.
    pub fn new(now: u64, running_time: u64) -> GivenUp {
        GivenUp {
            version: now,
            running_time,
            unfinished: Unfinished::default(),
            rows: BTreeMap::new(),
            bytes: 0,
        }
    }

    /// Has a hidden group begin with the entity that this mutation creates.
    pub fn begin_with(&mut self, mutation: Mutation) -> Result<(), Corrupt> {
        let commit = Commit::new(TxnId([1; 16]), 1, self.version, Default::default(), vec![mutation]);
        let entries = [Entry { txns: [commit.into_txn()].into(), ..Entry::default() }];
        let (empty, catalog, mut window) = (MemoryRows::default(), Catalog::default(), Window::default());
        let keep = &mut |row: &[u8], entity: Option<&Bytes>| {
            self.rows.extend(entity.map(|entity| (row.to_vec(), entity.clone())));
        };
        apply_observed(&empty, &catalog, Slot(1), &entries, Effort::Long, &mut window, keep).map(drop)
    }

    /// Takes note of one of the lost group's rows.
    pub fn offer(&mut self, key: &[u8], value: &[u8]) {
        match key {
            layout::HEAD => {
                // Both clocks can have fallen back.
                if let Ok(head) = Head::decode(value) {
                    self.version = self.version.max(head.version + 1);
                    self.running_time = self.running_time.max(head.dedup.end());
                }
                return;
            }
            _ if self.bytes > MAX_BYTES => return,
            [layout::MARK, ..] => {}
            [layout::OUTBOX, ..] => {
                self.unfinished.outbox = Some(self.unfinished.outbox.unwrap_or_default().with(value))
            }
            [layout::RECORD, ..] => match Record::decode(value) {
                Ok(Record { holder, commit: Some(_), .. }) => self.unfinished.records.push(holder.txn),
                _ => return,
            },
            _ => return,
        }
        self.bytes += key.len() + value.len() + 8;
        self.rows.insert(key.into(), Bytes::copy_from_slice(value));
    }

    /// The rows after that slot. Every transaction that has begun by now counts as forgotten, so that none applies twice.
    pub fn into_rows(self, written: Slot) -> BTreeMap<Vec<u8>, Bytes> {
        let GivenUp { version, running_time, unfinished, mut rows, .. } = self;
        let (dedup, unfinished) = (
            DedupTable::forgetting_before(running_time),
            (!unfinished.is_empty()).then(|| unfinished.into()),
        );
        let recent = RecentChanges::forgetting_up_to(written);
        let head =
            Head { version, missing_since: version, written, dedup, recent, unfinished, ..Head::unwritten() };
        rows.insert(layout::HEAD.into(), head.encode());
        rows
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::GroupId;

    use super::*;
    use crate::{Holder, Position};

    #[test]
    fn only_what_other_groups_rely_on_is_kept() {
        let (mut state, other) = (GivenUp::new(9, 9), GroupId([1; 16]));
        let [committed, undecided] = [1, 2].map(|id| TxnId([id; 16]));
        for (txn, commit) in [(committed, Some((5, crate::Fingerprint::of(&[])))), (undecided, None)] {
            let holder = Holder { txn, begun: 1, primary: GroupId::default(), tenant: Default::default() };
            state.offer(&layout::record_row(txn), &Record { holder, others: vec![other], commit }.encode());
        }
        let (mark, letter) = (layout::mark_row(other), layout::outbox_row(other, Position::default()));
        for key in [&mark, &letter, &layout::intent_row(0), &layout::kind_prefix("User").to_vec()] {
            state.offer(key, b"row");
        }
        let rows = MemoryRows(state.into_rows(Slot(3)));
        assert!(rows.0.keys().eq([&layout::record_row(committed)[..], layout::HEAD, &mark, &letter]));
        let unfinished = Head::load(&rows).unwrap().unwrap().unfinished.unwrap();
        assert_eq!((unfinished.records, unfinished.outbox.unwrap().letters), (vec![committed], 1));
    }
}
