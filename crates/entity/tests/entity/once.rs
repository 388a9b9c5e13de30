//! A transaction takes effect at most once, whatever the clocks say.

use quorate_entity::{Commit, Outcome, ReadSet};
use quorate_protocol::{Effort, Entry, GroupId, Slot, Txn};

use crate::build::*;
use crate::cost::{BY_FOLDER, mailbox, message, newest};
use crate::replica::{Replica, SECOND, START, id, txn, txn_at};

fn count(number: u64, seconds: u64) -> Txn {
    txn_at(number, START + seconds * SECOND, ReadSet::default(), vec![increment("User/ada", "n")])
}

fn total(replica: &Replica) -> Option<quorate_entity::pb::Value> {
    replica.entity("User/ada")?.properties.remove("n")
}

#[test]
fn a_copy_gets_the_first_outcome_in_the_same_slot_or_much_later() {
    let mut replica = Replica::default();
    let first = replica.apply(&[count(0, 0), count(0, 0)]);
    assert_eq!(first[0], first[1]);
    replica.apply(&(1..100).map(|number| count(number, number)).collect::<Vec<_>>());
    assert_eq!(replica.apply(&[count(0, 0), Commit::cancel(id(0), START).into_txn()]), first);
    assert_eq!(total(&replica), Some(int(100)));
}

#[test]
fn a_refusal_stands_even_once_the_transaction_could_commit() {
    let mut replica = Replica::default();
    replica.write([upsert("User/ada", &[])]);
    let copy = [txn_at(9, START, ReadSet::default(), vec![insert("User/ada", &[])])];
    let refusal = replica.apply(&copy);
    replica.write([delete("User/ada")]);
    assert_eq!(replica.apply(&copy), refusal);
    assert_eq!(replica.entity("User/ada"), None);
}

#[test]
fn a_cancelled_transaction_never_commits() {
    let mut replica = Replica::default();
    let outcomes = replica.apply(&[Commit::cancel(id(1), START).into_txn(), count(1, 0)]);
    assert_eq!(outcomes, [Outcome::Cancelled, Outcome::Cancelled]);
    assert_eq!(total(&replica), None);
}

#[test]
fn old_outcomes_are_deleted_and_their_copies_have_no_effect() {
    let mut replica = Replica::default();
    for second in 0..5000 {
        replica.apply(&[count(second, second)]);
    }
    assert!((1800..2000).contains(&replica.rows.0.len()), "{} rows", replica.rows.0.len());
    assert_eq!(replica.apply(&[count(7, 7)]), [Outcome::Forgotten]);
    assert!(matches!(replica.apply(&[count(3200, 3200)])[0], Outcome::Committed(_)));
    assert_eq!(total(&replica), Some(int(5000)));
}

#[test]
fn a_transaction_that_commits_at_the_end_of_its_life_is_remembered_for_25_minutes() {
    let mut replica = Replica::default();
    let copy = [Commit::new(id(0), START, START + 270 * SECOND, ReadSet::default(), Vec::new()).into_txn()];
    let first = replica.apply(&copy);
    replica.apply(&[count(1, 270 + 25 * 60)]);
    assert_eq!(replica.apply(&copy), first);
}

#[test]
fn a_referral_and_a_cancellation_keep_each_other_out() {
    let (mut replica, group) = (Replica::default(), GroupId([7; 16]));
    let [refer, cancel] =
        [|n| Commit::refer(id(n), START, GroupId([7; 16])), |n| Commit::cancel(id(n), START)];
    let outcomes = replica.apply(&[refer(1), cancel(1), cancel(2), refer(2)].map(Commit::into_txn));
    assert_eq!(
        outcomes,
        [Outcome::Referred(group), Outcome::Referred(group), Outcome::Cancelled, Outcome::Cancelled]
    );
}

#[test]
fn a_clock_that_is_a_year_fast_does_not_shut_the_others_out() {
    let mut replica = Replica::default();
    let outcomes = replica.apply(&[count(0, 0), count(1, 365 * 86_400), count(2, 1), count(0, 0)]);
    let [Outcome::Committed(_), Outcome::Committed(wild), Outcome::Committed(next), Outcome::Forgotten] =
        &outcomes[..]
    else {
        panic!("{outcomes:?}")
    };
    assert!(next.version > wild.version);
}

