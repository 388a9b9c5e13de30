//! A read, from the request to the encoded response.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use quorate_protocol::{Footprint, GroupId, Slot, Tenant};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::require;
use crate::head::{HeadSummary, HeadVersion};
use crate::lookup::{LookupKeys, count_earlier_replies, defer, lookup};
use crate::mask::Mask;
use crate::message::{Key, Partition};
use crate::meter::{Meter, Stopped};
use crate::ordered::Edge;
use crate::query::{
    Aggregation, Continuation, CursorNote, Explain, Extent, Habits, Listing, Overlap, Query, Searcher, Sequel,
};
use crate::scan::ScanGroupsRequest;
use crate::write::KEPT_DELETIONS;
use crate::{Check, Heed, Index, IndexRequest, Invalid, ReadSet, Rows, Scope, codec, layout, pb};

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
            Request::Lookup(..) | Request::Scan(_) | Request::Check(_) | Request::Outbox(_) => {}
        }
        self.checksum ^= codec::checksum(&self.request);
        self
    }

    /// Checks a scan, and returns what it reads of a group. That group is named with [`Read::for_group`].
    pub fn scan(scope: Scope, request: ScanGroupsRequest) -> Result<Read, Invalid> {
        request.check()?;
        Ok(Read::of(scope, GroupId::default(), Request::Scan(Box::new(request))).1)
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

    /// Whether these rows of its group, even if they are stale or wrong, show that the answer is empty in every state.
    pub fn rules_out<R: Rows>(&self, rows: &R) -> Result<bool, R::Error> {
        let Request::Scan(scan) = &*self.request else { return Ok(false) };
        scan.rules_out(rows, self.options.group)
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

    /// Asks for a [provisional](ReadSet::is_provisional) [`Reply::observed`]. A lookup may then be answered from any rows at all.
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
            Request::Scan(_) | Request::Outbox(_) => Footprint::Everything,
            Request::Check(check) => check.reads.clone(),
            Request::Listing(listing) => of_query(&listing.query),
            Request::Aggregation(aggregation) => of_query(&aggregation.over.query),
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
            Request::Lookup(..) | Request::Scan(_) | Request::Check(_) | Request::Outbox(_) => None,
            Request::Listing(listing) => listing.explain.is_none().then_some((&listing.query, true)),
            Request::Aggregation(it) => it.over.explain.is_none().then_some((&it.over.query, false)),
        }
        .filter(|(query, _)| query.history().is_none())
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        match &*self.request {
            Request::Lookup(keys, mask) => {
                keys.iter().map(|key| key.size()).sum::<usize>() + mask.as_ref().map_or(0, Mask::size)
            }
            Request::Scan(scan) => scan.encoded_len(),
            Request::Outbox(first) => size_of_val(first),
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

/// The answer to a [`Read`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    /// An encoded `LookupResponse`, `RunQueryResponse` or `RunAggregationQueryResponse` of at most
    /// [`Reply::MAX_BYTES`], with no `transaction` or `read_time`. Protobuf merges messages joined end to end.
    pub body: Bytes,
    /// What the read saw, for its transaction's commit to check. It is empty unless the read was
    /// [observing](Read::observing).
    pub observed: ReadSet,
    /// If this is set, the body is empty. It would have about this many bytes, which is more than
    /// a reply may have, or than [`Read::within`] allowed.
    pub needs_room: Option<usize>,
    /// If this is set, the body is empty. The query's earlier batches had results that this state does not have.
    pub is_other_state: bool,
    /// If this is set, the body is a batch that says `NOT_FINISHED`, and its end cursor has a blank [`CursorNote`] at
    /// this offset.
    pub unfinished: Option<usize>,
    /// What a batch has in common with the state of its query's earlier batches, if it is to be one of them.
    pub overlap: Option<Box<Overlap>>,
    /// If this is set, the body is empty. A result lies beyond the end of a query that the request may or may not continue.
    pub(crate) is_past_unclear_end: bool,
    /// If this is set, the body is empty. The query asks for the deletions since a version of which the group cannot tell.
    pub(crate) is_too_far_behind: bool,
    /// The last slot of the state that it shows.
    pub slot: Slot,
    /// The group's version in that state.
    pub version: u64,
    /// The group may have an [`Intent`](crate::Intent) in that state, for which a current read may have to wait.
    pub is_unfinished: bool,
    /// The work that the read took, as its [`Meter`] counted it.
    pub work: u64,
    /// What would have shortened the scan, if it was long.
    #[serde(skip)]
    pub wish: Option<IndexRequest>,
    /// The checksum of the request, as it was when it had been answered.
    pub(crate) request: u64,
    /// Of what the client is to be told. A reply may wait for seconds for its confirmation, and for other replies.
    pub(crate) checksum: u64,
}

impl Reply {
    /// Several clients refuse a message of over 4 MiB. This leaves room for the id of a transaction.
    pub const MAX_BYTES: usize = (4 << 20) - 1024;

    /// Gives it its checksums, once `read` has been answered.
    pub(crate) fn sealed(self, read: &Read) -> Reply {
        Reply { request: read.checksum(), checksum: self.checksum(), ..self }
    }

    fn checksum(&self) -> u64 {
        let verdicts = (
            self.needs_room,
            self.is_other_state,
            self.is_past_unclear_end,
            self.is_too_far_behind,
            &self.overlap,
        );
        xxh3_64_with_seed(
            &self.body,
            codec::checksum(&(verdicts, self.unfinished, self.slot, self.version, self.is_unfinished)),
        )
    }

    /// Fails if the reply to a query has no body, because no answer would surely be right.
    pub fn check_end(&self) -> Result<(), Invalid> {
        if self.is_too_far_behind {
            return Err(Invalid::OutOfRange(format!(
                "the group cannot tell what has been deleted since that version. It is too far behind, since only the last \
                 {KEPT_DELETIONS} deletions are kept, or it is not one of this group's. Read all the entities again"
            )));
        }
        require!(
            !self.is_past_unclear_end,
            "the start cursor is from an unfinished query that had an end cursor, and this request has none, so it is \
             unclear whether to stop there. To read that much up to an end cursor, ask for it in pages of under 4 MiB. \
             To read on beyond it, give the new query a higher limit than the old one had, or any if that had none"
        );
        Ok(())
    }

    /// Whether its query will ask for another batch.
    pub fn expects_more(&self) -> bool {
        self.unfinished.is_some() || self.overlap.as_ref().is_some_and(|overlap| overlap.is_unfinished)
    }

    /// Whether it has not changed since it was made.
    pub fn is_sound(&self) -> bool {
        self.checksum == self.checksum()
    }

    pub(crate) fn is_same_as(&self, other: &Reply) -> bool {
        let checksums = |it: &Reply| (it.request, it.checksum, it.observed.checksum());
        checksums(self) == checksums(other)
    }

    /// Whether it is sound, and the request that it answers was still what `read` was made with.
    pub fn answers(&self, read: &Read) -> bool {
        self.request == read.checksum && self.is_sound()
    }

    /// Fills in the note of an unfinished batch's end cursor, in a `copy` of the body.
    pub fn write_note(&self, copy: &mut [u8], note: &CursorNote) {
        let blank = self.unfinished.and_then(|offset| copy.get_mut(offset..)?.first_chunk_mut());
        blank.into_iter().for_each(|blank| *blank = *note);
    }

    /// The index that the read asks for, if the group has room for it.
    pub fn wanted(&self) -> Option<Index> {
        match &self.wish {
            Some(IndexRequest::Build(index)) => Some(index.clone()),
            _ => None,
        }
    }
}

/// A read that its [`Meter`] stopped.
#[derive(Debug)]
pub struct Unanswered {
    /// Why the meter stopped.
    pub why: Stopped,
    /// As in [`Reply::work`].
    pub work: u64,
    /// As in [`Reply::wish`].
    pub wish: Option<IndexRequest>,
}

/// Answers from `rows`, which show the log up to `applied`, however much work that takes. For tests and tools.
pub fn read<R: Rows>(rows: &R, applied: Slot, read: &Read) -> Result<Reply, R::Error> {
    answer(rows, applied, read, &Meter::allowing(u64::MAX))
}

/// Answers from `rows`, which show the log up to `applied`, unless `meter` stops first.
///
/// Nothing has a checksum between the rows and the reply, so the read is evaluated twice. If the two replies differ, the
/// result is one that is not [sound](Reply::is_sound). The meter counts only the first evaluation. If its owner stops the
/// second, the first reply is returned unchecked, since a check must not fail a read that has been answered in time.
pub fn read_metered<R: Rows>(
    rows: &R,
    applied: Slot,
    read: &Read,
    meter: &Meter,
) -> Result<Result<Reply, Unanswered>, R::Error> {
    let reply = answer(rows, applied, read, meter)?;
    if let Some(why) = meter.stopped() {
        return Ok(Err(Unanswered { why, work: reply.work, wish: reply.wish }));
    }
    let again = meter.again();
    let second = answer(rows, applied, read, &again)?;
    Ok(match again.stopped() {
        None if !reply.is_same_as(&second) => Ok(Reply { work: reply.work, ..Reply::default() }),
        None | Some(Stopped::Abandoned) => Ok(reply),
        Some(why @ Stopped::Work) => Err(Unanswered { why, work: reply.work, wish: reply.wish }),
    })
}

/// The reply is incomplete if `meter` has stopped.
pub(crate) fn answer<R: Rows>(
    rows: &R,
    applied: Slot,
    read: &Read,
    meter: &Meter,
) -> Result<Reply, R::Error> {
    let listing = match &*read.request {
        Request::Listing(listing) => Some(&**listing),
        Request::Aggregation(aggregation) => Some(&aggregation.over),
        _ => None,
    };
    let Some((listing, history)) = listing.and_then(|it| Some((it, it.query.history()?))) else {
        return answer_from(rows, applied, read, meter);
    };
    Ok(match listing.rows_of(history, rows, read.options.may_lag, meter)? {
        Some(made) => Reply { wish: None, ..answer_from(&made, applied, read, meter)? },
        None => {
            let HeadSummary { version, is_unfinished, .. } = HeadSummary::load(rows)?;
            let (slot, work) = (applied, meter.spent());
            Reply { is_too_far_behind: true, slot, version, is_unfinished, work, ..Reply::default() }
                .sealed(read)
        }
    })
}

fn answer_from<R: Rows>(rows: &R, applied: Slot, read: &Read, meter: &Meter) -> Result<Reply, R::Error> {
    let unread = || if read.options.is_provisional { ReadSet::default() } else { ReadSet::at(applied) };
    let mut observed = read.options.observing.then(unread);
    let plain = |body: Vec<u8>| {
        let HeadVersion { version, is_unfinished, .. } = HeadVersion::load(rows)?;
        Ok::<_, R::Error>(Reply { body: body.into(), version, is_unfinished, ..Reply::default() })
    };
    let reply = match &*read.request {
        Request::Lookup(keys, mask) => {
            match lookup(
                rows,
                keys,
                mask.as_ref(),
                (read.options.room, read.options.in_parts),
                meter,
                observed.as_mut(),
            )? {
                Ok(body) => plain(body)?,
                Err(needed) => Reply { needs_room: Some(needed), ..Reply::default() },
            }
        }
        Request::Scan(scan) => plain(scan.answer(rows, read.options.group, read.options.room, meter)?)?,
        Request::Outbox(first) => plain(crate::queue::read_page(rows, *first, meter)?)?,
        Request::Check(check) => check.answer(rows, meter)?,
        Request::Listing(listing) => {
            search(rows, applied, meter, &mut observed, listing, false, |searcher, version| {
                listing.answer(searcher, version, &read.options.sequel)
            })?
        }
        Request::Aggregation(aggregation) => {
            search(rows, applied, meter, &mut observed, &aggregation.over, true, |searcher, _| {
                let (body, stopped) = aggregation.run(searcher)?;
                Ok((Reply { body, ..Reply::default() }, stopped))
            })?
        }
    };
    Ok(Reply { observed: observed.unwrap_or_default(), slot: applied, work: meter.spent(), ..reply }
        .sealed(read))
}

/// `run` returns the response, and the edge at which it stopped early, if it did.
fn search<R: Rows>(
    rows: &R,
    applied: Slot,
    meter: &Meter,
    observed: &mut Option<ReadSet>,
    listing: &Listing,
    is_aggregation: bool,
    run: impl FnOnce(&mut Searcher<R>, u64) -> Result<(Reply, Option<Edge>), R::Error>,
) -> Result<Reply, R::Error> {
    let head = HeadSummary::load(rows)?;
    let mut searcher = Searcher::new(rows, &head.indexes, meter);
    searcher.explain = listing.explain;
    let (reply, stopped) = run(&mut searcher, head.version)?;
    let reply = searcher.figures.explain(listing.explain, is_aggregation, reply);
    if let Some(observed) =
        observed.as_mut().filter(|_| meter.stopped().is_none() && listing.explain != Some(Explain::Plan))
    {
        match listing.query.history() {
            Some(_) => observed.add_all_under(&listing.query, applied),
            None => observed.add_query(&mut searcher, listing.query.read_up_to(stopped), applied)?,
        }
    }
    Ok(Reply { wish: searcher.wish, version: head.version, is_unfinished: head.is_unfinished, ..reply })
}
