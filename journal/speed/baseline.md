# The baseline

*The first full run, which later figures are compared with.*

Commit `5637b1b`, tagged `baseline`: the first on which `quorate bench mail` ran at its full default size with no error.
Leases and pipelining were already in it; nothing had been profiled. Later figures are in `docs/results.md`.

One otherwise idle virtual machine (32 AMD EPYC cores) ran the five nodes, the WAN emulator and the load. 480,000
users, 2,000 writes and 16,000 reads a second. Two runs, `quorate bench mail --seconds 20 --costs` and `--seconds 15`;
no call failed and no answer was wrong. Milliseconds:

| | p50 | p99 | p99.9 | max |
|---|---|---|---|---|
| Whole write transaction | 76.5, 76.2 | 231, 229 | 346, 339 | 684, 717 |
| Read-modify-write at home, one region, alone: over the floor | 7.0, 6.6 | 20.7, 21.3 | 47, 40 | 64, 58 |
| Commit call at home, alone: over the floor | 6.1, 5.7 | 36, 31 | 91, 89 | 95, 106 |
| the same, users with one region | 6.1, 5.7 | 19.3, 20.2 | 46, 39 | 63, 57 |
| Commit call from elsewhere, alone: over the remote floor | 6.6, 6.2 | 36, 34 | 74, 94 | 96, 97 |
| Current read | 0.83, 0.81 | 71, 71 | 99, 98 | 149, 151 |
| Current read at home (99.3% local) | 0.82, 0.80 | 4.2, 3.2 | 71, 70 | 149, 151 |

| Cost | |
|---|---|
| Server CPU per operation | 709, 696 µs (12.8, 12.5 cores) |
| with only writes / only reads / idle | 3,655 µs a write / 310 µs a read / 0.08 cores |
| Saturation (`--saturate --seconds 6 --warm-up 2 --writes 4000 --users 480000`) | 5,000 writes and 40,000 reads a second; 5,500 was too much |
| Preload | 52 s |
| WAN bytes per write, for 1,490 bytes of data | 8,335 |
| Disk bytes per byte written, per replica | 1.32 |
| Memory of the five nodes, caches included | 5,365 MiB |
| Rows per query | 11.7 |

The hot group (`quorate bench hot --scenario events,busy,counter,contended --seconds 8`, one run): p99 of the commit
call 158 ms at 80 events a second, 230 ms at 5,000, and 129 ms at 5,000 increments; 17.8 conflicting writes a second,
none of them from Europe.

## What the first full run found

The first preload kept 8,192 groups in flight whatever happened, and began with the busiest users: about 29 MB at a
time. On a busy machine that put the cluster into a collapse that it did not leave within two minutes. Links
overflowed and were dropped, and each reconnection sent everything again. The preload now follows its own latency,
as a bulk loader should; that does not excuse the server, whose overload behaviour `quorate bench mail --overload`
measures.
