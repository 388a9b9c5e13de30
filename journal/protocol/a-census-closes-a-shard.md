# A census closes a shard

*How a campaign learns that a vote below a closed time was never chosen.*

## The problem

[Closed times](closed-times-as-built.md) left one case open, bug 4590. A campaign can tell a lone vote from a chosen one only if a member of its majority knows. So a majority must know before anybody answers.

## The options

| Option | What came of it |
|---|---|
| The campaign waits for a fourth region | The group takes no write with two regions dark |
| Refuse queries and backups while a region is barred | Both stop for as long as one region is dark |
| Give the late entry a higher version | That changes a value which may have been chosen, so it needs the same proof as dropping it |
| A majority refuses such entries for good, also if a campaign insists | If two of them go dark before anybody knows of that majority, the slot can neither be finished nor dropped |
| A majority applies all that it has heard of, and says so | One lost group, or one long apply, would hold up every close of its shard |
| Mark each vote that a campaign has insisted on | It changes the stored vote, and still needs a round before the vote |
| **A census with a list of open slots** | Built. The others were only worked out |

Two things made it small. A census speaks only of an entry's *first* ballot, under which a bar is never overridden. So it states a fact, and needs no place in the order of ballots.
And a vote of any later ballot is its own mark, since a campaign first has a majority make the slot known. An acceptor does that with a no-op vote below all ballots, which summaries, restarts and recoveries already carry.

A mistake here could drop a chosen entry, which the earlier rule could not. A census is true only with the heads of its own disk. So a store that was put together by hand, or has lost writes, forgets it, and a recovery takes only those that its peers had before their inventories.
Without the list of open slots, 16 of 2,000 random runs lose an entry, so the simulator does reach that danger.

## The cost

Nothing changes for a close while all regions answer, nor for any read of one group, nor for a commit without a query. These times are the simulator's, rounded up to 100 ms.

| A close of a whole shard | Before | Now |
|---|---|---|
| The first after a region has gone dark | 700 | 800 |
| A later one | 200 | 300 |
| With two regions dark | 200 | 400 |
| The same, with 700 ms more for each round trip | 800 | 1,800 |

- Each taker closes the time for itself, so such a close has up to four times the messages, and one more sync.
- A takeover takes a second Prepare if it finds a write for which one of its promisers has not voted.
- A replica with over 1,024 stale groups in a shard takes no census. If the majority needs it, queries without an ancestor and backups wait until it has caught up.
