# Bug 1356: a token or a certificate that was saved on Windows is refused

**How it showed.** `$(cat root.token)` keeps a carriage return, and the command line refused the token. A byte order mark hid the first certificate of a PEM file.

**The fix.** Certificates, keys, token files and a node's configuration are all read by `read_text`, which decodes by the mark and then removes every mark. Removing only the first is not enough:
a change of authority joins two files, and the second certificate would be skipped without a word. A token from a flag or the environment goes through `clean_token`.

**The test** `tokens_certificates_and_keys_that_were_saved_on_windows_work` saves all of a node's files that way, restarts it, issues a certificate and revokes a token.
