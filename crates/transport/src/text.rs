//! Tokens, certificates, keys and settings as editors and shells save them.

use std::path::Path;
use std::{fs, io};

const BYTE_ORDER_MARK: char = '\u{feff}';

/// Reads a file in UTF-8. The text has plain line ends and no byte order marks, also if it was joined from several
/// files, as one with two authorities is.
pub fn read_text(path: impl AsRef<Path>) -> io::Result<String> {
    Ok(fs::read_to_string(path)?.replace(BYTE_ORDER_MARK, "").replace("\r\n", "\n"))
}

/// A token without the mark and the line end that `$(cat FILE)` may have left around it.
pub fn clean_token(token: &str) -> &str {
    token.trim_matches(|it: char| it.is_whitespace() || it == BYTE_ORDER_MARK)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_reads_the_same_however_it_was_saved() {
        let (file, windows) = (tempfile::NamedTempFile::new().unwrap(), "\u{feff}one\r\n\u{feff}two\r\n");
        for saved in ["one\ntwo\n", windows] {
            fs::write(&file, saved).unwrap();
            assert_eq!(read_text(&file).unwrap(), "one\ntwo\n");
        }
        fs::write(&file, b"\x30\x82\x01").unwrap();
        assert_eq!(read_text(&file).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
