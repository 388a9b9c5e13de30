//! A read of one group, as it is checked and handed on. `evaluate.rs` makes its [`Reply`].

mod bustle;
mod evaluate;
mod period;
mod reply;
mod shared;

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use quorate_protocol::{Footprint, GroupId, Tenant};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::bustle::Bustle;
pub use self::evaluate::{Unanswered, compare_evaluations, evaluate_once, read, read_metered};
pub use self::period::Period;
pub use self::reply::Reply;
pub use self::shared::shared_of;
use crate::error::require;
use crate::lookup::{LookupKeys, count_earlier_replies, defer};
use crate::mask::Mask;
use crate::message::{Key, Partition};
use crate::query::{
    Aggregation, Continuation, Explain, Extent, Habits, History, Listing, Outline, Overlap, Query, Sequel,
};
use crate::queue::{Underway, has_ever_sent};
use crate::scan::ScanGroupsRequest;
use crate::{Check, Heed, Invalid, Rows, Scope, codec, layout, pb};

const MAX_KEYS: usize = 1000;

/// A validated lookup, query or aggregation within one group.
///
/// Two reads that are equal have the same answer in the same state of the same group, so a read can be the key
/// of a cache.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Read {
    /// The request is shared, since a read is handed from thread to thread and can be large.
    request: Arc<Request>,
    options: Options,
    /// The checksums of the request and of the options, as those were made, joined by an exclusive or.
    checksum: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Options {
    group: GroupId,
    tenant: Tenant,
    /// The client has asked for a snapshot read.
    may_lag: bool,
    observing: bool,
    /// What it observes is provisional.
    is_provisional: bool,
    /// The most bytes that a lookup's reply may have.
    room: usize,
    /// A lookup may defer some of its keys.
    in_parts: bool,
    /// What a query's batch must have in common with its earlier ones.
    sequel: Sequel,
}

#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Request {
    Lookup(LookupKeys, Option<Mask>),
    Listing(Box<Listing>),
    Aggregation(Box<Aggregation>),
    Scan(Box<ScanGroupsRequest>),
    Check(Box<Check>),
    Outbox(GroupId),
    /// Since version 13.
    Underway(Box<Underway>),
    /// Since version 14.
    LastSharedCommit,
    /// Since version 14. It has the running time.
    Bustle(u64),
}

impl Read {
    /// Checks a lookup, and returns one read for each group that its keys name.
    pub fn lookups(
        scope: Scope,
        keys: Vec<pb::Key>,
        mask: Option<pb::PropertyMask>,
    ) -> Result<Vec<(GroupId, Read)>, Invalid> {
        let encoded = Vec::from_iter(keys.iter().map(Message::encode_to_vec));
        Read::parse_lookups(scope, &Vec::from_iter(encoded.iter().map(Vec::as_slice)), mask)
    }

    /// Does the same as [`Read::lookups`] for encoded keys, without decoding them.
    ///
    /// It also fails for the unusual encodings that protobuf allows, such as those with unknown fields. So after
    /// an error the caller must decode the request, encode it again, and take the answer for that.
    pub fn parse_lookups(
        scope: Scope,
        keys: &[&[u8]],
        mask: Option<pb::PropertyMask>,
    ) -> Result<Vec<(GroupId, Read)>, Invalid> {
        require!(keys.len() <= MAX_KEYS, "a lookup has {} keys, and the most is {MAX_KEYS}", keys.len());
        let (mask, earlier_replies) = (Mask::parse(mask)?, count_earlier_replies(keys)?);
        let mut groups: SmallVec<[(GroupId, LookupKeys, usize); 1]> = SmallVec::new();
        for key in keys {
            let mut key = Key::parse(key)?;
            scope.check_own(&mut key, true)?;
            let group = key.group()?;
            let place = groups.binary_search_by_key(&group, |(group, ..)| *group).unwrap_or_else(|place| {
                groups.insert(place, (group, LookupKeys::default(), groups.len()));
                place
            });
            groups[place].1.push(&key);
        }
        // No order is promised, but programs that look up several roots rely on getting their own.
        groups.sort_unstable_by_key(|&(.., turn)| turn);
        let mut reads = Vec::with_capacity(groups.len());
        for (group, keys, _) in &mut groups {
            keys.earlier_replies = earlier_replies;
            reads.push(Read::of(scope, *group, Request::Lookup(std::mem::take(keys), mask.clone())));
        }
        Ok(reads)
    }

