# Bug 215: callers that hang up fill the table of transactions

## How it showed

During a partition, clients cancelled 110,000 reads that would have begun transactions. After the heal, the node refused every new
transaction of that project for 50 s.

## The cause

A cancelled read left its transaction open, although nobody knew its id. A full table refused the project that held most of it.

## The fix

A guard ends the transaction unless the read returns its id. A reply can still be lost after that, so a full table now abandons the idlest
eighth of the largest project's transactions, also for that project's own new one.

## The test

`transactions_that_nobody_ends_give_way_to_their_projects_new_ones`, and for the guard `a_cancelled_read_ends_the_transaction_that_it_has_begun`.

The script that first showed the bug cannot tell if the node is paused for a moment. The node then reads hundreds of calls together with their cancellations, and its HTTP/2 library
closes such a connection with `too_many_resets`. That is its defence against floods of resets, and clients connect again.

## The cost

A project with 100,000 transactions open at one worker has its idlest ones aborted.
