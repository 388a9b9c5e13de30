//! The lines of a text, without their ends and byte order marks.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Result, ensure};

/// More than the JSON of the largest entity takes.
const MAX_LINE_BYTES: usize = 32 << 20;
/// Files that were joined can have one at the start of any line.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Lines<'a> {
    text: Box<dyn BufRead + 'a>,
    number: u64,
}

impl<'a> Lines<'a> {
    pub fn new(bytes: impl Read + 'a) -> Lines<'a> {
        Lines { text: Box::new(BufReader::with_capacity(64 << 10, bytes)), number: 0 }
    }

    /// The next lines that are not blank, each with its number, up to about so many bytes.
    pub fn take(&mut self, mut bytes: usize) -> Result<Vec<(u64, Vec<u8>)>> {
        let mut lines = Vec::new();
        while bytes > 0
            && let Some(line) = self.next()?
        {
            let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&line).trim_ascii_end();
            bytes = bytes.saturating_sub(line.len());
            lines.extend((!line.is_empty()).then(|| (self.number, line.to_vec())));
        }
        Ok(lines)
    }

    fn next(&mut self) -> Result<Option<Vec<u8>>> {
        self.number += 1;
        let mut line = Vec::new();
        let length = self.text.by_ref().take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut line)?;
        ensure!(length < MAX_LINE_BYTES, "line {} is longer than any entity", self.number);
        Ok((length > 0).then_some(line))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_has_the_same_lines_however_it_was_saved() {
        let long = "é".repeat(50_000);
        let expected = [(1, b"{}".to_vec()), (4, long.clone().into_bytes())];
        for end in ["\n", "\r\n"] {
            let text = ["{}", "", " \t", &long].join(end);
            let marked = format!("\u{feff}{text}{end}{end}");
            for saved in [text.as_bytes(), marked.as_bytes()] {
                assert!(Lines::new(saved).take(usize::MAX).unwrap() == expected, "{end:?}");
            }
        }
    }
}
