//! Keeps this node's book of tokens on disk, and in step with the other nodes' books.
//!
//! A change is sent to every node at once. Besides, each node compares its book every second with the
//! nodes that hold one shard, one in each region. Answers from a majority of them *confirm* the book
//! for [`LEASE`]. Without that lease a node serves only what is meant to work without a majority, so a
//! revocation that has waited one lease is in force also at the nodes that never heard it.
//!
//! A node with an empty or an old disk may have forgotten a revocation that it acknowledged. So the rule
//! is the one by which replicas recover: the majority must be in good standing, or else all must answer.
//!
//! Who makes a majority depends on the map, so two nodes bring their maps into step whenever they speak of tokens. A
//! confirmed node therefore also knows of every completed retirement, and only then believes its peers ([`Ledger`]).

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use parking_lot::{Mutex, MutexGuard};
use quorate_node::{ClusterMap, Node, Role, Service};
use quorate_protocol::{self as protocol, NodeId, Quorum, RegionId, Shard, Table};
use quorate_worker::uptime;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::awareness::Awareness;
use super::book::Book;
use super::ledger::Ledger;
use super::{Grant, Hash, Token};

const STORED_AS: &str = "tokens";
/// How long a book counts as confirmed, from the start of the comparison that confirmed it.
pub const LEASE: Duration = Duration::from_secs(5);
const COMPARE_EVERY: Duration = Duration::from_secs(1);
const RETRY_EVERY: Duration = Duration::from_millis(100);
const RETRY_DOUBTFUL_AFTER: Duration = Duration::from_millis(300);
const QUESTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The time allowed for a question whose answer waits for a comparison.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// A node changes its partners once in so many comparisons, so that no set of nodes only asks itself.
const ROUNDS_WITH_ONE_SHARD: u32 = 30;
const NODES_AT_ONCE: usize = 128;

/// The only question between keepers: take note of these tokens, and send your book unless it then has this digest.
#[derive(Clone, Serialize, Deserialize)]
struct Question {
    tokens: Vec<Token>,
    /// Whether the answer should wait until the tokens have entered the book.
    is_urgent: bool,
    digest: Hash,
    /// The shard as one of whose nodes the answering node is asked.
    shard: Shard,
    /// An answer counts only if it was given under a map that is at least this new.
    map_version: u64,
    /// The asker's map, if the answering node has turned out to need it.
    map: Option<Bytes>,
}

impl Question {
    /// The answering node's map, if the asker needs it.
    fn newer(&self, map: &ClusterMap) -> Option<Bytes> {
        (map.version > self.map_version).then(|| map.encode())
    }
}

#[derive(Serialize, Deserialize)]
struct Answer {
    /// The answering node's whole book, or `None` if that is the same as the asker's.
    tokens: Option<Vec<Token>>,
    holding: Holding,
    /// The holders of the question's shard, as far as the answering node knows.
    holders: Table,
    /// For an urgent question: the shards in which the answering node is in good standing, with their holders.
    good_shards: BTreeMap<Shard, Table>,
    /// Whether the question's tokens are in that book, and not merely hearsay.
    has_entered: bool,
    map_version: u64,
    /// The answering node's map, if it is newer than the question's.
    map: Option<Bytes>,
    /// For an urgent question: the nodes whose leases may rest on earlier answers, each with the time that it has left.
    leases: Vec<(NodeId, Duration)>,
}

fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("a vector grows").into()
}

/// How far a change has got.
#[derive(Default, Serialize, Deserialize)]
pub struct Spread {
    /// How many nodes have stored it.
    pub stored_at: usize,
    /// The nodes that did not confirm it. Each learns of it when it next reaches one that knows.
    pub unconfirmed: Vec<String>,
    /// The retired nodes, which are never told. One that still runs may serve old snapshots of its data.
    pub retired: Vec<String>,
    /// The nodes that have it in their books, and so pass it on.
    #[serde(skip)]
    entered_at: BTreeSet<NodeId>,
    /// The shards in which each node that answered is in good standing, with the holders that it knows.
    #[serde(skip)]
    good_shards: BTreeMap<NodeId, BTreeMap<Shard, Table>>,
    /// For how much longer one of the unconfirmed nodes is known to take its book for confirmed.
    #[serde(skip)]
    pub(crate) lease_left: Duration,
}

impl Spread {
    /// Whether a majority of every shard's nodes has the change, so that no later comparison can miss it.
    ///
    /// A node that has not recovered may be standing in for another disk, which can return without anybody knowing that
    /// it was displaced. So the majority must be in good standing, or else all regions must have the change.
    pub(crate) fn has_reached_majorities(&self, map: &ClusterMap) -> bool {
        map.shards().all(|shard| {
            // A shard that waits for a salvage may keep a retired holder. Comparisons ask its heir instead.
            let have_all_partners = map.contacts(shard).iter().all(|node| self.entered_at.contains(node));
            self.has_good_majority(map, shard) || (have_all_partners && self.have_all_members(map, shard))
        })
    }

    /// The same for a new token, except that it need not reach the heir of a retired node. The operator of a shard that
    /// waits for a salvage may need a token.
    pub(crate) fn lets_a_secret_be_shown(&self, map: &ClusterMap) -> bool {
        map.shards().all(|shard| {
            let have_all = self.have_all_members(map, shard);
            self.has_good_majority(map, shard)
                || (have_all && self.regions(map, shard).count() >= map.quorum().majority())
        })
    }

