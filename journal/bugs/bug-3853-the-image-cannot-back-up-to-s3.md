# Bug 3853: the image cannot back up to S3

**Who found it.** An independent test of the operator's tools.

**How it showed.** With no certificate authorities, as in `debian:bookworm-slim`, `backup start` failed with "builder error", even for an `http://` endpoint.

**The cause.** The HTTP client cannot be built without a root certificate.

**The fix.** The image installs `ca-certificates`, and the Debian package depends on it. The error now ends with its first cause.

**The test** is `a_machine_without_certificate_authorities_is_told_so_and_our_packages_bring_them`. No image was built.

**The price.** A slightly larger image.
