//! How every command that talks to a running node finds it, and proves who is asking.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use quorate_entity::pb;
use quorate_lab::{Credentials, DEFAULT_DIR, DEFAULT_SERVE_DIR, NodeInfo, NodeState, Served};
use quorate_node::{clean_token, read_text};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use ureq::Agent;
use ureq::http::{Method, Request, Response, header};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};

const LISTING: &str = "cluster.json";
const ENDPOINT: &str = "QUORATE_ENDPOINT";
const MAX_REPLY_BYTES: u64 = 1 << 30;
/// For how long [`Client::insist`] tries. It is enough for a node to restart.
const INSIST_FOR: Duration = Duration::from_secs(30);
const IDLE_CONNECTIONS: usize = 32;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Target {
    /// Any node's client address [default: a node that runs in --dir]
    #[arg(long, value_name = "HOST:PORT", env = ENDPOINT, global = true)]
    endpoint: Option<String>,
    /// The folder of a running `quorate demo` or `quorate serve` [default: demo-data, or quorate-data if only that is in use]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// The demo's node or region to ask [default: the first that is running]
    #[arg(long, value_name = "NAME", global = true)]
    via: Option<String>,
    /// A token from `quorate token` [default: a secure demo's own]
    #[arg(long, env = "QUORATE_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,
    /// Use TLS, and trust this certificate authority [default: a secure demo's own]
    #[arg(long, value_name = "PEM", env = "QUORATE_CA", global = true)]
    ca: Option<PathBuf>,
}

/// A connection to one node.
#[derive(Clone)]
pub struct Client {
    agent: Agent,
    origin: String,
    token: Option<String>,
    has_answered: Arc<AtomicBool>,
}

impl Target {
    /// The demo in that folder.
    pub fn demo(dir: PathBuf, token: Option<String>) -> Target {
        Target { endpoint: None, dir: Some(dir), via: None, token, ca: None }
    }

    pub fn dir(&self) -> &Path {
        self.dir.as_deref().unwrap_or_else(|| {
            let [demo, serve] = [DEFAULT_DIR, DEFAULT_SERVE_DIR].map(Path::new);
            if !demo.join(LISTING).exists() && Served::address(serve).is_some() { serve } else { demo }
        })
    }

    /// This node of a demo. An endpoint is left as it is.
    pub fn via(self, node: &str) -> Target {
        Target { via: self.endpoint.is_none().then(|| node.to_owned()), ..self }
    }

    /// The flags that name it, but for the token.
    pub fn flags(&self) -> impl Iterator<Item = (&'static str, String)> {
        let shown = |path: &Option<PathBuf>| path.as_ref().map(|path| path.display().to_string());
        let flags =
            [("--endpoint", self.endpoint.clone()), ("--dir", shown(&self.dir)), ("--ca", shown(&self.ca))];
        flags.into_iter().filter_map(|(flag, value)| Some((flag, value?)))
    }

    pub fn connect(&self) -> Result<Client> {
        let (mut token, mut ca) =
            (self.token.as_deref().map(|it| clean_token(it).to_owned()), self.ca.clone());
        let endpoint = match &self.endpoint {
            Some(endpoint) => {
                // A variable is easily forgotten, and may name a real cluster.
                ensure!(
                    self.dir.is_none() && self.via.is_none()
                        || std::env::var(ENDPOINT).as_ref() != Ok(endpoint),
                    "--dir or --via names a node on this machine, but {ENDPOINT} names {endpoint}. Unset that, or leave the flag out"
                );
                endpoint.clone()
            }
            None => {
                if let Some(demo) = Credentials::of_demo(self.dir()) {
                    token.get_or_insert(demo.token);
                    ca.get_or_insert(demo.ca);
                }
                Served::address(self.dir()).map_or_else(|| self.demo_endpoint(), Ok)?
            }
        };
        let origin = match (endpoint.contains("://"), ca.is_some() || token.is_some()) {
            (true, _) => endpoint,
            (false, true) => format!("https://{endpoint}"),
            (false, false) => format!("http://{endpoint}"),
        };
        let agent = Agent::config_builder()
            .proxy(None)
            .user_agent(format!("quorate-command/{}", crate::release::number()))
            .max_idle_connections(IDLE_CONNECTIONS)
            .max_idle_connections_per_host(IDLE_CONNECTIONS)
            .http_status_as_error(false)
            .timeout_connect(Some(Duration::from_secs(10)))
            .timeout_recv_response(Some(Duration::from_secs(600)))
            .tls_config(ca.as_deref().map(trusting).transpose()?.unwrap_or_default());
        Ok(Client { agent: agent.build().into(), origin, token, has_answered: Arc::default() })
    }

