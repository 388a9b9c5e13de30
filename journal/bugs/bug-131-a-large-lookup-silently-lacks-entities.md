# Bug 131: a large lookup silently lacks entities

2027-01-02

## How it showed

Python's `get_multi` of 400 entities of 750 kB returned 384, and reported nothing missing.

## The cause

That client follows deferred keys through 128 replies, and then returns what it has.

## The fix

The fix for [13](bug-13-a-lookup-shows-part-of-a-transaction.md) refuses this lookup, but not one over many groups or in a transaction. For those the node must know how many replies a lookup has had,
although each request may reach another node and holds nothing but keys. So the *order* of the deferred keys carries the count: they are sorted by a hash that is seeded with the reply's number
(`count_earlier_replies` in `entity/lookup.rs`). The order of more than 16 keys is no accident, and fewer are answered in at most 16 more replies. A lookup that has more left after 112 replies is refused.

Demanding that each reply answer some share of the keys needs no count, but would refuse small lookups that merely begin with a few large entities.

An independent review got past the count by repeating keys. In a transaction, Python asked 240 times for each of four large entities, and once for four small ones, and silently got five of the eight.
Now a reply that would defer more than 16 keys, of which at most 16 are different, defers each once. The caller then gets fewer copies than it asked for, but every entity.

## The test

`a_lookup_ends_within_the_replies_that_every_client_follows_or_is_refused` and `a_lookup_that_repeats_a_few_large_entities_ends_within_the_replies_that_every_client_follows`.

## The cost

A lookup of more than about 350 MB may be refused part of the way through, also for clients that would have gone on. Deferred keys no longer keep the request's order.
