# Bug 4175: a restarted gateway serves the copy that it has refused

**Who found it.** An independent test of the fixes of bugs 3450 and 3456.

**How it showed.** A gateway's one seed came to lead to a salvaged copy. After a crash the gateway served that, and logged nothing.

**The cause.** Most of the seeds naming another cluster passed for a deliberate change.

**The fix.** The list keeps a hash of `--nodes`. With the same flags, a gateway does not pass to a salvaged relative of its cluster. Any change of cluster is logged. It still follows its seeds to an unrelated cluster, as a restore in place and `serve --memory` need. With TLS, that must also take its token.

**The test** is `a_gateway_changes_its_cluster_only_if_its_seeds_do_and_then_denies_no_earlier_commit`.

**The cost.** To go on with copies at the originals' addresses, each gateway's list must be deleted.
