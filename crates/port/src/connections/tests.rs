use quorate_protocol::Tenant;

use super::charge::{ANONYMOUS_BYTES, CALL_BYTES};
use super::connection::MAX_NONSENSE;
use super::*;

fn connect(all: &Arc<Connections>) -> Arc<Connection> {
    std::mem::ManuallyDrop::new(all.open()).connection.clone()
}

fn is_open(all: &Connections, connection: &Arc<Connection>) -> bool {
    all.open.lock().by_age.values().any(|(open, _)| Arc::ptr_eq(open, connection))
}

#[test]
fn a_flood_of_idle_connections_displaces_only_itself() {
    let all = Connections::new(4, 1, Memory::AMPLE);
    let useful = connect(&all);
    useful.clone().admit_call().unwrap().succeeded();
    let flood: Vec<_> = (0..100).map(|_| connect(&all)).collect();
    assert!(is_open(&all, &useful));
    assert_eq!(flood.iter().filter(|idle| is_open(&all, idle)).count(), 3);
    assert!(is_open(&all, &flood[99]));
}

/// Bug 3083.
#[test]
fn the_reserves_of_a_small_nodes_connections_take_half_its_memory_at_most() {
    let all = Connections::new(8192, 1, Memory { mib: 512 });
    let _flood: Vec<_> = (0..3000).map(|_| connect(&all)).collect();
    assert_eq!(all.open.lock().by_age.len() * RESERVED_BYTES, 256 << 20);
}

/// Bug 870.
#[test]
fn a_first_commit_keeps_its_connection_open_until_it_is_answered() {
    let all = Connections::new(4, 1, Memory::AMPLE);
    let newcomer = connect(&all);
    let (_call, commit) = (newcomer.clone().admit_call().unwrap(), newcomer.begin_commit());
    let _flood: Vec<_> = (0..100).map(|_| connect(&all)).collect();
    all.sweep_at(STALL.as_secs() + 1);
    drop(commit);
    all.sweep_at(STALL.as_secs() + 2);
    assert!(is_open(&all, &newcomer));
    all.sweep_at(3 * STALL.as_secs());
    assert!(!is_open(&all, &newcomer));
}

/// Bug 870.
#[test]
fn a_burst_of_commits_that_may_have_applied_is_not_taken_for_a_flood_of_failures() {
    let all = Connections::new(4, 1, Memory::AMPLE);
    let [writer, stranger] = [connect(&all), connect(&all)];
    drop(writer.begin_commit());
    (0..=MAX_NONSENSE).for_each(|_| [&writer, &stranger].into_iter().for_each(|it| it.failed()));
    assert_eq!([writer.has_only_failed(), stranger.has_only_failed()], [false, true]);
}

#[test]
fn strangers_leave_a_client_room_for_large_commits() {
    let all = Connections::new(8, 1, Memory::AMPLE);
    let [mut hoard, mut stranger, mut client] = [(); 3].map(|()| connect(&all).admit_call().unwrap());
    client.succeeded();
    assert!(hoard.add(SHARED_BYTES / 2 - (1 << 20)).is_ok());
    assert!(stranger.add(10 << 20).is_err() && client.add(10 << 20).is_ok());
}

/// A charge is only a count, so this needs no memory. No one connection may hold enough to reach the limit.
#[test]
fn small_calls_go_on_when_large_ones_are_refused_but_only_up_to_a_gibibyte() {
    let all = Connections::new(32, 1, Memory::AMPLE);
    let client = || {
        let client = connect(&all);
        client.clone().admit_call().unwrap().succeeded();
        client
    };
    let clients = [(); 16].map(|()| client());
    let small = |client: &Arc<Connection>| client.clone().charge(64 << 10).ok();
    let mut calls: Vec<_> = clients.iter().cycle().map_while(small).collect();
    assert_eq!(calls.len() * (64 << 10), (1 << 30) + clients.len() * RESERVED_BYTES);
    assert!(small(&client()).is_some(), "a newcomer has its reserve");

    calls.truncate(calls.len() / 2);
    assert!(small(&clients[0]).is_some() && clients[0].clone().charge((64 << 10) + 1).is_err());
}

