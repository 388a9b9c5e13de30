# Bug 44: certificates expire without a warning

**How it showed.** All the founders' certificates expired in the same second, two years after the cluster was made. Nothing had said so, and no new connection succeeded afterwards.

**The cause.** Nothing looked at the dates.

**The fix.** Certificates last fifty years by default, since nothing here relies on expiry to revoke one. For those that an operator makes shorter, the node exports `quorate_certificate_seconds_left`. From 60 days before, an alert fires, `quorate status` names the file, and the log says so daily. `/readyz` does not fail, because all nodes would fail together.

**The test.** `a_certificate_that_expires_soon_shows_in_the_status`.

**The cost.** Some browsers refuse a server's certificate that lasts for more than about two years. Give the client port one with a shorter `--days` if the console is to be used with those.
