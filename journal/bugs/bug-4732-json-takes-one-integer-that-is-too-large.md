# Bug 4732: JSON takes one integer that is too large

**Found by** an independent test of the core, at `91b13ed6`. `729cc945` has it too.

**How it showed.** `"integerValue": 9223372036854775808.0` was stored as one less.

**The cause.** A double holds 2^63 exactly, so it did not count as rounded. The library then saturates.

**The fix.** The number is compared with the integer of 64 bits that it would become.

**The test.** `an_integer_is_exact_or_refused_and_a_double_is_the_nearest`.

**The cost.** None.
