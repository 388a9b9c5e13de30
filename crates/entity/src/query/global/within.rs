//! A global query within one group.
//!
//! A group's rows and indexes have paths without the root. So the root is taken out of the query's keys and cursors, and is
//! put into the positions of the results.

use std::ops::ControlFlow;

use quorate_protocol::GroupId;

use super::{GlobalQuery, Metadata, Namespace, Side, row_prefix};
use crate::head::HeadSummary;
use crate::message::Key;
use crate::ordered::{self, Edge, KEY};
use crate::query::search::Hit;
use crate::query::{KEY_PROPERTY, Listing, Query, Searcher};
use crate::rows::try_scan;
use crate::short_bytes::ShortBytes;
use crate::stored::Stored;
use crate::{Meter, Rows};

/// The hash of no results.
const NOTHING: [u8; 16] = [0; 16];

/// How a change of a group bears on a query that has shown it in an earlier batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// The results behind the cursor are the same, so the query has shown the new state.
    Followed,
    /// The results ahead of the cursor are the same, so the query goes on showing the old state.
    Unseen,
    /// The same, and there are no such results.
    Passed,
    /// The query would mix the two states.
    Breaking,
}

/// Whose a group is, by the first of its rows that have this prefix. `None` if it has no such row.
fn first_key<R: Rows, T>(
    rows: &R,
    prefix: &[u8],
    mut take: impl FnMut(Key) -> T,
) -> Result<Option<T>, R::Error> {
    let mut found = None;
    try_scan(rows, &(prefix.into()..Edge::LAST.under(prefix)), false, |_, row| {
        found = Some(take(Stored::parse(row)?.key()?));
        Ok(ControlFlow::Break(()))
    })?;
    Ok(found)
}

impl Namespace {
    /// The encoded root of a group, if the group belongs to this namespace and has entities of that kind.
    pub(super) fn root_of<R: Rows>(
        &self,
        rows: &R,
        group: GroupId,
        kind: Option<&str>,
    ) -> Result<Option<ShortBytes>, R::Error> {
        let root = first_key(rows, &row_prefix(kind), |key| {
            let mut root = ShortBytes::new();
            ordered::elements(&mut root, key.path.get(..1)?);
            // The entities of the cluster's own groups have keys that do not lead to them.
            (key.partition == Some(self.partition()) && key.group() == Ok(group)).then_some(root)
        })?;
        Ok(root.flatten())
    }

    /// Whether these rows of a group, even if they are stale or wrong, show that it is never part of the database, or
    /// `is_whole` of the namespace.
    pub(super) fn excludes<R: Rows>(
        &self,
        rows: &R,
        group: GroupId,
        is_whole: bool,
    ) -> Result<bool, R::Error> {
        let compared = if is_whole { 3 } else { 2 };
        let is_foreign = first_key(rows, &row_prefix(None), |key| {
            key.partition.unwrap_or_default().parts()[..compared] != self.partition().parts()[..compared]
                && key.group() == Ok(group)
        })?;
        Ok(is_foreign == Some(true))
    }

    /// The id of a group's namespace, if the group has entities, and belongs to this one's database.
    pub(super) fn neighbour<R: Rows>(&self, rows: &R, group: GroupId) -> Result<Option<Vec<u8>>, R::Error> {
        let found = first_key(rows, &row_prefix(None), |key| {
            let partition = key.partition?;
            (partition.parts()[..2] == self.partition().parts()[..2] && key.group() == Ok(group))
                .then(|| partition.namespace.to_vec())
        })?;
        Ok(found.flatten())
    }
}

impl Query {
    /// The place of the key among the columns.
    pub(super) fn key_column(&self) -> usize {
        self.columns.iter().position(|it| it.sort.property == KEY_PROPERTY).expect("every order has the key")
    }

    /// The ancestor query that has this global query's results in the group of `root`.
    pub(super) fn within(&self, root: &[u8]) -> Query {
        let (start, end) = (self.edge_within(&self.start, root), self.edge_within(&self.end, root));
        let mut query = Query { start, end, ..self.clone() };
        for condition in query.clauses.iter_mut().flatten().filter(|it| it.property == KEY_PROPERTY) {
            condition.value = path_within(&condition.value, root)
                .unwrap_or_else(|is_before| [if is_before { KEY - 1 } else { KEY + 1 }][..].into());
        }
        query
    }

