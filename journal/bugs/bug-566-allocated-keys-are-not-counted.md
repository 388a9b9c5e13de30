# Bug 566: a commit's allocated keys are not counted as memory

**How it showed.** An independent review suspected it, and a test confirmed it. A mutation with an incomplete key of 100 elements held 6,177 bytes, and admission control counted 1,443. The node then copied that key once more.

**The cause.** The key that is completed for the reply is kept decoded, and `Mutation::size` left it out.

**The fix.** It is counted, and it is moved to the reply instead of being copied.

**The test** is `a_mutation_with_an_allocated_key_holds_about_what_is_counted`.

**The cost.** A commit of many incomplete keys counts as large somewhat sooner.
