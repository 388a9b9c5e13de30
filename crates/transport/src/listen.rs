//! Taking a port, or anything else that the process before this one may still hold.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpSocket};

/// How long the process before this one may still hold the ports and the counter. A graceful stop takes no longer.
const MAX_WAIT_FOR_PREDECESSOR: Duration = Duration::from_secs(6);

const POLL_EVERY: Duration = Duration::from_millis(10);

/// Listens at an address, with a backlog that is long enough for a whole region to connect at once.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = outwait(|| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(4096)
    });
    listener.map_err(|error| io::Error::other(format!("{address}: {error}")))
}

/// Takes something that the process before this one may hold for a moment longer.
pub fn outwait<T>(take: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    let is_held = |error: &io::Error| matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::ResourceBusy);
    loop {
        match take() {
            Err(error) if is_held(&error) && began.elapsed() < MAX_WAIT_FOR_PREDECESSOR => {
                std::thread::sleep(POLL_EVERY)
            }
            result => return result,
        }
    }
}
