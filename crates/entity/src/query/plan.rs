//! Which rows to scan. A plan may find too much, which the matcher drops, but never too little.

use std::cmp::Reverse;
use std::ops::{ControlFlow, Range};

use compact_str::CompactString;
use smallvec::SmallVec;

use super::{Condition, Detail, KEY_PROPERTY, Order, Query, Test, conditions_on, has_inequality};
use crate::index::{GroupIndex, Profile, Sort};
use crate::meter::{Meter, cost};
use crate::ordered::{self, Edge};
use crate::rows::try_scan_metered;
use crate::short_bytes::ShortBytes;
use crate::{Index, Rows, layout};

/// A plan's memory beyond this is counted as work, at a rate that keeps the plan under 8 MiB.
const FREE_PLAN_BYTES: usize = 64 << 10;
const WORK_PER_PLAN_BYTE: usize = Meter::MAX_WORK as usize / MAX_PLAN_BYTES;
const MAX_PLAN_BYTES: usize = 8 << 20;
/// A scan intersects at most this many ranges. The matcher checks any further equalities.
const MAX_RANGES: usize = 8;

/// Some of a clause's conditions.
type Conditions<'a> = SmallVec<[&'a Condition; 4]>;
/// The numbers of the indexes that a plan uses, and that may have outsized entities.
type Outsized = Vec<u32>;

/// One scan of a plan.
pub struct Source {
    /// The keys of the rows to scan.
    pub range: Range<ShortBytes>,
    /// If the source is `ordered`, a result's position is what follows this many bytes of a row's key.
    pub prefix: usize,
    /// A row counts only if each of these prefixes has a row with the same position too.
    pub others: Vec<ShortBytes>,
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
    /// The rows of an index. `kind` is what the keys of the entities' own rows begin with. If `is_single`, no
    /// entity has several rows in the range.
    Index { kind: ShortBytes, key_descending: bool, is_single: bool },
}

impl Query {
    /// The scans that together meet every result. Some are missing if `meter` stops.
    pub(super) fn plan<R: Rows>(
        &self,
        rows: &R,
        indexes: &[GroupIndex],
        (order, detail): (Order, Detail),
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
        let mut outsized = Outsized::new();
        let each_clause = self.clauses.iter().map(|clause| {
            if conditions_on(clause, KEY_PROPERTY).any(|condition| condition.test == Test::Equal) {
                return Some(self.over_entities(&kind, Some(clause)));
            }
            // Whole entities in the order of their keys are best read from their own rows.
            let helps = |held: &GroupIndex| {
                detail != Detail::Entities || held.index.columns != [Sort::ascending(KEY_PROPERTY)]
            };
            let fitting =
                self.ready(indexes).filter(|(held, _)| self.fits(&held.index, clause) && helps(held));
            let in_order = self.over_indexes(&kind, fitting, clause, &mut outsized, meter);
            if order == Order::Kept || in_order.as_ref().is_some_and(|(source, _)| source.exact) {
                return in_order.map(|(source, _)| source);
            }
            match self.best_in_any_order(indexes, clause, detail) {
                Some((held, fixed)) if in_order.as_ref().is_none_or(|(_, met)| fixed > *met) => {
                    outsized.clear();
                    Some(self.in_any_order(&kind, held, fixed, clause, &mut outsized))
                }
                _ => in_order.map(|(source, _)| source),
            }
        });
        let Some(mut sources) = each_clause.collect::<Option<Vec<_>>>() else {
            return Ok(vec![self.over_entities(&kind, self.only_clause())]);
        };
        // Clauses that differ only in what their index lacks would each pay for the same rows, deleted ones too.
        sources.dedup_by(|later, earlier| {
            (&later.range, later.prefix, &later.others) == (&earlier.range, earlier.prefix, &earlier.others)
        });
        outsized.sort_unstable();
        outsized.dedup();
        sources.extend(outsized.into_iter().map(|number| self.over_outsized(&kind, number)));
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

    /// The complete indexes for the query's kind and ancestor.
    fn ready<'a>(
        &self,
        indexes: &'a [GroupIndex],
    ) -> impl Iterator<Item = (&'a GroupIndex, Profile)> + Clone {
        let serves = |held: &&GroupIndex| {
            (Some(&held.index.kind), held.index.depth) == (self.kind.as_ref(), self.depth)
                && !held.lacks_versions()
        };
        indexes.iter().filter(serves).filter_map(|held| Some((held, held.state.ready()?)))
    }

