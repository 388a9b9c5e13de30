//! Compares what clients were told with the states that the groups have had. It knows nothing of locks.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::groups::{Groups, Write, state_at};
use super::works::Work;

pub fn judge(works: &[Rc<Work>], writes: &[Vec<Write>]) -> Result<(), String> {
    // Each pair says that one work comes before another in the serial order. One that has not committed counts with its reads.
    let mut order =
        BTreeSet::from_iter(writes.iter().flat_map(|it| it.windows(2)).map(|it| (it[0].by, it[1].by)));
    for (number, work) in works.iter().enumerate() {
        let require =
            |holds: bool, otherwise| holds.then_some(()).ok_or_else(|| format!("{} {otherwise}", work.name));
        let versions =
            Vec::from_iter(writes.iter().flatten().filter(|it| it.by == number).map(|it| it.version));
        let (version, acknowledged) = (versions.first().copied(), work.acknowledged.get());
        require([0, work.writes.len()].contains(&versions.len()), "has applied in part, or twice")?;
        require(version.is_none() || !work.is_denied.get(), "was denied, and has applied")?;
        require(versions.iter().all(|&it| Some(it) == version), "has several versions")?;
        let times = writes.iter().flatten().filter(|it| it.by == number).map(|it| it.request_time);
        require(BTreeSet::from_iter(times).len() <= 1, "has several request times")?;
        require(
            acknowledged.is_none_or(|(_, told)| Some(told) == version),
            "has not applied as it was told",
        )?;
        // An outcome does not say under which offset it was stamped, so a second node can only guess that.
        let told = work.time.get().filter(|_| work.runs.get() == 1);
        let mut stored = writes.iter().flatten().filter(|it| it.by == number).map(|it| it.time);
        require(
            told.is_none_or(|told| stored.all(|it| it == told)),
            "has stored another time than it was told",
        )?;
        for &(group, shown) in work.shown.borrow().iter() {
            require(
                version.is_none() || version > shown.map(|it| it.version),
                "is no newer than what it has read",
            )?;
            let next = writes[group].iter().position(|&it| Some(it) == shown).map_or(0, |place| place + 1);
            order.extend(shown.map(|shown| (shown.by, number)));
            order.extend(writes[group].get(next).filter(|it| it.by != number).map(|it| (number, it.by)));
        }
        let end = acknowledged
            .map(|(time, _)| time)
            .or(version.is_none().then(|| work.last_read.get().max(work.begun)));
        let later = works.iter().enumerate().filter(|(_, other)| end.is_some_and(|end| end < other.begun));
        order.extend(later.map(|(other, _)| (number, other)));
    }
    while !order.is_empty() {
        let (preceded, before) = (BTreeSet::from_iter(order.iter().map(|&(_, later)| later)), order.len());
        order.retain(|(earlier, _)| preceded.contains(earlier));
        if order.len() == before {
            return Err(format!("no serial order fits {}", works[order.first().unwrap().0].name));
        }
    }
    Ok(())
}

/// A group's writes must have the numbers from 1 on, and its counter must always be the last of them.
pub fn judge_numbers(groups: &Groups) -> Result<(), String> {
    let is_dense = |writes: &Vec<Write>| (1..).zip(writes).all(|(number, it)| it.number == Some(number));
    let holds = !groups.has_numbers || (!groups.has_miscounted && groups.writes.iter().all(is_dense));
    holds.then_some(()).ok_or("a number is missing, or has been given twice".into())
}

/// Versions alone must tell the serial order, and the state at a time must never change once it has been read.
pub fn judge_times(works: &[Rc<Work>], Groups { writes, cuts, .. }: &Groups) -> Result<(), String> {
    for &Write { by, version, .. } in writes.iter().flatten() {
        if works[by]
            .shown
            .borrow()
            .iter()
            .any(|&(group, shown)| state_at(&writes[group], version - 1) != shown)
        {
            return Err(format!("{} is above a write that it has missed", works[by].name));
        }
    }
    let is_lasting = |&(time, group, shown): &(_, usize, _)| state_at(&writes[group], time) == shown;
    cuts.iter().all(is_lasting).then_some(()).ok_or("a time that was read has gained a write".into())
}
