# What fuzzing found

*What spoiled messages did to a node.*

Four targets (`fuzz/README.md`). The first three mix valid inputs from the tests' generators into libFuzzer's
mutations. The fourth runs five real hosts and spoils their messages on the way, so that a spoiled message meets a
host that is in the middle of something.

`requests`, `stored` and `formats` found nothing. `peers` found three things, all of which take a member that sends a
well-formed lie. That is outside the fault model, but a node should not die of it where that is cheap to avoid.

| Found | Effect | Now |
|---|---|---|
| A pong that answers a ping from the future | A lease without end, and a loop of resends | Ignored; a test in `link.rs` |
| An incarnation counter at its highest value | An overflow, and so a panic | The seat stays in recovery; `fuzz/regressions` |
| A vote, or a promise, that names a slot far beyond the log's end | The next leader fills every slot up to it, and runs out of memory | The slots are [filled in steps](../bugs/bug-481-a-vote-far-beyond-the-log-exhausts-the-next-leader.md), so only that group waits |

A wrong guess on the way: after the last of these was withheld, the same input still ran out of memory, and we
widened the filter without looking. The second cause was the pong.

No link has a checksum of its own. With TLS that is TLS's job; without it, TCP's 16 bits are all that stands between
a damaged frame and such a lie.

After the last fix, four processes (one `requests`, one `stored`, two `peers`) ran for 40 minutes at `9a0dd5e` and for
20 more at `d91afbe`, with no crash. In the first 40 minutes they tried 40 million, 16 million and 1.6 million inputs.

The stored formats and the peers' messages have changed since, and `formats` was added for the new ones. To see that it can
fail, we took out the log's checksum and narrowed a front's range of keys: its corpus caught both. At `59039a2` the four ran side
by side for 21 minutes each, on corpora from some minutes on the commits just before, with no crash. They tried 24.5 million
(`requests`), 8.2 million (`stored`), 2.3 million (`formats`) and 316,000 (`peers`) inputs.

At `2e651ed` each of the four ran for seven more minutes, 13 million inputs in all, and found nothing.
