# Bug 771: a disk that goes on failing ends the node

## How it showed

An independent check made every sync of one node's store fail. The node acknowledged nothing more and restarted itself, as it should. The new process could not open the store, and ended.
Promises D2 and O3 say that it stays up, says why, and comes back by itself after any disk error. Under `deploy/quorate.service` it would have been started again every second, with no answer to `/livez` or `/readyz`.

## The cause

A start waited only for a full disk. Any other failure ended the process.

## The fix

A start that fails with an input/output error waits in the same way, until a file in the data folder can be written and synced, and then starts a new process. If only the store's own files fail, it tries about once a second.
Errors that are more often mistakes, such as wrong permissions or a read-only mount, still end the start with their message.

## The test

`a_node_outwaits_a_disk_whose_syncs_fail`.

## The cost

A supervisor no longer sees such a node exit. `/readyz` and the log say what is wrong.
