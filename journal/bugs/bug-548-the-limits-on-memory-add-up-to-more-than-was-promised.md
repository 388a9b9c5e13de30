# Bug 548: the limits on memory add up to more than was promised

**How it showed.** Promise L2 gives 5.5 GiB for requests with eight workers, as the sum of a table. Work on [bug 541](bug-541-waiting-calls-hold-more-than-they-are-charged.md) found two things that the table had left out, and the sum was really 8 GiB.
No run has come near either figure. The highest peak that we have measured under a mixed attack is 1.9 GiB.

**What caused it.** Each worker kept up to 65,536 snapshots, which may take 192 MiB. And an admitted call takes more than its connection is charged.
A read that waits takes 6 kB at first, and 14.5 kB once the router has begun to ask other regions as well. Only `max_requests` bounded those calls, at about 112 MiB for each worker.
Three more things were in neither sum: the connections' reserves, which come to 1 GiB, the tables of transactions, and the rollbacks that need no admission.

**How it was fixed.** All of these now lie within the 5.5 GiB, and [the table](../../docs/operations.md#sizing) has the sum.

- A call in progress counts 12 KiB against `max_request_mib`, and as much for each further group that it works on at once. A request from another node counts 6 KiB.
- The workers divide the snapshots, the open transactions, the places for rollbacks, and the memory of waiting requests from other nodes.
- The reserves and the connections' shared memory have one limit of 1.25 GiB. If a new reserve does not fit beside what is held, the least useful connection makes room, as at the limit on connections ([bug 731](bug-731-idle-connections-take-the-room-of-other-projects.md)).
- A call is charged 5 KiB to its connection in place of 4. Waiting calls had taken up to 122 MiB of a connection's 128, which left too little for the allocator's waste.

Two rows of the table are still estimates, as they were when the promise was made. The buffers of TLS and HTTP are not counted.

**Which tests show it.** `admitted_calls_take_no_more_memory_than_they_are_charged`, `the_reserves_and_the_shared_part_stay_within_one_limit`, `the_tables_of_eight_workers_take_96_mib`
and `the_snapshots_of_eight_workers_take_192_mib`. The first used to compare with the connection's charge alone, and now adds what the calls count against `max_request_mib`.

**What the fix cost.** These are the limits at each of eight workers. We have not measured their effect on throughput.

| | Before | Now |
|---|---|---|
| One project's calls in progress, with the default `max_request_mib` | 8,192 | about 2,000 |
| Snapshots, beyond which the idlest transactions are aborted | 65,536 | 6,144 |
| Open transactions | 100,000 | 14,000 |
| Rollbacks that need no admission | 2,048 | 1,024 |
| Waiting requests from other nodes | 8,192, with 64 MiB | about 2,700, with 16 MiB |
| Small calls that wait on one connection | 32,000 | 26,000 |
| Calls with which a connection counts as heavy | 32 | 26 |

With 8,192 connections open, even idle ones, the node's calls share 256 MiB in place of 1 GiB.
