//! Searching a snapshot of many groups, on a background thread.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::{Arc, LazyLock};

use prometheus::{IntCounter, register_int_counter_vec};
use quorate_entity::global::{
    Change, Collector, GlobalIndex, GlobalQuery, IndexRange, Part, Realm, Side, Step, Straddle,
};
use quorate_entity::{Meter, Signal, shared_of, version_of};
use quorate_protocol::version::Feature;
use quorate_protocol::{Disk, GroupId, Shard, Slot};
use quorate_storage::{Error, Reach, Store, Unlisted, View};
use rustc_hash::FxHashSet;

use super::declared::Merged;
use super::indexes::{Entry, Index, Receipt};
use super::roster::Inquiry;
use super::sessions::{Carried, Session};
use crate::shared::Shared;

/// A search that has looked at this many groups no longer has them cached.
const MAX_CACHED_GROUPS: usize = 2048;

/// So many of an empty group's last entries are searched for a write, which tells whose the group is.
const ENTRIES_TO_TELL_BY: usize = 64;

/// So many of a group's shared commits since the last batch are told apart. Each takes an earlier state of the group.
const SHARED_COMMITS_TO_TELL: usize = 8;

static SEARCHES: LazyLock<[IntCounter; 3]> = LazyLock::new(|| {
    let help = "This node's searches for queries without an ancestor, by what has led them to their groups.";
    let all = register_int_counter_vec!("quorate_global_searches_total", help, &["by"])
        .expect("the name is used once");
    ["declared", "memory", "scan"].map(|by| all.with_label_values(&[by]))
});

/// One batch of a query at one node.
#[derive(Clone)]
pub struct Search {
    pub shared: Arc<Shared>,
    pub query: Arc<GlobalQuery>,
    pub room: usize,
    /// The shards, each with how often it has been deleted.
    pub shards: BTreeMap<Shard, u32>,
    /// Has the snapshot that is to be searched, unless that is a new one.
    pub frozen: Option<Arc<Session>>,
    /// As in an [`Inquiry`].
    pub most_unread: Option<usize>,
    /// That of the batch before.
    pub earlier: Option<Arc<Session>>,
}

/// What a search has come to.
#[derive(Default)]
pub struct Found {
    pub part: Part,
    /// The states on which that rests, and which the disk does not know to be confirmed.
    pub unconfirmed: Vec<(GroupId, Slot)>,
    /// For those of them that indexes have shown.
    pub receipts: Vec<Receipt>,
    pub carried: Carried,
    /// The transactions that have changed results since the batch before, once the cluster's version lets nodes tell of those.
    pub straddle: Option<Straddle>,
    /// The groups whose states in the snapshot were later than the query's time.
    pub rewound: Vec<GroupId>,
    /// No state on which the part rests has a higher version, whether or not it has results.
    pub version: u64,
}

/// Why a search has come to nothing.
pub enum Ending {
    /// Its time is up, or nobody waits for it.
    Abandoned,
    /// The roster has much to read first, for which the query's project is not to pay.
    Unlisted,
    /// More groups have changed than a snapshot can hold.
    Overrun,
    /// A group has changed on both sides of the cursor.
    Breaking,
    /// In each of these shards, this disk no longer has some group's state at the query's time.
    Forgotten(Vec<Shard>),
    Damaged(GroupId),
    Failed(Error),
}

impl Ending {
    /// The ending for an error in reading this group.
    pub fn of(group: GroupId) -> impl Fn(Error) -> Ending {
        move |error| {
            if matches!(error, Error::GroupDamaged(_)) {
                Ending::Damaged(group)
            } else {
                Ending::Failed(error)
            }
        }
    }
}

/// The groups of a shard that this disk has anything of.
pub fn groups_of(store: &Store, shard: Shard, shards: u16) -> Result<Vec<GroupId>, Ending> {
    let ((first, last), mut groups) = (shard.bounds(shards), Vec::new());
    let mut note = |group, _, _| {
        groups.push(group);
        ControlFlow::Continue(())
    };
    store.scan(first, last, &mut note).map_err(Ending::Failed)?;
    Ok(groups)
}

