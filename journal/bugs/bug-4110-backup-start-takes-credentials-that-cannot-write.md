# Bug 4110: `backup start` takes credentials that cannot write

**Who found it.** An independent test of the operator's tools.

**How it showed.** `backup start` was repeated with credentials that could only read. It replaced the working ones and exited with 0, and nothing was saved from then on.

**The cause.** Only the creation of the label tried the store out, and an existing backup has one.

**The fix.** Every `start` creates a file twice, deletes it and lists a folder, before it changes the settings. A refused delete only warns.

**The test** is `credentials_that_cannot_write_do_not_replace_working_ones`.

**The price.** Four small requests for each `start`.
