# Bug 9500: the documented transaction gives a number twice

**Found by** an independent trial that followed the manual.

**What happened.** A delivery read the user, and committed a numbered message and then the user. Every message got the number 1. A masked write of a property above the counter did the same.

**The cause.** The message raised the counter in the root, and the root's later mutation wrote back the counter that the transaction had read.

**The fix** is format 7 of transactions. A write of the root leaves a counter as it is if three things hold: an earlier mutation has raised that counter, the transaction has read the root, and the write says of the counter what was read. That includes a counter that was missing, and a root that was missing and is now inserted. Any other write replaces the counter, as the manual has always said.
In the same format, a root's own numbering no longer destroys a string or an embedded entity that its mutation writes at or above the counter's path. It is refused instead.

| Option | Why not |
|---|---|
| Refuse the commit | The manual recommends this transaction |
| Move the root's mutation to the front before proposing | A program that reads 5, takes a number and writes 6 itself works today. It would then skip a number |
| Read the root before proposing, and add an increment | A second copy of the commit would read another root, so its fingerprint would differ from the first one's |
| Never let a commit lower a counter | A deliberate reset would be ignored |

**The tests** are `a_root_that_is_written_back_keeps_the_numbers_of_its_transaction_in_any_order` and the three after it.

**The cost.** The fix begins with `quorate cluster upgrade`. A commit that writes its root after taking a number decodes its read set once more, and loads the stored root. Other commits pay one comparison for each mutation.