    /// Checks a query, and returns its ancestor's group with the read.
    pub fn query(
        scope: Scope,
        partition: Option<&pb::PartitionId>,
        query: pb::Query,
        mask: Option<pb::PropertyMask>,
    ) -> Result<(GroupId, Read), Invalid> {
        Read::parse_query(scope, partition, &query.encode_to_vec(), mask, Habits::default())
    }

    /// Does the same as [`Read::query`] for an encoded query of a client with these habits, without decoding it. After an error, the caller
    /// must try again as for [`Read::parse_lookups`].
    pub fn parse_query(
        scope: Scope,
        partition: Option<&pb::PartitionId>,
        query: &[u8],
        mask: Option<pb::PropertyMask>,
        habits: Habits,
    ) -> Result<(GroupId, Read), Invalid> {
        let (group, listing) =
            Listing::parse(scope, partition.map(Partition::from), Extent::Group, query, Mask::parse(mask)?)?;
        Ok(Read::of(scope, group, Request::Listing(Box::new(listing.continued(habits)))))
    }

    /// Checks an aggregation query, and returns its ancestor's group with the read.
    pub fn aggregation(
        scope: Scope,
        partition: Option<&pb::PartitionId>,
        query: pb::AggregationQuery,
    ) -> Result<(GroupId, Read), Invalid> {
        let (group, aggregation) =
            Aggregation::parse(scope, partition.map(Partition::from), Extent::Group, query)?;
        Ok(Read::of(scope, group, Request::Aggregation(Box::new(aggregation))))
    }

    /// Makes a query or an aggregation that has just been checked explain itself.
    #[must_use]
    pub fn explaining(mut self, explain: Explain) -> Read {
        self.checksum ^= codec::checksum(&self.request);
        match Arc::get_mut(&mut self.request).expect("nobody shares a new read") {
            Request::Listing(listing) => listing.explain = Some(explain),
            Request::Aggregation(aggregation) => aggregation.over.explain = Some(explain),
            Request::Lookup(..)
            | Request::Scan(_)
            | Request::Check(_)
            | Request::Outbox(_)
            | Request::Underway(_)
            | Request::LastSharedCommit
            | Request::Bustle(_) => {}
        }
        self.checksum ^= codec::checksum(&self.request);
        self
    }

    /// Checks a scan, and returns what it reads of a group. That group is named with [`Read::for_group`].
    pub fn scan(scope: Scope, request: ScanGroupsRequest) -> Result<Read, Invalid> {
        request.check()?;
        Ok(Read::of(scope, GroupId::default(), Request::Scan(Box::new(request))).1)
    }

    /// The same for the letters in the outboxes of a scan's groups, whatever its kind. See [`Posted`](crate::scan::Posted).
    pub fn letters(scope: Scope, mut request: ScanGroupsRequest) -> Result<Read, Invalid> {
        request.check()?;
        let from = std::mem::take(&mut request.start_message);
        let letters = Underway::Letters(Box::new(ScanGroupsRequest { kind: String::new(), ..request }), from);
        Ok(Read::of(scope, GroupId::default(), Request::Underway(Box::new(letters))).1)
    }

    /// The read of a receiver's mark for a sender.
    pub fn mark(tenant: Tenant, receiver: GroupId, sender: GroupId) -> Read {
        Read::of_tenant(tenant, receiver, Request::Underway(Box::new(Underway::Mark(sender)))).1
    }

