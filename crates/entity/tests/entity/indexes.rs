//! Declaring, building, dropping and outgrowing indexes.

use quorate_entity::{Catalog, HEAD_ROW, IndexRequest, Read, ReadSet, Window, pb};
use quorate_protocol::{Effort, Entry};

use crate::build::*;
use crate::cost::{BY_FOLDER, mailbox, message, newest};
use crate::replica::{Replica, listing, txn};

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
fn arrays_that_explode_an_index_cost_neither_the_index_nor_the_write() {
    let mut replica = mailbox(BY_FOLDER, 30);
    let folders = array((0..99).map(int).chain([text("inbox")]));
    replica
        .write([upsert("User/ada/Message/big", &[("folder", folders), ("time", array((1..=100).map(int)))])]);
    assert_eq!(replica.keys(&newest())[0], "User/ada/Message/big");
    while replica.upkeep(None) {}
    assert_eq!(replica.index_rows(), 31);
    assert_eq!(replica.keys(&newest())[0], "User/ada/Message/big");
}

#[test]
fn a_key_that_is_too_long_costs_neither_the_index_nor_the_write() {
    let mut replica = mailbox(BY_FOLDER, 30);
    let long = "x".repeat(1500);
    let (path, time) = (format!("User/ada/Folder/{long}/Message/{long}"), text(&long));
    replica.write([upsert(&path, &[("folder", text("inbox")), ("time", time)])]);
    while replica.upkeep(None) {}
    assert_eq!(replica.index_rows(), 31);
    assert!(replica.keys(&newest())[0].starts_with("User/ada/Folder/x"));
}

#[test]
fn index_yaml_is_read_written_and_checked() {
    let catalog = Catalog::from_yaml(BY_FOLDER).unwrap();
    assert_eq!(Catalog::from_yaml(&catalog.to_yaml()).unwrap(), catalog);
    for empty in ["", "indexes:\n", "# nothing yet\n"] {
        assert_eq!(Catalog::from_yaml(empty).unwrap(), Catalog::default());
    }
    for (file, meaning) in [
        ("\u{feff}indexes:\r\n\r\n- kind: A\r\n  properties:\r\n  - name: a\r\n", "A(a)"),
        ("application: mail\nindexes: [{kind: A, ancestor: yes}]", "A(__key__)"),
        (
            "indexes: [{kind: A, properties: [{name: __key__, direction: desc}, {name: a}]}]",
            "A(__key__ desc)",
        ),
        (
            "indexes: [{kind: 7, properties: [{name: on, direction: null}, {name: at, mode: geospatial}]}]",
            "7(on, at)",
        ),
    ] {
        assert_eq!(
            Vec::from_iter(Catalog::from_yaml(file).unwrap().indexes.iter().map(|it| it.to_string())),
            [meaning]
        );
    }
    for bad in [
        "indexes: 3",
        "index: []",
        "indexes: [{kind: A, properties: [{name: a, direction: up}]}]",
        "indexes: [{kind: A, propertys: [{name: a}]}]",
    ] {
        assert!(Catalog::from_yaml(bad).is_err(), "{bad}");
    }
}

/// Bug 1355.
#[test]
fn a_thousand_indexes_of_other_kinds_cost_a_group_nothing() {
    let others: String = (0..1000).map(|n| format!("- kind: K{n}\n  properties: [{{name: a}}]\n")).collect();
    let mut replica = mailbox(&format!("{BY_FOLDER}{others}"), 30);
    assert!(!replica.upkeep(None) && replica.rows == mailbox(BY_FOLDER, 30).rows);
    replica.write([upsert("User/ada/K7/1", &[("a", int(1))])]);
    assert_eq!((replica.index_rows(), replica.upkeep(None)), (31, false));
}

#[test]
fn a_write_that_is_the_first_to_meet_a_new_catalog_has_the_index_built() {
    let mut replica = Replica { catalog: Catalog::from_yaml(BY_FOLDER).unwrap(), ..mailbox("", 99) };
    replica.write([message(1), delete("User/ada/Message/2"), message(100)]);
    assert_eq!(replica.keys(&newest()).len(), 20);
    while replica.upkeep(None) {}
    assert_eq!((replica.index_rows(), scanned(&replica, &newest())), (99, 20));
}

fn letters() -> Replica {
    let mut replica = Replica::with(
        "indexes: [{kind: Letter, properties: [{name: words}, {name: time, direction: desc}]}]",
    );
    replica.write((1..=3000).map(|n| letter(n, [format!("a{n}"), "invoice".into(), format!("z{n}")])));
    replica
}

fn letter(number: i64, words: impl IntoIterator<Item = String>) -> pb::Mutation {
    let words = array(words.into_iter().map(|word| text(&word)));
    upsert(&format!("User/ada/Letter/<{number:060}>"), &[("words", words), ("time", int(number))])
}

fn search(words: &[&str]) -> pb::Query {
    query(
        "User/ada",
        "Letter",
        words.iter().map(|word| filter("words", Op::Equal, text(word))).collect(),
        &["-time"],
    )
}

/// Bug 1351.
#[test]
fn the_longest_message_is_indexed_like_any_other() {
    let mut replica = letters();
    replica.write([letter(3001, (1..20_000).map(|n| format!("term{n}")))]);
    assert_eq!([["term7"], ["a7"]].map(|words| scanned(&replica, &search(&words))), [1, 1]);
}

