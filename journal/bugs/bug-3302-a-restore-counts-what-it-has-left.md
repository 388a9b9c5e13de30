# Bug 3302: a restore counts what it has left as restored

**Who found it.** An independent test of backups.

**How it showed.** An entity was written during `restore --discard-newer`. It was rightly left alone, but the command said `"restored":1,"kept_newer":0`.

**The cause.** The writer threw the commit's results away.

**The fix.** It returns the keys whose base versions did not hold. The restore names each, and counts it as kept. A repeated commit has its first results ([3300](bug-3300-our-commands-send-a-commit-twice.md)), so none conflicts with itself. It costs nothing.

**The test** is `a_restore_applies_once_and_names_what_it_has_left`.
