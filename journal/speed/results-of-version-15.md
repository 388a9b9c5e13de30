# Results of version 15

*Version 15 beside version 14 on one machine. It recovers from overload sooner, and takes up to a tenth less CPU under a heavy load. With its data in memory it saturates at about the same load, and on a disk at a lower one.*

## The question

Does `31443970` saturate at 1.3 times the load of `8ca22a63`, without making anything else slower? And does it keep working beyond saturation, and recover afterwards?

| Aim | Verdict |
|---|---|
| 1.3 times the saturation | **Missed** in all four layouts. The medians' ratios are **0.75 on the disk**, and 1.00, 1.08 and 1.17 in memory, where the ranges overlap |
| Less CPU for an operation | Under a heavy load on twenty cores, the medians are 2 to 11% lower. With a core for each region they are **3% higher** |
| A light load is no slower | Met |
| Full mailboxes are no slower | Met in a trial of 16,000 users, where a result needs 50,000 |
| Large calls and JSON are no slower | **Missed** in five of 34 cases, by 1 to 8%. Several others are quicker |
| Imports are no slower | **Missed** for mailboxes, by 15%. The other two shapes overlap |
| 90% is done at twice the saturation | Met for all operations together. For writes it is **missed** in one run, at 84% |
| 90% is done at five times | Met for all operations together. For writes it is **missed** in two runs, at 71 and 83% |
| Latency is normal 5 s after either | **Missed** in all six runs. It is normal after 10 s in all six, and for `8ca22a63` in four |

No answer was wrong, and every read-back passed. **None of the losses has been traced,** and no change was measured by itself.

## The method

Both commits were built with `cargo build --release --locked -p quorate`. They ran in turn, three times each and `8ca22a63` first, on 32 otherwise idle virtual AMD EPYC cores. A run took a little over six minutes.
In those runs the cores waited for their host for 1.9, 4.2 and 1.6 s with `8ca22a63`, and for 2.1, 3.6 and 1.5 s with `31443970`. That is under 0.04% of their time.
The load generator and the scripts were those of `31443970` for both, but each commit ran its own `import` and `export`. Every trial had a fresh demo and a fresh seed, which we did not keep. None used TLS.

```sh
taskset -c 0-19 $SERVER demo --gateways --partitions 4 --dir $DIR &
taskset -c 20-31 quorate bench mail --dir $DIR --json --users 480000 --threads 10 --audit-every 20 \
    --warm-up 8 --writes 1000 --phases light:10:2,up:3:5,s0:4:8,s1:4:8.8,s2:4:9.68   # and so on
quorate bench mail --server $SERVER --mailboxes full --users 16000 --partitions 2 --memory-mib 512 \
    --set memory_mib=512 --audit-every 5 --warm-up 10 --writes 1000 --phases full:30
python3 scripts/time_large_calls.py $SERVER gateway    # and: direct
python3 scripts/time_transfer.py $SERVER 50000
```

| Layout | Nodes and gateways | Emulator | Generator | Data |
|---|---|---|---|---|
| Twenty cores, on the disk | They share 20 cores | The same | 12 cores | The machine's one disk |
| Twenty cores, in memory | The same, after 4 s of warm-up and 3 s at 6,000 writes a second | The same | 12 cores | `/dev/shm` |
| A core for each region | A region's node and gateway share a core | 1 core | 2 cores | `/dev/shm` |
| Two cores for all nodes | The nodes share two cores, and the gateways two others | 1 core | 3 cores | `/dev/shm` |

The first two had the machine to themselves. The last two had `--partitions 1`, and `--users 60000 --gather-us 1000 --preload-window 2048 --audit-every 5 --warm-up 4`. Their processes were moved with `taskset -apc` once the demo was ready.
They ran side by side on eight cores each, while full mailboxes had the other 16 and the disk. Large calls and transfers followed on the cores of the third layout, in memory.

Cells list the runs in order, and times are in ms. **Bold** in the tables of saturation, latency, imports and large calls means that every run of `31443970` was worse than every run of `8ca22a63`.

## Saturation

The load rose every 4 s. A step holds if no call and no operation fails, the write p99 is under 400 ms, and the home read p99 is under 100. Such short steps are noisy, and one can hold after an earlier one has missed, so the table has both readings. The verdicts use the first.

