//! Keeps this node's book of tokens on disk, and in step with the other nodes' books.
//!
//! A change is sent to every node at once. One that misses it soon copies it from a neighbour.

use std::io;
use std::iter::successors;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::{Mutex, RwLock};
use quorate_node::{Node, Role, Service};
use quorate_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::token::Book;
use super::{Grant, Hash, Token};

const STORED_AS: &str = "tokens";
const COMPARE_EVERY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);
const NODES_AT_ONCE: usize = 128;

/// The format on the wire and on disk.
#[derive(Serialize, Deserialize)]
enum Message {
    /// As a question: store these. As an answer: what the asker may lack.
    Tokens(Vec<Token>),
    /// A question: send your book, unless this is its digest.
    Unless(Hash),
}

impl Message {
    fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a vector grows").into()
    }

    fn tokens_in(bytes: &[u8]) -> Option<Vec<Token>> {
        match postcard::from_bytes(bytes).ok()? {
            Message::Tokens(tokens) => Some(tokens),
            Message::Unless(_) => None,
        }
    }
}

/// How far a change has got.
#[derive(Serialize, Deserialize)]
pub struct Spread {
    pub stored_at: usize,
    /// The nodes that did not confirm it. Each learns of it when it next reaches one that knows.
    pub unconfirmed: Vec<String>,
}

pub struct Keeper {
    node: Arc<Node>,
    book: RwLock<(Book, Hash)>,
    /// Held while a change goes to the disk, which checking a token must not wait for.
    writing: Mutex<()>,
}

impl Keeper {
    /// `root` is the token that the configuration names, with which the first others are made.
    pub async fn start(node: Arc<Node>, root: Hash) -> io::Result<Arc<Keeper>> {
        let mut tokens = match node.store().local(STORED_AS).map_err(io::Error::other)? {
            Some(stored) => {
                Message::tokens_in(&stored).ok_or(io::Error::other("cannot read the stored tokens"))?
            }
            None => Vec::new(),
        };
        tokens.push(Token {
            hash: root,
            name: "root".into(),
            grant: Grant::EVERYTHING.into(),
            revoked: false,
        });
        let book = RwLock::new((Book::default(), Book::default().digest()));
        let keeper = Arc::new(Keeper { node, book, writing: Mutex::new(()) });
        keeper.store(tokens).await?;

        let weak = Arc::downgrade(&keeper);
        tokio::spawn(follow(weak.clone()));
        keeper.node.handle(Service::Tokens, move |question, _| {
            let keeper = weak.upgrade();
            async move { answer(keeper, &question).await.map(|answer| answer.encode()).unwrap_or_default() }
        });
        Ok(keeper)
    }

    pub fn grant(&self, secret: &[u8]) -> Option<Arc<Grant>> {
        let hash = Hash::of(secret);
        self.book.read().0.grant(hash)
    }

    pub fn tokens(&self) -> Vec<Token> {
        self.book.read().0.tokens()
    }

    /// Stores a new or a revoked token here, and then wherever it can.
    pub async fn publish(self: &Arc<Self>, token: Token) -> io::Result<Spread> {
        self.store(vec![token.clone()]).await?;
        let (members, question) = (self.members(), &Message::Tokens(vec![token]).encode());
        let count = members.len();
        let asked =
            stream::iter(members).map(|(id, name)| async move { (self.ask(id, question).await, name) });
        let silent =
            asked.buffered(NODES_AT_ONCE).filter_map(async |(answer, name)| answer.is_none().then_some(name));
        let unconfirmed: Vec<String> = silent.collect().await;
        Ok(Spread { stored_at: count - unconfirmed.len(), unconfirmed })
    }

    async fn ask(&self, node: NodeId, question: &Bytes) -> Option<Vec<Token>> {
        let answer = self.node.call(node, Service::Tokens, question.clone(), Instant::now() + PATIENCE).await;
        Message::tokens_in(&answer.ok()?)
    }

    async fn store(self: &Arc<Self>, tokens: Vec<Token>) -> io::Result<()> {
        let keeper = self.clone();
        let write = move || {
            let _writing = keeper.writing.lock();
            let mut book = keeper.book.read().0.clone();
            if book.merge(tokens) {
                let stored = Message::Tokens(book.tokens()).encode();
                keeper.node.store().set_local(STORED_AS, &stored).map_err(io::Error::other)?;
                let digest = book.digest();
                *keeper.book.write() = (book, digest);
            }
            Ok(())
        };
        tokio::task::spawn_blocking(write).await?
    }

    fn members(&self) -> Vec<(NodeId, String)> {
        let map = self.node.map();
        map.members()
            .filter(|member| member.role != Role::Retired)
            .map(|member| (member.id, member.name.clone()))
            .collect()
    }

    /// The nodes 1, 2, 4, 8… places after this one: few, yet news crosses any cluster in as many steps.
    fn neighbours(&self) -> Vec<NodeId> {
        let members = self.members();
        let place = members.iter().position(|(id, _)| *id == self.node.id()).unwrap_or(0);
        // 3 as well, so that in a cluster of five everybody is a neighbour.
        let steps =
            successors(Some(1), |step| Some(step * 2)).take_while(|&step| step < members.len()).chain([3]);
        steps.filter_map(|step| Some(members[(place + step).checked_rem(members.len())?].0)).collect()
    }
}

async fn answer(keeper: Option<Arc<Keeper>>, question: &[u8]) -> Option<Message> {
    let keeper = keeper?;
    Some(Message::Tokens(match postcard::from_bytes(question).ok()? {
        Message::Tokens(tokens) => keeper.store(tokens).await.map(|()| Vec::new()).ok()?,
        Message::Unless(digest) if digest == keeper.book.read().1 => Vec::new(),
        Message::Unless(_) => keeper.tokens(),
    }))
}

async fn follow(keeper: Weak<Keeper>) {
    while let Some(keeper) = keeper.upgrade() {
        let question = Message::Unless(keeper.book.read().1).encode();
        let copy = async |neighbour| {
            if let Some(tokens) = keeper.ask(neighbour, &question).await.filter(|tokens| !tokens.is_empty())
                && let Err(error) = keeper.store(tokens).await
            {
                tracing::warn!(%error, "cannot store the tokens that another node knows");
            }
        };
        futures_util::future::join_all(keeper.neighbours().into_iter().map(copy)).await;
        drop(keeper);
        tokio::time::sleep(COMPARE_EVERY).await;
    }
}
