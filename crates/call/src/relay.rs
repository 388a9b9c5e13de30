//! What a gateway needs of Datastore's methods: it checks a request, and words its errors, with the same code as a node.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message as _;
use quorate_entity::pb::read_options::ConsistencyType;
use quorate_entity::weight::Weighed;
use quorate_entity::{Mutation, pb, put_bytes};
use quorate_protocol::GroupId;
use quorate_txn::{Ending, Fate, Handle, Primary, Terms};
use tonic::Status;

pub use super::effect::{Effect, Failure, unexamined};
use super::effect::{cause_of, left_in_doubt, no_answer};
use super::envelope::{self, Envelope, MAX_INLINE_WEIGHT};
use super::errors;
pub use super::errors::{may_be_an_echo, of_a_read, turns_out_committed, unlisted};
pub use super::in_progress::CommitsInProgress;
use super::library::Library;
pub use super::message::splice;
use super::options::is_read_only;
use super::order::{Naming, Order, Place, Sight};
pub use super::ordering::HighestVersion;
pub use super::parts::commit_parts;
use super::prepare::{Action, Bulk, Sender, prepare, set_apart};
use super::request::{MUTATIONS_FIELD, Method};
use super::results::Results;
pub use super::retry::Previous;
pub use super::watch::interrupted;
use super::writes::Writes;
use crate::message::Message;

/// The number of `mutation_results` in the reply to a commit.
const RESULTS_FIELD: u32 = 3;

/// A valid request, as a gateway sees it.
pub struct Examined {
    /// The project and the database.
    pub database: [String; 2],
    /// The transaction that it names, or the id that a commit without one has been given.
    pub handle: Option<Handle>,
    /// If it begins a transaction, whether that is read-only, and its `read_time`.
    pub begins: Option<(bool, Option<u64>)>,
    /// The id that it gives as that transaction's previous one, which is empty if there is none.
    pub previous: Bytes,
    /// Whether it is a read with `new_transaction`.
    pub asks_to_begin: bool,
    /// Whether it commits a transaction that writes several groups.
    pub takes_locks: bool,
    /// What it asks for.
    pub intent: Intent,
    /// It is a query without an ancestor, or a lookup that may take as long as one.
    pub is_global: bool,
    /// As in [`Order::sight`](super::order::Order::sight).
    pub sight: Option<Sight>,
}

/// What a request asks for.
pub enum Intent {
    /// To begin a transaction, and no more.
    Begin,
    /// To read this group, and perhaps these others too.
    Read(GroupId, Vec<GroupId>),
    /// To look up no keys.
    ReadNothing,
    /// To commit its transaction, which this group decides if it writes anything.
    Commit(Option<Primary>),
    /// To roll its transaction back.
    Rollback,
    /// To commit without a transaction id.
    Write {
        /// A hash of the mutations, which is the same for every copy that a client sends.
        content: [u8; 16],
        /// One for each group, or one for the whole of a transaction.
        parts: Vec<Part>,
    },
    /// Something that any node can answer by itself.
    Other,
}

/// One group's part of a commit without a transaction id.
pub struct Part {
    /// That group.
    pub group: GroupId,
    /// A commit that has only its mutations.
    pub request: Bytes,
    /// As in [`Naming::places`].
    pub places: Vec<Place>,
}

/// Whether a request is a commit that names no transaction.
pub fn needs_an_id(method: Method, request: &[u8]) -> Result<bool, Status> {
    Ok(!Envelope::of(method, request)?.ends_a_transaction && method.writes())
}

/// Whether [`examine`] would take too long for a thread that serves sockets.
fn is_heavy(method: Method, request: &[u8]) -> bool {
    envelope::Part::Request(method).outweighs(request, MAX_INLINE_WEIGHT)
}

/// Does the work on a heavy request, which can take a second and a hundred megabytes. So few are done at once.
pub async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Status> {
    static PLACES: tokio::sync::Semaphore = tokio::sync::Semaphore::const_new(2);
    let place = PLACES.acquire().await;
    let working = tokio::task::spawn_blocking(move || (work(), place).0);
    working.await.map_err(|_| Status::unavailable("the gateway is stopping. Try again."))
}

