//! `quorate ttl`, and what else the due lists bring about.

use std::time::{Duration, SystemTime};

use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use quorate_lab::{Demo, DemoOptions, Fault};
use serde_json::json;

use super::{Desk, now};
use crate::leases::FakeClock;
use crate::machines::copy_folder;
use crate::open::three_regions;
use crate::recovery::to_nodes;
use crate::rig::{BINARY, Rig, eventually};

const SET: &str = "quorate ttl set --project mail Message.expires --within 10s";
const DAY: i64 = 86_400;

impl Desk {
    /// Gives each of some users a message that expires in so many seconds.
    fn deliver(&self, flags: &str, users: u64, name: &str, seconds: i64) {
        let (now, span) = (SystemTime::now(), Duration::from_secs(seconds.unsigned_abs()));
        let time = humantime::format_rfc3339(if seconds < 0 { now - span } else { now + span }).to_string();
        let line = |user: u64| {
            let path =
                json!([{ "kind": "User", "id": user.to_string() }, { "kind": "Message", "name": name }]);
            let expires = json!({ "timestampValue": time, "excludeFromIndexes": true });
            format!("{}\n", json!({ "key": { "path": path }, "properties": { "expires": expires } }))
        };
        std::fs::write(self.path().join("messages"), String::from_iter((1..=users).map(line))).unwrap();
        self.run(&format!("quorate import {flags} messages"));
    }

    /// How many messages of each name a project has.
    fn has<const N: usize>(&self, project: &str, names: [&str; N]) -> Option<[usize; N]> {
        let all = self.try_run(&format!("quorate export --project {project}")).ok()?;
        Some(names.map(|name| all.matches(&format!("\"{name}\"")).count()))
    }

