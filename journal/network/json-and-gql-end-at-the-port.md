# JSON and GQL end at the port

*Both are translated before a call is routed, so nodes and gateways share the code and other calls pay nothing.*

**The problem.** Of 1,809 tests from real clients, 29 needed GQL and 15 JSON, and data browsers need both.

| Option | Why |
|---|---|
| Parse GQL where a query is prepared | A gateway prepares a query to find its group, and the node does so again, so it would be parsed twice. The parsed query must also come back in the reply, through every kind of read |
| **Translate at the port** | Chosen. Other queries pay one step over their outermost fields |
| A SQL parser from a library | It would need a dialect for `HAS ANCESTOR`, `KEY(...)` and cursors, and then a walk over a tree of all that GQL lacks. The whole grammar is 200 lines |
| JSON types generated for each message | They would be a second set of types. Exports already use descriptors |

**Memory.** The JSON library keeps a message's fields in a tree, so an empty value of three bytes takes hundreds, and a reply of 4 MiB could take over a gigabyte (by estimate).
A request is therefore weighed first, by its braces and commas. A reply cannot be refused for that, so it is written in pieces of 16 KiB. A test compares that with the library's own output.
In GQL, one large binding that is used a thousand times would be copied a thousand times, so each use is counted.

**Where we take more than Datastore.** Words that it reserves but never uses, such as `parent`, need no backquotes. A kind in `KEY` may be a string.
