//! Reading a range of a declared index, whose keys the store has in one order for each shard.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use quorate_entity::GlobalKey;
use quorate_protocol::Shard;
use quorate_storage::{Error, Store};

use super::indexes::Entry;
use super::search::Ending;

/// So many of a shard's keys are read at first. Each further read takes twice as many, up to the second number.
const KEYS_AT_ONCE: [usize; 2] = [4, 512];

/// The entries of some shards in one order.
pub struct Merged<'a> {
    store: &'a Store,
    /// What the keys have before an entry.
    prefix: &'a [u8],
    end: Vec<u8>,
    shards: Vec<OfShard>,
    /// For each shard that may have more, its next key if that has been read, and otherwise a key that is no higher.
    next: BinaryHeap<Reverse<(Vec<u8>, bool, usize)>>,
}

struct OfShard {
    shard: Shard,
    /// The keys that have been read, and that follow its next.
    read: VecDeque<Vec<u8>>,
    /// How many to read once those have run out, unless it has no more.
    at_once: Option<usize>,
}

impl<'a> Merged<'a> {
    /// Nothing is read yet.
    pub fn new(
        store: &'a Store,
        shards: impl Iterator<Item = Shard>,
        prefix: &'a [u8],
        entries: &Range<Vec<u8>>,
    ) -> Merged<'a> {
        let shards = Vec::from_iter(shards.map(|shard| OfShard {
            shard,
            read: VecDeque::new(),
            at_once: Some(KEYS_AT_ONCE[0]),
        }));
        let next = (0..shards.len())
            .map(|place| Reverse(([prefix, &entries.start].concat(), false, place)))
            .collect();
        Merged { store, prefix, end: [prefix, &entries.end].concat(), shards, next }
    }

    /// Takes the first entry from `start` on. A group comes once for each of its entities that has those columns.
    pub fn take_from(&mut self, start: &[u8]) -> Result<Option<Entry>, Ending> {
        let start = [self.prefix, start].concat();
        while let Some(Reverse((key, is_read, place))) = self.next.pop() {
            let own = &mut self.shards[place];
            if let Some(at_once) = own.at_once.filter(|_| !is_read) {
                let range = key.as_slice().max(&start).to_vec()..self.end.clone();
                own.read = self.store.global_keys(own.shard, range, at_once).map_err(Ending::Failed)?.into();
                own.at_once = (own.read.len() == at_once).then_some(KEYS_AT_ONCE[1].min(2 * at_once));
            }
            let unread = || own.at_once.map(|_| ([&key[..], &[0]].concat(), false, place));
            self.next
                .extend(own.read.pop_front().map(|next| (next, true, place)).or_else(unread).map(Reverse));
            if is_read && key >= start {
                let (columns, group) =
                    GlobalKey(&key).split().map_err(|it| Ending::Failed(Error::from(it)))?;
                return Ok(Some(Entry::new(columns, group)));
            }
        }
        Ok(None)
    }
}
