# Bug 660: some answers come late on a busy machine

**This bug is open.** The runs that showed it lost no write and gave no wrong answer.

**How it showed.** In an independent check of `7fdce1d`, with 2.9 million calls in 30 minutes, 326 reads took over 7 s where 4.5 s are promised. Four calls of `Rollback` took 15 to 20 s.
The machine had 32 cores and a load average of about 100, and the five nodes and their clients shared four of those cores. [Earlier runs](../docs/promises.md#all-runs-since-ebd6ebc) on busy machines had such answers too.

**The cause** is not established. [Known issue 611](bug-611-a-read-that-waits-for-the-list-of-tokens-outlasts-its-limit.md) explains reads of up to 6.5 s, and the fix of [bug 640](bug-640-a-long-queue-of-connections-looks-new.md) did not end the rest.
The nodes or the clients may have been short of processor time.

**What to try.** Fix bug 611, and then run the same check on an idle machine, to see whether late answers remain.

**The test.** There is none, because the late answers have not been reproduced on purpose.
