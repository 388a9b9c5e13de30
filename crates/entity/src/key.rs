//! Checking keys, and finding their groups.

use std::cell::RefCell;
use std::fmt::Write;

use quorate_protocol::{GroupId, Tenant};

use crate::error::{refuse, require};
use crate::message::{Element, Id, Key, Partition};
use crate::short_bytes::ShortBytes;
use crate::{Invalid, ordered, pb};

/// The size of a key, as Datastore counts it or as it is encoded, whichever is less.
const MAX_KEY_BYTES: usize = 6 * 1024;
/// No key that Datastore accepts has a longer encoding.
const MAX_ENCODED_KEY_BYTES: usize = 7680;
const MAX_ELEMENTS: usize = 100;
const MAX_NAME_BYTES: usize = 1500;

/// The project and database that a request names. Its keys must agree, or leave them out.
#[derive(Clone, Copy, Debug)]
pub struct Scope<'a> {
    project: &'a [u8],
    database: &'a [u8],
    /// Who is charged for the request, if that is not its project.
    payer: Option<Tenant>,
    /// Every key is that of one of the request's own entities, so none can mean another database.
    has_only_own_keys: bool,
}

impl<'a> Scope<'a> {
    /// Checks the ids of a project and of one of its databases. The default database has an empty id.
    pub fn new(project: &'a str, database: &'a str) -> Result<Scope<'a>, Invalid> {
        let (project, database) = (project.as_bytes(), database.as_bytes());
        require!(!project.is_empty(), "the request names no project");
        check_dimension("project", project, b":~")?;
        check_dimension("database", database, b"")?;
        Ok(Scope { project, database, payer: None, has_only_own_keys: false })
    }

    /// The number that stands for the project wherever a node shares its time among projects.
    pub fn tenant(self) -> Tenant {
        self.payer.unwrap_or_else(|| tenant_of(self.project))
    }

    /// Marks the scope as that of the cluster's own data. Such requests never share a limit with a client's,
    /// whatever project the client names.
    #[must_use]
    pub fn of_the_cluster(self) -> Scope<'a> {
        self.charged_to(Tenant::default())
    }

    /// Has the scope's requests count as those of another project, on whose behalf they are made.
    #[must_use]
    pub fn charged_to(self, payer: Tenant) -> Scope<'a> {
        Scope { payer: Some(payer), ..self }
    }

    /// The scope for keys that can only be those of the request's own entities, even where they come as values.
    pub(crate) fn of_own_keys(self) -> Scope<'a> {
        Scope { has_only_own_keys: true, ..self }
    }

    /// Checks a key for AllocateIds (`complete` false) or ReserveIds, and fills in its partition.
    pub fn check_writable(self, key: &mut pb::Key, complete: bool) -> Result<(), Invalid> {
        let mut view = Key::from(&*key);
        self.check_unreserved(&mut view, complete)?;
        let checked = pb::Key::from(&view);
        drop(view);
        *key = checked;
        Ok(())
    }

    /// Checks the key of an entity that the request writes, and fills in its partition.
    pub(crate) fn check_unreserved(self, key: &mut Key<'a>, complete: bool) -> Result<(), Invalid> {
        self.check_own(key, complete)?;
        let is_outbox = |depth, kind: &[u8]| {
            depth > 0 && depth + 1 == key.path.len() && kind == crate::queue::OUTBOX_KIND
        };
        let has_reserved = |(depth, element): (usize, &Element)| {
            (is_reserved(element.kind) && !is_outbox(depth, element.kind))
                || matches!(element.id, Some(Id::Name(name)) if is_reserved(name))
        };
        require!(
            !key.partition.unwrap_or_default().parts().into_iter().any(is_reserved)
                && !key.path.iter().enumerate().any(has_reserved),
            "the key {} is reserved: no part of it may begin and end with two underscores",
            key.describe()
        );
        Ok(())
    }

    /// Checks the key of an entity that the request reads or writes, and fills in its partition.
    pub(crate) fn check_own(self, key: &mut Key<'a>, complete: bool) -> Result<(), Invalid> {
        self.of_own_keys().check_any(key)?;
        match (complete, key.is_complete()) {
            (true, false) => refuse!("the key {} is incomplete: it needs an id or a name", key.describe()),
            (false, true) => {
                refuse!("the key {} is complete, so no id can be allocated for it", key.describe())
            }
            _ => self.check_partition(key.partition.unwrap_or_default()),
        }
    }

    /// The group of an encoded key, unless a lookup would refuse that key, or would first have to encode it anew.
    pub fn group_of_encoded(self, key: &'a [u8]) -> Option<GroupId> {
        let mut key = Key::parse(key).ok()?;
        self.check_own(&mut key, true).and_then(|()| key.group()).ok()
    }

    /// Checks a key that may be incomplete or another project's, and fills in its partition. If it names its project,
    /// an empty database is the name of the default one.
    pub(crate) fn check_any(self, key: &mut Key<'a>) -> Result<(), Invalid> {
        let partition = key.partition.get_or_insert_default();
        let is_own =
            partition.project.is_empty() || (self.has_only_own_keys && partition.project == self.project);
        if is_own {
            partition.project = self.project;
            if partition.database.is_empty() {
                partition.database = self.database;
            }
        }
        check_dimension("namespace", partition.namespace, b"")?;
        check_path(&key.path)?;
        let size = match key.encoded_size() {
            encoded if encoded <= MAX_KEY_BYTES => encoded,
            // Datastore does not count the project and the database, which another project's key may have at any length.
            encoded if encoded <= MAX_ENCODED_KEY_BYTES => encoded.min(key.counted_size()),
            encoded => encoded,
        };
        require!(size <= MAX_KEY_BYTES, "a key has {size} bytes, and the most is {MAX_KEY_BYTES}");
        Ok(())
    }

    /// Checks the partition that a request names, and fills it in.
    pub(crate) fn own_partition(self, partition: Partition<'a>) -> Result<Partition<'a>, Invalid> {
        self.check_partition(partition)?;
        check_dimension("namespace", partition.namespace, b"")?;
        Ok(Partition { project: self.project, database: self.database, ..partition })
    }

    /// Checks that a partition names no other project or database than the request does.
    pub(crate) fn check_partition(self, partition: Partition) -> Result<(), Invalid> {
        let project = ("project", partition.project, self.project);
        for (what, named, ours) in [project, ("database", partition.database, self.database)] {
            require!(
                named.is_empty() || named == ours,
                "the request is for {what} {:?}, but names {what} {:?} too",
                shortened(ours),
                shortened(named)
            );
        }
        Ok(())
    }
}

