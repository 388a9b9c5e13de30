//! Which rows to scan. A plan may find too much, which the matcher drops, but never too little.

use std::ops::{ControlFlow, Range};

use compact_str::CompactString;
use smallvec::SmallVec;

use super::{Condition, KEY_PROPERTY, Query, Test, conditions_on, has_inequality};
use crate::index::{GroupIndex, Sort, State};
use crate::meter::{Meter, cost};
use crate::ordered::{self, Edge};
use crate::rows::try_scan_metered;
use crate::short_bytes::ShortBytes;
use crate::{Index, Rows, layout};

/// A plan's memory beyond this is counted as work, at a rate that keeps the plan under 8 MiB.
const FREE_PLAN_BYTES: usize = 64 << 10;
const WORK_PER_PLAN_BYTE: usize = Meter::MAX_WORK as usize / MAX_PLAN_BYTES;
const MAX_PLAN_BYTES: usize = 8 << 20;

/// One scan of a plan.
pub struct Source {
    /// The keys of the rows to scan.
    pub range: Range<ShortBytes>,
    /// If the source is `ordered`, a result's position is what follows this many bytes of a row's key.
    pub prefix: usize,
    /// Whose rows those are.
    pub target: ScanTarget,
    /// The scan meets each result at its position, and so in order.
    pub ordered: bool,
    /// An entity that has only one row in the range is a result, so the matcher need not look at it.
    pub exact: bool,
}

/// The sort of rows that a scan goes through.
pub enum ScanTarget {
    /// The entities' own rows, forwards or in `reverse`.
    Entities { reverse: bool },
    /// The rows of an index. `kind` is what the keys of the entities' own rows begin with.
    Index { kind: ShortBytes, key_descending: bool },
}

impl Query {
    /// The scans that together meet every result. Some are missing if `meter` stops.
    pub(super) fn plan<R: Rows>(
        &self,
        rows: &R,
        indexes: &[GroupIndex],
        meter: &Meter,
    ) -> Result<Vec<Source>, R::Error> {
        let edges = self.lineage.len() + self.start.at.len() + self.end.at.len();
        let for_each_clause = 2 * edges + cost::CONDITION * indexes.len();
        if meter.spend(4 * self.size() + self.clauses.len() * for_each_clause).is_break() {
            return Ok(Vec::new());
        }
        let Some(kind) = &self.kind else { return self.plan_every_kind(rows, meter) };
        let kind = layout::kind_prefix(kind);
        // Each scan has its own copy of both cursors.
        if self.clauses.len() * edges > MAX_PLAN_BYTES {
            return Ok(vec![self.over_entities(&kind, self.only_clause())]);
        }
        let each_clause = self.clauses.iter().map(|clause| {
            if conditions_on(clause, KEY_PROPERTY).any(|condition| condition.test == Test::Equal) {
                return Some(self.over_entities(&kind, Some(clause)));
            }
            let fitting =
                indexes.iter().filter(|held| held.state == State::Ready && self.fits(&held.index, clause));
            fitting
                .max_by_key(|held| held.index.columns.len())
                .map(|held| self.over_index(&kind, held, clause))
        });
        let Some(mut sources) = each_clause.collect::<Option<Vec<_>>>() else {
            return Ok(vec![self.over_entities(&kind, self.only_clause())]);
        };
        // Clauses that differ only in what their index lacks would each pay for the same rows, deleted ones too.
        sources.dedup_by(|later, earlier| (&later.range, later.prefix) == (&earlier.range, earlier.prefix));
        Ok(sources)
    }

    /// One scan for each kind that the group has. The kinds are found by hopping from one to the next.
    fn plan_every_kind<R: Rows>(&self, rows: &R, meter: &Meter) -> Result<Vec<Source>, R::Error> {
        let (mut sources, mut bytes) = (Vec::new(), 0);
        let mut rest = Span::all(&[layout::ENTITY]).range;
        while meter.spend(cost::SEEK + 2 * self.size()).is_continue() {
            let mut next = None;
            try_scan_metered(rows, &rest, false, meter, |row, entity| {
                meter.note(cost::ROW + row.len() + entity.len());
                next = Some(layout::split_entity_row(row)?.0.to_vec());
                Ok(ControlFlow::Break(()))
            })?;
            let Some(kind) = next else { break };
            // A kind's prefix ends in a zero, so with a one instead it lies past all of its rows.
            rest.start = ShortBytes::join(&[&kind[..kind.len() - 1], &[ordered::END + 1]]);
            let source = self.over_entities(&kind, self.only_clause());
            let size = size_of::<Source>() + source.range.start.len() + source.range.end.len();
            bytes += size;
            meter.note(if bytes > FREE_PLAN_BYTES { size * WORK_PER_PLAN_BYTE } else { 0 });
            sources.push(source);
        }
        Ok(sources)
    }

    fn only_clause(&self) -> Option<&[Condition]> {
        self.clauses.first().filter(|_| self.clauses.len() == 1).map(Vec::as_slice)
    }

    fn sorts(&self) -> impl Iterator<Item = &Sort> {
        self.columns.iter().map(|column| &column.sort)
    }

    /// An index fits if it has some of the clause's equalities, and then exactly the query's order.
    fn fits(&self, index: &Index, clause: &[Condition]) -> bool {
        let Some(fixed) = index.columns.len().checked_sub(self.columns.len()) else { return false };
        let (equal, order) = index.columns.split_at(fixed);
        (Some(&index.kind), index.depth) == (self.kind.as_ref(), self.depth)
            && self.sorts().eq(order)
            && equal.iter().all(|sort| equality(clause, &sort.property).is_some())
    }

