# Bug 3754: one GQL request exhausts a node's memory

**Found by** an independent test of guards and bad input.

**How it showed.** A request of 4 MB, with any reader's token, took all of a node's memory.

**The cause.** Each `KEY(...)` in the text copied the request's project, database and namespace, before anything had checked their lengths. The text has room for 7,000 keys. The token's right to the project was checked only after parsing, for JSON too.

**The fix.** The parser already counted each use of a bound value against 256 KiB. It now counts each copy of the partition there too, so everything that a text can multiply has one bound. `Dispatcher::translator` checks the token's right before any JSON or GQL is parsed, at nodes and gateways.

**The test.** `each_key_counts_its_partition`, and new cases in `json_and_gql_work_at_nodes_and_gateways` and `only_the_right_token_gets_in`. The last two fail on `729cc945`.

**The cost.** A text with the longest valid ids may have about 850 keys. A request in JSON or GQL has one more comparison of its project.