    /// An index fits if it has some of the clause's equalities, and then exactly the query's order.
    fn fits(&self, index: &Index, clause: &[Condition]) -> bool {
        let Some(fixed) = index.columns.len().checked_sub(self.columns.len()) else { return false };
        let (equal, order) = index.columns.split_at(fixed);
        self.sorts().eq(order) && equal.iter().all(|sort| equality(clause, &sort.property).is_some())
    }

    /// The best index for each clause, where there is one that beats the entities' own rows. If those `are_heavy`, one
    /// in their own order does.
    pub(super) fn ideal_indexes(&self, are_heavy: bool) -> impl Iterator<Item = Index> {
        self.clauses.iter().filter_map(move |clause| {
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
            ((key > 0 || are_heavy) && key + 1 == columns.len()).then_some(Index {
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
            others: Vec::new(),
            target: ScanTarget::Entities { reverse },
            ordered,
            exact,
        }
    }

    /// A scan of the index that meets most of the clause's equalities, intersected with ranges for the others. All are
    /// from indexes that fit the query and the clause. It comes with the number of conditions that it meets.
    fn over_indexes<'a>(
        &self,
        kind: &[u8],
        fitting: impl Iterator<Item = (&'a GroupIndex, Profile)> + Clone,
        clause: &[Condition],
        outsized: &mut Outsized,
        meter: &Meter,
    ) -> Option<(Source, usize)> {
        let fixed = |held: &GroupIndex| held.index.columns.len() - self.columns.len();
        let (held, profile) = fitting.clone().max_by_key(|(held, _)| held.index.columns.len())?;
        let mut unchecked: Conditions = clause.iter().collect();
        let prefix = self.prefix_in(held, fixed(held), clause, &mut unchecked);
        outsized.extend(profile.has_outsized.then_some(held.number));
        let mut span = Span::all(&prefix);
        span.narrow(&self.start, &self.end, false);
        if let Some(Sort { property, descending }) = self.sorts().next() {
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
        let mut others = Vec::new();
        while others.len() + 1 < MAX_RANGES && unchecked.iter().any(|condition| condition.test == Test::Equal)
        {
            let ranges = fitting.clone().map(|(held, profile)| {
                let mut left = unchecked.clone();
                let prefix = self.prefix_in(held, fixed(held), clause, &mut left);
                meter.note(cost::CONDITION * clause.len() * fixed(held) + prefix.len());
                (left, prefix, profile.has_outsized.then_some(held.number))
            });
            let best = ranges.take_while(|_| meter.stopped().is_none()).min_by_key(|(left, ..)| left.len());
            let Some((left, prefix, number)) = best.filter(|(left, ..)| left.len() < unchecked.len()) else {
                break;
            };
            unchecked = left;
            others.push(prefix);
            outsized.extend(number);
        }
        let is_single = (fixed(held)..held.index.columns.len().saturating_sub(1))
            .all(|column| profile.arrays & Profile::bit(column) == 0);
        let source = Source {
            range: span.range,
            prefix: prefix.len(),
            others,
            target: ScanTarget::of(kind, held, is_single),
            ordered: true,
            exact: unchecked.is_empty() && self.clauses.len() == 1,
        };
        Some((source, clause.len() - unchecked.len()))
    }

    /// The best of the indexes that have exactly one row for each result, although in another order than the query's.
    /// It comes with the number of its first columns that the clause's equalities fix.
    fn best_in_any_order<'a>(
        &self,
        indexes: &'a [GroupIndex],
        clause: &[Condition],
        detail: Detail,
    ) -> Option<(&'a GroupIndex, usize)> {
        // Another plan can narrow its scan by cursors and keys.
        let is_narrow = (&self.start, &self.end) != (&Edge::FIRST, &Edge::LAST)
            || conditions_on(clause, KEY_PROPERTY).next().is_some();
        if is_narrow || self.clauses.len() > 1 || self.distinct > 0 {
            return None;
        }
        let is_needed =
            |name: &str| detail.ignores_those_without(name) || self.properties().any(|it| it == name);
        let usable = self.ready(indexes).filter_map(|(held, profile)| {
            let (_, columns) = held.index.columns.split_last()?;
            let fixed = columns.iter().take_while(|sort| equality(clause, &sort.property).is_some()).count();
            let has_each_once = columns.iter().enumerate().skip(fixed).all(|(column, sort)| {
                let bit = Profile::bit(column);
                profile.arrays & bit == 0 && (profile.gaps & bit == 0 || is_needed(&sort.property))
            });
            has_each_once.then_some((held, fixed))
        });
        // Of equals, explain should name the one that was declared for this query.
        let is_meant = |sort: &Sort| !sort.descending && detail.names().contains(&sort.property.as_str());
        usable.max_by_key(|&(held, fixed)| {
            (fixed, Reverse(held.index.columns.len()), is_meant(&held.index.columns[fixed]))
        })
    }

    /// A scan of the index that [`Query::best_in_any_order`] has chosen.
    fn in_any_order(
        &self,
        kind: &[u8],
        held: &GroupIndex,
        fixed: usize,
        clause: &[Condition],
        outsized: &mut Outsized,
    ) -> Source {
        let mut unchecked: Conditions = clause.iter().collect();
        let prefix = self.prefix_in(held, fixed, clause, &mut unchecked);
        outsized.extend(held.state.ready().filter(|profile| profile.has_outsized).map(|_| held.number));
        let exact = unchecked.is_empty() && self.sorts().eq([&Sort::ascending(KEY_PROPERTY)]);
        Source { exact, ..Source::unordered(&prefix, prefix.len(), ScanTarget::of(kind, held, true)) }
    }

    /// A scan of those outsized entities of an index that are under the query's ancestor.
    fn over_outsized(&self, kind: &[u8], number: u32) -> Source {
        let prefix = layout::outsized_prefix(number);
        let target = ScanTarget::Index { kind: kind.into(), key_descending: false, is_single: true };
        Source::unordered(&ShortBytes::join(&[&prefix, &self.lineage]), prefix.len(), target)
    }

    /// What an index's rows begin with, if the clause's equalities fix so many of its columns. It prefers those that are
    /// still `unchecked`, and takes them off that list.
    fn prefix_in<'c>(
        &self,
        held: &GroupIndex,
        fixed: usize,
        clause: &'c [Condition],
        unchecked: &mut Conditions<'c>,
    ) -> ShortBytes {
        let mut prefix = layout::index_prefix(held.number);
        prefix.append(&self.lineage);
        for Sort { property, descending } in &held.index.columns[..fixed] {
            let place = unchecked.iter().position(|on| on.test == Test::Equal && on.property == *property);
            if let Some(condition) =
                place.map(|place| unchecked.remove(place)).or_else(|| equality(clause, property))
            {
                ordered::directed(&mut prefix, &condition.value, *descending);
            }
        }
        prefix
    }
}

impl Source {
    /// A scan of all rows `under` some bytes, which the matcher must look at.
    fn unordered(under: &[u8], prefix: usize, target: ScanTarget) -> Source {
        Source {
            range: Span::all(under).range,
            prefix,
            others: Vec::new(),
            target,
            ordered: false,
            exact: false,
        }
    }
}

impl ScanTarget {
    fn of(kind: &[u8], held: &GroupIndex, is_single: bool) -> ScanTarget {
        let key_descending = held.index.columns.last().is_some_and(|by_key| by_key.descending);
        ScanTarget::Index { kind: kind.into(), key_descending, is_single }
    }
}

fn equality<'a>(clause: &'a [Condition], property: &str) -> Option<&'a Condition> {
    clause.iter().find(|condition| condition.test == Test::Equal && condition.property == property)
}

/// A range of the rows under one prefix.
pub(super) struct Span<'a> {
    prefix: &'a [u8],
    pub range: Range<ShortBytes>,
}

impl<'a> Span<'a> {
    pub fn all(prefix: &'a [u8]) -> Span<'a> {
        Span { prefix, range: prefix.into()..Edge::LAST.under(prefix) }
    }

    /// Keeps what lies between two edges, which are given for the opposite order if `inverted`.
    pub fn narrow(&mut self, from: &Edge, to: &Edge, inverted: bool) {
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
    pub fn restrict(&mut self, condition: &Condition, descending: bool) -> bool {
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
