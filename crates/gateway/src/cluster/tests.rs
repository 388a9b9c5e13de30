//! The search for an answer, against stand-ins for two regions' nodes.

use std::time::{Duration, Instant};

use clap::{Args, FromArgMatches};
use quorate_call::wire::{ChartedRegion, Head, Pong, Reply, Request, Welcome};
use quorate_call::{Answer, Library, Method, Order};
use quorate_transport::frame::Connection;
use quorate_txn::{Fate, Report};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{LocalSet, spawn_local};

use super::*;
use crate::calls::{Limit, Nodes};

/// What a node does with a call.
#[derive(Clone, Copy, Debug)]
enum Habit {
    Commits,
    Refuses,
    Doubts,
    /// It ignores the call, and answers pings.
    Dawdles,
    /// It answers nothing more.
    Freezes,
    /// It closes its connection, and its port.
    Dies,
    /// It commits, and says that its links are full.
    HasFullLinks,
    /// Its link brings other calls' answers without end, and no more pongs.
    Clogs,
    /// The same, with large answers.
    Floods,
}

fn node(region: usize) -> NodeId {
    NodeId { region: RegionId::new(region), number: 0 }
}

async fn converse(
    mut socket: TcpStream,
    me: NodeId,
    habit: Habit,
    is_dead: Rc<Cell<bool>>,
) -> std::io::Result<()> {
    socket.read_exact(&mut [0; 6]).await?;
    let mut connection = Connection::over(socket);
    let region = |number| ChartedRegion {
        name: format!("r{number}"),
        nodes: vec![(node(number), "n".into())],
        holders: vec![0],
    };
    while !is_dead.get() {
        let (head, request): (Head, Request) = connection.inbox.next().await?;
        let are_links_full = matches!(habit, Habit::HasFullLinks);
        let pong =
            Pong { clock: quorate_transport::uptime(), active_workers: 1, are_links_full, ..Pong::default() };
        let answer = |result, fate| {
            Reply::Answer(Answer {
                result,
                report: Report { fate, ticket: None },
                source: None,
                version: None,
                refusal: None,
                spent: None,
            })
        };
        let reply = match (request, habit) {
            (Request::Hello(_), _) => {
                Reply::Welcome(Welcome { cluster: 1, node: me, process: 1, workers: 1, pong, identity: None })
            }
            (Request::Ping, _) => Reply::Pong(pong, None),
            (Request::Chart, _) => Reply::Chart(Chart {
                version: 0,
                shards: 1,
                partitions: 1,
                regions: [0, 1].map(region).into(),
            }),
            (Request::Call { .. }, Habit::Commits | Habit::HasFullLinks) => {
                answer(Ok(Default::default()), Fate::Committed)
            }
            (Request::Call { .. }, Habit::Doubts) => {
                answer(Err((tonic::Code::Unavailable.into(), String::new())), Fate::Unknown)
            }
            (Request::Call { .. }, Habit::Refuses) | (Request::Locate(_), _) => {
                Status::unavailable("").into()
            }
            (Request::Call { .. }, Habit::Freezes) => std::future::pending().await,
            (Request::Call { .. }, Habit::Clogs | Habit::Floods) => loop {
                if matches!(habit, Habit::Floods) {
                    connection.send(&(u64::MAX, Reply::Address("x".repeat(300_000)))).await?;
                }
                connection.send(&(u64::MAX, answer(Ok(Default::default()), Fate::Committed))).await?;
                tokio::time::sleep(Duration::from_millis(5)).await;
            },
            (Request::Call { .. }, Habit::Dies) => {
                is_dead.set(true);
                continue;
            }
            _ => continue,
        };
        connection.send(&(head.number, reply)).await?;
    }
    Ok(())
}

async fn until(holds: impl Fn() -> bool) {
    let give_up = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < give_up, "it never came to hold");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Runs a test once the gateway has found both nodes healthy. The first is in its own region.
async fn among<T>(habits: [Habit; 2], test: impl AsyncFnOnce(&Rc<Cluster>) -> T) -> T {
    let mut flags = vec!["gateway".to_owned(), "--region=r0".to_owned()];
    for (region, habit) in habits.into_iter().enumerate() {
        let (listener, is_dead) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), Rc::<Cell<bool>>::default());
        flags.push(format!("--nodes={}", listener.local_addr().unwrap()));
        spawn_local(async move {
            loop {
                spawn_local(converse(
                    listener.accept().await.unwrap().0,
                    node(region),
                    habit,
                    is_dead.clone(),
                ));
            }
        });
    }
    let options =
        Options::from_arg_matches(&Options::augment_args(clap::Command::new("")).get_matches_from(flags))
            .unwrap();
    let list = List::open(tempfile::NamedTempFile::new().unwrap().path()).unwrap();
    let cluster = Cluster::new(Dialer::new(&options).unwrap(), &options, list);
    let asking = async {
        let is_up = |peer: Rc<Peer>| peer.state.borrow().has_served && peer.grade.get() == Grade::Healthy;
        until(|| (0..2).all(|region| cluster.peer(node(region)).is_some_and(is_up))).await;
        test(&cluster).await
    };
    tokio::select! {
        result = asking => result,
        mistake = cluster.keep_in_touch() => panic!("{mistake}"),
    }
}

