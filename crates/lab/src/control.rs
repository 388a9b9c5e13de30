//! The demo's control socket: one line of JSON in, one line out.
//!
//! It is a Unix socket in the demo's folder, so only someone who may write there can break things.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};

use crate::load::Load;
use crate::{Fault, Region};

const MAX_REQUEST_BYTES: u64 = 4096;

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "request", rename_all = "kebab-case")]
pub enum Request {
    Nodes,
    Gateways,
    Traffic,
    /// The faults and loads in force, for the console.
    State,
    Load {
        load: Load,
        on: bool,
    },
    /// The nodes are ready, so the gateways can start.
    StartGateways,
    /// All is ready: write `cluster.json`.
    Announce,
    Inject(Fault),
    AddNode {
        region: Region,
    },
}

/// A socket's path may have 108 bytes at most, so it is named through its open folder.
fn socket_path(dir: &File) -> PathBuf {
    format!("/proc/{}/fd/{}/control.sock", std::process::id(), dir.as_raw_fd()).into()
}

pub async fn call<T: DeserializeOwned>(dir: &Path, request: &Request) -> Result<T> {
    let connect = async { UnixStream::connect(socket_path(&File::open(dir)?)).await };
    let mut socket = connect.await.map_err(|error| {
        let dir = dir.display();
        anyhow!("no demo is running in {dir}: {error}. Start one with `quorate demo --dir {dir}`")
    })?;
    socket.write_all(format!("{}\n", serde_json::to_string(request)?).as_bytes()).await?;
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).await?;
    let reply: Result<T, String> =
        serde_json::from_slice(&reply).context("the demo stopped before it answered")?;
    reply.map_err(|why| anyhow!(why))
}

pub struct Listener {
    socket: UnixListener,
    dir: File,
}

impl Listener {
    /// The caller has locked the folder, so a socket that is there already is a dead demo's.
    pub fn bind(dir: &Path) -> Result<Self> {
        let dir = File::open(dir)?;
        let _ = fs::remove_file(socket_path(&dir));
        let socket = UnixListener::bind(socket_path(&dir)).context("cannot make the control socket")?;
        Ok(Self { socket, dir })
    }

    /// Good in any process of this user, for as long as the listener lives.
    pub fn path(&self) -> PathBuf {
        socket_path(&self.dir)
    }

    pub async fn accept(&self) -> Call {
        loop {
            match self.socket.accept().await {
                Ok((socket, _)) => return Call(socket),
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let _ = fs::remove_file(socket_path(&self.dir));
    }
}

pub struct Call(UnixStream);

impl Call {
    pub async fn answer(mut self, handle: impl AsyncFnOnce(Request) -> Result<serde_json::Value>) {
        let reply = async {
            let mut line = String::new();
            BufReader::new((&mut self.0).take(MAX_REQUEST_BYTES)).read_line(&mut line).await?;
            handle(serde_json::from_str(&line).context("the demo does not understand the request")?).await
        };
        let reply = serde_json::json!(reply.await.map_err(|error| format!("{error:#}")));
        // A caller that has left needs no answer.
        let _ = self.0.write_all(format!("{reply}\n").as_bytes()).await;
    }
}
