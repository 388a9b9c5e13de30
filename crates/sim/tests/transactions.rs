//! Transactions through gateways keep their promises under faults, and the oracle notices when a rule is broken.

use quorate_sim::transactions::{Rule, Tally, run};

/// `QUORATE_SEEDS` asks for a longer run.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("QUORATE_SEEDS").map_or(300, |count| count.parse().unwrap())
}

#[test]
fn transactions_through_gateways_keep_their_promises() {
    let mut all = Tally::new();
    for (what, count) in seeds().flat_map(|seed| run(seed, None).unwrap()) {
        *all.entry(what).or_default() += count;
    }
    println!("{all:#?}");
    for rare in [
        "Commit hears Committed",
        "Commit hears Refused",
        "Commit hears Cancelled",
        "Commit hears InDoubt",
        "CommitNothing hears Refused",
        "Part hears InDoubt",
        "Read hears Aborted",
        "Read hears AfterCommit",
        "Rollback hears HasCommitted",
        "Rollback hears RolledBackUnconfirmed",
        "Rollback hears Unknown",
        "a first read is made again at the home of another",
        "a write applies after its call has ended",
        "an echo is refused",
    ] {
        assert!(all.contains_key(rare), "no seed has reached this: {rare}");
    }
}

#[test]
fn a_seed_of_transactions_replays() {
    assert_eq!(run(7, None), run(7, None));
}

#[test]
fn every_rule_of_the_coordinator_is_needed() {
    for rule in Rule::ALL {
        let failures = Vec::from_iter(seeds().filter_map(|seed| run(seed, Some(rule)).err()));
        println!("without {rule:?}, {} seeds fail, such as {:?}", failures.len(), failures.first());
        let harm = match rule {
            Rule::OnlyOpenTransactionsWrite => "has lost an update",
            Rule::ProvisionalReadsAreChecked | Rule::RollbackIsChecked => "has read no one state",
            _ => ", and has applied",
        };
        assert!(failures.iter().any(|why| why.contains(harm)), "without {rule:?}, nothing {harm}");
    }
}
