//! Asking how a node is, as its operator would.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::NodeInfo;
use crate::process::LAST_LINE;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// The body of a node's answer to a plain HTTP GET. Any status but 200 is an error.
pub async fn get(endpoint: &str, path: &str) -> Result<String> {
    let exchange = async {
        let mut socket = TcpStream::connect(endpoint).await?;
        socket.write_all(format!("GET {path} HTTP/1.0\r\nHost: {endpoint}\r\n\r\n").as_bytes()).await?;
        let mut response = String::new();
        socket.read_to_string(&mut response).await.map(|_| response)
    };
    let response = tokio::time::timeout(PROBE_TIMEOUT, exchange).await.context("no answer")??;
    let (head, body) = response.split_once("\r\n\r\n").context("no HTTP answer")?;
    let status = head.split(' ').nth(1).unwrap_or_default();
    ensure!(status == "200", "{path} answers {status}: {}", body.trim());
    Ok(body.to_owned())
}

/// The count that a node or a gateway shows for a series, which is a name with all its labels, if it shows one.
pub async fn metric(endpoint: &str, series: &str) -> Result<Option<u64>> {
    let metrics = get(endpoint, "/metrics").await?;
    let count = metrics.lines().find_map(|line| line.strip_prefix(series.trim_end())?.strip_prefix(' '));
    count.map(|it| it.parse().with_context(|| format!("{series} is {it}, which is no count"))).transpose()
}

/// Says that a node has ended, with its last words.
pub fn obituary(node: &NodeInfo) -> String {
    let mut tail = Vec::new();
    if let Ok(mut log) = File::open(&node.log) {
        // A shorter log is read from its start.
        let _ = log.seek(SeekFrom::End(-1000));
        let _ = log.read_to_end(&mut tail);
    }
    let tail = String::from_utf8_lossy(&tail);
    let earlier_run = tail.rmatch_indices(LAST_LINE).nth(1).and_then(|(at, _)| tail[at..].split_once('\n'));
    let last_run = earlier_run.map_or(&*tail, |(_, rest)| rest);
    format!("{} has ended. The end of {}:\n{}", node.name, node.log.display(), last_run.trim())
}
