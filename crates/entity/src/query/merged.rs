//! A search over results that are known already.

use super::search::{Hit, Take};
use super::{Detail, Order, Query, Search};
use crate::ordered::Edge;
use crate::{Corrupt, Meter};

/// The results of several sources, in order, as far as none of the sources has left any out.
pub(super) struct Merged<'a> {
    results: Vec<Hit<'a>>,
    /// Where that ends, unless they are all that there are.
    cut: Option<Edge>,
    /// Somebody has wanted a result beyond the cut.
    pub is_short: bool,
    meter: &'a Meter<'a>,
}

impl<'a> Merged<'a> {
    /// Beyond the identity `last`, some results may be missing.
    pub fn new(mut results: Vec<Hit<'a>>, last: Option<&[u8]>, meter: &'a Meter<'a>) -> Merged<'a> {
        results.retain(|it| last.is_none_or(|last| it.identity <= last));
        results.sort_by_key(|it| it.position);
        results.dedup_by_key(|it| it.identity);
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
        for &hit in &self.results {
            if (&start[..]..&end[..]).contains(&hit.position) && take(hit)?.is_break() {
                return Ok(None);
            }
        }
        Ok(self.cut.clone().filter(|cut| cut.under(&[]) < end))
    }
}
