# Bug 2380: a body that is arriving takes twice its charge

**How it showed.** Under `quorate bench hostile --only bodies`, a node peaked at 502 MiB, where `c64d4c4` took 283.

**What caused it.** A body was gathered in one buffer, which doubled as it grew. Only its bytes are charged, and that was about right while untouched pages took no memory and freed ones went back at once.
A node with a cache of 1 GiB or more now [uses huge pages and keeps freed memory](../speed/warm-memory.md). So the buffer's unused part and all its earlier sizes were resident too. Our own HTTP/2, beside which it was noticed, had no part in it.

**How it was fixed.** A body is gathered in blocks of 32 KiB, and joined when it is complete. `a_body_that_is_arriving_takes_little_more_than_its_bytes` checks that.

| `hostile --only bodies --partitions 2 --writes 100 --users 2000`, MiB, one run each | Before the attack | At its peak |
|---|---|---|
| `c64d4c4` | 89 | 259 |
| Before the fix | 117 | 457 |
| The same with `cache_mib = 512`, and so with the allocator as it was | 97 | 267 |
| With the fix | 112 | 273 |