    fn at(rig: &Rig) -> Desk {
        let mut desk = Desk::new();
        desk.variables.push(("FLAGS", format!("--dir {}", rig.demo.dir().display())));
        desk
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_policy_deletes_only_what_is_due_in_its_project_and_a_mistake_deletes_nothing() {
    let desk = Desk::new();
    let _server = desk.serve("");
    for flags in
        ["--project mail", "--project mail --database old --namespace eu", "--project shop", "--project news"]
    {
        desk.deliver(flags, 30, "due", -DAY);
    }
    desk.refuses(&format!("{SET} --now"), "would empty the kind");
    // Bug 6872: one client's clock is a little fast.
    desk.deliver("--project news", 1, "created", 120);
    desk.refuses("quorate ttl set --project news Message.expires", "would empty the kind");
    for (arguments, words) in [
        ("set Message", "name a kind and its property"),
        ("set Message.", "property"),
        ("set __kind__.expires", "reserved"),
        ("set Message.expires --within 1s", "from 10 seconds"),
        ("remove Message", "has no such policy"),
        ("pause", "has no such policy"),
        ("list --project 'no such'", "project"),
    ] {
        desk.refuses(&format!("quorate ttl {arguments}"), words);
    }
    assert_eq!(desk.run("quorate ttl list").trim(), "no policy is set");

    desk.deliver("--project mail", 30, "later", DAY);
    let waiting = desk.run("quorate ttl set --project news Message.expires --within 10s --force 2>&1");
    assert!(waiting.contains("30 have expired") && waiting.contains("takes effect in"), "{waiting}");
    // Bug 6873.
    let resumed = desk.run("quorate ttl pause --project news && quorate ttl resume --project news");
    assert!(resumed.contains("takes effect in"), "{resumed}");
    assert!(desk.run(&format!("{SET} --now")).contains("active"));
    desk.refuses("quorate ttl set --project mail Message.created", "expires by its property expires");
    desk.deliver("--project mail", 30, "soon", 2);
    eventually("they have expired", async || desk.has("mail", ["due", "soon", "later"]) == Some([0, 0, 30]))
        .await;
    assert_eq!(["shop", "news"].map(|project| desk.has(project, ["due"])), [Some([30]); 2]);
    let deleted =
        "quorate query --project mail \"SELECT * FROM __deleted__ WHERE __key__ HAS ANCESTOR KEY(User, 1)\"";
    assert!(desk.run(deleted).contains("soon"));

    desk.run("quorate ttl remove --project mail Message.expires");
    desk.deliver("--project mail", 30, "due", -DAY);
    desk.run("quorate ttl set --project news Message.expires --within 10s --now");
    eventually("the other project's have expired", async || desk.has("news", ["due"]) == Some([0])).await;
    assert_eq!(desk.has("mail", ["due"]), Some([30]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_with_dots_gets_the_policy_that_is_meant_or_is_refused() {
    let desk = Desk::new();
    let _server = desk.serve("");
    let time = json!({ "timestampValue": "2020-01-01T00:00:00Z" });
    let lines = [
        ("Mail", "flat", json!({ "delivery.expires": time })),
        ("Post", "embedded", json!({ "delivery": { "entityValue": { "properties": { "expires": time } } } })),
        ("com.acme.Note", "dotted", json!({ "expires": time })),
    ]
    .map(|(kind, name, properties)| {
        json!({ "key": { "path": [{ "kind": kind, "name": name }] }, "properties": properties }).to_string()
    });
    std::fs::write(desk.path().join("entities"), lines.join("\n")).unwrap();
    desk.run("quorate import entities");
    desk.refuses("quorate ttl set Mail.delivery.expires --force", "with --property");
    desk.refuses("quorate ttl set Mail.expires Post.expires", "unexpected argument");
    desk.refuses("quorate ttl set Post --property delivery.expires", "in an embedded entity");
    for name in ["Mail --property delivery.expires", "com.acme.Note.expires"] {
        assert!(
            desk.run(&format!("quorate ttl set {name} --within 10s --now --force"))
                .contains(&name.replace("--property ", ""))
        );
    }
    eventually("they have expired", async || {
        desk.has("demo", ["flat", "dotted", "embedded"]) == Some([0, 0, 1])
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_restored_does_not_expire_until_an_operator_says_so() {
    let desk = Desk::new();
    let (server, url) = (desk.serve(""), desk.url());
    desk.deliver("--project mail", 3, "due", -DAY);
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait"));
    let before = now();
    desk.run(&format!("{SET} --now --force"));
    eventually("they have expired", async || desk.has("mail", ["due"]) == Some([0])).await;
    let restore =
        format!("quorate restore --project mail --from {url} --time {before} --group User/1 --apply");
    desk.refuses(&restore, "1 entity would expire again at once");
    desk.run(&format!("quorate ttl pause --project mail && {restore} && quorate ttl resume --project mail"));
    eventually("it has expired again", async || desk.has("mail", ["due"]) == Some([0])).await;
    desk.run("quorate backup wait");
    drop(server);

    desk.run("rm -r quorate-data");
    let _server = desk.serve(&format!("--restore-from {url} --time {before}"));
    assert!(desk.run("quorate ttl list").contains("paused"));
    desk.deliver("--project shop", 3, "due", -DAY);
    desk.run("quorate ttl set --project shop Message.expires --within 10s --now --force");
    eventually("the other project's have expired", async || desk.has("shop", ["due"]) == Some([0])).await;
    assert_eq!(desk.has("mail", ["due"]), Some([3]));
    desk.run("quorate ttl resume --project mail");
    eventually("they have expired", async || desk.has("mail", ["due"]) == Some([0])).await;
}

/// Bug 6870. The original's policy may have been removed since the copy was made.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_of_copies_expires_nothing_until_an_operator_says_so() {
    let mut desk = Desk::new();
    let [original, copy] = ["original", "copy"].map(|name| desk.path().join(name));
    let start = async |dir, salvage| {
        let options =
            DemoOptions { binary: Some(BINARY.into()), shards: Some(4), salvage, ..DemoOptions::new(dir) };
        Demo::start(options).await.unwrap()
    };
    desk.variables.push(("FLAGS", "--dir original".into()));
    let demo = start(original.clone(), false).await;
    desk.run(&format!("{SET} --now"));
    drop(demo);
    copy_folder(&original, &copy);
    std::fs::remove_dir_all(&original).unwrap();

    *desk.variables.last_mut().unwrap() = ("FLAGS", "--dir copy".into());
    let _demo = start(copy, true).await;
    desk.deliver("--project mail", 3, "due", -DAY);
    let is_paused = async || desk.try_run("quorate ttl list").is_ok_and(|it| it.contains("paused"));
    eventually("the policy is paused", is_paused).await;
    desk.deliver("--project shop", 3, "due", -DAY);
    desk.run("quorate ttl set --project shop Message.expires --within 10s --now --force");
    eventually("the other project's have expired", async || desk.has("shop", ["due"]) == Some([0])).await;
    assert_eq!(desk.has("mail", ["due"]), Some([3]));
    desk.run("quorate ttl resume --project mail");
    eventually("they have expired", async || desk.has("mail", ["due"]) == Some([0])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_fast_clocks_delete_nothing_early_and_any_majority_does_the_work() {
    let (clock, fast) = (FakeClock::new(), ["us-east-1", "us-central-1", "us-west-1"]);
    let rig = Rig::start_with(|options| {
        options.shards = Some(8);
        fast.iter().for_each(|node| clock.give_to(node, options));
    })
    .await;
    let desk = Desk::at(&rig);
    desk.deliver("--project mail", 20, "later", DAY);
    desk.run(&format!("{SET} --now"));
    to_nodes(&rig, &[UsEast, UsCentral, UsWest], |node| Fault::Kill { node }).await;
    clock.set("+1y");
    rig.mend().await;
    for (name, down) in [("first", &[][..]), ("second", &[EuWest, EuEast][..])] {
        to_nodes(&rig, down, |node| Fault::Kill { node }).await;
        desk.deliver("--project mail", 20, name, -DAY);
        eventually("they have expired", async || desk.has("mail", [name]) == Some([0])).await;
        assert_eq!(desk.has("mail", ["later"]), Some([20]));
    }
    assert!(desk.run("quorate ttl list 2>&1").contains("behind the date"));
}

/// Known issue 46.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_group_forgets_its_deletions_after_their_time() {
    let (clock, nodes) = (FakeClock::new(), ["us-east-1", "us-central-1", "us-west-1"]);
    let rig = three_regions(|options| {
        for node in nodes {
            clock.give_to(node, options);
            options.environment.push((node.into(), "QUORATE_TEST_TIDY_AT_ONCE".into(), "1".into()));
        }
    })
    .await;
    let desk = Desk::at(&rig);
    let deleted = || {
        desk.try_run(
            "quorate query \"SELECT * FROM __deleted__ WHERE __key__ HAS ANCESTOR KEY(User, 'ada')\"",
        )
    };
    for (name, then) in [("carol", "+20d"), ("dave", "+40d")] {
        let key = format!("User/ada/Contact/{name}");
        eventually("it is written", async || {
            desk.try_run(&format!("quorate put {key} && quorate delete {key}")).is_ok()
        })
        .await;
        assert!(deleted().unwrap().contains("carol"));
        crate::read_time::clocks::restart(&rig, &clock, then).await;
    }
    eventually("only the older is forgotten", async || {
        deleted().is_ok_and(|it| it.contains("dave") && !it.contains("carol"))
    })
    .await;
}
