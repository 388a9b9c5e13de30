//! The indexes that belong to one project, and the messages of Datastore's admin API for them.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use serde::{Deserialize, Serialize};

use super::{Index, Sort};
use crate::error::{refuse, require};
use crate::{Invalid, codec};

// The values of `AncestorMode`, of `Direction` and of `State`.
const NO_ANCESTOR: i32 = 1;
const ALL_ANCESTORS: i32 = 2;
const ASCENDING: i32 = 1;
const DESCENDING: i32 = 2;
const READY: i32 = 2;

/// The indexes of each project that has any.
pub type ProjectIndexes = BTreeMap<String, BTreeSet<ProjectIndex>>;

/// An index that a project has declared.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProjectIndex {
    /// Its kind and its columns.
    pub index: Index,
    /// The project's groups are to have it. Otherwise it is for queries without an ancestor: see [`Catalog::add_global_indexes`](super::Catalog::add_global_indexes).
    pub has_ancestor: bool,
}

/// `google.datastore.admin.v1.Index`.
#[derive(Clone, PartialEq, Message)]
#[allow(missing_docs, reason = "Datastore's API describes them")]
pub struct IndexMessage {
    #[prost(string, tag = "1")]
    pub project_id: String,
    #[prost(string, tag = "3")]
    pub index_id: String,
    #[prost(string, tag = "4")]
    pub kind: String,
    #[prost(int32, tag = "5")]
    pub ancestor: i32,
    #[prost(message, repeated, tag = "6")]
    pub properties: Vec<IndexedProperty>,
    #[prost(int32, tag = "7")]
    pub state: i32,
}

/// `google.datastore.admin.v1.Index.IndexedProperty`.
#[derive(Clone, PartialEq, Message)]
#[allow(missing_docs, reason = "Datastore's API describes them")]
pub struct IndexedProperty {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(int32, tag = "2")]
    pub direction: i32,
}

impl ProjectIndex {
    /// The id by which the admin API knows it. It follows from the definition, so a call that is repeated does no harm.
    pub fn id(&self) -> String {
        format!("{:016x}", u64::from_le_bytes(codec::with_encoded(self, codec::strong_hash)))
    }

    /// Its message. It is ready at once, because no query needs it to be built.
    pub fn to_message(&self, project: &str) -> IndexMessage {
        let property = |sort: &Sort| IndexedProperty {
            name: sort.property.to_string(),
            direction: if sort.descending { DESCENDING } else { ASCENDING },
        };
        IndexMessage {
            project_id: project.into(),
            index_id: self.id(),
            kind: self.index.kind.to_string(),
            ancestor: if self.has_ancestor { ALL_ANCESTORS } else { NO_ANCESTOR },
            properties: self.index.declared_columns().map(property).collect(),
            state: READY,
        }
    }
}

impl TryFrom<IndexMessage> for ProjectIndex {
    type Error = Invalid;

    fn try_from(
        IndexMessage { kind, ancestor, properties, .. }: IndexMessage,
    ) -> Result<ProjectIndex, Invalid> {
        require!(
            [NO_ANCESTOR, ALL_ANCESTORS].contains(&ancestor),
            "an index's ancestor must be NONE or ALL_ANCESTORS"
        );
        require!(!properties.is_empty(), "an index has no properties");
        let sort = |IndexedProperty { name, direction }| match direction {
            ASCENDING | DESCENDING => Ok(Sort { property: name.into(), descending: direction == DESCENDING }),
            _ => refuse!("the direction of an index's property must be ASCENDING or DESCENDING"),
        };
        let sorts = properties.into_iter().map(sort).collect::<Result<_, _>>()?;
        Ok(ProjectIndex { index: Index::declared(kind, sorts)?, has_ancestor: ancestor == ALL_ANCESTORS })
    }
}