    fn demo_endpoint(&self) -> Result<String> {
        #[derive(Deserialize)]
        struct Listing {
            nodes: Vec<NodeInfo>,
        }

        let listing = std::fs::read(self.dir().join(LISTING)).with_context(|| {
            format!(
                "no demo runs in {}, and no `quorate serve`. Start one, or give --dir or --endpoint",
                self.dir().display()
            )
        })?;
        let Listing { nodes } = serde_json::from_slice(&listing).context("cannot read cluster.json")?;
        let named = |node: &NodeInfo, via: &String| node.name == *via || node.region.to_string() == *via;
        let mut running = nodes.into_iter().filter(|node| node.state == NodeState::Running);
        let node = running.find(|node| self.via.as_ref().is_none_or(|via| named(node, via)));
        Ok(node.context("no such node of the demo is running")?.endpoint)
    }
}

fn trusting(ca: &Path) -> Result<TlsConfig> {
    let pem = read_text(ca).with_context(|| format!("cannot read {}", ca.display()))?;
    // While a cluster changes authorities, the file holds both.
    let certificate = |item| if let Ok(PemItem::Certificate(it)) = item { Some(it) } else { None };
    let roots: Vec<_> = parse_pem(pem.as_bytes()).filter_map(certificate).collect();
    ensure!(!roots.is_empty(), "{} is no certificate", ca.display());
    Ok(TlsConfig::builder().root_certs(RootCerts::new_with_certs(&roots)).build())
}

impl Client {
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        from_json(self.send(Method::GET, path, "application/json", Vec::new())?)
    }

    /// The same, with the value of one of the response's headers, which is empty if there is none.
    pub fn get_with_header<T: DeserializeOwned>(&self, path: &str, name: &str) -> Result<(T, String)> {
        let response = self.send(Method::GET, path, "application/json", Vec::new())?;
        let value =
            response.headers().get(name).map(|value| String::from_utf8_lossy(value.as_bytes()).into());
        Ok((from_json(response)?, value.unwrap_or_default()))
    }

    /// The value of one of the node's metrics, if it has that one and shows it to this client. A gateway has other metrics.
    pub fn metric(&self, name: &str) -> Option<f64> {
        let response = self.send(Method::GET, "/metrics", "text/plain", Vec::new()).ok()?;
        let text = String::from_utf8_lossy(response.body());
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        from_json(self.send(Method::POST, path, "application/json", serde_json::to_vec(body)?)?)
    }

    /// Calls a Datastore method, such as `lookup`.
    pub fn datastore<T: prost::Message + Default>(
        &self,
        project: &str,
        method: &str,
        request: &impl prost::Message,
    ) -> Result<T> {
        quorate_entity::Scope::new(project, "")?;
        let path = format!("/v1/projects/{project}:{method}");
        let response = self.send(Method::POST, &path, quorate_port::PROTOBUF, request.encode_to_vec())?;
        self.has_answered.store(true, Relaxed);
        if !response.status().is_success() {
            bail!(<quorate_port::RpcStatus as prost::Message>::decode(&response.body()[..])?);
        }
        T::decode(&response.body()[..]).context("cannot read the node's answer")
    }

    /// The same for a call that is harmless to repeat, which it is for a while after a failure that can pass.
    pub fn insist<T: prost::Message + Default>(
        &self,
        project: &str,
        method: &str,
        request: &impl prost::Message,
    ) -> Result<T> {
        assert_ne!(method, "commit", "only `commit_once` may repeat a commit");
        self.resend(project, method, request)
    }

    /// The same, but it ends at once with an error that `is_final`.
    pub fn insist_unless<T: prost::Message + Default>(
        &self,
        project: &str,
        method: &str,
        request: &impl prost::Message,
        is_final: impl Fn(&anyhow::Error) -> bool,
    ) -> Result<T> {
        repeat(
            INSIST_FOR,
            |error| self.may_pass(error) && !is_final(error),
            || self.datastore(project, method, request),
        )
    }

    /// Applies the mutations together and at most once, and rides out failures as [`Client::insist`] does.
    ///
    /// A node knows a second copy of a commit only by its transaction's id. Without one, the copy would overwrite what has been
    /// written since the first. So a new transaction may be begun only after `ABORTED`, which says that this one never commits.
    pub fn commit_once(
        &self,
        project: &str,
        database: &str,
        mutations: Vec<pb::Mutation>,
    ) -> Result<Vec<pb::MutationResult>> {
        let beginning = pb::BeginTransactionRequest { database_id: database.into(), ..Default::default() };
        let begun: pb::BeginTransactionResponse = self.insist(project, "beginTransaction", &beginning)?;
        let commit = pb::CommitRequest {
            database_id: database.into(),
            mode: pb::commit_request::Mode::Transactional.into(),
            transaction_selector: Some(pb::commit_request::TransactionSelector::Transaction(
                begun.transaction,
            )),
            mutations,
            ..Default::default()
        };
        Ok(self.resend::<pb::CommitResponse>(project, "commit", &commit)?.mutation_results)
    }

    fn resend<T: prost::Message + Default>(
        &self,
        project: &str,
        method: &str,
        request: &impl prost::Message,
    ) -> Result<T> {
        self.insist_unless(project, method, request, |_| false)
    }

    /// A node that has never answered is more likely a wrong address, and is not asked again.
    pub fn may_pass(&self, error: &anyhow::Error) -> bool {
        match error.downcast_ref::<quorate_port::RpcStatus>() {
            Some(status) => status.may_pass(),
            None => self.has_answered.load(Relaxed),
        }
    }

    /// Posts JSON, and returns the answer as it arrives, whatever its status.
    pub fn stream(&self, path: &str, body: &serde_json::Value) -> Result<impl std::io::Read> {
        Ok(self
            .begin(Method::POST, path, "application/json", serde_json::to_vec(body)?)?
            .into_body()
            .into_reader())
    }

    fn send(&self, method: Method, path: &str, kind: &str, body: Vec<u8>) -> Result<Response<Vec<u8>>> {
        let (head, mut body) = self.begin(method, path, kind, body)?.into_parts();
        Ok(Response::from_parts(head, body.with_config().limit(MAX_REPLY_BYTES).read_to_vec()?))
    }

    fn begin(&self, method: Method, path: &str, kind: &str, body: Vec<u8>) -> Result<Response<ureq::Body>> {
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.origin));
        if let Some(token) = &self.token {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let response = self.agent.run(request.header(header::CONTENT_TYPE, kind).body(body)?);
        response.with_context(|| format!("no answer from {}", self.origin))
    }
}

