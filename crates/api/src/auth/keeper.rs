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
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use parking_lot::{Mutex, MutexGuard};
use quorate_call::token::{Grant, Hash};
use quorate_node::{ClusterMap, Node, Role, Service};
use quorate_protocol::{self as protocol, NodeId, Shard};
use quorate_worker::uptime;
use tokio::sync::oneshot;

use super::awareness::Awareness;
use super::book::{Book, Token};
use super::exchange::{Answer, HasMap, Question, ask_in_step, encode};
use super::ledger::Ledger;
use super::sponsors::Sponsors;
use super::spread::Spread;
use super::tally::{Holding, Tally};

const STORED_AS: &str = "tokens";
const SPONSORS_STORED_AS: &str = "token_sponsors";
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
    /// The same, for one that a majority of reliable books confirmed.
    upheld_at: Option<protocol::Instant>,
    /// When the latest comparison ended that did not confirm it.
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

/// The stored ledger, and those of the stores from which this one has been restored.
fn load(node: &Node) -> io::Result<(Ledger, Vec<Ledger>)> {
    fn decode<T: serde::de::DeserializeOwned + Default>(stored: Option<Vec<u8>>) -> io::Result<T> {
        let Some(stored) = stored else { return Ok(T::default()) };
        postcard::from_bytes(&stored).map_err(|_| io::Error::other("cannot read the stored tokens"))
    }
    let join = |ledger, sponsors| {
        let mut ledger: Ledger = decode(ledger)?;
        ledger.sponsors = decode(sponsors)?;
        io::Result::Ok(ledger)
    };
    let local = |name| node.store().local(name).map_err(io::Error::other);
    let former = node.store().former_values().map_err(io::Error::other)?.into_iter();
    let former = former.map(|mut values| join(values.remove(STORED_AS), values.remove(SPONSORS_STORED_AS)));
    Ok((join(local(STORED_AS)?, local(SPONSORS_STORED_AS)?)?, former.collect::<io::Result<_>>()?))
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
        let (mut ledger, former) = load(&node)?;
        let is_restored = !former.is_empty();
        former.into_iter().for_each(|former| ledger.take_in(former, &node.map()));
        // The witnesses say nothing about the doubts that came before the farewell.
        let is_awaited = provenance.reboots.as_ref().is_some_and(|it| it.doubts.start == ledger.doubts);
        let has_doubts = !is_awaited && ledger.doubts != provenance.doubts();
        if has_doubts {
            ledger.doubts = provenance.doubts();
        }
        let lost_standing = ledger.speaks_for.take_if(|_| has_doubts || !is_in_place);
        let known = Known::from(ledger);
        let state = ArcSwap::from_pointee(State {
            known,
            confirmed_at: None,
            upheld_at: None,
            failed_at: None,
            compared_at: None,
        });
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
        if lost_standing.is_some() || is_restored {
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

    /// Whether that took no doubtful book. Otherwise a revocation may have been lost with a majority of the disks.
    pub fn is_upheld(&self) -> bool {
        self.is_confirmed() && is_recent(self.state.load().upheld_at)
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
        let sponsors = Some(&ledger.sponsors).filter(|&it| *it != self.known().ledger.sponsors);
        let mut records =
            [sponsors.map(|it| (SPONSORS_STORED_AS, encode(it))), Some((STORED_AS, encode(&ledger)))];
        // No crash may leave a book without its sponsors.
        if ledger.sponsors.0.is_empty() {
            records.reverse();
        }
        for (key, value) in records.into_iter().flatten() {
            self.node.remember(key, &value).map_err(io::Error::other)?;
        }
        let known = Known::from(ledger);
        self.update(|state| {
            state.known = known.clone();
            state.confirmed_at.take_if(|_| known.ledger.book.is_empty());
        });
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
        let me = self.node.id();
        let peers = |answers: &BTreeMap<NodeId, _>| {
            Sponsors(answers.keys().copied().filter(|&it| it != me).collect())
        };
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
                && self.confirm(began, &map, doubts, peers(&answers)).await.is_some()
            {
                has_confirmed = true;
                if tally.upholds(self.node.quorum()) {
                    self.update(|state| state.upheld_at = state.upheld_at.max(Some(began)));
                }
                _ = confirmed.take().map(|confirmed| confirmed.send(()));
            }
        }
        if has_confirmed {
            self.add_sponsors(peers(&answers));
        } else {
            self.update(|state| state.failed_at = Some(uptime()));
        }
        tally
    }

    /// It does not wait for the disk, since the next comparison must not.
    fn add_sponsors(self: &Arc<Self>, peers: Sponsors) {
        let (keeper, map, known) = (self.clone(), self.node.map(), self.known());
        if known.ledger.sponsors.joined_by(&peers, &map) != known.ledger.sponsors {
            let add = move |ledger: &mut Ledger| ledger.sponsors = ledger.sponsors.joined_by(&peers, &map);
            tokio::spawn(async move { keeper.amend(add).await });
        }
    }

    /// This node has now heard of every retirement and every revocation that a majority had stored when the comparison
    /// `began`, under `map` and with so many `doubts`. So it can believe its peers. The suspensions that are then left were asked for by good
    /// tokens, and become revocations.
    async fn confirm(
        self: &Arc<Self>,
        began: protocol::Instant,
        map: &ClusterMap,
        doubts: u64,
        sponsors: Sponsors,
    ) -> Option<()> {
        let (known, held, recovery) = (self.known(), Some(self.occupied(map)), self.recovery_token());
        let due = |book: &Book| -> Vec<Token> {
            book.tokens().filter(|token| book.is_suspended(token)).map(Token::to_revoked).collect()
        };
        let Ledger { book, speaks_for, .. } = &known.ledger;
        let has_news =
            known.ledger.hearsay().next().is_some() || recovery.iter().any(|token| book.lacks(token));
        let needs_sponsors = !self.is_usable() || known.ledger.sponsors.0.is_empty();
        let sponsors = Some(sponsors).filter(|it| needs_sponsors && *it != known.ledger.sponsors);
        if has_news
            || sponsors.is_some()
            || *speaks_for != held
            || known.ledger.doubts != doubts
            || !due(book).is_empty()
        {
            let node = self.node.clone();
            let settle = move |ledger: &mut Ledger| {
                // After a pause or a hung disk, the comparison says nothing about what has been heard since.
                if is_recent(Some(began)) {
                    let map = node.map();
                    ledger.settle(|peer| !map.is_retired(peer));
                    ledger.book.merge(recovery.into_iter().chain(due(&ledger.book)).collect());
                    (ledger.speaks_for, ledger.doubts) = (held, doubts);
                    ledger.awaited.clear();
                    sponsors.into_iter().for_each(|sponsors| ledger.sponsors = sponsors);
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
        let sponsors = self.known().ledger.sponsors.clone();
        Question {
            tokens,
            is_urgent: false,
            digest,
            sponsors,
            shard,
            map_version: map.full_version(),
            map: None,
        }
    }

    /// Returns a node's answer, once this node has heard all that is in it, and has a map that is as new.
    async fn ask(self: &Arc<Self>, node: NodeId, question: &Question) -> Option<Answer> {
        let deadline = Instant::now() + if question.is_urgent { CHANGE_TIMEOUT } else { QUESTION_TIMEOUT };
        let call = |question| async move {
            let answer = self.node.call(node, Service::Tokens, question, deadline).await.ok()?;
            postcard::from_bytes::<Answer>(&answer).ok()
        };
        let (mut answer, is_in_step) = ask_in_step(&*self.node, question, call).await?;
        self.awareness().note_peer(node, &answer.map_version);
        if answer.sponsors.are_discredited(&self.node.map()) {
            return None;
        }
        if answer.distrusts_asker && answer.holding != Holding::Nothing {
            self.discard_if_discredited().await;
            return None;
        }
        if let Some(tokens) = answer.tokens.take() {
            self.hear(node, &tokens).await?;
            self.tell(node, self.known().ledger.book.news_for(&tokens));
        }
        is_in_step.then_some(answer)
    }

    /// Begins again with an empty book, as after the loss of the disk. It is called only once a peer has a book to give.
    async fn discard_if_discredited(self: &Arc<Self>) {
        let map = self.node.map();
        if self.known().ledger.sponsors.are_discredited(&map) {
            let discard = move |ledger: &mut Ledger| {
                if ledger.sponsors.are_discredited(&map) {
                    tracing::warn!("discarded a list of tokens that only retired nodes had confirmed");
                    *ledger = Ledger::default();
                }
            };
            self.amend(discard).await;
        }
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
        let distrusts_asker = question.sponsors.are_discredited(&self.node.map());
        if !distrusts_asker {
            self.hear(from, &question.tokens).await?;
        }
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
            sponsors: known.ledger.sponsors.clone(),
            distrusts_asker,
            holders,
            good_shards: if question.is_urgent { good_shards } else { BTreeMap::new() },
            has_entered,
            map_version: map.full_version(),
            map: question.newer(&map),
            leases: if question.is_urgent { self.leases() } else { Vec::new() },
        })
    }

    fn leases(&self) -> Vec<(NodeId, Duration)> {
        let left = |(&node, &asked)| Some((node, LEASE.checked_sub(uptime().since(asked))?));
        self.askers.lock().iter().filter_map(left).collect()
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
        let is_upheld = tally.upholds(keeper.node.quorum());
        // While no majority in good standing answers, other partners are tried much sooner.
        keep_partners = !rand::random_ratio(1, if is_upheld { ROUNDS_WITH_ONE_SHARD } else { 4 });
        tokio::time::sleep_until(began + if is_upheld { COMPARE_EVERY } else { RETRY_EVERY }).await;
    }
}
