//! A read, from the request to the encoded response.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_protocol::{Footprint, GroupId, Slot};
use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::head::Head;
use crate::lookup::{Sought, lookup};
use crate::mask::Mask;
use crate::ordered::Edge;
use crate::query::{Aggregation, Listing, Query, Searcher};
use crate::{Index, Invalid, Observed, Rows, Scope, group_of, layout, pb};

/// A reply takes no more entities once it is this long. One more can add 1 MiB, and some clients
/// refuse 4 MiB.
pub(crate) const FULL_REPLY: usize = 2 << 20;

const MOST_KEYS: usize = 1000;

/// A validated lookup, query or aggregation within one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    request: Request,
    observing: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Request {
    Lookup(Vec<Sought>, Option<Mask>),
    Listing(Box<Listing>),
    Aggregation(Box<Aggregation>),
}

impl Read {
    /// One read for each group that the keys name.
    pub fn lookups(
        scope: Scope,
        keys: Vec<pb::Key>,
        mask: Option<pb::PropertyMask>,
    ) -> Result<Vec<(GroupId, Read)>, Invalid> {
        require!(keys.len() <= MOST_KEYS, "a lookup has {} keys, and the most is {MOST_KEYS}", keys.len());
        let mask = Mask::parse(mask)?;
        let mut groups: BTreeMap<GroupId, Vec<Sought>> = BTreeMap::new();
        for mut key in keys {
            scope.check_own(&mut key, true)?;
            groups.entry(group_of(&key)?).or_default().push(Sought::new(&key));
        }
        Ok(groups
            .into_iter()
            .map(|(group, keys)| Read::of(group, Request::Lookup(keys, mask.clone())))
            .collect())
    }

    pub fn query(
        scope: Scope,
        partition: Option<&pb::PartitionId>,
        query: pb::Query,
        mask: Option<pb::PropertyMask>,
    ) -> Result<(GroupId, Read), Invalid> {
        let (group, listing) = Listing::parse(scope, partition, query, Mask::parse(mask)?)?;
        Ok(Read::of(group, Request::Listing(Box::new(listing))))
    }

    pub fn aggregation(
        scope: Scope,
        partition: Option<&pb::PartitionId>,
        query: pb::AggregationQuery,
    ) -> Result<(GroupId, Read), Invalid> {
        let (group, aggregation) = Aggregation::parse(scope, partition, query)?;
        Ok(Read::of(group, Request::Aggregation(Box::new(aggregation))))
    }

    fn of(group: GroupId, request: Request) -> (GroupId, Read) {
        (group, Read { request, observing: false })
    }

    /// Asks for [`Reply::observed`], as a read-write transaction needs.
    #[must_use]
    pub fn observing(self) -> Read {
        Read { observing: true, ..self }
    }

    pub fn footprint(&self) -> Footprint {
        let of_query = |query: &Query| match &query.kind {
            Some(kind) => Footprint::of([layout::footprint(&layout::kind_prefix(kind))]),
            None => Footprint::Everything,
        };
        match &self.request {
            Request::Lookup(keys, _) => {
                Footprint::of(keys.iter().map(|sought| layout::footprint(&sought.row)))
            }
            Request::Listing(listing) => of_query(&listing.query),
            Request::Aggregation(aggregation) => of_query(&aggregation.over.query),
        }
    }

    /// It asks for a handful of entities. A query that has no index may still scan many to find them.
    pub fn is_small(&self) -> bool {
        const HANDFUL: usize = 100;
        match &self.request {
            Request::Lookup(keys, _) => keys.len() <= HANDFUL,
            Request::Listing(listing) => listing.needs() <= HANDFUL,
            Request::Aggregation(aggregation) => aggregation.over.needs() <= HANDFUL,
        }
    }

    /// For a lookup, an encoded `LookupResponse` that defers all of its keys.
    pub fn deferred(&self) -> Bytes {
        let mut response = Vec::new();
        if let Request::Lookup(keys, _) = &self.request {
            keys.iter().for_each(|sought| sought.defer(&mut response));
        }
        response.into()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// An encoded `LookupResponse`, `RunQueryResponse` or `RunAggregationQueryResponse` of at most
    /// about 3 MiB, with no `transaction` or `read_time`. Protobuf merges messages joined end to end.
    pub body: Bytes,
    /// Empty unless asked for.
    pub observed: Observed,
    /// The scan was long, and this index would have served it: pass it to [`upkeep`](crate::upkeep).
    #[serde(skip)]
    pub wanted: Option<Index>,
}

/// Answers from `rows`, which show the log up to `applied`.
pub fn read<R: Rows>(rows: &R, applied: Slot, read: &Read) -> Result<Reply, R::Error> {
    let mut observed = read.observing.then(|| Observed::at(applied));
    let (body, wanted) = match &read.request {
        Request::Lookup(keys, mask) => (lookup(rows, keys, mask.as_ref(), observed.as_mut())?, None),
        Request::Listing(listing) => {
            search(rows, &mut observed, listing, |searcher, version| listing.run(searcher, version))?
        }
        Request::Aggregation(aggregation) => {
            search(rows, &mut observed, &aggregation.over, |searcher, _| aggregation.run(searcher))?
        }
    };
    Ok(Reply { body: body.into(), observed: observed.unwrap_or_default(), wanted })
}

/// `run` returns the response, and the edge at which it stopped early, if it did.
fn search<R: Rows>(
    rows: &R,
    observed: &mut Option<Observed>,
    listing: &Listing,
    run: impl FnOnce(&mut Searcher<R>, u64) -> Result<(Vec<u8>, Option<Edge>), R::Error>,
) -> Result<(Vec<u8>, Option<Index>), R::Error> {
    let head = Head::load(rows)?.unwrap_or_else(|| Head::new(Vec::new()));
    let mut searcher = Searcher::new(rows, &head.indexes);
    let (body, stopped) = run(&mut searcher, head.version)?;
    if let Some(observed) = observed {
        observed.saw_query(&mut searcher, listing.query.read_up_to(stopped))?;
    }
    Ok((body, searcher.wanted))
}
