# Bugs 3300 and 3301: our commands send a commit twice

**Who found it.** An independent test of backups, exports and imports.

**How it showed.** A relay lost the answer to one commit. `restore` then brought back an entity that a user had deleted since, and `delete --recursive` erased one that had been created anew. `import` has the same writer.

**The cause.** `Client::insist` repeated any call, also a commit without a transaction id.

**The fix.** `insist` takes no commit. `Client::commit_once` begins a transaction, repeats its commit under that id, and begins another only after `ABORTED`. These transactions read nothing, so provisional reads do not concern them.
`put` and a plain `delete` send their commit once, as before.

| Option | Verdict |
|---|---|
| Base versions | An import has none |
| Stop at the first doubt | The commands promise to ride out a restart |
| A transaction for each group | A file of small groups would need thousands of calls at once |
| **A transaction for each batch** | An import's batch locks its groups |

**The tests** are in `cluster/lost_answers.rs`, one for each command.

**The cost.** An import takes more round trips, and users' writes to its groups wait for its locks. These are seconds, from one run each of the demo on three shared cores:

| The file | Before | Now |
|---|---|---|
| One entity | 0.17 | 0.30 |
| 20,000 in one group | 0.7 | 1.0 |
| In 1,000 groups, as an export has them | 0.8 | 1.3 |
| The same, shuffled | 3.8 | 2.7 |
| Each in a group of its own | 4.0 | 5.2 |

With our first fix the shuffled file took 70 s, since sixteen transactions kept aborting each other. So an import now gathers each group's lines within a megabyte, and a batch waits for those with which it shares several groups.
