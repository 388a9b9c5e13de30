# Closing late newcomers

*Not kept. Closing connections that have waited too long for their greeting helped in a model, and not at a real node.*

## The problem

Connections may arrive faster than a starved node can greet them, and their first reads then end late ([bug 660](../bugs/bug-660-some-answers-come-late-on-a-busy-machine.md)).

## In a model

The real admission controller ran in simulated time for a minute. For 30 s, 500 connections came each second, and each took 1 ms in three rounds. Their class has time for 300 a second.

| Of 15,000 connections | Served within 4.5 s | Later | Closed | Longest wait, s |
|---|---|---|---|---|
| As it is | 1,227 | 13,773 | 0 | 29 |
| A round waits for 4 s at most | 1,227 | 4,829 | 8,944 | 12 |
| It also gives way to newer ones after 0.5 s | 5,892 | 20 | 9,088 | 5 |

## At a real node

[The patch](closing-late-newcomers.patch) is the last row. It never closes a connection whose commit has been read. A node with one worker was frozen for 90% of the time, and got 400 TLS connections a second for 15 s, each with one lookup.
Nodes and client shared three cores of a busy machine. The client gave a handshake up after 60 s.

| Of 6,000 connections | Answered within 4.8 s | Later | Closed, or given up | Longest wait, s |
|---|---|---|---|---|
| As it is, twice | 289, 377 | 3,796, 3,074 | 1,915, 2,549 | 71 |
| The patch, once | 353 | 3,046 | 2,601 | 71 |

## Why it lost

The model left the kernel out. A node accepts only 64 connections that have had no round, so by reasoning the backlog stands in the listener's queue, which the rule cannot reorder.
A fix would have to accept and close the oldest there, and to know their age. The patch also fails `connections_lengthen_neither_a_short_turn_nor_one_that_follows_a_long_halt`.
