# Bug 3503: a busy group accepts a watch from too high a version

**Who found it.** An independent review of the promises, by reading.

**How it showed.** A group that kept sending messages was watched from a version of the next day. For a minute the watch got only heartbeats, and no `OUT_OF_RANGE`.

**The cause.** A client may know the version of a transaction over several groups before one of them has it. So a group with anything unfinished was excused, each time anew.

**The fix.** A lock lets no other write in. So if the group's version has risen since a current sighting, and is still below the client's, no lock explains it, and the watch ends.

**The test** is `a_version_that_is_too_high_is_refused_in_a_busy_group_too`.

**The cost** is 16 bytes for each watched group.
