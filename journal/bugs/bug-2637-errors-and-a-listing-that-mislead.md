# Bug 2637: errors and a listing that mislead

| What was asked | What came back | Now |
|---|---|---|
| `__property__`, in the data browser | Rows that had the kind and lacked the property's name | `Page.n` |
| A query of `__outbox__` | "statistics are not supported" | "queued messages cannot be read" |
| A request over HTTP with gzip | "expected value at line 1 column 1" | "Turn compression off", as over gRPC |
| `IN ('a', 'b')` in GQL | "a value should come here" | It shows `ARRAY(1, 2)` |
| `quorate query User/ada/Message` | "incomplete, so it cannot be a value" | Ada's messages, as `quorate query User` gives the users |

The console's test, `json_and_gql_work_at_nodes_and_gateways` and `metadata_lists_the_namespaces_kinds_and_indexed_properties` cover them.