/// Whether a node has answered `ABORTED`.
pub fn is_aborted(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(quorate_port::RpcStatus::is_aborted)
}

/// Makes a call again while it is aborted, for as long as [`Client::insist`] would.
pub fn outlast_aborts<T>(call: impl FnMut() -> Result<T>) -> Result<T> {
    repeat(INSIST_FOR, is_aborted, call)
}

/// The `patience` counts from the first failure, since one call that waits for its project's share can outlast it.
fn repeat<T>(
    patience: Duration,
    may_pass: impl Fn(&anyhow::Error) -> bool,
    mut call: impl FnMut() -> Result<T>,
) -> Result<T> {
    let (mut failed, mut pause) = (None, Duration::from_millis(200));
    loop {
        match call() {
            Err(error) if may_pass(&error) && failed.is_none_or(|it: Instant| it.elapsed() < patience) => {}
            result => return result,
        }
        failed.get_or_insert_with(Instant::now);
        std::thread::sleep(pause.mul_f64(rand::random_range(0.5..1.0)));
        pause = (pause * 2).min(patience / 10);
    }
}

fn from_json<T: DeserializeOwned>(response: Response<Vec<u8>>) -> Result<T> {
    if response.status().is_success() {
        return serde_json::from_slice(response.body())
            .context("cannot read the node's answer, so it may run another release");
    }
    Err(anyhow!("{} ({})", String::from_utf8_lossy(response.body()).trim(), response.status()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2667.
    #[test]
    fn a_call_that_has_outlasted_the_patience_is_repeated_once() {
        let mut answers = [Err(anyhow!("first")), Err(anyhow!("second")), Ok(())].into_iter();
        let answer = repeat(Duration::ZERO, |_| true, || answers.next().unwrap());
        assert_eq!(answer.unwrap_err().to_string(), "second");
    }
}
