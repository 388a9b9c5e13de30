//! `quorate import`.

mod entity;
mod lines;
mod managed;
mod older;
mod records;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, IsTerminal, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quorate_entity::pb::mutation::Operation;
use rayon::prelude::*;
use serde_json::json;

use super::Common;
use super::progress::{Progress, count};
use super::writer::Writer;
use crate::output::{remark, say};
use entity::{DIMENSIONS, Item, Parsed, Parser};
use lines::Lines;
use managed::Export;
use records::Records;

const BYTES_AT_ONCE: usize = 1 << 20;

/// Write the entities of a file from `quorate export`, or of Datastore's managed export, and reserve their ids.
///
/// A file from `quorate export` has one entity in Datastore's JSON form on each line. Each entity replaces that
/// of its key, so it is safe to run an interrupted import again. The entities go into --project, and keep their
/// database and namespace unless those are named too. If a file has a bad entity, nothing is written. A pipe can
/// be read only once, so the entities before a bad one are written. If a sound managed export has entities
/// that cannot be stored, the command names those, writes all others, and then fails.
#[derive(clap::Args)]
pub struct Args {
    /// A file of JSON lines, or the folder of a managed export, or one of its files [default: standard input]
    file: Option<PathBuf>,
    #[command(flatten)]
    common: Common,
}

/// What is imported.
enum Input {
    /// A file, with the place at which it begins, unless it is a pipe.
    One(File, Option<u64>),
    Managed(Export),
}

/// One pass through the input.
struct Pass<'a> {
    parser: &'a Parser,
    origins: Origins,
    counts: Counts,
    /// Whether it names the entities that cannot be stored.
    is_last: bool,
    /// Is given the upserts in order, many at a time, and how much of the input has been read.
    take: &'a mut dyn FnMut(Vec<Operation>, f64) -> Result<()>,
}

/// What a pass has come across.
#[derive(Default)]
struct Counts {
    /// Of all records or lines.
    items: u64,
    bytes: u64,
    /// The entities of Datastore's own.
    left_out: u64,
    /// Those that cannot be stored.
    unfit: u64,
}

pub fn run(Args { file, common }: Args) -> Result<()> {
    let file = file.filter(|file| file != "-");
    let name = file.as_ref().map_or("standard input".into(), |file| file.display().to_string());
    let input = Input::open(file.as_deref(), &name)?;
    quorate_entity::Scope::new(&common.project, &common.partition().database_id)?;
    let mut parser = Parser {
        destination: [Some(common.project.clone()), common.database.clone(), common.namespace.clone()],
        databases: None,
        is_counted: matches!(&input, Input::Managed(export) if export.has_counts()),
    };
    let (client, mut progress, mut total) = (common.target.connect()?, Progress::new(), None);

    if !matches!(input, Input::One(_, None)) {
        let checked = total.insert(0);
        parser.databases = Some(BTreeSet::new());
        let checking = input.read(&parser, false, &mut |upserts, share| {
            *checked += upserts.len() as u64;
            progress.show("checked", *checked, Some(share));
            Ok(())
        });
        let whole =
            checking.flatten().and_then(|(databases, counts)| input.check(&counts).map(|()| databases));
        parser.databases = Some(whole.with_context(|| format!("nothing was imported from {name}"))?);
    }
    let mut verdict = Ok(Counts::default());
    let writing = Writer::run(&client, &common.project, |writer| {
        let mut write = |upserts, _| {
            progress.show(
                "imported",
                writer.written(),
                total.map(|total| writer.written() as f64 / total as f64),
            );
            writer.add_all(upserts)
        };
        verdict = input.read(&parser, true, &mut write)?.map(|(_, counts)| counts);
        Ok(())
    });
    drop(progress);
    let imported = writing.context("the import is incomplete, and can be run again")?.entities;
    let Counts { left_out, unfit, .. } =
        verdict.with_context(|| format!("the import of {name} has stopped after {}", count(imported)))?;
    if left_out > 0 {
        remark!("Left out {} of Datastore's own kinds, such as statistics.", count(left_out));
    }
    match common.json {
        true => say!("{}", json!({ "imported": imported })),
        false => say!("imported {} into project {}", count(imported), common.project),
    }?;
    ensure!(
        unfit == 0,
        "the import is incomplete: it lacks the {} named above, and has all others that it has read",
        count(unfit)
    );
    Ok(())
}

