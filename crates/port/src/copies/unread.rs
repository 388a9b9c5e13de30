//! The commits without an id whose answers their clients have not read yet.
//!
//! A library may send such a commit again when their connection breaks, and Java's also when it times out. So their commits
//! are listed as given up unless the answer is known to have been read, and an equal commit is not judged while that verdict is due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_call::Library;
use quorate_transport::uptime;
use quorate_txn::Echoes;

use super::synced::Place;
use super::{Copies, Suspects};
use crate::delivery::{Delivery, Original, Receipt, Suspect};

const LOOK_EVERY: Duration = Duration::from_millis(1);

/// The name under which one library's copies of a commit with this `content` are expected. No other library can send those.
pub fn of_library(mut content: [u8; 16], library: Library) -> [u8; 16] {
    content[0] ^= 1 + library as u8;
    content
}

/// That name, and a number that tells equal commits apart.
type Key = ([u8; 16], u64);

/// All of them.
#[derive(Default)]
pub struct AllUnread {
    commits: BTreeMap<Key, Commit>,
    last_number: u64,
}

struct Commit {
    original: Original,
    /// When the commit list was last told of it.
    listed: quorate_protocol::Instant,
}

impl AllUnread {
    /// Their [names](of_library).
    pub fn names(&self) -> Vec<[u8; 16]> {
        self.commits.keys().map(|&(name, _)| name).collect()
    }

    /// The names of those that must be listed again now.
    pub fn take_due(&mut self, now: quorate_protocol::Instant) -> Vec<[u8; 16]> {
        let due = self.commits.iter_mut().filter(|(_, it)| now.since(it.listed) >= Echoes::RENEW_EVERY);
        due.map(|(&(content, _), commit)| {
            commit.listed = now;
            content
        })
        .collect()
    }

    /// Whether the `suspect` may be a copy of any equal commit up to the `last`. All their clients are asked at once.
    fn is_verdict_due(&self, last: Key, suspect: &Suspect) -> bool {
        let equal = self.commits.range((last.0, 0)..=last).map(|(_, commit)| commit);
        equal.filter(|it| it.original.may_have_been_given_up(suspect)).count() > 0
    }
}

/// One of them. If it is dropped without a receipt, a copy is expected.
pub struct Unread {
    copies: Arc<Copies>,
    key: Key,
    will_echo: bool,
    /// No copy comes after this time.
    end: Option<quorate_protocol::Instant>,
    place: Option<Place>,
}

impl Unread {
    /// Follows the answer to a commit that is about to be sent, and whose client waits until the `deadline`.
    pub fn begin(
        copies: &Arc<Copies>,
        content: [u8; 16],
        library: Library,
        delivery: &Delivery,
        deadline: Instant,
        place: Option<Place>,
    ) {
        let key = {
            let all = &mut copies.unread.lock();
            all.last_number += 1;
            (of_library(content, library), all.last_number)
        };
        let end = delivery.expires.get().filter(|_| library.keeps_its_deadline());
        let unread = Unread { copies: copies.clone(), key, will_echo: true, end, place };
        let original = delivery.follow(library, move |receipt| {
            // Java's client cancels a call that has timed out just as its program would.
            let may_have_timed_out = match receipt {
                Receipt::Read => false,
                Receipt::Received => Instant::now() >= deadline,
                Receipt::Cancelled => true,
            };
            unread.end(may_have_timed_out && library.resends_when_late());
        });
        copies.unread.lock().commits.insert(key, Commit { original, listed: uptime() });
    }

    /// Waits for the verdicts on equal commits whose clients may have left, since a copy can overtake the news of that.
    /// Returns false if one is still due at the `end`.
    pub async fn await_verdicts(
        copies: &Copies,
        content: [u8; 16],
        library: Library,
        delivery: &Delivery<'_>,
        end: Instant,
    ) -> bool {
        let (suspect, last) =
            (delivery.suspect(), (of_library(content, library), copies.unread.lock().last_number));
        while copies.unread.lock().is_verdict_due(last, &suspect) {
            if Instant::now() >= end {
                return false;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        true
    }

    fn end(mut self, will_echo: bool) {
        self.will_echo = will_echo;
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        let (copies, name) = (&self.copies, self.key.0);
        copies.with_echoes(|echoes, list, now| {
            let commits = &mut copies.unread.lock().commits;
            commits.remove(&self.key);
            if self.will_echo {
                echoes.expect(list, name, self.end, now);
                self.place.iter_mut().for_each(|place| place.linger(now));
            } else if copies.suspects == Suspects::Unread
                && commits.range((name, 0)..=(name, u64::MAX)).next().is_none()
            {
                echoes.acquit(list, name, now);
            }
        });
    }
}
