//! A folder or a bucket, with calls that block and errors that name the file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Instant;
use std::{fs, io};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload};

use crate::error::with_cause;
use crate::link::{Link, block_on};
use crate::location::parse;
use crate::s3::{self, Variables};
use crate::{Error, Location, Patience, Result};

type Client = Arc<dyn ObjectStore>;

/// The files under one URL.
pub struct Bucket {
    location: Location,
    /// The last client, with the variables that it was made from.
    client: Mutex<Option<([Variables; 3], Client)>>,
    link: Arc<Link>,
    root: Path,
    pub url: String,
    pub patience: Option<Patience>,
}

impl Bucket {
    /// Fails if the location lacks credentials. It sends nothing.
    pub fn open(location: &Location) -> Result<Bucket> {
        let url = parse(&location.url)?;
        let root = Path::from_url_path(url.path())
            .map_err(|it| Error::Refused(format!("cannot use {url}: {it}")))?;
        let (link, url, location) = (Link::to(&location.url), location.url.clone(), location.clone());
        let bucket = Bucket { location, client: Mutex::default(), link, root, url, patience: None };
        bucket.client().map(drop).map(|()| bucket)
    }

    pub fn is_folder(&self) -> bool {
        self.url.starts_with("file:")
    }

    /// A client with the credentials that count now, so that they can be changed while a node runs.
    fn client(&self) -> Result<Client> {
        if self.is_folder() {
            return Ok(Arc::new(LocalFileSystem::new().with_fsync(true)));
        }
        let variables = s3::variables_for(&self.location)?;
        let mut last = self.client.lock().expect("no thread panics");
        if let Some((_, client)) = last.as_ref().filter(|(of, _)| *of == variables) {
            return Ok(client.clone());
        }
        let client = s3::client(&parse(&self.url)?, &variables, self.location.credentials_file.as_deref())?;
        Ok(last.insert((variables, Arc::new(client))).1.clone())
    }

    fn path(&self, name: &str) -> Path {
        self.root.parts().chain(name.split('/').map(Into::into)).collect()
    }

    pub fn damaged(&self, name: &str, problem: impl Into<String>) -> Error {
        Error::Damaged { file: format!("{}/{name}", self.url), problem: problem.into() }
    }

    /// A file of a newer release or of a later key must not count as damaged, since writers give those up.
    pub fn unreadable(&self, name: &str, problem: &str) -> Error {
        let error = self.damaged(name, problem);
        if [crate::seal::NEWER, crate::seal::LATER_KEY].contains(&problem) {
            Error::Refused(error.to_string())
        } else {
            error
        }
    }

    fn explain(&self, name: &str, error: object_store::Error) -> Error {
        let file = format!("{}/{name}", self.url);
        match error {
            object_store::Error::AlreadyExists { .. } => Error::Rival(file),
            error => Error::Unreachable { file, why: with_cause(&error) },
        }
    }

