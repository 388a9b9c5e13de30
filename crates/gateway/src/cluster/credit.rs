//! The calls that wait for one link, and how many each project may have at its node. It is told the time, and does no I/O.
//!
//! A refusal costs a node about as much as a read, and brings its client back at once. A call that waits in the gateway costs
//! nothing, and can still go elsewhere. So each answer says how long its call has waited for the node's admission, and that
//! sizes the *credit* of its [`Flow`]. The node's queues are fair, so only a project that floods them runs out of credit.
//! See journal/speed/calls-wait-for-a-nodes-credit.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quorate_call::{Method, Order};
use quorate_protocol::{Instant, Tenant};
use quorate_txn::Step;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use crate::calls::MAX_HEDGED_BYTES;

/// Calls may wait so long at a node. That keeps it busy, and is no less than it allows a flood of direct calls.
const WAIT_AT_NODE: Duration = Duration::from_millis(300);
/// A retry's wait counts so many times. Retries therefore get only the room that new calls leave.
const WEIGHT_OF_RETRIES: u32 = 20;
const LEAST_CREDIT: f64 = 4.0;
/// The oldest call goes first while all that wait would leave within this time, so a burst fails none.
/// Beyond it some must fail. The newest then goes first, so that those which are served are served quickly.
const BURST_AT_NODE: Duration = Duration::from_millis(2500);
/// The same while the link is what they wait for. Reads wait there too, and a narrow link seldom widens.
const BURST_ON_LINK: Duration = Duration::from_millis(1000);
/// A flow remembers its pace, and that it has refused a call, for about so long.
const MEMORY: Duration = Duration::from_secs(1);

/// The calls of one project that wait for the same thing at a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Flow {
    pub project: Tenant,
    pub kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Read,
    /// A commit, or the first read of a transaction that may write. A node admits the commit with that.
    Commit,
    LargeCommit,
    /// Either of those, after the gateway has had to refuse it.
    Retry,
}

impl Flow {
    /// A call needs no credit if it goes on with a transaction or settles one, whose work would be wasted. A large one has its own link.
    pub fn of(order: &Order) -> Option<Flow> {
        let kind = match order.step {
            _ if order.step.ticket().is_some() || order.size() > quorate_call::wire::LARGE => return None,
            Step::Settle(_) => return None,
            Step::Read(_) if order.may_commit => Kind::Commit,
            _ if order.method != Method::Commit => Kind::Read,
            _ if order.size() > MAX_HEDGED_BYTES => Kind::LargeCommit,
            _ => Kind::Commit,
        };
        Some(Flow { project: order.project, kind })
    }
}

/// When a call began, and its number among those that have waited. It keeps this place at whichever link it waits.
pub type Seniority = (Instant, u64);

#[derive(Default)]
pub struct Credits {
    accounts: FxHashMap<Tenant, Account>,
    /// The projects that may have calls waiting. They take turns in this order.
    turns: VecDeque<Tenant>,
    served: Instant,
    /// Whether the node says that it holds calls back. If not, a long wait is that of an expensive request for a thread.
    pub is_node_full: bool,
}

/// What one project has at the node, and what it has waiting.
#[derive(Default)]
struct Account {
    /// All calls pass one queue at the node, and this is their credit for that. Reads pass no other, so they measure it.
    of_all: Credit,
    wait_of_reads: Duration,
    /// There is one for each [`Kind`].
    lines: [Line; 4],
    is_in_turns: bool,
}

#[derive(Default)]
struct Line {
    credit: Credit,
    waiting: BTreeMap<Seniority, oneshot::Sender<()>>,
    /// How many calls have left lately while others were waiting, and in how many seconds.
    pace: (f64, f64),
    refuses_until: Instant,
}

#[derive(Default)]
struct Credit {
    /// It is `None` until a call has waited too long.
    size: Option<f64>,
    unanswered: usize,
    /// The most that it has been lately. Answers come in batches, after which few may be left for a moment.
    used: usize,
    /// How many calls have been woken in this round.
    promised: usize,
}

impl Credit {
    fn is_left(&self, beside: usize) -> bool {
        self.size.is_none_or(|size| ((self.unanswered + beside) as f64) < size)
    }

    /// As many answers come in a round trip as there is credit. Together they move it by half of what would mend the wait.
    fn note_answer(&mut self, waited: Duration, took: Duration) {
        let room = (WAIT_AT_NODE.as_secs_f64() - waited.as_secs_f64()) / took.max(WAIT_AT_NODE).as_secs_f64();
        if room < 0.0 {
            self.size = Some(self.size.unwrap_or(f64::MAX).min(self.used as f64));
        }
        self.size = self.size.map(|size| LEAST_CREDIT.max(size + room.max(-1.0) / 2.0));
        self.unanswered -= 1;
    }
}

