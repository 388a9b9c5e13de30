# Bug 9553: a sweep deletes the bytes of mail that is being imported

**Found by** an independent test of suspected bugs.

**What happened.** A restored store had the `Upload` of a delivery that was under way. An import wrote that message's chunks, a login swept them away, and the import then wrote the message without its bytes.

**The cause.** The sweep spared freshly written chunks only for a `Leftover`.

**The fix.** One rule serves both: a body stays while any of its chunks is less than a day old.

**The test** is `TestASweepDeletesWhatAnOldUploadHasLeftUnlessAnImportHasWrittenIt`.

**The cost.** The bytes of an interrupted delivery stay for a day, where they stayed for an hour.
