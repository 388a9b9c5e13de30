# Bug 4173: a busy gateway fills its ring

**Who found it.** An independent test of the fix of bug 3453.

**How it showed.** Transactions on roots of 2.9 KB filled the list's 256 MiB in 32 s. Every commit was then refused, with the advice to make room in a file system that had it.

**The cause.** That fix kept all records for two minutes. But the loss of a transaction's record is safe, since the list knows of it and answers `UNKNOWN`.

**The fix.** A full ring drops its oldest transactions whatever their age, and first carries the records among them that copies need over to its tail. It refuses commits only if that frees little, and then has words of its own.

**The test** is `a_full_ring_drops_young_transactions_and_keeps_what_copies_need`.

**The cost.** None. By the size of the records, a gateway still refuses what is beyond about 50,000 different commits a second outside transactions, if that lasts for two minutes.
