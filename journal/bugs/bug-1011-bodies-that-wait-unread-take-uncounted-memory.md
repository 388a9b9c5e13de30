# Bug 1011: bodies that wait unread take uncounted memory

## How it showed

An independent review of [bug 877](bug-877-streams-that-never-become-calls-take-uncounted-memory.md) sent gRPC calls with a made-up token to a node in a dark region. With bodies in frames of one byte,
a node of one worker grew from 53 to 527 MiB in ten seconds. With large trailers it reached 190 MiB, and with full bodies after that 255. A client with a good token could do the like at any node,
with large requests that wait for admission.

## The cause

A node whose list of tokens is not confirmed waits up to two seconds before it judges an unknown one. A large request waits for admission. Both left their bodies with the h2 library, which keeps over
200 bytes for each frame, in a table that never shrinks. The first kind was charged nothing for its body, and the second only its window of 256 KiB.

## The fix

A call that waits takes its frames from h2 as they arrive, packs their bytes, and drops any trailers (`set_aside` in `api/server/http2.rs`). It does not widen the stream's window, so its client can send no more than before.
A call that waits for its token is charged for those bytes. The first case now takes the node from 53 to 95 MiB, with 400 connections.

## The test

`bodies_in_tiny_frames_take_little_memory_while_their_tokens_are_judged`, `bodies_in_tiny_frames_take_little_memory_while_they_wait_for_admission` and
`a_body_that_is_held_is_charged_and_gets_no_more_window_and_then_comes_out_whole`.

## The cost

Up to 256 KiB of a request that waits are copied once more. At a node whose list is not confirmed, callers with unknown tokens now use the 128 MiB that connections without a good call share.
While they fill it, a new connection has only its own 128 KiB until its first success or commit, and memory counts as short.
