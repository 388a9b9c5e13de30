//! Which of Google's client libraries has sent a call, and what follows from that.
//!
//! A read may begin a transaction, and its reply then has the id. Most of the libraries can lose that id, and so commit
//! a transaction that has not made all of the program's reads. The node cannot see that at the commit, so it refuses
//! the read, unless its caller is known to keep the id, or says that it does. See journal/bugs/bug-302-two-first-reads-begin-two-transactions.md.
//!
//! Any request may come twice, unless its library has been tested not to repeat it. A name only grants exemptions from that.
//!
//! They also differ in how they ask for a query's next batch, and in which cursors they give to their programs.

use std::time::{Duration, Instant};

use quorate_entity::Habits;
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

use super::request::Method;
use crate::fields::Fields;

const USER_AGENT: &str = "user-agent";

/// Every official client but ndb names itself in this header. With TLS, Python's credentials send it once more, and
/// do so for ndb too.
const HEADER: &str = "x-goog-api-client";
/// Every official client over gRPC sends this, for Google's load balancers.
const ROUTING_HEADER: &str = "x-goog-request-params";
/// Some official clients name their project and their database in this one.
const RESOURCE_HEADER: &str = "google-cloud-resource-prefix";
/// With `true` in this header, a caller says that it commits the very transaction that its read has begun.
const KEEPS_IDS_HEADER: &str = "x-quorate-keeps-transaction-ids";
/// Go's `net/http`, Python's `requests`, Rust's `tonic`, and our own load generator. A library that is built on one of them
/// usually puts its own name first.
const AGENTS_THAT_NEVER_RESEND: [&str; 4] =
    ["Go-http-client/", "python-requests/", "tonic/", "quorate-bench"];
/// Over HTTP, Java's client waits for 20 s, and does not say so. A call may have spent a part of that in the socket.
const JAVA_OVER_HTTP: Duration = Duration::from_secs(18);
/// The most time that is left for an answer to reach Java's client before its deadline.
const JAVA_MARGIN: Duration = Duration::from_secs(1);

/// The library that has sent a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Library {
    /// None is named: the caller uses the API itself, or a proxy has dropped its library's headers.
    None,
    /// Python's, which keeps the id that a lookup returns, and drops that of a query or an aggregation.
    Python,
    /// Python's ndb, which never begins a transaction with a read.
    Ndb,
    /// Go's, which begins two transactions for two first reads at once.
    Go,
    /// Node's, which does that too.
    Node,
    /// Java's, which never begins a transaction with a read, and sends a commit again after `DEADLINE_EXCEEDED`.
    Java,
    /// One that has not been examined, or the bare generated client that lies beneath Node's or Java's.
    Other,
    /// Quorate's own command line.
    Command,
}

/// Whether a caller sends a commit without an id again whose connection has broken, and does not tell its program. The HTTP
/// library beneath a client may do that too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resends {
    /// It has been tested not to.
    Never,
    /// Nothing is known of it.
    Perhaps,
    /// It is known to.
    Surely,
}

impl Resends {
    /// `tests/clients/python/test_dropped_answers.py` measures this.
    fn of(library: Library, headers: &impl Fields) -> Resends {
        let has = |header, prefix| has_word(headers, header, prefix);
        // Before version 2, PHP's client repeats any call. Since then it is libcurl that does, which gRPC does not use.
        let is_repeating_php = || {
            has(HEADER, "gl-php/")
                && (has(HEADER, "gccl/0.")
                    || has(HEADER, "gccl/1.")
                    || !has("content-type", "application/grpc"))
        };
        let agent = || headers.text(USER_AGENT).unwrap_or_default();
        match library {
            Library::Go | Library::Ndb | Library::Java => Resends::Surely,
            Library::Node | Library::Command => Resends::Never,
            // These are the clients that are made from a discovery document. Python's calls through httplib2.
            _ if has(HEADER, "gdcl/") => Resends::Surely,
            Library::Python => Resends::Never,
            Library::Other if is_repeating_php() => Resends::Surely,
            Library::Other if has(HEADER, "gl-ruby/") => Resends::Never,
            Library::None if AGENTS_THAT_NEVER_RESEND.iter().any(|it| agent().starts_with(it)) => {
                Resends::Never
            }
            Library::Other | Library::None => Resends::Perhaps,
        }
    }
}

