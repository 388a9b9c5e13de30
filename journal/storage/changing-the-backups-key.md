# Changing the backup's key

*A new key seals new files, and opens a file that holds all former keys. Each later part is marked with its key's number.*

**The problem.** A new key needed a new URL, so new writes had no backup until 420 TB had been copied again.

| Option | What came of it |
|---|---|
| One key for the data, which the operator's key wraps | The plan that the fingerprint was designed for. But whoever had the old key has the data's key, and reads all later files too |
| The operator keeps all keys | A restore would need a list, and one lost key would lose the backup |
| **The new key seals new files, and the former keys** | Built |

**The trap** is a node that still has the old key, and meets a file under the new one. A seal that does not open means damage, and a writer gives a damaged chain up, which leaves a gap.
Asking the store after each failure would have needed I/O where blocks are decoded. A tag inside the nonce would have left it 64 random bits, too few for a tally that is rewritten every few seconds for years.
So a later key's parts end with eight bytes that stand for its number. A reader that finds a number beyond its own refuses the file, as it does one of a newer release. The first key leaves no mark, so older backups are unchanged.

The file of former keys is written before the map names the new one. Until then nothing uses it, so an interrupted change can be repeated or dropped.

**Object Lock** only lacked a checksum header on each write. It was tested against a stand-in that refuses writes without one, and not against Amazon's service.
