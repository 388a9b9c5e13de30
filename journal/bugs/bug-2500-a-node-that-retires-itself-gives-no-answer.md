# Bug 2500: a node that retires itself gives no answer

**How it showed.** We followed the operations guide, which points `QUORATE_ENDPOINT` at us-east-1, and later drains and replaces that node. We left it running.
`quorate cluster replace` then failed with a TLS library's words about a closed connection, although the retirement, which cannot be undone, had been recorded.

**The cause.** A node stops serving as soon as its map retires it. So it neither answered, nor checked that enough of its peers had heard.

**The fix.** A node refuses its own retirement, changes nothing, and says to ask another. Passing the order on would not do, because the command goes on to ask the same node for the progress of the moves.

**The test** is `a_node_leaves_its_own_retirement_to_another`.

**Beside it,** the same walk found that `cluster create` returns a moment before the founders know, so that the next command said to create the cluster. It now names `quorate status --wait`.
The `token create` that failed in that moment left an empty file, and the gateway then asked for the `--token-file` that it had been given. It now says that the file is empty.
