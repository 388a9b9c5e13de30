//! Running a plan. If one scan finds the results in order, they are handed over as they come. Otherwise the
//! first ones are selected in memory.

use std::borrow::Cow;
use std::ops::ControlFlow;

use bytes::Bytes;

use super::intersection::intersect;
use super::matcher::Matcher;
use super::plan::{ScanTarget, Source};
use super::top_results::TopResults;
use super::{Explain, Figures, Query};
use crate::index::{self, GroupIndex, excerpt};
use crate::meter::{Meter, cost};
use crate::ordered::{self, Edge};
use crate::rows::{continue_if, try_scan_metered};
use crate::short_bytes::ShortBytes;
use crate::stored::Stored;
use crate::{Corrupt, IndexRequest, Rows, layout};

/// A search asks for an index if it looks at this many rows, beyond four for each result.
const LONG_SCAN: usize = 128;
/// It also does if it needs no whole entities, and yet reads this much of those that have more than [`LIGHT_BYTES`].
const HEAVY_SCAN_BYTES: usize = 4 << 20;
const LIGHT_BYTES: usize = 2048;

/// One result.
#[derive(Clone, Copy)]
pub struct Hit<'a> {
    /// Where the result lies in the query's order.
    pub position: &'a [u8],
    /// The part of the position that a cursor holds.
    pub identity: &'a [u8],
    /// The key of the entity's row, in two parts.
    pub key: [&'a [u8]; 2],
    /// The entity's row, or as much of it as the search's [`Detail`] asks for.
    pub row: &'a [u8],
}

/// How much of each result the caller of a search looks at.
#[derive(Clone, Copy, PartialEq)]
pub enum Detail<'a> {
    /// The whole entity.
    Entities,
    /// Its key, its times, and its indexed values of these properties.
    Values(&'a [&'a str]),
    /// The same for one property. With [`Order::Any`], the results that have no value of it may be left out.
    ValuesOfOnly(&'a str),
    /// Nothing of [`Hit::row`].
    Places,
}

impl<'a> Detail<'a> {
    /// Whether the results that have no value of this property may be left out.
    pub(super) fn ignores_those_without(self, name: &str) -> bool {
        self == Detail::ValuesOfOnly(name)
    }

    pub fn names(&self) -> &[&'a str] {
        match self {
            Detail::Values(names) => names,
            Detail::ValuesOfOnly(name) => std::slice::from_ref(name),
            Detail::Entities | Detail::Places => &[],
        }
    }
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

/// What the caller of a search asks for.
#[derive(Clone, Copy)]
struct Terms<'a> {
    order: Order,
    detail: Detail<'a>,
    pause: Pause,
}

/// Runs queries over one group's rows. If its meter stops, a search ends early and has missed results.
pub struct Searcher<'a, R> {
    /// The group's rows.
    pub rows: &'a R,
    /// Counts the work of its searches, and of what is done with their results.
    pub meter: &'a Meter<'a>,
    indexes: &'a [GroupIndex],
    examined: usize,
    heavy_bytes: usize,
    /// What would have spared a long scan, if there was one.
    pub wish: Option<IndexRequest>,
    /// With [`Explain::Plan`], its searches find nothing.
    pub explain: Option<Explain>,
    /// It has the indexes only if the searches are explained.
    pub figures: Figures,
}

/// An entity that a scan has come to.
struct Scanned<'a> {
    kind: &'a [u8],
    path: &'a [u8],
    row: &'a [u8],
    /// The entity is sure to be a result where the scan has found it, so the matcher need not look at it.
    certain: bool,
}

/// Where the results of a query come from.
pub trait Search<'a> {
    /// The error of a search that fails.
    type Error: From<Corrupt>;

    /// Counts the work of its searches, and of what is done with their results.
    fn meter(&self) -> &'a Meter<'a>;

    /// Shows each result to `take` until it breaks, which it is expected to do within `needs`.
    fn each(
        &mut self,
        query: &Query,
        order: Order,
        detail: Detail,
        needs: usize,
        take: &mut Take,
    ) -> Result<(), Self::Error>;

    /// Like [`Search::each`] in the query's order, but pauses after a batch's worth of work, if its plan
    /// allows that. It then returns an edge beyond the query's start. It has shown all results before that edge.
    fn batch(
        &mut self,
        query: &Query,
        detail: Detail,
        needs: usize,
        take: &mut Take,
    ) -> Result<Option<Edge>, Self::Error>;
}

impl<'a, R: Rows> Search<'a> for Searcher<'a, R> {
    type Error = R::Error;

    fn meter(&self) -> &'a Meter<'a> {
        self.meter
    }

    fn each(
        &mut self,
        query: &Query,
        order: Order,
        detail: Detail,
        needs: usize,
        take: &mut Take,
    ) -> Result<(), R::Error> {
        self.search(query, Terms { order, detail, pause: Pause::Never }, needs, take).map(drop)
    }

    fn batch(
        &mut self,
        query: &Query,
        detail: Detail,
        needs: usize,
        take: &mut Take,
    ) -> Result<Option<Edge>, R::Error> {
        self.search(query, Terms { order: Order::Kept, detail, pause: Pause::WhenLong }, needs, take)
    }
}

