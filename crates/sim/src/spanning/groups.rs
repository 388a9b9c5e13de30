//! The groups, each with one entity that names its last writer, and the requests that are on their way to them.

use std::cell::RefCell;

use futures_channel::oneshot;
use prost::Message;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Backlog, Commit, Heed, Holder, Intent, Outcome, Read, Record, Reply, pb, version_of};
use quorate_protocol::{GroupId, Txn, TxnId};

use super::Reached;
use crate::transactions::nodes::{COUNTER, Log, lookup, lookup_root};

pub const GROUPS: usize = 4;
/// The hidden group of direct callers' referrals.
pub const FENCE: usize = GROUPS;

/// A request has got no answer.
#[derive(Debug)]
pub struct Lost;

#[derive(Clone, Copy, PartialEq)]
pub enum Delivery {
    Once,
    Never,
    /// It takes effect, and fails.
    Unanswered,
    /// It fails, and takes effect later.
    Late,
    /// It is answered, and a copy arrives later.
    Twice,
    /// The others with its id that wait for its group get its answer, as they do when a replica merges them.
    Merged,
}

pub enum Asked {
    Append(Txn),
    Read(Read),
    /// A read that ignores intents.
    Snapshot(Read),
    /// Closes this time, and then reads.
    Closing(u64, Read),
    /// Closes this time, and notes the entity's state at it among the [cuts](Groups::cuts).
    Cut(u64),
}

pub enum Answer {
    Outcome(Outcome),
    Reply(Box<Reply>),
    Locked(Holder),
    Noted,
}

pub struct Request {
    pub sender: String,
    /// What scripts call it.
    sort: &'static str,
    group: usize,
    asked: Asked,
    /// The intent that a read waits for.
    awaits: Option<Holder>,
    answer: Option<oneshot::Sender<Answer>>,
}

impl Request {
    /// Whether it is of the sort, and for the group, that these words name.
    pub fn is(&self, words: Option<&[&str]>) -> bool {
        words.is_some_and(|words| {
            words[0] == self.sort && words.get(1).is_none_or(|it| super::group(it) == self.group)
        })
    }
}

/// One state of a group's entity.
#[derive(Clone, Copy, PartialEq)]
pub struct Write {
    /// The number of the work that has written it.
    pub by: usize,
    pub version: u64,
    /// Its update time as it is stored.
    pub time: u64,
    /// In milliseconds.
    pub request_time: Option<i64>,
    /// The number that its work has taken.
    pub number: Option<i64>,
}

#[derive(Default)]
pub struct Groups {
    logs: [Log; GROUPS + 1],
    pub requests: Vec<Request>,
    /// All the states that each group's entity has had.
    pub writes: [Vec<Write>; GROUPS + 1],
    /// The state of each group at each of its versions.
    pub states: [Vec<Log>; GROUPS + 1],
    /// Each time at which a group has been read, with that group, and the state that was shown.
    pub cuts: Vec<(u64, usize, Option<Write>)>,
    /// It counts events, and so orders them in real time.
    pub running_time: u64,
    /// It may stand still or go back.
    pub wall_clock: u64,
    pub offsets: quorate_entity::Offsets,
    pub reached: Reached,
    /// Whether a commit that begins now may have its primary take a Finish.
    pub may_finish: bool,
    /// The group that seems busy to such a commit.
    pub busy: Option<usize>,
    /// Whether each write takes a number.
    pub has_numbers: bool,
    /// A group's counter has differed from its last number after some step.
    pub has_miscounted: bool,
}

pub fn id_of(group: usize) -> GroupId {
    static IDS: std::sync::LazyLock<[GroupId; GROUPS + 1]> =
        std::sync::LazyLock::new(|| std::array::from_fn(|group| lookup(group, COUNTER).0));
    IDS[group]
}

/// The state that a lookup has found, unless the entity is missing.
pub fn found(reply: &Reply) -> Option<Write> {
    let result = pb::LookupResponse::decode(&reply.body[..]).unwrap().found.pop()?;
    let mut properties = result.entity?.properties;
    let request_time = properties.remove("t").and_then(|it| match it.value_type? {
        ValueType::TimestampValue(time) => Some(time.seconds * 1000 + i64::from(time.nanos) / 1_000_000),
        _ => None,
    });
    let ValueType::IntegerValue(by) = properties.remove("n")?.value_type? else { return None };
    let number = properties.remove("u").and_then(|it| match it.value_type? {
        ValueType::IntegerValue(number) => Some(number),
        _ => None,
    });
    let time = result.update_time.map(|it| it.seconds as u64 * 1_000_000 + it.nanos as u64 / 1000)?;
    Some(Write { by: by as usize, version: result.version as u64, time, request_time, number })
}

/// The last of these states up to a time.
pub fn state_at(writes: &[Write], time: u64) -> Option<Write> {
    writes.iter().rfind(|it| it.version <= time).copied()
}

/// Sends a request, and waits for its answer.
pub async fn ask(
    groups: &RefCell<Groups>,
    sender: &str,
    sort: &'static str,
    id: GroupId,
    asked: Asked,
) -> Result<Answer, Lost> {
    let ((answer, receiver), group) = (oneshot::channel(), (0..=GROUPS).find(|&it| id_of(it) == id).unwrap());
    groups.borrow_mut().requests.push(Request {
        sender: sender.into(),
        sort,
        group,
        asked,
        awaits: None,
        answer: Some(answer),
    });
    receiver.await.map_err(|_| Lost)
}

