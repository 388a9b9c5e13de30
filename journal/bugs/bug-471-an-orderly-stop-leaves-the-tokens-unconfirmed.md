# Bug 471: an orderly stop beside a dark region leaves the tokens unconfirmed

**How it showed.** With tokens on and one region cut off, two nodes were shut down in order and rebooted. Their replicas came back through their witnesses, as
[bug 130](bug-130-two-reboots-beside-a-dark-region-stop-four-regions.md) intends, but all four nodes answered `UNAVAILABLE` until the region returned. With two regions down, one orderly stop had the same effect.

**The cause.** A replica that has bidden farewell is not in good standing when its node starts, even after a mere restart. The keeper of tokens took that for a doubtful disk,
whose list only three other nodes can confirm.

**The fix.** After a restart with the freshness counter intact, a farewell casts no doubt on the list. After a reboot, the list counts again as soon as the witnesses
have borne the disk out. An ordinary recovery does not do that, since it also accepts an older copy.

**The test.** `an_orderly_restart_and_reboot_beside_two_lost_regions_leave_the_tokens_confirmed`.

**The cost.** None.
