//! The queued messages in an export.

use std::collections::BTreeSet;
use std::time::SystemTime;

use quorate_lab::Region::UsEast;
use serde_json::Value;

use super::failure;
use crate::build::send;
use crate::client::{key, upsert};
use crate::open::{insist, three_regions};

/// The ids of the entities of one kind in an export.
fn ids(export: &str, kind: &str) -> BTreeSet<String> {
    let last = |line| {
        serde_json::from_str::<Value>(line).unwrap()["key"]["path"].as_array_mut().unwrap().pop().unwrap()
    };
    export.lines().map(last).filter(|it| it["kind"] == kind).map(|it| it["id"].to_string()).collect()
}

/// Bug 6000. Each transaction queues its credits in the outbox of a third group, which is in no export of keys.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_has_the_messages_that_other_groups_had_queued() {
    let rig = three_regions(|_| {}).await;
    let client = rig.client(UsEast);
    let transfer = |number| {
        let credit = |account| {
            send(key(&[("Transfer", number)]), upsert(key(&[("Account", account), ("Credit", number)])))
        };
        vec![upsert(key(&[("Account", 1), ("Debit", number)])), credit(1), credit(2)]
    };
    insist(async || client.commit(None, transfer(1)).await).await;
    let mut writing = tokio::task::JoinSet::new();
    writing.spawn(async move {
        for number in 2.. {
            _ = client.commit(None, transfer(number)).await;
        }
    });
    let export = |flags: &str| rig.command(&format!("export {flags} --project test"));
    for _ in 0..3 {
        let time = humantime::format_rfc3339_micros(SystemTime::now());
        let parts = [1, 2, 3].map(|part| export(&format!("--part {part}/3 --time {time}"))).concat();
        assert_eq!(super::sorted(&parts), super::sorted(&export(&format!("--time {time}"))));
        for lines in [export("Account/1"), export("Account/1 Account/2"), parts] {
            let [debits, credits] = ["Debit", "Credit"].map(|kind| ids(&lines, kind));
            assert!(!credits.is_empty() && debits == credits, "{debits:?}, {credits:?}");
        }
    }
    let said = failure(rig.try_command("export --time 2999-01-01T00:00:00Z --project test"));
    assert!(said.contains("in the future"), "{said}");
}
