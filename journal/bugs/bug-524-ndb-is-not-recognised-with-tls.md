# Bug 524: ndb is not recognised with TLS

## How it showed

An independent review ran the case of [bug 414](bug-414-ndb-hides-a-whole-batch.md) with the real ndb against a secure demo. The query still showed part of a transaction.

## The cause

A node looked for ndb only in calls without `x-goog-api-client`, since ndb's own source never sends that header. But with TLS the call has credentials, and Python's
library for those adds `x-goog-api-client: cred-type/u`. So ndb was taken for an unknown client. Python's other client sends the header twice for the same reason, and only the first was read.

## The fix

A `user-agent` that names ndb decides by itself, and every value of a header counts (`api/datastore/library.rs`).

## The tests

`test_a_query_of_ndb_shows_one_state_although_its_cache_hides_a_whole_batch` in `tests/clients/python/test_secure.py`, and `the_header_that_credentials_add_hides_no_library`.

## The cost

None.
