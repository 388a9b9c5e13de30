# What a gateway has shown

*Its five targets, with three nodes a region at 3,500 writes a second, which is half of their saturation.*

Builds are plain `--release`, times are in ms, and a cell lists the runs in order. No answer was wrong. The timings are from two virtual machines of 32 cores.
The first one's host was very busy: its cores waited 1,368, 712 and 558 s during the runs of `sick`, and 805, 471 and 368 s during the others. The second's waited 308, 15 and 1, and 237, 2 and 4.

## A sick node

    quorate bench sick --nodes-per-region 3 --writes 3500 --users 150000 --seconds 7 --rest 8 --audit-every 20

| p99 from 1 s on. The limits are 350 and 150 | `e237ebd1`, busy host: writes | Reads | `c0dad31b`: writes | Reads |
|---|---|---|---|---|
| Throttled | **483 operations failed**, 303, 346 | **367**, 114, 120 | 315, 289, 324 | 108, 104, 112 |
| Stalled | **4,153**, 300, 279 | **476**, 113, 107 | 264, 267, 350 | 102, 100, 127 |
| Paused | **1,192**, 291, 271 | **285**, 111, 101 | 271, 279, 345 | 105, 102, 122 |

Nothing else failed. The last run lies on the limit. In the very first, every node waited for the host longer than it ran, [which is still a weakness](waits-and-not-busy-time.md#when-every-machine-is-robbed).

## A dark region

    quorate bench dark --nodes-per-region 3 --regions us-east,eu-east --writes 3500 --users 150000 --seconds 6 --rest 6 --audit-every 20

| | `e237ebd1`, busy host | `c0dad31b` | Limit |
|---|---|---|---|
| Failed | 0 | 0 | 0 |
| Its own users' slowest operation | **2,945**, 1,469, **1,547** | 1,329, 1,177, 1,345 | 1,500 |
| The slowest of 309 to 361 refusals at its nodes, from 1 s on | 79, 7.2, 8.4 | 5.8, 5.1, 5.6 | 100 |

## Its cost

    quorate bench mail --nodes-per-region 3 --users 20000 --writes 4500 --warm-up 4 --seconds 4

| | µs a call |
|---|---|
| `e237ebd1`, 32 cores | **37, 39, 39** |
| `c0dad31b`, 32 cores | **39, 36, 34** |
| `026c6e61`, 16 cores of a busy machine, with `--threads 5` and 5 s for each part | 24 to 28 in seven runs |
| `5d864e83` with `make fast`, in turn with those | 23, 22, 20 |

**So the target of 30 is missed on the quiet machine.** The build for releases takes a fifth off, which would give 27 to 32, but it has not run there.
The profile is flat: the kernel has a quarter, and no function over 5%. The cost depends on how many calls share a turn. Beside nodes that answered in large batches, a call took 17 µs.

When idle (`--writes 0 --reads 500 --users 2000 --partitions 1`, beside `--direct`), it added 0.22, 0.16 and 0.15 ms at the median. The limit is 0.3.

## Five clients and 25 kills

`KILLS=25 MAIL_WRITES=3500 tests/clients/run kills` ran once on `e237ebd1`, on sixteen cores, with TLS and tokens. Go stored 2,659 entities, Java 2,385, Node 2,587, Python 2,579 and ndb 2,598.
Those were exactly the ones acknowledged. No call failed, of theirs or of `mail`'s 3.6 million operations.

## The check

    quorate-check --length 2m --storm 10s --rate 400 --calm 0 --backup=false \
        --hostile call-orders,forged-ids --faults gateway-kill,gateway-pause,gateway-wipe

On `e237ebd1` it caught both planted bugs, `RecordBeforeSending` and `OnlyOpenTransactionsWrite`, with one node a region and without `mail`.
With `--nodes-per-region 3` and no planted bug it passed all four runs, of 60,000 to 79,000 operations and 64 to 101 faults at gateways.

The last, on `026c6e61`, had `mail` at 3,500 writes a second beside it for 80 s. In two others, `mail` gave no result. With 72 faults at its own gateways, 2.2% of `mail`'s operations failed, and its audit was aborted.
