# Bug 525: the generated clients of Node and Java store cursors too

## How it showed

An independent review of [bug 415](bug-415-a-stored-cursor-is-taken-for-a-continuation.md) found it by reading, and captured the headers of Node's two clients.

## The cause

That fix trusts Node and Java never to give a program the cursor of an unfinished batch. But both packages also export the generated `v1.DatastoreClient`, which returns each reply as it is, and names the same
language. A new query from a cursor that such a program had stored was read from the old snapshot for as long as that was kept, even where it had seen the present state before that fix.

## The fix

The handwritten clients add `gccl/` to `x-goog-api-client`. One that says only `gapic/` is treated like any caller that may store cursors (`api/datastore/library.rs`).

## The test

`the_generated_clients_of_node_and_java_hand_out_unfinished_cursors`.

## The cost

Such a client's long queries without a limit can get `ABORTED` after a pause, as those of Go and Python can.
