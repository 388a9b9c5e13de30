# Calls go to their owners unparsed

*The worker that holds a busy gateway's link only passes its calls on, and their reads are warm.*

2027-01-10.

## The problem

A busy gateway [sends all its calls for a node on one link](calls-and-votes-share-packets.md). The worker of that link, its *carrier*, parsed and admitted each call, and then asked the group's owner through the general way of reads.
So at a node of eight workers, seven reads of eight could not be [warm](a-warm-read-is-a-plain-function.md), and found no [kept answer](twice-the-reads.md). Each was also parsed twice, since the carrier first tried to answer it warm.
No benchmark on one machine had shown that, because a demo's gateway has one node, and keeps a link to each worker.

On [real servers](what-real-machines-spend.md) with the peak's load, the two carriers of one node were 83 to 104% busy, and its other six workers 50 to 70%. Calls waited in those two workers' sockets, which a gateway counts as transit.

## How it was measured

One node with 16 partitions had five cores, and replicated to two others. Eight gateways sent it one region's share of `mail`, at 18,100 operations a second, from 40,000 users with their data in memory. A trial's switch had each gateway
behave as if it had ten times its calls, so that it took one link and a beat, as at the peak. `min_workers` kept the partitions from folding.

Other cores of the machine were compiling, so figures move by 15% between runs. The gateways' CPU did not change with these trials, so it is given in brackets as a gauge of that noise. No call failed, and no answer was wrong.

## The options

| | Why not |
|---|---|
| A link to each worker | It takes over twice the packets, which real machines cannot afford |
| The gateway names the partition in the frame | It saves one look at the request's keys, and changes the wire |
| Try only the warm read at the owner, and send the others back | A cold read would cross four times |
| One letter for all of a round's reads, with no future for each | Not built. By the profile it could save 6% here, and half of that on real servers. It needs its own way to cancel and to charge a read |
| **The whole call crosses, and is served as if it had come on its owner's link** | Built |

The carrier finds the group of a read from its bytes, as the gateway did. That includes the first read of a transaction, whose home is therefore beside its group, and the later steps follow their ticket.
A commit without a ticket, and any large request, stays with the carrier as before. The choice of a worker is only advice, since any worker serves any call.

A warm read that has crossed still takes a turn of the class `forwarded`, as it did before. So an owner that is overloaded refuses it, and projects stay fair to each other.

## What it gains alone

| Four workers, two runs each | Node's µs an operation | Home read p50, ms |
|---|---|---|
| Before | 93 (52), 93 (52) | 8.1, 7.9 |
| Plain reads cross unparsed | 87 (56), 78 (50) | 8.1, 8.0 |

That is 6 to 16%. Transactions were added afterwards, together with [the longer window](one-long-window.md), and were not measured alone. With both, and eight workers, a carrier's work for each of its gateways fell from 5.8 to 2.9 µs of each operation,
and about 96% of the reads were warm.

**A carrier still has about three tenths of a node's work.** Its profile is flat: writing to the socket has 9% of it, the calls' futures and their copies about 12%, and no other line over 2%.

## The test

`a_read_is_warm_on_any_workers_link_but_only_while_its_node_holds_a_lease` reads one group on the links of two workers. It fails without the change.

`quorate-check` passed once on six quiet cores, with 51,359 operations, tokens, partitions that kept moving, and gateways that were made to share a link. It drew from kills, pauses, cuts, dark and slow regions, and revocations.
Two earlier runs on cores that were overloaded sevenfold failed, for refusals and aborts in calm spells, and so did one of `99eddadd` there, for one missed deadline. None of them found a lost write or a wrong answer.
