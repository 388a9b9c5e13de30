//! A library's copy of a commit whose answer was lost never applies, and a program's own equal commit does.

use std::sync::Arc;

use futures_util::future::join_all;
use nix::sys::signal::{SIGKILL, SIGTERM, Signal};
use pb::datastore_client::DatastoreClient;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use tonic::Status;
use tonic::transport::{Channel, Endpoint};

use super::*;
use crate::client::upsert;

/// Each library's user agent, and its name for itself.
type Library = [&'static str; 2];
pub const GO: Library = ["grpc-go/1.80.0", "gl-go/1.25.0 gccl/1.29.0"];
const NDB: Library = ["google-cloud-ndb/2.7.1", "cred-type/u"];
const JAVA: Library = ["grpc-java-netty/1.76.0", "gl-java/17.0.15 gccl/2.37.0"];
const OLD_PHP: Library = ["grpc-php/1.65.0", "gl-php/8.2.7 gccl/1.34.2"];
const PLAIN_JAVA: Library = ["grpc-java-netty/1.76.0", ""];
const DISCOVERY: Library = ["httplib2", "gdcl/2.205.0 gl-python/3.11.7"];
pub const UNKNOWN: Library = ["curl/7.88.1", ""];
const MOMENT: Duration = Duration::from_millis(300);

/// One gRPC connection of a library.
#[derive(Clone)]
pub struct Program(DatastoreClient<Channel>, Library);

impl Program {
    pub fn new(endpoint: &str, library: Library) -> Program {
        let endpoint = Endpoint::new(format!("http://{endpoint}")).unwrap().user_agent(library[0]).unwrap();
        Program(DatastoreClient::new(endpoint.connect_lazy()), library)
    }

    pub fn commit(&self, mutations: Vec<pb::Mutation>) -> JoinHandle<Result<(), Status>> {
        let (mode, project_id) = (pb::commit_request::Mode::NonTransactional.into(), "test".into());
        let mut request =
            tonic::Request::new(pb::CommitRequest { project_id, mode, mutations, ..Default::default() });
        let name = if self.1[1].is_empty() { "x-goog-request-params" } else { "x-goog-api-client" };
        request.metadata_mut().insert(name, self.1[1].parse().unwrap());
        let mut stub = self.0.clone();
        tokio::spawn(async move { stub.commit(request).await.map(drop) })
    }

    pub async fn count(&self, tally: i64) -> Result<(), Status> {
        self.commit(vec![increment(tally)]).await.unwrap()
    }
}

pub fn increment(tally: i64) -> pb::Mutation {
    let one = pb::Value { value_type: Some(pb::value::ValueType::IntegerValue(1)), ..Default::default() };
    let transform_type = Some(pb::property_transform::TransformType::Increment(one));
    let property_transforms = vec![pb::PropertyTransform { property: "count".into(), transform_type }];
    pb::Mutation {
        property_mask: Some(Default::default()),
        property_transforms,
        ..upsert(key(&[("Tally", tally)]))
    }
}

#[track_caller]
pub fn assert_taken_for_a_copy(told: Result<(), Status>) {
    let told = told.expect_err("the copy has applied");
    assert!(told.code() != Code::Unavailable && told.message().contains("same mutations"), "{told}");
}

/// A gateway between two relays. It reaches one node.
struct Scene {
    rig: Rig,
    gateway: Child,
    endpoint: String,
    flags: String,
    before: Arc<Relay>,
    behind: Arc<Relay>,
    no_way: tokio::net::TcpSocket,
}

impl Scene {
    async fn new() -> Scene {
        let (rig, no_way) = (Rig::start().await, closed_port());
        let behind = Relay::to(&rig.node(Region::UsEast).endpoint).await;
        let flags = format!(
            "--nodes {} --region us-east --wan-proxy {}",
            behind.endpoint,
            no_way.local_addr().unwrap()
        );
        let (gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
        Scene { before: Relay::to(&endpoint).await, rig, gateway, endpoint, flags, behind, no_way }
    }

    fn signal(&self, signal: Signal) {
        nix::sys::signal::kill(nix::unistd::Pid::from_raw(self.gateway.id().unwrap() as i32), signal)
            .unwrap();
    }

    async fn start_again(&mut self) {
        self.gateway.wait().await.unwrap();
        (self.gateway, self.endpoint) = start(self.rig.demo.dir(), &self.flags).await;
    }

    async fn count(&self, tally: i64) -> i64 {
        self.rig.client(Region::UsEast).count(tally).await.unwrap()
    }

    /// A connection through the first relay, which has been used.
    async fn relayed(&self, library: Library) -> Program {
        let program = Program::new(&self.before.endpoint, library);
        program.commit(vec![put_noise(0x100, 1, 16)]).await.unwrap().unwrap();
        program
    }

    /// Sends a commit that counts this tally, and returns once that has applied.
    async fn apply(
        &self,
        program: &Program,
        tally: i64,
        others: &[pb::Mutation],
    ) -> JoinHandle<Result<(), Status>> {
        let (before, mutations) = (self.count(tally).await, [&[increment(tally)], others].concat());
        let call = program.commit(mutations);
        eventually("the commit has applied", async || self.count(tally).await > before).await;
        call
    }
}

/// Bugs 3451 and 3460.
#[tokio::test]
async fn a_copy_after_a_broken_connection_does_not_apply_even_if_it_overtakes_the_news() {
    let (scene, mut tally) = (Scene::new().await, 0);
    let taken = pb::Entity { key: Some(key(&[("Taken", 1)])), ..Default::default() };
    let insert =
        [pb::Mutation { operation: Some(pb::mutation::Operation::Insert(taken)), ..Default::default() }];
    scene.rig.client(Region::UsEast).commit(None, insert.to_vec()).await.unwrap();
    for library in [GO, NDB, JAVA, OLD_PHP, PLAIN_JAVA, DISCOVERY, UNKNOWN] {
        for (holder, others, overtakes) in [
            (&scene.before, &[][..], false),
            (&scene.before, &[], true),
            (&scene.before, &insert, false),
            (&scene.behind, &[], false),
        ] {
            tally += 1;
            let program = scene.relayed(library).await;
            holder.pass_answers(false);
            let first = scene.apply(&program, tally, others).await;
            let send_copy =
                || Program::new(&scene.endpoint, library).commit([&[increment(tally)], others].concat());
            let early = overtakes.then(send_copy);
            sleep(MOMENT).await;
            scene.before.cut().await;
            scene.behind.pass_answers(true);
            first.await.unwrap().unwrap_err();
            assert_taken_for_a_copy(early.unwrap_or_else(send_copy).await.unwrap());
            assert_eq!(scene.count(tally).await, 1);
        }
    }
}

#[tokio::test]
async fn java_without_its_name_is_told_of_a_doubt_with_a_code_that_it_does_not_retry() {
    let scene = Scene::new().await;
    let program = scene.relayed(PLAIN_JAVA).await;
    scene.behind.pass_answers(false);
    let told = scene.apply(&program, 1, &[]).await.await.unwrap();
    assert_eq!(told.unwrap_err().code(), Code::Unknown);
}

#[tokio::test]
async fn tonic_repeats_no_commit_so_its_program_may() {
    let scene = Scene::new().await;
    let client = Client::new(&scene.before.endpoint);
    client.commit(None, vec![increment(1)]).await.unwrap();
    scene.before.pass_answers(false);
    let lose_the_answer = async {
        eventually("the commit has applied", async || scene.count(1).await == 2).await;
        scene.before.cut().await;
    };
    tokio::join!(client.commit(None, vec![increment(1)]), lose_the_answer).0.unwrap_err();
    assert_eq!(scene.count(1).await, 2);
    Client::new(&scene.endpoint).commit(None, vec![increment(1)]).await.unwrap();
}

/// Bug 3450.
#[tokio::test]
async fn after_an_orderly_stop_only_the_commits_whose_answers_were_lost_are_refused() {
    let mut scene = Scene::new().await;
    let (deaf, attentive) =
        (scene.relayed(NDB).await, [GO, NDB, JAVA].map(|it| Program::new(&scene.endpoint, it)));
    scene.behind.pass_answers(false);
    let programs = (1..).zip([&deaf].into_iter().chain(&attentive));
    let mut calls = join_all(programs.map(|(tally, program)| scene.apply(program, tally, &[]))).await;
    scene.signal(SIGTERM);
    sleep(MOMENT).await;
    scene.before.pass_answers(false);
    scene.behind.pass_answers(true);
    join_all(calls.split_off(1)).await.into_iter().for_each(|told| told.unwrap().unwrap());
    sleep(MOMENT).await;
    scene.before.cut().await;
    scene.start_again().await;
    assert_taken_for_a_copy(Program::new(&scene.endpoint, NDB).count(1).await);
    for (tally, library) in (2..).zip([GO, NDB, JAVA]) {
        Program::new(&scene.endpoint, library).count(tally).await.unwrap();
    }
    assert_eq!(join_all((1..5).map(|tally| scene.count(tally))).await, [1, 2, 2, 2]);
}

/// Bugs 135 and 307.
#[tokio::test]
async fn a_copy_does_not_apply_after_a_crash_although_the_list_had_been_deleted() {
    let mut scene = Scene::new().await;
    let (list, client) = (scene.rig.demo.dir().join("list"), Client::new(&scene.endpoint));
    let transaction = client.begin().await.unwrap();
    scene.behind.pass_answers(false);
    let _first = scene.apply(&Program::new(&scene.endpoint, GO), 1, &[]).await;
    std::fs::remove_file(&list).unwrap();
    eventually("the list is back", async || list.exists()).await;
    scene.signal(SIGKILL);
    scene.behind.pass_answers(true);
    scene.start_again().await;
    assert_taken_for_a_copy(Program::new(&scene.endpoint, GO).count(1).await);
    Client::new(&scene.endpoint).rollback(transaction).await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "known issue 135:")]
async fn known_issue_135_a_copy_does_not_apply_after_a_gateway_has_crashed_and_lost_its_list() {
    let mut scene = Scene::new().await;
    let program = Program::new(&scene.endpoint, GO);
    program.count(1).await.unwrap();
    scene.behind.pass_answers(false);
    let _first = scene.apply(&program, 1, &[]).await;
    scene.signal(SIGKILL);
    scene.gateway.wait().await.unwrap();
    std::fs::remove_file(scene.rig.demo.dir().join("list")).unwrap();
    scene.behind.pass_answers(true);
    (scene.gateway, scene.endpoint) = start_ready(scene.rig.demo.dir(), &scene.flags).await;
    let program = Program::new(&scene.endpoint, GO);
    let [copy, other] = [program.count(1).await, program.count(2).await];
    drop(scene);
    other.expect("a commit that is no copy must not be refused");
    assert!(copy.is_err(), "known issue 135: it has applied twice");
}

/// Bug 4174.
#[tokio::test]
async fn a_paused_application_finds_its_answer_after_the_gateway_has_stopped() {
    let mut scene = Scene::new().await;
    let program = scene.relayed(GO).await;
    scene.before.pass_answers(false);
    let call = scene.apply(&program, 1, &[]).await;
    scene.signal(SIGTERM);
    scene.gateway.wait().await.unwrap();
    scene.before.pass_answers(true);
    call.await.unwrap().unwrap();
}

/// Bug 4054.
#[tokio::test]
async fn an_application_that_stands_still_without_a_call_does_not_hold_up_a_stop() {
    let mut scene = Scene::new().await;
    let (program, bystander) = (scene.relayed(NDB).await, Client::new(&scene.before.endpoint));
    program.count(1).await.unwrap();
    bystander.mark(2, 1).await.unwrap();
    scene.before.pass_answers(false);
    scene.signal(SIGTERM);
    // It would wait 13 s for a call.
    tokio::time::timeout(Duration::from_secs(12), scene.gateway.wait()).await.unwrap().unwrap();
    scene.start_again().await;
    Program::new(&scene.endpoint, NDB).count(1).await.unwrap();
}

/// Bug 3458.
#[tokio::test]
async fn an_application_that_stands_still_with_large_replies_due_gets_the_answer_to_its_commit() {
    let scene = Scene::new().await;
    let documents = (1..=3).map(|part| put_noise(1, part, 1_000_000)).collect();
    scene.rig.client(Region::UsEast).commit(None, documents).await.unwrap();
    let program = scene.relayed(NDB).await;
    [&scene.before, &scene.behind].into_iter().for_each(|relay| relay.pass_answers(false));
    for _ in 0..30 {
        let keys = (1..=3).map(|part| key(&[("Idle", 1), ("Part", part)])).collect();
        let (mut stub, lookup) =
            (program.0.clone(), pb::LookupRequest { project_id: "test".into(), keys, ..Default::default() });
        tokio::spawn(async move { stub.lookup(lookup).await.map(drop) });
    }
    sleep(MOMENT).await;
    let call = program.commit(vec![increment(1)]);
    sleep(MOMENT).await;
    scene.behind.pass_answers(true);
    sleep(Duration::from_secs(9)).await;
    scene.before.pass_answers(true);
    call.await.unwrap().unwrap();
    assert_eq!(scene.count(1).await, 1);
}

#[tokio::test]
async fn equal_commits_apply_side_by_side_and_after_their_programs_own_cancellation() {
    let scene = Scene::new().await;
    for (tally, library) in (1..).zip([GO, NDB, JAVA, UNKNOWN]) {
        let programs = [(); 3].map(|()| Program::new(&scene.endpoint, library));
        for _ in 0..3 {
            let told = join_all(programs.iter().cycle().take(9).map(|program| program.count(tally))).await;
            told.into_iter().for_each(Result::unwrap);
        }
        assert_eq!(scene.count(tally).await, 27);
    }
    for (tally, library) in (5..).zip([GO, NDB, UNKNOWN]) {
        let program = Program::new(&scene.endpoint, library);
        scene.behind.pass_answers(false);
        let call = scene.apply(&program, tally, &[]).await;
        call.abort();
        assert!(call.await.unwrap_err().is_cancelled());
        scene.behind.pass_answers(true);
        program.count(tally).await.unwrap();
        drop(program);
        Program::new(&scene.endpoint, library).count(tally).await.unwrap();
        assert_eq!(scene.count(tally).await, 3);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue 5401:")]
async fn known_issue_5401_javas_equal_commit_applies_after_its_own_cancellation_over_grpc() {
    let scene = Scene::new().await;
    let program = Program::new(&scene.endpoint, JAVA);
    program.count(1).await.unwrap();
    scene.behind.pass_answers(false);
    let call = scene.apply(&program, 1, &[]).await;
    call.abort();
    assert!(call.await.unwrap_err().is_cancelled());
    sleep(MOMENT).await;
    scene.behind.pass_answers(true);
    let told = program.count(1).await;
    drop(scene);
    if told.is_err() {
        assert_taken_for_a_copy(told);
        panic!("known issue 5401: it is taken for a copy");
    }
}

/// Bug 4172.
#[tokio::test]
async fn a_silent_or_lost_program_blocks_only_the_equal_commits_that_could_be_its_copies() {
    let scene = Scene::new().await;
    let (neighbour, program) = (Program::new(&scene.endpoint, GO), scene.relayed(GO).await);
    neighbour.count(1).await.unwrap();
    scene.before.pass_answers(false);
    let _unanswered = scene.apply(&program, 1, &[]).await;
    neighbour.count(1).await.unwrap();
    scene.before.cut().await;
    assert_taken_for_a_copy(Program::new(&scene.endpoint, GO).count(1).await);
    Program::new(&scene.endpoint, NDB).count(1).await.unwrap();
    assert_taken_for_a_copy(Program::new(&scene.endpoint, GO).count(1).await);
}

/// Bug 3452.
#[tokio::test]
async fn a_copy_is_not_told_that_it_did_nothing_when_no_node_is_in_reach() {
    let mut scene = Scene::new().await;
    scene.behind.pass_answers(false);
    let _first = scene.apply(&Program::new(&scene.endpoint, GO), 1, &[]).await;
    scene.signal(SIGKILL);
    scene.behind.lead_to(&scene.no_way.local_addr().unwrap().to_string());
    scene.start_again().await;
    let program = Program::new(&scene.endpoint, GO);
    let (copy, other) = tokio::join!(program.count(1), program.count(2));
    assert_taken_for_a_copy(copy);
    assert!(other.unwrap_err().message().contains("This call did nothing"));
}

/// Bug 3457.
#[tokio::test]
async fn large_commits_go_on_when_their_link_has_fallen_silent() {
    let scene = Scene::new().await;
    let put = async || Client::new(&scene.endpoint).commit(None, vec![put_noise(1, 1, 300_000)]).await;
    put().await.unwrap();
    scene.behind.swallows_bulk.store(true, std::sync::atomic::Ordering::SeqCst);
    eventually("a large commit succeeds", async || put().await.is_ok()).await;
    assert!(!scene.behind.swallows_bulk.load(std::sync::atomic::Ordering::SeqCst));
}

/// Bug 3461.
#[tokio::test]
async fn a_gateway_whose_list_takes_no_records_is_not_ready() {
    let scene = Scene::new().await;
    Client::new(&scene.endpoint).mark(1, 1).await.unwrap();
    std::fs::write(scene.rig.demo.dir().join("list"), "").unwrap();
    let says_why = async || {
        get(&scene.endpoint, "/readyz").await.is_err_and(|it| it.to_string().contains("commit list"))
    };
    eventually("the gateway says why it is not ready", says_why).await;
}
