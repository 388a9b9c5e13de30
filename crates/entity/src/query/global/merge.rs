//! Making the answer to a global query of its parts.

use super::collect::{Found, Part};
use super::{Asked, GlobalQuery};
use crate::ordered::Edge;
use crate::query::search::Take;
use crate::query::{Detail, Figures, Order, Query, Search, Searcher, Sequel};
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

/// The results of all parts, in order, as far as none of the parts has left any out.
struct Merged<'a> {
    results: Vec<&'a Found>,
    /// Where that ends, unless they are all that there are.
    cut: Option<Edge>,
    /// Somebody has wanted a result beyond the cut.
    is_short: bool,
    meter: &'a Meter<'a>,
}

impl<'a> Merged<'a> {
    fn new(parts: &'a [Part], meter: &'a Meter<'a>) -> Merged<'a> {
        let lasts = parts.iter().filter(|part| part.is_cut).filter_map(|part| part.results.last());
        let last = lasts.map(|last| last.hit().identity).min();
        let all = parts.iter().flat_map(|part| &part.results);
        let mut results = Vec::from_iter(all.filter(|it| last.is_none_or(|last| it.hit().identity <= last)));
        results.sort_by(|a, b| a.hit().position.cmp(b.hit().position));
        results.dedup_by(|later, earlier| later.hit().identity == earlier.hit().identity);
        Merged { results, cut: last.map(Edge::past), is_short: false, meter }
    }
}

impl<'a> Search<'a> for Merged<'a> {
    type Error = Corrupt;

    fn meter(&self) -> &'a Meter<'a> {
        self.meter
    }

    fn each(
        &mut self,
        query: &Query,
        _: Order,
        detail: Detail,
        needs: usize,
        take: &mut Take,
    ) -> Result<(), Corrupt> {
        self.is_short |= self.batch(query, detail, needs, take)?.is_some();
        Ok(())
    }

    fn batch(
        &mut self,
        query: &Query,
        _: Detail,
        _: usize,
        take: &mut Take,
    ) -> Result<Option<Edge>, Corrupt> {
        let (start, end) = (query.start.under(&[]), query.end.under(&[]));
        for hit in self.results.iter().map(|found| found.hit()) {
            if (&start[..]..&end[..]).contains(&hit.position) && take(hit)?.is_break() {
                return Ok(None);
            }
        }
        Ok(self.cut.clone().filter(|cut| cut.under(&[]) < end))
    }
}

impl GlobalQuery {
    /// The encoded response, from parts that together have every group once. If the batch is unfinished, its cursor
    /// holds `note`. The reply is of [another state](Reply::is_other_state) only if the query is [rereading](Self::rereading).
    pub fn answer(&self, parts: &[Part], note: &[u8]) -> Result<Reply, Unmerged> {
        let mut figures = Figures::default();
        parts.iter().for_each(|part| figures.add(&part.figures, true));
        let is_aggregation = matches!(self.asked, Asked::Aggregation(_));
        Ok(figures.explain(self.listing().explain, is_aggregation, self.merge(parts, note)?))
    }

    fn merge(&self, parts: &[Part], note: &[u8]) -> Result<Reply, Unmerged> {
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
            return Ok(Reply { body, ..Reply::default() });
        }
        let mut merged = Merged::new(parts, &meter);
        let reply =
            self.run(&mut merged, note, if self.rereads { &Sequel::InOneState } else { &Sequel::Unchecked })?;
        match &self.asked {
            _ if !merged.results.iter().all(|found| found.is_sound()) => Err(Unmerged::Damaged),
            Asked::Aggregation(_) if merged.is_short => Err(Unmerged::TooLarge),
            _ if merged.is_short => Ok(Reply { is_other_state: true, ..Reply::default() }),
            _ => Ok(reply),
        }
    }

    fn run<'a>(
        &self,
        search: &mut impl Search<'a, Error = Corrupt>,
        note: &[u8],
        sequel: &Sequel,
    ) -> Result<Reply, Corrupt> {
        match &self.asked {
            Asked::Aggregation(aggregation) => {
                Ok(Reply { body: aggregation.run(search)?.0, ..Reply::default() })
            }
            Asked::Listing(listing) => {
                let mut listing = listing.clone();
                listing.trailer = [note, &(note.len() as u32).to_le_bytes()].concat();
                // Many groups have no common version, so no state is known to be that of the earlier batches.
                listing.continuation.iter_mut().for_each(|rest| rest.version = u64::MAX);
                Ok(listing.answer(search, 0, sequel)?.0)
            }
        }
    }
}
