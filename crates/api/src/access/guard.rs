//! Decides, from its head alone, whether a request may go any further.

use std::net::IpAddr;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::header::{AUTHORIZATION, HOST, ORIGIN};
use http::request::Parts;
use http::uri::Authority;
use http::{HeaderMap, Uri};
use tonic::Status;

use super::{Access, Grant, Keeper};

#[derive(Clone)]
pub enum Guard {
    Tokens(Arc<Keeper>),
    /// A connection without TLS to a node that takes tokens. It may only ask about health.
    Unencrypted,
    /// No tokens, so only being on this machine stands between a web page and the data.
    Loopback,
    Insecure,
}

impl Guard {
    /// The guard of connections that do not use TLS.
    pub fn in_the_clear(&self) -> Guard {
        if self.keeper().is_some() { Guard::Unencrypted } else { self.clone() }
    }

    pub fn keeper(&self) -> Option<Arc<Keeper>> {
        if let Guard::Tokens(keeper) = self { Some(keeper.clone()) } else { None }
    }

    /// What a gRPC call may do. `None` is anything: there are no tokens.
    pub fn for_grpc(&self, headers: &HeaderMap) -> Result<Option<Arc<Grant>>, Status> {
        self.identify(headers, false)
    }

    /// What a Datastore call over plain HTTP may do.
    pub fn for_rest(&self, head: &Parts) -> Result<Option<Arc<Grant>>, Status> {
        self.refuse_other_sites(head)?;
        self.identify(&head.headers, false)
    }

    /// Any other request. A path needs the most unless it is named here, so a new one is never open by mistake.
    pub fn check_route(&self, head: &Parts) -> Result<(), Status> {
        let access = if head.uri.path() == "/metrics" { Access::Read } else { Access::Admin };
        self.refuse_other_sites(head)?;
        self.identify(&head.headers, true)?.map_or(Ok(()), |grant| grant.check(access, None))
    }

    fn identify(&self, headers: &HeaderMap, from_browser: bool) -> Result<Option<Arc<Grant>>, Status> {
        let keeper = match self {
            Guard::Tokens(keeper) => keeper,
            Guard::Unencrypted => {
                return Err(Status::unauthenticated("this node needs TLS and a token. Nothing was done."));
            }
            Guard::Loopback | Guard::Insecure => return Ok(None),
        };
        let offered = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let grant = match offered {
            Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => {
                keeper.grant(secret.as_bytes())
            }
            // A browser asks for a password, and sends it with all of the console's requests.
            Some((scheme, encoded)) if from_browser && scheme.eq_ignore_ascii_case("basic") => {
                let pair = BASE64_STANDARD.decode(encoded).unwrap_or_default();
                pair.rsplit(|&byte| byte == b':').next().and_then(|secret| keeper.grant(secret))
            }
            _ => None,
        };
        grant.map(Some).ok_or_else(|| {
            Status::unauthenticated(
                "the token is missing, unknown or revoked. Nothing was done. Send `Authorization: Bearer TOKEN` \
                 with one from `quorate token create`; in a browser, give it as the password.",
            )
        })
    }

    /// A browser says which site's page a request comes from. It takes a page whose name was made to
    /// resolve to this machine for one of ours, and then the name gives it away.
    fn refuse_other_sites(&self, head: &Parts) -> Result<(), Status> {
        let named = || head.headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
        let host = head.uri.authority().cloned().or_else(named);
        let is_ours = |origin: Uri| origin.authority().is_some() && origin.authority() == host.as_ref();
        let foreign_page = head
            .headers
            .get(ORIGIN)
            .is_some_and(|origin| !Uri::try_from(origin.as_bytes()).is_ok_and(is_ours));
        let foreign_name = matches!(self, Guard::Loopback) && host.is_some_and(|host| !is_local(host.host()));
        if foreign_page || foreign_name {
            return Err(Status::permission_denied(
                "requests from other sites are refused. Nothing was done. Use this node's own address.",
            ));
        }
        Ok(())
    }
}

/// Whether nobody on the internet can own this name.
fn is_local(host: &str) -> bool {
    host.parse::<IpAddr>().is_ok() || !host.contains('.') || host.ends_with(".localhost")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_pages_get_through() {
        for (host, origin, allowed) in [
            ("127.0.0.1:8081", None, true),
            ("[::1]:8081", Some("http://[::1]:8081"), true),
            ("localhost:8081", Some("http://localhost:8081"), true),
            ("localhost:8081", Some("http://localhost:3000"), false),
            ("127.0.0.1:8081", Some("https://example.com"), false),
            ("127.0.0.1:8081", Some("null"), false),
            ("example.com:8081", Some("http://example.com:8081"), false),
            ("example.com:8081", None, false),
        ] {
            let request = http::Request::post("/admin/vouch").header(HOST, host);
            let request = origin.into_iter().fold(request, |request, origin| request.header(ORIGIN, origin));
            let (head, ()) = request.body(()).unwrap().into_parts();
            assert_eq!(Guard::Loopback.check_route(&head).is_ok(), allowed, "{host} {origin:?}");
        }
    }
}
