//! Checking keys, and finding their groups.

use std::fmt::Write;

use prost::Message;
use quorate_protocol::{GroupId, Tenant};

use crate::error::{refuse, require};
use crate::pb::key::path_element::IdType;
use crate::{Invalid, ordered, pb};

const MAX_KEY_BYTES: usize = 6 * 1024;
const MAX_ELEMENTS: usize = 100;
const MAX_NAME_BYTES: usize = 1500;

/// The project and database that a request names. Its keys must agree, or leave them out.
#[derive(Clone, Copy, Debug)]
pub struct Scope<'a> {
    project: &'a str,
    database: &'a str,
    is_the_clusters: bool,
}

impl<'a> Scope<'a> {
    pub fn new(project: &'a str, database: &'a str) -> Result<Scope<'a>, Invalid> {
        require!(!project.is_empty(), "the request names no project");
        check_dimension("project", project, ":~")?;
        check_dimension("database", database, "")?;
        Ok(Scope { project, database, is_the_clusters: false })
    }

    /// Stands for the project wherever a node shares its time among projects.
    pub fn tenant(self) -> Tenant {
        if self.is_the_clusters { Tenant::default() } else { tenant_of(self.project.as_bytes()) }
    }

    /// For the cluster's own data. Its requests never share a limit with a client's, whatever project that names.
    #[must_use]
    pub fn of_the_cluster(self) -> Scope<'a> {
        Scope { is_the_clusters: true, ..self }
    }

    /// Checks a key for AllocateIds (`complete` false) or ReserveIds, and fills in its partition.
    pub fn check_writable(self, key: &mut pb::Key, complete: bool) -> Result<(), Invalid> {
        self.check_own(key, complete)?;
        let partition =
            key.partition_id.iter().flat_map(|id| [&id.project_id, &id.database_id, &id.namespace_id]);
        let names = key.path.iter().filter_map(|element| match &element.id_type {
            Some(IdType::Name(name)) => Some(name),
            _ => None,
        });
        let mut parts = partition.chain(names).chain(key.path.iter().map(|element| &element.kind));
        require!(
            !parts.any(|part| is_reserved(part)),
            "the key {} is reserved: no part of it may begin and end with two underscores",
            describe(key)
        );
        Ok(())
    }

    /// Checks the key of an entity that the request reads or writes, and fills in its partition.
    pub(crate) fn check_own(self, key: &mut pb::Key, complete: bool) -> Result<(), Invalid> {
        self.check_any(key)?;
        match (complete, is_complete(key)) {
            (true, false) => refuse!("the key {} is incomplete: it needs an id or a name", describe(key)),
            (false, true) => {
                refuse!("the key {} is complete, so no id can be allocated for it", describe(key))
            }
            _ => key.partition_id.as_ref().map_or(Ok(()), |partition| self.check_partition(partition)),
        }
    }

    /// Checks a key that may be incomplete or another project's, and fills in its partition.
    pub(crate) fn check_any(self, key: &mut pb::Key) -> Result<(), Invalid> {
        let partition = key.partition_id.get_or_insert_default();
        if partition.project_id.is_empty() {
            partition.project_id = self.project.to_owned();
        }
        if partition.database_id.is_empty() && partition.project_id == self.project {
            partition.database_id = self.database.to_owned();
        }
        check_dimension("namespace", &partition.namespace_id, "")?;
        check_path(&key.path)?;
        let size = key.encoded_len();
        require!(size <= MAX_KEY_BYTES, "a key has {size} bytes, and the most is {MAX_KEY_BYTES}");
        Ok(())
    }

    pub(crate) fn check_partition(self, partition: &pb::PartitionId) -> Result<(), Invalid> {
        let project = ("project", &partition.project_id, self.project);
        for (what, named, ours) in [project, ("database", &partition.database_id, self.database)] {
            require!(
                named.is_empty() || named == ours,
                "the request is for {what} {ours:?}, but names {what} {:?} too",
                shortened(named)
            );
        }
        Ok(())
    }
}

/// The tenant of the project with this name. Nobody can choose a name that is counted as another's.
pub fn tenant_of(project: &[u8]) -> Tenant {
    let mut number = [0; 8];
    number.copy_from_slice(&blake3::hash(project).as_bytes()[..8]);
    Tenant(u64::from_le_bytes(number))
}

fn check_dimension(what: &str, id: &str, also: &str) -> Result<(), Invalid> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || matches!(c, '.' | '-' | '_') || also.contains(c);
    require!(
        id.len() <= 100 && id.chars().all(allowed),
        "{:?} is not a {what} id: use at most 100 letters, digits, dots, hyphens and underscores",
        shortened(id)
    );
    Ok(())
}

fn check_path(path: &[pb::key::PathElement]) -> Result<(), Invalid> {
    require!(
        (1..=MAX_ELEMENTS).contains(&path.len()),
        "a key's path has {} elements, and must have 1 to {MAX_ELEMENTS}",
        path.len()
    );
    for (place, element) in path.iter().enumerate() {
        check_name("a kind", &element.kind)?;
        match &element.id_type {
            Some(IdType::Name(name)) => check_name("a key's name", name)?,
            Some(IdType::Id(0)) => refuse!("a key's id cannot be 0: leave it out to have one allocated"),
            None if place + 1 < path.len() => refuse!("an ancestor in a key's path has no id or name"),
            _ => {}
        }
    }
    Ok(())
}

/// The rule for kinds, and for the names of keys and properties.
pub(crate) fn check_name(what: &str, name: &str) -> Result<(), Invalid> {
    require!(
        (1..=MAX_NAME_BYTES).contains(&name.len()),
        "{what} has {} bytes, and must have 1 to {MAX_NAME_BYTES}",
        name.len()
    );
    Ok(())
}

pub(crate) fn is_reserved(name: &str) -> bool {
    name.len() >= 4 && name.starts_with("__") && name.ends_with("__")
}

pub(crate) fn is_complete(key: &pb::Key) -> bool {
    key.path.last().is_some_and(|last| last.id_type.is_some())
}

/// The group of a key whose partition is filled in.
pub fn group_of(key: &pb::Key) -> Result<GroupId, Invalid> {
    require!(key.path.first().is_some_and(|root| root.id_type.is_some()), "the key has no complete root");
    let mut id = [0; 16];
    id.copy_from_slice(&blake3::hash(&root_of(key)).as_bytes()[..16]);
    Ok(GroupId(id))
}

/// What names the group of `key`, in Datastore's order.
pub(crate) fn root_of(key: &pb::Key) -> Vec<u8> {
    let mut root = Vec::with_capacity(64);
    ordered::partition(&mut root, key);
    ordered::elements(&mut root, key.path.get(..1).unwrap_or_default());
    root
}

/// `User/ada/Event/42`, for messages.
pub fn describe(key: &pb::Key) -> String {
    let mut text = String::new();
    for element in &key.path {
        let _ = match &element.id_type {
            Some(IdType::Id(id)) => write!(text, "{}/{id}/", element.kind),
            Some(IdType::Name(name)) => write!(text, "{}/{name}/", element.kind),
            None => write!(text, "{}/?/", element.kind),
        };
    }
    text.pop();
    // The text ends up in logs and on terminals, where a line feed in a name could forge a line.
    let escape = |letter: char| {
        if letter.is_control() { letter.escape_default().collect() } else { String::from(letter) }
    };
    shortened(&text).chars().map(escape).collect()
}

/// Messages travel in HTTP/2 trailers, which clients keep small.
pub(crate) fn shortened(text: &str) -> &str {
    text.char_indices().nth(200).map_or(text, |(end, _)| &text[..end])
}
