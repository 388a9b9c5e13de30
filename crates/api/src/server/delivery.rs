//! Whether a client over HTTP/1.1 has read its answer (bug 1843).
//!
//! HTTP names no deadline, so a client may give a call up at any moment, even as the answer leaves. It then closes its
//! connection, and its kernel resets one that has unread bytes. So an answer has been read once the next request arrives, or
//! the client closes the connection in order.

use std::cell::Cell;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use quorate_transport::{Parting, read_parting};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};

/// When we end a connection, a client that has not hung up so long after its answer is taken to have read it.
const HANGS_UP_WITHIN: Duration = Duration::from_secs(2);

type Confirm = Box<dyn FnOnce()>;

/// Follows the last answer on one connection.
pub struct Delivery {
    socket: Arc<OwnedFd>,
    /// When it was made, and what to call once it has been read.
    awaited: Cell<Option<(Instant, Confirm)>>,
}

impl Delivery {
    pub(super) fn over(socket: impl AsFd) -> io::Result<Delivery> {
        Ok(Delivery { socket: socket.as_fd().try_clone_to_owned()?.into(), awaited: Cell::new(None) })
    }

    /// Asks the kernel whether the client has hung up, which the connection's task may have yet to notice.
    pub fn hang_up(&self) -> impl Fn() -> bool + Send + use<> {
        let socket = self.socket.clone();
        move || read_parting(&*socket).is_some()
    }

    /// Has `confirm` called once the answer to the call in progress has been read. Otherwise it is dropped.
    pub fn when_read(&self, confirm: impl FnOnce() + 'static) {
        self.awaited.set(Some((Instant::now(), Box::new(confirm))));
    }

    pub(super) fn note_next_request(&self) {
        self.awaited.take().into_iter().for_each(|(_, confirm)| confirm());
    }

    /// Call it when every answer has been written, and no request will follow. Our side must still be open.
    pub(super) async fn conclude(&self, mut socket: impl AsyncRead + AsyncWrite + Unpin) {
        let Some((answered, confirm)) = self.awaited.take() else { return };
        let is_read = match read_parting(&*self.socket) {
            Some(parting) => parting == Parting::HavingReadAll,
            None => {
                let closed = async { socket.shutdown().await.is_ok() && socket.read(&mut [0]).await.is_ok() };
                timeout_at(answered + HANGS_UP_WITHIN, closed).await.unwrap_or(true)
            }
        };
        if is_read {
            confirm();
        }
    }
}
