//! Folders that are old or damaged, and what is made of them.

use std::fs;

use tempfile::TempDir;

use crate::lost_groups::files;
use crate::serve::{Server, quorate};

#[test]
#[should_panic(expected = "known issue 3084:")]
fn known_issue_3084_a_store_is_restored_without_its_manifest() {
    let folder = TempDir::new().unwrap();
    let (folder, server) = (folder.path(), Server::start(folder.path(), &[]));
    quorate(folder, "put User/ada name=Lovelace").unwrap();
    drop(server);
    files(folder, "MANIFEST").iter().for_each(|manifest| fs::remove_file(manifest).unwrap());
    quorate(folder, "restore-store --dir quorate-data").expect("known issue 3084: nothing is saved");
    let _server = Server::start(folder, &[]);
    assert!(quorate(folder, "get User/ada").unwrap().contains("Lovelace"));
}

#[test]
#[should_panic(expected = "known issue 3085:")]
fn known_issue_3085_serve_does_not_answer_from_an_older_copy_of_its_folder() {
    let folder = TempDir::new().unwrap();
    let (folder, data) = (folder.path(), &folder.path().join("quorate-data"));
    let run = |line| (Server::start(folder, &[]), quorate(folder, line)).1;
    run("put User/ada name=Byron").unwrap();
    crate::machines::copy_folder(data, &folder.join("copy"));
    run("put User/ada name=Lovelace").unwrap();
    fs::remove_dir_all(data).and_then(|()| fs::rename(folder.join("copy"), data)).unwrap();
    assert!(!run("get User/ada").is_ok_and(|it| it.contains("Byron")), "known issue 3085: a write is lost");
}
