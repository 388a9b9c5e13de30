# Bug 1081: a suspension goes uncounted in a commit that is passed to its home

**How it showed.** An independent review found it by reading, beside [bug 1070](bug-1070-a-pause-just-before-a-write-begins-its-life.md). It has not been seen in a run.
A commit that is passed to its transaction's home could get its slot long after its client had given up, which breaks B16.

**The cause.** At both ends, its deadline was for a moment only on the clock that stands still while a machine is suspended. At the first node that was between the look for a cancellation and the sending.
At the home it was between reading the question and beginning the call.

**The fix.** The first node reads the boot clock before it looks. The home keeps the deadline on its boot clock until the call has begun to watch for suspensions.

**No test fails without the fix,** because a test cannot suspend a machine within those few microseconds. The tests of forwarded transactions and of late writes run the changed code.

**The cost.** None is known.
