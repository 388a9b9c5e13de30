//! The limits of queues, and what a client may send. The simulator tests the deliveries.

use quorate_entity::{Backlog, Commit, Mutation, OutboxPage, Outcome, Read, Scope, group_of, keys_of, pb};
use quorate_protocol::GroupId;

use crate::build::{
    delete, embedded, entity, filler, increment, int, key, mask, mutation, scope, send, text, upsert,
};
use crate::replica::{Replica, START};

fn page(sender: &Replica, first: GroupId) -> OutboxPage {
    let group = group_of(&key("U/1")).unwrap();
    OutboxPage::pack(
        group,
        &sender.read(&Read::outbox(group, first)),
        START,
        quorate_entity::Format::NEWEST,
        &Default::default(),
    )
    .unwrap()
}

fn remove(sender: &mut Replica, page: &OutboxPage) {
    let letters =
        page.parcels.iter().flat_map(|it| it.positions.iter().map(|&position| (it.receiver, position)));
    sender.apply(&[Commit::remove(letters.collect(), START).into_txn()]);
}

#[test]
fn a_message_that_could_not_be_delivered_is_refused_at_once() {
    let good = || send(key("U/1"), upsert("U/2", &[]));
    let elsewhere = |project: &str| {
        let mut foreign = entity("U/2", &[]);
        foreign.key.as_mut().unwrap().partition_id =
            Some(pb::PartitionId { project_id: project.into(), ..Default::default() });
        send(key("U/1"), mutation(pb::mutation::Operation::Upsert(foreign)))
    };
    let refusal = |scope, given| format!("{:?}", Mutation::new(scope, given, || 1).unwrap_err());
    for (given, words) in [
        (upsert("U/1/__outbox__/1", &[]), "exactly one property"),
        (upsert("U/1/__outbox__/1", &[("upsert", int(1))]), "exactly one property"),
        (upsert("U/1/__outbox__/1", &[("upsert", embedded(&[("a", int(1))]))]), "exactly one property"),
        (delete("U/1/__outbox__/1"), "only be inserted or upserted"),
        (increment("U/1/__outbox__/1", "a"), "only be inserted or upserted"),
        (pb::Mutation { property_mask: mask(&["upsert"]), ..good() }, "no mask"),
        (upsert("__outbox__/1", &[]), "is reserved"),
        (upsert("U/1/__outbox__/1/M/1", &[]), "is reserved"),
        (send(key("U/1"), delete("U/2/__other__/1")), "is reserved"),
        (send(key("U/1"), upsert("U/2/__outbox__/1", &[])), "holds another message"),
        (send(key("U/1"), upsert("U/2", &[("a", text(&"x".repeat(1501)))])), "1500"),
        (elsewhere("other"), "is for project"),
    ] {
        let said = refusal(scope(), given);
        assert!(said.contains(words), "{said}");
    }
    assert!(refusal(Scope::new("mail", "second").unwrap(), elsewhere("mail")).contains("another database"));
    assert!(Mutation::new(scope(), good(), || 1).unwrap().sends());
}

#[test]
fn a_full_outbox_refuses_whole_commits_until_it_has_room_again() {
    let mut sender = Replica::default();
    let commit = |sender: &mut Replica, count, bytes| {
        let letters = vec![send(key("U/1"), upsert("U/2", &[("a", filler(bytes))])); count];
        sender.commit(Default::default(), [vec![upsert(&format!("U/1/M/{count}"), &[])], letters].concat())
    };
    assert!(matches!(commit(&mut sender, 10_001, 0), Outcome::Invalid(_)));
    assert!(commit(&mut sender, 10_000, 0).version().is_some());
    assert!(matches!(commit(&mut sender, 1, 0), Outcome::Aborted { why } if why.contains("outbox")));
    assert_eq!(keys_of(&sender).unwrap().len(), 1);
    let first = page(&sender, GroupId::default());
    remove(&mut sender, &first);
    assert!((0..8).all(|_| commit(&mut sender, 8, 1_000_000).version().is_some()));
    assert!(matches!(commit(&mut sender, 8, 1_000_000), Outcome::Aborted { .. }));
}

#[test]
fn a_long_queue_arrives_in_order_and_one_pass_reaches_every_receiver() {
    let (mut sender, mut receiver, mut direct) = <(Replica, Replica, Replica)>::default();
    let mut rng = fastrand::Rng::with_seed(0);
    for number in 0..600 {
        let (path, bytes) =
            (&format!("U/2/M/{}", rng.u8(1..40)), if number % 200 == 199 { 1_000_000 } else { number });
        let change = if rng.u8(..3) == 0 { delete(path) } else { upsert(path, &[("a", filler(bytes))]) };
        let others = (0..3).map(|other| upsert(&format!("V/{}", 1 + 3 * number + other), &[]));
        sender.write(others.chain([change.clone()]).map(|it| send(key("U/1"), it)));
        direct.write([change]);
    }
    let pages =
        std::iter::successors(Some(page(&sender, GroupId::default())), |it| Some(page(&sender, it.next?)));
    assert_eq!(pages.map(|it| it.parcels.len()).sum::<usize>(), 1801);
    while Backlog::of(&sender).unwrap().is_some() {
        let first = page(&sender, GroupId::default());
        for parcel in first
            .parcels
            .iter()
            .filter(|it| it.receiver == Mutation::new(scope(), delete("U/2"), || 0).unwrap().group)
        {
            receiver.apply(&[parcel.txn.clone(), parcel.txn.clone()]);
        }
        remove(&mut sender, &first);
    }
    let entities = |it: &Replica| {
        let rows = it.rows.0.iter().filter(|(row, _)| quorate_entity::is_entity(row));
        Vec::from_iter(
            rows.map(|(_, row)| <pb::EntityResult as prost::Message>::decode(&row[..]).unwrap().entity),
        )
    };
    assert!(entities(&receiver) == entities(&direct) && entities(&sender).is_empty());
}

#[test]
fn an_erased_group_lists_no_senders_and_still_takes_no_letter_twice() {
    use prost::Message;
    use quorate_entity::scan::{Marks, ScanGroupsRequest};

    let (mut sender, mut receiver) = (Replica::default(), Replica::default());
    sender.write([send(key("U/1"), upsert("U/2/M/1", &[]))]);
    let parcel = page(&sender, GroupId::default()).parcels.remove(0).txn;
    let request = ScanGroupsRequest::default();
    let (_, read) = Read::marks(scope(), &key("U/2").encode_to_vec(), &request).unwrap();
    let marks = |receiver: &Replica| Marks::decode(receiver.read(&read).body).unwrap();
    receiver.apply(std::slice::from_ref(&parcel));
    assert_eq!(marks(&receiver).marks.len(), 1);

    let erasure =
        ["U/2/M/1", "U/2/__entity_group__/1"].map(|it| Mutation::new(scope(), delete(it), || 1).unwrap());
    let erasure = Commit::new(crate::replica::id(7), START, START, Default::default(), erasure.into());
    receiver.apply(&[erasure.in_format(quorate_entity::Format::NEWEST).into_txn(), parcel]);
    assert_eq!(marks(&receiver), Marks::withheld());
    assert!(receiver.entity("U/2/M/1").is_none());

    let request = ScanGroupsRequest { start_message: Marks::withheld().next, ..request };
    let (_, sequel) = Read::marks(scope(), &key("U/2").encode_to_vec(), &request).unwrap();
    assert!(Marks::decode(receiver.read(&sequel).body).is_err(), "following that page never ends");
}