/// Bug 2640.
#[test]
fn watches_leave_room_for_other_calls() {
    for connections in [1, 16] {
        let all = Connections::new(32, 1, Memory::AMPLE);
        let clients = Vec::from_iter((0..connections).map(|_| connect(&all)));
        let call = |client: &Arc<Connection>| {
            let mut call = client.clone().admit_call().unwrap();
            call.succeeded();
            call.bill(Default::default());
            call
        };
        let watches = Vec::from_iter(clients.iter().cycle().map_while(|it| call(it).for_watch(0).ok()));
        assert_eq!(watches.len() / 1000, if connections == 1 { 9 } else { 59 });
        assert!(call(&clients[0]).add(10 << 20).is_ok());
    }
}

/// Bug 548. The shared part is taken first, and then all reserves.
#[test]
fn the_reserves_and_the_shared_part_stay_within_one_limit() {
    let all = Connections::new(8192, 1, Memory::AMPLE);
    let fill = |_| {
        let client = connect(&all);
        client.clone().admit_call().unwrap().succeeded();
        let calls = Vec::from_iter(std::iter::from_fn(|| client.clone().charge(64 << 10).ok()));
        assert!(calls.len() * (64 << 10) >= RESERVED_BYTES);
        calls
    };
    let _calls = Vec::from_iter((0..8000).map(fill));
    let held: usize = all.open.lock().by_age.values().map(|(it, _)| it.held.load(Relaxed)).sum();
    assert!(held <= 1280 << 20, "the open connections hold {held} bytes");
}

/// Bug 731. A project takes its whole share in small parts, and then idle connections' reserves take what it has left.
#[test]
fn idle_connections_neither_take_the_room_that_a_project_must_leave_nor_close_a_busy_client() {
    let all = Connections::new(8192, 1, Memory::AMPLE);
    let call = |connection: &Arc<Connection>, project, bytes| {
        let mut charge = connection.clone().admit_call().ok()?;
        charge.bill(Tenant(project));
        charge.succeeded();
        charge.add(bytes).ok().map(|()| charge)
    };
    let (client, hoarders) = (connect(&all), Vec::from_iter((0..2000).map(|_| connect(&all))));
    let _commit = call(&client, 1, 2 << 20).unwrap();
    let _hoard = Vec::from_iter(hoarders.iter().cycle().map_while(|it| call(it, 0, 50 << 10)));
    let _idle = Vec::from_iter((0..2500).map(|_| connect(&all)));
    // Of two projects, at least one has another account than the hoarder, but for one chance in a million.
    let has_room = [1, 2].into_iter().any(|project| call(&client, project, 10 << 20).is_some());
    assert_eq!((is_open(&all, &client), has_room), (true, true));
}

/// Bug 2301.
#[test]
fn calls_hold_an_eighth_of_a_small_node_and_leave_room_for_the_largest() {
    let all = Connections::new(64, 1, Memory { mib: 512 });
    let clients = [(); 16].map(|()| connect(&all));
    clients.iter().for_each(|client| client.proven.store(true, Relaxed));
    let call = |client: &Arc<Connection>, bytes| {
        let mut charge = client.clone().admit_call().ok()?;
        charge.bill(Tenant(0));
        charge.add(bytes).is_ok().then_some(charge)
    };
    assert!(call(&clients[0], 2 * crate::body::MAX_BYTES).is_some());
    let waiting = Vec::from_iter(clients.iter().cycle().map_while(|client| call(client, 1 << 10)));
    let mib = (waiting.len() * (CALL_BYTES + (1 << 10))) >> 20;
    assert!((32..=64).contains(&mib), "they hold {mib} MiB");
}

