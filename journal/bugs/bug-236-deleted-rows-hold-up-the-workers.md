# Bug 236: deleted rows hold up the workers

2027-01-02

## How it showed

After a folder had been emptied, a small query held a worker for 0.2 s, and other projects' calls failed.

## The cause

A read's meter was charged only for the rows that a scan showed. The deletions that wait in memory for a checkpoint, and the stored rows that they hide, were stepped over for free and without end.

## The fix

Queries scan with `Rows::scan_metered`, which gives the meter to every layer. `scan_changed` charges for each deletion, and for each hidden row with its value, and ends when the meter stops.
Such a read therefore moves to the threads for expensive work, and is charged to its project. Applies do not use it, because replicas differ in which deleted rows they still have.

## The test

`rows_that_are_deleted_in_memory_are_counted` and `stored_rows_that_memory_hides_are_counted_with_their_values`.

## The cost

Queries over many deleted rows are now subject to a project's share of the cores, and to the limit on one read's work.
