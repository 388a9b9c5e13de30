//! Listing the groups of a range of ids.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};

use quorate_protocol::{AcceptorState, GroupId, Head, Shard};

use crate::Result;
use crate::engine::layout::{self, ACCEPTOR_TAG, Family, GROUP_LEN};
use crate::engine::reader::Reach;
use crate::parts::Parts;

/// Is shown a group, and says whether to go on.
pub type Visit<'a> = dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()> + 'a;

/// What one layer of the store has of a group.
#[derive(Clone, Copy, Default)]
struct Known {
    acceptor_state: Option<AcceptorState>,
    head: Option<Head>,
}

impl Known {
    fn over(self, older: Known) -> Known {
        Known { acceptor_state: self.acceptor_state.or(older.acceptor_state), head: self.head.or(older.head) }
    }

    fn show(self, group: GroupId, visit: &mut Visit<'_>) -> ControlFlow<()> {
        visit(group, self.acceptor_state.unwrap_or_default(), self.head.unwrap_or_default())
    }
}

/// Visits, in order, every group from `first` to `last` that has an acceptor state or a head. It sees each shard as
/// of one moment.
pub fn scan(parts: &Parts, first: GroupId, last: GroupId, visit: &mut Visit<'_>) -> Result<()> {
    let shards = parts.format.shards;
    for shard in (first.shard(shards).0..=last.shard(shards).0).map(Shard) {
        let (start, end) = shard.bounds(shards);
        if scan_shard(parts, shard, first.max(start)..=last.min(end), visit)?.is_break() {
            break;
        }
    }
    Ok(())
}

fn scan_shard(
    parts: &Parts,
    shard: Shard,
    range: RangeInclusive<GroupId>,
    visit: &mut Visit<'_>,
) -> Result<ControlFlow<()>> {
    let memory = parts.memory(shard.partition(parts.format.partitions));
    let (mut newest_first, mut tables) = (Vec::new(), Some(memory.tables.clone()));
    for changes in memory.change_sets().filter_map(|set| set.shards.get(&shard)) {
        for (&group, changes) in changes.groups.iter().filter(|(group, _)| range.contains(group)) {
            let head = changes.state.map(|state| state.head);
            // A group may have nothing but staged rows.
            if head.is_some() || changes.acceptor_state.is_some() {
                newest_first.push((group, Known { acceptor_state: changes.acceptor_state, head }));
            }
        }
        if changes.is_cleared {
            tables = None;
            break;
        }
    }
    drop(memory);
    let mut changed = BTreeMap::<GroupId, Known>::new();
    for (group, older) in newest_first {
        let known = changed.entry(group).or_default();
        *known = known.over(older);
    }

    let mut changed = changed.into_iter().peekable();
    // Shows the changed groups before a group of the tables, and then that group.
    let mut show = |group: GroupId, stored: Known| {
        while let Some((earlier, known)) = changed.next_if(|(changed, _)| *changed < group) {
            known.show(earlier, visit)?;
        }
        let newer = changed.next_if(|(changed, _)| *changed == group).unwrap_or_default().1;
        newer.over(stored).show(group, visit)
    };
    let (mut pending, mut flow) = (None::<(GroupId, Known)>, ControlFlow::Continue(()));
    if let Some(tables) = tables {
        let span = layout::group_span(*range.start(), *range.end());
        tables.within(Reach::Sweep).scan(Family::Groups, span, false, &mut |key, value| {
            let group = GroupId(layout::field(key, 0)?);
            if let Some((earlier, stored)) = pending.take_if(|(earlier, _)| *earlier != group) {
                flow = show(earlier, stored);
            }
            let (_, stored) = pending.get_or_insert((group, Known::default()));
            if layout::field(key, GROUP_LEN)? == [ACCEPTOR_TAG] {
                stored.acceptor_state = Some(postcard::from_bytes(value)?);
            } else {
                stored.head = Some(postcard::from_bytes(value)?);
            }
            Ok(flow)
        })?;
    }
    if let Some((group, stored)) = pending.filter(|_| flow.is_continue()) {
        flow = show(group, stored);
    }
    Ok(if flow.is_break() { flow } else { changed.try_for_each(|(group, known)| known.show(group, visit)) })
}
