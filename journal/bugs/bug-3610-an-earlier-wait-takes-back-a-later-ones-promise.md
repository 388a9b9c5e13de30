# Bug 3610: an earlier `backup wait` takes back a later one's promise

**Who found it.** An independent test of backups.

**How it showed.** Two calls overlapped, and the store was 5 s late with the first one's tally. After `backup stop`, the restore lacked a transaction that the second call had covered.

**The cause.** Both overwrote the file `awaited`.

**The fix.** Each call also writes its tally under the next number in `waits/`, merged with the last, and then deletes the earlier ones (see bug 4214). A conditional overwrite would need no folder, but the library has none for `file://`. Version 12 still finds `awaited`.

**The test** is `an_awaited_tally_that_arrives_late_takes_nothing_back`.

**The price.** Six more small requests for each `wait`, and two for each reader.
