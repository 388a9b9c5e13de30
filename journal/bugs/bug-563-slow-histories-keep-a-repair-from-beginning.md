# Bug 563: slow histories keep a repair from beginning

**How it showed.** An independent review suspected it, after a group of 2,615 slots was not repaired on a disk whose every read took half a millisecond. In the simulator, with 2.5 s for each
read of a history, a damaged copy was still not repaired after 40 s. A wrong copy could not have been outvoted either, since that takes the same answers.

**The cause.** A replica asks its peers for their histories in rounds, and takes no answer to an earlier round. It waited three seconds and two round trips, which had to cover reading its own history and then the peer's.
A history has up to 4,096 digests, each of which is one read of the disk. Every round that ran out began another, which added five such jobs.
Besides, a node whose only job had been running for 0.7 s took its disk for hung and fell silent, which ended the round too.

**The fix.** When a round runs out, and an answer has come too late since the last time, the replica waits twice as long in the next one, for up to 96 s. Silence alone changes nothing.
Reading a history no longer counts as a quick job. The test needs both changes.

**The test** is the script `damage/a_repair_begins_although_histories_take_long_to_read`.

**The cost.** After such late answers, a question that a peer has dropped is repeated later than before.
