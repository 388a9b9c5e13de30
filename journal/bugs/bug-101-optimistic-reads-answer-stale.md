# Bug 101: optimistic reads answer stale in a dark region

## How it showed

With `optimistic_reads`, a region that was cut off answered a transaction's read without a message that another region had acknowledged.
Only a commit would have revealed that.

## The cause

That was the setting's purpose: such a read needed neither a lease nor a barrier.

## The fix

The setting is gone, with its flags and with the allowances that the check made for it. Keeping it for regions that hold a lease would have
left a second path through every transaction, for little gain. The protocol crate still has the freshness `Optimistic`, which only the
simulator asks for, so that its recorded seeds keep their meaning.

## The test

`no_setting_lets_a_transaction_read_without_a_majority`.

## The cost

The setting had given the best latency of writes in the mail workload ([readers.md](../protocol/readers.md)). A node refuses a file that
still has it.
