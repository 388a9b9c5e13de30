# Bug 3855: `restore-store` brings a revoked token back

**How it showed.** An independent test of the operator's tools revoked a token beside two dark regions, damaged the other three stores, and followed the manual. No loss was listed, but the token wrote at every node, and a newer one was unknown.

**The cause.** The empty stores took the two stale regions' list while they waited. A restore let the newest store's own values replace the older ones', and the whole list is one value.

**The fix.** A restored store keeps the values of all its sources until it has recovered, and each value's owner merges them at a start. Books of tokens merge in any order. One that only retired nodes have confirmed is left out.
Merging in the command would have left a moment at which a crash keeps the stale list.

**The tests** are `three_restored_stores_keep_the_tokens_that_only_they_knew` and `a_restored_store_takes_in_no_book_that_only_retired_nodes_have_confirmed`.

**The cost.** One more value in a restored store, which version 12 ignores.
