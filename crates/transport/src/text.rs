//! Tokens, certificates, keys and settings as editors and shells save them.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fs, io};

const BYTE_ORDER_MARK: char = '\u{feff}';

/// Reads a file in UTF-8. The text has plain line ends and no byte order marks, also if it was joined from several
/// files, as one with two authorities is.
pub fn read_text(path: impl AsRef<Path>) -> io::Result<String> {
    Ok(fs::read_to_string(path)?.replace(BYTE_ORDER_MARK, "").replace("\r\n", "\n"))
}

/// Writes a file so that a reader sees the old one or the new one, and never a part. The draft has a random name, and so
/// takes the place of no other file. `mode` is limited by the process's umask.
pub fn replace_text(path: &Path, text: &str, mode: u32, durably: bool) -> io::Result<()> {
    let folder = path.parent().unwrap_or(Path::new("."));
    let mut draft =
        tempfile::Builder::new().permissions(fs::Permissions::from_mode(mode)).tempfile_in(folder)?;
    draft.write_all(text.as_bytes())?;
    if durably {
        draft.as_file().sync_all()?;
    }
    Ok(draft.persist(path).map(drop)?)
}

/// A token without the mark and the line end that `$(cat FILE)` may have left around it.
pub fn clean_token(token: &str) -> &str {
    token.trim_matches(|it: char| it.is_whitespace() || it == BYTE_ORDER_MARK)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The kind of bug 6006.
    #[test]
    fn replacing_a_file_touches_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let [file, staged] = ["node.pem", "node.pem.new"].map(|name| dir.path().join(name));
        fs::write(&staged, "mine").unwrap();
        replace_text(&file, "ours", 0o600, true).unwrap();
        assert_eq!([&file, &staged].map(|it| read_text(it).unwrap()), ["ours", "mine"]);
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(dir.path().read_dir().unwrap().count(), 2);
    }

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