    fn edge_within(&self, edge: &Edge, root: &[u8]) -> Edge {
        let Some((before, path, after)) = self.around_key(&edge.at) else { return edge.clone() };
        let (mut at, descending) =
            (ShortBytes::from(before), self.columns[self.key_column()].sort.descending);
        match path_within(&path, root) {
            Ok(path) => {
                ordered::directed(&mut at, &path, descending);
                at.append(after);
                Edge { at, past: edge.past }
            }
            Err(is_before) => Edge { at, past: is_before == descending },
        }
    }

    /// The columns of a position before its key, the path in that, and the other columns, unless it ends before its key.
    pub(super) fn around_key<'a>(&self, position: &'a [u8]) -> Option<(&'a [u8], ShortBytes, &'a [u8])> {
        let (place, (columns, _)) = (self.key_column(), self.split(position));
        let mut path = ShortBytes::new();
        ordered::directed(&mut path, columns.get(place)?, self.columns[place].sort.descending);
        let start: usize = columns[..place].iter().map(|column| column.len()).sum();
        Some((&position[..start], path, &position[start + columns[place].len()..]))
    }

    /// The global position of a result in the group of `root`, and the length of its identity.
    pub(super) fn position_beyond(&self, hit: &Hit, root: &[u8]) -> (Vec<u8>, usize) {
        let (place, (columns, _)) = (self.key_column(), self.split(hit.position));
        let start = 1 + columns[..place].iter().map(|column| column.len()).sum::<usize>();
        let mut directed = ShortBytes::new();
        ordered::directed(&mut directed, root, self.columns[place].sort.descending);
        let position = [&hit.position[..start], &directed, &hit.position[start..]].concat();
        (position, hit.identity.len() + if hit.identity.len() >= start { root.len() } else { 0 })
    }
}

/// A global path as the group of `root` has it. If it is another group's, the error says whether that comes first.
fn path_within(path: &[u8], root: &[u8]) -> Result<ShortBytes, bool> {
    let elements = &path[1..];
    elements.strip_prefix(root).map(|rest| ShortBytes::join(&[&[KEY], rest])).ok_or(elements < root)
}

/// What the global paths of all entities begin with that are in the same group as this one.
pub(super) fn up_to_root(path: &[u8]) -> &[u8] {
    &path[..=ordered::first_elements(&path[1..], 1).map_or(0, <[u8]>::len)]
}

impl GlobalQuery {
    /// Whether these rows of a group, even if they are stale or wrong, show that it has no results in any state.
    pub fn rules_out<R: Rows>(&self, rows: &R, group: GroupId) -> Result<bool, R::Error> {
        self.namespace.excludes(rows, group, self.metadata() != Some(Metadata::Namespaces))
    }

    /// In the order of the keys, only one group can have results on both sides of the cursor. This is that group.
    pub fn only_group_astride(&self) -> Option<GroupId> {
        let (_, path, _) = self.query().around_key(&self.query().start.at)?;
        (self.query().key_column() == 0).then(|| self.namespace.group(&up_to_root(&path)[1..]))
    }

    /// Compares the state of a group that the earlier batches have `shown` with its `present` one. If it has been
    /// [`Change::Passed`], the earlier state is not needed.
    pub fn compare<R: Rows>(
        &self,
        group: GroupId,
        shown: Option<&R>,
        present: &R,
        meter: &Meter,
    ) -> Result<Change, R::Error> {
        let digest = |rows, side| self.digest_on(side, group, rows, meter);
        if let Some(shown) = shown
            && digest(shown, Side::Behind)? == digest(present, Side::Behind)?
        {
            return Ok(Change::Followed);
        }
        let ahead = shown.map_or(Ok(NOTHING), |shown| digest(shown, Side::Ahead))?;
        Ok(match ahead {
            _ if ahead != digest(present, Side::Ahead)? => Change::Breaking,
            NOTHING => Change::Passed,
            _ => Change::Unseen,
        })
    }

    /// A hash of the results that one state of a group has on this side of the cursor.
    pub fn digest_on<R: Rows>(
        &self,
        side: Side,
        group: GroupId,
        rows: &R,
        meter: &Meter,
    ) -> Result<[u8; 16], R::Error> {
        let Some(root) = self.namespace.root_of(rows, group, self.stored_kind())? else { return Ok(NOTHING) };
        let Listing { query, continuation, .. } = self.listing();
        let first = continuation.as_ref().map_or(&query.start, |rest| &rest.past.start);
        let (start, end) =
            if side == Side::Behind { (first, &query.start) } else { (&query.start, &query.end) };
        let local = Query { start: start.clone(), end: end.clone(), ..query.clone() }.within(&root);
        let head = HeadSummary::load(rows)?;
        self.listing().digest_of(&mut Searcher::new(rows, &head.indexes, meter), &local)
    }
}
