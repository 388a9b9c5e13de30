# What a gateway costs

**The problem.** A gateway may take 30 µs of CPU a call under load. The first version took 170 µs at 650 calls a second, and 94 at 4,200, in single runs on badly oversubscribed cores.
Its profile was flat: the kernel 36%, HTTP/2 15%, Tokio and futures 11%, the allocator and copying 10%, parsing 9%, and routing 3%. At such rates nearly every call has two wake-ups and two packets of its own, and finds the caches cold.

**One thread.** All of an application's connections then share packets to the nodes, and transactions need no lock.

**A batch window,** as the workers have. It grows to a millisecond between 1,000 and 2,500 calls a second. By the rate alone it would halve the speed of one caller in a loop of reads, so it is also at most a tenth of the mean call's time.
