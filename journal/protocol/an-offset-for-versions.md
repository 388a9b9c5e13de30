# An offset between versions and the time (not built)

This is a design on paper. No code was written for it, so bugs [3055](../bugs/bug-3055-a-follower-keeps-writes-that-were-taken-back.md), [4603](../bugs/bug-4603-a-version-in-the-future-is-not-closed.md) and [2222](../bugs/bug-2222-a-backup-ends-within-a-gap.md) stay open.

## The problem

A version is a time. After a majority of fast clocks, some groups have versions in the future. Closing such a version would move whole shards there, so it is not closed, and a backup cannot end above it. A restored cluster and its original also draw their versions from the same times, so a follower cannot tell them apart.

## The design

A version becomes the time plus an offset from the map, which only rises. Once the clocks are right again, the offset rises by their error, so that all later versions are above the wrong ones. Any version may then be closed, which deletes `Cut::TooFarAhead` and its fallbacks.
A restored cluster begins with a year more, so that all of its original's later versions fall into its groups' `given_up`.

## What it would take

- **The map needs a history of offsets, and not one number.** An entity's update time is computed from its version, and a `read_time` is turned into one. With a single number, each rise would move the times of all old entities back.
- **Applying must not read the map.** A transform that stores the request's time must give the same bytes at every replica, so a transaction must carry both its time and its version. That is a new format.
- **Nodes learn of a rise at different moments.** Until all have, a version near the step has two meanings. A rise would have to begin at a time that is announced in advance.
- **Something must decide on a rise.** No node knows the highest version of all groups, and one flipped bit must not move a cluster by centuries. So it is either a survey with a limit, or an operator's order.
- **Every other use of a version as a time changes.** Those are backups and their `--time`, exports, the log's retention, the times of salvages and choices, the stamps that gateways pass on, and the date for [reserves](a-reserve-for-early-times.md).

A mistake in any one conversion would give a wrong answer on a healthy cluster, while these bugs need a majority of wrong clocks, or two clusters that both take writes. So the offset should be built as a step of its own, beginning with separate types for versions and times, so that the compiler finds every conversion.
