//! Gives `--version` the commit, and the count of commits that lead to it. A build from sources without `.git`, or from a
//! shallow clone, can name them in `QUORATE_COMMIT` and `QUORATE_COMMITS`. Otherwise its count is 0.

use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-env-changed=QUORATE_COMMIT");
    println!("cargo::rerun-if-env-changed=QUORATE_COMMITS");
    // Docker passes an argument that was not given as an empty one.
    let (given, own) = (|name| std::env::var(name).ok().filter(|it| !it.is_empty()), checked_out());
    let count = given("QUORATE_COMMITS").or_else(|| own.as_ref().and_then(|_| count_commits()));
    let count: u32 = count.map_or(0, |it| it.parse().expect("QUORATE_COMMITS must be a whole number"));
    let commit = given("QUORATE_COMMIT").or(own).unwrap_or("unknown commit".into());
    println!("cargo::rustc-env=QUORATE_BUILT_COMMIT={commit}");
    println!("cargo::rustc-env=QUORATE_BUILT_COMMITS={count}");
}

/// A shallow clone would count too few.
fn count_commits() -> Option<String> {
    git(&["rev-parse", "--is-shallow-repository"]).filter(|answer| answer == "false")?;
    git(&["rev-list", "--count", "HEAD"])
}

fn checked_out() -> Option<String> {
    // Sources that were unpacked inside some other repository must not take its commit.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    // The log of HEAD grows whenever it moves. Cargo would take a missing file for a changed one, and always rebuild.
    let watched =
        ["HEAD", "logs/HEAD"].into_iter().filter_map(|name| git(&["rev-parse", "--git-path", name]));
    for path in watched.filter(|path| Path::new(path).exists()) {
        println!("cargo::rerun-if-changed={path}");
    }
    git(&["rev-parse", "--short=12", "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
