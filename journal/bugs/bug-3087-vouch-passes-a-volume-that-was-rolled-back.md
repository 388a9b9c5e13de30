# Bug 3087: `vouch` passes a volume that was rolled back

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A volume was rolled back during a reboot, beside two dark regions. `quorate vouch` accepted it, and the old disk voted.

**The cause.** Vouching exists for the very case that no node can decide.

**What is left.** [A review](../testing/bugs-that-may-have-no-fix.md) found no fix. It is outside assumption B.

**The test** is `known_issue_3087_a_volume_that_was_rolled_back_cannot_be_vouched_for`, which is expected to fail.
