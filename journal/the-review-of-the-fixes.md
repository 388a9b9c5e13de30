# The review of the fixes

Independent reviews attacked the fixes for the faults of the outside audit.

## The tests themselves (2027-01-01)

An independent review read every change to a test that existed at `ccf67b4`, and every judge that was changed after it had failed.
No assertion of that commit had been weakened without cause. Three of the new checks excused more than they should have.

- **The simulated operator hid a broken repair.** It chose a copy for any group that had stayed stopped for 8 s. With the majority's
  verdict switched off, so that no replica was ever outvoted, 0 of 400 seeds failed. Now no operator comes while a majority has executed
  the group's whole log rightly and still has it, and the same change fails 20 of 255 seeds. Switching off the repair itself, or the
  noticing, failed about one seed in seven both before and after. An operator still comes in about one in five of the runs that stop a group.
- **A stop excused too much.** A group that was stopped anywhere excused three healthy regions from serving every group, and a stop in a
  run with no planted mistake was no failure. Now only that group is excused, only if one of the three has stopped it, and a stop without a mistake fails.
- **A retired node was held to a revocation only from its next start.** It is now held to it from the moment that it logs its retirement.

Fault 13 had no test, and no test measured the memory of fault 14. Our first test for that, with 32 groups, did not notice a crude removal
of the bound (452 MiB against 244, with a limit of 600). With 96 groups the node grows by 150 MiB, and the test fails when every group answers in full.
[testing.md](../docs/testing.md#the-faults-of-the-outside-audit) now names the tests for each fault.

Two things that the real shard map allows are not in the simulator's stand-in for it: a rebuild beside the replacement of another seat, and
the moment between the retirement of a move's target and the holder's new claim. The membership model runs the real rules for claims.
