# Bug 3097: a proxy hides the library

**Who found it.** A review of the documents, which only warned of it.

**How it showed.** By reading: without `x-goog-api-client`, an official client passed for a program that calls the API itself. A read could then begin a transaction whose id the client loses.

**Two fixes that guessed.** The first knew Python's, Go's and Node's clients by their user agents too. The second took any call with `x-goog-request-params` and no gRPC library's agent for one of Google's.
A proxy that drops all three headers still left nothing to tell by, and our own benchmark had to invent an agent so as not to be taken for a proxy.

**The cause** was the default: a caller that said nothing was trusted.

**The fix.** A read begins a transaction only for a caller that is known to be safe, or sends `x-quorate-keeps-transaction-ids: true`. The known ones are Python's lookups and our command line. Both guesses are deleted.
One sign without the header stays, and is no guess about proxies: without TLS, ndb itself sends no name.

Only the port that the client has called checks this. The header is not passed on, so the gateways' wire is unchanged, and a node trusts what a gateway of the last release has let through.

**The test** is `a_caller_that_names_no_library_begins_a_transaction_with_a_read_only_if_it_says_that_it_keeps_the_id`. It fails with the old default.

**The cost.** A program that calls the API itself, and uses `new_transaction`, must add the header or call `BeginTransaction`.
Behind a proxy that drops `x-goog-api-client` but keeps the user agent, Go's client is no longer recognised, and so is not protected from its own copies of commits. The manual has always asked for both headers.
