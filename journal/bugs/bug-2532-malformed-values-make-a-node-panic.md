# Bug 2532: two malformed values make a node panic

The fuzzers found both. No sound node makes either value.

| The value | What happened | The fix |
|---|---|---|
| A pong with the round trips of another number of regions | The leader indexed past their end when it weighed lease regions | Such round trips count as unknown |
| An index without columns, by way of a spoiled row or read | The planner subtracted one from zero | The subtraction saturates |

**The tests** are `peers/round_trips_to_one_region` and `stored/an_index_without_columns` in `fuzz/regressions`, from which `make fuzz` starts.
