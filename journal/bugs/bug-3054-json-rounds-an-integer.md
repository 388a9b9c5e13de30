# Bug 3054: JSON rounds an integer

**Who found it.** [An operator's review](../testing/an-operators-review.md).

**How it showed.** `"integerValue": 9007199254740993.0` was stored as one less, and `-9223372036854775809` as one more, by the API and by `import`.

**The cause.** The library passes such numbers through a double.

**The fix.** `rounding.rs` finds the numbers whose nearest double is another integer. If there are any, the text is parsed again with those in quotes. The library takes that for a double, and refuses it for an integer.
So no list of fields is needed, and ids, limits and versions are covered too.

**The test** is `an_integer_is_exact_or_refused_and_a_double_is_the_nearest`.

**The cost** is one more pass over the bytes of each JSON request, which we have not measured.

**A NaN's bits.** An export lost a NaN's sign and payload, since Datastore's JSON has only one NaN. It now gives any other one more member, `nanBits`, which `import` reads. The API's own JSON stays Google's.

| Option | Why it lost |
|---|---|
| Refuse such an export | Go's `math.NaN()` has a payload, so ordinary exports would stop |
| A spelling such as `"NaN(0x1)"` | No other tool could read the value, where most pass over a member |
| Store only one NaN | Then gRPC would lose the bits too |

The tests are `an_export_keeps_every_bit_of_a_nan` and `a_project_is_copied_exactly_and_parts_of_it_are_exported_and_deleted`. Each exported line is searched once, and one with a NaN is parsed again. A strict parser must be told to ignore unknown fields.
