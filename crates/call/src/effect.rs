//! Whether a call that has failed may have had an effect, and the words that tell its client so.
//!
//! Each step of a commit knows only what it has done itself. So the step's words are passed on only if no other step may have
//! had an effect. Otherwise only their cause is, with the words and the code that are given here.

use tonic::{Code, Status};

use super::cause::{cause_in, caused};
use super::library::Library;

/// The advice for a commit whose outcome is not known.
pub const MAY_STILL_COMMIT: &str =
    "The write may still commit. Send the same commit again; it applies at most once.";

/// The advice for a commit without a transaction id whose outcome is not known.
const MAY_APPLY_TWICE: &str = "The write may still commit, and if you send it again it may apply twice.";

/// How a message goes on after its cause, in lower case. That is how to find a cause that has only its words.
const ACCOUNTS: [&str; 5] = [
    "nothing was written",
    "nothing was done",
    "this call did nothing",
    "the write may still commit",
    "it may have committed",
];

/// What a call may have done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    /// It has written nothing, and never will.
    #[default]
    None,
    /// It may have written something, or still may.
    Possible,
}

impl Effect {
    /// Takes in the effect of a further step. Nothing lowers an effect.
    pub fn raise(&mut self, other: Effect) {
        *self = other.max(*self);
    }
}

/// How a commit without a transaction id has failed, in one group or as a whole.
#[derive(Debug)]
pub struct Failure {
    /// The error of the step that has failed.
    cause: Status,
    /// The effect on that step's group, and that on the commit's other groups.
    here: Effect,
    elsewhere: Effect,
}

impl Failure {
    /// The group is unchanged.
    pub fn certain(cause: Status) -> Failure {
        Failure { cause, here: Effect::None, elsewhere: Effect::None }
    }

    /// The group may have been written, whatever the `cause` says of its own step.
    pub fn in_doubt(cause: Status) -> Failure {
        Failure { here: Effect::Possible, ..Failure::certain(cause) }
    }

    /// Takes in what the commit has done in other groups.
    pub fn beside(mut self, others: Effect) -> Failure {
        self.elsewhere.raise(others);
        self
    }

    /// What the commit may have done, in all.
    pub fn effect(&self) -> Effect {
        self.here.max(self.elsewhere)
    }

    /// The error for a client with this library. It gets no code after which it would send a commit again that may have applied.
    pub fn into_status(self, library: Library) -> Status {
        let account = match (self.here, self.elsewhere) {
            (Effect::None, Effect::None) => return self.cause,
            (Effect::None, Effect::Possible) => "That group is unchanged.",
            (Effect::Possible, _) => MAY_APPLY_TWICE,
        };
        let preamble = match self.elsewhere {
            Effect::None => "",
            Effect::Possible => {
                "this commit spans entity groups, and the others may have been written, or still may be. In one of them: "
            }
        };
        let code = match self.cause.code() {
            Code::Unavailable | Code::DeadlineExceeded | Code::Aborted | Code::Unknown | Code::Internal => {
                library.code_for_doubt()
            }
            _ if self.here == Effect::Possible => library.code_for_doubt(),
            lasting => lasting,
        };
        caused(
            code,
            format!("{preamble}{}. {account}", cause_of(&self.cause)),
            cause_in(&self.cause).cloned(),
        )
    }
}

/// Why a step has failed, without what it says of its own effect, and without its advice.
pub fn cause_of(failure: &Status) -> String {
    if let Some(cause) = cause_in(failure) {
        return cause.to_string();
    }
    let (message, lower) = (failure.message(), failure.message().to_ascii_lowercase());
    let end = ACCOUNTS.iter().filter_map(|words| lower.find(words)).min().unwrap_or(message.len());
    message[..end]
        .trim_end_matches(" and ")
        .trim_end_matches(" so ")
        .trim_end_matches([' ', '.', ',', ';'])
        .into()
}

/// The error of a transaction's commit that is in doubt, after this `last` failure of one of its steps.
pub fn left_in_doubt(last: Option<Status>) -> Status {
    advised(&last.unwrap_or_else(no_answer), MAY_STILL_COMMIT)
}

/// The cause of a passing failure, with other advice.
fn advised(failure: &Status, advice: &str) -> Status {
    caused(Code::Unavailable, format!("{}. {advice}", cause_of(failure)), cause_in(failure).cloned())
}

/// The cause of a doubt that no step's error explains.
pub fn no_answer() -> Status {
    Status::unavailable("no log has answered")
}

/// The error of a commit that was refused before anybody has looked whether it is its library's copy of an earlier one. A
/// refusal that lasts has met the earlier one too.
pub fn unexamined(refusal: Status) -> Status {
    if refusal.code() != Code::Unavailable {
        return refusal;
    }
    advised(
        &refusal,
        "This attempt was not sent on, but if the client library has made an earlier one, that may have been written.",
    )
}

#[cfg(test)]
mod tests {
    use quorate_entity::Outcome;
    use quorate_route::Error;

    use super::*;
    use crate::{errors, order};

    fn denials() -> Vec<Status> {
        let mut all = Vec::from(
            [
                Error::Deadline { sent: false },
                Error::Unavailable { why: "none".into(), sent: false },
                Error::SnapshotLost,
            ]
            .map(errors::failed_harmlessly),
        );
        all.extend([order::misfit(), errors::table_full(), errors::unlisted("full".into())]);
        all.extend(errors::verdict(Outcome::AlreadyExists { key: "Taken/1".into() }).err());
        all
    }

    /// Bugs 1520, 3452 and 3460.
    #[test]
    fn a_commit_that_may_have_had_an_effect_is_neither_denied_nor_sent_again() {
        use Code::{Aborted, DeadlineExceeded, Unavailable, Unknown};
        let doubts: [fn(Status) -> Failure; 3] = [
            Failure::in_doubt,
            |cause| Failure::certain(cause).beside(Effect::Possible).beside(Effect::None),
            |cause| Failure::in_doubt(cause).beside(Effect::Possible),
        ];
        for code in [Unavailable, Aborted, DeadlineExceeded, Unknown] {
            for doubt in doubts {
                let told = |library| doubt(Status::new(code, "")).into_status(library).code();
                let codes = [Library::Java, Library::Ndb, Library::Go].map(told);
                assert_eq!(codes, [Unknown, DeadlineExceeded, DeadlineExceeded], "{code}");
            }
        }
        let denies =
            |told: &Status| ["othing", "again in", "Try again"].iter().any(|it| told.message().contains(it));
        for denial in denials() {
            let harmless = Failure::certain(denial.clone()).beside(Effect::None).into_status(Library::Go);
            assert!(denies(&harmless) && harmless.code() == denial.code());
            assert!(!denies(&left_in_doubt(Some(denial.clone()))), "{denial}");
            assert_eq!(denies(&unexamined(denial.clone())), denial.code() != Unavailable, "{denial}");
            for (library, resends_after) in [(Library::Java, DeadlineExceeded), (Library::Ndb, Unknown)] {
                for failure in doubts.map(|doubt| doubt(denial.clone())) {
                    assert_eq!(failure.effect(), Effect::Possible);
                    let told = failure.into_status(library);
                    assert!(
                        !denies(&told) && ![Unavailable, Aborted, resends_after].contains(&told.code()),
                        "{told}"
                    );
                }
            }
        }
    }
}
