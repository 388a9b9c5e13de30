//! Decides, from its head alone, whether a request may go any further.

use std::net::IpAddr;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::Uri;
use http::header::{HOST, ORIGIN};
use http::request::Parts;
use http::uri::Authority;
use quorate_call::fields::Fields;
use quorate_call::token::{Access, Grant, Hash, unauthenticated};
use tonic::Status;

/// Judges tokens.
pub trait Keeper: 'static {
    /// A token that was good when its request's head arrived.
    type Pass: Pass;

    /// Looks up the token of a Datastore call.
    fn pass(self: &Arc<Self>, hash: Hash) -> impl Future<Output = Result<Self::Pass, Status>>;

    /// Looks up the token of another request to this path.
    fn pass_for_route(
        self: &Arc<Self>,
        hash: Hash,
        path: &str,
    ) -> impl Future<Output = Result<Self::Pass, Status>>;
}

/// What the port needs of a token that has been judged.
pub trait Pass: Clone + 'static {
    /// What the token allows.
    fn grant(&self) -> &Grant;
}

/// The keeper of a port that takes no tokens, and its pass. Neither can exist.
#[derive(Clone)]
pub enum NoTokens {}

impl Keeper for NoTokens {
    type Pass = NoTokens;

    async fn pass(self: &Arc<Self>, _: Hash) -> Result<NoTokens, Status> {
        match **self {}
    }

    async fn pass_for_route(self: &Arc<Self>, _: Hash, _: &str) -> Result<NoTokens, Status> {
        match **self {}
    }
}

impl Pass for NoTokens {
    fn grant(&self) -> &Grant {
        match *self {}
    }
}

/// How a connection's requests are checked.
pub enum Guard<K> {
    /// Every request must show a token, which this keeper judges.
    Tokens(Arc<K>),
    /// A connection without TLS to a node that takes tokens. It may only ask about health.
    Unencrypted,
    /// The node takes no tokens, so only the host name that a request uses gives a foreign web page away. These names
    /// are the node's own.
    Open(Arc<[String]>),
}

impl<K> Clone for Guard<K> {
    fn clone(&self) -> Self {
        match self {
            Guard::Tokens(keeper) => Guard::Tokens(keeper.clone()),
            Guard::Unencrypted => Guard::Unencrypted,
            Guard::Open(names) => Guard::Open(names.clone()),
        }
    }
}

impl<K: Keeper> Guard<K> {
    /// The guard of connections that do not use TLS.
    pub fn in_the_clear(&self) -> &Self {
        if matches!(self, Guard::Tokens(_)) { &Guard::Unencrypted } else { self }
    }

    /// The keeper of the tokens, if this connection may show any.
    pub fn keeper(&self) -> Option<Arc<K>> {
        if let Guard::Tokens(keeper) = self { Some(keeper.clone()) } else { None }
    }

