//! Reading what the protocol keeps about groups.

use std::ops::ControlFlow;

use quorate_protocol::{AcceptorState, GroupId, Head, Stored};

use crate::Result;
use crate::engine::{Engine, Reach};
use crate::layout::{self, Family, GROUP_LEN, PLEDGE_TAG};

pub fn load(engine: &Engine, group: GroupId, reach: Reach) -> Result<Stored> {
    let snapshot = engine.db.snapshot();
    let reader = engine.at(&snapshot, reach);
    let pledge: AcceptorState =
        reader.record(Family::Groups, &layout::pledge_key(group))?.unwrap_or_default();
    let head = reader.head(group)?;
    let mut votes = Vec::new();
    if pledge.highest > head.applied {
        let key = |slot| layout::slot_key(group, slot).to_vec();
        reader.each(Family::Votes, key(head.applied.next())..key(pledge.highest.next()), |_, vote| {
            votes.push(postcard::from_bytes(vote)?);
            Ok(())
        })?;
    }
    Ok(Stored { acceptor: pledge, head, votes })
}

pub fn scan(
    engine: &Engine,
    first: GroupId,
    last: GroupId,
    visit: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
) -> Result<()> {
    // A pledge that is waiting to see whether its group's head comes next.
    let mut pending: Option<(GroupId, AcceptorState)> = None;
    engine.latest(Reach::Sweep).scan(
        Family::Groups,
        layout::group_span(first, last),
        false,
        &mut |key, value| {
            let group = GroupId(layout::field(key, 0)?);
            if let Some((earlier, pledge)) = pending.take_if(|(earlier, _)| *earlier != group)
                && visit(earlier, pledge, Head::default()).is_break()
            {
                return Ok(ControlFlow::Break(()));
            }
            if layout::field(key, GROUP_LEN)? == [PLEDGE_TAG] {
                pending = Some((group, postcard::from_bytes(value)?));
                return Ok(ControlFlow::Continue(()));
            }
            let pledge = pending.take().unwrap_or_default().1;
            Ok(visit(group, pledge, postcard::from_bytes(value)?))
        },
    )?;
    if let Some((group, pledge)) = pending {
        let _ = visit(group, pledge, Head::default());
    }
    Ok(())
}
