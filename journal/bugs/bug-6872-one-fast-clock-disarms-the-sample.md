# Bug 6872: one time just ahead disarms the sample of `ttl set`

**Who found it.** [An independent test](../testing/expiry-indexes-and-the-feed.md). Thirty entities were a day old, and one had a time a minute ahead. `ttl set` took that property without `--force`. A time of creation looks like that if one client's clock is fast, or if an entity is written during the sample.

**The fix.** Only a time that is over ten minutes ahead speaks for the property. A kind with shorter lives, of which half has expired already, needs `--force`.

**The test** is in `a_policy_deletes_only_what_is_due_in_its_project_and_a_mistake_deletes_nothing`.
