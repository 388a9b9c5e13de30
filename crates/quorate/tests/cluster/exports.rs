//! `quorate export`, `import` and `delete --recursive`.

mod messages;

use std::fs;
use std::io::{Read, Write};
use std::process::{Command, Output, Stdio};

use quorate_entity::scan::ScanGroupsRequest;
use quorate_lab::{Fault, Region};
use serde_json::{Value, json};

use crate::rig::{BINARY, Rig, eventually};

/// From `User/ada/Message/7`.
pub fn key(partition: &Value, path: &str) -> Value {
    let element = |pair: &[&str]| json!({ "kind": pair[0], if pair[1].parse::<i64>().is_ok() { "id" } else { "name" }: pair[1] });
    json!({ "partitionId": partition, "path": Vec::from_iter(Vec::from_iter(path.split('/')).chunks(2).map(element)) })
}

pub fn lines(entities: impl IntoIterator<Item = Value>) -> String {
    entities.into_iter().map(|entity| format!("{entity}\n")).collect()
}

pub fn sorted(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    lines
}

impl Rig {
    /// Saves a file in the demo's folder, and returns its path.
    pub fn save(&self, name: &str, content: impl AsRef<[u8]>) -> String {
        fs::write(self.demo.dir().join(name), content).unwrap();
        self.demo.dir().join(name).display().to_string()
    }

    pub fn spawn(&self, line: &str) -> std::process::Child {
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).arg("--dir").arg(self.demo.dir());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }
}

