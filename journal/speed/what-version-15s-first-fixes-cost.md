# What version 15's first fixes cost

**The question.** The fixes since `8ca22a63` touch stamps, the port, applies and pings. What do they cost together?

**The method.** `8ca22a63` and `7694e439` ran in turn, three times each, on 32 otherwise idle virtual AMD EPYC cores, with the release profile and their data in memory. Each run was `quorate bench mail --writes 4000 --seconds 20`, and then `scripts/time_large_calls.py QUORATE gateway`. No call failed, and no answer was wrong.

| | `8ca22a63` | `7694e439` |
|---|---|---|
| Seconds that the cores waited for their host | 202; 21; 7 | 19; 1; 18 |
| The servers' CPU for an operation, µs | 187; 166; 165 | 197; 173; 181 |
| The gateways' CPU for an operation, µs | 37; 37; 36 | 37; 35; 36 |
| Write p99, ms | 278; 269; 272 | 271; 270; 270 |
| Home read p99, ms | 21; 11; 13 | 12; 11; 11 |
| A commit of 20,000 rows, ms | 517; 523; 519 | 505; 502; 510 |
| A commit of 16 entities of 1 MB, ms | 948; 933; 983 | 922; 917; 956 |
| A commit of 500 entities in JSON, ms | 167; 164; 163 | 173; 166; 175 |
| A query of many rows in JSON, ms | 233; 236; 248 | 247; 237; 270 |

**The servers took 4 to 10% more CPU in each pair.** The ranges overlap, and the cause was not traced. Latencies are level, and JSON may be a few percent slower. Saturation and a single node were not measured, and neither was any fix by itself.
