//! Which of Google's client libraries has sent a call, and what follows from that.
//!
//! A read may begin a transaction, and its reply then has the id. Most of the libraries can lose that id, and so commit
//! a transaction that has not made all of the program's reads. The node cannot see that at the commit, so it refuses
//! the read. See journal/bug-302-two-first-reads-begin-two-transactions.md.

use http::HeaderMap;
use tonic::Status;

use super::{Method, errors};

/// Every official client names itself in this header.
const HEADER: &str = "x-goog-api-client";

/// The library that has sent a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Library {
    /// None: the caller uses the API itself, and is trusted to use the ids that it is given.
    None,
    /// Python's, which keeps the id that a lookup returns, and drops that of a query or an aggregation.
    Python,
    /// Go's or Node's, which begin two transactions for two first reads at once, or one that has not been examined.
    Other,
}

impl Library {
    /// The library that a call's headers name.
    pub fn of(headers: &HeaderMap) -> Library {
        let Some(name) = headers.get(HEADER) else { return Library::None };
        let is_python =
            name.as_bytes().split(|&byte| byte == b' ').any(|part| part.starts_with(b"gl-python/"));
        if is_python { Library::Python } else { Library::Other }
    }

    /// Fails unless the library is sure to commit the transaction that a read of this method begins.
    pub fn may_begin_with(self, method: Method) -> Result<(), Status> {
        match (self, method) {
            (Library::None, _) | (Library::Python, Method::Lookup) => Ok(()),
            (Library::Python, _) => {
                Err(errors::begin_first("Python's client would leave a first query out of its transaction"))
            }
            (Library::Other, _) => Err(errors::begin_first(
                "this client can leave a first read out of its transaction, and so lose updates",
            )),
        }
    }
}
