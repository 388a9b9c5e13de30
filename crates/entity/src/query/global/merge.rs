//! Making the answer to a global query of its parts.

use super::collect::{Found, Part};
use super::{Asked, Cutoff, GlobalQuery};
use crate::ordered::Edge;
use crate::query::merged::Merged;
use crate::query::{Figures, Search, Searcher, Sequel};
use crate::{Corrupt, Meter, Reply};

/// Why parts give no answer.
#[derive(Debug, PartialEq, Eq)]
pub enum Unmerged {
    /// The answer needs more results at once than the parts had room for.
    TooLarge,
    /// A part has changed in memory.
    Damaged,
}

impl From<Corrupt> for Unmerged {
    fn from(_: Corrupt) -> Unmerged {
        Unmerged::Damaged
    }
}

impl GlobalQuery {
    /// The encoded response, from parts that together have every group once. If the batch is unfinished, its cursor
    /// holds `note`. The reply is of [another state](Reply::is_other_state) only if the query is [rereading](Self::rereading).
    pub fn answer(&self, parts: &[Part], note: &[u8]) -> Result<(Reply, Cutoff), Unmerged> {
        let mut figures = Figures::default();
        parts.iter().for_each(|part| figures.add(&part.figures, true));
        let is_aggregation = matches!(self.asked, Asked::Aggregation(_));
        let (reply, stopped) = self.merge(parts, note)?;
        // A query without a limit goes on to read the rest, so it had better hear at once of a change there.
        let cutoff = Cutoff(stopped.filter(|_| self.listing().limit.is_some()));
        Ok((figures.explain(self.listing().explain, is_aggregation, reply), cutoff))
    }

    /// Whether a part has lacked room, in a query whose client may lose its end cursor, and so be refused any further batch.
    pub fn needs_more_room(&self, parts: &[Part]) -> bool {
        let Asked::Listing(listing) = &self.asked else { return false };
        listing.may_lose_its_rest
            && listing.query.end != Edge::LAST
            && parts.iter().any(|part| part.is_cut && part.results.len() < listing.needs())
    }

    /// Also returns the edge at which it has stopped early, if it has.
    fn merge(&self, parts: &[Part], note: &[u8]) -> Result<(Reply, Option<Edge>), Unmerged> {
        let meter = Meter::allowing(u64::MAX);
        if let Some(metadata) = self.metadata() {
            if parts.iter().any(|part| part.is_cut) {
                return Err(Unmerged::TooLarge);
            }
            let rows = metadata.rows(&self.namespace, parts.iter().map(|part| &part.names));
            return Ok(self.run(&mut Searcher::new(&rows, &[], &meter), note, &Sequel::InOneState)?);
        }
        if let Asked::Aggregation(aggregation) = &self.asked
            && aggregation.is_additive()
        {
            let body = aggregation.add_up(parts.iter().map(|part| &part.totals[..]));
            return Ok((Reply { body, ..Reply::default() }, None));
        }
        let lasts = parts.iter().filter(|part| part.is_cut).filter_map(|part| part.results.last());
        let all = || parts.iter().flat_map(|part| &part.results);
        let mut merged =
            Merged::new(all().map(Found::hit).collect(), lasts.map(|last| last.hit().identity).min(), &meter);
        let answer =
            self.run(&mut merged, note, if self.rereads { &Sequel::InOneState } else { &Sequel::Unchecked })?;
        match &self.asked {
            _ if !all().all(Found::is_sound) => Err(Unmerged::Damaged),
            Asked::Aggregation(_) if merged.is_short => Err(Unmerged::TooLarge),
            _ if merged.is_short => Ok((Reply { is_other_state: true, ..Reply::default() }, None)),
            _ => Ok(answer),
        }
    }

    pub(super) fn run<'a>(
        &self,
        search: &mut impl Search<'a, Error = Corrupt>,
        note: &[u8],
        sequel: &Sequel,
    ) -> Result<(Reply, Option<Edge>), Corrupt> {
        match &self.asked {
            Asked::Aggregation(aggregation) => {
                aggregation.run(search).map(|(body, stopped)| (Reply { body, ..Reply::default() }, stopped))
            }
            Asked::Listing(listing) => {
                let mut listing = listing.clone();
                listing.trailer = [note, &(note.len() as u32).to_le_bytes()].concat();
                // A further batch of metadata reads every group again, and is aborted by any new name behind its cursor.
                listing.may_lose_its_rest |= self.metadata().is_some();
                // Many groups have no common version, so no state is known to be that of the earlier batches.
                listing.continuation.iter_mut().for_each(|rest| rest.version = u64::MAX);
                listing.answer(search, 0, sequel)
            }
        }
    }
}
