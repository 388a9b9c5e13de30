# A transaction is compressed once, where it is made

*What a write costs the WAN.*

## The problem

A write may cost the WAN 1.15 times four copies of its data, plus 1 KB. The baseline sent 8,335 bytes for
1,490 of data, against an allowance of 7,878.

## Options

1. **Trim the encoding**: leave out row keys, and fold what was read into what is written. By counting, about 45
   bytes a copy, which is not enough. Not built.
2. **Compress the links.** Four compressions a write instead of one, and nothing saved in votes. Not built.
3. **Compress the transaction with LZ4** at the node that takes it. Its keys repeat the project and the
   root, and mail is text. The protocol never looks inside, so only `apply` has to undo it.

## Measured

`quorate bench mail --writes 500 --reads 500 --users 10000 --seconds 15 --seed 7`, three runs each, interleaved:

| | WAN bytes per write | for data of | allowance |
|---|---|---|---|
| plain | 7,982, 7,728, 7,739 | 1,399, 1,425, 1,346 | 7,459, 7,579, 7,216 |
| LZ4 | 5,603, 5,774, 5,668 | 1,460, 1,520, 1,476 | 7,740, 8,016, 7,814 |

The machine was too busy to compare CPU by runs (1,690 to 2,102 µs an operation plain, 1,683 to 1,982 with LZ4).
In a profile of the whole demo, packing and unpacking took 0.2% of the samples.

The gain is the data's: this workload's is half compressible. What does not shrink is sent plain, and then
the allowance is still missed, by about as much as above.

Queues, batches and catch-up are bounded by a transaction's packed size, and 10 MB of zeros would pack to
40 KB. So a packed transaction is padded to a quarter of its real size.