/// Has an order [examined](examine), away from this thread if it is heavy.
pub async fn examine_order(order: &Order, terms: Option<Terms>) -> Result<Examined, Status> {
    let (method, library, request) = (order.method, order.library, order.request.clone());
    if !is_heavy(method, &request) {
        return examine(method, &request, library, terms);
    }
    off_thread(move || examine(method, &request, library, terms)).await?
}

/// Checks a whole request. One that [needs an id](needs_an_id) gets these `terms`.
pub fn examine(
    method: Method,
    request: &Bytes,
    library: Library,
    terms: Option<Terms>,
) -> Result<Examined, Status> {
    let naming = terms.map(|terms| Naming { terms, places: Vec::new() });
    // Only a node can tell whether the gateway's token allows what the command line may do beyond other callers.
    let (habits, is_command) = (library.habits(), library == Library::Command);
    let prepared = prepare(
        method,
        request,
        Sender { naming: naming.as_ref(), habits, is_command, ..Sender::default() },
    )?;
    let (handle, mut begins, mut previous) = (prepared.handle, None, Bytes::new());
    if let Action::Read(_, Some(options)) | Action::Global(_, Some(options)) = &prepared.action
        && let Some(ConsistencyType::NewTransaction(options)) = &options.consistency_type
    {
        begins = Some((is_read_only(options), super::options::of_transaction(options)?));
        previous = super::retry::named_by(options);
    }
    let is_in_transaction = handle.is_some() || begins.is_some();
    let takes_locks = matches!(&prepared.action, Action::Commit(writes) if writes.transactional && spans_groups(&writes.mutations));
    let is_global = matches!(prepared.action, Action::Global(..)) || prepared.manner.is_patient;
    let sight = prepared.is_snapshot_read.then(|| match &prepared.action {
        Action::Read(reads, _) => match &reads[..] {
            [(group, read)] if read.continuation().is_none() => Sight::One(*group),
            _ => Sight::Some(reads.iter().map(|it| it.0).collect()),
        },
        _ => Sight::All,
    });
    let intent = match prepared.action {
        Action::Begin(options) => {
            begins = Some((is_read_only(&options), super::options::of_transaction(&options)?));
            previous = super::retry::named_by(&options);
            Intent::Begin
        }
        // Any node will do as the transaction's home.
        Action::Global(..) if is_in_transaction => Intent::Read(GroupId(rand::random()), Vec::new()),
        Action::Read(reads, _) => match (&reads[..], is_in_transaction) {
            ([], true) => Intent::ReadNothing,
            ([], false) => Intent::Other,
            ([(group, _), others @ ..], _) => Intent::Read(*group, others.iter().map(|it| it.0).collect()),
        },
        Action::Commit(writes) if terms.is_none() => {
            let primary =
                |first: &Mutation| Primary { group: first.group, root: first.root().encode_to_vec().into() };
            Intent::Commit(writes.mutations.first().map(primary))
        }
        Action::Commit(Writes { mutations, transactional, .. }) if !mutations.is_empty() => {
            let parts = split(request, &mutations, transactional);
            Intent::Write { content: Mutation::hash_as_given(&mutations), parts }
        }
        Action::Rollback => Intent::Rollback,
        _ => Intent::Other,
    };
    Ok(Examined {
        database: prepared.database,
        handle,
        begins,
        previous,
        asks_to_begin: prepared.asks_to_begin,
        takes_locks,
        intent,
        is_global,
        sight,
    })
}

fn spans_groups(mutations: &[Mutation]) -> bool {
    mutations.iter().any(|mutation| mutation.group != mutations[0].group)
}

