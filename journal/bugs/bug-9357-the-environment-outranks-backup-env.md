# Bug 9357: the environment outranks `backup.env`

**Who found it.** An independent comparison with what Google's exports and S3's library really do.

**How it showed.** A node with an access key in its environment got a file with a container's credentials and another default region. It went on signing with the old key and region, and the backup stopped once that key was revoked.

**The cause.** All layers were given to one builder, which prefers an access key to any other source, the first default region to later ones, and `AWS_ENDPOINT_URL_S3` to `AWS_ENDPOINT_URL`.

**The fix.** A layer that names a source of credentials, a region or an endpoint displaces the lower layers' other ways of naming one. The parts of one source may still come from several layers.

**The test** is `the_file_outranks_the_environment_however_each_names_a_setting`.
