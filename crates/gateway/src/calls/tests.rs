//! What a client is told when time runs out (bug 2221). The nodes follow a script, on a clock that moves only while something waits.

use std::cell::Cell;
use std::time::Duration;

use quorate_call::Library;
use quorate_protocol::{GroupId, NodeId, RegionId, Tenant};
use quorate_route::Error;
use quorate_txn::{Ending, Fate, Primary, Report, Ticket};
use tonic::Code;

use super::*;

const GROUP: GroupId = GroupId([1; 16]);

/// How the sending of one step ends.
#[derive(Clone, Copy, Debug)]
enum Outcome {
    /// A node answers a first read, and becomes the transaction's home.
    Homed,
    /// The time is over before a copy has left.
    Unsent,
    /// The time is over while a node has a copy.
    Unanswered,
    /// A node says that its own deadline has passed.
    LateAtNode,
    /// No node can serve.
    Unreachable,
}
use Outcome::*;

struct Script {
    began: Instant,
    now: Cell<Instant>,
    /// Each step's outcome, and the millisecond at which it comes.
    steps: RefCell<std::vec::IntoIter<(Outcome, u64)>>,
}

impl Script {
    fn next(&self) -> Result<Answered, Error> {
        let (outcome, at) = self.steps.borrow_mut().next().expect("the script has another step");
        self.now.set(self.now().max(self.began + Duration::from_millis(at)));
        let ticket =
            Ticket { partition: quorate_protocol::Partition(0), secret: [0; 16], is_provisional: false };
        let (result, report) = match outcome {
            Unsent => return Err(Error::Deadline { sent: false }),
            Unanswered => return Err(Error::Deadline { sent: true }),
            Unreachable => return Err(Error::Unavailable { why: "no node is in reach".into(), sent: false }),
            Homed => (Ok(Message::default()), Report { fate: Fate::Nothing, ticket: Some(ticket) }),
            LateAtNode => (
                Err((Code::DeadlineExceeded.into(), Error::Deadline { sent: true }.to_string())),
                Report { fate: Fate::Unknown, ticket: None },
            ),
        };
        let node = NodeId { region: RegionId::new(0), number: 0 };
        Ok(Answered {
            node,
            answer: quorate_call::Answer {
                result,
                report,
                source: None,
                version: None,
                refusal: None,
                spent: None,
            },
            has_strays: false,
        })
    }
}

impl Nodes for Script {
    async fn to_group(&self, _: Option<GroupId>, _: &Order, _: bool, _: Limit) -> Result<Answered, Error> {
        self.next()
    }

    async fn to_home(&self, _: NodeId, _: GroupId, _: &Order, _: Limit) -> Result<Answered, Error> {
        self.next()
    }

    fn tell(&self, _: NodeId, _: GroupId, _: Order) {}

    async fn running_time(&self, _: Instant) -> Result<u64, Status> {
        Ok(1)
    }

    fn now(&self) -> Instant {
        self.now.get()
    }

    async fn sleep(&self, span: Duration) {
        self.now.set(self.now() + span);
    }
}

/// Makes these calls of one transaction. Returns the last one's ending, the code and first sentence of its last failure, and
/// the millisecond at which it has ended.
async fn run(asks: &[Ask], deadline_ms: u64, steps: &[(Outcome, u64)]) -> (Ending, Code, String, u128) {
    run_as(Library::None, asks, deadline_ms, steps).await
}

