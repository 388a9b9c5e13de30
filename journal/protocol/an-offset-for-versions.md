# An offset between versions and the time

## The problem

A version was a time. That caused three bugs.

- A restored cluster and its original drew their versions from the same times, so a follower could not tell them apart ([3055](../bugs/bug-3055-a-follower-keeps-writes-that-were-taken-back.md)).
- After a majority of fast clocks, some groups had versions in the future. Closing one would have moved whole shards to that date, so it was not closed ([4603](../bugs/bug-4603-a-version-in-the-future-is-not-closed.md)).
- A backup's end either waited for such a version, or took all later update times with it ([2222](../bugs/bug-2222-a-backup-ends-within-a-gap.md)).

## The design

A version is the time plus an offset, which only rises. The map has the list of its rises (`entity/offsets.rs`). **Inside a node everything is a version,** since the clock adds the offset to every stamp. So the protocol, floors, cuts, cursors, retention and the backup's rounds have not changed. Times are converted at these borders:

| Border | How |
|---|---|
| An entity's times, and a request's time | A transaction of format 6 carries its stamp's offset, so applying reads no map. Rows always had their times beside their version, so reads convert nothing |
| An intent | Its rows' versions and times differ by the offset, so a Decide needs no new field |
| A precondition by update time | It is compared with the row's time |
| A commit's results | The node converts them by the list, so outcomes keep their format |
| `read_time`, in and out, and exports | `api/datastore/read_time.rs` and `scan.rs` |
| A backup's `--time`, status and messages | Its tallies have the list |

With an empty list each conversion is the identity, and a cluster has an empty list until it is restored or has had a wrong date. That bounds what a missed conversion can do.

**A restore** adds one to two years, so all of the original's later versions fall into each group's `given_up`, or before a new group's first version.

**After a wrong date** a node asks for the rise by itself (`node/dates.rs`). The design on paper said that no node knows the highest version, and wanted a survey or an operator's order. But versions come from stamps, and each node knows its own. It stores a stamp before it uses one that is a minute beyond the stored one. Commits wait for the rise, for 6 s at most.

## What was weighed

| Option | Verdict |
|---|---|
| An era in a version's high bits, so that its time needs no list | The time takes 51 bits, and Node's client refuses integers beyond 53. That leaves three eras |
| Rows keep versions as their times, and nodes patch each reply | Every read of a restored cluster would pay for ever, and a request's time would still need the offset in the log |
| Only clients see the offset, in `version` and `__version__` | It fixes 3055, and nothing about clocks |
| Separate types for versions and times | It would find each border, but touches most crates. Adding the offset in the clock makes the version the default instead |
| Exactly a year for a restore | Two restores of one backup would share their versions, and a second try is the commonest way to get two. They now differ by four months on average |
| A rise whenever the clock goes back | A slow clock would give a second meaning to times that are in use, and a `read_time` would show later writes. Each start in 1970 would also spend 57 of the 170 years that fit |
| **A rise only if the clock lands among times that the stamps have leapt over** | Chosen. It misses a cluster that was created under the wrong date, which looks just like one whose clocks have become slow. The running time has since [narrowed the rule](../bugs/bug-5940-a-slow-clock-passes-for-a-correction.md) |
| A rise that is announced in advance | A node whose clock is a little behind would still have its commits lifted over the step. Waiting for the map is simpler, and every node that has used the wrong date knows that it must |
| A rise at each salvage, for the rest of 3055 | One shard's salvage would end all earlier `read_time`s of the cluster, and make versions differ from times for good |

## Traps

- **A single node must count only the dates that it has used.** Otherwise one start under a wrong date, with no write, would raise the offset, and an older copy of its folder would then find its backup days ahead. Several regions close times in the background, so they use every date.
- **A node that hears of a rise while its own date is still wrong is ahead twice.** That is one more leap, and it asks for another rise. The first asker waits 1.5 s to make this rare.
- **Two versions can have one time,** once the wrong date has really come. A `read_time` then means the later one, and a reply names none that would not lead back to its state. A restore takes the one that the backup has seen pass. An export reads a large group at its exact version, which it sends as a time beyond 2^53.
- **Replies name times of some seconds ago,** which just after a rise belong to neither offset. Five minutes before each rise therefore count as its own moment.
- **Programs compare versions with clocks,** since the manual said that they are the same. The mail example did, and would have kept expunged bytes for two years after a restore. It now measures the offset. A recent version still works as a `read_time`, because a rise of at least two hours makes it a time that has not come.

## What it does not do

The design on paper would have deleted `Cut::TooFarAhead` and its fallbacks. They stay, for version 13, for the dates that no offset absorbs, and for the time in which the map cannot be written. Their tests now use a date 190 years ahead.

[Bug 923](../bugs/bug-923-one-fast-clock-keeps-up-a-future-time.md) is about which clocks to believe, so only its lasting harm ends. [Bug 1400](../bugs/bug-1400-a-stopped-clock.md) is about leases and deadlines on the boot clock, and no version is involved.

## The cost

A transaction of format 6 has one more byte, and up to eight with an offset. A stamp and a reply's `read_time` each load a shared pointer. A node of a cluster stores a value every 40 s. A single node does so before its first commit in any minute, which waits for that sync. None of this was timed.
