//! The lines of a text, whatever its line ends and its byte order mark.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Result, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;

/// More than the JSON of the largest entity takes.
const MAX_LINE_BYTES: usize = 32 << 20;
/// Files that were joined can have one at the start of any line.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Lines<'a> {
    text: Box<dyn BufRead + 'a>,
    number: u64,
    follows_a_return: bool,
}

impl<'a> Lines<'a> {
    pub fn new(bytes: impl Read + 'a) -> Lines<'a> {
        // Bytes that are not UTF-8 are passed on, so that they are refused and not replaced.
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).build(bytes);
        Lines { text: Box::new(BufReader::with_capacity(64 << 10, text)), number: 0, follows_a_return: false }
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
        if std::mem::take(&mut self.follows_a_return) && self.text.fill_buf()?.starts_with(b"\n") {
            self.text.consume(1);
        }
        self.number += 1;
        let mut line = Vec::new();
        loop {
            let buffer = self.text.fill_buf()?;
            if buffer.is_empty() {
                return Ok(Some(line).filter(|line| !line.is_empty()));
            }
            let end = buffer.iter().position(|byte| matches!(byte, b'\n' | b'\r'));
            line.extend_from_slice(&buffer[..end.unwrap_or(buffer.len())]);
            ensure!(line.len() <= MAX_LINE_BYTES, "line {} is longer than any entity", self.number);
            let used = end.map_or(buffer.len(), |end| end + 1);
            self.follows_a_return = buffer[used - 1] == b'\r';
            self.text.consume(used);
            if end.is_some() {
                return Ok(Some(line));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_has_the_same_lines_however_it_was_saved() {
        let long = "é".repeat(50_000);
        let expected = [(1, b"{}".to_vec()), (4, long.clone().into_bytes())];
        for end in ["\n", "\r\n", "\r"] {
            let text = ["{}", "", " \t", &long].join(end);
            let marked = format!("\u{feff}{text}{end}{end}");
            let wide = [u16::to_le_bytes, u16::to_be_bytes]
                .map(|it| Vec::from_iter(marked.encode_utf16().flat_map(it)));
            for saved in [text.as_bytes(), marked.as_bytes(), &wide[0], &wide[1]] {
                assert!(Lines::new(saved).take(usize::MAX).unwrap() == expected, "{end:?}");
            }
        }
    }
}
