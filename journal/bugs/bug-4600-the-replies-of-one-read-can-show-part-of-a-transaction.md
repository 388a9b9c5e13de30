# Bug 4600: the replies of one read can show part of a transaction

**Found by** the work on closed times.

**How it showed.** A query without an ancestor had several batches. Between two, a transaction wrote one group behind its cursor and one ahead, and the query showed only the second.

**The cause.** Each reply has a time of its own. So has each reply of a lookup that defers keys.

**The fix.** From version 14, a head notes its last shared commit, and a later reply is checked for a transaction that an earlier one lacks. It then goes on in the earlier state where that cannot be stale, and is otherwise refused. [The design's entry](../transactions/the-replies-of-one-read.md) has the options, and what is left for lookups.

This entry used to say that no fix keeps the scans of a busy project working. That holds only for a current query of Go or Python beside transactions that really write on both sides of its cursor.

**The tests.** Those in `cursors::transfers`, and `a_head_notes_its_last_shared_commit_once_it_has_had_a_transaction_of_format_6`.

**The cost.** A head takes one more byte, or eight if it has shared a commit or is older than version 14.

**What is left, and why.** A lookup by Node, Ruby, ndb or a generated client is checked only at the port that gave its first reply. Its next request is, byte for byte, a new lookup of those keys, which another port must answer with the present state.
We looked at two more ways, and built neither. The port could read the deferred keys at the first request, as for [bug 5640](bug-5640-rubys-third-request-of-a-lookup-leaves-its-transaction.md), but the transaction that tears the lookup comes after that. Or it could refuse every lookup of several groups that takes two replies, which ends the bug together with all such lookups that are right today.

**A second attempt** has closed two more ways.

- Node's library drops unknown fields, but asks again for any key that a reply defers, and shows none to its program. So its note travels as the name of one more key. The test is `keys_that_carry_their_note_show_a_transfer_to_another_node`.
- A gateway and `quorate serve` write the notes that they remember to their commit list, up to 8 MiB a minute. The test is `a_note_outlasts_a_crash_of_a_port_that_has_a_commit_list`.

The further key does not suit the others. ndb looks each deferred key up among its own, and Ruby, PHP and the bare API show the keys to their programs. Python's library on a plain channel cannot be told from its generated client, which does too. For those, a lookup that continues at another port is still unchecked. The test that is expected to fail now has Ruby's header.

## Why the rest has no narrow fix

A sequel from ndb, Ruby, PHP or the bare API is a list of keys. A new lookup of that list has the same bytes, and must show the present. A port that has no note must therefore answer both alike, and only the first reply can make them differ. We went through what that reply can vary.

| What it varies | Why that fails |
|---|---|
| A further key, or one key twice | ndb fails on a key that it has not asked for, and completes a future twice for a repeated one. The others show the keys to their programs |
| The order of the keys, by a hash that every port can check | It marks a sequel, which a port without its note could refuse. But one in *n*! of all new lookups of *n* keys has that order, and would be refused at every try. So it needs over a dozen deferred keys, and the lookups in question often have one. ndb also merges them with its other gets |
| Deferring nothing | The gRPC clients of Python and ndb take no reply of over 4 MiB |

What is left is to refuse every such lookup of several groups, although nearly all are right.
