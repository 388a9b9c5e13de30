# Bug 931: a slow copy begins again with each session

The fix of [bug 930](bug-930-a-recovery-stays-with-a-slow-disk.md) caused this bug, and no release had it.

**How it showed.** An independent review emptied a replica in the simulator, let its links carry one page in four seconds, and made them again every 48 or 80 seconds.
The replica fetched 299 pages in 20 minutes and never had its copy of 31 pages. Before that fix it had fetched each page once.

**What caused it.** A slow source is left only once, so that some copy ends. But the backlog forgot a source when its session ended, whereas a transfer outlasts that.
So each new session let the source be left again, and the copy began at its first page.

**How it was fixed.** The end of a session drops the source's fetches, and keeps the memory that it has been left. The same copy now ends after 46 to 49 pages.

**Which test shows it.** `a_copy_ends_although_its_slow_links_are_made_again_and_again`.

**What the fix cost.** A source that was left stays last in line even if it restarts with a better disk, until nothing has been fetched in the background for a minute.