pub fn failure(output: Output) -> String {
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// Every type of value at its extremes, and random doubles, in three partitions of a project.
fn odd_entities(project: &str) -> String {
    let (own, mut rng) = (json!({ "projectId": project }), fastrand::Rng::with_seed(1));
    let doubles =
        std::iter::repeat_with(|| f64::from_bits(rng.u64(..))).filter(|it| it.is_finite()).take(500);
    let doubles = doubles
        .chain([0.0, -0.0, 1.0, 5e-324])
        .map(|it| json!(it))
        .chain(["NaN", "Infinity", "-Infinity"].map(|it| json!(it)));
    let mut values = Vec::from_iter(doubles.map(|it| json!({ "doubleValue": it })));
    values.extend([i64::MIN, 0, i64::MAX].map(|it| json!({ "integerValue": it.to_string() })));
    let times = [
        "0001-01-01T00:00:00Z",
        "1969-12-31T23:59:59.999Z",
        "1970-01-01T00:00:00Z",
        "9999-12-31T23:59:59.999999Z",
    ];
    values.extend(times.map(|it| json!({ "timestampValue": it })));
    values.extend([
        json!({ "nullValue": null }),
        json!({ "nullValue": null, "excludeFromIndexes": true }),
        json!({ "booleanValue": false }),
        json!({ "doubleValue": "NaN", "nanBits": "fff8000000001234", "meaning": 1 }),
        json!({ "stringValue": "" }),
        json!({ "stringValue": "\0\r\n\"é\u{feff}🙂", "meaning": 15, "excludeFromIndexes": true }),
        json!({ "blobValue": "" }),
        json!({ "blobValue": "+/8A", "meaning": 22 }),
        json!({ "geoPointValue": {} }),
        json!({ "geoPointValue": { "latitude": -52.5, "longitude": 13.4 } }),
        json!({ "keyValue": key(&own, "User/bob/Message/-1") }),
        json!({ "keyValue": key(&json!({ "projectId": "foreign" }), "User/bob") }),
        json!({ "entityValue": {} }),
        json!({ "entityValue": { "key": key(&own, "Inner/1"), "properties": { "a.b": { "arrayValue": {} } } } }),
    ]);
    let deep = (0..20).fold(
        json!({ "nullValue": null }),
        |inner, _| json!({ "entityValue": { "properties": { "x": inner } } }),
    );
    let properties = json!({ "all": { "arrayValue": { "values": values } }, "deep": deep });
    let partitions = [
        own,
        json!({ "projectId": project, "namespaceId": "n" }),
        json!({ "projectId": project, "databaseId": "other" }),
    ];
    lines(
        partitions
            .map(|partition| json!({ "key": key(&partition, "User/ada/Odd/1"), "properties": properties })),
    )
}

/// Mailboxes of very different sizes, of which the first takes several pages.
fn mailboxes(project: &str) -> String {
    let messages = (1..=40).flat_map(|user| (1..=3000 / (user * user)).map(move |message| (user, message)));
    lines(messages.map(|(user, message)| {
        let body = json!({ "stringValue": format!("{message:01000}"), "excludeFromIndexes": true });
        let path = format!("User/{user}/{}/{message}", ["Message", "Event"][message % 2]);
        json!({ "key": key(&json!({ "projectId": project }), &path), "properties": { "body": body } })
    }))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_project_is_copied_exactly_and_parts_of_it_are_exported_and_deleted() {
    let rig = Rig::with_few_shards().await;
    let [original, copy] = ["first", "second"].map(|project| odd_entities(project) + &mailboxes(project));
    rig.command(&format!("import {} --project first", rig.save("in", &original)));
    let exported = rig.command("export --project first --via eu-east");
    assert!(sorted(&exported) == sorted(&original));
    let from_windows = format!("\u{feff}{}", exported.replace('\n', "\r\n\r\n"));
    rig.command(&format!("import {} --project second", rig.save("in", from_windows)));
    assert!(sorted(&rig.command("export --project second")) == sorted(&copy));
    let parts = String::from_iter(
        (1..=3).map(|part| rig.command(&format!("export --project first --part {part}/3"))),
    );
    assert!(parts == exported);

    let mailbox = r#"[{"id":"1","kind":"User"}"#;
    let choices = [
        ("User/1", mailbox),
        ("--kind Event", "Event"),
        ("--namespace n", "namespaceId"),
        ("--database other", "databaseId"),
    ];
    for (flags, sign) in choices {
        let expected = Vec::from_iter(sorted(&original).into_iter().filter(|line| line.contains(sign)));
        assert!(
            !expected.is_empty()
                && sorted(&rig.command(&format!("export {flags} --project first"))) == expected,
            "{flags}"
        );
    }

    assert!(
        failure(rig.try_command("delete --recursive User/1 User --project first")).contains("incomplete")
    );
    let said = rig.command("delete --recursive User/1 User/2/Message/2 --project first");
    assert_eq!(
        said,
        "deleted 3000 entities at and under User/1\ndeleted 1 entity at and under User/2/Message/2\n"
    );
    let is_left = |line: &&str| !line.contains(mailbox) && !line.contains(r#""2","kind":"User"},{"id":"2","#);
    assert!(
        sorted(&rig.command("export --project first"))
            .into_iter()
            .eq(sorted(&original).into_iter().filter(is_left))
    );
    assert!(failure(rig.try_command("export User/1 --project first")).contains("there is nothing"));
    assert!(sorted(&rig.command("export --project second")) == sorted(&copy));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_import_names_a_bad_line_keeps_the_order_of_its_lines_and_reserves_their_ids() {
    let (rig, partition) = (Rig::with_few_shards().await, json!({ "projectId": "test" }));
    let entity =
        |path: &str, value: Value| json!({ "key": key(&partition, path), "properties": { "v": value } });
    let good = |number: i64| {
        entity(&format!("Tally/{}", number % 3 + 1), json!({ "integerValue": number.to_string() }))
    };
    let not_text = good(1).to_string().bytes().map(|byte| if byte == b'T' { 0xe9 } else { byte }).collect();
    let elsewhere = json!({ "key": key(&json!({ "projectId": "other" }), "A/1") });
    let bad: [(Vec<u8>, &str); 9] = [
        (good(1).to_string()[..30].into(), "EOF"),
        (good(1).to_string().repeat(2).into(), "trailing"),
        (not_text, "unicode"),
        // Bug 5340.
        (
            good(1).to_string().replace(r#""v":"#, r#""\u0076":{"nullValue":null},"v":"#).into(),
            "\"v\" is given twice",
        ),
        (br#"{"properties":{}}"#.into(), "no key"),
        (br#"{"key":{"path":[{"kind":"A"}]}}"#.into(), "incomplete"),
        (entity("A/1", json!({ "textValue": "" })).to_string().into(), "textValue"),
        (entity("A/1", json!({ "stringValue": "x".repeat(1501) })).to_string().into(), "exclude it"),
        (elsewhere.to_string().into(), "merges no two projects"),
    ];
    for (line, why) in bad {
        let file = rig.save("in", [lines([good(1)]).as_bytes(), b"\n", &line, b"\n"].concat());
        let said = failure(rig.try_command(&format!("import {file} --project test")));
        assert!(said.contains("line 3: ") && said.contains(why), "{said}");
    }
    assert_eq!(rig.command("export --project test"), "");

    let piped = rig.spawn("import --project test");
    piped
        .stdin
        .as_ref()
        .unwrap()
        .write_all((lines((0..12).map(good)) + "?\n" + &lines([good(99)])).as_bytes())
        .unwrap();
    assert!(failure(piped.wait_with_output().unwrap()).contains("after 12 entities: line 13: "));
    assert_eq!(sorted(&rig.command("export --project test")), sorted(&lines((9..12).map(good))));

    // One connection's ids are counted upwards.
    let client = rig.client(Region::UsEast);
    let allocate = async || match client.allocate_id().await.unwrap().path[1].id_type {
        Some(crate::client::pb::key::path_element::IdType::Id(id)) => id,
        _ => panic!("it has no id"),
    };
    let last = allocate().await;
    let next_two =
        entity(&format!("Tally/1/Mark/{}/Part/{}", last + 1, last + 2), json!({ "nullValue": null }));
    rig.command(&format!("import {} --project test --via eu-west", rig.save("in", lines([next_two]))));
    assert_eq!(allocate().await, last + 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_that_is_killed_leaves_the_old_file_and_can_be_resumed_elsewhere() {
    let rig = Rig::with_few_shards().await;
    let body = json!({ "body": { "stringValue": "x".repeat(100_000), "excludeFromIndexes": true } });
    let all = lines((1..=100).map(|user| json!({ "key": key(&json!({ "projectId": "demo" }), &format!("User/{user}")), "properties": body })));
    rig.command(&format!("import {}", rig.save("in", &all)));
    let file = rig.save("out", "an earlier export");
    // Each page then takes long enough for the export to be caught after its first.
    rig.inject(Fault::Slow { region: Region::EuEast, ms: 1000 }).await;
    let mut export = rig.spawn(&format!("export --output {file} --via eu-east"));
    eventually("it has a bookmark", async || fs::exists(format!("{file}.resume")).unwrap()).await;
    export.kill().unwrap();
    export.wait().unwrap();
    assert_eq!(fs::read_to_string(&file).unwrap(), "an earlier export");
    fs::File::options().append(true).open(format!("{file}.partial")).unwrap().write_all(b"{\"half").unwrap();

    assert!(
        failure(rig.try_command(&format!("export --output {file} --resume --kind User")))
            .contains("other flags")
    );
    let resumed = rig.try_command(&format!("export --output {file} --resume"));
    assert!(String::from_utf8_lossy(&resumed.stderr).contains("Going on after"), "{resumed:?}");
    assert!(sorted(&fs::read_to_string(&file).unwrap()) == sorted(&all));
    assert!(["partial", "resume"].iter().all(|end| !fs::exists(format!("{file}.{end}")).unwrap()));
}

/// Bug 3303. The file has the databases `one` and `two`, and not `three`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_value_follows_its_target_to_a_new_namespace_in_any_database_of_the_file() {
    let rig = Rig::with_few_shards().await;
    let user = |database, namespace| {
        key(&json!({ "projectId": "demo", "databaseId": database, "namespaceId": namespace }), "User/ada")
    };
    let file = |namespace| {
        let friends =
            [user("one", namespace), user("two", namespace), user("two", "other"), user("three", "old")];
        let friends = json!({ "arrayValue": { "values": friends.map(|it| json!({ "keyValue": it })) } });
        lines(
            ["one", "two"]
                .map(|it| json!({ "key": user(it, namespace), "properties": { "friends": friends } })),
        )
    };
    let piped = rig.spawn("import --namespace new");
    piped.stdin.as_ref().unwrap().write_all(file("old").as_bytes()).unwrap();
    assert!(failure(piped.wait_with_output().unwrap()).contains("import from a file"));
    rig.command(&format!("import {} --namespace new", rig.save("in", file("old"))));
    assert_eq!(sorted(&rig.command("export")), sorted(&file("new")));
}

/// Bug 3611. The export holds 32 MB back, and then waits for its reader.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_keeps_its_state_of_a_group_although_that_is_written_and_its_node_restarts() {
    let rig = Rig::with_few_shards().await;
    rig.command(&format!("import {}", rig.save("in", mailboxes("demo"))));
    let properties = json!({ "text": { "stringValue": "x".repeat(1_000_000), "excludeFromIndexes": true } });
    let file = |id| json!({ "key": key(&json!({}), &format!("User/1/File/{id}")), "properties": properties });
    rig.command(&format!("import {}", rig.save("files", lines((1..=40).map(file)))));
    let (before, mut export) = (rig.command("export User/1"), rig.spawn("export User/1 --via us-east"));
    let mut first = [0];
    export.stdout.as_mut().unwrap().read_exact(&mut first).unwrap();
    rig.command("delete User/1/Event/1 User/1/Message/3000");
    rig.inject(Fault::Kill { node: rig.name(Region::UsEast) }).await;
    rig.mend().await;
    let rest = export.wait_with_output().unwrap();
    assert!(rest.status.success(), "{}", String::from_utf8_lossy(&rest.stderr));
    assert!(before.len() > 40_000_000 && [&first[..], &rest.stdout].concat() == before.as_bytes());
}

/// Bug 4108.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_value_follows_its_target_whichever_of_them_leaves_out_the_project() {
    let rig = Rig::with_few_shards().await;
    let user = |name: &str, own: &Value, target: &Value| {
        let path = format!("User/{name}");
        json!({ "key": key(own, &path), "properties": { "self": { "keyValue": key(target, &path) } } })
    };
    let (full, short) = (json!({ "projectId": "demo", "databaseId": "one" }), json!({ "databaseId": "one" }));
    let file =
        lines([user("ada", &full, &json!({})), user("bob", &short, &full), user("cy", &short, &json!({}))]);
    rig.command(&format!("import {} --namespace new", rig.save("in", file)));
    let new = json!({ "projectId": "demo", "databaseId": "one", "namespaceId": "new" });
    assert_eq!(
        sorted(&rig.command("export")),
        sorted(&lines(["ada", "bob", "cy"].map(|it| user(it, &new, &new))))
    );
}

/// Bug 4763.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_embedded_entitys_empty_key_stays_empty() {
    let rig = Rig::with_few_shards().await;
    let (key, inner) =
        (key(&json!({ "projectId": "demo" }), "User/ada"), json!({ "entityValue": { "key": {} } }));
    let file = lines([json!({ "key": key, "properties": { "inner": inner } })]);
    rig.command(&format!("import {}", rig.save("in", file.clone())));
    assert_eq!(sorted(&rig.command("export")), sorted(&file));
}

/// Bug 4107.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_fails_if_the_pipe_that_it_was_given_breaks() {
    let rig = Rig::with_few_shards().await;
    rig.command(&format!("import {}", rig.save("in", mailboxes("demo"))));
    let pipe = rig.demo.dir().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let export = rig.spawn(&format!("export --output {}", pipe.display()));
    fs::File::open(pipe).unwrap().read_exact(&mut [0]).unwrap();
    assert!(failure(export.wait_with_output().unwrap()).contains("incomplete"));
}

/// Bug 4972. A bookmark gives the export the time of the commit itself, which a busy sender's export gets by chance.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_has_the_messages_of_every_commit_that_it_has() {
    use crate::build::send;
    use crate::client::{key, put_noise, upsert};
    use crate::spanning::set;
    let rig = Rig::with_few_shards().await;
    let (client, sender) = (rig.client(Region::UsEast), key(&[("Debit", 1)]));
    let commit = async |writes: Vec<_>| {
        let written = crate::open::insist(async || client.commit(None, writes.clone()).await).await;
        written.mutation_results[0].version as u64
    };
    commit(vec![set("Account", 1, 1), set("Account", 2, 1), set("Account", 3, 1)]).await;
    // They replace an entity twice, delete one, and are too many and too large for a page.
    let operation = Some(crate::client::pb::mutation::Operation::Delete(key(&[("Account", 2)])));
    let deletion = crate::client::pb::Mutation { operation, ..Default::default() };
    let mut letters = vec![set("Account", 1, 2), set("Account", 1, 3), deletion];
    letters.extend((1..=300).map(|id| upsert(key(&[("Credit", id % 20 + 1), ("Part", id)]))));
    letters.extend((1..=3).map(|part| put_noise(1, part, 600_000)));
    let letters = letters.into_iter().map(|letter| send(sender.clone(), letter));
    let time = commit([upsert(sender.clone())].into_iter().chain(letters).collect()).await;

    for kind in ["", "Account"] {
        let scan = ScanGroupsRequest {
            start: vec![0; 16],
            project_id: "test".into(),
            kind: kind.into(),
            with_entities: true,
            all_databases: true,
            all_namespaces: true,
            ..Default::default()
        };
        rig.save("all.resume", json!({ "scan": scan, "time": time, "bytes": 0, "entities": 0 }).to_string());
        let file = rig.save("all", "");
        let export = format!("export --project test{}", if kind.is_empty() { "" } else { " --kind Account" });
        rig.command(&format!("{export} --output {file} --resume"));
        let (then, now) = (fs::read_to_string(file).unwrap(), rig.command(&export));
        assert_eq!(now.lines().count(), if kind.is_empty() { 306 } else { 2 });
        assert!(sorted(&then) == sorted(&now), "it has {} lines", then.lines().count());
    }

    // A letter stays in its outbox for a moment after it has arrived, and must then undo no later write.
    let sent = commit(vec![upsert(sender.clone()), send(sender, set("Account", 4, 1))]).await;
    rig.command("export --project test --kind Account");
    let of = |kind: &str, read_time| ScanGroupsRequest {
        project_id: "test".into(),
        kind: kind.into(),
        with_entities: true,
        read_time,
        ..Default::default()
    };
    let whole = async |mut request: ScanGroupsRequest| {
        let (mut versions, mut messages) = (Vec::new(), 0);
        loop {
            let page = crate::scans::page(&rig, Region::EuWest, &request).await.unwrap();
            versions.extend(page.groups.iter().flat_map(|it| &it.entities).map(|it| it.version as u64));
            (messages, request.start) = (messages + page.messages.len(), page.next);
            if request.start.is_empty() {
                return (versions.into_iter().max(), messages);
            }
        }
    };
    let arrived = whole(of("Account", 0)).await.0.unwrap();
    assert_eq!([whole(of("__outbox__", sent)).await.1, whole(of("__outbox__", arrived)).await.1], [1, 0]);
}
