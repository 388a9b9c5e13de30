//! Dialing by host name, so that a name which gets no answer delays nothing else.
//!
//! The C library's lookup cannot be cancelled, and lasts ten seconds for each silent name server. So each name has one
//! lookup at a time, on a thread of its own, and its last good addresses are dialed meanwhile.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// A lookup that has lasted this long is no longer waited for, if an earlier one has found addresses.
const PATIENCE: Duration = Duration::from_millis(100);

static SYSTEM: Resolver = Resolver::new(|address| address.to_socket_addrs().map(Vec::from_iter));

/// Connects to `host:port`. It may be dropped at any time, and called as often as need be.
pub async fn connect_to(address: &str) -> io::Result<TcpStream> {
    match address.parse::<SocketAddr>() {
        Ok(numeric) => TcpStream::connect(numeric).await,
        Err(_) => TcpStream::connect(&SYSTEM.resolve(address).await?[..]).await,
    }
}

type LookUp = fn(&str) -> io::Result<Vec<SocketAddr>>;

struct Resolver {
    look_up: LookUp,
    names: Mutex<BTreeMap<String, watch::Sender<Name>>>,
}

/// What the lookups of one name have come to.
#[derive(Default)]
struct Name {
    /// When the lookup began that is under way.
    began: Option<Instant>,
    last_good: Option<Vec<SocketAddr>>,
    last_error: String,
}

impl Resolver {
    const fn new(look_up: LookUp) -> Resolver {
        Resolver { look_up, names: Mutex::new(BTreeMap::new()) }
    }

    async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let name = self.names.lock().entry(address.into()).or_default().clone();
        let began = self.join_lookup(address, &name);
        let (is_known, mut changes) = (name.borrow().last_good.is_some(), name.subscribe());
        let ended = async { _ = changes.wait_for(|name| name.began != Some(began)).await };
        match is_known {
            true => _ = timeout_at(began + PATIENCE, ended).await,
            false => ended.await,
        }
        let Name { last_good, last_error, .. } = &*name.borrow();
        last_good.clone().ok_or_else(|| io::Error::other(format!("cannot resolve {address}: {last_error}")))
    }

    /// Begins a lookup unless one is under way, and returns when that began.
    fn join_lookup(&self, address: &str, name: &watch::Sender<Name>) -> Instant {
        let mut began = Instant::now();
        let is_new = name.send_if_modified(|name| {
            began = name.began.unwrap_or(began);
            name.began.replace(began).is_none()
        });
        if is_new {
            let (look_up, address, shared) = (self.look_up, address.to_owned(), name.clone());
            let thread = std::thread::Builder::new().name("resolver".into());
            if let Err(error) = thread.spawn(move || end_lookup(&shared, look_up(&address))) {
                end_lookup(name, Err(error));
            }
        }
        began
    }
}

fn end_lookup(name: &watch::Sender<Name>, result: io::Result<Vec<SocketAddr>>) {
    name.send_modify(|name| {
        name.began = None;
        match result {
            Ok(addresses) => name.last_good = Some(addresses),
            Err(error) => name.last_error = error.to_string(),
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::SeqCst};

    use futures_util::FutureExt;

    use super::*;

    fn at(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    fn hang() -> ! {
        loop {
            std::thread::park();
        }
    }

    /// Bug 1401.
    #[tokio::test]
    async fn a_name_that_gets_no_answer_takes_one_thread_and_delays_no_other() {
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        let resolver = Resolver::new(|address| {
            if address == "dark:1" {
                LOOKUPS.fetch_add(1, SeqCst);
                hang();
            }
            Ok(at(1))
        });
        for _ in 0..100 {
            assert!(resolver.resolve("dark:1").now_or_never().is_none());
            assert_eq!(resolver.resolve("healthy:1").await.unwrap(), at(1));
        }
        assert!(LOOKUPS.load(SeqCst) <= 1);
    }

    #[tokio::test]
    async fn a_name_follows_its_host_and_keeps_its_last_address_while_lookups_fail_or_hang() {
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        let resolver = Resolver::new(|_| match LOOKUPS.fetch_add(1, SeqCst) {
            0 | 3 => Err(io::Error::other("no such host")),
            port @ (1 | 2) => Ok(at(port)),
            _ => hang(),
        });
        let error = resolver.resolve("peer:1").await.unwrap_err();
        assert_eq!(error.to_string(), "cannot resolve peer:1: no such host");
        assert_eq!(resolver.resolve("peer:1").await.unwrap(), at(1));
        while LOOKUPS.load(SeqCst) < 5 {
            resolver.resolve("peer:1").await.unwrap();
        }
        assert_eq!(resolver.resolve("peer:1").await.unwrap(), at(2));
    }
}
