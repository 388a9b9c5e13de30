# Requests and entities are checked without being decoded

*Checking and editing protobuf in its encoded form, with a quarter of the allocations.*

2027-01-01.

## The problem

A profile of `mail` gave a write 120 µs for being decided at five replicas, and 46 µs for decoding, validating and
packaging. A write made 720 allocations, and a read 51. The node's target was 0.55 times the CPU, so we aimed at half
of each.

Our tests had not shown this, because `tests/entity/cost.rs` counts only rows and bytes. So we first wrote a benchmark
that sends `mail`'s requests through the entity crate alone, on one thread and with the rows in memory:

    cargo run --release -p quorate-entity --example mail -- [--full] [--cold]

It found 521 of a write's allocations in this crate, and 34 of a read's. Most had one of three causes.

- `prost` turned every request into a tree of strings and maps, which we checked and then encoded again.
- Every replica decoded every entity of every transaction and threw the result away, only to keep garbage out of rows.
- Every key of a row, sort value and item of a group's head was a vector of its own.

## Options

1. **Drop the check at the replicas**, as a prototype did. Refused: one garbled entity would stop all five for good.
2. **A fast path for common requests, beside the general one.** Not built. Every rule and every error message would
   exist twice, and any other shape of request would stay slow.
3. **Write the rules once, for views of the encoded bytes.** Chosen. The views (`entity/src/message/`) accept fields in
   any order, but no unknown field and no message that comes in two parts. If a request fails for any reason, `prost`
   decodes it and encodes it again, and the same rules are applied to that copy. So unusual encodings are still served,
   and malformed ones are refused in the same words as before. The price is that an invalid request is checked twice.

With that came these changes:

- A replica validates an entity by walking its bytes. The check is stricter than before, since it also demands that
  properties are in order and that values have content.
- A transaction borrows from its unpacked bytes. Its read set is decoded only if the group has been written since.
- Masks and transforms decode only the properties that they touch, and copy the others.
- Short keys and names lie inside their owners, and the head's two lists stay in their encoded form.
- A listing is written once, with room left for its header. A thread remembers the last project and root that it hashed.

## Measured

Medians of six runs that took turns on three cores. The machine had twice as much load as cores, and one build's runs
differed by up to 60%, so trust the ratios to about a tenth. The allocations are exact. Rows are brought into the
processor's caches before a step is timed, because finding them is the store's cost.

| µs (allocations), small mailboxes | Before | With views | And tuned primitives |
|---|---|---|---|
| Decode and check a commit | 7.7 (35) | 4.9 (8) | 4.2 (8) |
| Its lookup | 3.6 (28) | 2.4 (7) | 2.2 (7) |
| Package it | 4.9 (8) | 4.5 (7) | 4.1 (7) |
| Apply it at one replica | 12.4 (90) | 7.6 (22) | 6.6 (22) |
| **A write, over five replicas** | **79 (521)** | **51 (133)** | **44 (133)** |
| Decode a lookup of one key | 1.4 (14) | 0.9 (4) | 0.8 (4) |
| Decode a listing | 4.1 (44) | 2.7 (14) | 2.3 (14) |
| Answer a listing | 4.4 (26) | 2.9 (5) | 2.4 (5) |
| **A read** | **4.1 (34)** | **2.7 (9)** | **2.4 (9)** |
| A write and a read with `--full` | 104, 5.1 | 53, 2.8 | 54, 2.9 |
| The same with `--cold`, which empties the core's caches before each step | 179, 9.6 | 112, 6.4 | 116, 6.7 |

The tuned primitives are a byte string of our own in place of `SmallVec`, and integers that are read and written eight
bytes at a time. Their gain is within the noise of these runs, but callgrind counted 14% fewer instructions in an apply
and 21% fewer in decoding a lookup. In all, an apply takes 0.52 times the instructions that it did.

**We did not quite reach half.** A write costs 0.52 to 0.56 times what it did, and a read 0.56 to 0.58. With cold caches
they cost 0.65 and 0.69. We had guessed that time would fall with the allocations, but those fell to a quarter. What is
left is flat. The largest parts of an apply are index rows (a quarter) and decoding and validating the transaction (a sixth).

## How we know that nothing changed

- `tests/entity/encodings.rs` scrambles valid messages. It reorders, repeats, splits and drops fields, adds unknown ones, and
  flips bits. Whatever the views accept must mean what `prost` says, up to the limit on nesting, and every stored entity
  must have the bytes that `prost` would write. Twelve bugs were planted in the views, the validator and the editor, and
  these tests caught each. The fuzzer `encodings` makes the same checks. It found nothing in 3.8 million inputs.
- Once, we linked the old crate beside the new one and gave both the same 410,000 random commits and reads, many of them
  scrambled. Errors, outcomes, hashes of effects, entity rows and replies were the same, byte for byte.

Only garbage in the log is treated differently. More of it is refused. A read set that is garbled after its first field
is noticed only when it has to be checked.

## What did not help, or was left

| | |
|---|---|
| Eight outcomes in the head instead of three | An apply wrote 4.66 rows instead of 4.84, but 2,286 bytes instead of 2,167. Not kept |
| Writing a long integer through a buffer, byte by byte | It took more instructions than pushing each byte. Replaced |
| Link-time optimization with one codegen unit | 7% fewer instructions in this benchmark. It is a setting of the whole workspace, so it must be measured on a node |
| Fewer reads | An apply still reads 3.2 rows: the head and each entity that is named. A delete or an upsert could be blind only if answers changed, because they depend on whether the entity existed and on when it was created. The rows can be named beforehand, but [the store does not use that](../storage/a-vote-log-and-checkpoints.md#what-is-left) |
| Several outcomes in one row | Not built. We estimate one row in six for a busy user. But recognizing a copy would need a scan instead of a get, and hot groups do that for most transactions |
| Not compressing short transactions | Not built. Packaging is mostly LZ4, which is why it hardly gained. We estimate 2 µs a write, for a tenth more traffic between regions |
