# Bug 4108: an import leaves behind a key value that names no project

**Who found it.** An independent test of the operator's commands.

**How it showed.** After `import --namespace`, such a value still pointed into the old namespace.

**The cause.** Partitions were compared as they were written.

**The fix.** The project and the database are first filled in as a node would. It costs nothing.

**The test** is `a_key_value_follows_its_target_whichever_of_them_leaves_out_the_project`.