impl<'a, R: Rows> Searcher<'a, R> {
    /// A searcher for a group that has these indexes.
    pub fn new(rows: &'a R, indexes: &'a [GroupIndex], meter: &'a Meter<'a>) -> Self {
        Searcher {
            rows,
            meter,
            indexes,
            examined: 0,
            heavy_bytes: 0,
            wish: None,
            explain: None,
            figures: Figures::default(),
        }
    }

    fn search(
        &mut self,
        query: &Query,
        terms: Terms,
        needs: usize,
        take: &mut Take,
    ) -> Result<Option<Edge>, R::Error> {
        let (mut taken, mut flow, meter) = (0, ControlFlow::Continue(()), self.meter);
        let take: &mut Take = &mut |hit| {
            taken += 1;
            if flow.is_break() || meter.spend(cost::RESULT + hit.position.len()).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            flow = take(hit)?;
            Ok(flow)
        };
        (self.examined, self.heavy_bytes) = (0, 0);
        let sources = query.plan(self.rows, self.indexes, (terms.order, terms.detail), meter)?;
        if self.explain.is_some() {
            sources.iter().for_each(|source| self.note_source(source));
        }
        let is_plain = query.distinct == 0 && !query.is_spread();
        let paused = match &sources[..] {
            [] => None,
            _ if self.explain == Some(Explain::Plan) => None,
            // Selecting one result at a time makes the scan jump over those that are not distinct.
            _ if query.distinct > 0 && sources.iter().all(|source| source.ordered) => {
                self.select(query, sources, 1, terms, take)?
            }
            [one] if is_plain && (one.ordered || terms.order == Order::Any) => {
                self.stream(query, one, terms, take)?
            }
            // One clause has a second scan only for other entities: outsized ones, or those of another kind.
            both @ [_, _] if is_plain && terms.order == Order::Any && query.clauses.len() == 1 => {
                both.iter().try_fold(None, |_, source| self.stream(query, source, terms, take))?
            }
            _ => self.select(query, sources, needs, terms, take)?,
        };
        self.figures.index_entries += self.examined as u64;
        let is_heavy = terms.detail != Detail::Entities && self.heavy_bytes >= HEAVY_SCAN_BYTES;
        if (is_heavy || self.examined >= LONG_SCAN + 4 * taken) && self.wish.is_none() {
            self.wish = query.ideal_indexes(is_heavy).find_map(|ideal| index::wish_for(self.indexes, ideal));
        }
        Ok(paused)
    }

