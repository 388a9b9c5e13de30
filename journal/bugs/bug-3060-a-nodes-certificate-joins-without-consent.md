# Bug 3060: a node's certificate joins without consent

**This bug is fixed in part.** Joining needs consent. A node that lacks the newest map can still be deceived.

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A node that had a certificate, and that no operator had added, joined with a `recovery_token_hash`. The members honoured that token. By the documents, a retired node's key can also read and forge data at a node that has missed the retirement.

**The cause.** A certificate is all that joining takes, and a spare is trusted like any member. A node learns of a retirement only from a member that knows of it.

**The fix.** With `[tls]`, from version 13, a new name is only listed in the map's section `applicants`. It is no member, so it gets no map and no link, nobody asks it about tokens, and no upgrade or status waits for it.
`quorate cluster add` and `replace --with` let it in, in the transaction that gives it shards, once a probe has found it at its address. The new `admit` makes it a spare. `replace` refuses its name for good.

| Option | Why it lost |
|---|---|
| Ignore the tokens of a node that nobody has added | It would pass the test and protect nothing. Such a node can serve its holder without tokens, and pass any read, commit or order on |
| Make it a member with fewer rights | Members adopt maps from the answers of those that they ask, so every question would need a guard. A stranger could also hold up an upgrade |
| Let an operator invite a name beforehand | A slip of the pen would leave an invitation open, and `cluster list` could not show the new node |

**What is left.** Both cases have one cause: a node with an old map cannot tell who is a member now.

- A retired key works at a node that has missed the retirement. That node sees what it would see in any region that is cut off, where it must answer its neighbours' snapshot reads. Refusing peers until a majority has confirmed the map would end those, and nodes could not confirm each other after a power cut.
- A node that is not ready fetches the map of a caller that it does not know, since all the members that it knows may be gone. A program that was written for the purpose could so give it a forged map. This is by reading.
  Maps would have to be signed by a key that no node has, which each automatic move would then need.

**The tests.** `a_node_that_no_operator_has_added_brings_no_admin_token` and `a_waiting_node_is_refused_for_good_once_it_is_retired`. `known_issue_3060_a_retired_key_reads_nothing_at_a_node_that_has_missed_the_retirement` is expected to fail.

**The cost.** A new node of a cluster with `[tls]` is not ready, and takes no order, until it has been named. A spare takes one more command. Tests that start spares in such a cluster now give it.
