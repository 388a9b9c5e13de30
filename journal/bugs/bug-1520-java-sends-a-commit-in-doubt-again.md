# Bug 1520: Java sends a commit in doubt again

## How it showed

An independent review ran each library against a mock that fails every commit, and counted how often it sent one commit without a transaction id.

| The error | Go | Java | ndb | Python, Node |
|---|---|---|---|---|
| `UNAVAILABLE` | 5 | 6 | 4 | 1 |
| `ABORTED` | 1 | 6 | 4 | 1 |
| `DEADLINE_EXCEEDED` | 1 | 6 | 1 | 1 |
| `UNKNOWN` | 1 | 1 | 4 | 1 |

A node answered such a commit, if it might apply, with `DEADLINE_EXCEEDED`. So ten seconds without a majority could make Java store a message twice.

## The cause

[Bug 135](bug-135-one-put-delivers-a-message-twice.md) looked for one code for all libraries, and no row has only ones. Reading every answer against the table found
three more of the kind. A commit over several groups kept one group's `ABORTED` although others were written. A forgotten outcome got `UNKNOWN`, also for ndb. And
the node worked until Java's own deadline, after which the library makes `DEADLINE_EXCEEDED` itself.

## The fix

`Failure::into_status` turns all four codes into `Library::code_for_doubt`: `UNKNOWN` for Java, and `DEADLINE_EXCEEDED` for all others. Java's commit ends a second, or a
quarter of its time, before its deadline. Over HTTP, where the library waits for 20 s without saying so, that deadline is taken to be 18 s.

## The test

`javas_commit_in_doubt_gets_unknown_before_its_deadline`, and `a_commit_that_may_have_had_an_effect_is_neither_denied_nor_sent_again`.

## The cost

Java's programs see a code that is not retryable, so promise 7 has an exception. A Java commit over HTTP has 18 s instead of 60. A program that sets a shorter
time-out over HTTP still makes its library send the commit again, which only a gateway notices.
