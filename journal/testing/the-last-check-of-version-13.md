# The last check of version 13

*Two long runs of `quorate-check` on the final code found no lost write or wrong answer, but both failed. Four rolling upgrades passed.*

The code is `73561866`. Later commits change only documents and tests. Each run had eight cores of its own, and `--length 15m --rate 800 --keep-going`. The seeds are two of those that showed [bug 3064](../bugs/bug-3064-a-small-project-pays-for-its-neighbours-groups.md), and neither was run again.

| Flags | Seed | Operations | Faults | Result |
|---|---|---|---|---|
| `--secure` | 777135728 | 1,192,914 | 123 | **Failed:** in 14 groups, an ordinary request failed in a calm spell |
| | 94871803 | 1,261,546 | 137 | **Failed:** the same, in 52 groups |

In each run all failures fell within twelve seconds of one calm spell.

- **With tokens,** eight were refusals of expensive reads, two were refusals with `commit/turn`, and four ran out of time. The nodes logged overload throughout. By then there were about ten of them, with five gateways and the check, on those eight cores.
- **Without tokens,** 33 were refusals of expensive reads, by six nodes, and 19 ran out of time. Nearly all were queries without an ancestor or reads at a `read_time`. A node had been wiped ten seconds before, and had just recovered. Hardly any node logged overload, so busy cores do not explain this run.

The refusals are those of bug 3064, which is therefore open again. Their cause was not traced further. A run that fails restores no backup, so these two judged none.

[The record](the-last-record.md) and [the independent scripts](the-scripts-on-the-final-code.md) ran on the same code at the same time, each on other cores.

## The rolling upgrade

An independent test upgraded four clusters of the real `729cc945` to the same code, two of five regions and two of three. All had TLS, tokens and an encrypted backup, three of them on SeaweedFS.
The nodes were upgraded, rolled back and upgraded again one at a time, and the upgrade was made final, all under load. Old and new gateways served beside old and new nodes throughout. One run killed its nodes, and the others stopped them in order.

All four passed. Of 14,681 transactions, 3,745 other commits and 11,796 queued messages, none was lost, split or applied twice. No group stopped, and 52 restores with the new release were right.
Before the upgrade was final, 61 reads of several groups showed part of a transaction, which is bug 3053 of version 12. None did afterwards, but the first 5 s were judged by the old rules (bug 5233).

The links had no delay, and there were no other faults than restarts. The load used protobuf over HTTP, and no client library, watch or export.
