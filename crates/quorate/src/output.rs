//! What commands print. A reader that leaves early, such as `head`, neither stops a command nor fails it.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

use anyhow::{Context, Result};
use serde::Serialize;

/// Prints a line of a command's result. Unlike `println!` it never panics.
macro_rules! say {
    ($($line:tt)+) => { $crate::output::print(format_args!("{}\n", format_args!($($line)+))) };
}

/// Prints a line of progress or advice on stderr, if it can.
macro_rules! remark {
    ($($line:tt)+) => {{
        _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($line)+)));
    }};
}

pub(crate) use {remark, say};

pub fn print(text: impl Display) -> Result<()> {
    match write!(io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot print the result"),
    }
}

/// Prints lines whose columns are separated by tabs, aligned.
pub fn print_table(lines: impl IntoIterator<Item = String>) -> Result<()> {
    let mut table = tabwriter::TabWriter::new(Vec::new()).padding(2);
    lines.into_iter().try_for_each(|line| writeln!(table, "{line}"))?;
    print(String::from_utf8(table.into_inner()?)?)
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    say!("{}", serde_json::to_string_pretty(value)?)
}
