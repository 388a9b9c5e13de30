# Bug 6400: a retry applies a transaction twice

**How it showed.** An independent review ran Ruby's client through a gateway, and stalled two of three disks for six seconds. One deposit of 1 left a balance of 2, and its program was told of one success.

**The cause.** After `UNAVAILABLE`, Ruby's `transaction` runs its block again in a new transaction. It neither repeats the commit nor rolls back. It names the first run in `previous_transaction`, which we ignored.

**The fix.** A transaction that names a previous one first settles it, by the code of `Rollback` (`retry.rs`, at nodes and at gateways). If that has committed, or cannot be settled in ten seconds, the answer is `UNKNOWN`.
Another code for Ruby's commits in doubt would have been less work, but a broken connection gives `UNAVAILABLE` whatever we say.

## What the libraries send there

| Library | It names a previous transaction |
|---|---|
| Python 2.27, ndb 2.7 | Never |
| Go 1.29 | At every retry, but only after a `Rollback` has succeeded |
| Java 2.37 | If the program sets read-write options, and then after a `Rollback` that has succeeded. A program may also give any id |
| Node 10.1 | Only if the program gives an id, which may be any |
| Ruby 2.15 | After any `UNAVAILABLE`. A program may also give any id |

Datastore takes the id as a hint, so any id works there, and did here. That shaped the rest.

| The id is of | What happens | Why |
|---|---|---|
| A transaction that was aborted | The new one begins, and no log is asked | Its home or gateway remembers. Another node asks the home, except for Go, which has rolled back already |
| One that is open | It is rolled back | Its commit may still be on its way |
| One whose commit was answered | Ruby and unexamined libraries get `UNKNOWN`, and the others begin | The answer may have been lost. Only a library that retries unasked makes that harmful |
| Nothing, another database, or a read-only transaction | It is ignored | Nothing can be learnt, and it worked before |
| Another gateway | It is ignored, unless its library may retry blindly, or it began in the ten minutes before this gateway did | We first ignored Ruby's too, since a library retries at the same address. But a balancer sends a new connection anywhere. A predecessor that has lost its list looks like another gateway |

**An option that lost** was to refuse only if the answer had not been read, as a gateway finds out for commits without an id. It needs a ping for every commit, and nodes cannot do it behind a balancer.

**The cost.** A program in Ruby, PHP or .NET that names a transaction which has succeeded now gets `UNKNOWN`. So does one in any language, once the node or gateway has restarted or ended another 100,000 transactions, until the id is 25 minutes old.

## Three ways that were left

At first, a retry was not protected in these cases. Each now gets `UNKNOWN`, by the rule that a gateway had for another gateway's id: a library that may retry blindly begins only if its previous transaction is settled.

| The retry | It had been let through because | Who is now refused without need |
|---|---|---|
| Goes to a node after a gateway | A library retries at the same address. But a balancer may have both behind it | A program in Ruby, PHP or .NET that names a gateway's failed transaction at a node |
| Comes 25 minutes later | The logs no longer have the outcome. But that does not make it safe | Such a program that names so old a transaction |
| Has lost its library's name to a proxy | A caller without a name was taken for a program that knows what it names | A program that calls the API itself, and names a transaction that has committed, or one of those two sorts |

Datastore describes the id as that of the transaction which is being retried, so none of those programs has a reason to name it.

**The tests** are in `api/retries.rs` and `call/retry.rs`, and Ruby's real client has `test_a_block_whose_commit_has_lost_its_answer_applies_once`. All fail if the id is ignored.
