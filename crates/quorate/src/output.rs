//! Printing for people and for programs. A closed pipe is an error, where `println!` would panic.

use std::io::Write;

use anyhow::Result;
use serde::Serialize;

/// Prints lines whose columns are separated by tabs, aligned.
pub fn print_table(lines: impl IntoIterator<Item = String>) -> Result<()> {
    let mut table = tabwriter::TabWriter::new(std::io::stdout()).padding(2);
    lines.into_iter().try_for_each(|line| writeln!(table, "{line}"))?;
    Ok(table.flush()?)
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(value)?)?)
}
