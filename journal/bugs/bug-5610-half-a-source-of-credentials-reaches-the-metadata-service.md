# Bug 5610: half a source of credentials reaches the metadata service

**Found by** an independent reading of the S3 library.

**How it would show.** The manual promises that EC2's metadata service is asked only if `AWS_METADATA_ENDPOINT` is set. With a web identity's file but no `AWS_ROLE_ARN`, or a container's full URI but no token file, the library would have asked it, and used the machine's role.

**The cause.** Our guard accepted any one variable of a source. The library passes over a source that is incomplete.

**The fix.** The guard asks for a whole source, and its error names the missing parts.

**The test.** `no_client_is_made_that_would_ask_the_metadata_service_unbidden` makes a client from each of 256 sets of variables, and looks at which provider the library has chosen. It sends no request.
