//! Keeps this node's book of tokens on disk, and in step with the other nodes' books.
//!
//! A change is sent to every node at once. Besides, each node compares its book every second with the
//! nodes that hold one shard, one in each region. Answers from a majority of them *confirm* the book
//! for [`LEASE`]. Without that lease a node serves only what is meant to work without a majority, so a
//! revocation that has waited one lease is in force also at the nodes that never heard it.
//!
//! A node with an empty or an old disk may have forgotten a revocation that it acknowledged. So the rule
//! is the one by which replicas recover: the majority must be in good standing, or else all must answer.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use quorate_node::{ClusterMap, Member, Node, Role, Service};
use quorate_protocol::{self as protocol, MAJORITY, NodeId, REGIONS, Shard};
use quorate_worker::uptime;
use serde::{Deserialize, Serialize};

use super::book::Book;
use super::{Grant, Hash, Token};

const STORED_AS: &str = "tokens";
/// How long a book counts as confirmed, from the start of the comparison that confirmed it.
pub const LEASE: Duration = Duration::from_secs(5);
const COMPARE_EVERY: Duration = Duration::from_secs(1);
const RETRY_EVERY: Duration = Duration::from_millis(100);
const QUESTION_TIMEOUT: Duration = Duration::from_secs(3);
/// A node changes its partners once in so many comparisons, so that no set of nodes only asks itself.
const ROUNDS_WITH_ONE_SHARD: u32 = 30;
const NODES_AT_ONCE: usize = 128;

/// The only question between keepers: store these tokens, and send your book unless it then has this digest.
#[derive(Serialize, Deserialize)]
struct Question {
    tokens: Vec<Token>,
    digest: Hash,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    /// The answering node's whole book, or `None` if that is the same as the asker's.
    tokens: Option<Vec<Token>>,
    is_in_good_standing: bool,
}

fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("a vector grows").into()
}

/// How far a change has got.
#[derive(Serialize, Deserialize)]
pub struct Spread {
    /// How many nodes have stored it.
    pub stored_at: usize,
    /// The nodes that did not confirm it. Each learns of it when it next reaches one that knows.
    pub unconfirmed: Vec<String>,
    /// The retired nodes, which are never told. One that still runs may serve old snapshots of its data.
    pub retired: Vec<String>,
}

impl Spread {
    /// Whether a majority of every shard's nodes has the change, so that no later comparison can miss it.
    pub(crate) fn has_reached_majorities(&self, map: &ClusterMap) -> bool {
        self.shards_reached(map) == map.shards().count()
    }

    /// In how many shards a majority of the nodes has the change.
    pub(crate) fn shards_reached(&self, map: &ClusterMap) -> usize {
        let silent = self.unconfirmed.iter().chain(&self.retired);
        let silent: BTreeSet<NodeId> = silent.filter_map(|name| Some(map.named(name)?.id)).collect();
        map.shards()
            .filter(|&shard| {
                map.holders(shard).iter().filter(|node| !silent.contains(node)).count() >= MAJORITY
            })
            .count()
    }
}

/// The tokens that a node's configuration file names.
#[derive(Clone, Copy)]
pub struct Configured {
    /// It counts only in a cluster that has no token yet.
    pub root: Hash,
    /// It is added to any cluster, unless it has been revoked.
    pub recovery: Option<Hash>,
}

/// One node's copy of the [`Book`] of tokens, and what the node knows about how current it is.
pub struct Keeper {
    pub node: Arc<Node>,
    configured: Option<Configured>,
    /// Whether the node knew at its start that its disk is not an older copy.
    has_own_disk: bool,
    /// Every request reads it, so it is replaced as a whole and never locked.
    state: ArcSwap<State>,
    /// The shard whose nodes this one compares its book with.
    partners: AtomicU16,
    /// A secret that the node writes only to its log, so that whoever knows it has access to the machine.
    pub(super) machine_code: String,
}

#[derive(Clone)]
struct State {
    book: Arc<Book>,
    digest: Hash,
    /// When the latest comparison began that confirmed the book.
    confirmed_at: Option<protocol::Instant>,
    /// When the latest comparison ended that did not.
    failed_at: Option<protocol::Instant>,
    /// When the latest comparison began that a majority answered, in good standing or not.
    compared_at: Option<protocol::Instant>,
}

fn is_recent(moment: Option<protocol::Instant>) -> bool {
    let age = moment.and_then(|moment| uptime().0.checked_sub(moment.0));
    age.is_some_and(|age| Duration::from_micros(age) < LEASE)
}