    /// Whether every node of the shard has the change, apart from those that are retired.
    fn have_all_members(&self, map: &ClusterMap, shard: Shard) -> bool {
        let mut nodes = map.quorum().regions().flat_map(|region| map.occupants(shard, region));
        nodes.all(|node| map.is_retired(node) || self.entered_at.contains(&node))
    }

    fn has_good_majority(&self, map: &ClusterMap, shard: Shard) -> bool {
        let holders = map.holders(shard);
        let tables = holders.map(|node| self.good_shards.get(&node)?.get(&shard));
        let is_good = |region: &RegionId| {
            let others = tables.into_iter().flatten();
            tables[region.index()].is_some_and(|own| !is_displaced(holders[region.index()], own, others))
        };
        self.regions(map, shard).filter(is_good).count() >= map.quorum().majority()
    }

    /// The regions in which the shard's node has the change. A replica that is changing hands counts only if both
    /// its nodes have it, since a later comparison may ask either.
    fn regions(&self, map: &ClusterMap, shard: Shard) -> impl Iterator<Item = RegionId> {
        let has_it = move |&region: &RegionId| {
            map.occupants(shard, region).all(|node| self.entered_at.contains(&node))
        };
        map.quorum().regions().filter(has_it)
    }
}

/// Whether one of the `others` knows a later incarnation of the node than it does itself. A node does not know at once that
/// a copy has served in its name. One of any two other holders does.
fn is_displaced<'a>(node: NodeId, own: &Table, others: impl Iterator<Item = &'a Table>) -> bool {
    let region = node.region.index();
    others.filter_map(|table| table[region]).any(|holder| holder.node == node && Some(holder) > own[region])
}

/// The tokens that a node's configuration file names.
#[derive(Clone, Copy)]
pub struct Configured {
    /// It counts only in a cluster that has no token yet.
    pub root: Hash,
    /// It is added to any cluster, unless it has been revoked.
    pub recovery: Option<Hash>,
}

/// A change to the ledger that waits for the disk, and who is told once it is stored.
type Amendment = (Box<dyn FnOnce(&mut Ledger) + Send>, oneshot::Sender<()>);

/// One node's copy of the [`Book`] of tokens, and what the node knows about how current it is.
pub struct Keeper {
    pub node: Arc<Node>,
    configured: Option<Configured>,
    /// Every request reads it, so it is replaced as a whole and never locked.
    state: ArcSwap<State>,
    /// The next save takes all of these along. Every peer may bring the same news, and so may every comparison until it
    /// is stored. With a save for each, a slow disk would fall behind for good, and no comparison would end in time.
    amendments: Mutex<Vec<Amendment>>,
    /// The shard whose nodes this one compares its book with.
    partners: AtomicU16,
    awareness: Mutex<Awareness>,
    /// When each peer last compared its book with this one.
    askers: Mutex<BTreeMap<NodeId, protocol::Instant>>,
    /// A secret that the node writes only to its log, so that whoever knows it has access to the machine.
    pub(super) machine_code: String,
}

#[derive(Clone)]
struct State {
    known: Arc<Known>,
    /// When the latest comparison began that confirmed the book.
    confirmed_at: Option<protocol::Instant>,
    /// When the latest comparison ended that did not.
    failed_at: Option<protocol::Instant>,
    /// When the latest comparison began that a majority answered, in good standing or not.
    compared_at: Option<protocol::Instant>,
}

/// The ledger, and what is worked out from it once for each change.
struct Known {
    ledger: Ledger,
    in_force: Book,
    /// The digest of the ledger's book.
    digest: Hash,
}

impl Known {
    fn from(ledger: Ledger) -> Arc<Known> {
        Arc::new(Known { in_force: ledger.in_force(), digest: ledger.book.digest(), ledger })
    }
}

fn is_recent(moment: Option<protocol::Instant>) -> bool {
    let age = moment.and_then(|moment| uptime().0.checked_sub(moment.0));
    age.is_some_and(|age| Duration::from_micros(age) < LEASE)
}

