# Bug 3074: Python code from `quorate.proto` clashes with Google's client

**Who found it.** [A review by applications](../testing/a-review-by-applications.md).

**How it showed.** Python code that is generated from `quorate.proto` cannot be imported beside Google's client.

**The cause.** The file imports Datastore's messages from `google/datastore/v1`, so the generated code defines them a second time.

**The fix.** `docs/quorate_python.proto` has `bytes` in the place of Datastore's messages, which is the same on the wire. Changing `quorate.proto` itself would have broken programs in other languages.

**The test** is `test_generated_code_works_beside_googles_client`, which also keeps the two files alike.

**The cost.** A second file, and `grpcio-tools` in the tests.
