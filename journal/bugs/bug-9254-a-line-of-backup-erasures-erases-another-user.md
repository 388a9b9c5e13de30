# Bug 9254: a line of `backup erasures` erases another user

**Who found it.** An independent test of the operator's tools.

**How it showed.** The list showed the name 4711 as `User/"4711"`. A shell dropped the quotes, so `quorate erase` took the id 4711, and left the right user in place.

**The cause.** The line looked like a command's arguments, and was not quoted as such. A name such as `$(...)` would also have run. Besides, a key's `007` and `+49` were read as the ids 7 and 49.

**The fix.** `output::arguments` quotes the flags and the key, and keeps a leading hyphen from passing for a flag. `backup erasures` and the way back of `restore` both use it, and the two other hints that have a key or a URL are quoted too. A search of all messages found no further command with a name that a client chooses. Every command now refuses digits that no id is shown as, because `delete` and `restore` can do the same harm as `erase`.

**The test** is `the_list_of_erasures_has_the_latest_and_a_shell_takes_its_lines_for_the_same_users`, with `digits_that_no_id_is_shown_as_are_not_taken_for_one`.

**The cost.** A script that pads ids with zeros is refused, and the error gives both spellings.
