# Bug 3501: a snapshot reply's time can be of any age

**Found by** an independent record of clients' requests.

**How it showed.** A read at that time was refused as over an hour old.

**The cause.** The time is the group's version.

**The fix.** From version 13, replicas keep a time of 10 to 15 s ago closed, and a snapshot reply names that if its copy has applied all that it has heard of. Otherwise it names the group's version, and a read of that group outside a transaction now accepts that at any age.

**The test.** `a_snapshot_replys_time_can_be_read`.

**The cost.** An idle cluster of several regions stores its floors every 5 s.
