# Bug 1840: a reply has a time in the future

**How it showed.** The check's first run that judged the `read_time` of replies. A node started with a clock that was eleven minutes fast, and reached only one peer, which answered its reads.
Its replies named a time eleven minutes ahead, so a read at that time was refused, or later showed newer writes. The same clock could refuse a right `read_time` for good.

**The cause.** Commits use only a time that a majority has confirmed. Replies used the node's estimate.

**The fix.** Without a confirmed time, a reply names the group's version, and a `read_time` that seems out of range gets `UNAVAILABLE`.

Reading the code showed two more ways to too late a time, which no run has met. The clock was read when the reply was made, which a pause can put long after the read. It now counts from the call's beginning.
And a commit without an id keeps one stamp for ten seconds, not for 4.5, so the ten seconds of margin left nothing. They are twenty now.

**The test** is `a_clock_that_no_majority_has_confirmed_neither_gives_nor_refuses_a_read_time`. Without the fix, its reply is a year ahead.

**Two wrong clocks.** A confirmed time can be two minutes off if two of the three clocks in reach are wrong alike. So a reply now goes by the time that a majority of all clocks has reached, and from version 13 by a closed time in place of the margin.
A version that such a node has stamped can still be ahead, and a reply that shows it has that time. The test is `two_fast_clocks_of_five_give_no_reply_a_time_in_the_future`.
