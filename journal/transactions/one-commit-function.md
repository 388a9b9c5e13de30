# A node has one commit function

*The same steps for a gateway, a direct caller and a commit without an id.*

**The problem.** Four functions in `api/datastore` each took some of the steps seal, check, stamp, send and record: one for a direct
caller's transaction, one for a gateway's, one for a commit without an id, and one for several groups. A change to how a commit ends had
to be made up to four times. The simulator ran the two-phase commit for real, but had its own copy of everything around it.

| Option | Verdict |
|---|---|
| Give nodes a commit list, so that a direct caller is just a gateway's client (reasoning only) | It would delete the fences, about 450 lines. But when a region goes dark, its direct callers would get `UNKNOWN`, where today any node settles their transactions |
| **`txn::home::commit`, over the traits that `txn/spanning` has** | Chosen. The referral stays, as the one step that only a direct caller takes |

**What it gained.** The order of the steps, and the `Fate` after each, are now in one file without I/O. The simulator of transactions over
several groups runs that file for both sorts of caller. It can therefore hold a direct caller's node to its word that nothing was sent,
which found a use at once: the rule `SentFinishLeavesDoubt` of [the next change](the-busiest-group-decides.md) is tested in just that way.

**The wrong guess.** We expected lines to go. `api` lost 55, but the whole grew by 153, of which about 40 are the simulator's. The four
functions had shared little text. They differed in the words of their errors, in who is told the fate, and in how admission is paid, and each
of those differences became a method of the trait, with its documentation.

**What changed for a caller.** Nothing was meant to. Two details did. A direct transaction over several groups now stays open if its node has
no confirmed time, as one in a single group always has. And a gateway's check of a transaction that has spanned groups lets its snapshot go at once.

**What is left.** The simulator of gateways (`sim/src/transactions`) is driven by callbacks, and still has its own few lines for a node's commit.
