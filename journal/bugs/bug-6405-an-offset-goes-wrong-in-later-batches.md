# Bug 6405: an offset goes wrong in Ruby's and PHP's later batches

**Found by** an independent test at `b299f29f`, which ran Ruby's client 2.15 and read PHP's 2.4.

**How it showed.** Of 11,000 entities, PHP's calls with an offset of 10 got 10,950 in place of 10,990. Ruby's with an offset of 10,500 got 1,001 in place of 500.

**The cause.** Both ignore `skipped_results`. PHP sends its whole offset again with each batch, and Ruby sends none.

**The fix.** For a library that we have not examined, the cursor of an unfinished batch records what is left of the limit and of the offset, and the offset that was sent. A request with just that limit, and with no offset or the same one again, gets what is left of the offset. Any other is a new query, and is taken as it is.

A refusal was the first plan, but the right answer is known. No program can want to begin at the place where a batch happened to stop skipping. The rule cannot hold for all libraries, because ndb counts by sending its whole offset again on purpose, and Go's and Python's programs begin new queries from such cursors.

**The test.** `an_offset_is_skipped_once_whatever_the_later_requests_make_of_it`.

**The cost.** A program of such a library that stores an unfinished batch's cursor, and sends the same offset again with no limit, skips nothing. The fix begins with `quorate cluster upgrade`.
