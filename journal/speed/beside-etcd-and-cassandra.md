# Beside etcd and Cassandra

*The last whole run of the comparison, on code without gateways.*

These are three rounds of [`make compare`](../../compare/README.md) at `3f15637`, on an otherwise idle virtual machine with 32 AMD EPYC cores. No answer was wrong. The baseline is `5637b1b`, and `compare/results` had the runs until `8258018c`.

| median (least to most) | Quorate | Quorate at its baseline | etcd | Cassandra |
|---|---|---|---|---|
| Read-modify-write at home, p50, ms | **70** (70 to 70) | **70** (69 to 71) | **214** (214 to 217) | **264** (219 to 367) |
| Read-modify-write at home, p99, ms | **101** (101 to 101) | **100** (100 to 102) | **484** (482 to 486) | **365** (312 to 537) |
| Read-modify-write away from home, p50, ms | **172** (172 to 173) | **172** (171 to 174) | **214** (213 to 215) | **234** (224 to 247) |
| Read-modify-write away from home, p99, ms | **256** (256 to 258) | **256** (256 to 258) | **483** (482 to 486) | **353** (349 to 373) |
| Current read at home, p50, ms | **0.8** (0.8 to 0.9) | **0.8** (0.7 to 0.9) | **136** (136 to 137) | **70** (68 to 75) |
| Current read at home, p99, ms | **2.0** (1.9 to 2.1) | **1.9** (1.8 to 2.2) | **319** (318 to 320) | **102** (99 to 113) |
| Current read away from home, p50, ms | **67** (67 to 67) | **67** (67 to 67) | **135** (131 to 136) | **70** (68 to 70) |
| Current read away from home, p99, ms | **99** (99 to 99) | **99** (99 to 100) | **316** (316 to 318) | **101** (100 to 102) |
| A region goes dark: longest stall elsewhere, ms | **23** (22 to 29) | **19.8** (19.4 to 28) | **2783** (2377 to 3306) | **23** (22 to 23) |
| A region goes dark: p99 of writes elsewhere, ms | **131** (130 to 131) | **130** (130 to 131) | **3427** (3272 to 3817) | **392** (391 to 438) |
| A region is slow: longest stall elsewhere, ms | **20** (19.8 to 24) | **26** (22 to 32) | **509** (508 to 741) | **30** (28 to 42) |
| A region is slow: p99 of writes elsewhere, ms | **131** (130 to 131) | **133** (132 to 137) | **2962** (2960 to 8625) | **443** (434 to 512) |
| One group, 80 inserts offered: done, a second | **79** (79 to 80) | **79** (79 to 79) | **79** (79 to 79) | **0.1** (0.0 to 0.2) |
| One group, 80 inserts offered: p99, ms | **187** (128 to 201) | **196** (194 to 203) | **165** (165 to 166) | **failed** (failed to failed) |
| One counter, 80 updates offered: done, a second | **16.0** (15.9 to 16.7) | **16.6** (13.7 to 17.2) | **13.2** (13.2 to 13.4) | **0.0** (0.0 to 0.0) |
| CPU of a read-modify-write, at 300 a second, µs | **4546** (4462 to 4650) | **4612** (4125 to 5712) | **5254** (5158 to 6038) | **39679** (32746 to 40562) |
| CPU of a read-modify-write, at 2,500 a second, µs | **1797** (1764 to 1842) | **2491** (2485 to 2530) | **2003** (1803 to 2123) | not run |
| p99 at that rate, ms | **106** (105 to 111) | **106** (106 to 107) | **504** (496 to 514) | not run |
| CPU of a read, at 1,000 a second, µs | **348** (320 to 374) | **378** (306 to 449) | **745** (721 to 919) | **8184** (6380 to 9061) |
| CPU of a read, at 10,000 a second, µs | **144** (136 to 151) | **197** (187 to 208) | **1218** (495 to 1282) | not run |
| p99 at that rate, ms | **1.7** (1.6 to 1.8) | **1.8** (1.7 to 2.0) | **658** (356 to 1923) | not run |
| The emulator's own error, on its worst link, ms | **0.4** (0.4 to 0.5) | **0.6** (0.5 to 0.7) | **0.4** (0.4 to 0.6) | **0.5** (0.5 to 0.6) |

The machine had to wait for its host's cores, above all in the second round, and Cassandra's writes were unsteady. In an earlier run (`3c931e7`) they had a p50 of 210 ms and a p99 of 302, for 27,542 µs of CPU, which are the fairer figures.
In another trial, a longer backoff and clients that took turns raised Cassandra's figure for one group from 0 to 4.4 a second.