/// The region that has answered a call, and whether another copy may have had an effect.
async fn ask(cluster: &Rc<Cluster>, may_hedge: bool) -> (usize, bool) {
    let order = Order::plain(Method::Commit, Library::None, Default::default());
    let limit = Limit::Read(Instant::now() + Duration::from_secs(60));
    let answered = cluster.to_group(Some(GroupId([1; 16])), &order, may_hedge, limit).await.unwrap();
    (answered.node.region.index(), answered.has_strays)
}

#[tokio::test]
async fn calls_return_to_a_home_on_probation_if_either_its_votes_or_their_answers_queue() {
    let test = async |cluster: &Rc<Cluster>| {
        let (home, hour) = (cluster.peer(node(0)).unwrap(), Duration::from_secs(3600));
        let signs = health::Signs { is_down: true, ..Default::default() };
        let grade = home.state.borrow_mut().health.judge(quorate_transport::uptime() + hour, hour, signs);
        home.grade.set(grade);
        let caller = cluster.clone();
        spawn_local(async move { ask(&caller, false).await });
        until(|| cluster.choose(Some(GroupId([255; 16])), &[]).is_some_and(|it| it.id == home.id)).await;
    };
    for habits in [[Habit::HasFullLinks, Habit::Commits], [Habit::Commits, Habit::Clogs]] {
        LocalSet::new().run_until(among(habits, test)).await;
    }
}

#[tokio::test]
async fn every_copy_that_may_have_had_an_effect_is_reported() {
    use Habit::*;
    for (habits, may_hedge, expected) in [
        ([Commits, Commits], true, (0, false)),
        ([Refuses, Commits], true, (1, false)),
        ([Refuses, Commits], false, (0, false)),
        ([Refuses, Refuses], true, (1, false)),
        ([Doubts, Refuses], true, (1, true)),
        ([Dawdles, Commits], true, (1, true)),
        ([Freezes, Commits], false, (1, true)),
        ([Dies, Refuses], false, (1, true)),
    ] {
        assert_eq!(
            LocalSet::new().run_until(among(habits, async |it| ask(it, may_hedge).await)).await,
            expected,
            "{habits:?}"
        );
    }
}

/// Bug 2700.
#[test]
fn a_call_is_not_copied_to_a_node_that_is_late_too() {
    let other = Peer::new(node(1), "n".into());
    other.grade.set(Grade::Quiet);
    other.state.borrow_mut().health.note_load(true);
    assert!(!other.may_stand_in_for(Grade::Silent), "the copy joins the same queue");
}

/// Bug 4882.
#[tokio::test]
async fn a_call_is_sent_although_large_answers_hold_up_the_pong() {
    let test = async |cluster: &Rc<Cluster>| {
        let order = Order::plain(Method::Commit, Library::None, Default::default());
        for _ in 0..10 {
            let limit = Limit::Read(Instant::now() + Duration::from_millis(500));
            let told = cluster.to_group(Some(GroupId([1; 16])), &order, false, limit).await;
            assert!(
                !matches!(told, Err(Error::Unavailable { why, .. }) if why.contains("more than its connection"))
            );
        }
    };
    LocalSet::new().run_until(among([Habit::Floods; 2], test)).await;
}

/// Bug 2700.
#[tokio::test]
async fn a_link_is_not_given_far_more_than_it_can_carry() {
    let test = async |cluster: &Rc<Cluster>| {
        let order = Order::plain(Method::Commit, Library::None, Default::default());
        let call = async |_| {
            let limit = Limit::Read(Instant::now() + Duration::from_secs(1));
            cluster
                .to_group(Some(GroupId([1; 16])), &order, false, limit)
                .await
                .is_err_and(|it| it.may_take_effect())
        };
        futures_util::future::join_all((0..1000).map(call)).await.into_iter().filter(|&it| it).count()
    };
    let in_doubt = LocalSet::new().run_until(among([Habit::Clogs; 2], test)).await;
    assert!(in_doubt < 500, "{in_doubt} calls have joined the queue");
}

