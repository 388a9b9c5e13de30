# Bug 124: a commit is forgotten within ten minutes

## How it showed

A commit that was sent again after nine and a half minutes got `UNKNOWN`, although ten were promised.

## The cause

The ten minutes counted from the transaction's beginning, and a transaction may live for 270 s.

## The fix

Outcomes are kept for 30 minutes from the beginning, and the documents promise 25 from the commit. That also outlasts a partition of 20
minutes. Some limit must remain, because the space is bounded.

## The test

`a_transaction_that_commits_at_the_end_of_its_life_is_remembered_for_25_minutes`.

## The cost

A busy group keeps three times as many outcomes.
