//! A token's secret, its hash, and what it allows.

use std::fmt;

use serde::{Deserialize, Serialize};
use tonic::Status;

/// What a token may do. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Look up, query, and run transactions that write nothing.
    Read,
    /// Commit mutations, and allocate ids.
    Write,
    /// Use the console and the operator's endpoints, and manage tokens.
    Admin,
}

impl fmt::Display for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// What a token may do, and in which projects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// What it may do.
    pub access: Access,
    /// The projects, or `None` for all of them.
    pub projects: Option<Vec<String>>,
    /// Whether it may make snapshot reads at a node that reaches no majority, and so cannot know that it is revoked.
    #[serde(default)]
    pub reads_without_majority: bool,
    /// Whether the reads of its read-write transactions are provisional.
    #[serde(default)]
    pub provisional_reads: bool,
}

impl Grant {
    /// The grant of a root token.
    pub const EVERYTHING: Grant = Grant {
        access: Access::Admin,
        projects: None,
        reads_without_majority: false,
        provisional_reads: false,
    };

    /// Whether its read-write transactions read provisionally. A reader's never do, since they cannot have a log check them.
    pub fn reads_provisionally(&self, gateway_asks: bool) -> bool {
        self.access >= Access::Write && (self.provisional_reads || gateway_asks)
    }

    /// Fails unless this grant gives that access to the project. `project` is `None` for what concerns the whole
    /// cluster, and so every project.
    pub fn check(&self, access: Access, project: Option<&str>) -> Result<(), Status> {
        let listed = |projects: &Vec<String>| projects.iter().any(|listed| Some(listed.as_str()) == project);
        if self.access >= access && self.projects.as_ref().is_none_or(listed) {
            return Ok(());
        }
        let what = project.map_or("all projects".into(), |project| format!("project {project}"));
        Err(Status::permission_denied(format!(
            "this needs a token with {access} access to {what}. Nothing was done."
        )))
    }
}

/// All that is ever stored of a secret. A secret is 256 random bits, so a fast hash is enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hash([u8; blake3::OUT_LEN]);

impl Hash {
    /// Lets people and scanners know a secret when they see one.
    pub const SECRET_PREFIX: &str = "quorate_";

    /// How many of its hexadecimal digits make a token's id.
    pub const ID_DIGITS: usize = 12;

    /// The hash of a secret.
    pub fn of(secret: &[u8]) -> Hash {
        Hash(blake3::hash(secret).into())
    }

    /// A new secret, and its hash.
    pub fn draw() -> (String, Hash) {
        let [high, low] = [unguessable(), unguessable()].map(u128::from_le_bytes);
        let secret = format!("{}{high:032x}{low:032x}", Hash::SECRET_PREFIX);
        let hash = Hash::of(secret.as_bytes());
        (secret, hash)
    }

    /// Parses 64 hexadecimal digits.
    pub fn from_hex(hex: &str) -> Option<Hash> {
        blake3::Hash::from_hex(hex).ok().map(|hash| Hash(hash.into()))
    }

    /// The hash as 64 hexadecimal digits.
    pub fn to_hex(self) -> String {
        blake3::Hash::from(self.0).to_string()
    }

    /// What people call a token by.
    pub fn id(self) -> String {
        self.to_hex()[..Hash::ID_DIGITS].to_owned()
    }

    /// Whether `id` is this token's, or is a longer beginning of its hash.
    pub fn has_id(self, id: &str) -> bool {
        id.len() >= Hash::ID_DIGITS && blake3::Hash::from(self.0).to_hex().starts_with(id)
    }
}

/// Sixteen bytes from a generator that is fit for secrets.
pub fn unguessable() -> [u8; 16] {
    rand::random()
}

/// The refusal of a request that shows no good token.
pub fn unauthenticated() -> Status {
    Status::unauthenticated(
        "the token is missing, unknown or revoked. Nothing was done. Send `Authorization: Bearer TOKEN` \
         with one from `quorate token create`; in a browser, give it as the password.",
    )
}