impl Keeper {
    /// Loads the book, and answers the other nodes' questions about it. A node that takes no tokens has
    /// nothing `configured`, and only keeps up with the others, so that tokens can be turned on one node at a time.
    pub async fn start(node: Arc<Node>, configured: Option<Configured>) -> io::Result<Arc<Keeper>> {
        let provenance = node.membership().provenance();
        let is_in_place = provenance.has_bidden_farewell || node.is_in_good_standing_anywhere().await;
        let mut ledger = match node.store().local(STORED_AS).map_err(io::Error::other)? {
            Some(stored) => postcard::from_bytes(&stored)
                .map_err(|_| io::Error::other("cannot read the stored tokens"))?,
            None => Ledger::default(),
        };
        // The witnesses say nothing about the doubts that came before the farewell.
        let is_awaited = provenance.reboots.as_ref().is_some_and(|it| it.doubts.start == ledger.doubts);
        let has_doubts = !is_awaited && ledger.doubts != provenance.doubts();
        if has_doubts {
            ledger.doubts = provenance.doubts();
        }
        let lost_standing = ledger.speaks_for.take_if(|_| has_doubts || !is_in_place);
        let known = Known::from(ledger);
        let state =
            ArcSwap::from_pointee(State { known, confirmed_at: None, failed_at: None, compared_at: None });
        let machine_code = format!("{:032x}", rand::random::<u128>());
        let (amendments, partners, awareness) = Default::default();
        // The node's last process may have confirmed anybody's book a moment ago.
        let (map, now) = (node.map(), uptime());
        let members = map.members().filter(|it| it.role != Role::Retired);
        let askers = Mutex::new(members.map(|it| (it.id, now)).collect());
        let keeper = Arc::new(Keeper {
            node,
            configured,
            state,
            amendments,
            partners,
            awareness,
            askers,
            machine_code,
        });
        if lost_standing.is_some() {
            // Otherwise a recovery and a restart would make an old book pass for a good one.
            let keeper = keeper.clone();
            tokio::spawn(async move { keeper.amend(|_| {}).await });
        }
        tokio::spawn(keeper.clone().await_witnesses());
        tokio::spawn(follow(keeper.clone()));
        let answering = keeper.clone();
        keeper.node.handle(Service::Tokens, move |question, from| {
            let keeper = answering.clone();
            async move { keeper.answer(from, &question).await.map(|answer| encode(&answer)).unwrap_or_default() }
        });
        Ok(keeper)
    }

    /// After an orderly reboot the book counts again as soon as the replicas do, which may be with only two peers.
    async fn await_witnesses(self: Arc<Self>) {
        let Some(reboots) = &self.node.membership().provenance().reboots else { return };
        let is_at_stop = || self.known().ledger.doubts == reboots.doubts.start;
        while is_at_stop() || !self.known().ledger.awaited.is_empty() {
            let shards = self.node.borne_out(&reboots.marks).await;
            if !shards.is_empty() && (is_at_stop() || !self.known().ledger.awaited.is_disjoint(&shards)) {
                self.excuse_reboots(shards).await;
            }
            tokio::time::sleep(RETRY_EVERY).await;
        }
    }

    /// See [`Ledger::excuse`].
    async fn excuse_reboots(self: &Arc<Self>, shards: BTreeSet<Shard>) {
        let Some(reboots) = self.node.membership().provenance().reboots.clone() else { return };
        self.amend(move |ledger| ledger.excuse(&reboots.doubts, &shards)).await;
    }

    fn update(&self, change: impl Fn(&mut State)) {
        self.state.rcu(|state| {
            let mut state = State::clone(state);
            change(&mut state);
            state
        });
    }

    fn known(&self) -> Arc<Known> {
        self.state.load().known.clone()
    }

    /// Looks at the book by which this node judges requests.
    pub fn read<T>(&self, look: impl FnOnce(&Book) -> T) -> T {
        look(&self.state.load().known.in_force)
    }

    /// The tokens that a peer or the configuration has named, and that no majority has let into the book yet.
    pub fn unproven(&self) -> Vec<Token> {
        let (known, mut unproven) = (self.known(), Book::default());
        unproven.merge(known.ledger.hearsay().cloned().chain(self.recovery_token()).collect());
        unproven.tokens().filter(|token| known.in_force.get(token.hash).is_none()).cloned().collect()
    }

    /// What such a token would be allowed.
    pub fn unproven_grant(&self, hash: Hash) -> Option<Arc<Grant>> {
        let (known, recovery) = (self.known(), self.recovery_token().filter(|token| token.hash == hash));
        let token = known.ledger.heard_of(hash).or(recovery.as_ref())?;
        known.in_force.get(hash).is_none().then(|| token.grant.clone())
    }

    /// See [`Ledger::revocations`].
    pub fn revocations(&self, id: &str, suspended_by: Option<Hash>) -> Vec<Token> {
        self.known().ledger.revocations(id, suspended_by)
    }

    fn recovery_token(&self) -> Option<Token> {
        Some(Token::new(self.configured?.recovery?, "recovery", Grant::EVERYTHING, None))
    }

    /// Whether a majority of the regions has confirmed the book within the last [`LEASE`].
    pub fn is_confirmed(&self) -> bool {
        is_recent(self.state.load().confirmed_at)
    }

    /// Whether a majority of the regions has answered within the last [`LEASE`], even if they are recovering.
    pub fn is_compared(&self) -> bool {
        is_recent(self.state.load().compared_at)
    }

    /// Whether the book has every revocation that this node has ever acknowledged. That is so if it is the one that
    /// the node last had, or has been confirmed since.
    pub fn is_usable(&self) -> bool {
        let ledger = &self.known().ledger;
        ledger.speaks_for.is_some() && ledger.doubts == self.doubts()
    }

    fn doubts(&self) -> u64 {
        self.node.membership().provenance().doubts()
    }

    /// Whether the node has just tried to have its book confirmed, and could not.
    pub fn has_failed_to_confirm(&self) -> bool {
        is_recent(self.state.load().failed_at)
    }

    /// Takes an operator's word that this node's disk is the one that it last wrote.
    pub async fn vouch(self: &Arc<Self>) {
        let held = self.occupied(&self.node.map());
        self.amend(|ledger| _ = ledger.speaks_for.get_or_insert(held)).await;
        self.excuse_reboots(self.node.map().shards().collect()).await;
    }

