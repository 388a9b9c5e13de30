# Bug 714: a disk whose passing failures are slow condemns its store

**How it showed.** An independent review of [bug 751](bug-751-a-disk-that-fails-some-reads-condemns-its-store.md) let each failing read of a table take 0.7 s, as a timeout on a bad cable does, while the disk also failed
a tenth of its other reads. The store was called damaged at once.

**The cause.** A drive with slow failures got only three attempts. Three failures in a row happen by chance, and one answer from the rest of the disk does not show that it is sound.

**The fix.** When the attempts are cut short, some table must answer 128 reads in a row past the cache. That is quick on a disk with a bad sector, and hardly ever happens on one that fails at random.

**The test** is `a_disk_whose_passing_failures_are_slow_keeps_its_store`.

**The cost.** A sector whose failures are slow is given up 128 sound reads later.