/// A search while it runs.
struct Run<'a> {
    search: &'a Search,
    session: &'a Session,
    store: &'a Store,
    meter: &'a Meter<'a>,
    is_over: &'a dyn Fn() -> bool,
    collector: Collector<'a>,
    searched: FxHashSet<GroupId>,
    /// The search goes on without these shards, only to find all that another region must cover.
    forgotten: BTreeSet<Shard>,
    found: Found,
}

impl Search {
    /// Its use of the roster.
    pub fn inquiry<'a>(&'a self, is_over: &'a dyn Fn() -> bool) -> Inquiry<'a> {
        let Shared { gatherer, store, options, .. } = &*self.shared;
        Inquiry {
            roster: &gatherer.roster,
            store,
            shards: options.protocol.shards,
            most_unread: self.most_unread,
            is_over,
        }
    }

    /// Runs it, unless `is_over` says so first, and also returns the session that has its snapshot. That is taken only here, since
    /// every write leaves a state with every snapshot, and thousands of searches may be waiting to run.
    pub fn run(&self, is_over: &dyn Fn() -> bool) -> Result<(Found, Session), Ending> {
        let begin = || Session::begin(&self.shared.store, &self.query, self.shards.clone());
        let session = &self.frozen.as_ref().map_or_else(begin, |it| it.serving(&self.query));
        let signal = || if is_over() { Signal::Abandon } else { Signal::Proceed };
        let (meter, collector) = (&Meter::new(u64::MAX, &signal), Collector::new(&self.query, self.room));
        let (store, searched, found) = (&*self.shared.store, Default::default(), Default::default());
        let forgotten = BTreeSet::new();
        let mut run =
            Run { search: self, session, store, meter, is_over, collector, searched, forgotten, found };
        let searches = if run.follow_declared()? {
            &SEARCHES[0]
        } else if run.follow_indexes()? {
            &SEARCHES[1]
        } else {
            run.scan().map(|()| &SEARCHES[2])?
        };
        searches.inc();
        // An index may be newer than the snapshot, but only in these groups.
        for group in session.watch.changed().ok_or(Ending::Overrun)? {
            run.add(group, true)?;
        }
        if !run.forgotten.is_empty() {
            return Err(Ending::Forgotten(run.forgotten.into_iter().collect()));
        }
        if let Some(earlier) = &self.earlier {
            run.compare_with(earlier)?;
        }
        Ok((Found { part: run.collector.finish(), ..run.found }, session.clone()))
    }
}

