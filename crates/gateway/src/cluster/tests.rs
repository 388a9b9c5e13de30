//! The search for an answer, against stand-ins for two regions' nodes.

use std::time::{Duration, Instant};

use clap::{Args, FromArgMatches};
use quorate_api::wire::{ChartedRegion, Head, Pong, Reply, Request, Welcome};
use quorate_api::{Answer, Library, Method, Order};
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
        let pong = Pong { clock: quorate_transport::uptime(), active_workers: 1, ..Pong::default() };
        let answer = |result, fate| Reply::Answer(Answer { result, report: Report { fate, ticket: None } });
        let reply = match (request, habit) {
            (Request::Hello(_), _) => {
                Reply::Welcome(Welcome { cluster: 1, node: me, process: 1, workers: 1, pong })
            }
            (Request::Ping, _) => Reply::Pong(pong),
            (Request::Chart, _) => Reply::Chart(Chart {
                version: 0,
                shards: 1,
                partitions: 1,
                regions: [0, 1].map(region).into(),
            }),
            (Request::Call { .. }, Habit::Commits) => answer(Ok(Default::default()), Fate::Committed),
            (Request::Call { .. }, Habit::Doubts) => {
                answer(Err((tonic::Code::Unavailable.into(), String::new())), Fate::Unknown)
            }
            (Request::Call { .. }, Habit::Refuses) | (Request::Locate(_), _) => {
                Status::unavailable("").into()
            }
            (Request::Call { .. }, Habit::Freezes) => std::future::pending().await,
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

/// The region that has answered a call, and whether another copy may have had an effect.
async fn ask(habits: [Habit; 2], may_hedge: bool) -> (usize, bool) {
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
    let cluster = Cluster::new(Dialer::new(&options).unwrap(), &options);
    let asking = async {
        let is_up = |peer: Rc<Peer>| peer.state.borrow().has_served && peer.grade.get() == Grade::Healthy;
        while !(0..2).all(|region| cluster.peer(node(region)).is_some_and(is_up)) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let order = Order::plain(Method::Commit, Library::None, Default::default());
        let limit = Limit::Read(Instant::now() + Duration::from_secs(60));
        cluster.to_group(Some(GroupId([1; 16])), &order, may_hedge, limit).await.unwrap()
    };
    tokio::select! {
        answered = asking => (answered.node.region.index(), answered.has_strays),
        mistake = cluster.keep_in_touch() => panic!("{mistake}"),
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
        assert_eq!(LocalSet::new().run_until(ask(habits, may_hedge)).await, expected, "{habits:?}");
    }
}
