//! Running a plan: straight from one scan where that has the order, and otherwise by selection.

use std::borrow::Cow;
use std::ops::ControlFlow;

use bytes::Bytes;

use super::Query;
use super::best::Best;
use super::matcher::Matcher;
use super::plan::{Over, Source};
use crate::index::{self, Held};
use crate::ordered::Edge;
use crate::rows::{go_on, try_scan};
use crate::stored::Stored;
use crate::{Corrupt, Index, Rows, layout};

/// A search that looks at this many rows, beyond four for each result, deserves an index.
const LONG_SCAN: usize = 128;

/// One result.
pub struct Hit<'a> {
    pub position: &'a [u8],
    /// The part of the position that a cursor holds.
    pub identity: &'a [u8],
    /// The entity's row.
    pub row: &'a [u8],
}

pub type Take<'a> = dyn FnMut(Hit) -> Result<ControlFlow<()>, Corrupt> + 'a;

#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    Kept,
    Any,
}

/// Runs queries over one group's rows.
pub struct Searcher<'a, R> {
    pub rows: &'a R,
    indexes: &'a [Held],
    examined: usize,
    /// An index that would have spared a long scan.
    pub wanted: Option<Index>,
}

/// An entity that a scan has come to.
struct Met<'a> {
    kind: &'a [u8],
    path: &'a [u8],
    row: &'a [u8],
    /// Where it was met, if the source is ordered.
    at: Option<&'a [u8]>,
    /// It is sure to be a result, and there.
    certain: bool,
}

impl<'a, R: Rows> Searcher<'a, R> {
    pub fn new(rows: &'a R, indexes: &'a [Held]) -> Self {
        Searcher { rows, indexes, examined: 0, wanted: None }
    }

    /// Shows each result to `take` until it breaks, which it is expected to do within `needs`.
    pub fn each(
        &mut self,
        query: &Query,
        order: Order,
        needs: usize,
        take: &mut Take,
    ) -> Result<(), R::Error> {
        let mut taken = 0;
        let take: &mut Take = &mut |hit| {
            taken += 1;
            take(hit)
        };
        self.examined = 0;
        let sources = query.plan(self.rows, self.indexes)?;
        match &sources[..] {
            // One result to a round makes the scan hop over all that are not distinct.
            _ if query.distinct > 0 && sources.iter().all(|source| source.ordered) => {
                self.select(query, sources, 1, take)?
            }
            [one] if query.distinct == 0 && !query.is_spread() && (one.ordered || order == Order::Any) => {
                self.stream(query, one, take)?;
            }
            _ => self.select(query, sources, needs, take)?,
        }
        if self.examined >= LONG_SCAN + 4 * taken && self.wanted.is_none() {
            self.wanted = query.ideal_indexes().find(|ideal| index::has_room_for(self.indexes, ideal));
        }
        Ok(())
    }

    /// For a query in which each entity has one position at most.
    fn stream(&mut self, query: &Query, source: &Source, take: &mut Take) -> Result<(), R::Error> {
        let mut matcher = None;
        self.scan(source, |met| {
            let mut found = |position: &[u8]| take(Hit { position, identity: position, row: met.row });
            if let Some(position) = met.at.filter(|_| met.certain) {
                return found(position);
            }
            let mut flow = Ok(ControlFlow::Continue(()));
            let matcher = matcher.get_or_insert_with(|| Matcher::new(query));
            matcher.positions(met.path, Stored::parse(met.row)?, &mut |position| {
                // An entity with an array is met several times, and counts at its own position only.
                if met.at.is_none_or(|at| at == position.bytes) {
                    flow = found(&position.bytes);
                }
                ControlFlow::Break(())
            })?;
            flow
        })
    }

    /// Finds the first results, hands them over, and starts again behind them if more are wanted.
    fn select(
        &mut self,
        query: &Query,
        mut sources: Vec<Source>,
        needs: usize,
        take: &mut Take,
    ) -> Result<(), R::Error> {
        let mut rest = Cow::Borrowed(query);
        loop {
            let best = self.best(&rest, &sources, needs)?;
            for (identity, candidate) in &best.results {
                let row = match &candidate.copy {
                    Some(copy) => &copy[..],
                    None => &entity(self.rows, &candidate.key)?,
                };
                if take(Hit { position: &candidate.position, identity, row })?.is_break() {
                    return Ok(());
                }
            }
            match best.results.last_key_value() {
                Some((last, _)) if best.is_full() => rest.to_mut().start = Edge::past(last),
                _ => return Ok(()),
            }
            sources = rest.plan(self.rows, self.indexes)?;
        }
    }

    fn best(&mut self, query: &Query, sources: &[Source], needs: usize) -> Result<Best, R::Error> {
        let mut best = Best::new(needs);
        let mut matcher = Matcher::new(query);
        for source in sources {
            self.scan(source, |met| {
                if met.at.is_some_and(|at| best.excludes(at)) {
                    return Ok(ControlFlow::Break(()));
                }
                matcher.positions(met.path, Stored::parse(met.row)?, &mut |position| {
                    go_on(!best.excludes(&position.bytes))?;
                    best.offer(position, [met.kind, met.path], met.row);
                    ControlFlow::Continue(())
                })?;
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(best)
    }

    fn scan(
        &mut self,
        source: &Source,
        mut meet: impl FnMut(Met) -> Result<ControlFlow<()>, Corrupt>,
    ) -> Result<(), R::Error> {
        const DAMAGED: Corrupt = Corrupt("an index row");
        let reverse = matches!(source.over, Over::Entities { reverse: true });
        try_scan(self.rows, &source.range, reverse, |key, value| {
            self.examined += 1;
            let suffix = key.get(source.prefix..).ok_or(DAMAGED)?;
            match &source.over {
                Over::Entities { .. } => {
                    let (kind, path) = layout::split_entity_row(key)?;
                    let at = inverted_if(reverse, suffix);
                    Ok(meet(Met {
                        kind,
                        path,
                        row: value,
                        at: source.ordered.then_some(&at),
                        certain: source.exact,
                    })?)
                }
                Over::Index { kind, key_descending } => {
                    let index::Row { only, path_length, covered } = index::Row::parse(value)?;
                    let path = &suffix[suffix.len().checked_sub(path_length).ok_or(DAMAGED)?..];
                    let path = &inverted_if(*key_descending, path);
                    let row = match covered {
                        Some(copy) => copy,
                        None => &entity(self.rows, &[kind, &path[..]].concat())?,
                    };
                    Ok(meet(Met { kind, path, row, at: Some(suffix), certain: source.exact && only })?)
                }
            }
        })
    }
}

fn entity<R: Rows>(rows: &R, key: &[u8]) -> Result<Bytes, R::Error> {
    Ok(rows.get(key)?.ok_or(Corrupt("an index, which lists a missing entity,"))?)
}

fn inverted_if(inverted: bool, bytes: &[u8]) -> Cow<'_, [u8]> {
    if inverted { bytes.iter().map(|byte| !byte).collect() } else { Cow::Borrowed(bytes) }
}
