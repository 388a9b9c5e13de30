# Bug 414: ndb hides a whole batch, and its query then shows two states

2027-01-02. It is open, and was found by reading ndb's source.

The ndb client drops the results that its context's cache takes for deleted, and takes only the others off its limit. If it drops *every* result of an unfinished batch, it sends the
same limit again. That is how a program asks for its next page, so the request [reads the present state](bug-122-a-query-shows-part-of-a-transaction.md). It takes a query with a limit, and a context that has
seen all of a batch's entities missing before somebody else created them.

Taking such a request for a continuation would give old states and `ABORTED` to every program that pages through large entities, which is far more common. The client names
itself in no `x-goog-api-client` header, so that cannot tell it from a program that uses the API itself.

`known_issue_414_a_query_of_ndb_goes_on_in_one_state_although_its_cache_has_hidden_a_whole_batch` shows it.
