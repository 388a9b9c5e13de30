# Bug 5200: an error shows the password in a backup's address

**Found by** an independent test of the operator's tools, at `d8a6ed7f`.

**How it showed.** `backup start` printed a password that was part of `AWS_ENDPOINT_URL`. The refusal of `s3://KEY:SECRET@BUCKET` did too.

**The cause.** Errors quote addresses.

**The fix.** Our commands refuse such an address without quoting it. A later test found that the first rule missed an address with too few or too many slashes, and one of `file:` with a host.

**The test.** `a_password_in_a_backups_address_is_refused_and_not_shown`.

**The cost.** None.
