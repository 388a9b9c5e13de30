//! A folder or a bucket, with calls that block and errors that name the file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::link::{Link, block_on};
use crate::{Error, Result};

const MIN_KEY_BYTES: usize = 16;
/// After that, the next round or another node tries again.
const RETRY_FOR: Duration = Duration::from_secs(10);

/// Where a backup is, and the secrets that reach and open it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// It begins with `file:///` or `s3://`.
    pub url: String,
    /// Variables such as `AWS_ACCESS_KEY_ID`. They outrank those of the process that uses the bucket.
    pub variables: BTreeMap<String, String>,
    /// What the files are encrypted with.
    pub key: Option<[u8; 32]>,
}

impl Location {
    /// The location at this URL, with this process's `AWS_` variables, and the key in a file that has these contents.
    pub fn new(url: &str, key_file: Option<&[u8]>) -> Result<Location> {
        refuse_login("the backup's URL", url)?;
        let url = parse(url)?;
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        let is_used =
            |name: &str| name.starts_with("AWS_") && config_key(name).is_some() && url.scheme() == "s3";
        let variables = BTreeMap::from_iter(variables.filter(|(name, _)| is_used(name)));
        let mut endpoints = variables.iter().filter(|(name, _)| name.contains("ENDPOINT"));
        endpoints.try_for_each(|(name, value)| refuse_login(name, value))?;
        let key = key_file.map(derive_key).transpose()?;
        Ok(Location { url: url.as_str().trim_end_matches('/').into(), variables, key })
    }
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

fn config_key(variable: &str) -> Option<AmazonS3ConfigKey> {
    variable.to_ascii_lowercase().parse().ok()
}

fn parse(text: &str) -> Result<Url> {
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

fn s3(location: &Location, url: &Url) -> Result<impl ObjectStore> {
    use AmazonS3ConfigKey::*;

    #[allow(deprecated, reason = "ring is the one library for cryptography")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let variables = location.variables.iter().filter_map(|(name, value)| Some((config_key(name)?, value)));
    let builder = variables.fold(AmazonS3Builder::from_env(), |it, (key, value)| it.with_config(key, value));
    // Without any, the library would ask whatever answers at the address of EC2's metadata service.
    let sources = [
        AccessKeyId,
        WebIdentityTokenFile,
        ContainerCredentialsRelativeUri,
        ContainerCredentialsFullUri,
        MetadataEndpoint,
    ];
    if sources.iter().all(|key| builder.get_config_value(key).is_none()) {
        return Err(Error::Refused(format!(
            "there are no credentials for {url}. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL for a server \
             other than Amazon's"
        )));
    }
    let retry = RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() };
    // Only an endpoint that the operator has written with http:// is reached without TLS.
    let builder =
        builder.with_bucket_name(url.host_str().unwrap_or_default()).with_allow_http(true).with_retry(retry);
    // The library would end every request after 30 s, however large it is. The link has the deadlines.
    let timeout = Client(ClientConfigKey::Timeout);
    let mut names =
        location.variables.keys().cloned().chain(std::env::vars_os().flat_map(|it| it.0.into_string()));
    let is_chosen = names.any(|name| name.starts_with("AWS_") && config_key(&name) == Some(timeout));
    let builder = if is_chosen { builder } else { builder.with_config(timeout, "1 day") };
    builder.build().map_err(|error| Error::Refused(format!("cannot use {url}: {}", with_cause(&error))))
}

/// The library's message leaves out the first cause, such as that the machine has no certificate authorities.
fn with_cause(error: &dyn std::error::Error) -> String {
    let cause = std::iter::successors(error.source(), |it| it.source()).last().map(ToString::to_string);
    let said = error.to_string();
    cause.filter(|cause| !said.contains(cause)).map_or(said.clone(), |cause| format!("{said}: {cause}"))
}

/// The files under one URL.
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    link: Arc<Link>,
    root: Path,
    pub url: String,
}

