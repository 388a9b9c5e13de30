//! The backup of a single node that has run with its clock ahead.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use quorate_backup::{Backup, Location, Point, Restored, show_time};
use quorate_protocol::GroupId;
use tokio::task::block_in_place;

use super::faults::{URL, micros_now};
use super::{Desk, Running, now};
use crate::client::{key, upsert};
use crate::followers::{can_follow, deliver};
use crate::leases::libfaketime;
use crate::read_time::clocks::BEYOND_ANY_OFFSET;
use crate::rig::{BINARY, eventually};

impl Desk {
    pub(super) fn serve_ahead(&mut self, by: &str) -> Running {
        let usual = self.variables.clone();
        let wrong = [("FAKETIME", by.into()), ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into())];
        self.variables.extend(wrong.into_iter().chain([("LD_PRELOAD", libfaketime().display().to_string())]));
        let server = self.serve("");
        self.variables = usual;
        server
    }

    fn after_running_ahead(by: &str, line: &str) -> Desk {
        let desk = Desk::new();
        let url = desk.url();
        desk.run_ahead(&url, by, line)
    }

    /// Starts a backup, keeps a copy of the folder as `older`, and then runs this under the wrong date.
    fn run_ahead(mut self, url: &str, by: &str, line: &str) -> Desk {
        self.variables.push(("FLAGS", "--project test".into()));
        let server = self.serve("");
        self.run(&format!("quorate put User/1 && quorate backup start --to {url} && quorate backup wait"));
        drop(server);
        self.run("cp -r quorate-data older");
        let _server = self.serve_ahead(by);
        self.run(line);
        self
    }
}

/// How many messages a restore of these files has, and how many are in them at all.
fn messages_in(files: &BTreeMap<String, Vec<u8>>) -> [usize; 2] {
    let desk = Desk::new();
    for (name, bytes) in files {
        let path = desk.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
    }
    let backup = Backup::open(&Location::new(&desk.url(), None).unwrap()).unwrap();
    let end = Point::choose(&backup, None, None).unwrap();
    [end.clone(), Point { whole_until: u64::MAX, ..end }].map(|point| {
        let (count, all) = (AtomicUsize::new(0), [GroupId::default()..=GroupId([u8::MAX; 16])]);
        let take = |groups: Vec<Restored>| {
            let keys = groups.iter().flat_map(|it| &it.entities).map(|(key, _)| String::from_utf8_lossy(key));
            count.fetch_add(keys.filter(|key| key.contains("Message")).count(), Relaxed);
            Ok(())
        };
        point.read(&backup, &all, 2, &take, &drop).unwrap();
        count.into_inner()
    })
}

/// The node could die after any file, so the backup is restored as it was after each. The keeper's rounds are spread over ten seconds.
async fn the_end_has_whole_transactions(ahead: &str, line: &str) {
    let (desk, store) = Desk::with_store();
    let desk = desk.run_ahead(URL, ahead, line);
    let (server, client) = (desk.serve(""), desk.client("quorate-data"));
    store.note_states();
    let to_all =
        |message| Vec::from_iter((1..=20).map(|id| upsert(key(&[("Account", id), ("Message", message)]))));
    client.commit(None, to_all(1)).await.unwrap();
    desk.run("quorate backup wait");
    // The keeper's first rounds come all at once.
    for message in 2..=3 {
        client.commit(None, to_all(message)).await.unwrap();
        let files = || store.files.lock().unwrap().clone();
        let is_saved = async || {
            tokio::time::sleep(Duration::from_millis(300)).await;
            block_in_place(|| messages_in(&files()))[1] == 20 * message as usize
        };
        eventually("all shards have it", is_saved).await;
    }
    drop(server);
    let counts = block_in_place(|| Vec::from_iter(store.states().iter().map(messages_in)));
    assert!(counts.iter().all(|[restored, _]| restored % 20 == 0), "{counts:?}");
    let cuts = BTreeSet::from_iter(counts.iter().map(|[_, saved]| saved).filter(|&saved| saved % 20 != 0));
    assert!(cuts.len() >= 20, "{counts:?}");
    let count = desk.restored(URL).matches("Message").count();
    assert!(count >= 20 && count == counts.last().unwrap()[0], "{count}");
}

/// Bug 4216.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_end_has_whole_transactions_after_a_fast_clock() {
    the_end_has_whole_transactions("+100", "quorate backup wait").await;
}

/// Bug 4216.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_end_has_whole_transactions_after_a_write_under_a_wrong_date() {
    for ahead in ["+2d", BEYOND_ANY_OFFSET] {
        the_end_has_whole_transactions(ahead, "quorate put User/2 && quorate backup wait").await;
    }
}

