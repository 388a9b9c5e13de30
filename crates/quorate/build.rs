//! Gives `--version` the commit. A build from sources without `.git` can name it in `QUORATE_COMMIT`.

use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-env-changed=QUORATE_COMMIT");
    let commit = std::env::var("QUORATE_COMMIT").ok().or_else(checked_out).unwrap_or("unknown commit".into());
    println!("cargo::rustc-env=QUORATE_VERSION={} ({commit})", env!("CARGO_PKG_VERSION"));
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