async fn run_as(
    library: Library,
    asks: &[Ask],
    deadline_ms: u64,
    steps: &[(Outcome, u64)],
) -> (Ending, Code, String, u128) {
    let (folder, began) = (tempfile::tempdir().unwrap(), Instant::now());
    let calls = Calls::new(List::open(&folder.path().join("list")).unwrap(), false);
    let nodes = Script { began, now: began.into(), steps: Vec::from(steps).into_iter().into() };
    let (database, deadline) = (["mail", ""], began + Duration::from_millis(deadline_ms));
    let handle = Handle::new(database, calls.draw_terms(&nodes, false, deadline).await.unwrap());
    let (coordinator, caller) = (&calls.coordinator, Caller::new(library, None));
    coordinator.lock().begin(handle, Tenant::default(), uptime());
    let call = Call {
        coordinator,
        highest: &calls.highest,
        nodes: &nodes,
        caller,
        delivery: None,
        database,
        deadline,
        end: deadline,
    };
    let mut ended = None;
    for ask in asks {
        let method = if matches!(ask, Ask::Read(_)) { Method::Lookup } else { Method::Commit };
        let mut order = Order::plain(method, Library::None, Bytes::new());
        ended = Some(call.exchange(handle, ask.clone(), &mut order, WRITE_LIFE).await);
    }
    assert_eq!(nodes.steps.borrow().len(), 0, "steps of {steps:?} were not taken");
    let (ending, _, last) = ended.unwrap();
    let why = last.err().unwrap();
    let cause = why.message().split(". ").next().unwrap().to_owned();
    (ending, why.code(), cause, (nodes.now() - began).as_millis())
}

fn commit() -> Ask {
    Ask::Commit(Primary { group: GROUP, root: Bytes::new() })
}

#[tokio::test]
async fn however_a_commits_time_runs_out_it_is_told_so_at_its_deadline() {
    let cause = Error::Deadline { sent: true }.to_string();
    for (steps, ending, at) in [
        (&[(Unanswered, 27)][..], Ending::InDoubt, 27),
        (&[(Unsent, 27)], Ending::AsHeard, 27),
        // The step that would settle it finds the time over.
        (&[(LateAtNode, 25), (Unsent, 27)], Ending::InDoubt, 27),
        // A pause of the gateway has shortened the write's life.
        (&[(Unsent, 24)], Ending::AsHeard, 24),
        (&[(Unsent, 15)], Ending::AsHeard, 22),
        (&[(Unanswered, 15), (Unsent, 27)], Ending::InDoubt, 27),
    ] {
        let expected = (ending, Code::DeadlineExceeded, cause.clone(), at);
        assert_eq!(run(&[commit()], 27, steps).await, expected, "{steps:?}");
    }
}

#[tokio::test]
async fn a_commit_without_an_id_stays_in_doubt_when_a_later_step_has_no_time() {
    let part = [Ask::Part { group: GROUP, is_one_of_several: false }];
    for steps in [&[(Unanswered, 0), (Unsent, 1000)][..], &[(Unanswered, 995)]] {
        let (ending, code, _, at) = run(&part, 1000, steps).await;
        assert_eq!((ending, code, at >= 995), (Ending::InDoubt, Code::DeadlineExceeded, true), "{steps:?}");
    }
}

#[tokio::test]
async fn javas_commit_without_an_id_is_not_held_back_until_a_short_deadline() {
    let part = [Ask::Part { group: GROUP, is_one_of_several: false }];
    for (deadline, end) in [(100, 75), (1000, 750)] {
        assert_eq!(run_as(Library::Java, &part, deadline, &[(Unsent, end)]).await.3, u128::from(end));
    }
}

#[tokio::test]
async fn no_other_failure_is_put_down_to_the_clients_deadline() {
    for (deadline, outcome, cause) in [
        (60_000, Unanswered, TOO_SLOW),
        (60_000, LateAtNode, "the request's deadline passed"),
        (4500, Unreachable, "no node is in reach"),
    ] {
        let (_, code, told, at) = run(&[commit()], deadline, &[(outcome, 4500)]).await;
        assert_eq!((code, &*told, at), (Code::Unavailable, cause, 4500));
    }
}

#[tokio::test]
async fn a_home_is_given_up_for_its_own_slowness_and_not_for_a_short_deadline() {
    let reads = [Ask::Read(GROUP), Ask::Read(GROUP)];
    assert_eq!(run(&reads, 27, &[(Homed, 1), (Unanswered, 27)]).await.0, Ending::AsHeard);
    assert_eq!(run(&reads, 60_000, &[(Homed, 1), (Unanswered, 4501)]).await.0, Ending::Aborted);
}
