# Bug 4733: a space without width joins a name in GQL

**Found by** an independent test of the core, at `91b13ed6`. `729cc945` has it too.

**How it showed.** `SELECT * FROM P`, followed by a pasted U+200B, returned nothing and no error.

**The cause.** Unicode does not count four such characters as white space.

**The fix.** They are no part of a name without backquotes, and get an error.

**The test.** `a_space_without_width_is_no_part_of_a_name`.

**The cost.** None.
