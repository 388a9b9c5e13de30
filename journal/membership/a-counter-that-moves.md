# A counter that moves

*The durable counter proves a disk old at once, and fresh only together with the counter in memory, or when the peers cannot be asked.*

Bug 1407 let the durable counter follow its volume to another machine. Three bugs then lost a write with one old disk:
[3550](../bugs/bug-3550-a-former-machines-counter-passes-an-old-disk.md), [3551](../bugs/bug-3551-a-folder-that-was-left-behind-votes-again.md) and
[3086](../bugs/bug-3086-a-durable-counter-that-is-restored-with-the-data-passes-an-old-disk.md). In each, a node went on without telling its peers, and left something behind that still looked current.

| In memory | Durable | The disk |
|---|---|---|
| Either proves it old | | Counts as lost |
| Fresh | Fresh, or there has never been one | Votes at once |
| Missing, or of another life | Fresh | Begins a new life and recovers. The counter vouches after 5 s without enough peers |
| Anything else | | Begins a new life and recovers |

These options lost. All of this is reasoning, but for the first, which the seeded runs of `counter/wanderings.rs` refute.

| Option | Why not |
|---|---|
| The counter in memory wins, as before | Bugs 3550 and 3551 |
| The durable one wins | It is stale if the setting was removed for a time |
| The higher number wins | Numbers of different lives have no order |
| With the setting, never believe the one in memory alone | It needs no new byte. But adding the setting beside a dark region would stop three regions, and removing it would bring 3551 back |
| Bind the durable one to its machine again | Bug 1407 |
| Draw a new incarnation when the counter vouches | No majority records it. And a restored disk could then supersede the true one |
| Never let the counter vouch | Bugs 130 and 261 would have no remedy |

## The rules that assumed that a counter stays

| Rule | Now |
|---|---|
| A copy that the counter proves is the same disk | It still is. Its original no longer votes without the durable counter |
| The list of tokens is doubted unless the disk is fresh | The durable counter alone leaves a doubt, which ends when it vouches |
| A displaced node's rival has not voted if the peers know no newer incarnation | The rival may have had the durable counter. With that setting, this holds only for a node that started in good standing |
| An operator cannot vouch for a folder on another machine | Unchanged. The counter can, but not once any shard has shown the disk to be old |
