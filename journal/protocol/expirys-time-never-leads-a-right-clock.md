# Expiry's time never leads a right clock

## The problem

Independent tests made expiry delete early in three ways ([9001](../bugs/bug-9001-a-fast-boot-clock-makes-entities-expire-early.md), [9100](../bugs/bug-9100-resume-ends-a-new-policys-wait.md), [9105](../bugs/bug-9105-the-first-policy-believes-a-fast-majority.md)), and stall in one ([9104](../bugs/bug-9104-one-slow-clock-at-ttl-set-stops-expiry.md)). Each time the anchor, "a time that has surely come", was taken from something that did not prove it.

## The rule

Some region's clock is right, and nobody knows which. So the true time lies between the slowest clock and the fastest, once all are heard. Between such moments, at least 95% of the running time has passed. `cluster/src/expiry` uses nothing else, and its section keeps its format.

A wait that ends after the anchor's time stands for that much running time from the anchor. One function moves the anchor, and moves the waits with it. Every reader first moves its own copy to the present, so catching up between two renewals shortens nothing either.

## What was weighed

| Option | Verdict |
|---|---|
| Cap the time by the slowest clock, and keep 0.1% | One slow clock would stop expiry. With a region dark, the error would still grow |
| Cap it only by the second slowest | Four fast clocks would delete early. It was [added later](../bugs/bug-10806-expiry-keeps-a-fast-date-after-clocks-are-put-right.md) as a second bound |
| **Leave out 5%** | Chosen. It costs nothing while all regions are heard and right. Otherwise expiry falls behind by 72 minutes a day. No better bound exists, since the dark or slow clock may be the right one |
| Reckon only from the stored anchor | That is up to five minutes old, so a region that went dark would take 15 s back at once, and a policy `--within 10s` would be late. Each node therefore remembers its latest proof |
| Renew the anchor every few seconds instead | Each renewal sends the map to all nodes and gateways |
| Keep an anchor that all clocks are behind | It survives a time in which all clocks are slow. But after all have been fast, the lead would stay, and three fast clocks would later delete early. So the anchor is taken back, and `ttl resume` mends the rarer case. A single region keeps it, since its one clock is the date, which caps the time anyway |
| Store a wait's end in running time | It needs a format |
| Refuse every `resume` beside a dark region | A policy that was paused for a group's restore could not go on. The pause now ends without a leap |

## What is left

Nodes learn the running time with a delay, so a reckoned time is used a second late. A node that comes back with a running time far above the others', just after they have all crashed and caught up, can still add up to 50 s. That does harm only if most wall clocks are fast too.

A backup of an earlier release does not say whether a wait had ended. A policy that was set without `--now` therefore waits for an hour after such a restore.

## The test

`expiry_never_leads_a_right_clock_and_no_wait_ends_early` runs 200 seeds of 1,000 steps with drift, steps of the clocks, dark regions, outages, restores and commands. Another test plants four mistakes, and the property catches each.