/// What a call's headers say beyond its [`Library`]. Only the port that the client has called knows it, and acts on it.
#[derive(Clone, Copy)]
pub struct Conduct {
    /// Whether it repeats a commit.
    pub resends: Resends,
    /// It has said that it keeps the id of a transaction that a read begins, or another port has checked the call.
    pub keeps_ids: bool,
    /// It names a transaction in the first two requests of a lookup, and in no later one.
    pub leaves_long_lookups: bool,
    /// It asks for deferred keys with the very bytes that it was given, and shows those to no program.
    pub returns_keys_whole: bool,
}

impl Conduct {
    /// That of a call with these headers, which name this library.
    pub fn of(library: Library, headers: &impl Fields) -> Conduct {
        let is_handwritten =
            has_word(headers, HEADER, "gccl/") || has_word(headers, USER_AGENT, "gcloud-python/");
        Conduct {
            leaves_long_lookups: is_handwritten
                && library == Library::Other
                && has_word(headers, HEADER, "gl-ruby/"),
            returns_keys_whole: is_handwritten
                && !has_word(headers, "content-type", "application/json")
                && matches!(library, Library::Go | Library::Java | Library::Python),
            resends: Resends::of(library, headers),
            keeps_ids: headers.text(KEEPS_IDS_HEADER).is_some_and(|it| it.eq_ignore_ascii_case("true")),
        }
    }

    /// Whether a commit without an id may come twice.
    pub fn may_resend(self) -> bool {
        self.resends != Resends::Never
    }

    /// That of a call which a gateway or another node has passed on.
    pub const PASSED_ON: Conduct = Conduct {
        resends: Resends::Never,
        keeps_ids: true,
        leaves_long_lookups: false,
        returns_keys_whole: false,
    };
}

/// The database that a call with these headers means, unless its request names one. Ruby's client leaves it out of an aggregation.
pub fn implied_database(method: Method, headers: &impl Fields) -> Option<String> {
    let (_, name) = (method == Method::RunAggregationQuery)
        .then(|| headers.text(RESOURCE_HEADER))??
        .split_once("/databases/")?;
    (!["", "(default)"].contains(&name)).then(|| name.into())
}

/// Whether a word of this header begins so.
fn has_word(headers: &impl Fields, header: &'static str, prefix: &str) -> bool {
    let mut words = headers.all(header).flat_map(|it| it.split(|&byte| byte == b' '));
    words.any(|word| word.starts_with(prefix.as_bytes()))
}

impl Library {
    /// The library that a call's headers name.
    pub fn of(headers: &impl Fields) -> Library {
        let has = |header, prefix| has_word(headers, header, prefix);
        // A generated client gives its program each reply as it is, with every cursor.
        let is_generated = || (has(HEADER, "gapic/") || has(HEADER, "gdcl/")) && !has(HEADER, "gccl/");
        match headers.all(HEADER).next().is_some() {
            _ if has(USER_AGENT, "google-cloud-ndb/") => Library::Ndb,
            false if has(USER_AGENT, "quorate-command/") => Library::Command,
            // Without TLS, ndb does not name itself at all. It is then the one that calls Python's gRPC directly.
            false if has(USER_AGENT, "grpc-python/") && headers.all(ROUTING_HEADER).next().is_some() => {
                Library::Ndb
            }
            // Nor does Java's on a plain channel. But its generated client looks the same there, and that hands out every cursor.
            false if has(USER_AGENT, "grpc-java") && headers.all(ROUTING_HEADER).next().is_some() => {
                let is_query = headers.text(":path").is_some_and(|path| path.ends_with("/RunQuery"));
                if is_query { Library::None } else { Library::Java }
            }
            false => Library::None,
            true if has(HEADER, "gl-python/") => Library::Python,
            true if has(HEADER, "gl-go/") => Library::Go,
            true if has(HEADER, "gl-node/") && !is_generated() => Library::Node,
            true if has(HEADER, "gl-java/") && !is_generated() => Library::Java,
            true => Library::Other,
        }
    }

