//! Which groups may have a global query's first results.

use std::ops::{ControlFlow, Range};

use compact_str::CompactString;
use quorate_protocol::GroupId;

use super::within::up_to_root;
use super::{Collector, GlobalQuery, Namespace, Realm, row_prefix};
use crate::head::HeadSummary;
use crate::index::{Index, OUTSIZED, Sort};
use crate::indexed::each_indexed;
use crate::ordered::{self, Edge, KEY};
use crate::query::plan::Span;
use crate::query::{Condition, KEY_PROPERTY, Query, Test, conditions_on, has_inequality};
use crate::rows::{continue_if, try_scan};
use crate::short_bytes::ShortBytes;
use crate::stored::Stored;
use crate::{Meter, Rows};

/// An entity whose entries would take more bytes than this has none, and every query searches its group.
const MAX_BYTES_OF_ENTITY: usize = 256 << 10;

/// The definition of an index over all groups of a namespace. An **entry** is a value of each column, and then a group's
/// root. So after the columns that a query fixes, it is what the positions of some of that group's entities begin with.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct GlobalIndex {
    namespace: Namespace,
    kind: Option<CompactString>,
    columns: Vec<Sort>,
    roots_descend: bool,
    /// It has instead one entry for each group that may be of the namespace: a version since which the kind has not changed there.
    pub is_by_version: bool,
}

/// The entries that lead to the results of one clause.
#[derive(PartialEq)]
pub struct IndexRange {
    /// The index that has them.
    pub index: GlobalIndex,
    /// They lie in this range, even with further bytes that do not begin with `0xff`.
    pub entries: Range<Vec<u8>>,
    /// Positions begin after so many bytes of an entry.
    pub fixed: usize,
    /// No result's position has one of these as its first column.
    pub(super) excluded: Vec<ShortBytes>,
}

impl GlobalIndex {
    /// Its columns, and then the key.
    pub(super) fn order(&self) -> Vec<Sort> {
        let by_key = Sort { property: KEY_PROPERTY.into(), descending: self.roots_descend };
        self.columns.iter().cloned().chain([by_key]).collect()
    }

    /// What the keys of the rows that its entries come from begin with.
    pub fn row_prefix(&self) -> Vec<u8> {
        row_prefix(self.kind.as_deref()).to_vec()
    }

    /// Where it may have entries.
    pub fn realm(&self) -> Realm {
        Realm::of(self.namespace.partition())
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        let names = self
            .columns
            .iter()
            .map(|sort| sort.property.len())
            .chain(self.kind.iter().map(|kind| kind.len()));
        size_of::<Self>() + names.map(|length| size_of::<Sort>() + length).sum::<usize>()
    }

    /// As [`GlobalQuery::rules_out`](super::GlobalQuery::rules_out).
    pub fn rules_out<R: Rows>(&self, rows: &R, group: GroupId) -> Result<bool, R::Error> {
        self.namespace.excludes(rows, group, true)
    }

    /// A group's entries in order, or `None` if they would take too much memory: more than `room`, or too much for one entity.
    pub fn entries<R: Rows>(
        &self,
        rows: &R,
        group: GroupId,
        room: usize,
    ) -> Result<Option<Vec<Vec<u8>>>, R::Error> {
        if self.is_by_version {
            let entry = HeadSummary::load(rows)?.version.to_be_bytes().to_vec();
            return Ok(Some(Vec::from_iter((!self.rules_out(rows, group)?).then_some(entry))));
        }
        let Some(root) = self.namespace.root_of(rows, group, self.kind.as_deref())? else {
            return Ok(Some(Vec::new()));
        };
        let mut ending = ShortBytes::new();
        ordered::directed(&mut ending, &ShortBytes::join(&[&[KEY], &root]), self.roots_descend);
        if self.columns.is_empty() {
            return Ok(Some(vec![ending.to_vec()]));
        }
        let (prefix, meter) = (row_prefix(self.kind.as_deref()), Meter::allowing(u64::MAX));
        let (mut entries, mut left) = (Vec::new(), Some(room));
        try_scan(rows, &(prefix.clone()..Edge::LAST.under(&prefix)), false, |_, row| {
            let (entity, mut own, mut bytes) = (Stored::parse(row)?.entity, vec![ShortBytes::new()], 0);
            for sort in &self.columns {
                let mut values = Vec::new();
                each_indexed(entity, &[&sort.property], &meter, &mut |it| {
                    values.extend(ordered::value(it.content))
                })?;
                let size = |parts: &[ShortBytes]| parts.iter().map(|part| part.len()).sum::<usize>();
                bytes = (size(&own) + own.len() * ending.len()) * values.len() + own.len() * size(&values);
                if bytes > MAX_BYTES_OF_ENTITY {
                    left = None;
                    return Ok(ControlFlow::Break(()));
                }
                let extended = |earlier: &ShortBytes, value: &ShortBytes| {
                    let mut entry = earlier.clone();
                    ordered::directed(&mut entry, value, sort.descending);
                    entry
                };
                own = own.iter().flat_map(|it| values.iter().map(move |value| extended(it, value))).collect();
            }
            entries.extend(own.iter().map(|entry| [&entry[..], &ending].concat()));
            left = left.and_then(|left| left.checked_sub(bytes));
            Ok(continue_if(left.is_some()))
        })?;
        entries.sort_unstable();
        entries.dedup();
        Ok(left.map(|_| entries))
    }
}

impl GlobalQuery {
    /// Its project and its kind, if a declared index could serve it.
    pub fn project_and_kind(&self) -> Option<(&str, &str)> {
        Some((&self.namespace.0[0], self.stored_kind()?))
    }

