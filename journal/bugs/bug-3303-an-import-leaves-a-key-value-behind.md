# Bug 3303: an import leaves a key value behind

**Who found it.** An independent test of exports and imports.

**How it showed.** `import --namespace` moved the entities of two databases. A key value that pointed from one into the other kept its old namespace.

**The cause.** A key moved only if it was of its entity's own database.

**The fix.** The pass that checks a file also collects its databases, and a key into any of them moves. One into a database that the file lacks stays, as its target does.

**The test** is `a_key_value_follows_its_target_to_a_new_namespace_in_any_database_of_the_file`.

**The cost.** A pipe cannot be read ahead, so there such a line is refused.
