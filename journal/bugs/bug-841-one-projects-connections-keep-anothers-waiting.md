# Bug 841: one project's connections keep another's waiting

**How it showed.** We added two kinds of request to `make test-floods`, and ran it on three cores. A small commit of the innocent project failed with `DEADLINE_EXCEEDED`, without having been sent.
In a second run another commit lost its connection, and that project got through only 70 calls at the flooded node in 90 s. No write was lost, and no answer was wrong.

**What caused it.** Calls take turns by project, but connections did not. All good connections of a worker waited for their rounds in two queues, one for light ones and one for heavy ones, in the order of their arrival.
The hostile project had 2,000 busy connections, so each round of the other's could wait for seconds. A commit whose connection has not been read for 4.5 s is not sent, since it may have been cancelled.
We found this by reading, and took no trace of the failed calls.

**How it was fixed.** A good connection waits in the queue of the project of its last call, and those queues take turns. The slow classes stay as they were, since each has one quota for all.

**Which tests show it.** `all_floods_at_once_stay_within_the_memory_and_spare_another_project` failed in both runs without the fix. With it no call failed in two runs, and the other project made 265 and 195 at the flooded node.
That test is not part of CI, where `only_a_good_connection_waits_in_the_queue_of_its_project` checks the rule alone.

**What the fix cost.** While a worker has no time to spare, a project with many connections gets no more rounds than one with a few busy ones. Without tokens, a client can make up projects to get more turns, as it can for calls.
