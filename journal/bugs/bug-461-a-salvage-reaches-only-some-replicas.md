# Bug 461: a salvage reached only some replicas

**How it showed.** When it was run right after the nodes had started, `cluster salvage` sometimes said that a node had stopped or lost its link, although none had.

**The cause.** Only a replica that was refusing at that instant took the operator's consent. One that was still making its links began to refuse a moment later. We found
that by reading, and did not catch it in the act.

**The fix.** The consent travels with the request to record an incarnation, and the peers take it for their own. It covers the same five disks wherever it is used.

**The test.** The script `a_consent_that_reaches_one_replica_is_enough`.

**The cost.** Nothing.
