# Bug 3085: `serve` opens an older copy of its folder

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A folder was copied, written to, and replaced with the copy. The node answered from that without a word.

**The cause.** One node has no witness, and keeps nothing outside its folder.

**What is left.** [A review](../testing/bugs-that-may-have-no-fix.md) found no fix. A counter outside the folder would notice some cases, and could only warn, since people put a copy back on purpose.

**The test** is `known_issue_3085_serve_does_not_answer_from_an_older_copy_of_its_folder`, which is expected to fail.
