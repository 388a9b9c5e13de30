//! Writes down each read and write of a modification number, for the independent checker.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde_json::json;
use tonic::{Code, Status};

use super::data::Item;
use super::mailer::Operation;

pub enum Access {
    Read(i64),
    /// Read this, and wrote one more.
    Modify(i64),
    /// Added one, with this result.
    Increment(Option<i64>),
}

pub struct History {
    /// The first error stays, to be reported at the end.
    file: Mutex<io::Result<BufWriter<File>>>,
    opened: Instant,
}

impl History {
    pub fn create(path: &Path) -> Result<History> {
        let mut file =
            BufWriter::new(File::create(path).with_context(|| format!("cannot create {}", path.display()))?);
        writeln!(file, "{}", json!({"format": "quorate-history", "version": 1, "preloaded": true}))?;
        Ok(History { file: Mutex::new(Ok(file)), opened: Instant::now() })
    }

    pub fn add(
        &self,
        operation: Operation,
        item: Item,
        sent: Instant,
        access: Access,
        failure: Option<&Status>,
    ) {
        let cell = format!("{}/{}", item.kind(), item.id(operation.user));
        // Anything but an abort is put down as an unknown outcome, which is never too strong a claim.
        let code = match failure.map(Status::code) {
            None => "OK",
            Some(Code::Aborted) => "ABORTED",
            Some(_) => "UNAVAILABLE",
        };
        let mut line = json!({
            "group": format!("u{}", operation.user),
            "kind": if matches!(access, Access::Read(_)) { "read" } else { "write" },
            "call": (sent - self.opened).as_nanos() as u64,
            "answers": [{"at": self.opened.elapsed().as_nanos() as u64, "node": operation.origin, "code": code}],
        });
        match access {
            Access::Read(read) => line["reads"][&cell] = read.into(),
            Access::Modify(read) => {
                line["reads"][&cell] = read.into();
                line["writes"][&cell] = (read + 1).into();
            }
            Access::Increment(sum) => {
                line["adds"][&cell] = 1.into();
                sum.inspect(|&sum| line["answers"][0]["sums"][&cell] = sum.into());
            }
        }
        let (line, mut file) = (format!("{line}\n"), self.file.lock());
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(line.as_bytes())) {
            *file = Err(error);
        }
    }

    pub fn flush(&self) -> Result<()> {
        let flushed = self.file.lock().as_mut().map_err(|error| error.kind().into()).and_then(Write::flush);
        flushed.context("the history is incomplete")
    }
}
