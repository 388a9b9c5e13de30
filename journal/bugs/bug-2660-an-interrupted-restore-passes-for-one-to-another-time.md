# Bug 2660: an interrupted restore passes for one to another time

**How it showed.** We killed `serve --restore-from URL --time T` while it restored, and ran it again without `--time`. It said that it was restoring the latest state, and then served the state at T. Writes from before `backup wait` were missing, and nothing said so.

**The cause.** The first map fixes what is read, and a later start compared only the backup's label with its flags. A demo also replaced its `restore.json`, which those of its nodes that had finished never read again.

**The fix.** A node goes on only with the same moment of the same backup, and otherwise names the time that it had begun with. A demo refuses another seed. Beginning again costs nothing more, since a restore that goes on reads everything again too.

**The test** is `an_interrupted_restore_never_passes_for_one_to_another_time`.
