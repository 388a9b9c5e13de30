# Bug 2284: a small query counts as a long scan

**Open.** In two calm spells of [the check](../testing/checking-watches-queues-and-banks.md) on four full cores, a sum without an ancestor, at a `read_time`, was refused with `long_read/quota`.

The likely cause is that a search which takes over 30 ms by the clock becomes a long read, also if it has only waited for a core. That has not been confirmed.
