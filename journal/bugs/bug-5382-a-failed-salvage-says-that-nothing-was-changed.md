# Bug 5382: a failed salvage says that nothing was changed

**Who found it.** A reading of the messages that say so. It has not been seen to happen.

**How it would show.** A node falls silent while a salvage brings all to one version. The command says "Nothing was changed", although copies may have begun their epoch, and other nodes may have raised their version.

**The cause.** That step's error counted as a refusal.

**The fix.** It says that the order may have been taken, and can be given again.

**The test.** It has none, since the node must fall silent between two questions.

**The cost.** None.