impl Account {
    /// The lines whose calls could leave now. That of retries is one only if no other is.
    fn ready(&mut self) -> SmallVec<[&mut Line; 4]> {
        let has_credit = self.of_all.is_left(self.of_all.promised);
        let is_ready =
            |it: &&mut Line| has_credit && !it.waiting.is_empty() && it.credit.is_left(it.credit.promised);
        let (new, retries) = self.lines.split_at_mut(Kind::Retry as usize);
        let new = SmallVec::from_iter(new.iter_mut().filter(is_ready));
        if new.is_empty() { retries.iter_mut().filter(is_ready).collect() } else { new }
    }

    /// Wakes the oldest call that has credit, or the newest if more wait than would leave in a `burst`.
    fn wake_one(&mut self, now: Instant, burst: Duration) {
        let lines = self.ready();
        let waiting: usize = lines.iter().map(|it| it.waiting.len()).sum();
        let pace: f64 = lines.iter().map(|it| it.pace.0 / it.pace.1.max(f64::EPSILON)).sum();
        let is_swamped =
            waiting as f64 > pace * burst.as_secs_f64() || lines.iter().any(|it| now < it.refuses_until);
        let next = |line: &Line| match is_swamped {
            true => line.waiting.keys().next_back().copied(),
            false => line.waiting.keys().next().copied(),
        };
        let lines = lines.into_iter().filter_map(|line| Some((next(line)?, line)));
        let chosen = if is_swamped { lines.max_by_key(|it| it.0) } else { lines.min_by_key(|it| it.0) };
        if let Some((seniority, line)) = chosen {
            line.waiting.remove(&seniority).into_iter().for_each(|waiter| _ = waiter.send(()));
            line.credit.promised += 1;
            self.of_all.promised += 1;
        }
    }
}

impl Credits {
    fn line(&mut self, flow: Flow) -> &mut Line {
        &mut self.accounts.entry(flow.project).or_default().lines[flow.kind as usize]
    }

    /// Whether a call may leave as far as the node goes. At a full node it passes none of its flow, unless it `has_its_turn`.
    pub fn allow(&self, flow: Flow, has_its_turn: bool) -> bool {
        self.accounts.get(&flow.project).is_none_or(|account| {
            let line = &account.lines[flow.kind as usize];
            account.of_all.is_left(0)
                && line.credit.is_left(0)
                && (has_its_turn || !self.is_node_full || line.waiting.is_empty())
        })
    }

    pub fn note_call(&mut self, flow: Flow) {
        let account = self.accounts.entry(flow.project).or_default();
        let line = &mut account.lines[flow.kind as usize];
        if flow.kind == Kind::Retry {
            line.credit.size.get_or_insert(LEAST_CREDIT);
        }
        for credit in [&mut account.of_all, &mut line.credit] {
            credit.unanswered += 1;
            credit.used = credit.unanswered.max(credit.used.saturating_sub(1));
        }
        line.pace.0 += f64::from(line.pace.1 > 0.0);
    }

    /// Takes in an answer that `took` so long, of which its call has `waited` for admission.
    pub fn note_answer(&mut self, flow: Flow, waited: Duration, took: Duration) {
        let account = self.accounts.entry(flow.project).or_default();
        let counted = waited * u32::from(self.is_node_full);
        if flow.kind == Kind::Read {
            account.wait_of_reads = counted;
        }
        let shared = counted.min(account.wait_of_reads);
        let own = if flow.kind == Kind::Retry {
            waited.saturating_mul(WEIGHT_OF_RETRIES)
        } else {
            counted - shared
        };
        account.of_all.note_answer(shared, took);
        account.lines[flow.kind as usize].credit.note_answer(own, took);
    }

    /// Takes in that a call will get no answer.
    pub fn note_cancelled(&mut self, flow: Flow) {
        self.line(flow).credit.unanswered -= 1;
        self.accounts.entry(flow.project).or_default().of_all.unanswered -= 1;
    }

    /// Takes in that a call has waited for as long as it may.
    pub fn note_refusal(&mut self, now: Instant, flow: Flow) {
        self.line(flow).refuses_until = now + MEMORY;
    }

