//! What the common operations cost, counted in rows and bytes, which no busy machine can disturb.

use quorate_entity::{ReadSet, pb};

use crate::build::*;
use crate::replica::{Cost, Replica, SECOND, START, listing, lookup, txn_at};

pub const BY_FOLDER: &str = "
indexes:
- kind: Message
  ancestor: yes
  properties:
  - name: folder
  - name: time
    direction: desc
";

pub fn message(number: i64) -> pb::Mutation {
    let folder = text(if number % 3 == 0 { "sent" } else { "inbox" });
    upsert(
        &format!("User/ada/Message/{number}"),
        &[("folder", folder), ("time", int(number)), ("subject", filler(300))],
    )
}

pub fn mailbox(indexes: &str, messages: i64) -> Replica {
    let mut replica = Replica::with(indexes);
    replica.write([upsert("User/ada", &[("unread", int(0))])]);
    replica.write((1..=messages).map(message));
    replica
}

pub fn newest() -> pb::Query {
    let inbox = vec![filter("folder", Op::Equal, text("inbox"))];
    pb::Query { limit: Some(20), ..query("User/ada", "Message", inbox, &["-time"]) }
}

#[test]
fn listing_a_folder_is_one_scan_of_twenty_rows_in_a_mailbox_of_any_size() {
    for messages in [100, 30_000] {
        let replica = mailbox(BY_FOLDER, messages);
        replica.cost.take();
        assert_eq!(replica.results(&newest()).len(), 20);
        assert_eq!(replica.cost.take(), Cost { gets: 1, scans: 1, scanned: 20, writes: 0 });
    }
}

#[test]
fn distinct_values_are_found_by_hopping() {
    let replica = mailbox(BY_FOLDER, 3000);
    let folders = pb::Query {
        distinct_on: vec![property("folder")],
        ..query("User/ada", "Message", vec![], &["folder", "-time"])
    };
    replica.cost.take();
    assert_eq!(replica.keys(&folders), ["User/ada/Message/2999", "User/ada/Message/3000"]);
    assert_eq!(replica.cost.take().scanned, 4);
}

#[test]
fn a_lookup_is_one_get_beside_the_head() {
    let replica = mailbox(BY_FOLDER, 5);
    replica.cost.take();
    replica.observe(lookup(&["User/ada"]));
    assert_eq!(replica.cost.take(), Cost { gets: 2, ..Cost::default() });
}

#[test]
fn flagging_a_message_in_a_quiet_group_touches_only_the_head_the_entities_and_one_index_row() {
    let mut replica = mailbox(BY_FOLDER, 5);
    replica.apply(&[txn_at(50, START + 3600 * SECOND, ReadSet::default(), vec![message(1)])]);
    let observed = replica.observe(lookup(&["User/ada", "User/ada/Message/1"]));
    let writes = vec![upsert("User/ada", &[("unread", int(1))]), message(1)];
    let data: usize = writes.iter().map(prost::Message::encoded_len).sum();
    let txn = txn_at(51, START + 3601 * SECOND, observed, writes);
    assert!(txn.body.len() <= data + 128, "{} bytes carry {data}", txn.body.len());
    replica.cost.take();
    replica.apply(&[txn]);
    assert_eq!(replica.cost.take(), Cost { gets: 3, writes: 4, ..Cost::default() });
}

#[test]
fn checking_a_query_reads_only_the_entities_that_have_changed() {
    let mut replica = mailbox(BY_FOLDER, 1000);
    let observed = replica.observe(listing(&newest()));
    replica.write([message(1)]);
    replica.cost.take();
    replica.commit(observed, Vec::new());
    // The head, the page of the record that the snapshot falls in, and the message: once for the range of
    // its values, and once to match it.
    assert_eq!(replica.cost.take(), Cost { gets: 4, writes: 1, ..Cost::default() });
}
