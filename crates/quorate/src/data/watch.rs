//! `quorate watch`.

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use prost::Message;
use quorate_json::Form;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Common;
use super::notation::show_key;
use crate::client::Client;
use crate::output::{printable, remark};

/// A server that has sent no heartbeat for this long is taken to be lost.
const SILENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(500);

/// Print a line whenever a key's group has changed, until Ctrl-C.
///
/// The line has the key and the group's new version. Several writes may share one. If the connection breaks, the command
/// connects again, and misses nothing.
#[derive(clap::Args)]
pub struct Args {
    /// Any key of the group, such as User/ada
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<String>,
    /// Begin with a line if the group has changed since this version [default: the present one]
    #[arg(long, value_name = "VERSION")]
    since: Option<u64>,
    #[command(flatten)]
    common: Common,
}

/// One line of the server's.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Line {
    Changes(Vec<Change>),
    Error { status: String, message: String },
}

#[derive(Deserialize)]
struct Change {
    group: usize,
    version: String,
}

pub fn run(Args { keys, since, common }: Args) -> Result<()> {
    ensure!(
        since.is_none() || keys.len() == 1,
        "each group has versions of its own, so --since takes one key"
    );
    let (keys, form) = (common.keys(&keys)?, Form::of("Key").expect("Datastore has keys"));
    let mut groups = Vec::new();
    for key in &keys {
        let mut encoded = Vec::new();
        form.write_json(&key.encode_to_vec(), &mut encoded)?;
        groups.push(
            json!({ "key": serde_json::from_slice::<Value>(&encoded)?, "version": since.unwrap_or(0) }),
        );
    }
    let (mut client, mut has_begun, mut is_broken) = (common.target.connect()?, false, false);
    loop {
        let request = json!({ "databaseId": common.partition().database_id, "groups": groups });
        let ((sender, lines), path) = (sync_channel(1), format!("/v1/projects/{}:watch", common.project));
        let own = client.clone();
        std::thread::spawn(move || {
            listen(&own, &path, &request, &sender).map_err(|why| sender.send(Err(why)))
        });
        let failure = loop {
            let changes =
                match lines.recv_timeout(SILENCE).unwrap_or_else(|_| Err(anyhow!("the server is silent"))) {
                    Ok(Line::Changes(changes)) => changes,
                    Ok(Line::Error { status, message }) if status == "UNAVAILABLE" => break anyhow!(message),
                    Ok(Line::Error { status, message }) => bail!("{status}: {message}"),
                    Err(failure) => break failure,
                };
            for Change { group, version } in changes {
                let (key, version) = (show_key(&keys[group]), version.parse::<u64>()?);
                groups[group]["version"] = version.into();
                let line = match common.json {
                    _ if !has_begun && since.is_none() => {
                        remark!("watching {key} from version {version}");
                        continue;
                    }
                    true => json!({ "key": key, "version": version }).to_string(),
                    false => format!("{key} {version}"),
                };
                match writeln!(std::io::stdout(), "{}", printable(&line)) {
                    // Unlike other commands, this one would never end by itself.
                    Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                    written => written?,
                }
            }
            (has_begun, is_broken) = (true, false);
        };
        ensure!(has_begun, failure);
        if !std::mem::replace(&mut is_broken, true) {
            remark!("connecting again: {failure:#}");
        }
        std::thread::sleep(PAUSE);
        client = common.target.connect().unwrap_or(client);
    }
}

/// Passes the server's lines on. It has a thread of its own, since a read has no limit on its silence.
fn listen(client: &Client, path: &str, request: &Value, sender: &SyncSender<Result<Line>>) -> Result<()> {
    for line in BufReader::new(client.stream(path, request)?).lines() {
        let line = line?;
        let parsed = serde_json::from_str(&line).map_err(|_| anyhow!(line));
        ensure!(sender.send(parsed).is_ok(), "nobody listens");
    }
    bail!("the server has closed the connection")
}
