//! Declared indexes for queries without an ancestor.
//!
//! Each group has its part of such an index as a [`GroupIndex`](super::GroupIndex), so that all that builds, revises, undoes and checks
//! index rows serves it too. After the index's number, a row's key is a [`GlobalKey`], which means the same in every group.
//! The store keeps a copy of those keys in one order for each shard.

use std::collections::BTreeSet;

use quorate_protocol::GroupId;

use super::{Catalog, Index, ProjectIndex, ProjectIndexes};
use crate::head::HeadSummary;
use crate::message::{Key, Partition};
use crate::ordered::{self, Edge, KEY};
use crate::rows::{continue_if, try_scan};
use crate::short_bytes::ShortBytes;
use crate::stored::DAMAGED;
use crate::{Corrupt, Rows, codec, layout};

/// Stands for every project in [`ProjectIndexes`]. No project has this id.
pub const ALL_PROJECTS: &str = "*";
/// The depth that marks such an index. No key has an ancestor that deep.
const GLOBAL_DEPTH: u8 = 191;
/// A declaration with more properties than this serves only queries with an ancestor.
pub(super) const MAX_GLOBAL_PROPERTIES: usize = 16;
/// The first byte of a [`GlobalKey`].
const MARK: u8 = 3;
const HASH_BYTES: usize = 12;
/// What an entity that is [outsized](super::Profile::has_outsized) has in place of its columns. No value begins like that.
pub const OUTSIZED: u8 = 0;

/// The mark, a hash of the namespace and the definition, the columns as a [`GlobalIndex`](crate::global::GlobalIndex) has them,
/// a zero, the group, and a hash of the entity's path.
#[derive(Clone, Copy)]
pub struct GlobalKey<'a>(pub &'a [u8]);

impl<'a> GlobalKey<'a> {
    /// The one in the key of a row, if that is a row of such an index.
    #[inline]
    pub fn in_row(row: &'a [u8]) -> Option<GlobalKey<'a>> {
        layout::past_index_prefix(row).filter(|rest| rest.first() == Some(&MARK)).map(GlobalKey)
    }

    /// The range in which all of them lie.
    pub fn all() -> std::ops::Range<Vec<u8>> {
        vec![MARK]..vec![MARK + 1]
    }

    /// Its columns, and its group.
    pub fn split(self) -> Result<(&'a [u8], GroupId), Corrupt> {
        let split = || {
            let (rest, _) = self.0.get(1 + HASH_BYTES..)?.split_last_chunk::<HASH_BYTES>()?;
            let (rest, group) = rest.split_last_chunk()?;
            Some((rest.strip_suffix(&[0])?, GroupId(*group)))
        };
        split().ok_or(Corrupt("the key of an index over all groups"))
    }
}

impl Index {
    /// Whether it is a group's part of an index for queries without an ancestor.
    pub fn is_global(&self) -> bool {
        self.depth == GLOBAL_DEPTH
    }

    /// What the [`GlobalKey`]s of one namespace begin with.
    pub(crate) fn global_prefix(&self, partition: Partition) -> ShortBytes {
        let hash: [u8; HASH_BYTES] = codec::with_encoded(&(partition.parts(), self), codec::strong_hash);
        ShortBytes::join(&[&[MARK], &hash])
    }

    /// The name by which a store notes that it has built this index for one project.
    pub fn of_project(&self, project: &str) -> Index {
        Index { kind: format!("{project}/{}", self.kind).into(), depth: GLOBAL_DEPTH - 1, ..self.clone() }
    }
}

/// What an entity's [`GlobalKey`]s have before its values, and after those. The last part is for one that is outsized too.
pub(super) fn frame(index: &Index, key: &Key, path: &[u8]) -> Result<[ShortBytes; 3], Corrupt> {
    let (mut root, mut directed) = (ShortBytes::from(&[KEY][..]), ShortBytes::new());
    ordered::elements(&mut root, key.path.get(..1).ok_or(DAMAGED)?);
    ordered::directed(&mut directed, &root, index.columns.last().is_some_and(|it| it.descending));
    let (group, hash): (_, [u8; HASH_BYTES]) = (key.group().map_err(|_| DAMAGED)?, codec::strong_hash(path));
    Ok([
        index.global_prefix(key.partition.unwrap_or_default()),
        directed,
        ShortBytes::join(&[&[0], &group.0, &hash]),
    ])
}

/// What the keys of a group's rows in such indexes begin with.
fn row_prefixes<R: Rows>(rows: &R) -> Result<BTreeSet<ShortBytes>, R::Error> {
    let held = HeadSummary::load(rows)?.indexes.into_iter().filter(|held| held.index.is_global());
    Ok(held.map(|held| layout::index_prefix(held.number)).collect())
}

/// Whether a group has a row with this key.
pub fn has_global_row<R: Rows>(rows: &R, key: GlobalKey) -> Result<bool, R::Error> {
    for prefix in row_prefixes(rows)? {
        if rows.get(&[&prefix[..], key.0].concat())?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The keys of a group's first `most` rows in such indexes, from the row `from` on.
pub fn global_rows<R: Rows>(rows: &R, from: &[u8], most: usize) -> Result<Vec<Vec<u8>>, R::Error> {
    let mut found = Vec::new();
    for prefix in row_prefixes(rows)? {
        if found.len() < most {
            try_scan(rows, &(from.max(&prefix).into()..Edge::LAST.under(&prefix)), false, |row, _| {
                found.push(row.to_vec());
                Ok(continue_if(found.len() < most))
            })?;
        }
    }
    Ok(found)
}

impl Catalog {
    /// Gives the groups their parts of the indexes that were declared without an ancestor. They get the ordinary index too, by which a
    /// query then searches each of them.
    pub fn add_global_indexes(&mut self, declared: &ProjectIndexes) {
        for (project, own) in declared {
            let own = own.iter().filter(|it| {
                !it.has_ancestor && it.index.declared_columns().count() <= MAX_GLOBAL_PROPERTIES
            });
            let both =
                own.flat_map(|it| [it.index.clone(), Index { depth: GLOBAL_DEPTH, ..it.index.clone() }]);
            match project.as_str() {
                ALL_PROJECTS => self.indexes.extend(both),
                _ => self
                    .of_projects
                    .entry(project.clone())
                    .or_default()
                    .extend(both.map(|index| ProjectIndex { index, has_ancestor: true })),
            }
        }
    }

    /// All such indexes, each with its project unless it is for all.
    pub fn global_indexes(&self) -> impl Iterator<Item = (Option<&str>, &Index)> {
        let of_projects = self
            .of_projects
            .iter()
            .flat_map(|(project, own)| own.iter().map(|it| (Some(project.as_str()), &it.index)));
        self.indexes
            .iter()
            .map(|index| (None, index))
            .chain(of_projects)
            .filter(|(_, index)| index.is_global())
    }

    /// What the keys of the rows of those indexes' entities begin with.
    pub fn global_kinds(&self) -> BTreeSet<Vec<u8>> {
        self.global_indexes().map(|(_, index)| layout::kind_prefix(&index.kind).to_vec()).collect()
    }

    /// Those of one kind that a project's groups have.
    pub fn global_indexes_of(&self, project: &str, kind: &str) -> impl Iterator<Item = &Index> {
        self.of_kind(project, kind).filter(|index| index.is_global())
    }
}
