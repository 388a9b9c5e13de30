//! A client's call as a gateway passes it to a node, and the node's answer.

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_protocol::{GroupId, Tenant};
use quorate_route::Error;
use quorate_txn::{Fate, Report, Step, Terms, Ticket};
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

use crate::cause::{cause_in, caused};
use crate::library::Library;
use crate::message::Message;
use crate::request::Method;
use crate::token::Access;
use crate::wire::Needs;

/// A client's call, as a gateway passes it on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    /// Its method.
    pub method: Method,
    /// The library that has sent it.
    pub library: Library,
    /// The encoded request.
    pub request: Bytes,
    /// What to do with it.
    pub step: Step,
    /// The id that the gateway has given to a request which names no transaction.
    pub naming: Option<Naming>,
    /// Whether the gateway asks for provisional reads, should this be the first read of a read-write transaction.
    pub is_provisional: bool,
    /// The groups that it reads besides the one that it is sent to. Their nodes need stamps too.
    #[serde(skip)]
    pub also_reads: Vec<GroupId>,
    /// It commits a transaction that writes several groups. A hedge would double that work, and abort it if it failed.
    #[serde(skip)]
    pub takes_locks: bool,
    /// The project whose credit it takes.
    #[serde(skip)]
    pub project: Tenant,
    /// It belongs to a transaction that may write.
    #[serde(skip)]
    pub may_commit: bool,
    /// What it shows, if it is a snapshot read.
    #[serde(skip)]
    pub sight: Option<Sight>,
    /// They travel at the end of its frame.
    #[serde(skip)]
    pub needs: Needs,
}

/// The groups that a snapshot read shows.
#[derive(Clone)]
pub enum Sight {
    /// This one, in a state that its node takes anew.
    One(GroupId),
    /// Any of these, perhaps in the state of an earlier batch.
    Some(Vec<GroupId>),
    /// Any at all.
    All,
}

/// The id of a commit that had none, or of the transaction that a read begins.
#[derive(Clone, Serialize, Deserialize)]
pub struct Naming {
    /// The id is a hash of these, and of the request's project and database.
    pub terms: Terms,
    /// Where each mutation stood in the client's commit, unless the request is all of that. Ids for incomplete keys follow it.
    pub places: Vec<Place>,
}

/// A mutation's place in a commit, big-endian. It takes no more memory than it does on the wire, where it is charged for.
pub type Place = [u8; 4];

impl Order {
    /// A call that a node answers as if its client had made it there.
    pub fn plain(method: Method, library: Library, request: Bytes) -> Order {
        Order {
            method,
            library,
            request,
            step: Step::Plain,
            naming: None,
            is_provisional: false,
            also_reads: Vec::new(),
            takes_locks: false,
            project: Tenant::default(),
            may_commit: false,
            sight: None,
            needs: Needs::default(),
        }
    }

    /// About how many bytes it takes.
    pub fn size(&self) -> usize {
        let root = match &self.step {
            Step::Commit { primary: root, .. } | Step::Settle(root) => root.len(),
            _ => 0,
        };
        self.request.len() + root + self.naming.as_ref().map_or(0, |it| size_of_val(&it.places[..]))
    }
}

/// A node's answer to an [`Order`].
#[derive(Serialize, Deserialize)]
pub struct Answer {
    /// The encoded reply, or a gRPC code and a message.
    pub result: Result<Message, (i32, String)>,
    /// What has become of the step.
    pub report: Report,
    /// No other replicas have had a part in it, if it is a snapshot read.
    pub source: Option<quorate_route::Holders>,
    /// The version of a commit, unless that lies in the future. Version 13 does not say.
    #[serde(deserialize_with = "crate::wire::unless_absent")]
    pub version: Option<u64>,
    /// The refusal that the `result` has put into words, if admission control gave it. Version 13 does not say.
    #[serde(deserialize_with = "crate::wire::unless_absent")]
    pub refusal: Option<Box<Error>>,
    /// Where its time at the node went, unless it was a warm read. Version 13 does not say.
    #[serde(deserialize_with = "crate::wire::unless_absent")]
    pub spent: Option<quorate_trace::Spent>,
}

impl Answer {
    /// The answer to a warm read.
    pub fn warm(reply: Message) -> Answer {
        let report = Report::default();
        Answer { result: Ok(reply), report, source: None, version: None, refusal: None, spent: None }
    }

    /// The gRPC code of its result.
    pub fn code(&self) -> Code {
        self.result.as_ref().map_or_else(|why| why.0.into(), |_| Code::Ok)
    }

    /// The answer of a node that has done nothing.
    pub fn refusal(status: Status) -> Answer {
        Answer {
            result: Err((status.code().into(), status.message().into())),
            report: Report::default(),
            source: None,
            version: None,
            refusal: cause_in(&status)
                .filter(|it| matches!(it, Error::Overloaded { .. }))
                .cloned()
                .map(Box::new),
            spent: None,
        }
    }

    /// The reply, or the failure as its node had it.
    pub fn into_result(self) -> Result<Message, Status> {
        self.result.map_err(|(code, why)| caused(code.into(), why, self.refusal.map(|it| *it)))
    }

    /// Whether it is a failure that another node, or a later try, may not meet.
    pub fn may_differ_elsewhere(&self) -> bool {
        let may_pass = |why: &(i32, _)| matches!(why.0.into(), Code::Unavailable | Code::DeadlineExceeded);
        matches!(self.report.fate, Fate::Nothing | Fate::Unknown) && self.result.as_ref().is_err_and(may_pass)
    }

    /// Whether the order may have had an effect, or still may.
    pub fn may_take_effect(&self) -> bool {
        !matches!(self.report.fate, Fate::Nothing | Fate::NoHome | Fate::Deferred)
    }
}

/// A gateway's step while a node takes it. The call may move to another worker, and may end at any of its waits.
pub struct Errand {
    pub step: Step,
    pub naming: Option<Naming>,
    /// The ticket that the step shows, or that of the home which it opens.
    pub ticket: Option<Ticket>,
    pub fate: Mutex<Fate>,
    /// As in [`Answer::version`].
    pub version: Mutex<Option<u64>>,
}

/// The right that a step needs. A reader's transactions may read, since only a cancellation would reach a log.
pub fn access_for(step: &Step) -> Access {
    if matches!(step, Step::Read(_) | Step::Release(_)) { Access::Read } else { Access::Write }
}

/// The refusal of a step that does not fit its request.
pub fn misfit() -> Status {
    Status::invalid_argument("a gateway has sent a step that does not fit its request. Nothing was done.")
}