    /// How it asks for the next batch of a query.
    pub fn habits(self) -> Habits {
        Habits {
            is_current: false,
            is_unexamined: self == Library::Other,
            repeats_the_end: self == Library::Go || !self.hands_out_unfinished_cursors(),
            may_hide_a_batch: self == Library::Ndb,
            hides_cursors: !self.hands_out_unfinished_cursors(),
        }
    }

    /// Whether its programs can get hold of the cursor of an unfinished batch, and begin a new query from it.
    fn hands_out_unfinished_cursors(self) -> bool {
        !matches!(self, Library::Ndb | Library::Node | Library::Java | Library::Command)
    }

    /// The code for a commit that must not come again. Java's client sends it again after `DEADLINE_EXCEEDED`, ndb after
    /// `UNKNOWN`, both after `ABORTED`, and Go's too after `UNAVAILABLE`.
    pub fn code_for_doubt(self) -> Code {
        if self.resends_when_late() { Code::Unknown } else { Code::DeadlineExceeded }
    }

    /// Whether it runs a transaction again whose commit and `Rollback` have both found its address down.
    pub fn reruns_without_a_rollback(self) -> bool {
        self == Library::Java
    }

    /// Whether it may name a previous transaction, and run that again, without its program's word. The others are known not to.
    /// A caller without a name may be any library behind a proxy.
    pub fn may_retry_unasked(self) -> bool {
        matches!(self, Library::Go | Library::Other | Library::None)
    }

    /// Whether it may do so while that transaction's commit is in doubt.
    pub fn may_retry_blindly(self) -> bool {
        self.may_retry_unasked() && !self.rolls_back_first()
    }

    /// Whether it names a previous transaction only after a `Rollback` of that has succeeded.
    pub fn rolls_back_first(self) -> bool {
        self == Library::Go
    }

    /// Whether its copies of a call keep the first one's deadline.
    pub fn keeps_its_deadline(self) -> bool {
        self == Library::Go
    }

    /// Whether its program may take an answer and exit before the library has answered a ping that came just before.
    pub fn exits_at_once(self) -> bool {
        matches!(self, Library::Go | Library::Other | Library::None)
    }

    /// Whether it sends a commit again that has had no answer by its deadline.
    pub fn resends_when_late(self) -> bool {
        self == Library::Java
    }

    /// How long a call over HTTP, which names no deadline, may take, if this library sets a limit.
    pub fn time_over_http(self, method: Method) -> Option<Duration> {
        (self.resends_when_late() && method.writes()).then_some(JAVA_OVER_HTTP)
    }

    /// When a commit without a transaction id must end, so that the library hears of it before its own `deadline`.
    pub fn end_without_id(self, deadline: Instant) -> Instant {
        let margin = JAVA_MARGIN.min(deadline.saturating_duration_since(Instant::now()) / 4);
        if self.resends_when_late() { deadline - margin } else { deadline }
    }

    /// Fails unless the caller is sure to commit the transaction that a read of this method begins.
    pub fn may_begin_with(self, method: Method, conduct: Conduct) -> Result<(), Status> {
        if conduct.keeps_ids
            || matches!((self, method), (Library::Command, _) | (Library::Python, Method::Lookup))
        {
            return Ok(());
        }
        Err(Status::invalid_argument(format!(
            "this read cannot begin a transaction, because most client libraries can leave a first read out of its \
             transaction, and so lose updates. Nothing was read. Begin the transaction first: leave out begin_later in Python \
             and BeginLater in Go, call run() in Node, or call BeginTransaction. A program that calls the API itself, and \
             commits the id that this read returns, may send the header `{KEEPS_IDS_HEADER}: true` instead."
        )))
    }
}