    /// Makes a read, and repeats it for as long as the patience lasts. The result is `None` if the file is missing.
    async fn read<T>(
        &self,
        name: &str,
        request: impl AsyncFn(Client) -> object_store::Result<T>,
    ) -> Result<Option<T>> {
        use object_store::Error::{Generic, NotFound};

        let began = Instant::now();
        loop {
            let error = match self.client() {
                // Somebody may be writing the file of credentials.
                Err(error) => error,
                Ok(client) => match request(client).await {
                    // A server that denies access is not among these. Nor is a folder's bad block or wrong permission going to pass.
                    Err(error @ Generic { .. }) if !self.is_folder() => self.explain(name, error),
                    Err(NotFound { .. }) => return Ok(None),
                    answer => {
                        self.patience.iter().for_each(Patience::relax);
                        return answer.map(Some).map_err(|error| self.explain(name, error));
                    }
                },
            };
            match &self.patience {
                Some(patience) if patience.pause(began, &error).await => {}
                _ => return Err(error),
            }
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
        let get = async |client: Client| client.get(&self.path(name)).await?.bytes().await;
        block_on(self.read(name, async |client| self.link.carry(0, get(client)).await))
    }

    pub fn exists(&self, name: &str) -> Result<bool> {
        let head = async |client: Client| self.link.carry(0, client.head(&self.path(name))).await;
        block_on(self.read(name, head)).map(|it| it.is_some())
    }

    /// Parts of a file, all of which it must have.
    pub async fn get_ranges(&self, name: &str, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let (path, bytes) = (self.path(name), ranges.iter().map(|it| it.end - it.start).sum());
        let get = async |client: Client| self.link.carry(bytes, client.get_ranges(&path, ranges)).await;
        self.read(name, get).await?.ok_or_else(|| self.damaged(name, "is missing"))
    }

    /// Up to so many of a file's first bytes, unless it is missing. It tries once, and any task may wait for it.
    pub async fn start_of(&self, name: &str, bytes: u64) -> Result<Option<Bytes>> {
        let (client, path) = (self.client()?, self.path(name));
        match self.link.carry(0, client.get_range(&path, 0..bytes)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            // No range of an empty file can be read.
            Err(_) if self.link.carry(0, client.head(&path)).await.is_ok_and(|it| it.size == 0) => {
                Ok(Some(Bytes::new()))
            }
            read => read.map(Some).map_err(|it| self.explain(name, it)),
        }
    }

    pub fn put(&self, name: &str, parts: Vec<Bytes>, mode: PutMode) -> Result<()> {
        let (path, payload) = (self.path(name), PutPayload::from_iter(parts));
        self.call(payload.content_length() as u64, self.client()?.put_opts(&path, payload, mode.into()))
            .map(drop)
            .map_err(|it| self.explain(name, it))
    }

    /// The size of each file in a folder whose name is a number.
    pub fn list(&self, folder: &str) -> Result<BTreeMap<u64, u64>> {
        let list = async |client: Client| {
            // A long list takes many requests, so each step has a deadline of its own.
            let mut files = self.link.carry(0, async { Ok(client.list(Some(&self.path(folder)))) }).await?;
            let mut sizes = BTreeMap::new();
            while let Some(file) = self.link.carry(0, files.try_next()).await? {
                let number = file.location.filename().and_then(|name| name.parse::<u64>().ok());
                sizes.extend(number.map(|number| (number, file.size)));
            }
            Ok(sizes)
        };
        let sizes = block_on(self.read(folder, list))?;
        sizes.ok_or_else(|| Error::Unreachable {
            file: format!("{}/{folder}", self.url),
            why: "it cannot be listed".into(),
        })
    }

    /// Deletes what interrupted writes have left of the files with numbers up to `last`. In a folder, the library writes `NAME#1`
    /// and then gives that its name. It neither lists nor deletes such a file.
    ///
    /// The outer error is that of the listing, and the inner one says that such a file stays.
    pub fn delete_unfinished(&self, folder: &str, last: u64) -> Result<Result<()>> {
        if !self.is_folder() {
            return Ok(Ok(()));
        }
        let is_doomed = move |name: &str| {
            name.split_once('#').is_some_and(|(number, _)| number.parse().is_ok_and(|it: u64| it <= last))
        };
        let unless_gone = |error: io::Error| match error.kind() {
            io::ErrorKind::NotFound => Ok(()),
            _ => Err(object_store::Error::Generic { store: "folder", source: error.into() }),
        };
        let delete =
            move |path| match fs::read_dir(path).and_then(|files| files.collect::<io::Result<Vec<_>>>()) {
                Ok(files) => {
                    let doomed = files.iter().filter(|it| it.file_name().to_str().is_some_and(is_doomed));
                    Ok(Vec::from_iter(doomed.map(|it| fs::remove_file(it.path()).or_else(unless_gone)))
                        .into_iter()
                        .collect::<object_store::Result<()>>())
                }
                Err(error) => unless_gone(error).map(Ok),
            };
        let deleting = async {
            let path = LocalFileSystem::new().path_to_filesystem(&self.path(folder))?;
            tokio::task::spawn_blocking(move || delete(path)).await?
        };
        let explain = |error| self.explain(folder, error);
        self.call(0, deleting).map(|it| it.map_err(explain)).map_err(explain)
    }

    /// Deletes files of a folder. It is no error if they are gone already.
    pub fn delete(&self, folder: &str, names: impl Iterator<Item = String>) -> Result<()> {
        let paths = stream::iter(Vec::from_iter(names.map(|name| Ok(self.path(&name))))).boxed();
        let explain = |error| self.explain(folder, error);
        let client = self.client()?;
        let mut deleting = self.call(0, async { Ok(client.delete_stream(paths)) }).map_err(explain)?;
        loop {
            match self.call(0, deleting.try_next()) {
                Ok(Some(_)) | Err(object_store::Error::NotFound { .. }) => {}
                end => return end.map(drop).map_err(explain),
            }
        }
    }
}
