# Bug 7050: a node with little memory ends

**This bug is open, has not been traced, and has no test.**

**Found by** [a trial of full mailboxes](../speed/results-of-version-14.md) with `--memory-mib 512 --set cache_mib=96`, at 2,000 writes a second. A node of version 14 ended in two runs of three. None of `b299f29f` did, but its stores were smaller.

The trial was spoilt by a preload that had been cut short, and nobody has seen why the node ended. So the lack of memory is a guess, and so is a regression. The next step is to repeat it with whole preloads of the same size.
