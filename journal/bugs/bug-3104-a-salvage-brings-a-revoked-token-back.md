# Bug 3104: a salvage brings a revoked token back

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A token was revoked, and the cluster was then salvaged from earlier copies of its folders. The token worked again. By the documents, an operator's order can be given up likewise.

**The cause.** A revocation is a write, and a salvage gives up the writes that the remaining copies lack.

**What is left.** No fix has been tried yet.

**The test** is `known_issue_3104_a_revoked_token_stays_refused_after_a_salvage`, which is expected to fail.
