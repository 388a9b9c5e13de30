# Bug 3054: JSON rounds an integer

**Who found it.** [An operator's review](../testing/an-operators-review.md).

**How it showed.** `"integerValue": 9007199254740993.0` was stored as one less, and `-9223372036854775809` as one more, by the API and by `import`.

**The cause.** The library passes such numbers through a double.

**The fix.** `rounding.rs` finds the numbers whose nearest double is another integer. If there are any, the text is parsed again with those in quotes. The library takes that for a double, and refuses it for an integer.
So no list of fields is needed, and ids, limits and versions are covered too.

**The test** is `an_integer_is_exact_or_refused_and_a_double_is_the_nearest`.

**The cost** is one more pass over the bytes of each JSON request, which we have not measured.

**What remains.** An export loses a NaN's sign and payload, since Datastore's JSON has only one NaN. Go's `math.NaN()` has a payload. So refusing those would stop ordinary exports, and a spelling of our own would make them unreadable to other tools.