/// Bugs 4217 and 3612.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_after_one_from_a_wrong_date_are_restored_or_their_time_is_refused() {
    for line in ["quorate put User/1", "quorate put User/1 && quorate backup wait"] {
        let desk = Desk::after_running_ahead(BEYOND_ANY_OFFSET, line);
        let (_server, url, client) = (desk.serve(""), desk.url(), desk.client("quorate-data"));
        let mut promised = Vec::new();
        for n in 1..=2 {
            client
                .commit(None, [1, 2].map(|id| upsert(key(&[("User", id), ("Sent", n)]))).into())
                .await
                .unwrap();
            desk.run(&format!(
                "quorate put User/2/Draft/{n} && quorate backup wait && quorate backup status"
            ));
            promised.push((show_time(desk.latest("")), desk.run("quorate export")));
        }
        assert_eq!(desk.restored(&url), promised[1].1);
        for (time, state) in promised {
            assert_eq!(desk.restored(&format!("{url} --time {time}")), state);
        }
        let restore = format!("timeout 60 {BINARY} serve --memory --listen 127.0.0.1:0 --restore-from {url}");
        desk.refuses(&format!("{restore} --time {}", now()), "a wrong date");
        assert!(desk.run("quorate backup verify").contains("has a gap"));

        // An end in the future must not hide that nothing is saved.
        desk.run("mv backup/shards away && touch backup/shards && quorate put User/3");
        eventually("the lag shows", async || desk.status("")["lag_seconds"].as_f64() > Some(13.0)).await;
        desk.run("rm backup/shards && mv -T away backup/shards && quorate backup wait");
        assert_eq!(desk.restored(&url), desk.run("quorate export"));
    }
}

/// Bug 4212.
#[test]
fn a_gap_after_a_wrong_date_ends_at_the_true_time() {
    let desk = Desk::after_running_ahead("+2d", "quorate backup wait");
    let (server, url) = (desk.serve(""), desk.url());
    desk.run("quorate put User/1/Message/lost && quorate backup wait");
    drop(server);
    let _older = desk.serve("--dir older");
    desk.run(&format!(
        "quorate backup start --to {url} --dir older && quorate put User/1/Message/kept --dir older"
    ));
    let (time, all) = (now(), desk.run("quorate export --dir older"));
    desk.run("quorate backup wait --dir older");
    assert!(desk.latest("--dir older") < micros_now());
    assert_eq!([desk.restored(&url), desk.restored(&format!("{url} --time {time}"))], [all.clone(), all]);
}

/// Bug 4850. The first slow clock lands in what an earlier, fast one has leapt over.
#[test]
fn a_start_with_a_slow_clock_leaves_the_history_restorable() {
    let mut desk = Desk::after_running_ahead("+2d", "quorate backup wait");
    let (began, server) = (std::time::Instant::now(), desk.serve(""));
    desk.run("quorate backup wait && sleep 3 && quorate put User/2");
    let (time, then) = (now(), desk.run("quorate export"));
    desk.run("quorate delete User/2 && quorate backup wait");
    drop(server);
    for behind in [began.elapsed().as_secs(), 3600] {
        drop((desk.serve_ahead(&format!("-{behind}")), desk.run("quorate backup wait")));
    }
    let _server = desk.serve("");
    desk.run("quorate backup wait");
    assert_eq!(desk.restored(&format!("{} --time {time}", desk.url())), then);
}

/// Bug 4851.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_was_begun_under_a_wrong_date_moves_no_version_there() {
    let mut desk = Desk::new();
    let (url, start) = (desk.url(), format!("quorate backup start --to {}", desk.url()));
    drop((desk.serve(""), desk.run("quorate put User/1")));
    drop((desk.serve_ahead("+2d"), desk.run(&format!("{start} && quorate backup wait"))));
    let (_server, client) = (desk.serve(""), desk.client("quorate-data"));
    desk.refuses("quorate backup wait", "start a backup at a new URL");
    desk.run(&format!("quorate backup stop && {start}2 && quorate backup wait"));
    let written = client.commit(None, vec![upsert(key(&[("User", 2)]))]).await.unwrap();
    assert!(written.mutation_results[0].version as u64 <= micros_now());
    assert_eq!(desk.restored(&url).lines().count(), 1);
}

