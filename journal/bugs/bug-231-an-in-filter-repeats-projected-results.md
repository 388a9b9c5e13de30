# Bug 231: an IN filter repeats projected results

2027-01-02

## How it showed

A projection of a title returned one event five times, once its filter had an `IN` beside an inequality on an array.

## The cause

Different cases of a filter may sort an array by different values. To give each result one position, every filtered column was treated as projected as soon as there were two cases.

## The fix

Only projected columns multiply results. A combination of projected values lies at the first position that any case gives it (`Matcher::combine`), as a whole entity already did.
Comparing the cases' conditions would have been simpler, but `labels IN (a, b)` with an order by `labels` would still have repeated an entity.

## The test

`a_projection_has_one_result_for_each_combination_of_the_projected_values_alone`. The naive evaluator had copied the old rule, and no longer has it.

## The cost

The matcher does more work when cases sort an entity differently. Its costs are part of the log's format.
