# The build for releases

*Link-time optimization and a profile, which help where no one function is hot.*

**The problem.** Every profile of a node or a gateway is flat, so a better compiler is the one change that touches all of it. On `c64d4c4`, thin link-time optimization, one codegen unit, `panic=abort`,
`x86-64-v3` and a profile together took an operation from 300–304 µs to 257–269. Such a build takes over ten minutes on 32 cores, and must not be the one for tests.

**The choice.** A profile `fast` beside `release`, for `make fast` and `make dist`. `scripts/train` runs the benchmarks on an instrumented build each time.

| Not chosen | Why |
|---|---|
| A profile that is checked in | It has megabytes, and silently stops matching when the code or the compiler changes |
| `x86-64-v3` | A release would no longer start on machines on which the last one ran |
| Training without link-time optimization, to save minutes | Cargo hashes the profile's settings into each symbol's name, by which counts are matched |
| A profile for RocksDB's C++ | Not tried |

**What failed.** A demo kills its nodes, so their counters have to live in files (`%c`). In that mode `llvm-profdata` refused every file as truncated, until profiles of values were turned off.
So indirect calls are not promoted.

**Its gain over the desk's incremental build.** `make fast` of `17a55755` ran beside that build of `83b9cdea`, at the same time, on the same busy cores and with the same seed: `mail` at 1,500 writes a second, one partition, a window of 2 ms.
An operation took the nodes 149, 186 and 152 µs against 183, 226 and 188, and the gateways 64, 81 and 63 against 83, 102 and 81. A `--release` build that is not incremental probably lies between the two, and was not compared.
