# Bug 411: a base version passes after a delete in the same commit

2027-01-02

## How it showed

A commit deleted an entity, and then wrote it on condition that it still had its old version. No conflict was reported.

## The cause

A missing entity matches the version of any snapshot in which it was surely missing. That range is updated only when the commit ends.

## The fix

An entity that the same commit has deleted matches only version 0.

## The test

`a_base_version_does_not_pass_after_the_same_commit_has_deleted_the_entity`.

## The cost

None.
