//! How a node's client port is protected, and the rule that an exposed one must be.

use std::io;
use std::sync::Arc;

use quorate_call::token::Hash;
use quorate_node::{Config, Node};
use tokio_rustls::TlsAcceptor;

use super::guard::Guard;
use super::keeper::{Configured, Keeper};
use crate::tls;

/// The certificate and the configured tokens, if the node takes tokens.
pub struct Security(Option<(TlsAcceptor, Configured)>);

/// What protects the client port of a node that has started.
pub struct Protection {
    pub(crate) guard: Guard,
    pub(crate) tls: Option<TlsAcceptor>,
}

impl Security {
    /// Reads what the configuration says about clients, and refuses an exposed node that has no protection. Call it
    /// before listening on anything. `insecure` only lifts the refusal: what is configured still applies.
    pub fn of(config: &Config, insecure: bool) -> io::Result<Security> {
        let exposed =
            [config.client_listen, config.peer_listen].into_iter().find(|at| !at.ip().is_loopback());
        let missing = [
            config.clients.is_none().then_some("a [clients] table (TLS and tokens for clients)"),
            config.tls.is_none().then_some("a [tls] table (its certificate for other nodes)"),
        ];
        let missing = missing.into_iter().flatten().collect::<Vec<_>>().join(" and ");
        if let Some(address) = exposed.filter(|_| !missing.is_empty()) {
            let problem = format!("listening on {address}, beyond loopback, needs {missing}");
            if !insecure {
                return Err(io::Error::other(format!(
                    "{problem}. See docs/security.md. If all who can reach this machine may read and change \
                     all data, pass --insecure"
                )));
            }
            tracing::warn!("{problem}, but --insecure was given");
        }
        Security::for_clients(config)
    }

    /// Reads what the configuration says about clients, for a caller that has checked by itself what is exposed.
    pub fn for_clients(config: &Config) -> io::Result<Security> {
        let Some(clients) = &config.clients else { return Ok(Security(None)) };
        let parse = |field: &str, hex: &str| {
            let problem = format!("`{field}` must be the 64 hex digits that `quorate token root` prints");
            Hash::from_hex(hex).ok_or_else(|| io::Error::other(problem))
        };
        let root = parse("root_token_hash", &clients.root_token_hash)?;
        let recovery = clients.recovery_token_hash.as_ref().map(|hex| parse("recovery_token_hash", hex));
        Ok(Security(Some((tls::load(clients)?, Configured { root, recovery: recovery.transpose()? }))))
    }

    /// What accepts clients' TLS connections, if TLS is on.
    pub(crate) fn acceptor(&self) -> Option<TlsAcceptor> {
        self.0.as_ref().map(|(tls, _)| tls.clone())
    }

    /// Begins to keep the node's tokens in step with its peers'. Call it as soon as the node has started: its replicas
    /// may recover within moments, and a peer that is stopped then takes the node for fully back.
    pub async fn start(&self, node: &Arc<Node>) -> io::Result<Protection> {
        let (tls, configured) = self.0.clone().unzip();
        let keeper = Keeper::start(node.clone(), configured).await?;
        let guard = match tls {
            Some(_) => Guard::Tokens(keeper),
            None => Guard::Open(node.config().client_hosts.as_slice().into()),
        };
        Ok(Protection { guard, tls })
    }
}
