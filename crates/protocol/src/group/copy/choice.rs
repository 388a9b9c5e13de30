//! A replica that has missed an operator's order still keeps its copy aside before the chosen one replaces it.
//!
//! A state is sent to a replica that lags once it is confirmed, and a choice confirms any state. So each copy names the last
//! [`Choice`] that it goes back to, and is kept aside before a state with another name replaces it. A replica learns the name from
//! the operator, from the testimony that confirms its copy, or with a state that it installs.
//!
//! The name is saved apart from the rows. So that no crash parts the two, it is durable before the rows are replaced, and before
//! they give up the entries of the slots that the choice has confirmed.
//! Script: divergence/a_replica_that_has_missed_an_order_keeps_its_copy_aside

use super::OwnCopy;
use crate::context::Cx;
use crate::group::IdleGroup;
use crate::{Choice, Confirmed, Digest, Record, Slot};

impl IdleGroup {
    pub fn is_choice_saved(&self, cx: &Cx) -> bool {
        self.choice_written <= cx.env.writer.synced()
    }
}

impl OwnCopy<'_> {
    /// Takes note of the choice that the copy goes back to.
    pub(super) fn note_choice(&mut self, cx: &mut Cx, choice: Choice) {
        if choice != self.state.acceptor.choice {
            self.state.acceptor.choice = self.arriving_choice.map_or(choice, |arriving| choice.or(arriving));
            (self.state.written, self.state.choice_written) = (cx.env.writer.open(), cx.env.writer.open());
            cx.env.writer.write(cx.env.now, Record::AcceptorState(self.id, self.state.acceptor));
        }
    }

    /// Whether a state that goes back to that choice may be installed yet. A crash may leave either copy, so the disk must
    /// first have a name that is true of both.
    pub fn prepare_for_choice(&mut self, cx: &mut Cx, arriving: Choice) -> bool {
        let own = self.state.acceptor.choice;
        if !own.is_same_as(arriving) {
            self.note_choice(cx, own.or(arriving));
        }
        self.state.is_choice_saved(cx)
    }

    /// Takes the name of the state that has been installed. If that is the very state which was confirmed here, it stays confirmed,
    /// and so still rests on this replica's choice, of which its source may know nothing.
    /// Script: divergence/a_chosen_copy_that_is_repaired_from_its_like_still_names_the_choice
    pub fn note_arrival(&mut self, cx: &mut Cx, slot: Slot, digest: Option<Digest>) {
        let Some(arrived) = self.arriving_choice.take() else { return };
        let own = self.state.acceptor;
        let stays_confirmed = digest.is_none_or(|digest| own.confirmed == Confirmed { slot, digest });
        self.note_choice(cx, if stays_confirmed { arrived.max(own.choice) } else { arrived });
    }
}
