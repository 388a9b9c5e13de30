//! A failure keeps its type inside its [`Status`], from the worker to the port, and from a node to a gateway.
//!
//! The cause gets its words in one place, which is its `Display`. A later step that knows more of the call's effect changes only
//! the advice, and the port names a refusal's limit in a header.

use std::sync::Arc;

use http::{HeaderName, HeaderValue};
use quorate_route::Error;
use tonic::{Code, Status};

/// A status that says `message`, and carries its cause if that is known.
pub fn caused(code: Code, message: String, cause: Option<Error>) -> Status {
    let mut status = Status::new(code, message);
    if let Some(cause) = cause {
        status.set_source(Arc::new(cause));
    }
    status
}

/// The cause that a status carries.
pub fn cause_in(status: &Status) -> Option<&Error> {
    std::error::Error::source(status)?.downcast_ref()
}

/// The header that names the class and the limit that have refused a call, if any have.
pub fn limit_header(status: &Status) -> Option<(HeaderName, HeaderValue)> {
    let Error::Overloaded { rejected, .. } = cause_in(status)? else { return None };
    let limit = format!("{}/{}", rejected.class.name(), rejected.limit.name());
    Some((HeaderName::from_static("x-quorate-limit"), limit.try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use quorate_admission::{Class, Limit, Rejected};

    use super::*;
    use crate::effect::{Failure, left_in_doubt};
    use crate::{Answer, Library, failed_harmlessly};

    /// The node's name has words by which the text alone would be cut short.
    fn refusal() -> Status {
        let (node, rejected) = ("nothing was done".into(), Rejected::new(Class::Commit, Limit::Links));
        failed_harmlessly(Error::Overloaded { node, rejected, sent: false })
    }

    #[test]
    fn a_refusal_keeps_its_limit_through_a_gateway_and_when_its_advice_changes() {
        let frame = postcard::to_stdvec(&Answer::refusal(refusal())).unwrap();
        let arrived = || postcard::from_bytes::<Answer>(&frame).unwrap().into_result().err().unwrap();
        assert_eq!(arrived().message(), refusal().message());
        for told in
            [arrived(), left_in_doubt(Some(arrived())), Failure::in_doubt(arrived()).into_status(Library::Go)]
        {
            assert_eq!(limit_header(&told).unwrap().1, "commit/links");
            assert_eq!(told.message().matches("(limit: commit/links)").count(), 1, "{told}");
        }
    }

    /// These are the numbers that `b299f29f` has for its classes. It must read ours, and we all of its.
    #[test]
    fn each_class_travels_as_a_number_that_the_last_release_has() {
        let decode = |number: u8| postcard::from_bytes::<Class>(&[number]).ok();
        assert!((0..23).all(|number| decode(number).is_some()));
        for &class in Class::ALL {
            let [number] = postcard::to_stdvec(&class).unwrap()[..] else { panic!("{class:?}") };
            assert!(number < 23 && decode(number) == Some(class));
        }
        let overflows = |&number: &u8| Rejected::new(decode(number).unwrap(), Limit::Turn).is_local();
        assert_eq!(Vec::from_iter((0..23).filter(overflows)), [4, 6, 7, 8, 9]);
        assert_eq!([8, 15].map(decode), [Some(Class::Commit), Some(Class::LargeCommit)]);
    }
}
