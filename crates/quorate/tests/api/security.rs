//! With security on, every way in needs the right token.

use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::admin::GroupLog;
use quorate_lab::{Fault, NodeInfo};
use rustls::client::WantsClientCert;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore};
use tonic::Code;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint};
use ureq::tls::{RootCerts, TlsConfig};

use crate::calls::{Client, add, code};
use crate::{BINARY, Running};

/// `/nowhere` stands for any path that is added later.
const PATHS: [&str; 6] = ["/", "/metrics", "/admin/status", "/admin/vouch", "/admin/tokens", "/nowhere"];

/// The beginning of a TLS client's configuration, which trusts the authorities in this PEM text.
pub fn trusting(authorities: &[u8]) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(authorities).map(Result::unwrap));
    quorate_transport::client_trusting(roots)
}

pub struct Secure {
    pub running: Running,
    pub ca: Vec<u8>,
}

impl Secure {
    pub async fn start() -> Secure {
        Secure::start_with(|_| {}).await
    }

    pub async fn start_with(adjust: impl FnOnce(&mut quorate_lab::DemoOptions)) -> Secure {
        let running = Running::start(|options| {
            options.secure = true;
            adjust(options)
        })
        .await;
        Secure { ca: std::fs::read(running.dir.path().join("certs/ca.pem")).unwrap(), running }
    }

