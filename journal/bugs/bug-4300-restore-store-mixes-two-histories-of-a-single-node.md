# Bug 4300: `restore-store` mixes two histories of a single node

**How it showed.** An independent test of the operator's tools suspected it from the code, and the test below reproduced it. An older copy of a `quorate serve` folder was written to, and the original was then given as `--from`.
The original's longer log replaced the acknowledged write.

**The cause.** A restore takes the higher head of each group, since all of a node's stores follow one log. A lone node goes on from any copy, so its stores need not. By the code, the store that a restore displaced was also deleted ten seconds after the next start.

**The fix.** If a lone node's own stores have lost no write, one from elsewhere that is ahead in any group, or differs at the same slot, is refused. It can be restored into an empty folder. Every store that a lone node sets aside is preserved.

If its own stores have lost writes, their logs are compared instead, since bug 4192.

**The test** is `restore_store_does_not_mix_two_histories_of_one_folder`.

**The cost.** None.
