//! Messages whose text compresses as mail does. The `mail` workload's own text is half random, and hides what packing gains.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use fastrand::Rng;

use super::data::{HEADERS_BYTES, body_length};
use crate::load::dice;

/// Larger bodies are cut off, so that each fits in an entity.
const MAX_BODY_BYTES: usize = 1_000_000;
/// The headers that a mail service would show in a listing.
const LISTED: [&str; 5] = ["from:", "to:", "subject:", "date:", "message-id:"];

const MADE_UP_MESSAGES: usize = 8000;
const WORDS: usize = 20_000;
const PHRASES: usize = 1500;
const SENDERS: usize = 300;

pub struct Letter {
    pub headers: String,
    pub body: Bytes,
}

/// Letters in the order in which a mailbox receives them.
pub struct Corpus(Vec<Letter>);

impl Corpus {
    /// Takes each file under a folder for one message, in the order of their names, as a Maildir has them. It must have `least`, or mailboxes would repeat them.
    pub fn read(folder: &Path, least: usize) -> Result<Corpus> {
        let mut letters = Vec::new();
        gather(folder, &mut letters)
            .with_context(|| format!("cannot read the mail in {}", folder.display()))?;
        ensure!(
            letters.len() >= least,
            "{} has {} messages, and a mailbox has {least}. Repeated ones would compress too well, so lower --messages",
            folder.display(),
            letters.len()
        );
        Ok(Corpus(letters))
    }

    /// Makes up a language, and letters in it, which quote themselves and end in their senders' signatures. The shares are chosen
    /// so that a store takes as much room as for real mail: see `journal/storage/packed-tables.md`.
    pub fn made_up(least: usize, seed: u32) -> Corpus {
        let random = &mut dice(seed);
        let words = Vec::from_iter((0..WORDS).map(|rank| word(random, rank)));
        let say =
            |random: &mut Rng, count| Vec::from_iter((0..count).map(|_| &**common(random, &words))).join(" ");
        let phrases = Vec::from_iter((0..PHRASES).map(|rank| say(random, 2 + rank % 4)));
        let senders =
            Vec::from_iter((0..SENDERS).map(|_| (say(random, 3).replace(' ', "."), say(random, 40))));
        let letter = |_| {
            let ((sender, signature), length) = (common(random, &senders), body_length(random));
            let mut lines = Vec::<String>::new();
            let mut bytes = signature.len();
            while bytes < length {
                let line = match random.choice(&lines).filter(|_| random.u8(..100) < 15) {
                    Some(earlier) => format!("> {earlier}"),
                    None => [say(random, 4), common(random, &phrases).clone(), say(random, 3)].join(" "),
                };
                bytes += line.len() + 1;
                lines.push(line);
            }
            let (subject, id) = (say(random, 6), random.u64(..));
            let headers = format!(
                "From: {sender} <{sender}@example.org>\nTo: someone@example.com\nSubject: Re: {subject}\n\
                 Date: Thu, {} Aug 2024 {:02}:{:02}:00 +0000\nMessage-Id: <{id:x}@mail.example.org>",
                random.u8(1..=28),
                random.u8(..24),
                random.u8(..60)
            );
            Letter { headers, body: format!("{}\n-- \n{signature}\n", lines.join("\n")).into() }
        };
        Corpus((0..MADE_UP_MESSAGES.max(least)).map(letter).collect())
    }

    /// Each mailbox begins somewhere else.
    pub fn letter(&self, user: u32, id: i64) -> &Letter {
        &self.0[(dice(user).usize(..self.0.len()) + id as usize) % self.0.len()]
    }
}

fn gather(folder: &Path, letters: &mut Vec<Letter>) -> std::io::Result<()> {
    let mut paths =
        fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>()?;
    paths.sort_unstable();
    for path in paths {
        if path.is_dir() {
            gather(&path, letters)?;
        } else {
            letters.push(parse(fs::read(path)?.into()));
        }
    }
    Ok(())
}

/// A file with no empty line is all body.
fn parse(message: Bytes) -> Letter {
    let is_end = |&at: &usize| message[..at].ends_with(b"\n\n") || message[..at].ends_with(b"\n\r\n");
    let (headers, body) = message.split_at((0..=message.len()).find(is_end).unwrap_or(0));
    let headers = String::from_utf8_lossy(headers);
    let listed =
        headers.lines().filter(|line| LISTED.iter().any(|name| line.to_lowercase().starts_with(name)));
    let headers = Vec::from_iter(listed).join("\n").chars().take(HEADERS_BYTES).collect();
    Letter { headers, body: message.slice_ref(&body[..body.len().min(MAX_BODY_BYTES)]) }
}

/// Common words are short.
fn word(random: &mut Rng, rank: usize) -> String {
    let syllable = |_| [*common(random, b"tnsrhldcmfpgwybvk"), *common(random, b"eaoiu")].map(char::from);
    (0..1 + (rank + 1).ilog(14)).flat_map(syllable).collect()
}

/// Picks the item of rank *n* about 1/*n* as often as the first.
fn common<'a, T>(random: &mut Rng, items: &'a [T]) -> &'a T {
    &items[((items.len() as f64 + 1.0).powf(random.f64()) as usize).min(items.len()) - 1]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_gives_each_files_listed_headers_and_body() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("cur")).unwrap();
        fs::write(folder.path().join("cur/1"), "Received: x\r\nSubject: Hi\r\n\r\nOne\n\nTwo").unwrap();
        fs::write(folder.path().join("2"), b"no headers \xff").unwrap();
        let corpus = Corpus::read(folder.path(), 2).unwrap();
        let mut found = [1, 2].map(|id| corpus.letter(7, id)).map(|it| (&*it.headers, &it.body[..]));
        found.sort();
        assert_eq!(found, [("", &b"no headers \xff"[..]), ("Subject: Hi", b"One\n\nTwo")]);
        assert!(
            Corpus::read(folder.path(), 3).is_err_and(|error| error.to_string().contains("has 2 messages"))
        );
    }
}