    /// Hands the results over straight from one scan. Each entity must have one position at most.
    fn stream(
        &mut self,
        query: &Query,
        source: &Source,
        terms: Terms,
        take: &mut Take,
    ) -> Result<Option<Edge>, R::Error> {
        let (mut matcher, mut paused, meter) = (None, None, self.meter);
        self.scan(query, source, terms.detail, source.exact, |at, scanned| {
            let mut flow = Ok(ControlFlow::Continue(()));
            if let Some(Scanned { kind, path, row, certain }) = scanned {
                let mut found =
                    |position: &[u8]| take(Hit { position, identity: position, key: [kind, path], row });
                if certain {
                    // A source that is not ordered is exact only if the query's order is that of the paths.
                    flow = found(at.unwrap_or(path));
                } else {
                    let matcher = matcher.get_or_insert_with(|| Matcher::new(query));
                    matcher.positions(path, Stored::parse(row)?, meter, &mut |position| {
                        // An entity with an array is met several times, and counts at its own position only.
                        if at.is_none_or(|at| *at == *position.bytes) {
                            flow = found(&position.bytes);
                        }
                        ControlFlow::Break(())
                    })?;
                }
            }
            if flow?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
            if terms.pause == Pause::WhenLong && meter.wants_pause() {
                let window = query.start.under(&[])..query.end.under(&[]);
                paused = at.filter(|at| window.contains(&ShortBytes::from(*at))).map(Edge::past);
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
        Terms { detail, pause, .. }: Terms,
        take: &mut Take,
    ) -> Result<Option<Edge>, R::Error> {
        let mut rest = Cow::Borrowed(query);
        loop {
            let best = self.best(&rest, &sources, detail, needs)?;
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
                if take(Hit { position: &candidate.position, identity, key: [&candidate.key, &[]], row })?
                    .is_break()
                {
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
            sources = rest.plan(self.rows, self.indexes, (Order::Kept, detail), self.meter)?;
        }
    }

    /// Scans all sources, and returns the first `needs` results.
    fn best(
        &mut self,
        query: &Query,
        sources: &[Source],
        detail: Detail,
        needs: usize,
    ) -> Result<TopResults, R::Error> {
        let mut best = TopResults::new(needs);
        let (mut matcher, meter) = (Matcher::new(query), self.meter);
        for source in sources {
            self.scan(query, source, detail, false, |at, scanned| {
                if at.is_some_and(|at| best.excludes(at)) {
                    return Ok(ControlFlow::Break(()));
                }
                let Some(scanned) = scanned else { return Ok(ControlFlow::Continue(())) };
                matcher.positions(scanned.path, Stored::parse(scanned.row)?, meter, &mut |position| {
                    continue_if(!best.excludes(&position.bytes))?;
                    meter.spend(best.offer(position, [scanned.kind, scanned.path], scanned.row))
                })?;
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(best)
    }

    /// Shows `visit` each position that the scan comes to, if the source is ordered, and the entity there, if there is one.
    /// Unless `is_exact`, no entity is taken for certain.
    fn scan(
        &mut self,
        query: &Query,
        source: &Source,
        detail: Detail,
        is_exact: bool,
        mut visit: impl FnMut(Option<&[u8]>, Option<Scanned>) -> Result<ControlFlow<()>, Corrupt>,
    ) -> Result<(), R::Error> {
        const DAMAGED: Corrupt = Corrupt("an index row");
        let (rows, meter) = (self.rows, self.meter);
        if meter.spend(cost::SEEK).is_break() {
            return Ok(());
        }
        let (kind, key_descending, is_single) = match &source.target {
            ScanTarget::Index { kind, key_descending, is_single } => (&kind[..], *key_descending, *is_single),
            &ScanTarget::Entities { reverse } => {
                return each_row(rows, source, reverse, meter, |key, row| {
                    self.examined += 1;
                    self.note_weight(row);
                    let (kind, path) = layout::split_entity_row(key)?;
                    let inverted = reverse.then(|| ordered::inverted(path));
                    let at = source.ordered.then_some(inverted.as_deref().unwrap_or(path));
                    Ok(visit(at, Some(Scanned { kind, path, row, certain: is_exact }))?)
                });
            }
        };
        let mut visit_row = |suffix: &[u8], value: Option<&[u8]>| {
            self.examined += 1;
            let at = source.ordered.then_some(suffix);
            let Some(value) = value else { return Ok(visit(at, None)?) };
            let index::Row { only, path_length, covered, is_excerpt } = index::Row::parse(value)?;
            let path = &suffix[suffix.len().checked_sub(path_length).ok_or(DAMAGED)?..];
            let inverted = key_descending.then(|| ordered::inverted(path));
            let (path, certain) = (inverted.as_deref().unwrap_or(path), is_exact && (only || is_single));
            let row = match covered {
                Some(copy) if !is_excerpt => copy,
                _ if certain && detail == Detail::Places => &[],
                Some(copy) if will_do(copy, detail, (!certain).then_some(query), meter)? => copy,
                _ => &self.entity(&ShortBytes::join(&[kind, path]))?[..],
            };
            Ok(visit(at, Some(Scanned { kind, path, row, certain }))?)
        };
        if !source.others.is_empty() {
            return intersect(rows, source, meter, visit_row);
        }
        each_row(rows, source, false, meter, |key, value| {
            visit_row(key.get(source.prefix..).ok_or(DAMAGED)?, Some(value))
        })
    }

    fn entity(&mut self, key: &[u8]) -> Result<Bytes, R::Error> {
        let row = self.rows.get(key)?.ok_or(Corrupt("an index, which lists a missing entity,"))?;
        self.meter.note(cost::GET + key.len() + row.len());
        self.note_weight(&row);
        Ok(row)
    }

    fn note_source(&mut self, source: &Source) {
        if let ScanTarget::Entities { reverse } = source.target {
            return self.figures.note_scan(reverse);
        }
        let ranges = || source.others.iter().chain([&source.range.start]);
        let is_used =
            |held: &&GroupIndex| ranges().any(|start| start.starts_with(&layout::index_prefix(held.number)));
        self.indexes
            .iter()
            .filter(is_used)
            .for_each(|held| self.figures.note_index(held.index.columns.clone(), true));
    }

    /// Takes note of an entity that has been read.
    fn note_weight(&mut self, entity: &[u8]) {
        self.figures.entities += 1;
        self.heavy_bytes += if entity.len() > LIGHT_BYTES { entity.len() } else { 0 };
    }
}

/// Visits the rows in a source's range, and charges for each.
fn each_row<R: Rows>(
    rows: &R,
    source: &Source,
    reverse: bool,
    meter: &Meter,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, R::Error>,
) -> Result<(), R::Error> {
    try_scan_metered(rows, &source.range, reverse, meter, |key, value| {
        match meter.spend(cost::ROW + key.len() + value.len()) {
            ControlFlow::Continue(()) => visit(key, value),
            stop => Ok(stop),
        }
    })
}

/// Whether an excerpt has all that a search's caller looks at, and all that a query which is yet `to_match` does.
fn will_do(excerpt: &[u8], detail: Detail, to_match: Option<&Query>, meter: &Meter) -> Result<bool, Corrupt> {
    let names = detail.names().iter().copied().chain(to_match.into_iter().flat_map(Query::properties));
    Ok(detail != Detail::Entities && excerpt::has_all(excerpt, names.inspect(|_| meter.note(cost::FIELD)))?)
}
