//! Importing Datastore's managed export.

use quorate_entity::put_bytes;

use super::Desk;

fn field(number: u32, parts: &[&[u8]]) -> Vec<u8> {
    let mut encoded = Vec::new();
    put_bytes(&mut encoded, number, parts);
    encoded
}

/// A file with these records, which all fit in its first block.
fn log(records: &[Vec<u8>]) -> Vec<u8> {
    let whole = |record: &Vec<u8>| {
        let fragment = [&[1], &record[..]].concat();
        let checksum = crc_fast::crc32_iscsi(&fragment).rotate_right(15).wrapping_add(0xa282_ead8);
        [&checksum.to_le_bytes()[..], &(record.len() as u16).to_le_bytes(), &fragment].concat()
    };
    records.iter().flat_map(whole).collect()
}

/// An entity that has a name and a greeting. Its path's element is a protobuf group.
fn entity(kind: &str, name: &str) -> Vec<u8> {
    let path = field(14, &[&[0x0b], &field(2, &[kind.as_bytes()]), &field(4, &[name.as_bytes()]), &[0x0c]]);
    let greeting =
        field(14, &[&field(3, &[b"greeting"]), &field(5, &[&field(3, &[b"hello ", name.as_bytes()])])]);
    [field(13, &[&field(13, &[b"s~old"]), &path]), greeting].concat()
}

/// Bug 6055.
#[test]
fn a_managed_export_is_imported_whole_or_not_at_all() {
    let desk = Desk::new();
    let _server = desk.serve("");
    desk.run("mkdir -p export/all/kinds");
    let write =
        |name: &str, bytes: &[u8]| std::fs::write(desk.path().join("export").join(name), bytes).unwrap();
    desk.refuses("quorate import export", "has no file *.overall_export_metadata");
    let part = field(1, &[&field(2, &[b"all/kinds/all.export_metadata"]), &[0x18, 4]]);
    write("today.overall_export_metadata", &log(&[b"3".into(), part]));
    let names = ["output-0", "output-1", "output-2"].map(|name| field(2, &[name.as_bytes()]));
    write("all/kinds/all.export_metadata", &field(2, &[&names.concat()]));
    write("all/kinds/output-0", &log(&[entity("User", "ada"), entity("__Stat_Total__", "all")]));
    write("all/kinds/output-1", &[]);
    desk.refuses("quorate import export", "output-2 is missing");

    let last = log(&[entity("User", "bob"), entity("User", "eve")]);
    for (length, words) in
        [(last.len() / 2, "should have 4 entities"), (last.len() - 1, "output-2: record 2 is cut short")]
    {
        write("all/kinds/output-2", &last[..length]);
        desk.refuses("quorate import export", words);
    }
    // Bug 6874.
    write("all/kinds/all.export_metadata", &field(2, &[&names[0], &names[1], &names[0]]));
    desk.refuses("quorate import export", "output-0 twice");
    write("all/kinds/all.export_metadata", &field(2, &[&names.concat()]));
    assert_eq!(desk.run("quorate export"), "");

    write("all/kinds/output-2", &last);
    let imports = ["export", "export/all/kinds", "export/today.overall_export_metadata"]
        .map(|path| format!("quorate import {path} 2>&1"));
    for said in imports.map(|line| desk.run(&line)) {
        assert!(said.contains("imported 3 entities") && said.contains("Left out 1 entity"), "{said}");
    }
    assert!(desk.run("quorate get User/bob").contains("hello bob"));
    assert!(
        desk.run("cat export/all/kinds/output-2 | quorate import --project piped")
            .contains("imported 2 entities")
    );
}

/// A whole export of one file, whose metadata have these counts.
fn write_export(desk: &Desk, records: &[Vec<u8>], [entities, bytes]: [usize; 2]) {
    let mut part = field(2, &[b"all.export_metadata"]);
    prost::encoding::uint64::encode(3, &(entities as u64), &mut part);
    prost::encoding::uint64::encode(4, &(bytes as u64), &mut part);
    let write = |name: &str, bytes: Vec<u8>| std::fs::write(desk.path().join(name), bytes).unwrap();
    write("today.overall_export_metadata", log(&[b"3".into(), field(1, &[&part])]));
    write("all.export_metadata", field(2, &[&field(2, &[b"output-0"])]));
    write("output-0", log(records));
}

const IMPORT: &str = "quorate import today.overall_export_metadata";

/// Bug 9359.
#[test]
fn a_managed_export_is_refused_unless_it_has_the_counts_of_its_metadata() {
    let desk = Desk::new();
    let _server = desk.serve("");
    let records = [entity("User", "ada"), entity("User", "bob")];
    let sizes = [records.concat().len(), log(&records).len()];
    for counts in [[1, sizes[0]], [2, sizes[0] + 1], [2, sizes[1] - 1]] {
        write_export(&desk, &records, counts);
        desk.refuses(IMPORT, "Copy it again");
    }
    assert_eq!(desk.run("quorate export"), "");
    for size in sizes {
        write_export(&desk, &records, [2, size]);
        desk.run(IMPORT);
    }
}

/// Bugs 9351, 9353 and 9354.
#[test]
fn an_entity_that_cannot_be_stored_is_named_and_all_others_are_imported() {
    let desk = Desk::new();
    let _server = desk.serve("");
    let with = |name, property: &[&[u8]]| [entity("User", name), field(15, property)].concat();
    let number = field(5, &[&[0x21], &0.5_f64.to_le_bytes()]);
    let records = [
        with("ada", &[&field(3, &[b"__reserved__"])]),
        with("bob", &[&[0x08, 31, 0x20, 1], &field(3, &[b"vector"]), &number]),
        with("eve", &[&field(3, &[b"not UTF-8: \xe9"])]),
        entity("__", "two"),
        entity("___", "three"),
    ];
    write_export(&desk, &records, [5, 0]);
    let said = desk.try_run(IMPORT).unwrap_err();
    for words in ["Cannot store User/ada: ", "Cannot store User/eve: ", "lacks the 2 entities"] {
        assert_eq!(said.matches(words).count(), 1, "{said}");
    }
    let stored = desk.run("quorate export");
    assert!(stored.lines().count() == 3 && stored.contains(r#"[{"doubleValue":0.5}]"#), "{stored}");
    assert_eq!(desk.run("quorate query 'SELECT * FROM User WHERE vector > 0.0' --json").trim(), "");

    // Bug 10856.
    desk.refuses("quorate import output-0 --project alone", "nothing was imported");
    // A record that is no entity is damage.
    write_export(&desk, &[entity("User", "new"), b"\xff".into()], [2, 0]);
    desk.refuses(IMPORT, "nothing was imported");
}
