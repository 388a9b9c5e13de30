# Bug 2040: Node lost the figures of explain

**How it showed.** In the Node client's system tests, every analysed query had returned and read nothing, and had no plan.

**The cause.** The duration was appended to the reply as a second `explain_metrics`. Protobuf merges two such fields, but Node's library keeps only the last.

**The fix.** The reply is rewritten with one field. `read_time` already avoided this, and no other part of a reply is a message that is sent twice.

**The test** is `further_metrics_join_the_field_that_a_response_has`.
