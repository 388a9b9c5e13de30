# Bug 400: a commit that wrote some groups says that it did nothing

## How it showed

The error of a commit over several groups could end in "Nothing was written" or "This call did nothing", although other groups had been
written. Programs are invited to look for those words. Its code could be `UNAVAILABLE`, after which clients send all of it again.

## The cause

The error quoted that of the group which had failed first.

## The fix

After a failure the node begins no more groups, and waits for those that it has begun. If none of them may apply, the error is the plain
one. Otherwise those words are left out, and `UNAVAILABLE` becomes `DEADLINE_EXCEEDED`.

## The test

`a_commit_that_has_written_some_of_its_groups_does_not_say_that_nothing_was_written`.

## The cost

The error can come later, and Go and ndb no longer repeat a wide commit that was partly shed.
