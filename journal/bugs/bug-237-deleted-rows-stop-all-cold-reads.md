# Bug 237: deleted rows stop all cold reads

2027-01-02

## How it showed

Twenty small queries over an emptied index stopped every project's cold reads, in all five regions, for long after their callers had left.

## The cause

RocksDB steps over deletions and old versions inside one call. Nothing counted them, so such a read passed for short, and stayed in the pool that has no shares and no deadlines.

## The fix

`Reader::scan_metered` lets RocksDB step over only 32 of them in a row. When it gives up, the meter is charged, and the scan starts again behind the last row with four times the limit. Once it
is past the run, it goes back to 32. So every run is charged roughly by its length, and a read can be stopped between two attempts. Neighbouring cases of a filter that
would scan the same range now share one scan, so that they are not refused for paying thirty times.

RocksDB's own counters would be exact, but its Rust package is compiled without them. Its C interface does not say where an iterator gave up, either.

## The test

`deletions_in_the_tables_are_counted_in_one_long_run_and_in_many_short_ones`.

## The cost

A long run is stepped over up to 2.3 times, and each run of over 32 opens at least two more iterators. A query that must pass more than about ten million deleted rows gets `INVALID_ARGUMENT` until compaction has dropped them.
