# Bug 3074: Python code from `quorate.proto` clashes with Google's client

**This bug is open.**

**Who found it.** [A review by applications](../testing/a-review-by-applications.md).

**How it showed.** Python code that is generated from `quorate.proto` cannot be imported beside Google's client.

**The cause.** The file imports Datastore's messages from `google/datastore/v1`, so the generated code defines them a second time.

**What is left.** No fix has been tried yet.

**No test shows it.** It needs Python's protobuf compiler.
