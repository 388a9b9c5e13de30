//! Exhaustive checks of small models of the protocol. A real host has far too many states.

mod agreement;
mod ceiling;
mod closing;
mod creation;
mod farewell;
mod lease;
mod recovery;
mod void;

use std::fmt::Debug;
use std::hash::Hash;

use quorate_protocol::rules::Rule;
use stateright::{Checker, Expectation, HasDiscoveries, Model};

use self::agreement::Agreement;
use self::ceiling::Ceilings;
use self::closing::Closing;
use self::creation::Creation;
pub use self::creation::CreationBug;
use self::farewell::Farewells;
use self::lease::Leases;
use self::recovery::{Mishap, Recovery};
use self::void::Voiding;

/// One model, with its bounds.
#[derive(Clone, Debug)]
pub enum Check {
    /// One value is chosen in each of so many slots, with so many ballots.
    Agreement { slots: usize, ballots: u8 },
    /// A majority's allowances bound the floors of an absent leader's entries, through so many faults.
    Ceilings { faults: u8 },
    /// A majority and a group's leader close a time in it, although so many disks are lost.
    Closing { losses: u8 },
    /// Creating a cluster never lets a node vote twice. `bug` plants a known fault.
    Creation { founders: usize, attempts: usize, mishaps: u8, bug: Option<CreationBug> },
    /// No disk that lacks a vote comes back on the word of a farewell's witnesses.
    Farewells { starts: u8, stops: u8, draws: u8 },
    /// A read under a lease is never stale.
    Leases { is_lease_region: [bool; 2], faults: u8 },
    /// Recovery keeps majorities intersecting, through these mishaps.
    Recovery { mishaps: &'static [(Mishap, usize)], draws: u8 },
    /// Making an incarnation void loses no chosen value, and lets none come back that a read has missed.
    Voiding,
    /// Another check, with three regions in place of five.
    ThreeRegions(&'static Check),
    /// The same with seven.
    SevenRegions(&'static Check),
}

/// The result of checking one model.
#[derive(Debug)]
pub struct Verdict {
    /// How many distinct states were visited.
    pub states: usize,
    /// The steps to a state that breaks the model's promise.
    pub counterexample: Option<String>,
}

impl Check {
    /// Each takes seconds.
    pub const SHORT: &[Check] = {
        use Mishap::*;
        &[
            Check::Agreement { slots: 1, ballots: 3 },
            Check::Ceilings { faults: 1 },
            Check::Closing { losses: 0 },
            Check::ThreeRegions(&Check::Ceilings { faults: 4 }),
            Check::ThreeRegions(&Check::Closing { losses: 2 }),
            Check::Creation { founders: 3, attempts: 2, mishaps: 2, bug: None },
            Check::Farewells { starts: 2, stops: 1, draws: 1 },
            Check::Leases { is_lease_region: [true, false], faults: 1 },
            Check::Recovery { mishaps: &[(Replace, 0)], draws: 1 },
            Check::Recovery { mishaps: &[(Wipe, 0), (Wipe, 1)], draws: 2 },
            Check::Recovery { mishaps: &[(Replace, 0), (Replace, 0)], draws: 2 },
            Check::Recovery { mishaps: &[(Move, 0), (Wipe, 1), (Wipe, 2)], draws: 2 },
            Check::ThreeRegions(&Check::Agreement { slots: 2, ballots: 2 }),
            Check::ThreeRegions(&Check::Leases { is_lease_region: [true, false], faults: 3 }),
            Check::ThreeRegions(&Check::Leases { is_lease_region: [true, true], faults: 2 }),
            Check::ThreeRegions(&Check::Recovery { mishaps: &[(Wipe, 0), (Reboot, 1), (Wipe, 2)], draws: 3 }),
            Check::ThreeRegions(&Check::Recovery {
                mishaps: &[(Replace, 0), (Replace, 0), (Wipe, 1)],
                draws: 3,
            }),
            Check::ThreeRegions(&Check::Recovery { mishaps: &[(Move, 0), (Wipe, 1), (Reboot, 2)], draws: 3 }),
            Check::ThreeRegions(&Check::Farewells { starts: 3, stops: 2, draws: 2 }),
            Check::ThreeRegions(&Check::Voiding),
            Check::SevenRegions(&Check::Agreement { slots: 1, ballots: 2 }),
            Check::SevenRegions(&Check::Recovery { mishaps: &[(Replace, 0)], draws: 1 }),
            Check::SevenRegions(&Check::Leases { is_lease_region: [true, false], faults: 0 }),
            Check::SevenRegions(&Check::Recovery { mishaps: &[(Wipe, 0), (Wipe, 1), (Wipe, 2)], draws: 1 }),
        ]
    };

    /// Together they take many minutes, and some gigabytes.
    pub const LONG: &[Check] = {
        use Mishap::*;
        &[
            Check::Agreement { slots: 2, ballots: 2 },
            Check::Ceilings { faults: 3 },
            Check::Closing { losses: 1 },
            Check::Creation { founders: 3, attempts: 2, mishaps: 3, bug: None },
            Check::Creation { founders: 3, attempts: 3, mishaps: 1, bug: None },
            Check::Creation { founders: 5, attempts: 2, mishaps: 1, bug: None },
            Check::Farewells { starts: 2, stops: 1, draws: 2 },
            Check::SevenRegions(&Check::Farewells { starts: 2, stops: 1, draws: 1 }),
            Check::Leases { is_lease_region: [true, false], faults: 3 },
            Check::Leases { is_lease_region: [true, true], faults: 2 },
            Check::Leases { is_lease_region: [false, true], faults: 2 },
            Check::Recovery { mishaps: &[(Replace, 0), (Replace, 1)], draws: 3 },
            Check::Recovery { mishaps: &[(Replace, 0), (Reboot, 1), (Replace, 2)], draws: 2 },
            Check::Recovery { mishaps: &[(Wipe, 0), (Wipe, 1), (Wipe, 2)], draws: 3 },
            Check::Recovery { mishaps: &[(Wipe, 0), (Wipe, 1), (Reboot, 3), (Wipe, 2)], draws: 2 },
            Check::Recovery { mishaps: &[(Wipe, 0), (Wipe, 0)], draws: 3 },
            Check::Recovery { mishaps: &[(Replace, 0), (Replace, 0), (Wipe, 1)], draws: 2 },
            Check::Recovery { mishaps: &[(Replace, 0), (Replace, 0)], draws: 3 },
            Check::Recovery { mishaps: &[(Move, 0), (Wipe, 1), (Wipe, 2)], draws: 3 },
        ]
    };

    /// Visits every state of the model, perhaps with one safety rule switched off.
    pub fn run(&self, without: Option<Rule>, threads: usize) -> Verdict {
        self.run_with::<5, 4>(without, threads)
    }

    fn run_with<const REGIONS: usize, const PEERS: usize>(
        &self,
        without: Option<Rule>,
        threads: usize,
    ) -> Verdict {
        match *self {
            Check::ThreeRegions(check) => check.run_with::<3, 2>(without, threads),
            Check::SevenRegions(check) => check.run_with::<7, 6>(without, threads),
            Check::Agreement { slots, ballots } => {
                explore(Agreement::<REGIONS> { without, slots, ballots }, threads)
            }
            Check::Creation { founders, attempts, mishaps, bug } => {
                explore(Creation { bug, founders, attempts, mishaps }, threads)
            }
            Check::Ceilings { faults } => explore(Ceilings::<PEERS> { without, faults }, threads),
            Check::Closing { losses } => explore(Closing::<REGIONS> { without, losses }, threads),
            Check::Voiding => explore(Voiding::<REGIONS> { without }, threads),
            Check::Farewells { starts, stops, draws } => {
                explore(Farewells::<PEERS> { without, starts, stops, draws }, threads)
            }
            Check::Leases { is_lease_region, faults } => {
                explore(Leases::<PEERS> { without, is_lease_region, faults }, threads)
            }
            Check::Recovery { mishaps, draws } => {
                explore(Recovery::<REGIONS> { without, mishaps: mishaps.to_vec(), draws }, threads)
            }
        }
    }
}

fn explore<M>(model: M, threads: usize) -> Verdict
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let properties = model.properties();
    let checker =
        model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let (always, sometimes): (Vec<_>, Vec<_>) =
        properties.iter().partition(|property| property.expectation == Expectation::Always);
    let path = always.iter().find_map(|property| checker.discovery(property.name));
    if path.is_none() {
        // A model that can do nothing would pass too.
        sometimes.iter().for_each(|property| drop(checker.assert_any_discovery(property.name)));
    }
    Verdict {
        states: checker.unique_state_count(),
        counterexample: path.map(|path| format!("{:?}", path.into_actions())),
    }
}
