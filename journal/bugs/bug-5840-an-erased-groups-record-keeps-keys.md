# Bug 5840: an erased group's record keeps keys

**Who found it.** It was listed with [the sweep](../storage/the-sweep.md). [An independent test](../testing/disks-and-the-upgrade.md) then met it in a search for markers.

**How it showed.** Four minutes after `quorate erase`, with `erase_within_s = 40`, the tables still had the name of one of the group's entities. Keys often are personal data, such as a contact's address.

**The cause.** A record has the span of its group's overflow rows, and the highest key of each kind. Those are whole keys, and they only ever widen.

**The fix.** A write that shows an erasure widens the span to all keys, and drops the ceilings. A large or an installed group's record is in that state anyway. The sign is the newest page of deletions, since that survives when several applies are joined into one write.

Blunting a bound whenever its own entity is deleted would need no sign. But then whoever deletes their newest message would pay a lookup for every later one, and a group that is not erased remembers its deleted keys anyway.

**The test** is `an_erased_groups_keys_leave_the_tables`.

**The cost.** A group that is used again after an erasure keeps fewer rows in its record, and looks each new entity up.