#[test]
fn an_index_that_format_11_has_given_up_is_built_again() {
    let mut replica = mailbox(BY_FOLDER, 100);
    replica.rows.0.retain(|key, _| quorate_entity::is_replicated(key));
    let head = replica.rows.0.get_mut(quorate_entity::HEAD_ROW).unwrap();
    let rest = quorate_entity::replicated_part(quorate_entity::HEAD_ROW, head).unwrap();
    // The only index ends with its state, which has six bytes. `Unfit` is the fourth variant.
    *head = [&head[..head.len() - rest.len() - 6], &[3], rest].concat().into();
    assert_eq!(scanned(&replica, &newest()), 100);
    while replica.upkeep(None) {}
    assert_eq!(scanned(&replica, &newest()), 20);
}

/// Bug 1352.
#[test]
fn the_rarest_word_sets_the_cost_of_a_search() {
    let replica = letters();
    for (words, results) in [(["invoice", "a7"], 1), (["invoice", "z7"], 1), (["a7", "z8"], 0)] {
        assert_eq!(replica.results(&search(&words)).len(), results);
        assert!(scanned(&replica, &search(&words)) < 40, "{words:?}");
    }
}

/// Bug 1353.
#[test]
fn counts_and_sums_read_no_large_entity() {
    let by = |columns| format!("indexes: [{{kind: File, properties: [{columns}]}}]");
    for indexes in [String::new(), by("{name: size}"), by("{name: folder}, {name: size, direction: desc}")] {
        let mut replica = Replica::with(&indexes);
        let file = |n| [("size", int(n)), ("folder", int(n % 2)), ("data", filler(100_000))];
        replica.write((1..=100).map(|n| upsert(&format!("User/ada/File/{n}"), &file(n))));
        for (filters, totals) in
            [(vec![], [100, 5050]), (vec![filter("folder", Op::Equal, int(1))], [50, 2500])]
        {
            let quota = aggregation(query("User/ada", "File", filters, &[]), "size");
            let read = Read::aggregation(scope(), None, quota.clone()).unwrap().1.observing();
            let wanted = replica.read(&read).wanted();
            assert!(wanted.is_none() || indexes.is_empty());
            while replica.upkeep(wanted.as_ref()) {}
            assert_eq!(replica.aggregate(quota)[..2], totals.map(int));
            assert!(replica.read(&read).work < 1_000_000, "{indexes}");
        }
    }
}

#[test]
fn a_sum_may_use_an_index_that_lacks_some_entities_and_a_count_may_not() {
    let mut replica = Replica::with("indexes: [{kind: File, properties: [{name: size}]}]");
    replica.write([upsert("User/ada/File/1", &[("size", int(5))]), upsert("User/ada/File/2", &[])]);
    let alone = |place| {
        let mut request = aggregation(query("User/ada", "File", vec![], &[]), "size");
        request.aggregations = vec![request.aggregations.remove(place)];
        replica.cost.take();
        (replica.aggregate(request).remove(0), replica.cost.take().scanned)
    };
    assert_eq!([0, 1].map(alone), [(int(2), 2), (int(5), 1)]);
}

#[test]
fn a_flipped_bit_in_the_definition_of_an_index_shows_although_no_row_of_it_changes() {
    let replica = mailbox(BY_FOLDER, 3);
    let write = txn(1 << 40, ReadSet::default(), vec![upsert("User/ada/Note/1", &[])]);
    let (entries, window) = ([Entry { txns: [write].into(), ..Entry::default() }], &mut Window::default());
    let (slot, catalog) = (replica.applied.next(), &replica.catalog);
    let mut applied = quorate_entity::apply(&replica, catalog, slot, &entries, Effort::Long, window).unwrap();
    assert!(applied.is_intact(&replica.rows).unwrap());

    let mut head = applied.changes[HEAD_ROW].clone().unwrap().to_vec();
    let name = head.windows(6).position(|bytes| bytes == b"folder").unwrap();
    head[name] ^= 1;
    applied.changes.insert(HEAD_ROW.to_vec(), Some(head.into()));
    assert!(!applied.is_intact(&replica.rows).unwrap());
}

#[test]
#[should_panic(expected = "known issue 9504:")]
fn known_issue_9504_an_index_helps_a_narrow_range_with_an_order_by_another_property() {
    let mut replica = Replica::with(
        "indexes: [{kind: Message, properties: [{name: words}]}, \
         {kind: Message, properties: [{name: time, direction: desc}, {name: words}]}]",
    );
    replica.write((1..=2000).map(|n| {
        let words = array(["alpha", if n % 500 == 0 { "zebra" } else { "beta" }].map(text));
        upsert(&format!("User/ada/Message/{n}"), &[("time", int(n)), ("words", words)])
    }));
    while replica.upkeep(None) {}
    let work = |order| {
        let rare = query("User/ada", "Message", vec![filter("words", Op::GreaterThan, text("z"))], order);
        assert_eq!(replica.results(&rare).len(), 4);
        replica.read(&listing(&rare)).work
    };
    assert!(work(&["-time"]) < 10 * work(&[]), "known issue 9504: it reads the whole group");
}
