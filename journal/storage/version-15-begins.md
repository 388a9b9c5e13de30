# Version 15 begins

**The problem.** Version 14 was released at `8ca22a63`, while further work still took that version for open. That work stored and sent six things which the release does not know. One was worse than unknown: it added a field to the stored type `Stamps`, so a node could not read the value `dates` that `8ca22a63` had written. No test noticed, because the fixtures of version 14 had been made with the later code.

**The choice.** Each of the six is now a `Feature` of version 15, and the fixtures were made again with a build of `8ca22a63` itself. Only the programs that write them were added to that checkout.

| What | Below version 15 |
|---|---|
| `AskDistantTurn` | Nodes send `AskTurn` |
| The notice of a rise | The offset rises without one, so [bug 5943](../bugs/bug-5943-a-node-that-has-missed-a-rise.md) keeps its window of five seconds |
| Witnessed leaps | They have a value of their own, and are kept only in memory |
| An export at a version | An export reads at a date |
| The mark in a given-up group's digest | The digest has none |
| Notes of stray keys | They are kept only in memory |

The old release would have ignored the notice and the notes. They wait for the upgrade all the same, since nobody had tested that, and a notice that only some nodes obey protects nothing.

**The lesson.** Make a version's fixtures with its release, and never with the code that is to read them.