/// The last bytes that a thread has hashed for one purpose, and their hash. A request names its project, and
/// often its group, several times, and comparing costs much less than a cryptographic hash.
struct LastHash(RefCell<Option<(ShortBytes, blake3::Hash)>>);

thread_local! {
    static LAST_PROJECT: LastHash = const { LastHash(RefCell::new(None)) };
    static LAST_ROOT: LastHash = const { LastHash(RefCell::new(None)) };
}

impl LastHash {
    /// The first `N` bytes of the hash of `bytes`.
    fn hash<const N: usize>(&self, bytes: &[u8]) -> [u8; N] {
        let mut last = self.0.borrow_mut();
        let hash = match &*last {
            Some((known, hash)) if **known == *bytes => *hash,
            // A name that is too long to be valid is not worth its memory.
            _ if bytes.len() > MAX_KEY_BYTES => blake3::hash(bytes),
            _ => last.insert((bytes.into(), blake3::hash(bytes))).1,
        };
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

/// The tenant of the project with this name. Nobody can choose a name that is counted as another's.
pub fn tenant_of(project: &[u8]) -> Tenant {
    Tenant(u64::from_le_bytes(LAST_PROJECT.with(|last| last.hash(project))))
}

/// Checks the id of a project, a database or a namespace, which may `also` have some further characters.
#[inline]
fn check_dimension(what: &str, id: &[u8], also: &[u8]) -> Result<(), Invalid> {
    /// Whether each byte may be part of any id.
    const ALLOWED: [bool; 256] = {
        let (mut allowed, mut byte) = ([false; 256], 0u8);
        while byte.is_ascii() {
            allowed[byte as usize] = byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'-' | b'_');
            byte += 1;
        }
        allowed
    };
    let allowed = |byte: &u8| ALLOWED[usize::from(*byte)] || also.contains(byte);
    require!(
        id.len() <= 100 && id.iter().all(allowed),
        "{:?} is not a {what} id: use at most 100 letters, digits, dots, hyphens and underscores",
        shortened(id)
    );
    Ok(())
}

fn check_path(path: &[Element]) -> Result<(), Invalid> {
    require!(
        (1..=MAX_ELEMENTS).contains(&path.len()),
        "a key's path has {} elements, and must have 1 to {MAX_ELEMENTS}",
        path.len()
    );
    for (place, element) in path.iter().enumerate() {
        check_name("a kind", element.kind)?;
        match element.id {
            Some(Id::Name(name)) => check_name("a key's name", name)?,
            Some(Id::Number(0)) => refuse!("a key's id cannot be 0: leave it out to have one allocated"),
            None if place + 1 < path.len() => refuse!("an ancestor in a key's path has no id or name"),
            _ => {}
        }
    }
    Ok(())
}

/// Checks the length of a kind, or of the name of a key or a property.
#[inline]
pub(crate) fn check_name(what: &str, name: impl AsRef<[u8]>) -> Result<(), Invalid> {
    let length = name.as_ref().len();
    require!(
        (1..=MAX_NAME_BYTES).contains(&length),
        "{what} has {length} bytes, and must have 1 to {MAX_NAME_BYTES}"
    );
    Ok(())
}

/// Whether Datastore keeps the name for its own use.
pub fn is_reserved(name: &[u8]) -> bool {
    matches!(name, [b'_', b'_', .., b'_', b'_'])
}

/// The group of a key whose partition is filled in.
pub fn group_of(key: &pb::Key) -> Result<GroupId, Invalid> {
    Key::from(key).group()
}

/// A key as error messages show it, such as `User/ada/Event/42`.
pub fn describe(key: &pb::Key) -> String {
    Key::from(key).describe()
}

impl Key<'_> {
    /// The group of a key whose partition is filled in.
    pub fn group(&self) -> Result<GroupId, Invalid> {
        require!(self.path.first().is_some_and(|root| root.id.is_some()), "the key has no complete root");
        Ok(GroupId(LAST_ROOT.with(|last| last.hash(&self.root()))))
    }

