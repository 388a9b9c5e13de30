//! Where a backup is, and the key that opens it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use url::Url;

use crate::s3::{Variables, environment};
use crate::{Error, Result};

const MIN_KEY_BYTES: usize = 16;

/// Where a backup is, and the secrets that reach and open it. From version 14 it is stored and sent only
/// [without them](Location::without_secrets).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// It begins with `file:///` or `s3://`.
    pub url: String,
    /// Variables such as `AWS_ACCESS_KEY_ID`. They outrank those of the process that uses the bucket.
    pub variables: BTreeMap<String, String>,
    /// What the files are encrypted with.
    pub key: Option<[u8; 32]>,
    /// A file of such variables, which may be absent. They outrank only those of the process, and each request reads them anew.
    #[serde(skip)]
    pub credentials_file: Option<PathBuf>,
}

/// Tells one key from another, and gives nothing of it away.
///
/// It names the key in the operator's file, and is independent of the backup's label, which names only the first.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFingerprint([u8; 32]);

impl Location {
    /// The location at this URL, with this process's `AWS_` variables, and the key in a file that has these contents.
    pub fn new(url: &str, key_file: Option<&[u8]>) -> Result<Location> {
        refuse_login("the backup's URL", url)?;
        let url = parse(url)?;
        let variables = if url.scheme() == "s3" { environment() } else { Variables::new() };
        refuse_logins(&variables)?;
        let key = key_file.map(derive_key).transpose()?;
        Ok(Location {
            url: url.as_str().trim_end_matches('/').into(),
            variables,
            key,
            credentials_file: None,
        })
    }

    /// Only its URL.
    pub fn without_secrets(&self) -> Location {
        Location { url: self.url.clone(), variables: Variables::new(), key: None, credentials_file: None }
    }

    /// Whether it has a key or any variable.
    pub fn has_secrets(&self) -> bool {
        self.key.is_some() || !self.variables.is_empty()
    }

    /// That of its key, if it has one.
    pub fn fingerprint(&self) -> Option<KeyFingerprint> {
        self.key.map(|key| KeyFingerprint(blake3::derive_key("quorate backup key fingerprint", &key)))
    }
}

pub fn refuse_logins(variables: &Variables) -> Result<()> {
    let mut endpoints = variables.iter().filter(|(name, _)| name.contains("ENDPOINT"));
    endpoints.try_for_each(|(name, value)| refuse_login(name, value))
}

/// Errors quote addresses, so none may hold a secret. That may have a slash, which no parser of URLs expects there.
fn refuse_login(what: &str, address: &str) -> Result<()> {
    let host = address.split_once(":/").and_then(|(_, rest)| rest.split('/').find(|it| !it.is_empty()));
    if address.contains('@') && !address.starts_with("file:///") && host.is_none_or(|it| it.contains(':')) {
        return Err(Error::Refused(format!(
            "{what} must hold no password. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        )));
    }
    Ok(())
}

/// A key in text is the same whatever line ends and byte order mark an editor has given it.
fn derive_key(file: &[u8]) -> Result<[u8; 32]> {
    let words = str::from_utf8(file)
        .map(|text| String::from_iter(text.trim_start_matches('\u{feff}').split_whitespace()));
    let secret = words.as_ref().map_or(file, String::as_bytes);
    if secret.len() < MIN_KEY_BYTES {
        let why = format!("a key needs at least {MIN_KEY_BYTES} bytes. Make one with `openssl rand -hex 32`");
        return Err(Error::Refused(why));
    }
    Ok(blake3::derive_key("quorate backup key", secret))
}

pub fn parse(text: &str) -> Result<Url> {
    let is_known = |url: &Url| match url.scheme() {
        "file" => text.starts_with("file:///") && url.path() != "/",
        "s3" => url.has_host() && url.username().is_empty() && url.port().is_none(),
        _ => false,
    };
    let url = Url::parse(text).ok().filter(|url| is_known(url) && url.query().or(url.fragment()).is_none());
    url.ok_or_else(|| {
        Error::Refused(format!(
            "{text:?} is no backup's URL. Write file:///ABSOLUTE/FOLDER or s3://BUCKET/PREFIX"
        ))
    })
}
