//! What commands print. A reader that leaves early, such as `head`, neither stops a command nor fails it.
//!
//! Clients choose the names of keys, properties and tokens. So that they cannot give orders to an
//! operator's terminal, everything that is printed passes through [`printable`].

use std::fmt::Display;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result};
pub use quorate_trace::is_control;
use serde::Serialize;

/// Prints a line of a command's result. Unlike `println!` it never panics.
macro_rules! say {
    ($($line:tt)+) => { $crate::output::print(format_args!("{}\n", format_args!($($line)+))) };
}

/// Prints a line of progress or advice on stderr, if it can.
macro_rules! remark {
    ($($line:tt)+) => {{
        let line = $crate::output::printable(&format!("{}\n", format_args!($($line)+)));
        _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
    }};
}

pub(crate) use {remark, say};

/// Writes control characters, except line feeds and tabs, as JSON escapes. JSON keeps its meaning.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for letter in text.chars() {
        if is_control(letter) && !matches!(letter, '\n' | '\t') {
            shown.push_str(&format!("\\u{:04x}", u32::from(letter)));
        } else {
            shown.push(letter);
        }
    }
    shown
}

/// A name that a client chose. It is quoted if it could otherwise forge a line or a column.
pub fn show_name(name: &str) -> String {
    if name.contains(is_control) { serde_json::json!(name).to_string() } else { name.to_owned() }
}

/// A word of a command that is printed for a shell. That would otherwise drop a key's quotes, or run a name that a client chose.
pub fn quoted(word: &str) -> String {
    let is_plain =
        !word.is_empty() && word.bytes().all(|it| it.is_ascii_alphanumeric() || b"/.:_-@".contains(&it));
    if is_plain { word.into() } else { format!("'{}'", word.replace('\'', r"'\''")) }
}

/// The flags and the operand of such a command, each after a space. No value can pass for a flag.
pub fn arguments(flags: impl IntoIterator<Item = (&'static str, String)>, operand: &str) -> String {
    let after = |word: &str, marker| if word.starts_with('-') { marker } else { " " };
    let flags =
        flags.into_iter().map(|(flag, value)| format!(" {flag}{}{}", after(&value, "="), quoted(&value)));
    format!("{}{}{}", String::from_iter(flags), after(operand, " -- "), quoted(operand))
}

/// Writes a file that is a command's result. Some file systems report a failed write only once it is synced.
pub fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let write = |mut file: File| file.write_all(contents.as_ref()).and_then(|()| sync_if_file(&file));
    File::create(path).and_then(write).with_context(|| format!("cannot write {}", path.display()))
}

/// A pipe or a terminal cannot be synced.
pub fn sync_if_file(file: &File) -> io::Result<()> {
    if file.metadata()?.is_file() { file.sync_all() } else { Ok(()) }
}

pub fn print(text: impl Display) -> Result<()> {
    match io::stdout().write_all(printable(&text.to_string()).as_bytes()) {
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
