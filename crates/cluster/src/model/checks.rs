//! The situations that the model explores, and the planted bugs that it must find in them.

use quorate_protocol::{NodeId, RegionId};
use stateright::{Checker, Expectation, HasDiscoveries, Model};

use super::Event::*;
use super::{ARRIVES_TRULY, Bug, COMES_TO_REST, DELETES_LAST, KEEPS_THE_WRITE, Membership};

const fn node(region: usize, number: u16) -> NodeId {
    NodeId { region: RegionId::new(region), number }
}

// The first nodes of regions a, b and c have the write. Those with a number have only joined.
const A: NodeId = node(0, 0);
const A2: NodeId = node(0, 1);
const A3: NodeId = node(0, 2);
const B: NodeId = node(1, 0);
const B2: NodeId = node(1, 1);
const C: NodeId = node(2, 0);
const C2: NodeId = node(2, 1);

/// The promise that is broken, and the steps that break it.
fn explore(model: Membership) -> Option<(&'static str, String)> {
    let properties = model.properties();
    let checker = model.checker().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let (always, sometimes): (Vec<_>, Vec<_>) =
        properties.iter().partition(|property| property.expectation == Expectation::Always);
    let broken = always.iter().find_map(|promise| Some((promise.name, checker.discovery(promise.name)?)));
    if broken.is_none() {
        sometimes.iter().for_each(|property| drop(checker.assert_any_discovery(property.name)));
    }
    broken.map(|(promise, path)| (promise, format!("{:?}", path.into_actions())))
}

/// The model keeps every promise, and with each of the bugs it breaks the one that is named.
fn check(model: impl Fn() -> Membership, bugs: &[(Bug, &str)]) {
    assert_eq!(explore(model()), None);
    for &(bug, promise) in bugs {
        let broken = explore(Membership { bug: Some(bug), ..model() });
        assert_eq!(broken.as_ref().map(|(promise, _)| *promise), Some(promise), "{bug:?}: {broken:?}");
    }
}

#[test]
fn the_last_copy_is_not_written_off() {
    let events = [Add(A2), PowerOff(A), Restore(B), Wipe(C)];
    check(|| Membership::new([2, 1, 1, 1, 1], &events, 1), &[(Bug::SilenceRetires, KEEPS_THE_WRITE)]);
    let events = [PowerOff(A), Restore(B), Wipe(C), Replace(A)];
    check(|| Membership::new([2, 1, 1, 1, 1], &events, 1), &[(Bug::ReplaceIsNotVetted, KEEPS_THE_WRITE)]);
}

#[test]
fn replaced_nodes_that_return_do_not_stop_the_shard() {
    let events = [Crash(A), Replace(A), Add(A), Crash(B), Replace(B), Add(B), Crash(C), Replace(C), Add(C)];
    check(|| Membership::new([2, 2, 2, 1, 1], &events, 0), &[(Bug::RetirementCanBeUndone, COMES_TO_REST)]);
}

#[test]
fn absent_nodes_that_return_do_not_stop_the_shard() {
    let events = [Add(A2), Add(B2), Add(C2), Crash(A), Crash(B), Crash(C), Add(A), Add(B), Add(C)];
    check(|| Membership::new([2, 2, 2, 1, 1], &events, 0), &[]);
}

#[test]
fn a_node_that_returns_copies_the_shard_before_it_holds_it() {
    let events = [Add(A2), Crash(A), Add(A), Drain(A2)];
    check(|| Membership::new([2, 1, 1, 1, 1], &events, 1), &[(Bug::TrustsItsOwnStatus, ARRIVES_TRULY)]);
}

#[test]
fn a_move_survives_the_silence_of_its_target() {
    let events = [Add(A2), Add(A3), Drain(A), Crash(A2)];
    check(|| Membership::new([3, 1, 1, 1, 1], &events, 2), &[(Bug::LeavesEarly, DELETES_LAST)]);
}

#[test]
fn any_few_events_leave_the_shard_whole() {
    check(|| Membership::new([2, 2, 1, 1, 1], &[Add(A2), Add(B2)], 3), &[]);
}
