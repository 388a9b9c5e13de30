//! A TCP relay that can hold answers back, lose connections, and lead elsewhere.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// Only a large request brings so much at once.
const BULK_BYTES: usize = 16 << 10;

pub struct Relay {
    pub endpoint: String,
    target: Mutex<String>,
    passes_answers: watch::Sender<bool>,
    /// The next connection that brings a large request stays open, and passes nothing more on.
    pub swallows_bulk: AtomicBool,
    connections: Mutex<JoinSet<std::io::Result<()>>>,
}

impl Relay {
    pub async fn to(target: &str) -> Arc<Relay> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = Arc::new(Relay {
            endpoint: listener.local_addr().unwrap().to_string(),
            target: Mutex::new(target.into()),
            passes_answers: watch::Sender::new(true),
            swallows_bulk: false.into(),
            connections: Mutex::default(),
        });
        let accepting = relay.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                accepting.connections.lock().unwrap().spawn(accepting.clone().carry(near));
            }
        });
        relay
    }

    async fn carry(self: Arc<Self>, mut near: TcpStream) -> std::io::Result<()> {
        let target = self.target.lock().unwrap().clone();
        let mut far = TcpStream::connect(target).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let ((mut requests, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
        let forth = async {
            let mut buffer = vec![0; BULK_BYTES];
            while let length @ 1.. = requests.read(&mut buffer).await? {
                if length == BULK_BYTES && self.swallows_bulk.swap(false, SeqCst) {
                    return std::future::pending().await;
                }
                to_far.write_all(&buffer[..length]).await?;
            }
            Ok(())
        };
        let back = async {
            let mut buffer = vec![0; BULK_BYTES];
            loop {
                let length = answers.read(&mut buffer).await?;
                _ = self.passes_answers.subscribe().wait_for(|&passes| passes).await;
                if length == 0 {
                    return Ok(());
                }
                to_near.write_all(&buffer[..length]).await?;
            }
        };
        tokio::select! { ended = forth => ended, ended = back => ended }
    }

    pub fn pass_answers(&self, passes: bool) {
        self.passes_answers.send_replace(passes);
    }

    /// Later connections go there.
    pub fn lead_to(&self, target: &str) {
        *self.target.lock().unwrap() = target.into();
    }

    /// Closes its connections, and loses the answers that it holds.
    pub async fn cut(&self) {
        let mut connections = std::mem::take(&mut *self.connections.lock().unwrap());
        connections.shutdown().await;
        self.pass_answers(true);
    }
}