#[test]
fn one_projects_unread_replies_leave_another_project_room_for_a_large_call() {
    for (reply, is_proven) in [(1 << 20, true), (50 << 10, true), (1 << 20, false)] {
        let all = Connections::new(64, 1, Memory::AMPLE);
        let call = |connection: &Arc<Connection>, project, bytes| {
            let mut charge = connection.clone().admit_call().ok()?;
            charge.bill(Tenant(project));
            charge.add(bytes).ok().map(|()| charge)
        };
        let hoarders = [(); 16].map(|()| connect(&all));
        hoarders.iter().for_each(|hoarder| hoarder.proven.store(is_proven, Relaxed));
        let hoard: Vec<_> = hoarders.iter().cycle().map_while(|it| call(it, 0, reply)).collect();
        // Of two projects, at least one has another account than the hoarder, but for one chance in a million.
        assert!([1, 2].into_iter().any(|project| call(&connect(&all), project, 10 << 20).is_some()));
        drop(hoard);
        assert!(all.accounts.iter().chain([&all.large, &all.strangers]).all(|it| it.load(Relaxed) == 0));
    }
}

#[test]
fn hoarders_leave_others_their_reserve_and_are_closed() {
    let all = Connections::new(8, 1, Memory::AMPLE);
    let hoarders = [connect(&all), connect(&all)];
    let hoard = hoarders.clone().map(|hoarder| {
        let mut charge = hoarder.admit_call().unwrap();
        assert!(charge.add(SHARED_BYTES / 2).is_err());
        charge
    });
    let modest = connect(&all);
    let mut call = modest.clone().admit_call().unwrap();
    assert!(call.add(RESERVED_BYTES / 2).is_ok());

    all.sweep_at(STALL_WHEN_SHORT.as_secs() + 1);
    assert!(is_open(&all, &modest));
    assert!(!hoarders.iter().any(|hoarder| is_open(&all, hoarder)));
    drop(hoard);
    assert!(call.add(10 << 20).is_ok());
}

#[test]
fn no_number_of_unfinished_small_calls_denies_a_large_one() {
    let all = Connections::new(8192, 1, Memory::AMPLE);
    let fill = |_| {
        let stranger = connect(&all);
        let anonymous: Vec<_> = std::iter::from_fn(|| stranger.clone().admit_anonymous_call().ok()).collect();
        assert_eq!(anonymous.len() * CALL_BYTES, ANONYMOUS_BYTES);
        (anonymous, stranger.charge(RESERVED_BYTES - ANONYMOUS_BYTES).unwrap())
    };
    let flood: Vec<_> = (0..8000).map(fill).collect();
    assert!(connect(&all).admit_call().unwrap().add(10 << 20).is_ok());
    drop(flood);
    assert_eq!(all.held.load(Relaxed), 0);
}

/// Bug 876.
#[test]
fn the_connections_with_the_largest_tables_are_retired_and_then_closed() {
    let all = Connections::new(100, 1, Memory::AMPLE);
    let open = |streams| {
        let registration = all.open();
        registration.connection.note_streams(streams);
        registration
    };
    let is_open = |it: &Registration| all.open.lock().by_age.contains_key(&it.age);
    let modest = [open(1), open(SHARED_STREAMS / 2), open(SHARED_STREAMS / 2)];
    let (idle, busy) = (open(SHARED_STREAMS), open(SHARED_STREAMS));
    modest.iter().chain([&idle]).for_each(|it| drop(it.connection.begin_commit()));
    let commit = busy.connection.begin_commit();
    all.sweep_at(100);
    assert!([&idle, &busy].iter().all(|it| it.connection.is_retired() && is_open(it)));
    all.sweep_at(110);
    assert!(!is_open(&idle) && is_open(&busy));
    drop(commit);
    all.sweep_at(115);
    assert!(is_open(&busy), "the commit's answer has time to leave");
    all.sweep_at(116);
    assert!(!is_open(&busy));
    assert!(modest.iter().all(|it| !it.connection.is_retired() && is_open(it)));
}

/// Bug 878.
#[test]
fn strangers_cannot_get_a_clients_connection_retired() {
    let all = Connections::new(2000, 1, Memory::AMPLE);
    let strangers = Vec::from_iter((0..1500).map(|_| connect(&all)));
    strangers.iter().for_each(|it| it.note_streams(550));
    let client = connect(&all);
    client.clone().admit_call().unwrap().succeeded();
    client.note_streams(1000);
    let modest = connect(&all);
    modest.note_streams(549);
    all.sweep_at(1);
    assert!(!client.is_retired() && !modest.is_retired());
    assert!(strangers.iter().any(|it| it.is_retired()));
}
