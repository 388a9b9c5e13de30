# Bug 596: two formats share one number

**How it showed.** A node was started on a data folder that `ea5301d` had written. It opened the tables for writing, and then ended with "a record has a good checksum but does not decode".

**The cause.** The store's records and the messages between nodes had changed since that commit, but both kept the number 7, because it had never been released.

**The fix.** The store has format 8, and the protocol between nodes has version 8. The older folder is refused with both numbers in the message, before its store is changed.

**The test** is `a_folder_of_format_seven_is_refused`.

**The cost.** A folder that a build between those changes and this one wrote is refused too, although it could be read.
