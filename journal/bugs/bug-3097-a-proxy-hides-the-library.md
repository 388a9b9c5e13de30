# Bug 3097: a proxy hides the library

**Who found it.** A review of the documents, which only warned of it.

**How it showed.** By reading: without `x-goog-api-client`, an official client passed for a program that calls the API itself. A read could then begin a transaction whose id the client loses.

**The fix.** Without that header, Python's, Go's and Node's clients are known by their user agents, or by another header of theirs. Python's can still look like ndb, which therefore may not begin a transaction with a query either. It never does.

**The test** is `a_library_whose_header_is_dropped_still_begins_no_transaction_with_a_query`. It was not tried with a real proxy.

**A second fix.** If a proxy replaces or drops the user agent too, a call still has `x-goog-request-params`, which Google's clients send for routing. A call with that header, whose agent names no gRPC library, now counts as from an unknown client of Google's.
The same test covers it. Behind such a proxy, Python's `begin_later` is refused even with a lookup.

**What remains open.** A proxy that drops all three headers leaves nothing to tell by. Refusing `new_transaction` to all would break the programs that call the API themselves.
The test is `known_issue_3097_a_library_without_any_of_its_headers_loses_no_update`, which is expected to fail.
