# Bug 3060: a node's certificate joins without consent

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A node that had a certificate, and that no operator had added, joined with a `recovery_token_hash`. The members honoured that token. By the documents, a retired node's key can also read and forge data at a node that has missed the retirement.

**The cause.** A certificate is all that joining takes, and a spare is trusted like any member. A node learns of a retirement only from a member that knows of it.

**What is left.** Two fixes were considered, and neither was built.

- Members could ignore the tokens of a node that nobody has added. That would pass the test and protect nothing: such a node can serve its holder without tokens, and pass any read, commit or change of the map on.
- Joining could wait for `quorate cluster add`. Then no spare could join by itself, as the documented growth and the automatic rebuilds need. A stolen certificate of a member would still work under that member's name.

**The test** is `known_issue_3060_a_node_that_no_operator_has_added_brings_no_admin_token`, which is expected to fail. It covers joining.
