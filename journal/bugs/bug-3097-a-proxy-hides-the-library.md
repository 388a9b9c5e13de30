# Bug 3097: a proxy hides the library

**Who found it.** A review of the documents, which only warned of it.

**How it showed.** By reading: without `x-goog-api-client`, an official client passed for a program that calls the API itself. A read could then begin a transaction whose id the client loses.

**The fix.** Without that header, Python's, Go's and Node's clients are known by their user agents, or by another header of theirs. Python's can still look like ndb, which therefore may not begin a transaction with a query either. It never does.

**The test** is `a_library_whose_header_is_dropped_still_begins_no_transaction_with_a_query`. It was not tried with a real proxy.

**What remains.** A proxy that replaces the user agent too leaves nothing to tell by. Refusing `new_transaction` to all would break the programs that call the API themselves.
