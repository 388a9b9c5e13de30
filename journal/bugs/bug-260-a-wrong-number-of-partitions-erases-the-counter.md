# Bug 260: a wrong number of partitions erased the freshness counter

**How it showed.** A start with too many `partitions` was refused. After the correction the node counted as rebooted, and waited for two dark regions.

**The cause.** A file that was too short for the configured number was overwritten with zeros, before the store had checked that number.

**The fix.** The file says how long its content is, and opening it only ever extends it.

**The test.** `a_start_with_another_number_of_partitions_erases_nothing`.

**The cost.** Nothing.