    /// The token of a gRPC call. `None` may do anything: there are no tokens. The result does not borrow the headers,
    /// which may be large, and need not be kept while it waits.
    pub fn for_grpc<F: Fields>(
        &self,
        headers: &F,
    ) -> impl Future<Output = Result<Option<K::Pass>, Status>> + use<'_, F, K> {
        let shown = self.shown(headers, false);
        async move {
            let Some((keeper, hash)) = shown? else { return Ok(None) };
            keeper.pass(hash).await.map(Some)
        }
    }

    /// The token of a Datastore call over plain HTTP.
    pub async fn for_rest(&self, head: &Parts) -> Result<Option<K::Pass>, Status> {
        // A browser's POST always names a host and an origin, so a call with neither is a program's.
        if head.uri.authority().is_some()
            || head.headers.contains_key(HOST)
            || head.headers.contains_key(ORIGIN)
        {
            self.refuse_other_sites(head)?;
        }
        // The console's data browser has only the browser's password. Its origin has just been found to be ours.
        let is_query = [":runQuery", ":runAggregationQuery"].iter().any(|it| head.uri.path().ends_with(it));
        let Some((keeper, hash)) =
            self.shown(&head.headers, is_query && head.headers.contains_key(ORIGIN))?
        else {
            return Ok(None);
        };
        keeper.pass(hash).await.map(Some)
    }

    /// Any other request. A path needs the most unless it is named here, so a new one is never open by mistake.
    pub async fn for_route(&self, head: &Parts) -> Result<Option<K::Pass>, Status> {
        let access = if head.uri.path() == "/metrics" { Access::Read } else { Access::Admin };
        self.refuse_other_sites(head)?;
        let Some((keeper, hash)) = self.shown(&head.headers, true)? else { return Ok(None) };
        let pass = keeper.pass_for_route(hash, head.uri.path()).await?;
        pass.grant().check(access, None)?;
        Ok(Some(pass))
    }

    /// The hash of the token that a request shows, and who judges it. `None` if there are no tokens.
    fn shown(&self, headers: &impl Fields, from_browser: bool) -> Result<Option<(&Arc<K>, Hash)>, Status> {
        let keeper = match self {
            Guard::Tokens(keeper) => keeper,
            Guard::Unencrypted => {
                return Err(Status::unauthenticated("this node needs TLS and a token. Nothing was done."));
            }
            Guard::Open(_) => return Ok(None),
        };
        let offered = headers.text("authorization").and_then(|value| value.split_once(' '));
        let pair;
        let secret = match offered {
            Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => secret.as_bytes(),
            // A browser asks for a password, and sends it with all of the console's requests.
            Some((scheme, encoded)) if from_browser && scheme.eq_ignore_ascii_case("basic") => {
                pair = BASE64_STANDARD.decode(encoded).unwrap_or_default();
                pair.rsplit(|&byte| byte == b':').next().unwrap_or_default()
            }
            _ => return Err(unauthenticated()),
        };
        Ok(Some((keeper, Hash::of(secret))))
    }

    /// A browser says which site's page a request comes from. It takes a page whose name was made to
    /// resolve to this machine for one of ours, and then the name gives it away. With tokens, TLS does.
    fn refuse_other_sites(&self, head: &Parts) -> Result<(), Status> {
        let named = || head.headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
        let host = head.uri.authority().cloned().or_else(named);
        let is_ours = |origin: Uri| {
            let is_downgraded = matches!(self, Guard::Tokens(_)) && origin.scheme_str() != Some("https");
            origin.authority().is_some() && origin.authority() == host.as_ref() && !is_downgraded
        };
        if head.headers.get(ORIGIN).is_some_and(|origin| !Uri::try_from(origin.as_bytes()).is_ok_and(is_ours))
        {
            return Err(Status::permission_denied(
                "requests from other sites are refused. Nothing was done. Use this node's own address.",
            ));
        }
        match self {
            Guard::Open(names) if !host.is_some_and(|host| is_our_name(&host, names)) => {
                Err(Status::permission_denied(
                    "the request's Host is missing, or is not a name of this node. Nothing was done. Use the \
                     node's address, or add the name to `client_hosts` in its configuration.",
                ))
            }
            _ => Ok(()),
        }
    }
}

/// Whether the name is one of the configured `names`, or one that nobody on the internet can own.
fn is_our_name(authority: &Authority, names: &[String]) -> bool {
    let host = authority.host().to_ascii_lowercase();
    let is_address = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    let is_single_label =
        !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    let is_listed = names.iter().any(|name| name.eq_ignore_ascii_case(&host));
    !authority.as_str().contains('@')
        && (is_address || is_single_label || is_listed || host.ends_with(".localhost"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_pages_get_through() {
        let guard = Guard::<NoTokens>::Open(["quorate.example.com".to_owned()].into());
        for (host, origin, allowed) in [
            ("127.0.0.1:8081", None, true),
            ("[::1]:8081", Some("http://[::1]:8081"), true),
            ("localhost:8081", Some("http://localhost:8081"), true),
            ("localhost:8081", Some("http://localhost:3000"), false),
            ("127.0.0.1:8081", Some("https://example.com"), false),
            ("127.0.0.1:8081", Some("null"), false),
            ("example.com:8081", Some("http://example.com:8081"), false),
            ("example.com:8081", None, false),
            ("Quorate.Example.com:8081", None, true),
            ("quorate.example.com.attacker.example", None, false),
            ("a`b.attacker.example:8081", None, false),
            ("attacker.example@127.0.0.1", None, false),
            ("attacker.", None, false),
            ("", None, false),
        ] {
            let request = http::Request::post("/admin/vouch").header(HOST, host);
            let request = origin.into_iter().fold(request, |request, origin| request.header(ORIGIN, origin));
            let (head, ()) = request.body(()).unwrap().into_parts();
            assert_eq!(guard.refuse_other_sites(&head).is_ok(), allowed, "{host} {origin:?}");
        }
        let (nameless, ()) = http::Request::get("/admin/status").body(()).unwrap().into_parts();
        assert!(guard.refuse_other_sites(&nameless).is_err());
    }
}