/// Bug 2551.
#[tokio::test]
async fn a_node_that_holds_calls_back_stops_further_copies_only_of_its_own_groups() {
    for (number, answers) in [(0, 0), (1, 1)] {
        let test = async |cluster: &Rc<Cluster>| {
            let id = NodeId { number, ..node(0) };
            let peer = cluster.peer(id).unwrap_or_else(|| Rc::new(Peer::new(id, "neighbour".into())));
            let pong = Pong { has_backlog: true, ..Pong::default() };
            cluster.learn(&peer, &Rc::default(), &pong, quorate_transport::uptime());
            ask(cluster, true).await.0
        };
        assert_eq!(LocalSet::new().run_until(among([Habit::Refuses, Habit::Commits], test)).await, answers);
    }
}

/// Bug 2551. Nothing carries the second worker's link, and every group is the first worker's.
#[tokio::test]
async fn one_silent_worker_does_not_end_the_transactions_of_another() {
    let test = async |cluster: &Rc<Cluster>| {
        let (home, now) = (cluster.peer(node(0)).unwrap(), quorate_transport::uptime());
        let link = home.state.borrow().any_link().unwrap();
        let pong = Pong { clock: now, ..Pong::default() };
        let welcome = Welcome { cluster: 1, node: home.id, process: 1, workers: 2, pong, identity: None };
        home.state.borrow_mut().add(peer::Lane::Worker(1), Rc::default(), &welcome, now, now);
        until(|| home.grade.get() == Grade::Silent).await;
        let order = Order::plain(Method::Commit, Library::None, Default::default());
        for _ in 0..10 {
            let limit = Limit::Read(Instant::now() + Duration::from_secs(60));
            if cluster.to_home(home.id, GroupId([1; 16]), &order, limit).await.is_ok() {
                return true;
            }
            link.ask("", &Request::Ping).await;
        }
        false
    };
    assert!(LocalSet::new().run_until(among([Habit::Commits; 2], test)).await);
}

#[tokio::test]
#[should_panic(expected = "known issue 2551:")]
async fn known_issue_2551_one_silent_worker_does_not_move_the_calls_of_another() {
    let test = async |cluster: &Rc<Cluster>| {
        let (home, now) = (cluster.peer(node(0)).unwrap(), quorate_transport::uptime());
        let (mut state, silence) = (peer::State::default(), Duration::from_millis(200));
        let pong = Pong { active_workers: 2, ..Pong::default() };
        let welcome = Welcome { cluster: 1, node: home.id, process: 1, workers: 2, pong, identity: None };
        for worker in 0..2 {
            state.add(peer::Lane::Worker(worker), Rc::default(), &welcome, now, now);
        }
        state.health.measure(Duration::ZERO, &welcome.pong);
        state.lines[1].awaits_pong = true;
        let signs = state.signs(now + silence, now);
        home.grade.set(state.health.judge(now + silence, silence, signs));
        // The chart has one partition, so every group is the first worker's.
        cluster.choose(Some(GroupId([1; 16])), &[]).unwrap().id
    };
    let chosen = LocalSet::new().run_until(among([Habit::Commits; 2], test)).await;
    assert_eq!(chosen, node(0), "known issue 2551: the calls of a worker that answers go abroad");
}

/// Bug 2221.
#[tokio::test]
async fn nodes_that_can_serve_are_not_blamed_for_a_call_that_has_no_time() {
    let test = async |cluster: &Rc<Cluster>| {
        let order = Order::plain(Method::Commit, Library::None, Default::default());
        let (group, limit) = (GroupId([1; 16]), Limit::Read(Instant::now()));
        let at_any = cluster.to_group(Some(group), &order, true, limit).await;
        let at_home = cluster.to_home(node(0), group, &order, limit).await;
        assert!([at_any, at_home].iter().all(|it| matches!(it, Err(Error::Deadline { sent: false }))));
    };
    LocalSet::new().run_until(among([Habit::Commits; 2], test)).await;
}

#[test]
fn a_node_that_struggles_gets_copies_only_of_calls_that_cannot_be_answered_where_they_are() {
    let stands_in = |(grade, is_overloaded)| {
        let peer = Peer::new(node(1), "n".into());
        peer.grade.set(grade);
        peer.state.borrow_mut().health.note_load(is_overloaded);
        [Grade::Unwell, Grade::Quiet, Grade::Silent].map(|other| peer.may_stand_in_for(other))
    };
    let nodes = [(Grade::Healthy, false), (Grade::Healthy, true), (Grade::Unwell, false)];
    assert_eq!(nodes.map(stands_in), [[true; 3], [false, false, true], [false, false, true]]);
}
