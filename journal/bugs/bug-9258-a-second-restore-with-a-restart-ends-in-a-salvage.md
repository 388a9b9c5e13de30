# Bug 9258: a second restore with a restart ends in a salvage

**Who found it.** An independent test of the operator's tools.

**How it showed.** A cluster was restored again with the same files, and its founders restarted during that. It never served, and asked for a salvage.

**The cause.** A founder forgot the freshness counter of an earlier cluster of the same name only after its restore, and only in the process that had handed in the ticket. The next process took that counter for a sign of lost writes.

**The fix.** The counter is forgotten as soon as the map names this process, before the restore. A crash in the moment between receiving the map and that write still has the old effect, which is safe.

**The test** is `a_second_restore_with_the_same_files_outlasts_a_restart_of_its_founders`.
