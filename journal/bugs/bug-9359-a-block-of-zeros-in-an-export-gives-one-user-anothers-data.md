# Bug 9359: a block of zeros in an export gives one user another's data

**Who found it.** An independent comparison with what Google's exports and S3's library really do.

**How it showed.** One block of a managed export's file was zeroed. The import succeeded, lacked 181 of 600 users, and gave one the phone of another.

**The cause.** The reader passed over zeros anywhere, even while a record was open. It then joined the first fragment of one entity to the last of another, and both had good checksums.

**The fix.** Zeros may stand in place of a header only if nothing else follows in the file. A block that a file has twice is refused, unless it lies within one long value, where equal blocks are sound. A folder must have exactly the entities and the bytes that its metadata count, where it was enough before to have no fewer entities.

Three public exports with 216,785 entities were checked first, and none is kept. None has padding before its end. The two that have their top metadata count their entities exactly, but one counts the bytes of its records, and the other those of its files. So either sum is accepted. Google's two emulators count the files' bytes.

A single file cannot show that a whole block is cut out, since nothing ties a fragment to its neighbours. The manual lists what cannot be seen.

**The test** is `a_block_that_is_zeroed_doubled_or_cut_out_is_an_error_or_changes_the_counts`, which is seeded, with `a_managed_export_is_refused_unless_it_has_the_counts_of_its_metadata`.

**The cost.** Each block is hashed once in each pass, and its hash is kept until the file ends.
