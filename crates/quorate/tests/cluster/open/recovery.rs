//! Folders that are old or damaged, and what is made of them.

use std::fs;

use tempfile::TempDir;

use crate::serve::{Server, quorate};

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
