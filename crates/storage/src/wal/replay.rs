//! Reading the write-ahead log back, and telling a crash from damage.
//!
//! A crash can spoil only what had not been synced, but it can spoil that in any way: cut it short, or
//! leave holes in it. So the log ends at the first commit that is missing. That is damage, and not a
//! crash, exactly if something later in the log says that the missing commit had been synced.

use std::fs;
use std::path::Path;

use super::{Position, Segment, frame};
use crate::{Error, Result};

/// How far the log could be read.
pub struct Replayed {
    /// The number of the first commit that is missing.
    pub next: u64,
    /// What is wrong, if that commit is known to have been synced.
    pub gap: Option<Error>,
}

/// Refuses tables that the log does not continue. Segments are deleted only once the tables hold their
/// commits, so this means that a segment is gone, or that the tables are older than they were.
pub fn check_beginning(folder: &Path, checkpoint: Position) -> Result<()> {
    let segments = Segment::all(folder)?;
    if segments.iter().any(|segment| segment.salt == checkpoint.salt && segment.first <= checkpoint.next) {
        return Ok(());
    }
    Err(Error::Damaged(format!(
        "the tables end before commit {}, and the write-ahead log does not go on from there",
        checkpoint.next
    )))
}

/// Gives `apply` each commit from `checkpoint` on, in order, until one is missing. `read` reads a file.
pub fn replay(
    folder: &Path,
    checkpoint: Position,
    read: impl Fn(&Path) -> Result<Vec<u8>>,
    mut apply: impl FnMut(&[u8]) -> Result<()>,
) -> Result<Replayed> {
    let Position { salt, mut next } = checkpoint;
    let (ours, others): (Vec<_>, Vec<_>) =
        Segment::all(folder)?.into_iter().partition(|segment| segment.salt == salt);
    // A segment is begun only when all before it is synced. So is a new log, but a crash can leave an
    // empty one behind that the tables never came to name.
    let is_used = |segment: &&Segment| fs::metadata(segment.path(folder)).is_ok_and(|file| file.len() > 0);
    let begun = ours.iter().chain(others.iter().filter(is_used));
    let mut synced = begun.map(|segment| segment.first).max().unwrap_or(0);

    let needed = ours.iter().rposition(|segment| segment.first <= next).unwrap_or(0);
    for segment in &ours[needed..] {
        for frame in frame::frames(&read(&segment.path(folder))?, salt) {
            synced = synced.max(frame.synced);
            for (number, commit) in frame.commits() {
                if number == next {
                    apply(commit)?;
                    next += 1;
                }
            }
        }
    }
    let why = || format!("the write-ahead log lacks commit {next}, though all before {synced} were synced");
    Ok(Replayed { next, gap: (next < synced).then(|| Error::Damaged(why())) })
}