    fn occupied(&self, map: &ClusterMap) -> BTreeSet<Shard> {
        let me = self.node.id();
        map.shards().filter(|&shard| map.occupants(shard, me.region).any(|node| node == me)).collect()
    }

    /// Enters in the book the tokens that `decide` returns. No other change comes between its look at the book and that.
    pub async fn change<E: From<io::Error> + Send + 'static>(
        self: &Arc<Self>,
        decide: impl FnOnce(&Book) -> Result<Vec<Token>, E> + Send + 'static,
    ) -> Result<Vec<Token>, E> {
        let keeper = self.clone();
        let change = move || {
            let (known, tokens) = (keeper.known(), keeper.read(decide)?);
            let mut ledger = known.ledger.clone();
            if ledger.book.merge(tokens.clone()) {
                keeper.save(ledger)?;
            }
            Ok(tokens)
        };
        self.node.on_storing_thread(change).await
    }

    /// Changes the ledger. Returns `None` if the disk has failed.
    async fn amend(self: &Arc<Self>, change: impl FnOnce(&mut Ledger) + Send + 'static) -> Option<()> {
        let (keeper, (stored, is_stored)) = (self.clone(), oneshot::channel());
        let is_first = {
            let mut amendments = self.amendments.lock();
            amendments.push((Box::new(change), stored));
            amendments.len() == 1
        };
        if is_first {
            let save = {
                let keeper = keeper.clone();
                move || {
                    let is_due = !keeper.amendments.lock().is_empty();
                    if is_due && let Err(error) = keeper.save(keeper.known().ledger.clone()) {
                        tracing::warn!(%error, "cannot store a change of tokens");
                    }
                }
            };
            // The others rely on this save, also if the caller stops waiting.
            tokio::spawn(async move { keeper.node.on_storing_thread(save).await });
        }
        is_stored.await.ok()
    }

    /// Stores the ledger with all waiting amendments. It must run on the storing thread, which puts all changes in one order.
    fn save(&self, mut ledger: Ledger) -> io::Result<()> {
        let (changes, waiting): (Vec<_>, Vec<_>) =
            std::mem::take(&mut *self.amendments.lock()).into_iter().unzip();
        changes.into_iter().for_each(|change| change(&mut ledger));
        self.node.remember(STORED_AS, &encode(&ledger)).map_err(io::Error::other)?;
        let known = Known::from(ledger);
        self.update(|state| state.known = known.clone());
        waiting.into_iter().for_each(|stored| _ = stored.send(()));
        Ok(())
    }

    async fn hear(self: &Arc<Self>, from: NodeId, tokens: &[Token]) -> Option<()> {
        let known = self.known();
        let news: Vec<_> = tokens.iter().filter(|token| known.ledger.is_news(from, token)).cloned().collect();
        if news.is_empty() { Some(()) } else { self.amend(move |ledger| ledger.hear(from, news)).await }
    }

    /// Sends tokens that are stored here to every node, and hears whatever else those nodes know. Afterwards this
    /// node's map is as new as that of any node that answered, and theirs are as new as this node's was.
    pub async fn spread(self: &Arc<Self>, tokens: Vec<Token>) -> Spread {
        let map = self.node.map();
        let question = &Question { is_urgent: true, ..self.question(&map, tokens) };
        let members: Vec<NodeId> = map.members().map(|it| it.id).filter(|&id| !map.is_retired(id)).collect();
        let asked =
            stream::iter(members).map(|node| async move { Some((node, self.ask(node, question).await?)) });
        let answers: BTreeMap<NodeId, Answer> =
            asked.buffer_unordered(NODES_AT_ONCE).filter_map(std::future::ready).collect().await;

        let map = self.node.map();
        let (retired, members): (Vec<_>, Vec<_>) = map.members().partition(|it| it.role == Role::Retired);
        let (reached, silent): (Vec<_>, Vec<_>) =
            members.into_iter().partition(|it| answers.contains_key(&it.id));
        let leases = answers.values().flat_map(|answer| &answer.leases);
        let leases = leases.filter(|(node, _)| !answers.contains_key(node));
        Spread {
            lease_left: leases.map(|&(_, left)| left).max().unwrap_or_default(),
            stored_at: reached.len(),
            unconfirmed: silent.iter().map(|member| member.name.clone()).collect(),
            retired: retired.iter().map(|member| member.name.clone()).collect(),
            entered_at: reached.iter().map(|member| member.id).filter(|id| answers[id].has_entered).collect(),
            good_shards: answers.into_iter().map(|(node, answer)| (node, answer.good_shards)).collect(),
        }
    }

    /// Compares the book with the partners' now, and returns whether a majority of them confirmed it.
    pub async fn compare(self: &Arc<Self>) -> bool {
        let (keeper, (confirmed, is_confirmed)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move { keeper.ask_partners(Some(confirmed)).await });
        is_confirmed.await.is_ok()
    }

    /// Returns when every partner has answered or failed to, and says how they did. `confirmed` is told sooner.
    async fn ask_partners(self: &Arc<Self>, mut confirmed: Option<oneshot::Sender<()>>) -> Tally {
        let (began, map, doubts) = (uptime(), self.node.map(), self.doubts());
        let question = &self.question(&map, Vec::new());
        let ask =
            |node| async move { self.ask(node, question).await.map(|it| (node, (it.holding, it.holders))) };
        let mut asking: FuturesUnordered<_> = map.contacts(question.shard).into_iter().map(ask).collect();
        let (mut answers, mut tally, mut has_confirmed) = (BTreeMap::new(), Tally::default(), false);
        while let Some(answer) = asking.next().await {
            answers.extend(answer);
            // An answer may have brought a newer map, in which an earlier one no longer counts.
            tally = Tally::of(&self.node.map(), question.shard, &answers);
            if tally.answers >= map.quorum().majority() {
                self.update(|state| state.compared_at = state.compared_at.max(Some(began)));
            }
            // The lease must not wait for a region that is dark.
            if tally.confirms(self.node.quorum())
                && !has_confirmed
                && self.confirm(began, &map, doubts).await.is_some()
            {
                has_confirmed = true;
                _ = confirmed.take().map(|confirmed| confirmed.send(()));
            }
        }
        if !has_confirmed {
            self.update(|state| state.failed_at = Some(uptime()));
        }
        tally
    }

    /// This node has now heard of every retirement and every revocation that a majority had stored when the comparison
    /// `began`, under `map` and with so many `doubts`. So it can believe its peers. The suspensions that are then left were asked for by good
    /// tokens, and become revocations.
    async fn confirm(
        self: &Arc<Self>,
        began: protocol::Instant,
        map: &ClusterMap,
        doubts: u64,
    ) -> Option<()> {
        let (known, held, recovery) = (self.known(), Some(self.occupied(map)), self.recovery_token());
        let due = |book: &Book| -> Vec<Token> {
            book.tokens().filter(|token| book.is_suspended(token)).map(Token::to_revoked).collect()
        };
        let Ledger { book, speaks_for, .. } = &known.ledger;
        let has_news =
            known.ledger.hearsay().next().is_some() || recovery.iter().any(|token| book.lacks(token));
        if has_news || *speaks_for != held || known.ledger.doubts != doubts || !due(book).is_empty() {
            let node = self.node.clone();
            let settle = move |ledger: &mut Ledger| {
                // After a pause or a hung disk, the comparison says nothing about what has been heard since.
                if is_recent(Some(began)) {
                    let map = node.map();
                    ledger.settle(|peer| !map.is_retired(peer));
                    ledger.book.merge(recovery.into_iter().chain(due(&ledger.book)).collect());
                    (ledger.speaks_for, ledger.doubts) = (held, doubts);
                    ledger.awaited.clear();
                }
            };
            self.amend(settle).await?;
        }
        is_recent(Some(began))
            .then(|| self.update(|state| state.confirmed_at = state.confirmed_at.max(Some(began))))
    }

    /// Which retirements the other nodes are known to have heard of.
    pub(crate) fn awareness(&self) -> MutexGuard<'_, Awareness> {
        self.awareness.lock()
    }

    fn question(&self, map: &ClusterMap, tokens: Vec<Token>) -> Question {
        self.awareness().note_map(map);
        let (digest, shard) = (self.known().digest, Shard(self.partners.load(Relaxed)));
        Question { tokens, is_urgent: false, digest, shard, map_version: map.version, map: None }
    }

    /// Returns a node's answer, once this node has heard all that is in it, and has a map that is as new.
    async fn ask(self: &Arc<Self>, node: NodeId, question: &Question) -> Option<Answer> {
        let deadline = Instant::now() + if question.is_urgent { CHANGE_TIMEOUT } else { QUESTION_TIMEOUT };
        let call = |question| async move {
            let answer = self.node.call(node, Service::Tokens, question, deadline).await.ok()?;
            postcard::from_bytes::<Answer>(&answer).ok()
        };
        let (mut answer, is_in_step) = ask_in_step(&*self.node, question, call).await?;
        self.awareness().note_peer(node, answer.map_version);
        if let Some(tokens) = answer.tokens.take() {
            self.hear(node, &tokens).await?;
            self.tell(node, self.known().ledger.book.news_for(&tokens));
        }
        is_in_step.then_some(answer)
    }

    /// Sends a node what it lacks, without waiting. Nobody asks a node that holds no shard, so what only
    /// such a node knows would otherwise stay there. After a failure, the next comparison sends it again.
    fn tell(&self, to: NodeId, news: Vec<Token>) {
        if !news.is_empty() {
            let (node, question) = (self.node.clone(), encode(&self.question(&self.node.map(), news)));
            tokio::spawn(async move {
                node.call(to, Service::Tokens, question, Instant::now() + QUESTION_TIMEOUT).await
            });
        }
    }

    async fn answer(self: &Arc<Self>, from: NodeId, question: &[u8]) -> Option<Answer> {
        let question: Question = postcard::from_bytes(question).ok()?;
        if !question.is_urgent {
            self.askers.lock().insert(from, uptime());
        }
        self.node.adopt(&question.map).await;
        self.hear(from, &question.tokens).await?;
        let has_entered = || !question.tokens.iter().any(|token| self.known().ledger.book.lacks(token));
        if question.is_urgent && !has_entered() {
            self.compare().await;
        }
        let good_shards = self.node.shards_in_good_standing().await;
        // The node counts such a finding as a doubt only a moment later.
        let (holders, has_been_doubled) = self.node.known_holders(question.shard).await;
        let is_in_good_standing = !good_shards.is_empty() && !has_been_doubled && self.is_usable();
        // The order matters when a revocation meets a node that has just claimed a replica. Either the revocation is
        // answered with the map that has the claim, or that node is answered with the book that has the revocation.
        let (has_entered, map, known) = (has_entered(), self.node.map(), self.known());
        let book = &known.ledger.book;
        Some(Answer {
            tokens: (question.digest != known.digest).then(|| book.tokens().cloned().collect()),
            holding: Holding::of(&known.ledger, question.shard, is_in_good_standing),
            holders,
            good_shards: if question.is_urgent { good_shards } else { BTreeMap::new() },
            has_entered,
            map_version: map.version,
            map: question.newer(&map),
            leases: if question.is_urgent { self.leases() } else { Vec::new() },
        })
    }

    fn leases(&self) -> Vec<(NodeId, Duration)> {
        let left = |(&node, &asked)| Some((node, LEASE.checked_sub(uptime().since(asked))?));
        self.askers.lock().iter().filter_map(left).collect()
    }
}