impl Keeper {
    /// Loads the book, and answers the other nodes' questions about it. A node that takes no tokens has
    /// nothing `configured`, and only answers, so that tokens can be turned on one node at a time.
    pub async fn start(node: Arc<Node>, configured: Option<Configured>) -> io::Result<Arc<Keeper>> {
        let mut book = Book::default();
        if let Some(stored) = node.store().local(STORED_AS).map_err(io::Error::other)? {
            book.merge(
                postcard::from_bytes(&stored)
                    .map_err(|_| io::Error::other("cannot read the stored tokens"))?,
            );
        }
        let digest = book.digest();
        let state = ArcSwap::from_pointee(State {
            digest,
            book: book.into(),
            confirmed_at: None,
            failed_at: None,
            compared_at: None,
        });
        let has_own_disk = node.is_in_good_standing_anywhere().await;
        let machine_code = format!("{:032x}", rand::random::<u128>());
        let keeper =
            Arc::new(Keeper { node, configured, has_own_disk, state, partners: 0.into(), machine_code });
        if let Some(configured) = configured {
            tokio::spawn(follow(keeper.clone(), configured.root));
        }
        let answering = keeper.clone();
        keeper.node.handle(Service::Tokens, move |question, _| {
            let keeper = answering.clone();
            async move { keeper.answer(&question).await.map(|answer| encode(&answer)).unwrap_or_default() }
        });
        Ok(keeper)
    }

    fn update(&self, change: impl Fn(&mut State)) {
        self.state.rcu(|state| {
            let mut state = State::clone(state);
            change(&mut state);
            state
        });
    }

    /// Looks at this node's book.
    pub fn read<T>(&self, look: impl FnOnce(&Book) -> T) -> T {
        look(&self.state.load().book)
    }

    /// Whether a majority of the regions has confirmed the book within the last [`LEASE`].
    pub fn is_confirmed(&self) -> bool {
        is_recent(self.state.load().confirmed_at)
    }

    /// Whether a majority of the regions has answered within the last [`LEASE`], even if they are recovering.
    pub fn is_compared(&self) -> bool {
        is_recent(self.state.load().compared_at)
    }

    /// Whether the book is the one that this node last had, or has been compared with a majority since.
    pub fn is_usable(&self) -> bool {
        self.has_own_disk || self.state.load().compared_at.is_some()
    }

    /// Whether the node has just tried to have its book confirmed, and could not.
    pub fn has_failed_to_confirm(&self) -> bool {
        is_recent(self.state.load().failed_at)
    }

    /// Stores the tokens that `decide` returns. No other change comes between its look at the book and that.
    pub async fn change<E: From<io::Error> + Send + 'static>(
        self: &Arc<Self>,
        decide: impl FnOnce(&Book) -> Result<Vec<Token>, E> + Send + 'static,
    ) -> Result<Vec<Token>, E> {
        let keeper = self.clone();
        self.node
            .on_storing_thread(move || {
                let mut book = keeper.read(Book::clone);
                let tokens = decide(&book)?;
                if book.merge(tokens.clone()) {
                    let stored = encode(&book.tokens().collect::<Vec<_>>());
                    keeper.node.remember(STORED_AS, &stored).map_err(io::Error::other)?;
                    let (digest, book) = (book.digest(), Arc::new(book));
                    keeper.update(|state| (state.book, state.digest) = (book.clone(), digest));
                }
                Ok(tokens)
            })
            .await
    }

    async fn store(self: &Arc<Self>, tokens: Vec<Token>) -> Option<()> {
        if !tokens.is_empty() {
            let stored = self.change(|_| Ok::<_, io::Error>(tokens)).await;
            stored.inspect_err(|error| tracing::warn!(%error, "cannot store a change of tokens")).ok()?;
        }
        Some(())
    }

    /// Sends tokens that are stored here to every node, and learns whatever else those nodes know.
    pub async fn spread(self: &Arc<Self>, tokens: Vec<Token>) -> Spread {
        let (retired, members): (Vec<Member>, Vec<Member>) =
            self.node.map().members().cloned().partition(|member| member.role == Role::Retired);
        let (count, question) = (members.len(), &self.question(tokens));
        let asked = stream::iter(members).map(|member| async move {
            self.ask(member.id, question).await.is_none().then_some(member.name)
        });
        let unconfirmed: Vec<String> =
            asked.buffered(NODES_AT_ONCE).filter_map(async |name| name).collect().await;
        let retired = retired.into_iter().map(|member| member.name).collect();
        Spread { stored_at: count - unconfirmed.len(), unconfirmed, retired }
    }

    /// Compares the book with the partners' now, and returns whether a majority of them confirmed it.
    pub async fn compare(self: &Arc<Self>) -> bool {
        self.ask_partners().await.confirms()
    }

    async fn ask_partners(self: &Arc<Self>) -> Tally {
        let (began, question) = (uptime(), &self.question(Vec::new()));
        let partners = self.node.map().holders(Shard(self.partners.load(Relaxed)));
        let mut answers: FuturesUnordered<_> =
            partners.into_iter().map(|node| self.ask(node, question)).collect();
        let mut tally = Tally::default();
        while let Some(answer) = answers.next().await {
            let before = tally;
            match answer {
                Some(Holding::Nothing) => tally.without += 1,
                Some(Holding::Doubtful) => tally.doubtful += 1,
                Some(Holding::Reliable) => tally.reliable += 1,
                None => {}
            }
            // The lease must not wait for a region that is dark.
            if tally.is_majority() && !before.is_majority() {
                self.note_majority(began).await;
            }
            if tally.confirms() && !before.confirms() {
                self.confirm(began).await;
            }
        }
        if !tally.confirms() {
            self.update(|state| state.failed_at = Some(uptime()));
        }
        tally
    }

    /// A majority has answered. That is enough for the recovery token, which an operator may need in order to vouch.
    async fn note_majority(self: &Arc<Self>, began: protocol::Instant) {
        let recovery = self.configured.and_then(|configured| configured.recovery);
        let new = recovery.filter(|&hash| self.read(|book| book.get(hash).is_none()));
        self.store(Vec::from_iter(new.map(|hash| Token::new(hash, "recovery", Grant::EVERYTHING, None))))
            .await;
        self.update(|state| state.compared_at = Some(began));
    }

    /// The book now holds every revocation that a majority had stored when the comparison `began`. So the
    /// suspensions that are left were asked for by good tokens, and become revocations.
    async fn confirm(self: &Arc<Self>, began: protocol::Instant) {
        let due = self.read(|book| {
            book.tokens().filter(|token| book.is_suspended(token)).map(Token::to_revoked).collect()
        });
        self.store(due).await;
        self.update(|state| state.confirmed_at = Some(began));
    }

    /// Returns the encoded question, and whether the book that it describes is empty.
    fn question(&self, tokens: Vec<Token>) -> (Bytes, bool) {
        let state = self.state.load();
        (encode(&Question { tokens, digest: state.digest }), state.book.is_empty())
    }

    /// Returns what the node's book holds, once all of that is in our own.
    async fn ask(
        self: &Arc<Self>,
        node: NodeId,
        (question, we_have_none): &(Bytes, bool),
    ) -> Option<Holding> {
        let answer =
            self.node.call(node, Service::Tokens, question.clone(), Instant::now() + QUESTION_TIMEOUT).await;
        let Answer { tokens, is_in_good_standing } = postcard::from_bytes(&answer.ok()?).ok()?;
        let has_none = tokens.as_ref().map_or(*we_have_none, Vec::is_empty);
        if let Some(tokens) = tokens {
            let news = self.read(|book| book.news_for(&tokens));
            self.store(tokens).await?;
            self.tell(node, news);
        }
        Some(match (has_none, is_in_good_standing) {
            (true, _) => Holding::Nothing,
            (false, false) => Holding::Doubtful,
            (false, true) => Holding::Reliable,
        })
    }

    /// Sends a node what it lacks, without waiting. Nobody asks a node that holds no shard, so what only
    /// such a node knows would otherwise stay there. After a failure, the next comparison sends it again.
    fn tell(&self, to: NodeId, news: Vec<Token>) {
        if !news.is_empty() {
            let (node, (question, _)) = (self.node.clone(), self.question(news));
            tokio::spawn(async move {
                node.call(to, Service::Tokens, question, Instant::now() + QUESTION_TIMEOUT).await
            });
        }
    }

    async fn answer(self: &Arc<Self>, question: &[u8]) -> Option<Answer> {
        let Question { tokens, digest } = postcard::from_bytes(question).ok()?;
        self.store(tokens).await?;
        let is_in_good_standing = self.node.is_in_good_standing_anywhere().await;
        let state = self.state.load();
        let tokens = (digest != state.digest).then(|| state.book.tokens().cloned().collect());
        Some(Answer { tokens, is_in_good_standing })
    }
}

