# Bug 10901: a get is refused five times after lookups that have finished

**Found by** an independent test of the rules for repeated commits and deferred keys.

**How it showed.** A program read five large entities several times, changed them, and got the last. That get was refused five times running. No release has it.

**The cause.** The port kept a note for each finished lookup, in case its answer was lost, and each refusal dropped one.

**The fix.** It allows for only as many lost answers as there were lookups at once.

**The test** is `lookups_that_have_finished_in_turn_cause_one_refusal_at_most`.

**The cost.** The get is still refused once within 10 s, since it could be a repeated sequel.
