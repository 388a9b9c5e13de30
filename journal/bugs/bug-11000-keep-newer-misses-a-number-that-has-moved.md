# Bug 11000: `restore --keep-newer` misses a number that has moved

**Found by** an independent test of the fix of bug 10850.

**What happened.** A message took a number, and was then filed under another key. The root was deleted, and came back with a counter below that number.

**The cause.** The restore looked for each number in the present entity, under the key and at the place that had asked for it.

**The fix.** It executes the group's log from the backup, and takes the highest count that each counter has had in any later state of the root. What has become of the numbers no longer matters. A number is still missed if the very commit that took it has also deleted the root.

**The test** is `a_root_that_comes_back_beside_newer_entities_gives_no_number_twice`, whose newer message now moves.

**The cost.** In that case the command executes the group's log once more.