/// What a node's book holds.
#[derive(Clone, Copy)]
enum Holding {
    /// An empty book confirms nothing, because its disk may have been lost.
    Nothing,
    /// The node is recovering, so its tokens may come from an old disk, or from a peer that is out of date.
    Doubtful,
    /// The node is in good standing: it has its own disk, or has been in touch with enough peers to recover.
    Reliable,
}

/// How many of the partners answered, by what their books hold.
#[derive(Clone, Copy, Default)]
struct Tally {
    without: usize,
    doubtful: usize,
    reliable: usize,
}

impl Tally {
    fn is_majority(self) -> bool {
        self.doubtful + self.reliable >= MAJORITY
    }

    /// Whether one of those that answered must know of any revocation that a majority has ever stored.
    fn confirms(self) -> bool {
        self.reliable >= MAJORITY
            || (self.is_majority() && self.without + self.doubtful + self.reliable == REGIONS)
    }
}

async fn follow(keeper: Arc<Keeper>, root: Hash) {
    let mut keep_partners = false;
    loop {
        if !keep_partners {
            keeper.partners.store(rand::random_range(0..keeper.node.config().cluster.shards), Relaxed);
        }
        let began = tokio::time::Instant::now();
        let tally = keeper.ask_partners().await;
        // Only in a new cluster do the nodes of all regions have no token.
        if tally.without == REGIONS && keeper.read(Book::is_empty) {
            let first = vec![Token::new(root, "root", Grant::EVERYTHING, None)];
            if keeper.store(first.clone()).await.is_some() {
                keeper.spread(first).await;
            }
        }
        let is_confirmed = tally.confirms();
        // While no majority answers, other partners are tried much sooner.
        keep_partners = !rand::random_ratio(1, if is_confirmed { ROUNDS_WITH_ONE_SHARD } else { 4 });
        tokio::time::sleep_until(began + if is_confirmed { COMPARE_EVERY } else { RETRY_EVERY }).await;
    }
}