    /// If it has a time, the entries of all groups whose results may have changed since. The other indexes show the present,
    /// and so may not lead to those.
    pub fn changed_since(&self) -> Option<IndexRange> {
        let (namespace, kind) = (self.namespace.clone(), self.query().kind.clone());
        let index =
            GlobalIndex { namespace, kind, columns: Vec::new(), roots_descend: false, is_by_version: true };
        Some(IndexRange {
            index,
            entries: (self.time? + 1).to_be_bytes().to_vec()..vec![0xff; 9],
            fixed: 0,
            excluded: Vec::new(),
        })
    }
}

impl Collector<'_> {
    /// The ranges that together lead to every result, unless no index can serve the query.
    pub fn index_ranges(&self) -> Option<Vec<IndexRange>> {
        let (global, query) = self.query();
        if global.metadata().is_some() {
            return None;
        }
        let all = query.clauses.iter().map(|it| query.index_range(&global.namespace, it, None));
        let mut ranges: Vec<_> = all.collect::<Option<_>>()?;
        ranges.dedup();
        Some(ranges)
    }

    /// The same within some of these declared indexes, if those serve every clause. Each comes with what its [`GlobalKey`](crate::GlobalKey)s
    /// have before an entry.
    pub fn declared_ranges(&self, declared: &[Index]) -> Option<Vec<(Vec<u8>, IndexRange)>> {
        let (global, query) = self.query();
        let within = |clause: &[Condition], index: &Index| {
            let mut range = query.index_range(&global.namespace, clause, Some(&index.columns))?;
            range.entries.start = range.entries.start.max(IndexRange::outsized().end);
            Some((index.global_prefix(global.namespace.partition()).to_vec(), range))
        };
        let all = query.clauses.iter().map(|clause| declared.iter().find_map(|index| within(clause, index)));
        let mut ranges: Vec<_> = all.collect::<Option<_>>()?;
        ranges.dedup();
        Some(ranges)
    }
}

impl IndexRange {
    /// The entries of a declared index that stand for its outsized entities. Every query must search their groups.
    pub fn outsized() -> Range<Vec<u8>> {
        vec![OUTSIZED]..vec![OUTSIZED + 1]
    }
}

impl Query {
    /// The range in the index that fits the clause best, or else in one with the `declared` columns, if that can serve it.
    fn index_range(
        &self,
        namespace: &Namespace,
        clause: &[Condition],
        declared: Option<&[Sort]>,
    ) -> Option<IndexRange> {
        let is_fixed = |it: &&Condition| it.test == Test::Equal && it.property != KEY_PROPERTY;
        let (mut equal, key_column) = (Vec::from_iter(clause.iter().filter(is_fixed)), self.key_column());
        equal.dedup_by_key(|it| &it.property);
        let mut columns = Vec::from_iter(equal.iter().map(|it| Sort::ascending(&it.property)));
        if let Some(declared) = declared {
            // The columns that are fixed may have any order and any direction.
            let (first, rest) = declared.split_at_checked(equal.len())?;
            let has_all = equal.iter().all(|it| first.iter().any(|sort| sort.property == it.property));
            (has_all && rest.iter().eq(self.columns[..=key_column].iter().map(|it| &it.sort)))
                .then_some(())?;
            columns = first.to_vec();
        }
        let mut fixed = ShortBytes::new();
        for sort in &columns {
            let condition = equal.iter().find(|it| it.property == sort.property)?;
            ordered::directed(&mut fixed, &condition.value, sort.descending);
        }
        columns.extend(self.columns[..key_column].iter().map(|column| column.sort.clone()));
        let roots_descend = self.columns[key_column].sort.descending;

        // An entry stands for all of a group's keys, so a bound among those takes it in.
        let widened = |edge: &Edge, past: bool| match self.around_key(&edge.at) {
            Some((before, path, _)) => {
                let mut at = ShortBytes::from(before);
                ordered::directed(&mut at, up_to_root(&path), roots_descend);
                Edge { at, past }
            }
            None => edge.clone(),
        };
        let mut span = Span::all(&fixed);
        span.narrow(&widened(&self.start, false), &widened(&self.end, true), false);
        let Sort { property, descending } = &self.columns[0].sort;
        // An array sorts by a value in its range, which need not be the one that is equal.
        let sorts_by_equal =
            !has_inequality(clause, property) && conditions_on(clause, property).count() == 1;
        let mut excluded = Vec::new();
        for Condition { test, value, .. } in conditions_on(clause, property) {
            let (test, value) = match (test, key_column) {
                (Test::Below, 0) => (Test::AtMost, up_to_root(value)),
                (Test::Above, 0) => (Test::AtLeast, up_to_root(value)),
                (_, 0) => (*test, up_to_root(value)),
                (Test::Equal, _) if !sorts_by_equal => continue,
                (Test::NotEqual, _) => {
                    let mut column = ShortBytes::new();
                    ordered::directed(&mut column, value, *descending);
                    excluded.push(column);
                    continue;
                }
                _ => (*test, &value[..]),
            };
            span.restrict(&Condition { property: property.clone(), test, value: value.into() }, *descending);
        }
        Some(IndexRange {
            index: GlobalIndex {
                namespace: namespace.clone(),
                kind: self.kind.clone(),
                columns,
                roots_descend,
                is_by_version: false,
            },
            entries: span.range.start.to_vec()..span.range.end.to_vec(),
            fixed: fixed.len(),
            excluded,
        })
    }
}
