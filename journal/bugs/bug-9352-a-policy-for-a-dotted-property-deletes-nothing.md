# Bug 9352: a policy for a property with a dot deletes nothing

**Who found it.** An independent test with outside programs. `ttl set Mail.delivery.expires` succeeded, the list called it active, and nothing was deleted.

**The cause.** The last dot divides the name, so the policy was for the kind `Mail.delivery`.

**The fix.** The property can be named apart, with `--property`. One argument with several dots is refused unless the sample finds its kind, so `com.acme.Note.expires` still works where that kind has entities. A time in an embedded entity is refused too. Following such paths would change the rows of the index, which is a format.

**The test** is `a_name_with_dots_gets_the_policy_that_is_meant_or_is_refused`.