impl Input {
    fn open(path: Option<&Path>, name: &str) -> Result<Input> {
        if let Some(export) = path.map(Export::at).transpose()?.flatten() {
            return Ok(Input::Managed(export));
        }
        let file = path.map_or_else(|| io::stdin().as_fd().try_clone_to_owned().map(File::from), File::open);
        let mut file = file.with_context(|| format!("cannot read {name}"))?;
        ensure!(!file.is_terminal(), "name a file to import, or pipe one in");
        let start = file.stream_position().ok();
        Ok(Input::One(file, start))
    }

    /// Fails if the input should have other counts than these.
    fn check(&self, counts: &Counts) -> Result<()> {
        let Input::Managed(export) = self else { return Ok(()) };
        export.check_counts(counts.items, counts.bytes)
    }

    /// Makes a pass, and returns the databases that the entities came from. The outer error is that of `take`, and the inner one the input's.
    fn read(
        &self,
        parser: &Parser,
        is_last: bool,
        take: &mut dyn FnMut(Vec<Operation>, f64) -> Result<()>,
    ) -> Result<Result<(BTreeSet<String>, Counts)>> {
        let mut pass = Pass { parser, origins: Origins::default(), counts: Counts::default(), is_last, take };
        let mut verdict = Ok(());
        match self {
            Input::One(file, start) => {
                start.map(|start| { file }.seek(SeekFrom::Start(start))).transpose()?;
                let length = file.metadata()?.len() as f64;
                verdict =
                    pass.read(file, false, &|| { file }.stream_position().unwrap_or(0) as f64 / length)?;
            }
            Input::Managed(Export { files, .. }) => {
                for (done, path) in files.iter().enumerate() {
                    let share = || done as f64 / files.len() as f64;
                    let read = File::open(path)
                        .map_or_else(|error| Ok(Err(error.into())), |file| pass.read(&file, true, &share))?;
                    verdict = read.with_context(|| path.display().to_string());
                    if verdict.is_err() {
                        break;
                    }
                }
            }
        }
        Ok(verdict.map(|()| (pass.origins.databases, pass.counts)))
    }
}

impl Pass<'_> {
    /// Reads one file, which has lines unless it `has_records` or begins with one.
    fn read(&mut self, file: &File, has_records: bool, share: &dyn Fn() -> f64) -> Result<Result<()>> {
        let (mut start, parser) = (Vec::new(), self.parser);
        if let Err(error) = file.take(records::HEADER_BYTES as u64).read_to_end(&mut start) {
            return Ok(Err(error.into()));
        }
        let input = start.chain(file);
        if has_records || records::is_log(&start) {
            let mut records = Records::new(input);
            self.read_all(
                "record",
                || records.take(BYTES_AT_ONCE),
                |record| parser.parse_record(record),
                share,
            )
        } else {
            let mut lines = Lines::new(input);
            self.read_all(
                "line",
                || lines.take(BYTES_AT_ONCE),
                |line| parser.parse(line).map(Item::Entity),
                share,
            )
        }
    }

    fn read_all(
        &mut self,
        unit: &str,
        mut next: impl FnMut() -> Result<Vec<(u64, Vec<u8>)>>,
        parse: impl Fn(&[u8]) -> Result<Item> + Sync,
        share: &dyn Fn() -> f64,
    ) -> Result<Result<()>> {
        loop {
            let some = match next() {
                Ok(some) if !some.is_empty() => some,
                end => return Ok(end.map(drop)),
            };
            self.counts.items += some.len() as u64;
            self.counts.bytes += some.iter().map(|(_, bytes)| bytes.len() as u64).sum::<u64>();
            let parsed: Vec<_> =
                some.into_par_iter().map(|(number, bytes)| (number, parse(&bytes))).collect();
            let mut upserts = Vec::with_capacity(parsed.len());
            let mut add = |item| {
                match item {
                    Item::Entity(Parsed { upsert, origin }) => {
                        self.origins.check(self.parser, origin)?;
                        upserts.push(upsert);
                    }
                    Item::DatastoresOwn => self.counts.left_out += 1,
                    Item::Unfit(why) => {
                        self.counts.unfit += 1;
                        if self.is_last {
                            remark!("Cannot store {why:#}");
                        }
                    }
                }
                anyhow::Ok(())
            };
            let verdict = parsed.into_iter().try_for_each(|(number, parsed)| {
                parsed.and_then(&mut add).with_context(|| format!("{unit} {number}"))
            });
            (self.take)(upserts, share())?;
            if verdict.is_err() {
                return Ok(verdict);
            }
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
