# Bug 4763: an import gives an embedded entity's empty key a project

**Found by** an independent test of the operator's tools. No release had it.

**How it showed.** `"key": {}` came back with a project.

**The cause.** The fix of 4108 fills a project in, as a node does. But a node leaves a key without a path alone.

**The fix.** So does the import.

**The test.** `an_embedded_entitys_empty_key_stays_empty`.

**The cost.** None.
