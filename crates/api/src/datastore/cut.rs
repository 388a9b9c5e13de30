//! A lookup of several groups outside a transaction. It shows all of each transaction or none, by a [`Cut`].

use std::cell::RefCell;
use std::collections::BTreeMap;

use quorate_call::errors;
use quorate_call::message::Message;
use quorate_entity::{Period, Read, Reply};
use quorate_node::{Cut, Error};
use quorate_protocol::GroupId;
use quorate_route::Vantage;
use quorate_worker::{Consistency, ReadRequest, SnapshotUse};
use tonic::Status;

use super::Call;
use super::deferred::shown_by;
use super::read::Reads;

/// So often the groups are read again, if their time cannot be closed.
const MAX_REPEATS: usize = 8;

type Answers = BTreeMap<GroupId, Reply>;

/// A reply, and the answers of which it is made.
pub(super) struct Round(pub Message, pub Answers);

impl Call<'_> {
    pub(super) async fn read_groups(&self, reads: Reads, how: Consistency) -> Result<Message, Status> {
        match how {
            Consistency::At(_) => Ok(self.read_round(&reads, [how; 2], None).await?.0),
            _ => self.follow_up(&reads, how, self.read_cut(&reads, how).await?).await,
        }
    }

    /// Reads the present state of the groups. Without a majority no time can be closed, but a snapshot read may not need one.
    pub(super) async fn read_cut(&self, reads: &Reads, how: Consistency) -> Result<Round, Status> {
        let is_alone = || how == Consistency::Snapshot && self.router.replicas().lacks_a_majority();
        let (round, was_alone) = (self.read_round(reads, [how; 2], None).await?, is_alone());
        if was_alone && Box::pin(self.are_whole(&shown_by(&round.1))).await? {
            return Ok(round);
        }
        match self.cut(reads, how, round).await {
            Err(_) if !was_alone && is_alone() => Box::pin(self.read_cut(reads, how)).await,
            result => result,
        }
    }

    async fn cut(
        &self,
        reads: &Reads,
        how: Consistency,
        Round(message, answers): Round,
    ) -> Result<Round, Status> {
        let cut = self.router.cut_for(Period::of(answers.values()), self.deadline).await;
        let time = match cut.map_err(errors::failed_harmlessly)? {
            Cut::Needless => return Ok(Round(message, answers)),
            Cut::At(time) => Some(time),
            Cut::TooFarAhead => None,
        };
        drop(message);
        let Some(time) = time else { return Box::pin(self.read_until_unchanged(reads, answers)).await };
        Box::pin(self.read_round(reads, [how, Consistency::At(time)], Some(answers))).await
    }

    /// A transaction that one round shows has locked all its groups before the next begins, so that shows it in all of them.
    async fn read_until_unchanged(&self, reads: &Reads, mut earlier: Answers) -> Result<Round, Status> {
        for _ in 0..MAX_REPEATS {
            let versions = BTreeMap::from_iter(earlier.iter().map(|(&group, it)| (group, it.version)));
            let Round(message, answers) =
                self.read_round(reads, [Consistency::Current; 2], Some(earlier)).await?;
            if answers.iter().all(|(group, reply)| versions.get(group) == Some(&reply.version)) {
                return Ok(Round(message, answers));
            }
            earlier = answers;
        }
        Err(Status::unavailable(
            "the lookup's groups keep changing, and wrong clocks have left one of them with a version in the future. \
             Try again, or look that group up by itself.",
        ))
    }

    /// Reads the groups once. The client has `asked` for one consistency, and `how` is this round's.
    /// What an `earlier` round has deferred stays so, since its versions say nothing of those groups (bug 4822).
    async fn read_round(
        &self,
        reads: &Reads,
        [asked, how]: [Consistency; 2],
        earlier: Option<Answers>,
    ) -> Result<Round, Status> {
        let is_covered = |(group, _): &(_, Read)| earlier.as_ref().is_none_or(|it| it.contains_key(group));
        let (reads, left_out): (Reads, Reads) = reads.iter().cloned().partition(is_covered);
        let mut known = earlier.unwrap_or_default();
        known.retain(|_, reply| matches!(how, Consistency::At(time) if Period::of([&*reply]).includes(time)));
        let known = RefCell::new(known);
        let explain = |error: Error| if asked == how { error } else { error.of_a_cut() };
        let read_one = async |group, read: Read| {
            let known = known.borrow_mut().remove(&group).filter(|it| it.body.len() <= read.room());
            if let Some(reply) = known {
                return Ok(reply);
            }
            let request = self.stamped(ReadRequest::new(group, how, SnapshotUse::None, read));
            let answer = self.router.read(request, self.deadline).await;
            Ok(answer.map_err(|error| errors::failed_harmlessly(explain(error)))?.0)
        };
        let note_bytes = self.room_for_note(reads.len() + left_out.len(), asked);
        let (message, answers) =
            self.read_groups_by(reads, (&left_out, note_bytes), asked, true, read_one).await?;
        Ok(Round(message, answers.into_iter().collect()))
    }
}