| Writes a second | `8ca22a63` | `31443970` |
|---|---|---|
| Twenty cores, on the disk: the highest step that held | 15,590; 14,172; 11,713 | 11,713; 10,648; 9,680 |
| The last step before the first miss | 12,884; 14,172; 11,713 | 11,713; 10,648; 9,680 |
| The most done in any step | 16,315; 16,594; 15,592 | **14,832; 14,152; 13,976** |
| Twenty cores, in memory: the highest step that held | 14,172; 11,713; 12,884 | 12,884; 12,884; 12,884 |
| The last step before the first miss | 14,172; 11,713; 12,884 | 12,884; 12,884; 12,884 |
| The most done in any step | 14,504; 14,158; 14,394 | 15,896; 13,686; 16,700 |
| A core for each region: the highest step that held | 2,856; 2,645; 2,645 | 3,332; 2,267; 2,856 |
| The last step before the first miss | 2,856; 2,645; 2,645 | 2,449; 2,267; 2,856 |
| The most done in any step | 3,962; 3,595; 3,506 | 3,718; 3,865; 3,633 |
| Two cores for all nodes: the highest step that held | 1,666; 1,323; 1,429 | 1,666; 1,800; 1,666 |
| The last step before the first miss | 1,666; 1,323; 1,429 | 1,666; 1,134; 1,666 |
| The most done in any step | 1,803; 1,860; 1,784 | 2,264; 2,130; 2,244 |

**On the disk, version 15 does less.** Its best run only equals the worst of `8ca22a63`. In two runs, over 1% of its writes failed in the steps from 12,884 to 15,590 a second, which never happened to `8ca22a63` up to 17,149.
In memory the two are level, so the cause is probably on the way to the disk, which all five nodes share here. That is a guess: we did not record the disk's bytes or waits. [The earlier run](#an-earlier-run) showed the same loss.