/// Splits a valid commit, which has these `mutations`, by group, unless it is `transactional`.
fn split(request: &Bytes, mutations: &[Mutation], transactional: bool) -> Vec<Part> {
    if transactional || !spans_groups(mutations) {
        return vec![Part { group: mutations[0].group, request: request.clone(), places: Vec::new() }];
    }
    let (mut encoded, mut others, mut groups) =
        (Bulk::new(), Default::default(), BTreeMap::<_, Vec<_>>::new());
    set_apart(request, MUTATIONS_FIELD, &mut encoded, &mut others).expect("the request has been checked");
    // Encoding them again drops unknown fields, which could have megabytes for every part.
    let others =
        pb::CommitRequest::decode(&others[..]).expect("the request has been checked").encode_to_vec();
    for (place, mutation) in mutations.iter().enumerate() {
        groups.entry(mutation.group).or_default().push(place);
    }
    let part = |(group, places): (GroupId, Vec<usize>)| {
        let mut request = others.clone();
        places.iter().for_each(|&place| put_bytes(&mut request, MUTATIONS_FIELD, &[encoded[place]]));
        let places = places.into_iter().map(|place| (place as u32).to_be_bytes()).collect();
        Part { group, request: request.into(), places }
    };
    groups.into_iter().map(part).collect()
}

/// The reply to a whole commit, from the [places](Part::places) and the reply of each part.
pub fn join(library: Library, mut replies: Vec<(Vec<Place>, Message)>) -> Result<Message, Status> {
    if replies.len() == 1 {
        return Ok(replies.remove(0).1);
    }
    let mut all = Vec::new();
    for (places, reply) in &replies {
        let mut results = Bulk::new();
        if set_apart(reply.bytes(), RESULTS_FIELD, &mut results, &mut Default::default()).is_none()
            || results.len() != places.len()
        {
            return Err(errors::results_changed(library, false));
        }
        all.extend(places.iter().zip(results));
    }
    all.sort_unstable_by_key(|&(place, _)| place);
    let size = replies.iter().map(|(_, reply)| reply.bytes().len()).sum();
    Ok(Message::build(size, |out| {
        all.iter().for_each(|(_, result)| put_bytes(out, RESULTS_FIELD, &[result]))
    }))
}

/// The encoded reply or the error for a call in a transaction that has ended so, after this `last` result of a node.
pub fn conclude(method: Method, ending: Ending, last: Result<Message, Status>) -> Result<Message, Status> {
    Err(match ending {
        Ending::AsHeard => return last,
        Ending::RolledBack => return Ok(Message::of(&pb::RollbackResponse {})),
        Ending::CommittedNothing(time) => {
            let reply = Results::default()
                .into_message(true, time, &Default::default(), &[])
                .expect("it has no parts that could change");
            return Ok(reply);
        }
        // A home that has ended the transaction has said why.
        Ending::Aborted => {
            last.err().filter(|why| why.code() == tonic::Code::Aborted).unwrap_or_else(errors::not_open)
        }
        Ending::RolledBackUnconfirmed => errors::reads_unconfirmed(),
        Ending::InDoubt => left_in_doubt(last.err()),
        Ending::AfterRollback => errors::ended("rolled back"),
        Ending::AfterCommit => errors::ended("asked to commit"),
        Ending::AfterRefusal => errors::after_refusal(),
        Ending::HasCommitted if method.writes() => errors::another_commit(),
        Ending::HasCommitted => errors::has_committed(),
        Ending::Unlisted(why) => unlisted(why),
    })
}

/// The same for a part of a commit without an id, whose last step had this `fate`.
pub fn conclude_part(ending: Ending, fate: Fate, last: Result<Message, Status>) -> Result<Message, Failure> {
    match last {
        Ok(reply) if ending == Ending::AsHeard => Ok(reply),
        Err(status) if ending == Ending::AsHeard && !matches!(fate, Fate::Committed | Fate::Forgotten) => {
            Err(Failure::certain(status))
        }
        last => Err(Failure::in_doubt(last.err().unwrap_or_else(no_answer))),
    }
}

/// The error of a call outside any transaction, whose `last` copy has failed so. Another may have left if it `has_strays`.
pub fn conclude_other(method: Method, has_strays: bool, last: Status) -> Status {
    match method {
        Method::CreateIndex | Method::DeleteIndex | Method::ReserveIds if has_strays => Status::new(
            last.code(),
            format!(
                "{}. The call has reached a node that has not answered, and may have taken effect there.",
                cause_of(&last)
            ),
        ),
        _ => last,
    }
}
