//! Keeps Java's copy of a commit without an id from applying at the node that had the first.
//!
//! Java's client sends such a commit again after a time-out of its own, which the node may not know of. So if it leaves before its
//! answer has been made, equal commits from Java are answered as being in doubt. A gateway does more, since it serves one
//! application on loopback. See journal/bugs/bug-3094-java-repeats-a-commit-after-its-own-time-out.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use parking_lot::Mutex;
use quorate_call::message::Message;
use quorate_call::{errors, writes::Writes};
use quorate_entity::Mutation;
use quorate_txn::Echoes;
use tonic::Status;

use super::Call;

/// A hash of a commit's mutations.
type Content = [u8; 16];
/// Tells whether a commit's client has stopped waiting. A copy can overtake the news of that, on another worker.
type HasLeft = Box<dyn Fn() -> bool + Send>;

/// What all of a node's workers know of such commits.
#[derive(Default)]
pub struct GivenUp(Mutex<State>);

#[derive(Default)]
struct State {
    /// A number tells equal commits apart.
    running: BTreeMap<(Content, u64), HasLeft>,
    last_number: u64,
    /// Until when a copy may come, and the same in the order of those times.
    expected: BTreeMap<Content, Instant>,
    ends: VecDeque<(Instant, Content)>,
}

/// A commit in progress. If it is dropped before it has been answered, a copy is expected.
struct Running<'a> {
    all: &'a GivenUp,
    key: (Content, u64),
    is_answered: bool,
}

impl GivenUp {
    /// Returns nothing if the commit may be a copy.
    fn admit(&self, content: Content, has_left: HasLeft, now: Instant) -> Option<Running<'_>> {
        let state = &mut *self.0.lock();
        while let Some(&(end, old)) = state.ends.front().filter(|it| it.0 <= now) {
            state.ends.pop_front();
            if state.expected.get(&old) == Some(&end) {
                state.expected.remove(&old);
            }
        }
        // If its own client has left, its copy may have been admitted before it.
        let has_an_equal_left = state.running.range((content, 0)..=(content, u64::MAX)).any(|it| it.1());
        if state.expected.contains_key(&content) || has_an_equal_left || has_left() {
            return None;
        }
        state.last_number += 1;
        let key = (content, state.last_number);
        state.running.insert(key, has_left);
        Some(Running { all: self, key, is_answered: false })
    }
}

impl Running<'_> {
    fn answer(mut self) {
        self.is_answered = true;
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        let state = &mut *self.all.0.lock();
        if state.running.remove(&self.key).is_some_and(|has_left| !self.is_answered || has_left()) {
            let end = Instant::now() + Echoes::LASTS;
            state.expected.insert(self.key.0, end);
            state.ends.push_back((end, self.key.0));
        }
    }
}

impl Call<'_> {
    /// [`Call::commit`] for a client that has called this node itself, and names no transaction.
    pub(super) async fn commit_unless_a_copy(&self, writes: Writes, size: usize) -> Result<Message, Status> {
        let caller = self.caller.clone();
        if !caller.library.resends_when_late() || writes.mutations.is_empty() {
            return self.commit(writes, size).await;
        }
        let (content, writes) =
            self.in_proportion(size, move || (Mutation::hash_as_given(&writes.mutations), writes)).await;
        let running =
            self.datastore.given_up.admit(content, Box::new(move || caller.has_left()), Instant::now());
        let running = running.ok_or_else(|| errors::may_be_an_echo(self.caller.library))?;
        let answer = self.commit(writes, size).await;
        running.answer();
        answer
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use super::*;

    /// Bug 3094.
    #[test]
    fn an_equal_commit_is_refused_only_after_a_client_has_left_without_its_answer() {
        for (leaves, ending, is_admitted) in [
            (false, "runs", true),
            (false, "is answered", true),
            (false, "is dropped", false),
            (true, "runs", false),
            (true, "is answered", false),
        ] {
            let (all, has_left) = (GivenUp::default(), Arc::new(AtomicBool::new(false)));
            let admits =
                |content, at| all.admit(content, Box::new(|| false), at).map(Running::answer).is_some();
            let flag = has_left.clone();
            let mut first = all.admit([1; 16], Box::new(move || flag.load(SeqCst)), Instant::now());
            has_left.store(leaves, SeqCst);
            match ending {
                "is answered" => first.take().unwrap().answer(),
                "is dropped" => drop(first.take()),
                _ => {}
            }
            let admitted = [[1; 16], [2; 16]].map(|content| admits(content, Instant::now()));
            assert_eq!(admitted, [is_admitted, true], "{leaves} {ending}");
            drop(first);
            assert!(admits([1; 16], Instant::now() + Echoes::LASTS));
        }
    }
}
