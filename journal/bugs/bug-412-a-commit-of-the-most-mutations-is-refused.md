# Bug 412: a commit of exactly 100,000 mutations is refused

2027-01-02

## How it showed

It was told that it had more than 100,000.

## The cause

All of the request's fields were counted, its project and its mode too.

## The fix

Keys and mutations are counted by themselves, and the other fields have a small allowance.

## The test

`a_commit_may_have_exactly_the_most_mutations_whatever_else_it_has`.

## The cost

None.
