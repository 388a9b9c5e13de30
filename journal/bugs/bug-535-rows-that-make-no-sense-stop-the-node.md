# Bug 535: rows that make no sense stop the node

**How it showed.** Rows with good checksums that did not decode, or that contradicted each other, such as an index row without its entity, put the node that met them out of service with all its shards.
If five replicas shared the rows, one request could do that to all five.

**What caused it.** That error counted as a failure of the whole store.

**How it was fixed.** It now counts as damage to the one group. A read goes to another region. An apply marks the copy, which is then repaired from a peer. The mark is not final, so if all copies share a bug, a release without it
can still bring them forward. A read alone marks nothing; `quorate verify` finds such a copy, and has a wrong index built again.

**Which test shows it.** `rows_that_have_good_checksums_and_make_no_sense_cost_only_their_group`.

**What the fix cost.** Nothing.
