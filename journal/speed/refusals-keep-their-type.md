# Refusals keep their type, and a worker reports once

*A failure's cause travels inside its status, and one function makes the report of a worker's load.*

## The problem

A refusal reached a gateway as a code and a text. A later step that had to change the advice found the cause by searching for five phrases. A worker gave its load to its partitions by four setters in two places, and to pongs by four more calls.

## The choice

A new error type for all of `api` would have touched every method. A `Status` can carry a source, so the router's `Error` now travels as that (`call/cause.rs`). A node's answer ends with a refusal's class and limit, which `b299f29f` ignores, and the port puts them in the header `x-quorate-limit`.
The text is still sent, since older gateways need it. The search for phrases stays for causes that have only words: those of older nodes, and those of a transaction's home when a direct call was passed on. A gateway does not route by the type yet.

Classes travel between nodes as numbers. Each keeps one that `b299f29f` has, and also stands for those of the classes that it has replaced.

`Stamina::report` takes what a worker has measured, moves its limits, and returns one `Condition`. Partitions and pongs both get that. The protocol keeps its four setters, which the simulator's scripts use one by one.