#[test]
fn cancelling_made_up_ids_from_the_future_does_not_shut_the_present_out() {
    let cancel = |year: u64| Commit::cancel(id(year), START + year * 365 * 86_400 * SECOND).into_txn();
    let outcomes = Replica::default().apply(&[cancel(1), cancel(2), count(0, 0)]);
    assert!(matches!(outcomes[2], Outcome::Committed(_)), "{outcomes:?}");
}

#[test]
fn random_copies_and_clocks_count_once_however_entries_are_batched() {
    for seed in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut sent, mut second) = (Vec::<Txn>::new(), 2000);
        for number in 0..400 {
            second += rng.choice([0, 0, 0, 1, 5, 30, 200]).unwrap();
            let copy = !sent.is_empty() && rng.bool();
            sent.push(if copy {
                sent[rng.usize(..sent.len())].clone()
            } else {
                count(number, second - rng.u64(..900))
            });
        }
        let mut singly = Replica::default();
        let outcomes: Vec<_> = sent.iter().flat_map(|txn| singly.apply(std::slice::from_ref(txn))).collect();
        let mut versions = std::collections::BTreeMap::new();
        for (txn, outcome) in sent.iter().zip(&outcomes) {
            if let Outcome::Committed(committed) = outcome {
                assert_eq!(*versions.entry(txn.id).or_insert(committed.version), committed.version);
            }
        }
        assert_eq!(total(&singly), Some(int(versions.len() as i64)));

        let mut together = Replica::default();
        let entries: Vec<_> =
            sent.chunks(1).map(|txns| Entry { txns: txns.into(), ..Entry::default() }).collect();
        while let rest @ [_, ..] = &entries[together.effects.len()..] {
            let first = Slot(together.effects.len() as u64 + 1);
            let applied = quorate_entity::apply(
                &together,
                &together.catalog,
                first,
                rest,
                Effort::Quick,
                &mut Default::default(),
            )
            .unwrap();
            together.rows.write(applied.changes);
            together.effects.extend(applied.effects);
        }
        assert!(together.rows == singly.rows && together.effects == singly.effects, "seed {seed}");
    }
}

/// A transaction's body without its checksum.
fn content(txn: &Txn) -> Vec<u8> {
    txn.body[..txn.body.len() - 8].to_vec()
}

/// The transaction with other content, and a checksum that fits.
fn forged(txn: Txn, content: Vec<u8>) -> Txn {
    Txn { body: quorate_entity::seal(txn.id, content), ..txn }
}

/// Bug 503.
#[test]
fn a_transaction_that_has_changed_since_it_was_made_decides_nothing() {
    let (mut replica, whole) = (Replica::default(), count(0, 0));
    let mut changed = Vec::new();
    for (at, bit) in (0..whole.body.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let (mut body, mut id) = (whole.body.to_vec(), whole.id);
        body[at] ^= 1 << bit;
        id.0[at % 16] ^= 1 << bit;
        changed.extend([Txn { body: body.into(), ..whole.clone() }, Txn { id, ..whole.clone() }]);
    }
    for txn in changed {
        assert!(matches!(replica.try_apply(&[txn])[..], [None]));
    }
    replica.apply(&[whole]);
    assert_eq!(total(&replica), Some(int(1)));
}

#[test]
fn a_garbled_transaction_is_refused_and_the_log_goes_on() {
    let mut replica = Replica::default();
    let whole = content(&count(0, 0));
    let cut = (0..whole.len()).map(|length| whole[..length].to_vec());
    for body in cut.chain([vec![0x7f; 40], vec![0x80; 40]]) {
        let outcomes = replica.apply(&[forged(count(0, 0), body)]);
        assert!(matches!(outcomes[..], [Outcome::Invalid(_)]), "{outcomes:?}");
    }
    replica.apply(&[count(0, 0)]);
    assert_eq!(total(&replica), Some(int(1)));

    for (at, bit) in (0..whole.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let mut body = whole.to_vec();
        body[at] ^= 1 << bit;
        replica.clone().apply(&[forged(count(1, 0), body), count(2, 0)]);
    }
}

/// It would be stored as it is, and every replica would then fail to index it or to read it.
#[test]
fn a_garbled_entity_is_refused_unless_it_can_be_read() {
    let (replica, whole) = (mailbox(BY_FOLDER, 1), txn(7, ReadSet::default(), vec![message(2)]));
    for (at, bit) in (0..content(&whole).len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let (mut replica, mut body) = (replica.clone(), content(&whole));
        body[at] ^= 1 << bit;
        replica.apply(&[forged(whole.clone(), body)]);
        replica.results(&newest());
    }
}
