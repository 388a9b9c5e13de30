# Any request may come twice

*A caller is expected to repeat a commit unless it has been tested not to, and a single node keeps a commit list.*

*2027-01-10.*

## The problem, and how we knew

[The table of libraries](libraries-that-repeat-commits-use-a-gateway.md) listed the dangerous callers, so every unknown one counted as safe. Bugs 9350, 9355, 9550 and 9551 each lacked a row. The copies also came from the HTTP library beneath a client, which no header names. And one crash of `quorate serve` doubled a commit (bugs 135 and 307).

## The options

| Option | What it costs | Verdict |
|---|---|---|
| Add the missing rows | The next library is missed too | No fix |
| Refuse unknown callers at nodes | `curl` and the bare API stop working | Too wide |
| **Follow every untested caller at a gateway** | An equal commit after a lost answer is in doubt | Chosen |
| **Close an unknown caller's HTTP/1.1 connection at a node** | A handshake for each call. It does not help with httplib2, or behind an HTTP proxy | Chosen |
| Have `serve` refuse as a node does | It would no longer stand in for Google's emulator | No |
| Run a gateway inside `serve` | Two sorts of transaction ids, and no tokens | No |
| **Give `serve` the gateway's list and its following of answers** | Its plain commits are parsed twice, and take two small writes without a sync | Chosen |

The following of answers moved from the gateway to the port, as `Copies`.

A gateway suspects every commit of the minute before a crash. That would have hurt `serve`, which developers kill all the time, and then give the same commits again. So it writes a second record when an answer has been read, and suspects only the others. Its list lies in the data folder, because a container that crashes loses `/dev/shm`.

## What the test measured

`tests/clients/python/test_dropped_answers.py` ends the connection in place of the first answer of each method.

| Repeats a plain commit | Does not |
|---|---|
| Go 1.29, Java 2.37 over HTTP, ndb 2.7, `google-api-python-client` 2.202, `curl` | Python 2.27 over gRPC and HTTP, Node 10.1, Go's `net/http`, Python's `requests`, and Java 2.37 with its gRPC stub on a plain channel |

We had expected Java over gRPC in the first column. It is still treated as Java. Ruby's library could not be installed, and PHP's was not tried, so Ruby's exemption rests on the earlier reading of its code.

Our first version took `tonic` for unknown. A test that killed `serve` and repeated its commit on purpose then failed, as a user's would. `tonic` repeats nothing, which a test now shows, so it is exempt.

## What it costs

Four callers of Go's client made plain puts at a durable `serve` for 3 s, on three cores of a very busy machine. The old code made 13,665, 10,586 and 8,610, and the new one 8,729, 9,563 and 9,474, in turn. So it may cost a tenth or more, but the noise is as large. Nothing else was timed.

## What is left

The list is not synced, so a power cut loses it. [A table of its own](../bugs/bug-135-one-put-delivers-a-message-twice.md#a-power-cut-of-quorate-serve) has since made up for that. A cluster's node still takes the copy of an unknown library that repeats on a new connection.
