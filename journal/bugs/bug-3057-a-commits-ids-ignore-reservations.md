# Bug 3057: a commit's ids ignore reservations

**This bug is open in part.** A collision used to get `ALREADY_EXISTS`, which blames the program. At 10,000 inserts a second among 10^10 siblings, that would happen every 45 s. It now gets `ABORTED`, and the next attempt draws another id (`a_commit_whose_random_id_is_taken_is_aborted_and_can_be_run_again`).
A commit outside a transaction that a node splits among several groups gets the same words, with the code of any such commit that may have written other groups (`a_taken_id_is_not_blamed_on_the_program_in_a_commit_that_was_split`).
A key of over 200 characters still gets the old error ([bug 5731](bug-5731-a-true-already-exists-becomes-aborted.md)).

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** By reading. A commit can give an incomplete key an id that `ReserveIds` has reserved. If that entity exists, the commit fails, and nothing is lost.

**The cause.** Such ids are derived from the transaction's id, so that any node gives a repeated commit the same ones. They are not compared with the reservations.

**Why it is open.** A commit could draw its id just before `ReserveIds` is called, with the same chance of 2^-52 for each reserved sibling. So no check can make a program safe. These were considered, and not built:

| Option | What stands against it |
|---|---|
| Read the reservations in each such commit | Datastore's own ids are in this range, so an import would record each of them for good, at 160 µs. Every such commit would also need one of 16 other groups, and two copies of it could differ |
| Draw from `AllocateIds`' blocks | A commit that is sent again to another node would get other ids |

**The test** is `known_issue_3057_a_commit_allocates_no_reserved_id`, which is expected to fail.

**What was tried.** Only the errors were mended. Either option above would make every such commit slower, and leave a program the same chance of a collision as it has now.
