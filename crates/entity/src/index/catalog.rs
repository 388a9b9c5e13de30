//! Declared indexes, and Datastore's `index.yaml`.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{GroupIndex, Index, Sort, State};
use crate::Invalid;
use crate::error::require;
use crate::key::check_name;
use crate::query::KEY_PROPERTY;

const MAX_INDEXES: usize = 200;
const MAX_PROPERTIES: usize = 100;

/// The indexes that every group is to have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The declared indexes.
    pub indexes: BTreeSet<Index>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    indexes: Option<Vec<Declaration>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Declaration {
    kind: String,
    /// Every index lies within a group, so this setting changes nothing.
    #[serde(default)]
    ancestor: serde_norway::Value,
    properties: Vec<Property>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Property {
    name: String,
    #[serde(default)]
    direction: Direction,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Direction {
    #[default]
    #[serde(alias = "ascending")]
    Asc,
    #[serde(alias = "descending")]
    Desc,
}

impl Catalog {
    /// Reads and checks a file in the format of Datastore's `index.yaml`.
    pub fn from_yaml(text: &str) -> Result<Catalog, Invalid> {
        let file: Option<File> = serde_norway::from_str(text)
            .map_err(|error| Invalid::Argument(format!("this is not an index.yaml: {error}")))?;
        let declared = file.unwrap_or_default().indexes.unwrap_or_default();
        require!(declared.len() <= MAX_INDEXES, "there are more than {MAX_INDEXES} indexes");
        Ok(Catalog { indexes: declared.into_iter().map(Index::try_from).collect::<Result<_, _>>()? })
    }

    /// Writes the catalog in the format that [`Catalog::from_yaml`] reads.
    pub fn to_yaml(&self) -> String {
        let declare = |index: &Index| Declaration {
            kind: index.kind.to_string(),
            ancestor: true.into(),
            properties: (index.declared_columns())
                .map(|sort| Property {
                    name: sort.property.to_string(),
                    direction: if sort.descending { Direction::Desc } else { Direction::Asc },
                })
                .collect(),
        };
        let file = File { indexes: Some(self.indexes.iter().map(declare).collect()) };
        serde_norway::to_string(&file).expect("strings and lists can be written as YAML")
    }

    /// The indexes of a new group. They are complete at once, because the group has no entities yet.
    pub(crate) fn initial_indexes(&self) -> Vec<GroupIndex> {
        let held = |(number, index): (u32, &Index)| GroupIndex {
            number,
            index: index.clone(),
            declared: true,
            state: State::Ready,
        };
        (0..).zip(&self.indexes).map(held).collect()
    }
}

impl TryFrom<Declaration> for Index {
    type Error = Invalid;

    fn try_from(Declaration { kind, properties, .. }: Declaration) -> Result<Index, Invalid> {
        check_name("an index's kind", &kind)?;
        require!(
            (1..=MAX_PROPERTIES).contains(&properties.len()),
            "an index of {kind} must have 1 to {MAX_PROPERTIES} properties"
        );
        let mut columns: Vec<Sort> = Vec::new();
        for Property { name, direction } in properties {
            check_name("an index's property", &name)?;
            require!(
                columns.iter().all(|sort| sort.property != KEY_PROPERTY),
                "{KEY_PROPERTY} must come last in an index"
            );
            columns.push(Sort { property: name.into(), descending: direction == Direction::Desc });
        }
        if columns.iter().all(|sort| sort.property != KEY_PROPERTY) {
            columns.push(Sort::ascending(KEY_PROPERTY));
        }
        Ok(Index { kind: kind.into(), depth: 0, columns })
    }
}

impl Index {
    /// The columns as `index.yaml` lists them, which is without the ascending key that ends an index by default.
    fn declared_columns(&self) -> impl Iterator<Item = &Sort> {
        self.columns.iter().filter(|sort| self.columns.len() == 1 || **sort != Sort::ascending(KEY_PROPERTY))
    }
}

/// Shows an index as `Message(folder, time desc)`.
impl fmt::Display for Index {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let column = |sort: &Sort| format!("{}{}", sort.property, if sort.descending { " desc" } else { "" });
        write!(f, "{}({})", self.kind, self.declared_columns().map(column).collect::<Vec<_>>().join(", "))
    }
}
