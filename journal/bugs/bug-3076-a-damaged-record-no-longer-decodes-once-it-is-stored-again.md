# Bug 3076: a damaged record no longer decodes once it is stored again

**Found by** the fuzzer `formats`.

**How it showed.** A group's record decoded, but not after it had been revised and encoded.

**The cause.** The input had the mark of recent steps with a length of zero, and then the mark again. `encode` writes no mark for empty steps, so the second mark took the first one's place.
No data could be lost by this. No store writes such a record, and its rows fail their checksum, so `revise` leaves them as they are and no read gives them out. The group counts as damaged either way.

**The fix.** `GroupRecord::decode` takes a mark with empty steps for damage. Whatever it accepts now encodes to bytes that it accepts again.

**The test.** `a_damaged_record_that_is_revised_and_stored_stays_readable_and_damaged`. The input is in `fuzz/regressions/formats`.

**The cost.** None.
