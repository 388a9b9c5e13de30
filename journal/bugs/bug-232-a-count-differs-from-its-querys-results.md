# Bug 232: a count differs from its query's results

2027-01-02

## How it showed

A query for the distinct labels of three messages had four results, and its count was one.

## The cause

An aggregation took only the first value of each array, which dates from before reads had a limit on their work.

## The fix

It goes over the projection's own results. A sum takes each result's value of a projected property, and any other property once for each entity.

## The test

`an_aggregation_over_a_projection_goes_over_its_results`. The random comparison with the naive evaluator no longer has the old rule.

## The cost

An aggregation over a projection with millions of combinations now exceeds the limit on work.
