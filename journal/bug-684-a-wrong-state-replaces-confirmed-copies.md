# Bug 684: a wrong state replaces confirmed copies

**How it showed.** An independent review varied the script of [bug 690](bug-690-an-outvoted-copy-keeps-a-right-one-from-the-end-of-the-log.md). A replica executed a slot wrongly, and heard none of its peers. The other four executed it rightly, and served it.
The first then became the only one to apply the next slot, and trimmed its log. The four took its state to catch up. Their rechecks stopped the group, so no answer was wrong. But no right copy was left of a state that clients had read.

**The cause.** A copy was kept aside only if its replica had already stopped the group. No digest showed the difference here, because the source had none but that of its head.

**The fix.** A replica keeps its copy aside before it installs the state of a peer that has confirmed less than it has itself.

| Option | Why not |
|---|---|
| Refuse such a state | A sound source may only have lost its confirmation. Three healthy regions would then never catch up |
| Execute the state's unconfirmed entries on the own copy | It would also spare the operator, but the entries come only with the whole state. This has not been tried |

**The test** is the script `divergence/a_confirmed_copy_is_kept_aside_for_an_unconfirmed_state`.

**The cost.** In that case the group still stops, and an operator can choose only a wrong copy, and put the right entities back from the folder `diverged`.
A replica may also leave a file there although nothing differs, which [bug 685](bug-685-a-region-that-merely-lags-fills-diverged.md) has made rare. Such an install waits for a thread for long jobs.

**What remains** is a known issue, because a state that clients have read is no longer served, although four replicas had executed it rightly. `known_issue_684_a_wrong_state_replaces_no_confirmed_copy` shows it, and is expected to fail.
An independent review tried to refuse a less confirmed state for twelve fetches, so that a new leader could decide the missing slot again from the votes. In that script only one of the four right copies survived, and the group still stopped. That code was dropped.
