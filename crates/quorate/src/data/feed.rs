//! `quorate feed`.

use std::io::{ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use prost::Message;
use quorate_entity::feed::{FeedPage, FeedRequest};
use quorate_entity::scan::{ScanGroupsRequest, ScanGroupsResponse};
use quorate_json::Form;
use rustix::io::Errno;

use super::Common;
use super::groups::{Selection, parse_part};
use crate::output::{printable, remark};

/// With `--once`, shards that are behind when all others have been read get this long.
const ONCE_WAITS_FOR: Duration = Duration::from_secs(60);
const TELL_EVERY: Duration = Duration::from_secs(10);

/// Print every change to a project's entities as a line of JSON, beginning with all that it has.
///
/// Apply the lines in order. Each names a "group", and has an "entity" to store, the key of a "deleted" one, or "reset",
/// which means: drop all that you have of this group. A line may come twice. Without --database or --namespace, the feed
/// covers all of them.
#[derive(clap::Args)]
#[command(after_help = "Example: quorate feed --project mail --kind Message --part 3/64 --position part3")]
pub struct Args {
    /// Only the entities of this kind. May be repeated
    #[arg(long = "kind", value_name = "KIND", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    kinds: Vec<String>,
    /// Only one of N equal parts of the groups. A copy of the position of 1/4 also serves 1/8 and 2/8
    #[arg(long, value_name = "I/N", value_parser = parse_part, default_value = "1/1")]
    part: (u32, u32),
    /// Go on from the position in this file, and save it there whenever lines have been written
    #[arg(long, value_name = "FILE")]
    position: Option<PathBuf>,
    /// End once all changes have been printed that were made before the command began
    #[arg(long)]
    once: bool,
    /// The least time between two looks at a shard that has nothing more
    #[arg(long, value_name = "MS", default_value_t = 1000, value_parser = clap::value_parser!(u64).range(10..=3_600_000))]
    interval_ms: u64,
    #[command(flatten)]
    common: Common,
}

pub fn run(Args { kinds, part, position: file, once, interval_ms, common }: Args) -> Result<()> {
    let position = file.as_deref().map(load).transpose()?.unwrap_or_default().into();
    let (client, mut feed) = (common.target.connect()?, FeedRequest { position, kinds });
    let (scan, interval) = (scan_of(part, &common), Duration::from_millis(interval_ms));
    let (mut began, mut lap, mut told, mut waiting) = (None, Instant::now(), None, None);
    loop {
        let request = ScanGroupsRequest { feed: Some(feed.clone()), ..scan.clone() };
        let response: ScanGroupsResponse = match client.insist(&common.project, "scanGroups", &request) {
            Err(error) if !once && client.may_pass(&error) => {
                remark!("still trying: {error:#}");
                continue;
            }
            response => response?,
        };
        let page = response.feed.context("the node runs a release that has no feed")?;
        // Unlike other commands, this one must know that its reader has left.
        let mut out = std::io::stdout().lock();
        match out.write_all(lines_of(&page)?.as_bytes()).and_then(|()| out.flush()) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
            written => written.context("cannot print the changes")?,
        }
        if let Some(file) = &file {
            sync(&out).context("cannot sync the printed changes, so the position was not saved")?;
            save(file, &page.position)
                .with_context(|| format!("cannot save the position in {}", file.display()))?;
        }
        if let Some(trouble) =
            page.troubles.first().filter(|_| told.is_none_or(|it: Instant| it.elapsed() > TELL_EVERY))
        {
            remark!("still trying: {trouble}");
            told = Some(Instant::now());
        }
        if once && page.complete_until >= *began.get_or_insert(page.time) {
            return Ok(());
        }
        if !page.has_more {
            let since = *waiting.get_or_insert_with(Instant::now);
            ensure!(
                !once || since.elapsed() < ONCE_WAITS_FOR,
                "some shards cannot be read, so changes may be missing. Run the command again with the same position"
            );
            std::thread::sleep(if once { interval / 10 } else { interval }.saturating_sub(lap.elapsed()));
            lap = Instant::now();
        }
        feed.position = page.position.into();
    }
}

fn scan_of((part, parts): (u32, u32), common: &Common) -> ScanGroupsRequest {
    // It rounds only once, so that equal fractions give equal edges.
    let edge = |part: u32| (((u128::from(part) << 64) / u128::from(parts)) << 64).to_be_bytes().to_vec();
    let end = if part < parts { edge(part) } else { Vec::new() };
    ScanGroupsRequest { start: edge(part - 1), end, ..Selection::ALL.request(common) }
}

fn load(file: &Path) -> Result<Vec<u8>> {
    match std::fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read.with_context(|| format!("cannot read the position in {}", file.display())),
    }
}

/// A file that has the lines must not lose them in a crash that keeps the position. A pipe, a socket or a terminal cannot be synced.
fn sync(output: impl AsFd) -> std::io::Result<()> {
    match rustix::fs::fdatasync(output) {
        Err(Errno::INVAL) => Ok(()),
        synced => Ok(synced?),
    }
}

fn save(file: &Path, position: &[u8]) -> Result<()> {
    let folder = file.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref());
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    draft.write_all(position)?;
    draft.as_file().sync_data()?;
    Ok(draft.persist(file).map(drop)?)
}

fn lines_of(page: &FeedPage) -> Result<String> {
    let [entities, keys] = ["Entity", "Key"].map(|name| Form::of(name).expect("Datastore has that message"));
    let mut lines = Vec::new();
    for group in &page.groups {
        let id = String::from_iter(group.id.iter().map(|byte| format!("{byte:02x}")));
        if group.reset {
            writeln!(lines, r#"{{"group":"{id}","reset":true}}"#)?;
        }
        for (name, results) in [("deleted", &group.deleted), ("entity", &group.entities)] {
            for result in results {
                let entity = result.entity.as_ref().context("a change has no entity")?;
                write!(lines, r#"{{"group":"{id}","version":"{}","{name}":"#, result.version)?;
                match entity.key.as_ref().filter(|_| name == "deleted") {
                    Some(key) => keys.write_json(&key.encode_to_vec(), &mut lines)?,
                    None => entities.write_exact_json(&entity.encode_to_vec(), &mut lines)?,
                }
                lines.extend_from_slice(b"}\n");
            }
        }
    }
    Ok(printable(str::from_utf8(&lines)?))
}

#[cfg(test)]
mod tests {
    use rustix::fs::{Mode, OFlags};

    use super::*;

    #[test]
    fn only_an_output_that_is_no_file_may_fail_its_sync() {
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(sync(&file).is_ok() && sync(std::io::pipe().unwrap().1).is_ok());
        // The kernel syncs nothing through such a descriptor.
        assert!(sync(rustix::fs::open(file.path(), OFlags::PATH, Mode::empty()).unwrap()).is_err());
    }
}