/// One node's copy of the map.
trait HasMap {
    fn current(&self) -> Arc<ClusterMap>;

    /// Takes the map that a message has brought, if there is one and it is newer.
    async fn adopt(&self, encoded: &Option<Bytes>);
}

impl HasMap for Node {
    fn current(&self) -> Arc<ClusterMap> {
        self.map()
    }

    async fn adopt(&self, encoded: &Option<Bytes>) {
        if let Some(encoded) = encoded {
            self.membership().offer_map(encoded).await;
        }
    }
}

/// Asks a question through `call`, and brings the older of the two nodes' maps up to date. The answer counts only if
/// that has worked, which the second result says.
async fn ask_in_step<F: Future<Output = Option<Answer>>>(
    asker: &impl HasMap,
    question: &Question,
    call: impl Fn(Bytes) -> F,
) -> Option<(Answer, bool)> {
    let mut answer = call(encode(question)).await?;
    if answer.map_version < question.map_version {
        answer = call(encode(&Question { map: Some(asker.current().encode()), ..question.clone() })).await?;
    }
    asker.adopt(&answer.map.take()).await;
    let is_in_step = (question.map_version..=asker.current().version).contains(&answer.map_version);
    Some((answer, is_in_step))
}

/// What a node's book holds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Holding {
    /// An empty book confirms nothing, because its disk may have been lost.
    Nothing,
    /// The book may come from an old disk, or from before the node had a part in the shard.
    Doubtful,
    /// The book has every revocation that was counted as stored in this node's region.
    Reliable,
}

