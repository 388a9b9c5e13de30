# Bug 401: a commit is sent again with a revoked token

## How it showed

An independent review of [bug 135](bug-135-one-put-delivers-a-message-twice.md) sent a commit without an id to a dark node, and revoked its token
there. The node went on sending the commit to its log for ten seconds, although a token is to be checked before each write is sent.

## The cause

The fix for bug 135 checked the token only before the first copy.

## The fix

`commit_patiently` checks it before every copy. A node that cannot judge the token waits until it can, within the same ten seconds. If the
token has been revoked, the call ends with `DEADLINE_EXCEEDED`, because an earlier copy may still apply.

## The test

`a_commit_in_doubt_is_not_sent_again_after_its_token_is_revoked`.

## The cost

With tokens, a node that has been cut off sends the next copy only once a majority has confirmed its list of tokens again.