impl Run<'_> {
    fn shard_of(&self, group: GroupId) -> Shard {
        group.shard(self.search.shared.options.protocol.shards)
    }

    fn covers(&self, group: GroupId) -> bool {
        self.search.shards.contains_key(&self.shard_of(group))
    }

    fn check_time(&self) -> Result<(), Ending> {
        if self.meter.stopped().is_some() || (self.is_over)() { Err(Ending::Abandoned) } else { Ok(()) }
    }

    /// The group in a session's snapshot, and whether it has changed since.
    fn view(&self, session: &Session, group: GroupId) -> Result<(View, bool), Error> {
        let reach = if self.searched.len() < MAX_CACHED_GROUPS { Reach::Disk } else { Reach::Sweep };
        // In the other order, a write could come between the two.
        let present = self.store.view(group, reach)?;
        Ok(session.watch.earlier_state(group, reach)?.map_or((present, false), |view| (view, true)))
    }

    /// The same, and whether it is in doubt, as it is once it has changed. A group in doubt may turn out to be another project's.
    fn view_unless_foreign(&self, group: GroupId, is_in_doubt: bool) -> Result<Option<(View, bool)>, Error> {
        let read = self.view(self.session, group).and_then(|(view, has_changed)| {
            let is_in_doubt = is_in_doubt || has_changed;
            Ok((!is_in_doubt || !self.is_foreign(&view)?).then_some((view, is_in_doubt)))
        });
        Ok(self.store.unless_foreign(group, self.search.query.realm(), read)?.flatten())
    }

    /// Searches a group, unless that has been done. If it has not changed, and `is_in_doubt` is false, an index
    /// answers for its confirmation.
    fn add(&mut self, group: GroupId, is_in_doubt: bool) -> Result<(), Ending> {
        if !self.covers(group) {
            return Ok(());
        }
        let is_new = self.searched.insert(group);
        if (!is_new && !is_in_doubt) || self.forgotten.contains(&self.shard_of(group)) {
            return self.check_time();
        }
        let ending = &Ending::of(group);
        let Some((view, is_in_doubt)) = self.view_unless_foreign(group, is_in_doubt).map_err(ending)? else {
            return self.check_time();
        };
        if is_in_doubt && !self.store.is_confirmed(&view).map_err(ending)? {
            self.found.unconfirmed.push((group, view.head().applied));
        }
        if is_new {
            self.found.version = version_of(&view).map_err(ending)?.unwrap_or(0).max(self.found.version);
            let view = match self.at_its_time(view) {
                Err(Ending::Forgotten(shards)) => return self.go_on_without(shards),
                view => view?,
            };
            if let Some(wish) = self.collector.add(group, &view, self.meter).map_err(ending)? {
                self.store.grant(group, wish);
            }
        }
        self.check_time()
    }

    fn go_on_without(&mut self, shards: Vec<Shard>) -> Result<(), Ending> {
        self.forgotten.extend(shards);
        match self.forgotten.len() < self.search.shards.len() {
            true => Ok(()),
            false => Err(Ending::Forgotten(self.forgotten.iter().copied().collect())),
        }
    }

    /// Whether a group has no results in any state. An earlier state may have entities even if this one has none, and then the
    /// group's owner tells whose they were. A group that has none, such as one that version 12 has emptied, is judged by its log.
    fn is_foreign(&self, view: &View) -> Result<bool, Error> {
        let (query, group) = (&self.search.query, view.group());
        let is_past = query.time().is_some() && version_of(view)? > query.time();
        let is_ruled_out = query.rules_out(view, group)?;
        if Realm::of_group(group, view)?.is_some() || (is_ruled_out && !is_past) {
            return Ok(is_ruled_out);
        }
        let is_foreign = self.store.is_foreign(group, query.realm());
        if is_foreign || !is_past || self.store.owner(group).is_some() {
            return Ok(is_foreign);
        }
        let mut entries = self.store.logged(group, view.head().applied)?.take(ENTRIES_TO_TELL_BY);
        let owner = entries.find_map(|(_, entry)| entry.txns.iter().find_map(|txn| txn.owner()));
        Ok(owner.is_some_and(|owner| owner != query.tenant()))
    }

    /// The state that the query shows of a group that is in this one. It is confirmed if this one is.
    fn at_its_time(&mut self, view: View) -> Result<View, Ending> {
        let (time, group) = (self.search.query.time(), view.group());
        if time.is_some() && version_of(&view).map_err(Ending::of(group))? > time {
            self.found.rewound.push(group);
        }
        self.at(time, view)
    }

    fn at(&self, time: Option<u64>, view: View) -> Result<View, Ending> {
        let (Some(time), group) = (time, view.group()) else { return Ok(view) };
        let past = self.store.view_at(&view, time, self.is_over).map_err(Ending::of(group))?;
        self.check_time()?;
        past.ok_or_else(|| Ending::Forgotten(vec![self.shard_of(group)]))
    }

    /// Searches every group that may be of the query's namespace.
    fn scan(&mut self) -> Result<(), Ending> {
        self.collector.is_scanning = true;
        let (query, inquiry) = (&self.search.query, self.search.inquiry(self.is_over));
        for &shard in self.search.shards.keys() {
            let (groups, emptied_by) = inquiry.groups(shard, query.realm(), query.time().is_some())?;
            self.found.version = self.found.version.max(emptied_by);
            for group in groups {
                match self.collector.is_done() {
                    false => self.add(group, true)?,
                    true if query.time().is_some() => return Ok(()),
                    // A second round may need more groups, and its time must cover what has been acknowledged in those.
                    true => {
                        let version = self.store.view(group, Reach::Sweep).and_then(|view| version_of(&view));
                        self.found.version =
                            version.map_err(Ending::of(group))?.unwrap_or(0).max(self.found.version);
                        self.check_time()?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Searches the groups that declared indexes lead to, and returns whether those could serve the query.
    fn follow_declared(&mut self) -> Result<bool, Ending> {
        let (Search { query, shards, .. }, store) = (self.search, self.store);
        let Some((project, kind)) = query.project_and_kind() else { return Ok(false) };
        let (catalog, declared) = store.global_indexes(project, kind);
        let Some(ranges) = self.collector.declared_ranges(&declared) else { return Ok(false) };
        let Unlisted { pending, version, changed } = store.unlisted(shards.keys().copied(), query.time());
        self.found.version = self.found.version.max(version);
        if changed.is_none() && !self.add_changed_since()? {
            return Ok(false);
        }
        for (prefix, range) in &ranges {
            let merged = |entries| Merged::new(store, shards.keys().copied(), prefix, entries);
            let mut entries = merged(&range.entries);
            self.follow(range, |from| entries.take_from(from))?;
            let mut outsized = merged(&IndexRange::outsized());
            while let Some(entry) = outsized.take_from(&[])? {
                self.add(entry.group(), false)?;
            }
        }
        // Last, since the results so far keep their searches short.
        pending
            .into_iter()
            .chain(changed.into_iter().flatten())
            .try_for_each(|group| self.add(group, true))?;
        // Otherwise an index may have been dropped meanwhile.
        Ok(Arc::ptr_eq(&catalog, &store.catalog()))
    }

    /// An index in memory, if there is room for it, once the groups have been searched that it does not answer for.
    fn index_in_memory(&mut self, definition: &GlobalIndex) -> Result<Option<Arc<Index>>, Ending> {
        let (indexes, shards) = (&self.search.shared.gatherer.indexes, self.search.shards.keys().copied());
        let Some((index, receipt)) =
            indexes.current(self.search.inquiry(self.is_over), definition, shards)?
        else {
            return Ok(None);
        };
        let receipt = receipt.among(|group| self.covers(group));
        self.found.version = self.found.version.max(receipt.version);
        self.found.unconfirmed.extend(receipt.unconfirmed());
        receipt.unindexed.iter().try_for_each(|&group| self.add(group, true))?;
        self.found.receipts.push(receipt);
        Ok(Some(index))
    }

    /// Searches the groups that have changed since the query's time, if it has one. Returns whether an index could tell which those are.
    fn add_changed_since(&mut self) -> Result<bool, Ending> {
        let Some(IndexRange { index, mut entries, .. }) = self.search.query.changed_since() else {
            return Ok(true);
        };
        let Some(index) = self.index_in_memory(&index)? else { return Ok(false) };
        while let Some(entry) = index.first_in(&entries.start, &entries.end)? {
            self.add(entry.group(), true)?;
            entries.start = entry.successor();
        }
        Ok(true)
    }

    /// Searches the groups that indexes in memory lead to, and returns whether those could serve the query.
    fn follow_indexes(&mut self) -> Result<bool, Ending> {
        let Some(ranges) = self.collector.index_ranges() else { return Ok(false) };
        let mut indexes: Vec<Arc<Index>> = Vec::new();
        for range in &ranges {
            if indexes.iter().all(|index| index.definition != range.index) {
                let Some(index) = self.index_in_memory(&range.index)? else { return Ok(false) };
                indexes.push(index);
            }
        }
        if !self.add_changed_since()? {
            return Ok(false);
        }
        for range in &ranges {
            let index = indexes.iter().find(|index| index.definition == range.index);
            let index = index.expect("each range's index has been found");
            self.follow(range, |from| index.first_in(from, &range.entries.end))?;
        }
        Ok(true)
    }

    fn follow(
        &mut self,
        range: &IndexRange,
        mut first_from: impl FnMut(&[u8]) -> Result<Option<Entry>, Ending>,
    ) -> Result<(), Ending> {
        let mut from = range.entries.start.clone();
        while let Some(entry) = first_from(&from)? {
            from = match self.collector.step(range, entry.columns()) {
                Step::Stop => break,
                Step::SkipTo(position) => [&entry.columns()[..range.fixed], &position].concat(),
                Step::Search => {
                    self.add(entry.group(), false)?;
                    entry.successor()
                }
            };
        }
        Ok(())
    }

    /// Checks that the snapshot fits what the earlier batches have shown.
    fn compare_with(&mut self, earlier: &Session) -> Result<(), Ending> {
        let (query, mut carried) = (&self.search.query, (*earlier.carried).clone());
        let astride = query.only_group_astride();
        // Either batch may show the older states, since a client asks for each in whichever transaction is open.
        let (watches, mut changed) = ([&earlier.watch, &self.session.watch], FxHashSet::default());
        if !Arc::ptr_eq(watches[0], watches[1]) {
            for watch in watches {
                changed.extend(watch.changed().ok_or(Ending::Overrun)?);
            }
        }
        if earlier.time != query.time() {
            changed.extend(earlier.rewound.iter().chain(&self.found.rewound));
        }
        let may_tell = self.search.shared.directory.map().allows(Feature::ReadsOfMarksAndSharedCommits);
        let is_at_one_time = earlier.time.is_some() && earlier.time == query.time();
        let mut straddle = (may_tell && !is_at_one_time).then(Straddle::default);
        for group in changed {
            let may_be_astride = astride.is_none_or(|astride| astride == group);
            if !self.covers(group) || (!may_be_astride && straddle.is_none()) {
                continue;
            }
            let ending = &Ending::of(group);
            let Some((present, _)) = self.view_unless_foreign(group, true).map_err(ending)? else { continue };
            if let Some(straddle) = &mut straddle {
                self.note_shared_commits(earlier, &present, straddle)?;
            }
            if !may_be_astride {
                continue;
            }
            let shown = match carried.remove(&group) {
                Some(shown) => shown,
                None => Some(Arc::new(self.at(earlier.time, self.view(earlier, group).map_err(ending)?.0)?)),
            };
            let now = self.at_its_time(present)?;
            let change = query.compare(group, shown.as_deref(), &now, self.meter).map_err(ending)?;
            self.check_time()?;
            match change {
                Change::Followed => {}
                Change::Unseen => drop(carried.insert(group, shown)),
                Change::Passed => drop(carried.insert(group, None)),
                Change::Breaking => return Err(Ending::Breaking),
            }
        }
        // The earlier states are all let go if they become too many, which may have happened meanwhile.
        watches.iter().try_for_each(|watch| watch.weight().map(drop)).ok_or(Ending::Overrun)?;
        (self.found.carried, self.found.straddle) = (carried, straddle);
        Ok(())
    }

    /// Notes the transactions over several groups that lie between the last batch's state of a group and this one's, on each side of
    /// the cursor where its results differ.
    fn note_shared_commits(
        &self,
        earlier: &Session,
        present: &View,
        straddle: &mut Straddle,
    ) -> Result<(), Ending> {
        let (query, group) = (&self.search.query, present.group());
        let ending = &Ending::of(group);
        let shared = |view: &View| shared_of(view).map_err(ending);
        let version = |view: &View| Ok(version_of(view).map_err(ending)?.unwrap_or(0));
        let last = self.view(earlier, group).map_err(ending)?.0;
        let first_time = earlier.time.into_iter().chain(query.time()).min().unwrap_or(u64::MAX);
        if shared(&last)? == shared(present)? && shared(present)? <= first_time {
            return self.check_time();
        }
        let newest = if version(&last)? > version(present)? { last.clone() } else { present.clone() };
        let states = [self.at(earlier.time, last)?, self.at(query.time(), present.clone())?];
        let since = version(&states[0])?.min(version(&states[1])?);
        let latest = shared(&states[0])?.max(shared(&states[1])?);
        let mut sides = Vec::new();
        for side in [Side::Behind, Side::Ahead].into_iter().filter(|_| latest > since) {
            let digest = |state| query.digest_on(side, group, state, self.meter).map_err(ending);
            sides.extend((digest(&states[0])? != digest(&states[1])?).then_some(side));
        }
        if !sides.is_empty() {
            for versions in self.shared_commits(&newest, since, latest).map_err(ending)? {
                sides.iter().for_each(|&side| straddle.add(side, versions.clone()));
            }
        }
        self.check_time()
    }

    /// The versions of a group's shared commits after `since`, of which `latest` is the last. A head names only one, so each earlier one
    /// is taken from the state before. Where that is not to be had, one range stands for all the rest.
    fn shared_commits(
        &self,
        view: &View,
        since: u64,
        mut latest: u64,
    ) -> Result<Vec<RangeInclusive<u64>>, Error> {
        let mut found = Vec::new();
        while latest > since {
            let may_go_back = found.len() < SHARED_COMMITS_TO_TELL;
            let before = may_go_back.then(|| self.store.view_at(view, latest - 1, self.is_over));
            let Some(before) = before.transpose()?.flatten() else {
                found.push(since + 1..=latest);
                break;
            };
            found.push(latest..=latest);
            latest = shared_of(&before)?;
        }
        Ok(found)
    }
}