/// Bug 2222.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_write_from_a_wrong_date_every_true_time_is_restored() {
    for line in ["quorate put User/1/Early/1", "quorate put User/1/Early/1 && quorate backup wait"] {
        let desk = Desk::after_running_ahead("+2d", line);
        let meanwhile = now();
        let (_server, url, client) = (desk.serve(""), desk.url(), desk.client("quorate-data"));
        let mut states = Vec::new();
        for group in [2, 1] {
            let written = client.commit(None, vec![upsert(key(&[("User", group)]))]).await.unwrap();
            let time = written.mutation_results[0].update_time.unwrap();
            assert!(time.seconds as u64 <= micros_now() / 1_000_000, "the update time is {time}");
            states.push((now(), desk.run("quorate export")));
        }
        desk.run("quorate delete User/1/Early/1 && quorate backup wait && quorate backup status");
        assert!(desk.latest("") <= micros_now() + 1_000_000);
        for (time, state) in states {
            assert!(state.contains("Early"));
            assert_eq!(desk.restored(&format!("{url} --time {time}")), state);
        }
        let restore = format!("timeout 60 {BINARY} serve --memory --listen 127.0.0.1:0 --restore-from {url}");
        desk.refuses(&format!("{restore} --time {meanwhile}"), "a wrong date");
        desk.refuses(&format!("{restore} --time {}", show_time(micros_now() + 3_600_000_000)), "ends at");
    }
}

/// Bug 5942.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_date_that_is_put_right_in_two_steps_leaves_true_times() {
    let mut desk = Desk::after_running_ahead("+1y", "quorate put User/1 && quorate backup wait");
    let halfway = desk.serve_ahead("+1d");
    desk.run("quorate put User/1 && quorate backup wait");
    drop(halfway);
    let (_server, url, client) = (desk.serve(""), desk.url(), desk.client("quorate-data"));
    let written = client.commit(None, vec![upsert(key(&[("User", 2)]))]).await.unwrap();
    let time = written.mutation_results[0].update_time.unwrap();
    assert!(time.seconds as u64 <= micros_now() / 1_000_000, "the update time is {time}");
    let (time, state) = (now(), desk.run("quorate export"));
    desk.run("quorate delete User/2 && quorate backup wait");
    assert_eq!(desk.restored(&format!("{url} --time {time}")), state);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 2222:")]
async fn known_issue_2222_a_backup_keeps_no_update_time_at_a_date_beyond_any_offset() {
    let desk = Desk::after_running_ahead(BEYOND_ANY_OFFSET, "quorate put User/1 && quorate backup wait");
    let (_server, client) = (desk.serve(""), desk.client("quorate-data"));
    desk.run("quorate backup wait");
    let written = client.commit(None, vec![upsert(key(&[("User", 2)]))]).await.unwrap();
    let time = written.mutation_results[0].update_time.unwrap();
    assert!(
        time.seconds as u64 <= micros_now() / 1_000_000,
        "known issue 2222: a new group has the time {time}"
    );
}

/// Both clusters are written three years after the restore, which is more than any restore adds to its versions.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3055:")]
async fn known_issue_3055_a_restored_cluster_refuses_its_originals_versions_for_good() {
    let mut desk = Desk::new();
    let (original, url) = (desk.serve(""), desk.url());
    deliver(&desk.client("quorate-data"), 1).await;
    desk.run(&format!("quorate backup start --to {url} && quorate backup wait && quorate backup stop"));
    let restored = desk.serve(&format!("--dir new --restore-from {url}"));
    deliver(&desk.client("new"), 2).await;
    drop((original, restored));

    let original = desk.serve_ahead("+3y");
    let foreign = deliver(&desk.client("quorate-data"), 3).await;
    drop(original);
    desk.run("mv quorate-data old && mv new quorate-data");
    let (_restored, client) = (desk.serve_ahead("+3y"), desk.client("quorate-data"));
    assert!(deliver(&client, 4).await > foreign);
    assert!(!can_follow(&client, foreign).await, "known issue 3055: the follower keeps the original's write");
}

/// The first error is too small for a rise of the offset.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_feed_that_was_read_under_a_fast_clock_ends_only_with_all_later_writes() {
    for ahead in ["+100", "+2d"] {
        let desk =
            Desk::after_running_ahead(ahead, "quorate put User/2 && quorate feed --once --position at");
        let (_server, client) = (desk.serve(""), desk.client("quorate-data"));
        for part in 1..=8 {
            client.commit(None, vec![crate::client::put_noise(1, part, 900_000)]).await.unwrap();
        }
        let lines = desk.run("quorate feed --once --position at");
        let large = BTreeSet::from_iter(lines.lines().filter(|line| line.len() > 900_000));
        assert_eq!(large.len(), 8, "{ahead}");
    }
}