impl Groups {
    pub fn time(&self) -> u64 {
        (1 << 40) + self.wall_clock
    }

    pub fn tick(&mut self) -> u64 {
        self.running_time += 1;
        self.running_time
    }

    pub fn append(&mut self, group: usize, txn: Txn) -> Outcome {
        let log = &mut self.logs[group];
        let outcome = log.append(txn);
        log.rows.0.iter().for_each(|(key, value)| quorate_entity::validate_row(key, value).unwrap());
        let state = found(&quorate_entity::read(&log.rows, log.slot, &lookup(group, COUNTER).1).unwrap());
        self.writes[group].extend(state.filter(|it| self.writes[group].last() != Some(it)));
        if self.has_numbers {
            let root = found(&quorate_entity::read(&log.rows, log.slot, &lookup_root(group)).unwrap());
            self.has_miscounted |= root.map(|it| it.by as i64) != state.and_then(|it| it.number);
        }
        let states = &mut self.states[group];
        if states.last().is_none_or(|last| version_of(&last.rows) != version_of(&log.rows)) {
            states.push(log.clone());
        }
        outcome
    }

    pub fn has_letters(&self, group: usize) -> bool {
        Backlog::of(&self.logs[group].rows).unwrap().is_some()
    }

    /// A referral expires outcomes, even in a group that is locked.
    pub fn forget(&mut self, group: usize) {
        self.running_time += 3_600_000_000;
        let id = TxnId(u128::from(self.running_time).to_le_bytes());
        self.append(group, Commit::refer(id, self.running_time, id_of(FENCE)).into_txn());
    }

    /// The transactions that a group is not finished with, each with the other participants if it has their record.
    pub fn debts(&self, group: usize) -> Vec<(Holder, Option<Vec<GroupId>>)> {
        let rows = &self.logs[group].rows;
        let records =
            Record::all(rows).unwrap().into_iter().map(|record| (record.holder, Some(record.others)));
        records.chain(Intent::of(rows).unwrap().map(|intent| (intent.holder, None))).collect()
    }

    /// Returns false if the request is a read that has to wait.
    pub fn deliver(&mut self, place: usize, how: Delivery) -> bool {
        let mut request = self.requests.remove(place);
        if !matches!(how, Delivery::Never | Delivery::Late) {
            let Some(answer) = self.answer(&mut request) else {
                self.requests.insert(place, request);
                return false;
            };
            if let (Delivery::Merged, Asked::Append(txn), Answer::Outcome(outcome)) =
                (how, &request.asked, &answer)
            {
                let is_copy = |it: &mut Request| {
                    it.group == request.group
                        && matches!(&it.asked, Asked::Append(other) if other.id == txn.id)
                };
                for copy in self.requests.extract_if(.., is_copy) {
                    copy.answer.map(|sender| sender.send(Answer::Outcome(outcome.clone())));
                }
            }
            request.answer.take_if(|_| how != Delivery::Unanswered).map(|sender| sender.send(answer));
        }
        self.requests.extend(
            matches!(how, Delivery::Late | Delivery::Twice).then_some(Request { answer: None, ..request }),
        );
        true
    }

    /// A read heeds intents as `worker/src/intents.rs` does.
    fn answer(&mut self, request: &mut Request) -> Option<Answer> {
        if let Asked::Closing(time, _) | Asked::Cut(time) = request.asked {
            self.logs[request.group].floor = time.max(self.logs[request.group].floor);
        }
        let (Log { rows, slot, .. }, sort) = (&self.logs[request.group], request.sort);
        let read = match &request.asked {
            Asked::Read(read) | Asked::Snapshot(read) | Asked::Closing(_, read) => read,
            &Asked::Cut(time) if Intent::of(rows).unwrap().is_some_and(|it| it.may_commit_by(time)) => {
                self.reached.insert("cut meets an intent".into());
                return None;
            }
            &Asked::Cut(time) => {
                self.cuts.push((time, request.group, state_at(&self.writes[request.group], time)));
                return Some(Answer::Noted);
            }
            Asked::Append(txn) => {
                let outcome = self.append(request.group, txn.clone());
                let name =
                    String::from_iter(format!("{outcome:?}").chars().take_while(char::is_ascii_alphabetic));
                self.reached.insert(format!("{sort} hears {name}"));
                return Some(Answer::Outcome(outcome));
            }
        };
        let is_current = !matches!(request.asked, Asked::Snapshot(_));
        let intent =
            Intent::of(rows).unwrap().filter(|it| is_current && it.holds_up(&read.footprint(), read.heed()));
        let Some(Intent { holder, .. }) =
            intent.filter(|it| *request.awaits.get_or_insert(it.holder) == it.holder)
        else {
            return Some(Answer::Reply(quorate_entity::read(rows, *slot, read).unwrap().into()));
        };
        self.reached.insert(format!("{sort} meets an intent"));
        matches!(read.heed(), Heed::Report(_)).then_some(Answer::Locked(holder))
    }
}