    /// The bytes that Datastore counts for the key.
    pub fn counted_size(&self) -> usize {
        let text = |text: &[u8]| text.len() + usize::from(!text.is_empty());
        let id = |id: Id| if let Id::Name(name) = id { text(name) } else { 8 };
        let path = self.path.iter().map(|element| text(element.kind) + element.id.map_or(0, id));
        16 + text(self.partition.unwrap_or_default().namespace) + path.sum::<usize>()
    }

    /// The partition and the root, which together name the key's group, encoded in Datastore's order.
    pub fn root(&self) -> ShortBytes {
        let mut root = ShortBytes::new();
        ordered::partition(&mut root, self);
        ordered::elements(&mut root, self.path.get(..1).unwrap_or_default());
        root
    }

    /// The key as error messages show it, such as `User/ada/Event/42`.
    #[cold]
    pub fn describe(&self) -> String {
        let mut text = String::new();
        for element in &self.path {
            let kind = String::from_utf8_lossy(element.kind);
            let _ = match element.id {
                Some(Id::Number(id)) => write!(text, "{kind}/{id}/"),
                Some(Id::Name(name)) => write!(text, "{kind}/{}/", String::from_utf8_lossy(name)),
                None => write!(text, "{kind}/?/"),
            };
        }
        text.pop();
        // The text ends up in logs and on terminals, where a line feed in a name could forge a line.
        let escape = |letter: char| {
            if letter.is_control() { letter.escape_default().collect() } else { String::from(letter) }
        };
        shortened(text.as_bytes()).chars().map(escape).collect()
    }
}

/// The first 200 characters of a name. Error messages travel in HTTP/2 trailers, which clients keep small.
#[cold]
pub(crate) fn shortened(text: &[u8]) -> String {
    String::from_utf8_lossy(text).chars().take(200).collect()
}
