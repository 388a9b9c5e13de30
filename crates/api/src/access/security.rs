//! How a node's client port is protected, and the rule that an exposed one must be.

use std::io;
use std::sync::Arc;

use quorate_node::{Config, Node};
use tokio_rustls::TlsAcceptor;

use super::{Guard, Hash, Keeper};
use crate::port::tls;

pub struct Security(Protection);

enum Protection {
    Tokens { tls: TlsAcceptor, root: Hash },
    Loopback,
    Insecure,
}

impl Security {
    /// Call it before listening on anything. `insecure` only lifts the refusal: what is configured still applies.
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
        Ok(Security(match &config.clients {
            Some(clients) => Protection::Tokens {
                tls: tls::load(clients)?,
                root: Hash::from_hex(&clients.root_token_hash).ok_or_else(|| {
                    io::Error::other(
                        "`root_token_hash` must be the 64 hex digits that `quorate token root` prints",
                    )
                })?,
            },
            None if insecure => Protection::Insecure,
            None => Protection::Loopback,
        }))
    }

    pub(crate) async fn start(self, node: &Arc<Node>) -> io::Result<(Guard, Option<TlsAcceptor>)> {
        Ok(match self.0 {
            Protection::Tokens { tls, root } => {
                (Guard::Tokens(Keeper::start(node.clone(), root).await?), Some(tls))
            }
            Protection::Loopback => (Guard::Loopback, None),
            Protection::Insecure => (Guard::Insecure, None),
        })
    }
}
