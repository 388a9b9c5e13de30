//! Answering a read from a group's rows.

use quorate_protocol::Slot;

use super::{Read, Reply, Request};
use crate::head::{HeadSummary, HeadVersion};
use crate::lookup::lookup;
use crate::meter::{Meter, Stopped};
use crate::ordered::Edge;
use crate::query::{Explain, Listing, Searcher};
use crate::{IndexRequest, ReadSet, Rows};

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
/// result is one that is not [sound](Reply::is_sound). The meter counts only the first evaluation.
pub fn read_metered<R: Rows>(
    rows: &R,
    applied: Slot,
    read: &Read,
    meter: &Meter,
) -> Result<Result<Reply, Unanswered>, R::Error> {
    match evaluate_once(rows, applied, read, meter)? {
        Ok(reply) => Ok(compare_evaluations(reply, evaluate_once(rows, applied, read, &meter.again())?)),
        unanswered => Ok(unanswered),
    }
}

/// One of the two evaluations of [`read_metered`].
pub fn evaluate_once<R: Rows>(
    rows: &R,
    applied: Slot,
    read: &Read,
    meter: &Meter,
) -> Result<Result<Reply, Unanswered>, R::Error> {
    let reply = answer(rows, applied, read, meter)?;
    Ok(match meter.stopped() {
        Some(why) => Err(Unanswered { why, work: reply.work, wish: reply.wish }),
        None => Ok(reply),
    })
}

/// What comes of both.
pub fn compare_evaluations(first: Reply, second: Result<Reply, Unanswered>) -> Result<Reply, Unanswered> {
    match second {
        Ok(second) if first.is_same_as(&second) => Ok(first),
        Ok(_) => Ok(Reply { work: first.work, ..Reply::default() }),
        Err(Unanswered { why, .. }) => Err(Unanswered { why, work: first.work, wish: first.wish }),
    }
}

/// The reply is incomplete if `meter` has stopped.
pub(crate) fn answer<R: Rows>(
    rows: &R,
    applied: Slot,
    read: &Read,
    meter: &Meter,
) -> Result<Reply, R::Error> {
    let Some((listing, history)) = read.listing().and_then(|it| Some((it, it.query.history()?))) else {
        return answer_from(rows, applied, read, meter);
    };
    Ok(match listing.rows_of(history, rows, read.options.may_lag, meter)? {
        Some(made) => Reply { wish: None, ..answer_from(&made, applied, read, meter)? },
        None => {
            let HeadSummary { version, is_unfinished, .. } = HeadSummary::load(rows)?;
            let (slot, work) = (applied, meter.spent());
            Reply { slot, version, is_unfinished, work, ..Reply::default() }.out_of_range(read)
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
                Err(needed) => Reply { needs_room: Some(needed), ..plain(Vec::new())? },
            }
        }
        Request::Scan(scan) => plain(scan.answer(rows, read.options.group, read.options.room, meter)?)?,
        Request::Outbox(first) => plain(crate::queue::read_page(rows, *first, meter)?)?,
        Request::Underway(it) => plain(it.answer(rows, read.options.group, meter)?)?,
        Request::LastSharedCommit => plain(super::shared::answer(rows, read.tenant())?)?,
        Request::Bustle(now) => plain(super::Bustle::of(rows, *now)?.0.to_le_bytes().into())?,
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
