# Bug 5760: a cached copy counts as lost while memory is full

**Who found it.** An independent reading of the fix of bug 6008. It was not reproduced.

**The cause.** A group that only a cache still has is written anew, if memory has room. Without room it counted as unreadable, so an operator could have given up the last sound copy.

**The fix.** A copy that can be read whole counts as sound, whether or not it could be written anew. The scrubber still marks such a group, and takes the mark back once it has room.

**The test.** It has none.
