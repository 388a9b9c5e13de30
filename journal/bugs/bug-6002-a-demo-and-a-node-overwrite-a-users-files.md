# Bugs 6002 and 6006: a demo and a node overwrite a user's files

**Who found them.** An independent test, which followed up [bug 5381](bug-5381-a-demo-overwrites-a-foreign-index-file.md).

**How they showed.** A user named the `index.yaml` in the demo's folder with `--indexes`. The first start failed, and the next one, without the flag, replaced that file (6002). After a full disk, a node overwrote and deleted a file named `probe` in its folder (6006).

**The cause.** A demo took every file for its own once it had written `demo.json`. The node used a fixed name for a scratch file.

**The fix.** A demo remembers what it has itself written to `index.yaml`, and refuses to replace anything else. The probe is a file without a name.

**Others of the kind.** We read every call that writes, renames or deletes a file.

| Who | What it would have taken | Now |
|---|---|---|
| A new demo | `control.sock`, a node's `node.toml`, and with `--secure` also `root.hash` and the certificates in `certs` | It refuses the folder |
| A benchmark's demo | `cluster.json`, which it deleted before the demo could refuse | It deletes that only in a demo's folder |
| The mail example's demo | `mail.json` | It refuses the folder |
| Both demos, and `quorate cert` | Drafts with fixed names, such as `node.pem.new` | A draft has a random name |

An export still owns the two files beside its output whose names it derives from that, since `--resume` must find them.

**The tests** are `the_index_file_of_a_failed_start_stays_the_users`, `a_demo_overwrites_no_file_of_a_folder_that_is_not_its_own`, `a_probe_leaves_its_folder_as_it_was` and `replacing_a_file_touches_no_other`.

**The cost.** A crash can leave a small draft behind.
