# A share beside a nearly idle project

*Not fixed. One variant was fast and harmed the neighbour, and another spared it and was slow. The last is a patch, and was never run.*

## The problem

A share applies in full for 3 s after any other project's request. Beside two writes a second, [an import](../testing/an-operators-review.md#speed) gets 125 groups a second after a burst of 2,750.
Lookups of 1,000 groups fell from 132,000 groups a second to 10,500. By the code, all seven shares have this cliff: `bulk_write`, `large_outcome`, `long_apply`, `heavy_read`, `prepare`, `medium_read` and `long_read`.
A batch of over 64 KiB pays `bulk_write` twice, for its groups and for its bytes.

[The bytes' share](../storage/compaction-gives-way.md#one-large-message-beside-another-project) had only been given a larger burst, which does nothing for an import.

## The rule that we tried

Work in pieces of at most 10 ms is charged less, in every share. A larger piece keeps its price, since a neighbour may wait for all of it.
A project gets 1 to 256 shares, by the control law that uploads follow. The price also rises with the square of the others' traffic, and is full from 250 to 500 calls and applies a second.
A Boyer-Moore vote counts that traffic in three numbers.

Simply ignoring an idle neighbour would leave it open to floods of large commits. `a_commit_that_may_have_reached_its_home_is_not_refused_as_a_new_call` needs the share beside five reads a second.

## Figures

All are from three **shared cores**, which other work filled at times, with files in memory. The import has 200,000 small groups on `serve`, and 60,000 on a demo of three regions.
Slow runs were cut after 6 to 15 s and counted by an export, so they include the burst, and overstate the rate. The neighbour calls twice a second, which gives only 8 to 33 samples a run.

| Variant | The neighbour | Groups a second | Alone | Its writes: median; worst, in ms |
|---|---|---|---|---|
| Before, `serve` | writes | 445 | 49,000 | 1.3; 6 |
| | reads and writes | 546, 546, 548 | | 1.1 to 1.3; 11, 5, 2 |
| 1. The rule | writes | 7,500 | 45,400 | 1.4; 83 |
| | reads and writes | 6,200 | | 1.0; 30 |
| 2. A batch's bytes count as pieces too | writes | 43,000 | | **18**; 41 |
| | reads and writes | 11,300 | | 0.8; 31 |
| 3. No discount until the burst is spent | writes | 7,533, 7,565, 7,654 | 29,700 to 30,300 | 2.3 to 3.2; 62, 11, 17 |
| | reads and writes | **551, 587, 543** | | 1.0 to 1.4; 116, 6, 8 |
| Before, demo | reads and writes | 553, 547, 549 | | 33; 39, 65, 43 |
| 3, demo | reads and writes | **547, 2,031, 563** | 10,600 to 11,200 | 32 to 35; 43, 79, 63 |

Only variant 3 alternated with the old build. The causes are from reading the code:

1. The first was held by the bytes' share.
2. The second was hardly paced, because a lower price also multiplies the burst.
3. The third stayed at its first 64 shares. It grew only while requests waited, and each tick empties the queue just before that is looked at.
   Beside a reader, full cores count as pressure, whoever fills them, so there it gained little.

The patch is variant 3, but grows while any account is in use. It compiles, and has been neither tested nor measured. With variant 3 the admission crate's existing simulated tests passed.
One of the two new ones failed, as it asked for more than 256 shares give. Its bound is lower in the patch. The tests of floods on real nodes were not completed.

`bench neighbour --regions 3 --seconds 8 --writes 3 --reads 12 --users 200 --only wide,groups`, on sixteen shared cores, had no failed call of `mail` and no wrong answer. Its reads' median and worst, in ms:

| | Calm | Wide lookups | Commits over many groups |
|---|---|---|---|
| Before, once | 0.95, 42 | 1.03, 21 | 1.25, 14 |
| Variant 3, twice | 1.00, 42; 1.04, 32 | 1.44, 69; 1.13, 42 | 2.54, 35; 1.94, 34 |

It was not run beside a busy `mail`.

## Why nothing changed

No variant showed both half the speed of an import alone and an unharmed neighbour. Next, measure the patch on a quiet machine, beside an idle and a busy neighbour.
The pressure may be the wrong signal: it tolerates turns of 7.5 ms, where a write at `serve` takes 1 ms. The others' own waits would be a more direct one.
