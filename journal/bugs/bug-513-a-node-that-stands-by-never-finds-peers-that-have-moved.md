# Bug 513: a node that stood by never found peers that had all moved

**How it showed.** A node stood by because a clone had taken its place. The other four got new addresses, and every file was corrected. The node waited for ever, although the clone was gone.
`quorate-check` can draw this.

**The cause.** A node that stands by has no peer port, so the others cannot tell it where they are, and it had read its file only when it started.

**The fix.** A node that stands by, or searches for a member, reads `seeds` and `founders` from its file again for each round.

**The test.** `a_node_that_stands_by_finds_the_others_once_its_file_has_their_new_addresses`.

**The cost.** The file is read up to four times a second while a member is missing.
