# Bug 4901: one odd entity with a NaN fails every export

**Found by** an independent test of the fix of bug 3054, which had caused it. No release has it.

**How it showed.** An entity with a NaN and a first property named `$serde_json::private::RawValue` failed its project's export.

**The cause.** To add a NaN's bits, the line is parsed again, and the library's tree takes that name for its own marker. The import did the same.

**The fix.** Both parse into a small tree of our own.

**The test.** `an_export_keeps_every_bit_of_a_nan` has such a property.

**The cost.** A line with a NaN is converted once more, which we have not measured.