    /// Checks a scan's request for the [marks](crate::scan::Marks) of an encoded key's group, and returns that group with the read.
    pub fn marks(scope: Scope, key: &[u8], request: &ScanGroupsRequest) -> Result<(GroupId, Read), Invalid> {
        request.check()?;
        let mut key = Key::parse(key)?;
        scope.check_own(&mut key, true)?;
        let marks = Underway::Marks(request.start_message.clone());
        Ok(Read::of(scope, key.group()?, Request::Underway(Box::new(marks))))
    }

    /// The read that makes a check for this project.
    pub fn check(tenant: Tenant, group: GroupId, check: Check) -> Read {
        Read::of_tenant(tenant, group, Request::Check(Box::new(check))).1
    }

    /// The cluster's own read of a page of a group's outbox, from this receiver on. See [`OutboxPage`](crate::OutboxPage).
    pub fn outbox(sender: GroupId, first: GroupId) -> Read {
        Read::of_tenant(Tenant::default(), sender, Request::Outbox(first)).1.lagging()
    }

    /// What it does about an intent, if it is current.
    pub fn heed(&self) -> Heed {
        if let Request::Check(check) = &*self.request { check.heed } else { Heed::Wait }
    }

    /// Whether it is a scan that has an answer only in groups with letters or intents.
    pub fn scans_outboxes(&self) -> bool {
        matches!(&*self.request, Request::Scan(scan) if scan.is_of_outboxes())
    }

    /// Whether these rows of its group, even if they are stale or wrong, show that the answer is empty in every state.
    pub fn rules_out<R: Rows>(&self, rows: &R) -> Result<bool, R::Error> {
        match &*self.request {
            Request::Scan(scan) => scan.rules_out(rows, self.options.group),
            Request::Underway(it) => match &**it {
                Underway::Letters(scan, _) => scan.rules_out(rows, self.options.group),
                Underway::Mark(_) | Underway::Marks(_) => Ok(false),
            },
            _ => Ok(false),
        }
    }

    /// Whether this true state of its group shows that the answer was empty in all earlier ones, which are then not needed.
    pub fn was_always_empty<R: Rows>(&self, rows: &R) -> Result<bool, R::Error> {
        let lists_letters =
            matches!(&*self.request, Request::Underway(it) if matches!(**it, Underway::Letters(..)));
        Ok(lists_letters && !has_ever_sent(rows)?)
    }

    fn of(scope: Scope, group: GroupId, request: Request) -> (GroupId, Read) {
        Read::of_tenant(scope.tenant(), group, request)
    }

    fn of_tenant(tenant: Tenant, group: GroupId, request: Request) -> (GroupId, Read) {
        let options = Options {
            group,
            tenant,
            may_lag: false,
            observing: false,
            is_provisional: false,
            room: Reply::MAX_BYTES,
            in_parts: false,
            sequel: Sequel::Unchecked,
        };
        let read = Read { request: Arc::new(request), options, checksum: 0 };
        (group, Read { checksum: read.checksum(), ..read })
    }

    fn checksum(&self) -> u64 {
        codec::checksum(&self.request) ^ codec::checksum(&self.options)
    }

    /// Changes the options. If they had changed by themselves before, the checksum stays wrong.
    fn with(mut self, change: impl FnOnce(&mut Options)) -> Read {
        self.checksum ^= codec::checksum(&self.options);
        change(&mut self.options);
        self.checksum ^= codec::checksum(&self.options);
        self
    }

    /// Whether it was made for this group, and if `is_lagging`, for a state that may lag.
    pub fn is_meant_for(&self, group: GroupId, is_lagging: bool) -> bool {
        self.options.group == group && (self.options.may_lag || !is_lagging)
    }

    /// The same read for another group, which is one that no key leads to.
    #[must_use]
    pub fn for_group(self, group: GroupId) -> Read {
        self.with(|options| options.group = group)
    }

    /// Notes that the client accepts a state that lags.
    #[must_use]
    pub fn lagging(self) -> Read {
        self.with(|options| options.may_lag = true)
    }

    /// The project that asks for the read.
    pub fn tenant(&self) -> Tenant {
        self.options.tenant
    }

