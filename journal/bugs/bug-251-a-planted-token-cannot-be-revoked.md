# Bug 251: a planted token cannot be revoked

**How it showed.** `quorate token revoke` reported success every time, and the token went on working.

**The cause.** An id is the first twelve digits of a hash, and the node revoked only the first record that matched. A `recovery_token_hash` can be any digits, so a decoy could always come first.

**The fix.** Every record that matches is revoked. An id may be longer, the list shows whole hashes where two begin alike, and the command sends the whole hash when it is given a secret. So a decoy can neither shield a token nor take an honest one with it.

**The test.** `a_token_is_revoked_although_another_has_the_same_id`.

**The cost.** None.
