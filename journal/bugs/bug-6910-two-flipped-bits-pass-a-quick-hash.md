# Bug 6910: two flipped bits can pass the comparison of two packings

**Found by** [an independent test](../testing/kept-answers-and-early-evidence.md), before any release had it.

**The cause.** To save 0.5% of the workers' time, `seal::twice` compared its attempts by FxHash, which only adds each number and multiplies by an odd constant. That shows any change to one number.
But nothing carries a high bit downwards, so a flip of the top bit in any two numbers cancels out. A record's state has several such numbers, which no checksum covers. With xxh3, any change had shown.

**The fix** takes that change back. A quick hash that mixes properly might win the 0.5% again, and was not tried.

**The test** is `no_two_flipped_bits_make_an_attempt_pass_for_a_sound_one`. With FxHash it fails at bits 63 and 127.
