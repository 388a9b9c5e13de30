# Bug 4217: a write under a wrong date takes later ones out of restores

**Who found it.** An independent test of the backup's fixes.

**How it showed.** One group was written a day ahead. Its later writes were in no restore to a time. A later transaction with a second group was in no restore at all, nor were their writes after it. `status` passed, and `wait` failed.

**The cause.** The group's versions stay in the future, and a restore cuts a group at a shared version above the backup's end.

**The fix.** None yet. The backup's time must follow the versions, and not one clock.

**The test** is `known_issue_4217_the_end_has_a_transaction_with_a_version_from_a_wrong_date`, which is expected to fail.

**The price.** None.
