//! The demo's control socket: one line of JSON in, one line out.
//!
//! It is a Unix socket in the demo's folder, so only someone who may write there can break things.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::{Fault, Region};

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "request", rename_all = "kebab-case")]
pub enum Request {
    Nodes,
    Traffic,
    Inject(Fault),
    AddNode { region: Region },
}

/// A socket's path may have 108 bytes at most, so it is named through its open folder.
fn socket_path(dir: &File) -> PathBuf {
    format!("/proc/self/fd/{}/control.sock", dir.as_raw_fd()).into()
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
