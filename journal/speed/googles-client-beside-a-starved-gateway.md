# Google's client beside a starved gateway

*Google's Go client lost no call at a gateway that had too little CPU, while the heavy client beside it lost thousands of operations.*

2027-01-10.

Most of Google's clients do not repeat a refused commit, so we wanted to see one of them go through the fault of script 6100. At `8ca22a63`, `quorate bench mail` sent 40,000 reads a second through one gateway, which lost half of its CPU for 14 s.
A program with Google's Go client made 280 gets and 20 transactions a second through the same gateway, with a deadline of 10 s. It ran three times, on a busy machine.

| | Runs |
|---|---|
| The Go client's failed operations, of 10,800 | 0; 0; 0 |
| The p99 of its gets during the fault, ms | 118; 135; 112 |
| The p99 of its transactions then, ms | 218; 248; 209 |
| The benchmark's failed operations | **14,079; 68,204; 35,039** |
| The benchmark's read p99, 10 to 16 s after the fault, ms | **2,187; failed; 2,621** |

**This shows only that a light client is spared.** The Go client had a connection and a project of its own, and did not make the overload itself. We did not search for the gateway's saturation, so the load may have been above the script's 65%. At 30,000 reads a second, nothing failed for either client in one run.
