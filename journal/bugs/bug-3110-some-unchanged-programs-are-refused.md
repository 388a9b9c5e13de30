# Bug 3110: some unchanged programs are refused

**Found by** an independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Compressed requests were refused. So are Node's read before `run()`, Go's `BeginLater`, and Python's `begin_later` with a query.

**The cause.** Compression had not been built. The others can lose a transaction's id (bugs 300 to 302), and no server can join their reads to the commit.

**The fix.** Nodes and gateways inflate gzip and deflate, over gRPC and HTTP, up to a request's 10 MiB (`server/inflate.rs`). The memory is charged first, and the work counts against the project. **The rest of this bug is open,** and has no fix.

**The test.** `json_and_gql_work_at_nodes_and_gateways` and Python's `test_compressed_requests` cover compression. `known_issue_3110_a_read_of_nodes_client_begins_a_transaction` is expected to fail.

**The cost.** One more library, `flate2`.
