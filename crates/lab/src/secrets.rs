//! The certificates and the root token of a secure demo, made with the commands that an operator uses.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use toml::{Table, toml};

pub const TOKEN: &str = "root.token";
pub const HASH: &str = "root.hash";
pub const CERTS: &str = "certs";

/// What a client of a secure demo needs.
pub struct Credentials {
    /// The certificate authority, as a PEM file.
    pub ca: PathBuf,
    /// The root token.
    pub token: String,
}

impl Credentials {
    /// `None` if the demo in `dir` is not a secure one.
    pub fn of_demo(dir: &Path) -> Option<Credentials> {
        let token = quorate_transport::read_text(dir.join(TOKEN)).ok()?.trim().to_owned();
        Some(Credentials { ca: dir.join(CERTS).join("ca.pem"), token })
    }
}

pub struct Secrets {
    binary: PathBuf,
    certs: PathBuf,
    cluster: String,
    root_token_hash: String,
}

impl Secrets {
    /// `None` unless they are `wanted` now, or were before.
    pub fn open(dir: &Path, binary: &Path, cluster: &str, wanted: bool) -> Result<Option<Secrets>> {
        #[derive(Deserialize)]
        struct Root {
            token: String,
            root_token_hash: String,
        }

        if Credentials::of_demo(dir).is_none() {
            if !wanted {
                return Ok(None);
            }
            let root: Root =
                serde_json::from_slice(&run(Command::new(binary).args(["token", "root", "--json"]))?)?;
            fs::write(dir.join(HASH), root.root_token_hash)?;
            writeln!(
                File::options().write(true).create_new(true).mode(0o600).open(dir.join(TOKEN))?,
                "{}",
                root.token
            )?;
        }
        let root_token_hash =
            fs::read_to_string(dir.join(HASH)).context("cannot read the root token's hash")?;
        Ok(Some(Secrets {
            binary: binary.into(),
            certs: dir.join(CERTS),
            cluster: cluster.into(),
            root_token_hash,
        }))
    }

    /// Gives the node a new certificate, and returns the tables of its configuration that use it.
    pub fn issue(&self, node: &str) -> Result<Table> {
        let mut command = Command::new(&self.binary);
        command.arg("cert").args((!self.certs.join("ca.key").exists()).then_some("--new-authority"));
        command.args([node, "--cluster", &self.cluster, "--host", "127.0.0.1", "--host", "localhost"]);
        run(command.arg("--dir").arg(&self.certs))?;
        let file = |name: &str, kind: &str| format!("{}/{name}.{kind}", self.certs.display());
        Ok(toml! {
            [tls]
            ca = (file("ca", "pem"))
            cert = (file(node, "pem"))
            key = (file(node, "key"))
            [clients]
            cert = (file(node, "pem"))
            key = (file(node, "key"))
            root_token_hash = (self.root_token_hash.as_str())
        })
    }
}

fn run(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}
