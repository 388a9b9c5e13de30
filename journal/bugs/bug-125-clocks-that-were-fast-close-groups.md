# Bug 125: clocks that were fast close groups and the map

2027-01-02

## How it showed

Three regions' clocks were a year ahead for a while. Once they were right again, every group that had been written meanwhile answered `UNKNOWN` to all writes, and would have for a year.
So did the hidden groups of transactions and the shard map, so that no node could join or be replaced.

## The cause

A group refuses a transaction that began before the newest outcome that it has forgotten. Beginnings were given in wall time, which follows a majority of the clocks in both directions.

## The fix

A transaction's beginning is now given in the cluster's *running time*, and outcomes expire by that alone (`node/clock.rs`). It starts at zero, only boot clocks advance it, and each node takes the highest that it has heard
or stored. It is stored every 30 s, so a restart of all nodes sets it back by that much at most, which is nothing beside the time for which outcomes are kept. It stands still at a node that has heard
no majority for 30 s, so a boot clock that jumps cannot make the cluster forget outcomes. Versions and update times follow the wall clocks as before.

The simpler fix is never to let stamps go back. We did not take it, because all update times would then stay a year ahead, and a jump forwards would still forget every outcome at once.

## The test

`wrong_clocks_in_most_regions_close_no_group_and_forget_no_outcome` uses real processes. `the_running_time_follows_neither_wall_clocks_nor_a_jump_of_the_boot_clock` and
`empty_nodes_take_the_running_time_of_a_late_region_or_else_begin_it` test the clock.

## What it cost

Each node stores its times twice a minute instead of once. Empty nodes that hear only each other wait three seconds longer before their first write. A group that was written under fast clocks keeps versions
and update times from the future, as before, because those must rise.
