//! `quorate erase`, and what a backup says of it.

use super::{Desk, now};
use crate::client::pb::read_options::ConsistencyType;
use crate::client::pb::value::ValueType;
use crate::client::{key, pb};

const DELETED: &str =
    "quorate query --project mail \"SELECT * FROM __deleted__ WHERE __key__ HAS ANCESTOR KEY(User, 'ada')\"";

/// Bug 6052.
#[test]
fn an_erased_user_leaves_no_key_and_a_restore_names_her() {
    let desk = Desk::new();
    let (_server, url) = (desk.serve(""), desk.url());
    for (project, key) in [("mail", "User/ada"), ("mail", "User/bob"), ("other", "User/ada")] {
        desk.run(&format!("for key in {key} {key}/Contact/carol {key}/Contact/dave; do quorate put --project {project} $key; done"));
    }
    desk.run(&format!("quorate delete --project mail User/ada/Contact/dave && quorate backup start --to {url} && quorate backup wait"));
    assert!(desk.run(DELETED).contains("dave"));
    let before = now();

    assert!(
        desk.try_run("quorate erase --project mail User/bob User/ada/Contact/carol")
            .unwrap_err()
            .contains("not the root")
    );
    assert!(desk.run("quorate erase --project mail --json User/ada").contains(r#""deleted":2"#));
    assert!(!desk.run(DELETED).contains("Contact"));
    let left = |project| desk.run(&format!("quorate export --project {project}")).lines().count();
    assert_eq!(["mail", "other"].map(left), [3, 3]);

    desk.run("quorate delete --project other --recursive User/ada && quorate backup wait");
    assert!(!desk.run(&DELETED.replace("mail", "other")).contains("Contact"));
    let erased = desk.run(&format!("quorate backup erasures --since {before}"));
    let erased = Vec::from_iter(erased.lines().filter_map(|line| Some(line.split_once("  ")?.1)));
    assert_eq!(erased, ["--project mail User/ada", "--project other User/ada"]);
    let restore = format!("quorate restore --project mail --from {url} --time {before} --group");
    let is_named = |user| desk.run(&format!("{restore} User/{user} 2>&1")).contains("was erased at");
    assert_eq!(["ada", "bob"].map(is_named), [true, false]);
}

/// Bugs 9254, 9260 and 9505. The users are erased a moment before they are listed.
#[test]
fn the_list_of_erasures_has_the_latest_and_a_shell_takes_its_lines_for_the_same_users() {
    let desk = Desk::new();
    let _server = desk.serve("");
    let each = |command: &str| {
        let keys = [r#"'User/"4711"'"#, r#""User/o'hara \$(touch ran)""#, "--namespace=-eu -- -User/ada"];
        String::from_iter(keys.map(|key| desk.run(&format!("quorate {command} {key} 2>&1"))))
    };
    each("put");
    desk.run(&format!("quorate put User/4711 && quorate backup start --to {}", desk.url()));
    let before = now();
    assert!(each("erase").contains("up to twice its retention"));
    let lines = desk.run(&format!("quorate backup erasures --since {before}"));
    assert_eq!(lines.lines().count(), 3, "{lines}");
    each("put");
    lines
        .lines()
        .for_each(|line| drop(desk.run(&format!("quorate erase {}", line.split_once(' ').unwrap().1))));
    let left = desk.run("quorate export");
    assert!(left.lines().count() == 1 && left.contains(r#""id":"4711""#), "{left}");
    assert!(!desk.path().join("ran").exists());
}

/// Bug 5733.
#[test]
fn an_erasure_that_finds_no_entity_says_where_it_has_looked() {
    let desk = Desk::new();
    let _server = desk.serve("");
    desk.run("quorate put --project mail User/ada");
    let erase = |flags| desk.run(&format!("quorate erase {flags} User/ada 2>&1"));
    assert!(erase("").contains("User/ada had no entity in the project demo."));
    let elsewhere = erase("--project mail --database old --namespace eu");
    assert!(elsewhere.contains("in the project mail, the database old, the namespace eu."), "{elsewhere}");
    assert!(!erase("--project mail").contains("had no entity"));
}

/// Bug 5732.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_after_a_query_of_the_groups_version_is_told_the_true_reason() {
    let desk = Desk::new();
    let _server = desk.serve("");
    let client = desk.client("quorate-data");
    let transaction = client.begin().await.unwrap();
    let root = pb::Value { value_type: Some(ValueType::KeyValue(key(&[("User", 1)]))), ..Default::default() };
    let ancestor = pb::PropertyFilter {
        property: Some(pb::PropertyReference { name: "__key__".into() }),
        op: pb::property_filter::Operator::HasAncestor.into(),
        value: Some(root),
    };
    let query = pb::Query {
        kind: vec![pb::KindExpression { name: "__entity_group__".into() }],
        filter: Some(pb::Filter { filter_type: Some(pb::filter::FilterType::PropertyFilter(ancestor)) }),
        ..Default::default()
    };
    client.query(Some(ConsistencyType::Transaction(transaction.clone())), query).await.unwrap();
    let order = pb::mutation::Operation::Delete(key(&[("User", 1), ("__entity_group__", 1)]));
    let order = vec![pb::Mutation { operation: Some(order), ..Default::default() }];
    let refusal = client.commit(Some(transaction), order.clone()).await.unwrap_err();
    assert!(refusal.message().contains("must not query __entity_group__"), "{refusal}");
    client.commit(None, order).await.unwrap();
}
