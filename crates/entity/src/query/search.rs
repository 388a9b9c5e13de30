//! Running a plan. If one scan finds the results in order, they are handed over as they come. Otherwise the
//! first ones are selected in memory.

use std::borrow::Cow;
use std::ops::ControlFlow;

use bytes::Bytes;

use super::Query;
use super::matcher::Matcher;
use super::plan::{ScanTarget, Source};
use super::top_results::TopResults;
use crate::index::{self, GroupIndex};
use crate::meter::{Meter, cost};
use crate::ordered::{self, Edge};
use crate::rows::{continue_if, try_scan_metered};
use crate::short_bytes::ShortBytes;
use crate::stored::Stored;
use crate::{Corrupt, IndexRequest, Rows, layout};

/// A search asks for an index if it looks at this many rows, beyond four for each result.
const LONG_SCAN: usize = 128;

/// One result.
pub struct Hit<'a> {
    /// Where the result lies in the query's order.
    pub position: &'a [u8],
    /// The part of the position that a cursor holds.
    pub identity: &'a [u8],
    /// The entity's row.
    pub row: &'a [u8],
}

/// A function that is shown each result, and breaks when it wants no more.
pub type Take<'a> = dyn FnMut(Hit) -> Result<ControlFlow<()>, Corrupt> + 'a;

/// Whether the caller of a search needs the results in the query's order.
#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    /// The results come in the query's order.
    Kept,
    /// The results come in whichever order is cheapest.
    Any,
}

/// Whether a search may end early, for its caller to go on with another.
#[derive(Clone, Copy, PartialEq)]
enum Pause {
    Never,
    WhenLong,
}

/// Runs queries over one group's rows. If its meter stops, a search ends early and has missed results.
pub struct Searcher<'a, R> {
    /// The group's rows.
    pub rows: &'a R,
    /// Counts the work of its searches, and of what is done with their results.
    pub meter: &'a Meter<'a>,
    indexes: &'a [GroupIndex],
    examined: usize,
    /// What would have spared a long scan, if there was one.
    pub wish: Option<IndexRequest>,
}

/// An entity that a scan has come to.
struct Scanned<'a> {
    kind: &'a [u8],
    path: &'a [u8],
    row: &'a [u8],
    /// The position at which the scan found it, if the source is ordered.
    at: Option<&'a [u8]>,
    /// The entity is sure to be a result at that position, so the matcher need not look at it.
    certain: bool,
}

impl<'a, R: Rows> Searcher<'a, R> {
    /// A searcher for a group that has these indexes.
    pub fn new(rows: &'a R, indexes: &'a [GroupIndex], meter: &'a Meter<'a>) -> Self {
        Searcher { rows, meter, indexes, examined: 0, wish: None }
    }

    /// Shows each result to `take` until it breaks, which it is expected to do within `needs`.
    pub fn each(
        &mut self,
        query: &Query,
        order: Order,
        needs: usize,
        take: &mut Take,
    ) -> Result<(), R::Error> {
        self.search(query, order, needs, Pause::Never, take).map(drop)
    }

    /// Like [`Searcher::each`] in the query's order, but pauses after a batch's worth of work, if its plan
    /// allows that. It then returns an edge beyond the query's start. It has shown all results before that edge.
    pub fn batch(&mut self, query: &Query, needs: usize, take: &mut Take) -> Result<Option<Edge>, R::Error> {
        self.search(query, Order::Kept, needs, Pause::WhenLong, take)
    }

    fn search(
        &mut self,
        query: &Query,
        order: Order,
        needs: usize,
        pause: Pause,
        take: &mut Take,
    ) -> Result<Option<Edge>, R::Error> {
        let (mut taken, meter) = (0, self.meter);
        let take: &mut Take = &mut |hit| {
            taken += 1;
            if meter.spend(cost::RESULT + hit.position.len()).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            take(hit)
        };
        self.examined = 0;
        let sources = query.plan(self.rows, self.indexes, meter)?;
        let paused = match &sources[..] {
            [] => None,
            // Selecting one result at a time makes the scan jump over those that are not distinct.
            _ if query.distinct > 0 && sources.iter().all(|source| source.ordered) => {
                self.select(query, sources, 1, pause, take)?
            }
            [one] if query.distinct == 0 && !query.is_spread() && (one.ordered || order == Order::Any) => {
                self.stream(query, one, pause, take)?
            }
            _ => self.select(query, sources, needs, pause, take)?,
        };
        if self.examined >= LONG_SCAN + 4 * taken && self.wish.is_none() {
            self.wish = query.ideal_indexes().find_map(|ideal| index::wish_for(self.indexes, ideal));
        }
        Ok(paused)
    }

