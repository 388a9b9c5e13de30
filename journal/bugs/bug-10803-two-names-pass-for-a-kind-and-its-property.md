# Bug 10803: `ttl set` takes two policies' names for a kind and its property

**Who found it.** An independent test of the fixes of expiry. `ttl set Message.expires Body.expires` set a policy that deleted nothing.

**The cause.** The fix of bug 9352 took the property as a second argument.

**The fix.** It is the option `--property`, so a second argument is an error again.

**The test** is `a_name_with_dots_gets_the_policy_that_is_meant_or_is_refused`.
