# Bug 308: a commit's reply is too large for its client

## How it showed

A commit of 40,000 incomplete keys applied, and Python and Go reported `RESOURCE_EXHAUSTED`. Each retry stored the entities again.

## The cause

Those clients accept replies of 4 MiB, and a commit's reply had no limit.

## The fix

The node works out the most that the reply can take before it sends anything, and refuses the commit with `INVALID_ARGUMENT` if that is over
4 MiB.

## The test

`a_commit_is_refused_if_its_client_would_reject_the_reply` and `no_result_is_longer_than_its_mutation_allows_for`.

## The cost

Such commits must be split, also by clients that would accept more. A commit of 100,000 complete keys without transforms still fits.
