//! What is left of a backup's secrets on a node's disk.

use std::path::Path;

use tempfile::TempDir;

use crate::serve::{Server, quorate};

fn holds(path: &Path, secret: &[u8]) -> bool {
    match std::fs::read_dir(path) {
        Ok(mut entries) => entries.any(|it| holds(&it.unwrap().path(), secret)),
        Err(_) => std::fs::read(path).unwrap().windows(secret.len()).any(|it| it == secret),
    }
}

#[test]
#[should_panic(expected = "known issue 5343:")]
fn known_issue_5343_a_stopped_backups_key_leaves_the_disk() {
    let (folder, key) = (TempDir::new().unwrap(), b"0123456789abcdef0123456789abcdef");
    let folder = folder.path();
    std::fs::write(folder.join("key"), key).unwrap();
    let (server, url) =
        (Server::start(folder, &["--dir", "data"]), format!("file://{}/backup", folder.display()));
    for order in [&format!("start --to {url} --key-file key"), "stop"] {
        quorate(folder, &format!("backup {order} --endpoint {}", server.address)).unwrap();
    }
    drop(server);
    let secret = quorate_backup::Location::new(&url, Some(key)).unwrap().key.unwrap();
    assert!(!holds(&folder.join("data"), &secret), "known issue 5343: a file still has it");
}
