# A quick loop

*Why the tests run under nextest, and why some keep their data in memory.*

**The problem.** CI took 31 minutes. Test programs ran one after another, while inside each of them 32 clusters ran at once and starved each other. Nothing shorter could be run before a commit.

| Choice | Why |
|---|---|
| nextest, where a test of real processes reserves two cores, or five if it fills them on purpose | The programs overlap, and a cluster's nodes are not called unhealthy for want of a core |
| Tests that are not about disks keep their data in `/dev/shm` | Hundreds of nodes shared one disk's syncs, so a test's timing depended on its neighbours |
| The crash tests stay in one process | They share out the cores among themselves |
| No retries | Failures on busy machines have been real bugs. `make soak` starves the tests on purpose |
| The fuzzers are only type-checked, against any RocksDB | That check had compiled RocksDB a second time |

On a loaded machine of 32 cores, the two runs of nextest took 150 and 334 s for 1,012 tests.
