# Bug 2663: a variable outranks the folder that a command names

**How it showed.** The operations guide exports `QUORATE_ENDPOINT` and a root token. In that shell, `quorate get --dir /nonexistent --via foo` was answered by the real cluster. So `delete --recursive --dir demo-data`, or an import that was meant for a test, would have changed real data.

**The cause.** An endpoint outranked `--dir` and `--via`, also if it came from the environment.

**The fix.** Such a command is refused, and names the variable. Letting the flag win would not do, since the token and the authority in the environment are the real cluster's too.

**The test** is `a_command_for_a_folder_never_goes_to_the_endpoint_in_a_variable`. It also checks that a project with a `#` or a space is refused as such, and not as a bad URL.