The generator was at most 3.1 ms late at p99 in the step after the highest that held. [Every step](#every-step) is listed below.

## CPU and latency below saturation

CPU is in µs for an operation, as nodes + gateways. Latencies are p50 / p99, and reads are those at home.

| | `8ca22a63` | `31443970` |
|---|---|---|
| Twenty cores, on the disk, 2,000 writes a second: CPU | 386 + 129; 350 + 127; 356 + 129 | 352 + 133; 355 + 133; 349 + 133 |
| Writes | 74 / 226; 74 / 228; 74 / 227 | 74 / 226; 74 / 227; 74 / 226 |
| Reads | 0.7 / 2.4; 0.7 / 3.8; 0.7 / 2.8 | **0.8** / 2.3; **0.8** / 3.7; **0.8** / 3.1 |
| At 8,000: CPU | 126 + 33; 126 + 33; 144 + 36 | 107 + 32; 122 + 33; 110 + 32 |
| Writes | 99 / 275; 99 / 285; 102 / 290 | **105** / 283; **106** / 291; **106** / 289 |
| Reads | 3.9 / 24; 3.9 / 24; 4.9 / 26 | 4.8 / 43; 5.2 / 34; 4.8 / 26 |
| At 11,713: CPU | 137 + 29; 152 + 26; 142 + 28 | 139 + 28; 137 + 30; 133 + 30 |
| Writes | 120 / 304; 161 / 396; 137 / 343 | 129 / 345; 237 / 759; 268 / 764 |
| Reads | 6.6 / 46; 13 / 78; 8.7 / 64 | 8.6 / **79**; 9.2 / **268**; 8.8 / **208** |
| Twenty cores, in memory, 9,680: CPU | 142 + 33; 140 + 33; 150 + 33 | 131 + 31; 136 + 33; 134 + 31 |
| Writes | 104 / 289; 103 / 287; 105 / 293 | 104 / 286; 105 / 282; 105 / 291 |
| Reads | 5.7 / 51; 5.7 / 37; 6.0 / 50 | **6.1** / 52; **6.3** / 69; **6.3** / 42 |
| At 11,713: CPU | 138 + 28; 141 + 28; 150 + 26 | 120 + 31; 119 + 31; 120 + 31 |
| Writes | 111 / 296; 117 / 300; 135 / 332 | 103 / 289; 104 / 289; 103 / 289 |
| Reads | 6.3 / 42; 7.1 / 40; 9.9 / 55 | 6.0 / 29; 6.0 / 29; 6.1 / 31 |
| A core for each region, 1,944: CPU | 153 + 65; 154 + 66; 153 + 65 | **159 + 65; 163 + 68; 161 + 64** |
| Writes | 83 / 246; 83 / 264; 82 / 243 | **84 / 265; 85 / 267; 85 / 266** |
| Reads | 2.5 / 28; 2.6 / 16; 2.5 / 33 | **2.8** / 30; **3.0** / 36; **2.8** / 31 |
| Seconds to preload 480,000 users on the disk | 27.3; 27.9; 25.5 | 21.0; 22.3; 20.8 |

At the light load, a read's median is longer by one unit of our rounding, and the gateways take 4 µs more. We count that as level.

## Twice and five times the saturation

The nodes shared two cores. Each run offered multiples of the saturation that it had just found for its own commit, so version 15 was offered more in two rounds. The overload lasted 10 s, with 65% of the saturation before and after it.
Before it, nothing failed, and the write p99 was 243 to 359 ms. Reads go on while commits give way, so all operations together exceed the saturated rate by half or more in every run, and only the writes' share says much. *Failed* means that over 1% of the operations failed.

| | `8ca22a63` | `31443970` |
|---|---|---|
| The saturation, in writes a second | 1,666; 1,323; 1,429 | 1,666; 1,800; 1,666 |
| Twice: writes done a second | 1,535; 1,578; 1,424 | 1,691; 1,511; 1,922 |
| As a share of the saturation | 92; 119; 100% | 102; 84; 115% |
| All operations done a second | 27,386; 22,587; 24,187 | 28,149; 30,151; 28,417 |
| Failed operations | 9,576; 4,202; 5,433 | 8,527; 13,921; 5,795 |
| Failed calls | 49,607; 28,765; 35,876 | 37,102; 54,023; 28,375 |
| Write / read p99 in the next 5 s | 8,233 / 585; 7,594 / 549; 4,874 / 321 | 3,883 / 1,731; 1,759 / 455; 1,718 / 361 |
| From 5 to 10 s | 1,376 / 265; 1,120 / 202; 905 / 148 | 1,321 / 181; 844 / 153; 676 / 106 |
| From 10 to 15 s | 278 / 26; 287 / 33; 254 / 19 | 271 / 26; 248 / 34; 264 / 24 |
| Failed calls in those 15 s, in which no operation failed | 1,410; 260; 285 | 0; 0; 0 |
| Five times: writes done a second | 1,192; 1,162; 930 | 1,189; 1,491; 1,505 |
| As a share of the saturation | 72; 88; 65% | 71; 83; 90% |
| All operations done a second | 49,790; 43,486; 45,597 | 59,584; 68,881; 61,356 |
| Failed operations | 95,243; 51,746; 57,587 | 56,589; 58,859; 50,341 |
| Failed calls | 495,345; 299,785; 414,710 | 215,440; 200,042; 201,106 |
| Write / read p99 in the next 5 s | Failed / failed; failed / 3,703; failed / 3,064 | 9,126 / 1,413; 2,847 / 811; 9,372 / 856 |
| From 5 to 10 s | 9,667 / 7,897; 6,283 / 522; 6,234 / 318 | 1,024 / 179; 893 / 248; 3,158 / 183 |
| From 10 to 15 s | 4,784 / 3,432; 859 / 432; 286 / 43 | 237 / 33; 239 / 29; 270 / 40 |
| Failed operations in those 15 s | 6,057; 314; 552 | 0; 0; 22 |
| Failed calls in those 15 s | 42,470; 6,318; 12,130 | 1,410; 0; 2,914 |

The generator itself retries a refused operation for up to 10 s, so some of the overload is still on offer 5 s after its end.

## Full mailboxes

A cgroup held each node to 512 MiB after the preload, and the data was 6.6 to 6.8 times that. The load was 1,000 writes a second for 30 s, which is too short for compaction to be steady. No node ended, and nothing failed.

| | `8ca22a63` | `31443970` |
|---|---|---|
| Write p50 / p99 | 74 / 238; 75 / 255; 74 / 230 | 75 / 232; 75 / 232; 74 / 234 |
| Home read p50 / p99 | 0.7 / 22; 1.0 / 24; 0.8 / 25 | 0.9 / 25; 0.9 / 26; 0.8 / 24 |
| µs of nodes + gateways | 620 + 152; 707 + 166; 661 + 158 | 694 + 162; 705 + 162; 620 + 158 |
| The preload, in seconds | 95; 98; 101 | 92; 97; 95 |

## Imports and exports

Each shape had 50,000 entities, and each export held what had been imported.

| Entities a second | `8ca22a63` | `31443970` |
|---|---|---|
| Import of mailboxes | 9,354; 9,931; 12,591 | **8,396; 7,973; 8,718** |
| Their export | 23,663; 20,941; 22,364 | 24,573; 25,007; 22,604 |
| Import of one group | 17,363; 15,785; 16,927 | 15,928; 16,460; 16,625 |
| Its export | 19,136; 17,792; 18,757 | 18,367; 18,803; 19,157 |
| Import of single entities | 6,250; 5,658; 5,573 | 5,268; 6,043; 5,991 |
| Their export | 10,504; 10,639; 9,913 | 10,111; 10,657; 10,748 |

## Large calls and JSON

Of the four cases in bold, only the direct query of 16 MB as JSON loses more than 2%, at 8%. The fifth loss that the verdict counts is 7% for the commit of 4 MB over gRPC through a gateway, whose best run only equals the worst of `8ca22a63`. Among 34 cases with three runs each, chance alone would set one or two apart.

| | `8ca22a63`, through a gateway | `31443970` | `8ca22a63`, directly | `31443970` |
|---|---|---|---|---|
| Commits of 20,000 rows | 512; 524; 538 | 527; 540; 561 | 506; 514; 515 | **521; 522; 520** |
| 16 commits of 1 MB | 1,245; 1,166; 1,151 | 1,249; 1,185; 1,104 | 1,143; 1,151; 1,135 | 1,192; 1,129; 1,170 |
| gRPC: a commit of 500 times 1 kB | 151; 156; 160 | 154; 153; 159 | 151; 149; 149 | 152; 149; 151 |
| A commit of 4 MB | 210; 208; 218 | 218; 224; 234 | 200; 216; 210 | 213; 235; 218 |
| A query of 20,000 rows | 30; 33; 43 | 40; 38; 46 | 163; 165; 170 | 161; 168; 166 |
| A query of 16 MB | 54; 66; 72 | 54; 57; 69 | 305; 313; 317 | 309; 315; 316 |
| A lookup | 0.49; 0.54; 0.65 | 0.54; 0.45; 0.54 | 66; 67; 67 | 66; 67; 67 |
| HTTP/1.1: a commit of 500 times 1 kB | 153; 159; 157 | 152; 152; 153 | 159; 160; 161 | 152; 152; 158 |
| A commit of 4 MB | 211; 210; 214 | 214; 220; 208 | 242; 234; 230 | 214; 208; 222 |
| A query of 20,000 rows | 40; 42; 43 | 27; 29; 30 | 179; 180; 181 | 159; 167; 165 |
| A query of 16 MB | 50; 69; 66 | 39; 41; 44 | 299; 303; 299 | 302; 304; 301 |
| A lookup | 0.42; 0.48; 0.51 | 0.40; 0.37; 0.43 | 66; 66; 66 | **67; 67; 67** |
| JSON: a commit of 500 times 1 kB | 172; 180; 178 | 162; 162; 162 | 171; 171; 169 | 173; 165; 169 |
| A commit of 4 MB | 234; 246; 259 | 259; 244; 260 | 284; 309; 328 | 255; 240; 261 |
| A query of 20,000 rows | 258; 254; 256 | 231; 252; 252 | 392; 405; 441 | 435; 378; 392 |
| A query of 16 MB | 100; 103; 98 | 97; 124; 119 | 352; 369; 344 | **379; 399; 372** |
| A lookup | 0.47; 0.50; 0.45 | 0.52; 0.44; 0.49 | 66; 66; 66 | **67; 67; 67** |

## An earlier run

To choose the ladders, `118e7187` ran once by itself, on another machine of the same kind, whose cores waited 3.8 s for their host. That commit has neither [the claims on the last room](../storage/claims-on-the-last-room.md) nor [calls that wait for credit](calls-wait-for-a-nodes-credit.md). No answer was wrong.

- On the disk it held 11,713 writes a second, and did at most 14,003. Over 1% of its writes failed from 15,590 on. So those two changes are probably not the cause of the loss there.
- It held 2,449 with a core for each region, and 1,943 with two cores for all nodes. At twice and five times the latter it did 89 and 58% of the writes, and the write p99 was 1,108 and 2,322 ms from 5 to 10 s later.
- It imported 10,162 entities of mailboxes a second, which is within the range of `8ca22a63`.
- Its light load, full mailboxes and large calls were much like those above.

## Not measured

We did not measure faults under load, TLS, `mail` with direct calls, or 50,000 full mailboxes. [The rehearsal](the-peaks-rehearsal.md) has the results on real machines, where each node has a disk of its own.

## Every step

A cell is the write p99 and the home read p99 of one step. `!` means that a call or an operation failed, and `F` that over 1% of the writes did.

```text
Twenty cores, on the disk: 8,000 to 17,149 writes a second, rising by 10%
8ca22a63     275/24     292/46     287/28     313/51     304/46     367/74    530/139     382/82  1053/255!
8ca22a63     285/24     287/41     287/29     323/49     396/78     385/81     392/74   685/152!   758/147!
8ca22a63     290/26     284/30     310/47     302/53     343/64   751/188!    430/131    472/134  1348/549!
31443970     283/43     297/51     282/31     299/66     345/79   1102/407    589/207   1112/472   2290/466
31443970     291/34     292/37     298/34     315/49    759/268          F          F          F 8520/7209!
31443970     289/26     326/46     292/31     549/94    764/208          F          F          F          F

Twenty cores, in memory: 9,680 to 22,825, rising by 10%
8ca22a63     289/51     285/30     296/42     335/56     322/53  1294/315!          F          F          F          F
8ca22a63     287/37     288/33     300/40     421/83    418/125  1251/304!          F          F          F          F
8ca22a63     293/50     290/32     332/55     365/86    759/132  1534/655!          F          F          F 9732/8061!
31443970     286/52     279/29     289/29     305/49    468/136   1534/438  1739/427!          F          F 8995/5472!
31443970     282/69     286/30     289/29     296/56    562/139          F          F          F          F          F
31443970     291/42     285/31     289/31     303/60    673/205   2253/714 2699/1653!          F          F 9470/7356!

A core for each region: 1,800 to 4,197, rising by 8%
8ca22a63     266/37     246/28     269/34     323/62     350/70     325/49     320/54     407/77   1006/367   1665/500  1520/360!   2142/570
8ca22a63     267/34     264/16     270/31     282/39     307/51     323/57   1257/489  1497/514!     476/86  1421/314!  7815/603! 6439/1165!
8ca22a63     259/36     243/33     274/39     286/43     289/41     335/54   2757/536  2630/192!   1583/393  3359/387!          F 7307/4661!
31443970     266/32     265/30     281/51     282/43     287/46    470/148    609/155    562/107     387/68    939/143 2089/1065! 6365/1798!
31443970     266/38     267/36     290/55     283/44    581/251    662/250    958/429    482/190     455/99    717/193   1915/437  2781/1929
31443970     249/35     266/31     277/37     279/35     360/70     394/89     352/67    664/286   1063/343   1651/246   1980/345   2146/835

Two cores for all nodes: 1,134 to 2,644, rising by 8%
8ca22a63     240/25     267/21     274/56     270/25     360/56     326/47  1411/196!  5087/647!          F          F          F 7823/1995!
8ca22a63     269/23     348/52     348/57   1395/380    830/121    778/288  1612/274!  2699/311!          F          F          F  6816/790!
8ca22a63     263/18     268/21     306/36     323/45    854/153    572/105  1917/179!  4743/366!          F          F          F  6341/909!
31443970     365/57     302/37     271/28     280/29     280/31     295/39     475/78    666/164   1194/253          F  4932/381!   3871/451
31443970     285/32     462/64     452/95     335/52    539/102     375/59     380/66    635/124  3371/321!          F  9929/555!  6373/601!
31443970     285/39     290/37     303/41     340/50     281/32     374/54     447/73    899/136   1724/412  2183/369!  7946/581!  5661/649!
```