    /// Ends with `Ok` when the call has its turn, and otherwise when it should choose a node again.
    pub fn join(&mut self, flow: Flow, seniority: Seniority) -> oneshot::Receiver<()> {
        let ((waiter, turn), account) = (oneshot::channel(), self.accounts.entry(flow.project).or_default());
        account.lines[flow.kind as usize].waiting.insert(seniority, waiter);
        if !std::mem::replace(&mut account.is_in_turns, true) {
            self.turns.push_back(flow.project);
        }
        turn
    }

    pub fn leave(&mut self, flow: Flow, seniority: Seniority) {
        self.line(flow).waiting.remove(&seniority);
    }

    /// Wakes the calls that have credit, but no more than the link has `room` for. Returns whether any has had to stay for that.
    pub fn serve(&mut self, now: Instant, mut room: usize, is_link_narrow: bool) -> bool {
        let elapsed = now.since(std::mem::replace(&mut self.served, now)).min(MEMORY);
        let (accounts, kept) = (&mut self.accounts, 1.0 - elapsed.div_duration_f64(MEMORY));
        self.turns.retain(|project| {
            let account = accounts.entry(*project).or_default();
            for Line { credit, waiting, pace, .. } in &mut account.lines {
                *pace = if waiting.is_empty() {
                    (0.0, 0.0)
                } else {
                    (pace.0 * kept, pace.1 * kept + elapsed.as_secs_f64())
                };
                credit.promised = 0;
            }
            account.of_all.promised = 0;
            account.is_in_turns = account.lines.iter().any(|it| !it.waiting.is_empty());
            account.is_in_turns
        });
        let mut passed = 0;
        while passed < self.turns.len() {
            let account = accounts.entry(self.turns[0]).or_default();
            passed += 1;
            if !account.ready().is_empty() {
                if room == 0 {
                    return true;
                }
                account.wake_one(now, if is_link_narrow { BURST_ON_LINK } else { BURST_AT_NODE });
                (room, passed) = (room - 1, 0);
            }
            self.turns.rotate_left(1);
        }
        false
    }

    pub fn forget_the_idle(&mut self) {
        self.accounts.retain(|_, it| it.of_all.unanswered > 0 || it.is_in_turns);
    }

    /// Has all waiting calls choose a node again.
    pub fn dismiss(&mut self) {
        self.accounts.values_mut().flat_map(|it| &mut it.lines).for_each(|line| line.waiting.clear());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(1);

    /// A node that admits one commit a millisecond, in order. So many calls of each kind come in ten milliseconds, for ten
    /// seconds. Returns how many of each have left in the second half, and the longest that one has then waited at the node.
    fn run(kinds: [(Kind, u64); 2]) -> ([u32; 2], Duration) {
        let (mut credits, mut queue) =
            (Credits { is_node_full: true, ..Credits::default() }, VecDeque::new());
        let flows = kinds.map(|(kind, _)| Flow { project: Tenant(1), kind });
        let (mut waiting, mut left, mut longest) = (Vec::new(), [0; 2], Duration::ZERO);
        for millis in 0..10_000 {
            let (now, counts) = (Instant(1000 * millis), millis >= 5000);
            if let Some((flow, sent)) = queue.pop_front() {
                credits.note_answer(flow, now.since(sent), now.since(sent) + TICK);
                longest = longest.max(now.since(sent) * u32::from(counts));
            }
            for which in (0..2).filter(|&it| millis % 10 < kinds[it].1) {
                waiting.push((which, credits.join(flows[which], (now, which as u64))));
            }
            credits.serve(now, usize::MAX, false);
            for (which, _) in waiting.extract_if(.., |(_, turn)| turn.try_recv().is_ok()) {
                credits.note_call(flows[which]);
                queue.push_back((flows[which], now));
                left[which] += u32::from(counts);
            }
        }
        (left, longest)
    }

    #[test]
    fn retries_get_only_the_room_that_new_commits_leave_and_make_no_queue() {
        let ([new, retries], wait) = run([(Kind::Commit, 6), (Kind::Retry, 10)]);
        assert!(new == 3000 && retries > 1900 && wait < WAIT_AT_NODE / 5, "{new} {retries} {wait:?}");
    }

    #[test]
    fn new_commits_keep_a_node_busy_and_its_queue_short() {
        let (left, wait) = run([(Kind::Commit, 10), (Kind::LargeCommit, 10)]);
        assert!(left[0] + left[1] > 4900 && wait < WAIT_AT_NODE * 3 / 2, "{left:?} {wait:?}");
    }
}
