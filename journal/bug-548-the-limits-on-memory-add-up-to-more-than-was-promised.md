# Bug 548: the limits on memory add up to more than was promised

**How it showed.** Promise L2 gives 5.5 GiB for requests with eight workers, as the sum of a table. Work on [bug 541](bug-541-waiting-calls-hold-more-than-they-are-charged.md) found two things that the table had left out, and the sum is really 8 GiB.
No run has come near either figure. The highest peak that we have measured under a mixed attack is 1.9 GiB.

**What causes it.** Each worker keeps up to 65,536 snapshots, which may take 192 MiB. And an admitted call takes more than the 4 KiB that its connection is charged.
A read that waits takes 6 kB at first, and 14.5 kB once the router has begun to ask other regions as well. `max_requests` bounds those calls, at about 112 MiB for each worker.

**What was tried.** We found where the memory goes, and changed no limit. To charge every call 14 KiB would leave a connection room for only 9,000, and to count them against `max_request_mib` would admit about a third as many.
Fewer snapshots would abort more transactions. Each would refuse honest clients, and needs measurements under overload that we have not made.

**Which test shows it.** `known_issue_548_admitted_calls_take_no_more_memory_than_they_are_charged` is expected to fail. It shows the calls' part.
