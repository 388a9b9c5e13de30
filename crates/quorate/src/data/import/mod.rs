//! `quorate import`.

mod entity;
mod lines;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, IsTerminal, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use quorate_entity::pb::mutation::Operation;
use rayon::prelude::*;
use serde_json::json;

use super::Common;
use super::progress::{Progress, count};
use super::writer::Writer;
use crate::output::say;
use entity::{DIMENSIONS, Parsed, Parser};
use lines::Lines;

const BYTES_AT_ONCE: usize = 1 << 20;

/// Write the entities of a file from `quorate export`, and reserve their ids.
///
/// Each line has one entity in Datastore's JSON form, and replaces the entity of its key. So it is safe to
/// run an interrupted import again. The entities go into --project, and keep their database and namespace
/// unless those are named too. If a file has a bad line, nothing is written. A pipe can be read only once,
/// so the lines before a bad one are written.
#[derive(clap::Args)]
pub struct Args {
    /// A file of JSON lines [default: standard input]
    file: Option<PathBuf>,
    #[command(flatten)]
    common: Common,
}

pub fn run(Args { file, common }: Args) -> Result<()> {
    let (name, input) = match file.filter(|file| file != "-") {
        Some(file) => (file.display().to_string(), File::open(file)),
        None => ("standard input".into(), io::stdin().as_fd().try_clone_to_owned().map(File::from)),
    };
    let mut input = &input.with_context(|| format!("cannot read {name}"))?;
    ensure!(!input.is_terminal(), "name a file to import, or pipe one in");
    quorate_entity::Scope::new(&common.project, &common.partition().database_id)?;
    let mut parser = Parser {
        destination: [Some(common.project.clone()), common.database.clone(), common.namespace.clone()],
        databases: None,
    };
    let (client, mut progress, mut total) = (common.target.connect()?, Progress::new(), None);

    if let Ok(start) = input.stream_position() {
        let (checked, length) = (total.insert(0), input.metadata()?.len());
        parser.databases = Some(BTreeSet::new());
        let checking = read(input, &parser, |upserts| {
            *checked += upserts.len() as u64;
            progress.show("checked", *checked, Some({ input }.stream_position()? as f64 / length as f64));
            Ok(())
        });
        parser.databases =
            Some(checking.flatten().with_context(|| format!("nothing was imported from {name}"))?);
        input.seek(SeekFrom::Start(start))?;
    }
    let mut verdict = Ok(());
    let writing = Writer::run(&client, &common.project, |writer| {
        verdict = read(input, &parser, |upserts| {
            progress.show(
                "imported",
                writer.written(),
                total.map(|total| writer.written() as f64 / total as f64),
            );
            writer.add_all(upserts)
        })?
        .map(drop);
        Ok(())
    });
    drop(progress);
    let imported = writing.context("the import is incomplete, and can be run again")?.entities;
    verdict.with_context(|| format!("the import of {name} has stopped after {}", count(imported)))?;
    match common.json {
        true => say!("{}", json!({ "imported": imported })),
        false => say!("imported {} into project {}", count(imported), common.project),
    }
}

/// Hands the upserts to `take` in order, many at a time, and returns the databases that they came from.
/// The outer error is that of `take`, and the inner one the input's.
fn read(
    input: &File,
    parser: &Parser,
    mut take: impl FnMut(Vec<Operation>) -> Result<()>,
) -> Result<Result<BTreeSet<String>>> {
    let (mut lines, mut origins) = (Lines::new(input), Origins::default());
    loop {
        let some = match lines.take(BYTES_AT_ONCE) {
            Ok(some) if !some.is_empty() => some,
            end => return Ok(end.map(|_| origins.databases)),
        };
        let parsed: Vec<_> =
            some.into_par_iter().map(|(number, line)| (number, parser.parse(&line))).collect();
        let mut upserts = Vec::with_capacity(parsed.len());
        let verdict = parsed.into_iter().try_for_each(|(number, parsed)| {
            let checked =
                parsed.and_then(|Parsed { upsert, origin }| origins.check(parser, origin).map(|()| upsert));
            checked.map(|upsert| upserts.push(upsert)).with_context(|| format!("line {number}"))
        });
        take(upserts)?;
        if let Err(error) = verdict {
            return Ok(Err(error));
        }
    }
}

/// Where the lines so far have come from.
#[derive(Default)]
struct Origins {
    /// What they have had in each dimension that is moved.
    moved: [Option<String>; 3],
    databases: BTreeSet<String>,
}

impl Origins {
    /// Entities from two places could have the same key once they are in one, and overwrite each other.
    fn check(&mut self, parser: &Parser, origin: [String; 3]) -> Result<()> {
        self.databases.insert(origin[1].clone());
        for (n, found) in origin.into_iter().enumerate() {
            // A key without a project belongs to whichever it is sent to.
            if parser.destination[n].is_some() && (n > 0 || !found.is_empty()) {
                let (earlier, what) = (self.moved[n].get_or_insert_with(|| found.clone()), DIMENSIONS[n]);
                ensure!(
                    *earlier == found,
                    "it is from the {what} {found:?}, and earlier lines from {earlier:?}. An import merges no two {what}s"
                );
            }
        }
        Ok(())
    }
}
