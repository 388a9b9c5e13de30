# Bug 9208: a lookup whose second reply is lost shows half of a transfer

**Found by** an independent test of the clients.

**How it showed.** The library sent the second request again, and was shown a credit without its debit.

**The cause.** The port dropped its note as soon as the sequel had an answer.

**The fix.** The note stays for 10 s more. See [the entry on guessed notes](../transactions/a-guessed-note-only-refuses.md).

**The test** is `a_sequel_whose_answer_is_lost_is_checked_again`.

**The cost.** For those 10 s, a new lookup of exactly the deferred keys can be refused.
