//! What a transaction saw, and whether it would still see the same.
//!
//! A transaction that would see the same at its place in the log may as well have run there, which
//! is all that serializability asks. So no history of writes is kept.

use std::collections::BTreeMap;

use prost::Message;
use quorate_protocol::Slot;
use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::query::{Order, Query, Searcher};
use crate::rows::go_on;
use crate::stored::Stored;
use crate::{Corrupt, Invalid, Rows, describe, pb};

/// It crosses the WAN with the commit, and every replica may have to check it.
const MOST_BYTES: usize = 4 << 20;

/// Stands for the version of a missing entity.
const MISSING: u64 = 0;
/// Stands for the version of an entity that was seen at two. No entity has it.
const CHANGED: u64 = 1;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observed {
    /// The earliest snapshot that was read.
    since: Option<Slot>,
    /// Versions, by row.
    entities: BTreeMap<Vec<u8>, u64>,
    queries: Vec<(Query, Tally)>,
    /// The sizes of all that was merged into it, so that a long transaction is not measured again and again.
    #[serde(skip)]
    merged: Option<usize>,
}

/// Enough to tell that a query has the same results: whatever is written later is newer than all of
/// them, so if no result is newer, each was one before; and if there are as many, none has left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Tally {
    count: u64,
    newest: u64,
}

impl Tally {
    /// Stops as soon as it is beyond `most`.
    fn take<R: Rows>(searcher: &mut Searcher<R>, query: &Query, most: Tally) -> Result<Tally, R::Error> {
        let mut tally = Tally::default();
        let needs = usize::try_from(most.count).unwrap_or(usize::MAX).saturating_add(1);
        searcher.each(query, Order::Any, needs, &mut |hit| {
            tally.count += 1;
            tally.newest = tally.newest.max(Stored::parse(hit.row)?.version);
            Ok(go_on(tally.count <= most.count && tally.newest <= most.newest))
        })?;
        Ok(tally)
    }
}

impl Observed {
    pub(crate) fn at(applied: Slot) -> Observed {
        Observed { since: Some(applied), ..Observed::default() }
    }

    pub(crate) fn saw_entity(&mut self, row: &[u8], entity: Option<Stored>) {
        self.entities.insert(row.to_vec(), entity.map_or(MISSING, |entity| entity.version));
    }

    pub(crate) fn saw_query<R: Rows>(
        &mut self,
        searcher: &mut Searcher<R>,
        query: Query,
    ) -> Result<(), R::Error> {
        let tally = Tally::take(searcher, &query, Tally { count: u64::MAX, newest: u64::MAX })?;
        self.queries.push((query, tally));
        Ok(())
    }

    /// Adds a later read of the same transaction. Fails if it has read too much.
    pub fn merge(&mut self, later: Observed) -> Result<(), Invalid> {
        let size = self.size() + later.size();
        require!(
            size <= MOST_BYTES,
            "the transaction has read too many keys and ranges to be checked: split it, or make it read-only"
        );
        self.merged = Some(size);
        self.since = self.since.into_iter().chain(later.since).min();
        for (row, version) in later.entities {
            let seen = self.entities.entry(row).or_insert(version);
            if *seen != version {
                *seen = CHANGED;
            }
        }
        self.queries.extend(later.queries);
        Ok(())
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        self.merged.or_else(|| postcard::experimental::serialized_size(self).ok()).unwrap_or(MOST_BYTES)
    }

    /// Says what has changed, if anything has. The group's last change was in slot `written`.
    pub(crate) fn overlap<R: Rows>(
        &self,
        searcher: &mut Searcher<R>,
        written: Slot,
    ) -> Result<Option<String>, R::Error> {
        if self.since.is_none_or(|since| written <= since) {
            return Ok(None);
        }
        for (row, &version) in &self.entities {
            let now = searcher.rows.get(row)?;
            match now.as_deref().map(Stored::parse).transpose()? {
                Some(now) if now.version != version => {
                    let key = describe(&pb::Key::decode(now.key()?).map_err(|_| Corrupt("a key"))?);
                    return Ok(Some(format!("another transaction changed {key} after this one read it")));
                }
                None if version != MISSING => {
                    return Ok(Some("another transaction deleted an entity after this one read it".into()));
                }
                _ => {}
            }
        }
        for (query, tally) in &self.queries {
            if Tally::take(searcher, query, *tally)? != *tally {
                return Ok(Some(
                    "another transaction changed the results of a query after this one ran it".into(),
                ));
            }
        }
        Ok(None)
    }
}
