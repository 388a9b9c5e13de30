# Bug 1761: a no-break space joins a name in GQL

**How it showed.** `SELECT * FROM P` with a no-break space after it, as text from a web page has, returned nothing and no error.

**The cause.** Every character beyond ASCII counted as part of a name, so the query asked for another kind. A property before `=` could go the same way.

**The fix.** Every Unicode space ends a name. A name that has one needs backquotes.

**The test.** `every_kind_of_space_ends_a_name`.
