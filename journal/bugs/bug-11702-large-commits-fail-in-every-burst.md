# Bug 11702: large commits fail in every burst

**Found by** the scripts for a lost node and a short burst, at 65% of saturation. The one failed call beside a dead node was a refusal for `large_commit/links`, and the burst had 18.

**The cause.** No commit of over 64 KiB started while any ordinary one waited, and it was refused after 0.7 s. That rule is meant for narrow links, but it held for full cores too. The short wait was meant to end before the router asks another region, which it has long done only after 2.8 s.

**The fix.** While the cores are what commits wait for, large ones go one at a time. They wait for 2.5 s, or for three quarters of their time. With only the first of those changes, 0 to 3 still failed in each burst.

**The test** is `large_commits_go_one_at_a_time_while_ordinary_ones_wait_for_the_cores`.