#[cfg(test)]
mod tests {
    use http::HeaderMap;

    use super::*;

    fn library(user_agent: &str, names: &[&str]) -> Library {
        let mut headers = HeaderMap::new();
        headers.insert(USER_AGENT, user_agent.parse().unwrap());
        headers.insert(ROUTING_HEADER, "project_id=mail".parse().unwrap());
        for name in names {
            headers.append(HEADER, name.parse().unwrap());
        }
        Library::of(&headers)
    }

    #[test]
    fn the_header_that_credentials_add_hides_no_library() {
        let (added, python) = ("cred-type/u", "gl-python/3.11.7 gapic/2.27.0");
        assert_eq!(library("google-cloud-ndb/2.7.1 grpc-python/1.86.1", &[added]), Library::Ndb);
        assert_eq!(library("grpc-python/1.86.1", &[]), Library::Ndb);
        for names in [[python, added], [added, python]] {
            assert_eq!(library("gcloud-python/2.9.2 grpc-python/1.86.1", &names), Library::Python);
        }
    }

    #[test]
    fn only_a_tested_library_is_trusted_not_to_repeat_a_commit() {
        use Resends::{Never, Perhaps, Surely};
        let php = "gl-php/8.2.37 gapic/2.4.3 gax/1.52.2 grpc/ rest/1.52.2 pb/+n";
        for (agent, name, kind, expected) in [
            ("", "gl-php/8.2.7 gccl/1.34.2 gapic/1.34.2 grpc/1.65.0", "application/grpc", Surely),
            ("", php, "application/json", Surely),
            ("", php, "application/grpc", Perhaps),
            ("", "gdcl/2.205.0 gl-python/3.11.7", "application/json", Surely),
            ("grpc-java-netty/1.76.0", "", "application/grpc", Surely),
            ("", "gl-dotnet/8.0.0 gccl/4.15.0", "application/grpc", Perhaps),
            ("curl/7.88.1", "", "application/json", Perhaps),
            ("", "", "application/json", Perhaps),
            ("", "gl-ruby/3.1.2 gccl/1.8.2 gax/1.6.0", "application/grpc", Never),
            ("", "gl-python/3.11.7 gapic/2.27.0", "application/x-protobuf", Never),
            ("Go-http-client/1.1", "", "application/json", Never),
        ] {
            let fields = [(USER_AGENT, agent), (HEADER, name), ("content-type", kind), (ROUTING_HEADER, "a")];
            let fields = fields.into_iter().filter(|(_, value)| !value.is_empty());
            let headers =
                HeaderMap::from_iter(fields.map(|it| (it.0.parse().unwrap(), it.1.parse().unwrap())));
            assert_eq!(Conduct::of(Library::of(&headers), &headers).resends, expected, "{headers:?}");
        }
    }

    #[test]
    fn the_generated_clients_of_node_and_java_hand_out_unfinished_cursors() {
        let hands_out = |name| library("", &[name]).hands_out_unfinished_cursors();
        assert!(hands_out("gax/5.0.0 gapic/10.0.0 gl-node/20.20.2"));
        assert!(
            hands_out("gdcl/8.0.0 gl-node/20.20.2") && hands_out("gl-java/17.0.15 gdcl/2.7.0"),
            "bug 4730"
        );
        assert!(hands_out("gl-java/17.0.15 gapic/2.37.0 gax/2.76.0"));
        assert!(!hands_out("gax/5.0.0 gapic/10.0.0 gl-node/20.20.2 gccl/10.0.0"));
        assert!(!hands_out("gl-java/17.0.15 gccl/2.37.0 gax/2.76.0"));
    }
}