    /// Hands the results over straight from one scan. Each entity must have one position at most.
    fn stream(
        &mut self,
        query: &Query,
        source: &Source,
        pause: Pause,
        take: &mut Take,
    ) -> Result<Option<Edge>, R::Error> {
        let (mut matcher, mut paused, meter) = (None, None, self.meter);
        self.scan(source, |scanned| {
            let mut found = |position: &[u8]| take(Hit { position, identity: position, row: scanned.row });
            let mut flow = Ok(ControlFlow::Continue(()));
            if let Some(position) = scanned.at.filter(|_| scanned.certain) {
                flow = found(position);
            } else {
                let matcher = matcher.get_or_insert_with(|| Matcher::new(query));
                matcher.positions(scanned.path, Stored::parse(scanned.row)?, meter, &mut |position| {
                    // An entity with an array is met several times, and counts at its own position only.
                    if scanned.at.is_none_or(|at| *at == *position.bytes) {
                        flow = found(&position.bytes);
                    }
                    ControlFlow::Break(())
                })?;
            }
            if flow?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
            if pause == Pause::WhenLong && meter.wants_pause() {
                let window = query.start.under(&[])..query.end.under(&[]);
                paused = scanned.at.filter(|at| window.contains(&ShortBytes::from(*at))).map(Edge::past);
            }
            Ok(continue_if(paused.is_none()))
        })?;
        Ok(paused)
    }

    /// Finds the first results, hands them over, and starts again behind them if more are wanted.
    fn select(
        &mut self,
        query: &Query,
        mut sources: Vec<Source>,
        needs: usize,
        pause: Pause,
        take: &mut Take,
    ) -> Result<Option<Edge>, R::Error> {
        let mut rest = Cow::Borrowed(query);
        loop {
            let best = self.best(&rest, &sources, needs)?;
            if self.meter.stopped().is_some() {
                return Ok(None);
            }
            // The next batch has to repeat the selection, so its work is no reason to pause.
            let selected = self.meter.spent();
            for (identity, candidate) in &best.results {
                let row = match &candidate.copy {
                    Some(copy) => &copy[..],
                    None => &self.entity(&candidate.key)?,
                };
                if take(Hit { position: &candidate.position, identity, row })?.is_break() {
                    return Ok(None);
                }
                if pause == Pause::WhenLong && self.meter.spent() - selected >= Meter::BATCH_WORK {
                    return Ok(Some(Edge::past(identity)));
                }
            }
            let Some((last, _)) = best.results.last_key_value().filter(|_| best.is_full()) else {
                return Ok(None);
            };
            if pause == Pause::WhenLong && self.meter.wants_pause() {
                return Ok(Some(Edge::past(last)));
            }
            rest.to_mut().start = Edge::past(last);
            sources = rest.plan(self.rows, self.indexes, self.meter)?;
        }
    }

    /// Scans all sources, and returns the first `needs` results.
    fn best(&mut self, query: &Query, sources: &[Source], needs: usize) -> Result<TopResults, R::Error> {
        let mut best = TopResults::new(needs);
        let (mut matcher, meter) = (Matcher::new(query), self.meter);
        for source in sources {
            self.scan(source, |scanned| {
                if scanned.at.is_some_and(|at| best.excludes(at)) {
                    return Ok(ControlFlow::Break(()));
                }
                matcher.positions(scanned.path, Stored::parse(scanned.row)?, meter, &mut |position| {
                    continue_if(!best.excludes(&position.bytes))?;
                    meter.spend(best.offer(position, [scanned.kind, scanned.path], scanned.row))
                })?;
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(best)
    }

    fn scan(
        &mut self,
        source: &Source,
        mut visit: impl FnMut(Scanned) -> Result<ControlFlow<()>, Corrupt>,
    ) -> Result<(), R::Error> {
        const DAMAGED: Corrupt = Corrupt("an index row");
        if self.meter.spend(cost::SEEK).is_break() {
            return Ok(());
        }
        let reverse = matches!(source.target, ScanTarget::Entities { reverse: true });
        try_scan_metered(self.rows, &source.range, reverse, self.meter, |key, value| {
            if self.meter.spend(cost::ROW + key.len() + value.len()).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            self.examined += 1;
            let suffix = key.get(source.prefix..).ok_or(DAMAGED)?;
            match &source.target {
                ScanTarget::Entities { .. } => {
                    let (kind, path) = layout::split_entity_row(key)?;
                    let inverted = reverse.then(|| ordered::inverted(suffix));
                    Ok(visit(Scanned {
                        kind,
                        path,
                        row: value,
                        at: source.ordered.then_some(inverted.as_deref().unwrap_or(suffix)),
                        certain: source.exact,
                    })?)
                }
                ScanTarget::Index { kind, key_descending } => {
                    let index::Row { only, path_length, covered } = index::Row::parse(value)?;
                    let path = &suffix[suffix.len().checked_sub(path_length).ok_or(DAMAGED)?..];
                    let inverted = key_descending.then(|| ordered::inverted(path));
                    let path = inverted.as_deref().unwrap_or(path);
                    let row = match covered {
                        Some(copy) => copy,
                        None => &self.entity(&ShortBytes::join(&[kind, path]))?,
                    };
                    Ok(visit(Scanned { kind, path, row, at: Some(suffix), certain: source.exact && only })?)
                }
            }
        })
    }

    fn entity(&self, key: &[u8]) -> Result<Bytes, R::Error> {
        let row = self.rows.get(key)?.ok_or(Corrupt("an index, which lists a missing entity,"))?;
        self.meter.note(cost::GET + key.len() + row.len());
        Ok(row)
    }
}