impl Holding {
    /// What a node answers when it is asked as one of the shard's nodes.
    fn of(ledger: &Ledger, shard: Shard, is_in_good_standing: bool) -> Holding {
        match &ledger.speaks_for {
            _ if ledger.book.is_empty() => Holding::Nothing,
            Some(shards) if is_in_good_standing && shards.contains(&shard) => Holding::Reliable,
            _ => Holding::Doubtful,
        }
    }
}

/// How many of the partners answered, by what their books hold.
#[derive(Clone, Copy, Default)]
struct Tally {
    answers: usize,
    empty: usize,
    reliable: usize,
}

impl Tally {
    fn of(map: &ClusterMap, shard: Shard, answers: &BTreeMap<NodeId, (Holding, Table)>) -> Tally {
        let partners = map.contacts(shard).into_iter().filter(|&node| !map.is_retired(node));
        let holdings = partners.filter_map(|node| {
            let (holding, own) = answers.get(&node)?;
            let is_displaced = is_displaced(node, own, answers.values().map(|(_, holders)| holders));
            Some(if is_displaced && *holding == Holding::Reliable { Holding::Doubtful } else { *holding })
        });
        holdings.fold(Tally::default(), |tally, holding| Tally {
            answers: tally.answers + 1,
            empty: tally.empty + usize::from(holding == Holding::Nothing),
            reliable: tally.reliable + usize::from(holding == Holding::Reliable),
        })
    }

    /// Whether one of those that answered must know of any revocation that a majority has ever stored.
    fn confirms(self, quorum: Quorum) -> bool {
        self.reliable >= quorum.majority() || (self.answers == quorum.count() && self.empty < quorum.count())
    }
}

