# Bugs 9500, 10800 and 10801: the documented transaction gives a number twice

**Found by** an independent trial that followed the manual.

**What happened.** A delivery read the user, and committed a numbered message and then the user. Every message got the number 1. A masked write of a property above the counter did the same.

**The cause.** The message raised the counter in the root, and the root's later mutation wrote back the counter that the transaction had read.

**The fix** is format 7 of transactions. A write of the root leaves a counter as it is if three things hold: an earlier mutation has raised that counter, the transaction has read the root, and the write says of the counter what was read. That includes a counter that was missing, and a root that was missing and is now inserted. Any other write replaces the counter, as the manual has always said.
In the same format, a root's own numbering no longer destroys a string or an embedded entity that its mutation writes at or above the counter's path. It is refused instead.

An independent test of the first form of the fix found two gaps. A program writes a missing counter back as zero or null, so those three now count as equal (10800). And a root that a query without an ancestor has found is in no group's read set. Such a transaction now adds a row that no entity can have to the read set of each group in which it takes a number (10801).

| Option | Why not |
|---|---|
| Refuse the commit | The manual recommends this transaction |
| Move the root's mutation to the front before proposing | A program that reads 5, takes a number and writes 6 itself works today. It would then skip a number |
| Read the root before proposing, and add an increment | A second copy of the commit would read another root, so its fingerprint would differ from the first one's |
| Never let a commit lower a counter | A deliberate reset would be ignored |

**The tests** are `a_root_that_is_written_back_keeps_the_numbers_of_its_transaction_in_any_order` and the four after it, and `a_root_that_a_query_over_all_groups_has_found_keeps_its_counter`.

**The cost.** The fix begins with `quorate cluster upgrade`. A commit that writes its root after taking a number decodes its read set once more, and loads the stored root. Other commits pay one comparison for each mutation.