    pub fn client(&self, node: usize, project: &'static str, token: Option<&str>) -> Client {
        let endpoint: Endpoint = format!("https://{}", self.running.nodes[node].endpoint).parse().unwrap();
        let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&self.ca));
        Client::to(&endpoint.tls_config(tls).unwrap(), project, token)
    }

    pub fn status(&self, method: &str, path: &str, token: Option<&str>, origin: Option<&str>) -> u16 {
        self.status_with(method, path, token.map(|token| format!("Bearer {token}")), origin)
    }

    fn status_with(
        &self,
        method: &str,
        path: &str,
        credentials: Option<String>,
        origin: Option<&str>,
    ) -> u16 {
        let roots = RootCerts::new_with_certs(&[ureq::tls::Certificate::from_pem(&self.ca).unwrap()]);
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent: ureq::Agent =
            config.tls_config(TlsConfig::builder().root_certs(roots).build()).build().into();
        let uri = format!("https://{}{path}", self.running.nodes[0].endpoint);
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(uri)
            .header("content-type", quorate_port::PROTOBUF);
        let request = credentials.iter().fold(request, |request, it| request.header("authorization", it));
        let request = origin.iter().fold(request, |request, origin| request.header("origin", *origin));
        agent.run(request.body(()).unwrap()).unwrap().status().as_u16()
    }

    pub fn token(&self, flags: &str) -> String {
        self.running.command(&format!("token create {flags}"))
    }

    /// Project `mail` and the whole cluster are closed to this token, over gRPC and HTTP.
    async fn refuses(&self, token: Option<&str>, grpc: Code, http: u16) {
        let client = self.client(0, "mail", token);
        assert_eq!(code(client.begin().await), grpc);
        assert_eq!(code(client.get(None, "a").await), grpc);
        assert_eq!(code(client.page("a", Bytes::new()).await), grpc);
        // Bug 3754. The text is not parsed.
        assert_eq!(code(client.run_gql("no GQL").await), grpc);
        assert_eq!(code(client.commit(None, &[add("a", 1)]).await), grpc);
        assert_eq!(code(client.rollback(&Bytes::new()).await), grpc);
        let methods =
            "lookup runQuery runAggregationQuery beginTransaction commit rollback allocateIds reserveIds";
        for method in methods.split(' ') {
            assert_eq!(
                self.status("POST", &format!("/v1/projects/mail:{method}"), token, None),
                http,
                "{method}"
            );
        }
        for (method, path) in PATHS.iter().flat_map(|path| [("GET", path), ("POST", path)]) {
            assert_eq!(self.status(method, path, token, None), http, "{method} {path}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_right_token_gets_in() {
    let secure = &Secure::start().await;
    let (mail, chat) =
        (secure.token("--access write --project mail"), secure.token("--access admin --project chat"));
    let revoked = secure.token("--access admin --all-projects");
    assert_eq!(secure.status("GET", "/admin/tokens", Some(&revoked), None), 200);
    assert_eq!(secure.status("POST", "/admin/vouch", Some(&revoked), Some("https://example.com")), 403);
    secure.running.command(&format!("token revoke {revoked} --via eu-east"));

    for token in [None, Some("quorate_0"), Some(&revoked)] {
        secure.refuses(token, Code::Unauthenticated, 401).await;
    }
    secure.refuses(Some(&chat), Code::PermissionDenied, 403).await;
    assert_eq!(secure.status("GET", "/livez", None, None), 200);
    nothing_is_served_in_the_clear(&secure.running.nodes[0], &mail).await;
    projects_share_nothing(&secure.client(0, "mail", Some(&mail)), &secure.client(1, "chat", Some(&chat)))
        .await;
    a_reader_cannot_write(secure).await;
    a_reader_cannot_cancel(secure, &mail).await;
    a_revocation_needs_no_majority_and_reaches_everybody(secure, &mail).await;
}

async fn nothing_is_served_in_the_clear(node: &NodeInfo, token: &str) {
    let client = Client::to(&format!("http://{}", node.endpoint).parse().unwrap(), "mail", Some(token));
    assert_eq!(code(client.begin().await), Code::Unauthenticated);
    for address in [&node.endpoint, &node.peer] {
        assert!(quorate_lab::get(address, "/metrics").await.is_err());
    }
}

async fn projects_share_nothing(mail: &Client, chat: &Client) {
    mail.commit(None, &[add("a", 1), add("a/b", 1)]).await.unwrap();
    assert_eq!(chat.get(None, "a").await.unwrap(), 0);
    let cursor = mail.page("a", Bytes::new()).await.unwrap();
    mail.page("a", cursor.clone()).await.unwrap();
    assert_eq!(code(chat.page("a", cursor).await), Code::InvalidArgument);

    let transaction = &mail.begin().await.unwrap();
    assert_eq!(code(chat.get(Some(transaction), "a").await), Code::InvalidArgument);
    assert_eq!(code(chat.commit(Some(transaction), &[]).await), Code::InvalidArgument);
    assert_eq!(code(chat.rollback(transaction).await), Code::InvalidArgument);
    mail.commit(Some(transaction), &[add("a", 1)]).await.unwrap();
}

async fn a_reader_cannot_write(secure: &Secure) {
    let token = secure.token("--access read --all-projects");
    let reader = secure.client(0, "mail", Some(&token));
    let transaction = &reader.begin().await.unwrap();
    assert_eq!(reader.get(Some(transaction), "a").await.unwrap(), 2);
    assert_eq!(code(reader.commit(Some(transaction), &[add("a", 1)]).await), Code::PermissionDenied);
    reader.commit(Some(transaction), &[]).await.unwrap();
    assert_eq!(secure.status("GET", "/metrics", Some(&token), None), 200);
    assert_eq!(secure.status("GET", "/admin/tokens", Some(&token), None), 403);
}

/// Nothing that a reader does with a transaction whose home is gone reaches a log.
async fn a_reader_cannot_cancel(secure: &Secure, writers_token: &str) {
    let Running { demo, nodes, .. } = &secure.running;
    let token = secure.token("--access read --project mail");
    let own = secure.client(4, "mail", Some(&token)).begin().await.unwrap();
    let writers = secure.client(4, "mail", Some(writers_token)).begin().await.unwrap();
    demo.inject(Fault::Kill { node: nodes[4].name.clone() }).await.unwrap();

    let reader = secure.client(0, "mail", Some(&token));
    assert_eq!(code(reader.get(Some(&own), "untouched").await), Code::Aborted);
    assert_eq!(code(reader.get(Some(&writers), "untouched").await), Code::PermissionDenied);
    let log = secure.running.command("log --json --project mail Counter/untouched");
    assert!(serde_json::from_str::<GroupLog>(&log).unwrap().slots.is_empty(), "{log}");
    demo.inject(Fault::Start { node: nodes[4].name.clone() }).await.unwrap();
}

async fn a_revocation_needs_no_majority_and_reaches_everybody(secure: &Secure, token: &str) {
    let Running { demo, nodes, .. } = &secure.running;
    demo.inject(Fault::Dark { region: nodes[0].region }).await.unwrap();
    secure.running.command(&format!("token revoke {token}"));
    demo.inject(Fault::Kill { node: nodes[0].name.clone() }).await.unwrap();
    demo.inject(Fault::Start { node: nodes[0].name.clone() }).await.unwrap();
    demo.inject(Fault::Heal).await.unwrap();
    for node in 0..nodes.len() {
        let client = secure.client(node, "mail", Some(token));
        let refused = async {
            while code(client.begin().await) != Code::Unauthenticated {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), refused).await.expect("the revocation never arrived");
    }
}

#[test]
fn a_node_without_security_stays_on_loopback() {
    let dir = tempfile::tempdir().unwrap();
    let example = include_str!("../../../../docs/node.example.toml");
    for port in ["client_listen", "peer_listen"] {
        let exposed = example.replace(&format!("{port} = \"127.0.0.1"), &format!("{port} = \"0.0.0.0"));
        assert_ne!(exposed, example);
        let config = dir.path().join("node.toml");
        std::fs::write(&config, exposed).unwrap();
        let output = Command::new(BINARY).args(["node", "--config"]).arg(config).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("--insecure"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_browsers_password_serves_only_the_consoles_queries() {
    use base64::prelude::{BASE64_STANDARD, Engine};
    let secure = Secure::start().await;
    let password = format!(
        "Basic {}",
        BASE64_STANDARD.encode(format!(":{}", secure.token("--access admin --all-projects")))
    );
    let ours = format!("https://{}", secure.running.nodes[0].endpoint);
    let status = |method, origin| {
        secure.status_with("POST", &format!("/v1/projects/mail:{method}"), Some(password.clone()), origin)
    };
    // The request is let in, and is then found to be empty.
    assert_eq!(status("runQuery", Some(&ours)), 400);
    assert_eq!([status("commit", Some(&ours)), status("runQuery", None)], [401, 401]);
    assert_eq!(status("runQuery", Some("https://site.example")), 403);
}