async fn follow(keeper: Arc<Keeper>) {
    let mut keep_partners = false;
    loop {
        let known = keeper.known();
        let knows_none = known.ledger.book.is_empty() && known.ledger.hearsay().next().is_none();
        if knows_none && keeper.configured.is_none() {
            tokio::time::sleep(COMPARE_EVERY).await;
            continue;
        }
        if !keep_partners {
            keeper.partners.store(rand::random_range(0..keeper.node.config().cluster.shards), Relaxed);
        }
        let began = tokio::time::Instant::now();
        let round = tokio::spawn({
            let keeper = keeper.clone();
            async move { keeper.ask_partners(None).await }
        });
        // A peer that is being stopped may be the last that can confirm this book, so a dark region must not delay the next try.
        let patience = if keeper.is_usable() || knows_none { Duration::MAX } else { RETRY_DOUBTFUL_AFTER };
        let Ok(Ok(tally)) = tokio::time::timeout(patience, round).await else {
            keep_partners = !rand::random_ratio(1, 4);
            continue;
        };
        // Only in a new cluster do the nodes of all regions have no token.
        if let Some(Configured { root, .. }) =
            keeper.configured.filter(|_| knows_none && tally.empty == keeper.node.quorum().count())
        {
            let first = vec![Token::new(root, "root", Grant::EVERYTHING, None)];
            if let Ok(first) = keeper.change(|_| io::Result::Ok(first)).await {
                keeper.spread(first).await;
            }
        }
        let is_confirmed = tally.confirms(keeper.node.quorum());
        // While no majority answers, other partners are tried much sooner.
        keep_partners = !rand::random_ratio(1, if is_confirmed { ROUNDS_WITH_ONE_SHARD } else { 4 });
        tokio::time::sleep_until(began + if is_confirmed { COMPARE_EVERY } else { RETRY_EVERY }).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use quorate_protocol::Quorum;

    use super::*;

    #[test]
    fn a_revocation_that_missed_the_target_of_a_move_does_not_count_that_region() {
        let mut map = quorate_cluster::testing::cluster(2, 1);
        let holders = map.holders(Shard(0));
        let entered_at = holders[..Quorum::FIVE.majority()].iter().copied().collect();
        let good_shards =
            holders.into_iter().map(|node| (node, [(Shard(0), Table::from([None; 5]))].into())).collect();
        let mut spread = Spread { entered_at, good_shards, ..Spread::default() };
        assert!(spread.has_reached_majorities(&map));

        let target = NodeId { number: 1, ..holders[0] };
        map.place_mut(Shard(0), target.region).incoming = Some(target.number);
        assert!(!spread.has_reached_majorities(&map));
        spread.entered_at.insert(target);
        assert!(spread.has_reached_majorities(&map));
    }

    /// Bug 572.
    #[test]
    fn a_copy_that_has_not_recovered_makes_no_majority_for_a_revocation() {
        let map = quorate_cluster::testing::cluster(1, 1);
        let holders = map.holders(Shard(0));
        let is_final = |stored: usize, good: usize| {
            let entered_at = holders[..stored].iter().copied().collect();
            let good_shards = holders[..good]
                .iter()
                .map(|&node| (node, [(Shard(0), Table::from([None; 5]))].into()))
                .collect();
            Spread { entered_at, good_shards, ..Spread::default() }.has_reached_majorities(&map)
        };
        assert!(!is_final(3, 2) && !is_final(4, 2));
        assert!(is_final(3, 3) && is_final(5, 2));
    }

    /// Bug 710. The copy and the other two would go on confirming lists without the revocation.
    #[test]
    fn a_displaced_node_makes_no_majority_for_a_revocation() {
        let map = quorate_cluster::testing::cluster(1, 1);
        let holders = map.holders(Shard(0));
        let table = holders.map(|node| Some(protocol::Holder { incarnation: Default::default(), node }));
        let mut later = table;
        later[0].as_mut().unwrap().incarnation.counter += 1;
        let is_final = |tables: &[Table]| {
            let answers = || holders.into_iter().zip(tables);
            let entered_at = answers().map(|(node, _)| node).collect();
            let good_shards = answers().map(|(node, &table)| (node, [(Shard(0), table)].into())).collect();
            Spread { entered_at, good_shards, ..Spread::default() }.has_reached_majorities(&map)
        };
        assert!(!is_final(&[table, table, later]));
        assert!(is_final(&[later, table, later]) && is_final(&[table, table, later, later]));
    }

    /// Bug 711.
    #[test]
    fn the_heir_of_a_retired_holder_stands_for_its_region_in_a_revocation() {
        let mut map = quorate_cluster::testing::cluster(2, 1);
        let holders = map.holders(Shard(0));
        let heir = NodeId { number: 1, ..holders[0] };
        let [node, with] = [0, 1].map(|number| quorate_cluster::testing::name(heir.region, number));
        map.obey(&quorate_cluster::Command::Replace { node, with: Some(with) }).unwrap();
        let mut spread = Spread { entered_at: holders[1..].iter().copied().collect(), ..Spread::default() };
        assert!(!spread.has_reached_majorities(&map));
        spread.entered_at.insert(heir);
        assert!(spread.has_reached_majorities(&map));
    }

    /// Bug 571.
    #[test]
    fn an_answer_does_not_count_if_another_knows_a_later_incarnation_of_its_node() {
        let map = quorate_cluster::testing::cluster(1, 1);
        let holders = map.holders(Shard(0));
        let table = holders.map(|node| Some(protocol::Holder { incarnation: Default::default(), node }));
        let mut answers = BTreeMap::from_iter(
            holders[..Quorum::FIVE.majority()].iter().map(|&node| (node, (Holding::Reliable, table))),
        );
        assert!(Tally::of(&map, Shard(0), &answers).confirms(Quorum::FIVE));
        answers.get_mut(&holders[2]).unwrap().1[0].as_mut().unwrap().incarnation.counter += 1;
        assert!(!Tally::of(&map, Shard(0), &answers).confirms(Quorum::FIVE));
    }

    #[test]
    fn the_target_of_a_move_confirms_no_list_until_its_own_is_confirmed_under_its_claim() {
        let mut ledger = Ledger::default();
        ledger.book.merge(vec![Token::new(Hash::draw().1, "", Grant::EVERYTHING, None)]);
        ledger.speaks_for = Some([Shard(1)].into());
        let is_reliable = |shard| Holding::of(&ledger, Shard(shard), true) == Holding::Reliable;
        assert_eq!([0, 1].map(is_reliable), [false, true]);
    }

    /// Bug 715. The disk has been put back to an orderly stop. Shard 0 had recovered since, and had helped to make a
    /// revocation final, so only the witnesses of shard 1 bear the disk out. Two nodes of shard 0 have missed the revocation.
    #[test]
    fn the_witnesses_of_one_shard_let_no_old_list_count_in_another() {
        let map = quorate_cluster::testing::cluster(2, 2);
        let mut ledger = Ledger::default();
        ledger.book.merge(vec![Token::new(Hash::draw().1, "", Grant::EVERYTHING, None)]);
        ledger.speaks_for = Some([Shard(0), Shard(1)].into());
        let confirms = |ledger: &Ledger| {
            [Shard(0), Shard(1)].map(|shard| {
                let holdings = [Holding::of(ledger, shard, true), Holding::Reliable, Holding::Reliable];
                let answers =
                    map.holders(shard).into_iter().zip(holdings.map(|it| (it, Table::from([None; 5]))));
                Tally::of(&map, shard, &answers.collect()).confirms(Quorum::FIVE)
            })
        };
        ledger.excuse(&(0..1), &[Shard(1)].into());
        assert_eq!(confirms(&ledger), [false, true]);

        // The witnesses of a later stop do not make up for those of the first, which may also just be late.
        let mut stopped_again = ledger.clone();
        stopped_again.excuse(&(1..2), &[Shard(0), Shard(1)].into());
        assert_eq!(confirms(&stopped_again), [false, true]);
        ledger.excuse(&(0..1), &[Shard(0), Shard(1)].into());
        assert_eq!(confirms(&ledger), [true, true]);
    }

    #[test]
    fn an_answer_stops_counting_when_a_newer_map_has_moved_that_replica() {
        let mut map = quorate_cluster::testing::cluster(2, 1);
        let holders = map.holders(Shard(0));
        let answers = holders[..Quorum::FIVE.majority()]
            .iter()
            .map(|&node| (node, (Holding::Reliable, Table::from([None; 5]))))
            .collect();
        assert!(Tally::of(&map, Shard(0), &answers).confirms(Quorum::FIVE));
        map.place_mut(Shard(0), holders[0].region).holder = 1;
        assert!(!Tally::of(&map, Shard(0), &answers).confirms(Quorum::FIVE));
    }

    /// A node's map. Unless it `is_able`, it cannot take a newer one.
    struct MapCopy {
        map: ArcSwap<ClusterMap>,
        is_able: bool,
    }

    impl HasMap for MapCopy {
        fn current(&self) -> Arc<ClusterMap> {
            self.map.load_full()
        }

        async fn adopt(&self, encoded: &Option<Bytes>) {
            let maps = encoded.iter().filter(|_| self.is_able).map(|it| ClusterMap::decode(it, 1).unwrap());
            maps.filter(|it| it.version > self.current().version).for_each(|it| self.map.store(it.into()));
        }
    }

    /// Returns the versions of the asker's and the answering node's maps after a question, and whether its answer counts.
    fn exchange(versions: [u64; 2], is_able: bool) -> ([u64; 2], bool) {
        let [asker, peer] = &versions.map(|version| {
            let mut map = quorate_cluster::testing::cluster(1, 1);
            map.version = version;
            MapCopy { map: ArcSwap::from_pointee(map), is_able }
        });
        let (tokens, digest, map_version) = (Vec::new(), Hash::of(b""), versions[0]);
        let question = Question { tokens, is_urgent: false, digest, shard: Shard(0), map_version, map: None };
        let answer = |question: Bytes| async move {
            let question: Question = postcard::from_bytes(&question).unwrap();
            peer.adopt(&question.map).await;
            let (map_version, map) = (peer.current().version, question.newer(&peer.current()));
            let (holding, holders, (good_shards, leases)) =
                (Holding::Reliable, Table::from([None; 5]), Default::default());
            Some(Answer {
                tokens: None,
                holding,
                holders,
                good_shards,
                has_entered: true,
                map_version,
                map,
                leases,
            })
        };
        let (_, counts) = ask_in_step(asker, &question, answer).now_or_never().unwrap().unwrap();
        ([asker, peer].map(|node| node.current().version), counts)
    }

    #[test]
    fn an_answer_about_tokens_counts_only_once_both_nodes_have_the_newer_map() {
        for versions in [[7, 9], [9, 7]] {
            assert_eq!(exchange(versions, true), ([9, 9], true));
            assert_eq!(exchange(versions, false), (versions, false));
        }
        assert_eq!(exchange([7, 7], false), ([7, 7], true));
    }
}
