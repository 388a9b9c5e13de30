# Transactions are decided in the log

*The leader only orders; every replica validates.*

## The problem

A hot group needs many slots in flight, and clients must never be told `ABORTED` about a transaction
that commits. The design that we started from had the leader validate and execute each transaction
against its state and the entries in flight, and replicate the effects. To make that safe it needed
four more mechanisms: entries that name the entry they were built on and are void otherwise; a search
for the transaction's id in the state and in flight; holding a conflicting transaction until the
other entry settles; and a history of recent writes to validate against. One of the schedules that
broke its drafts ("`ABORTED`, yet committed") comes from exactly this.

## Options

1. **The leader executes, and replicates effects.** Followers write blindly, so they read nothing.
   A transaction that aborts never crosses the WAN. But a leader must be caught up before it can
   propose, its validation reads the disk in the middle of the protocol, and index rows either cross
   the WAN or need the old entity sent with the new.
2. **The log orders transactions, and every replica executes them.** The entry holds what the
   transaction observed and what it wants to write. Applying it decides, the same way everywhere,
   and records the outcome under its id.

## The choice

The second, by reasoning; the first was not built. With it none of the four mechanisms exists. A slot
does not depend on the one before, so a takeover can fill a gap with a no-op and nothing is void.
Anybody may resend at any time, which is all that failover needs. The protocol crate never sees a key.
A commit whose node has died can be settled from any other node by putting a `Cancel` for its id in
the log: whichever comes first stands.

## What it costs

- Five replicas read the rows that a transaction touches, where one would have. On data that does not
  fit in memory, those are disk reads on followers whose caches no client warms.
- A transaction that aborts has used WAN bytes and a share of a slot, and a current read of the same
  key waits for it.
- Applying must be deterministic across versions of the program. A change to it needs a new
  transaction format, used only once every node understands it.
