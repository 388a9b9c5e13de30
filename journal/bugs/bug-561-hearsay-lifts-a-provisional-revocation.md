# Bug 561: hearsay lifts a provisional revocation

**How it showed.** An independent review found it by reading, and a test confirmed it. An operator revokes a leaked token at a node without a majority. A retired node then tells that node
that the operator's token is revoked, and the leaked token works there again. It can make snapshot reads, and ask for revocations.

**The cause.** A provisional revocation counts only while its author is not revoked. Hearsay was allowed to refuse any token, and so could let another in.

**The fix.** A token that the list itself refuses stays refused, whatever hearsay says of the author.

**The test** is `hearsay_does_not_lift_a_provisional_revocation`.

**The cost.** A provisional revocation that a revoked token has asked for lapses one round trip later, when a majority has confirmed the list.
