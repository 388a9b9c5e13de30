# Bug 821: a request or a result changes while it waits

**How it showed.** A review of [bug 502](bug-502-a-bit-flips-where-one-node-works-alone.md) asked how long a decoded request or a result lies in memory. The answer was up to minutes. A bit that flipped in what an open
transaction had read could hide a conflict, and so lose an update.

**The cause.** Rows and the transactions in the log had checksums, and what waited before and after them had none.

**The fix.**

| What | It waits for | Its checksum is made | It is checked | If that fails |
|---|---|---|---|---|
| What a transaction has read | Its commit, up to 270 s | At each read. A merge adds the sums | When the commit is encoded | `UNAVAILABLE`, and nothing is written |
| A mutation, and its group | Admission, a stamp and the fence | When it is decoded | The same | The same |
| A lookup or a query | Admission, a lease, a catch-up or a thread | When it is decoded | Against one that is taken after the evaluation | Another node is asked, or the call fails |
| A reply | Its confirmation, and the other groups of a lookup | When it is evaluated | At the client's node, once it has been waited for | The same |
| An outcome | Its confirmation | Before it goes into the digest | When the client's node decodes it | The commit is in doubt |
| How a transaction has ended | A call about it, for hours at a quiet node | It is kept twice | When it is asked for | The logs are asked |

The snapshots of transactions and of queries needed nothing, since they hold rows with their checksums.

**The tests** are in `crates/entity/tests/entity/bad_memory.rs`, and `a_status_that_has_changed_is_unknown`. Three more fail if the client port or the router stops making its checks:
`a_node_does_not_commit_a_transaction_whose_read_set_has_changed` and `a_node_does_not_answer_a_lookup_that_has_changed`, which flip a bit in a real node, and `a_reply_that_has_changed_while_it_waited_for_another_is_not_sent`.

**The cost.** Each mutation and each request for a read is encoded and hashed twice more, and each reply is hashed two or three times. Reads, replies, outcomes and read sets have new formats,
and are up to 20 bytes longer. None of this has been measured.
