# Bug 2635: a projection without an ancestor carries whole entities

**How it showed.** Python asked for 2,427 short projected values up to an end cursor, and was told to ask for pages of under 4 MiB. One entity in fifty had a long unindexed text.
A count of 3,553 distinct values was refused too, as needing over 32 MiB.

**The cause.** Nodes sent whole entities to the one that merges the parts, which alone projected them. So a batch ended after 8 MiB of entities, however little of them was asked for.

**The fix.** Each node keeps only the key, the version and the values that are projected or summed. For a count it keeps only the position.

The nodes of a region still share those 8 MiB equally, so a batch can end early if one has most of the results. The manual now says so where it matters, for Python's end cursors.

**The tests** are `an_aggregation_needs_no_room_for_what_it_does_not_look_at` and the end of `the_batches_of_a_query_show_one_state_of_each_group_or_fail`.