impl Bucket {
    pub fn open(location: &Location) -> Result<Bucket> {
        let url = parse(&location.url)?;
        let root = Path::from_url_path(url.path())
            .map_err(|it| Error::Refused(format!("cannot use {url}: {it}")))?;
        let store: Arc<dyn ObjectStore> = match url.scheme() {
            "file" => Arc::new(LocalFileSystem::new().with_fsync(true)),
            _ => Arc::new(s3(location, &url)?),
        };
        Ok(Bucket { store, link: Link::to(&location.url), root, url: location.url.clone() })
    }

    fn path(&self, name: &str) -> Path {
        self.root.parts().chain(name.split('/').map(Into::into)).collect()
    }

    pub fn damaged(&self, name: &str, problem: impl Into<String>) -> Error {
        Error::Damaged { file: format!("{}/{name}", self.url), problem: problem.into() }
    }

    /// A file of a newer release must not count as damaged, since writers give those up.
    pub fn unreadable(&self, name: &str, problem: &str) -> Error {
        let error = self.damaged(name, problem);
        if problem == crate::seal::NEWER { Error::Refused(error.to_string()) } else { error }
    }

    fn explain(&self, name: &str, error: object_store::Error) -> Error {
        let file = format!("{}/{name}", self.url);
        match error {
            object_store::Error::AlreadyExists { .. } => Error::Rival(file),
            error => Error::Unreachable { file, why: with_cause(&error) },
        }
    }

    fn explain_read(&self, name: &str, error: object_store::Error) -> Error {
        match error {
            object_store::Error::NotFound { .. } => self.damaged(name, "is missing"),
            error => self.explain(name, error),
        }
    }

    fn call<T>(
        &self,
        bytes: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        block_on(self.link.carry(bytes, request))
    }

    /// A whole file, unless it is missing.
    pub fn get(&self, name: &str) -> Result<Option<Bytes>> {
        match self.call(0, async { self.store.get(&self.path(name)).await?.bytes().await }) {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            bytes => bytes.map(Some).map_err(|error| self.explain(name, error)),
        }
    }

    pub fn exists(&self, name: &str) -> Result<bool> {
        match self.call(0, self.store.head(&self.path(name))) {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true).map_err(|error| self.explain(name, error)),
        }
    }

    /// Parts of a file, all of which it must have.
    pub async fn get_ranges(&self, name: &str, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let (path, bytes) = (self.path(name), ranges.iter().map(|it| it.end - it.start).sum());
        self.link
            .carry(bytes, self.store.get_ranges(&path, ranges))
            .await
            .map_err(|error| self.explain_read(name, error))
    }

    pub fn put(&self, name: &str, parts: Vec<Bytes>, mode: PutMode) -> Result<()> {
        let (path, payload) = (self.path(name), PutPayload::from_iter(parts));
        self.call(payload.content_length() as u64, self.store.put_opts(&path, payload, mode.into()))
            .map(drop)
            .map_err(|it| self.explain(name, it))
    }

    /// The size of each file in a folder whose name is a number.
    pub fn list(&self, folder: &str) -> Result<BTreeMap<u64, u64>> {
        let explain = |error| self.explain(folder, error);
        // A long list takes many requests, so each step has a deadline of its own.
        let mut files =
            self.call(0, async { Ok(self.store.list(Some(&self.path(folder)))) }).map_err(explain)?;
        let mut sizes = BTreeMap::new();
        while let Some(file) = self.call(0, files.try_next()).map_err(explain)? {
            sizes.extend(
                file.location.filename().and_then(|name| Some((name.parse::<u64>().ok()?, file.size))),
            );
        }
        Ok(sizes)
    }

    /// Deletes files of a folder. It is no error if they are gone already.
    pub fn delete(&self, folder: &str, names: impl Iterator<Item = String>) -> Result<()> {
        let paths = stream::iter(Vec::from_iter(names.map(|name| Ok(self.path(&name))))).boxed();
        let explain = |error| self.explain(folder, error);
        let mut deleting = self.call(0, async { Ok(self.store.delete_stream(paths)) }).map_err(explain)?;
        loop {
            match self.call(0, deleting.try_next()) {
                Ok(Some(_)) | Err(object_store::Error::NotFound { .. }) => {}
                end => return end.map(drop).map_err(explain),
            }
        }
    }
}
