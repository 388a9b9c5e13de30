//! Declared indexes, and Datastore's `index.yaml`.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::{Index, ProjectIndex, ProjectIndexes, Sort};
use crate::Invalid;
use crate::error::require;
use crate::key::check_name;
use crate::query::KEY_PROPERTY;

const MAX_PROPERTIES: usize = 100;

/// The indexes that every group is to have, once it has an entity of their kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// Those of the whole cluster.
    pub indexes: BTreeSet<Index>,
    /// Those of single projects, which are stored apart.
    #[serde(skip)]
    pub of_projects: ProjectIndexes,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    /// Old files name their App Engine application.
    #[serde(default, rename = "application", skip_serializing)]
    _application: IgnoredAny,
    #[serde(default)]
    indexes: Option<Vec<Declaration>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Declaration {
    kind: String,
    /// Unless this says yes, the index serves queries without an ancestor too.
    #[serde(default)]
    ancestor: serde_norway::Value,
    #[serde(default)]
    properties: Option<Vec<Property>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Property {
    name: String,
    #[serde(default)]
    direction: Option<Direction>,
    /// No query of the v1 API can tell a geospatial index from another.
    #[serde(default, rename = "mode", skip_serializing)]
    _mode: IgnoredAny,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Direction {
    #[serde(alias = "ascending")]
    Asc,
    #[serde(alias = "descending")]
    Desc,
}

impl Catalog {
    /// Reads and checks a file in the format of Datastore's `index.yaml`.
    pub fn from_yaml(text: &str) -> Result<Catalog, Invalid> {
        Ok(Catalog {
            indexes: Declaration::all(text)?.into_iter().map(Index::try_from).collect::<Result<_, _>>()?,
            ..Catalog::default()
        })
    }

    /// Those of such a file's indexes that are for queries without an ancestor too.
    pub fn without_ancestor(text: &str) -> Result<BTreeSet<ProjectIndex>, Invalid> {
        let is_global = |it: &Declaration| {
            let is_yes = |text: &str| ["yes", "y", "true", "on"].contains(&text.to_lowercase().as_str());
            it.ancestor.as_bool() != Some(true)
                && !it.ancestor.as_str().is_some_and(is_yes)
                && it.properties.as_ref().map_or(0, Vec::len) <= super::global::MAX_GLOBAL_PROPERTIES
        };
        let declared = Declaration::all(text)?.into_iter().filter(is_global);
        declared.map(|it| Ok(ProjectIndex { index: it.try_into()?, has_ancestor: false })).collect()
    }

    /// Writes the catalog in the format that [`Catalog::from_yaml`] reads.
    pub fn to_yaml(&self) -> String {
        self.to_yaml_with(&BTreeSet::new())
    }

    /// The same, where the indexes that are among these without an ancestor say so.
    pub fn to_yaml_with(&self, own: &BTreeSet<ProjectIndex>) -> String {
        let declare = |index: &Index| Declaration {
            kind: index.kind.to_string(),
            ancestor: (!own.contains(&ProjectIndex { index: index.clone(), has_ancestor: false })).into(),
            properties: Some(
                index
                    .declared_columns()
                    .map(|sort| Property {
                        name: sort.property.to_string(),
                        direction: Some(if sort.descending { Direction::Desc } else { Direction::Asc }),
                        _mode: IgnoredAny,
                    })
                    .collect(),
            ),
        };
        let file = File { indexes: Some(self.indexes.iter().map(declare).collect()), ..File::default() };
        serde_norway::to_string(&file).expect("strings and lists can be written as YAML")
    }

    /// The indexes of one kind in a project's groups. Some may repeat.
    pub(super) fn of_kind(&self, project: &str, kind: &str) -> impl Iterator<Item = &Index> {
        let first = Index { kind: kind.into(), depth: 0, columns: Vec::new() };
        let own_first = ProjectIndex { index: first.clone(), has_ancestor: false };
        let own = self.of_projects.get(project).map(|own| own.range(own_first..)).into_iter().flatten();
        let own = own.take_while(move |own| own.index.kind == kind).filter(|own| own.has_ancestor);
        self.indexes
            .range(first..)
            .take_while(move |index| index.kind == kind)
            .chain(own.map(|own| &own.index))
    }

    /// All indexes of a project's groups.
    pub(super) fn of_project(&self, project: &str) -> Cow<'_, BTreeSet<Index>> {
        let Some(own) = self.of_projects.get(project) else { return Cow::Borrowed(&self.indexes) };
        let own = own.iter().filter(|own| own.has_ancestor).map(|own| &own.index);
        Cow::Owned(self.indexes.iter().chain(own).cloned().collect())
    }
}

impl Declaration {
    fn all(text: &str) -> Result<Vec<Declaration>, Invalid> {
        let file: Option<File> = serde_norway::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| Invalid::Argument(format!("this is not an index.yaml: {error}")))?;
        Ok(file.unwrap_or_default().indexes.unwrap_or_default())
    }
}

impl TryFrom<Declaration> for Index {
    type Error = Invalid;

    fn try_from(Declaration { kind, properties, .. }: Declaration) -> Result<Index, Invalid> {
        let sort = |it: Property| Sort {
            property: it.name.into(),
            descending: it.direction == Some(Direction::Desc),
        };
        Index::declared(kind, properties.unwrap_or_default().into_iter().map(sort).collect())
    }
}

impl Index {
    /// What the name of a [global](Index::is_global) one has after that of its declaration.
    pub const OVER_ALL_GROUPS: &str = " over all groups";

    /// Checks the declaration of an index.
    pub(super) fn declared(kind: String, properties: Vec<Sort>) -> Result<Index, Invalid> {
        check_name("an index's kind", &kind)?;
        require!(
            properties.len() <= MAX_PROPERTIES,
            "an index of {kind} has more than {MAX_PROPERTIES} properties"
        );
        let mut columns: Vec<Sort> = Vec::new();
        for sort in properties {
            check_name("an index's property", &sort.property)?;
            // No two entities have the same key, so later columns change no order.
            if columns.last().is_none_or(|last| last.property != KEY_PROPERTY) {
                columns.push(sort);
            }
        }
        if columns.iter().all(|sort| sort.property != KEY_PROPERTY) {
            columns.push(Sort::ascending(KEY_PROPERTY));
        }
        Ok(Index { kind: kind.into(), depth: 0, columns })
    }

    /// The columns as `index.yaml` lists them, which is without the ascending key that ends an index by default.
    pub(super) fn declared_columns(&self) -> impl Iterator<Item = &Sort> {
        self.columns.iter().filter(|sort| self.columns.len() == 1 || **sort != Sort::ascending(KEY_PROPERTY))
    }
}

/// Shows an index as `Message(folder, time desc)`.
impl fmt::Display for Index {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let column = |sort: &Sort| format!("{}{}", sort.property, if sort.descending { " desc" } else { "" });
        write!(f, "{}({})", self.kind, self.declared_columns().map(column).collect::<Vec<_>>().join(", "))?;
        f.write_str(match self {
            _ if self.is_global() => Index::OVER_ALL_GROUPS,
            _ if crate::due::is_for_expiry(self) => " for expiry",
            _ => "",
        })
    }
}
