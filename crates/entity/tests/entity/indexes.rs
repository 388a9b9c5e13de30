//! Declaring, building, dropping and outgrowing indexes.

use quorate_entity::{Catalog, IndexRequest, pb};

use crate::build::*;
use crate::cost::{BY_FOLDER, mailbox, message, newest};
use crate::replica::{Replica, listing};

fn scanned(replica: &Replica, query: &pb::Query) -> usize {
    replica.cost.take();
    replica.results(query);
    replica.cost.take().scanned
}

#[test]
fn an_index_built_while_writes_flow_equals_one_that_was_always_there() {
    let (mut late, mut always) = (mailbox("", 2000), mailbox(BY_FOLDER, 2000));
    late.catalog = always.catalog.clone();
    let mut steps = 0;
    while late.upkeep(None) {
        steps += 1;
        for replica in [&mut late, &mut always] {
            let moved = upsert(
                &format!("User/ada/Message/{}", 2000 - steps),
                &[("folder", text("inbox")), ("time", int(-steps))],
            );
            replica.write([delete(&format!("User/ada/Message/{steps}")), moved, message(2000 + steps)]);
        }
        assert_eq!(late.results(&newest()), always.results(&newest()));
    }
    assert!(steps > 5);
    assert!(late.rows == always.rows);
}

#[test]
fn a_dropped_index_leaves_no_row_even_if_it_is_declared_again_meanwhile() {
    let mut replica = mailbox(BY_FOLDER, 1000);
    let (expected, catalog) = (replica.keys(&newest()), std::mem::take(&mut replica.catalog));
    assert!(replica.upkeep(None));
    replica.catalog = catalog;
    while replica.upkeep(None) {
        assert_eq!(replica.keys(&newest()), expected);
    }
    assert_eq!((replica.index_rows(), scanned(&replica, &newest())), (1000, 20));
    replica.catalog = Catalog::default();
    while replica.upkeep(None) {}
    assert!(replica.rows == mailbox("", 1000).rows);
}

#[test]
fn rows_copied_to_a_replica_with_another_catalog_stay_right() {
    let mut replica = Replica { catalog: Catalog::default(), ..mailbox(BY_FOLDER, 100) };
    replica.write([message(101)]);
    assert_eq!(replica.keys(&newest())[0], "User/ada/Message/101");
}

#[test]
fn a_long_scan_asks_for_the_index_that_ends_it() {
    assert_eq!(mailbox("", 100).read(&listing(&newest())).wanted(), None);
    let mut replica = mailbox("", 1000);
    let wanted = replica.read(&listing(&newest())).wanted().unwrap();
    assert_eq!(wanted.to_string(), "Message(folder, time desc)");
    while replica.upkeep(Some(&wanted)) {}
    assert_eq!(scanned(&replica, &newest()), 20);
    assert!(!replica.upkeep(None), "it stays, though the catalog does not list it");
}

#[test]
fn an_ancestor_below_the_root_gets_an_index_of_its_own() {
    let mut replica = Replica::default();
    replica.write(
        (1..900).map(|n| upsert(&format!("User/ada/Folder/{}/Message/{n}", n % 2 + 1), &[("time", int(n))])),
    );
    let newest = pb::Query { limit: Some(2), ..query("User/ada/Folder/1", "Message", vec![], &["-time"]) };
    let wanted = replica.read(&listing(&newest)).wanted();
    while replica.upkeep(wanted.as_ref()) {}
    assert_eq!(replica.keys(&newest), ["User/ada/Folder/1/Message/898", "User/ada/Folder/1/Message/896"]);
    assert_eq!(scanned(&replica, &newest), 2);
}

#[test]
fn a_group_gets_only_so_many_indexes_by_asking() {
    let mut replica = mailbox("", 300);
    let mut granted = 0;
    for name in 'a'..='z' {
        let wanted =
            replica.read(&listing(&query("User/ada", "Message", vec![], &[&name.to_string()]))).wanted();
        granted += usize::from(wanted.is_some());
        while replica.upkeep(wanted.as_ref()) {}
    }
    assert_eq!(granted, 8);

    // Their places are not lost for good.
    assert_eq!(replica.read(&listing(&newest())).wish, Some(IndexRequest::MakeRoom));
    replica.rows.write(quorate_entity::make_room(&replica.rows).unwrap().unwrap());
    while replica.upkeep(None) {}
    let wanted = replica.read(&listing(&newest())).wanted();
    while replica.upkeep(wanted.as_ref()) {}
    assert_eq!(scanned(&replica, &newest()), 20);
}

#[test]
fn no_read_gets_an_index_whose_definition_would_bloat_the_head() {
    let replica = mailbox("", 300);
    let wish = |order: &[&str]| replica.read(&listing(&query("User/ada", "Message", vec![], order))).wish;
    let letters: Vec<_> = ('a'..='z').map(String::from).collect();
    assert!(wish(&["a", "b", "c"]).is_some());
    assert_eq!(wish(&[&"a".repeat(300)]), None);
    assert_eq!(wish(&letters.iter().map(String::as_str).collect::<Vec<_>>()), None);
}

#[test]
fn arrays_that_explode_an_index_cost_the_index_and_not_the_write() {
    let mut replica = mailbox(BY_FOLDER, 30);
    let folders = array((0..99).map(int).chain([text("inbox")]));
    replica
        .write([upsert("User/ada/Message/big", &[("folder", folders), ("time", array((1..=100).map(int)))])]);
    assert_eq!(replica.keys(&newest())[0], "User/ada/Message/big");
    while replica.upkeep(None) {}
    assert_eq!(replica.index_rows(), 0);
    assert_eq!(replica.keys(&newest())[0], "User/ada/Message/big");
}

#[test]
fn a_key_that_is_too_long_costs_the_index_and_not_the_write() {
    let mut replica = mailbox(BY_FOLDER, 30);
    let long = "x".repeat(1500);
    let (path, time) = (format!("User/ada/Folder/{long}/Message/{long}"), text(&long));
    replica.write([upsert(&path, &[("folder", text("inbox")), ("time", time)])]);
    while replica.upkeep(None) {}
    assert_eq!(replica.index_rows(), 0);
    assert!(replica.keys(&newest())[0].starts_with("User/ada/Folder/x"));
}

#[test]
fn index_yaml_is_read_written_and_checked() {
    let catalog = Catalog::from_yaml(BY_FOLDER).unwrap();
    assert_eq!(Catalog::from_yaml(&catalog.to_yaml()).unwrap(), catalog);
    for empty in ["", "indexes:\n", "# nothing yet\n"] {
        assert_eq!(Catalog::from_yaml(empty).unwrap(), Catalog::default());
    }
    for bad in [
        "indexes: 3",
        "index: []",
        "indexes: [{kind: A, properties: []}]",
        "indexes: [{kind: A, properties: [{name: a, direction: up}]}]",
        "indexes: [{kind: A, properties: [{name: __key__}, {name: a}]}]",
    ] {
        assert!(Catalog::from_yaml(bad).is_err(), "{bad}");
    }
}