    /// Makes a lookup answer with [`Reply::needs_room`] instead of a body of more than `bytes`.
    #[must_use]
    pub fn within(self, bytes: usize) -> Read {
        self.with(|options| options.room = bytes.min(Reply::MAX_BYTES))
    }

    /// The bytes that [`Read::within`] has allowed.
    pub fn room(&self) -> usize {
        self.options.room
    }

    /// Whether it is [lagging](Read::lagging).
    pub fn may_lag(&self) -> bool {
        self.options.may_lag
    }

    /// Lets a lookup defer the keys that do not fit in its reply. That is right only if the client will ask for them in
    /// the same snapshot.
    #[must_use]
    pub fn in_parts(self) -> Read {
        self.with(|options| options.in_parts = true)
    }

    /// Makes a query answer with [`Reply::is_other_state`], unless its earlier batches are true of the state that it reads.
    #[must_use]
    pub fn in_one_state(self) -> Read {
        self.with(|options| options.sequel = Sequel::InOneState)
    }

    /// Asks for [`Reply::overlap`], if the state that is read is not that of the query's earlier batches.
    #[must_use]
    pub fn comparing(self) -> Read {
        self.with(|options| options.sequel = Sequel::ToCompare)
    }

    /// Makes the state of a query's earlier batches answer with only this overlap, or else with
    /// [`Reply::is_other_state`]. Any other state answers as for [`Read::in_one_state`].
    #[must_use]
    pub fn confirming(self, overlap: Box<Overlap>) -> Read {
        self.with(|options| options.sequel = Sequel::Confirming(overlap))
    }

    /// Whether a query with a [continuation](Read::continuation) may as well be a program's new query.
    pub fn may_be_new(&self) -> bool {
        matches!(&*self.request, Request::Listing(listing) if listing.may_be_new())
    }

    /// The end cursor for a batch that two states have both given, with these cursors. It names the `first` state, and ends where
    /// either has stopped, since each may have run out of work at a place of its own.
    pub fn common_cursor(&self, first: &[u8], second: &[u8]) -> Option<Vec<u8>> {
        let Request::Listing(listing) = &*self.request else { return None };
        listing.common_cursor(first, second)
    }

    /// For a query that asks for the rest after an unfinished batch, what that batch's cursor says.
    pub fn continuation(&self) -> Option<&Continuation> {
        match &*self.request {
            Request::Listing(listing) => listing.continuation.as_ref(),
            _ => None,
        }
    }

    /// Asks for [`Reply::observed`], as a read-write transaction needs.
    #[must_use]
    pub fn observing(self) -> Read {
        self.with(|options| options.observing = true)
    }

    /// Asks for a [provisional](crate::ReadSet::is_provisional) [`Reply::observed`]. A lookup may then be answered from any rows at all.
    #[must_use]
    pub fn provisional(self) -> Read {
        self.with(|options| (options.observing, options.is_provisional) = (true, true))
    }

    /// What the read may look at. It need not wait for a write whose footprint does not overlap this.
    pub fn footprint(&self) -> Footprint {
        let of_query = |query: &Query| match &query.kind {
            Some(kind) if query.history().is_none() => {
                Footprint::of([layout::footprint(&layout::kind_prefix(kind))])
            }
            _ => Footprint::Everything,
        };
        match &*self.request {
            Request::Lookup(keys, _) => {
                Footprint::of(keys.iter().map(|sought| layout::footprint(sought.row)))
            }
            Request::Scan(_)
            | Request::Outbox(_)
            | Request::Underway(_)
            | Request::LastSharedCommit
            | Request::Bustle(_) => Footprint::Everything,
            Request::Check(check) => check.reads.clone(),
            Request::Listing(listing) => of_query(&listing.query),
            Request::Aggregation(aggregation) => of_query(&aggregation.over.query),
        }
    }

    /// Whether its answer is made of the group's version. That also rises when no entity changes, as when a message is sent, so
    /// neither a footprint nor a read set covers it.
    pub fn shows_version(&self) -> bool {
        self.listing().is_some_and(|it| it.query.history() == Some(History::Version))
    }

