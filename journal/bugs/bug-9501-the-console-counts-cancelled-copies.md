# Bug 9501: the console counts cancelled copies as failures

**Found by** an independent trial that followed the manual.

**What happened.** The console showed calls as failing, in red, while every call succeeded.

**The cause.** A gateway cancels its second copy of a call once the first has answered, and the node counted that as a client who had given up.

**The fix.** A copy that a gateway or a node has passed on fails only by an error of its own. The process that has the client still counts a client that gives up.

**The test** is `a_copy_fails_only_by_an_error_of_its_own`.

**The cost.** None.
