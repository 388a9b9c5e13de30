# Bug 5340: an import takes the last of two properties with one name

**Found by** an independent test of the operator's tools.

**How it showed.** A line with two properties of one name was imported without a word, and the first value was lost.

**The cause.** The JSON parser keeps the last of an object's members with one name.

**The fix.** A line in which any object repeats a name is a bad line, also if the names are escaped differently.

**The test.** `an_import_names_a_bad_line_keeps_the_order_of_its_lines_and_reserves_their_ids`.

**The cost.** Each line is parsed once more.