    /// If it asks what has been deleted since some version of a written group, that version.
    pub fn follows_from(&self) -> Option<u64> {
        let listing = self.listing().filter(|it| it.query.history() == Some(History::Deletions))?;
        Some(listing.query.since()).filter(|&since| since > crate::head::UNWRITTEN)
    }

    fn listing(&self) -> Option<&Listing> {
        match &*self.request {
            Request::Listing(listing) => Some(listing),
            Request::Aggregation(aggregation) => Some(&aggregation.over),
            _ => None,
        }
    }

    /// Whether its answer may be kept as a [`CachedListing`](crate::CachedListing).
    pub fn is_cacheable(&self) -> bool {
        self.cacheable_query().is_some()
    }

    /// Its listing, if a kept answer can be [patched](crate::CachedListing::patched).
    pub(crate) fn patchable(&self) -> Option<&Listing> {
        let Request::Listing(listing) = &*self.request else { return None };
        listing.shows_its_rows().then_some(listing)
    }

    /// The query of such a read, and whether its response ends with the group's version.
    pub(crate) fn cacheable_query(&self) -> Option<(&Query, bool)> {
        match &*self.request {
            _ if self.options.observing || self.continuation().is_some() => None,
            Request::Lookup(..)
            | Request::Scan(_)
            | Request::Check(_)
            | Request::Outbox(_)
            | Request::Underway(_)
            | Request::LastSharedCommit
            | Request::Bustle(_) => None,
            Request::Listing(listing) => listing.explain.is_none().then_some((&listing.query, true)),
            Request::Aggregation(it) => it.over.explain.is_none().then_some((&it.over.query, false)),
        }
        .filter(|(query, _)| query.history().is_none())
    }

    /// Its shape.
    pub fn outline(&self) -> Outline<'_> {
        match &*self.request {
            Request::Lookup(..) => Outline::named("lookup"),
            Request::Listing(listing) => Outline::of("query", &listing.query),
            Request::Aggregation(aggregation) => Outline::of("aggregation", &aggregation.over.query),
            Request::Scan(_) => Outline::named("scan of groups"),
            _ => Outline::named("check for a transaction or a queue"),
        }
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        match &*self.request {
            Request::Lookup(keys, mask) => {
                keys.iter().map(|key| key.size()).sum::<usize>() + mask.as_ref().map_or(0, Mask::size)
            }
            Request::Scan(scan) => scan.encoded_len(),
            Request::Outbox(first) => size_of_val(first),
            Request::LastSharedCommit | Request::Bustle(_) => 0,
            Request::Underway(it) => postcard::experimental::serialized_size(it).unwrap_or(0),
            Request::Check(check) => postcard::experimental::serialized_size(check).unwrap_or(0),
            Request::Listing(listing) => listing.size(),
            Request::Aggregation(aggregation) => aggregation.size(),
        }
    }

    /// Whether it names its entities by their keys.
    pub fn is_lookup(&self) -> bool {
        self.keys().is_some()
    }

    fn keys(&self) -> Option<&LookupKeys> {
        match &*self.request {
            Request::Lookup(keys, _) => Some(keys),
            _ => None,
        }
    }

    /// For a lookup, how many bytes its keys take in a response that defers them.
    pub fn deferred_size(&self) -> usize {
        self.keys().into_iter().flat_map(LookupKeys::iter).map(|sought| sought.deferred_size()).sum()
    }

    /// An encoded `LookupResponse` that defers all keys of these lookups, which come from one request.
    pub fn defer_all<'a>(reads: impl IntoIterator<Item = &'a Read>) -> Bytes {
        let (mut groups, mut response) = (reads.into_iter().filter_map(Read::keys).peekable(), Vec::new());
        let earlier_replies = groups.peek().map_or(0, |keys| keys.earlier_replies);
        defer(groups.flat_map(LookupKeys::iter), earlier_replies, &mut response);
        response.into()
    }
}
