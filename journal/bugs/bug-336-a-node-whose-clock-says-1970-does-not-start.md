# Bug 336: a node whose clock says 1970 does not start

**How it showed.** A node with TLS whose clock had been reset exited, and advised a new certificate.

**The cause.** Certificates were valid from 1975, which is the library's default.

**The fix.** They are valid from the beginning of 1970, and by default for fifty years after they are made.

**The test.** `a_certificate_is_good_from_1970_names_its_authoritys_key_and_tells_its_expiry`.

**The cost.** None. A clock that is set beyond a certificate's expiry still keeps its node from starting.