    /// The best index for each clause, where there is one that beats the entities' own order.
    pub(super) fn ideal_indexes(&self) -> impl Iterator<Item = Index> {
        self.clauses.iter().filter_map(|clause| {
            let leads = |property: &CompactString| {
                self.sorts().next().is_some_and(|first| first.property == *property)
            };
            let equal = clause
                .iter()
                .filter(|condition| condition.test == Test::Equal)
                .map(|condition| &condition.property);
            let mut columns: Vec<_> =
                equal.filter(|property| !leads(property)).map(|property| Sort::ascending(property)).collect();
            columns.dedup();
            columns.extend(self.sorts().cloned());
            let key = columns.iter().position(|sort| sort.property == KEY_PROPERTY)?;
            (key > 0 && key + 1 == columns.len()).then_some(Index {
                kind: self.kind.clone()?,
                depth: self.depth,
                columns,
            })
        })
    }

    /// A scan of the entities of one kind. If every result satisfies one `clause`, that narrows the scan.
    fn over_entities(&self, kind: &[u8], clause: Option<&[Condition]>) -> Source {
        let mut span = Span::all(kind);
        span.narrow(&Edge::before(&self.lineage), &Edge::past(&self.lineage), false);
        for condition in conditions_on(clause.unwrap_or_default(), KEY_PROPERTY) {
            span.restrict(condition, false);
        }
        let (ordered, reverse) = match &self.columns[..] {
            [by_key] => (true, by_key.sort.descending),
            _ => (false, false),
        };
        // A backward scan inverts the edges, which gives the same cuts only if they are whole paths.
        // For any other edges it covers all rows, and leaves the window to the matcher.
        let narrowed = ordered && (!reverse || (self.is_whole(&self.start) && self.is_whole(&self.end)));
        if narrowed {
            span.narrow(&self.start, &self.end, reverse);
        }
        let exact = narrowed && self.only_clause().is_some_and(<[_]>::is_empty);
        Source {
            range: span.range,
            prefix: kind.len(),
            target: ScanTarget::Entities { reverse },
            ordered,
            exact,
        }
    }

    /// A scan of an index that fits the query and the clause.
    fn over_index(&self, kind: &[u8], held: &GroupIndex, clause: &[Condition]) -> Source {
        let (equal, order) = held.index.columns.split_at(held.index.columns.len() - self.columns.len());
        let mut prefix = layout::index_prefix(held.number);
        prefix.append(&self.lineage);
        let mut unchecked: SmallVec<[&Condition; 4]> = clause.iter().collect();
        for (sort, condition) in
            equal.iter().filter_map(|sort| Some((sort, equality(clause, &sort.property)?)))
        {
            ordered::directed(&mut prefix, &condition.value, sort.descending);
            unchecked.retain(|other| !std::ptr::eq(*other, condition));
        }
        let mut span = Span::all(&prefix);
        span.narrow(&self.start, &self.end, false);
        if let Some(Sort { property, descending }) = order.first() {
            // An array sorts by a value in its range, which need not be the one that is equal.
            let sorts_by_equal =
                !has_inequality(clause, property) && conditions_on(clause, property).count() == 1;
            for condition in
                conditions_on(clause, property).filter(|on| on.test != Test::Equal || sorts_by_equal)
            {
                if span.restrict(condition, *descending) {
                    unchecked.retain(|other| !std::ptr::eq(*other, condition));
                }
            }
        }
        let key_descending = order.last().is_some_and(|by_key| by_key.descending);
        Source {
            range: span.range,
            prefix: prefix.len(),
            target: ScanTarget::Index { kind: kind.into(), key_descending },
            ordered: true,
            exact: unchecked.is_empty() && self.clauses.len() == 1,
        }
    }
}

fn equality<'a>(clause: &'a [Condition], property: &'a str) -> Option<&'a Condition> {
    conditions_on(clause, property).find(|condition| condition.test == Test::Equal)
}

/// A range of the rows under one prefix.
struct Span<'a> {
    prefix: &'a [u8],
    range: Range<ShortBytes>,
}

impl<'a> Span<'a> {
    fn all(prefix: &'a [u8]) -> Span<'a> {
        Span { prefix, range: prefix.into()..Edge::LAST.under(prefix) }
    }

    /// Keeps what lies between two edges, which are given for the opposite order if `inverted`.
    fn narrow(&mut self, from: &Edge, to: &Edge, inverted: bool) {
        if inverted {
            return self.narrow(&to.inverted(), &from.inverted(), false);
        }
        if *from != Edge::FIRST {
            self.range.start = from.under(self.prefix).max(std::mem::take(&mut self.range.start));
        }
        if *to != Edge::LAST {
            self.range.end = to.under(self.prefix).min(std::mem::take(&mut self.range.end));
        }
    }

    /// Keeps what satisfies a condition on the first column, and says whether a range can do that.
    fn restrict(&mut self, condition: &Condition, descending: bool) -> bool {
        let value = &condition.value;
        let (from, to) = match condition.test {
            Test::NotEqual => return false,
            Test::Equal => (Edge::before(value), Edge::past(value)),
            Test::Below => (Edge::FIRST, Edge::before(value)),
            Test::AtMost => (Edge::FIRST, Edge::past(value)),
            Test::Above => (Edge::past(value), Edge::LAST),
            Test::AtLeast => (Edge::before(value), Edge::LAST),
        };
        self.narrow(&from, &to, descending);
        true
    }
}
