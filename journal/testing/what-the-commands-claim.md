# What the commands claim, and the procedures' tests

*A reading of the operator's commands, and of which test follows each procedure of the manual.*

| Read | Found |
|---|---|
| "Healthy" | Bug 5280 |
| "Nothing was changed" of `cluster`, `salvage`, `create`, `vouch`, `diverged`, `index`, `restore-store` and `serve` | Bug 5382 |
| Who changes a folder: a node's start, `serve`, `demo`, `restore-store`, `prepare-move`, `cluster init`, `new-node` and `cert` | Bug 5381 |

The claims of `restore`, `export` and `backup`, among them "sound", were not part of it. One lead is left: after its disk has failed, a node writes and deletes a file `probe` in its data folder, without looking whether one is there.

`tests/cluster/procedures.rs` follows the procedures, and then checks entities, tokens, revocations, a retirement and ids. It lacked a dark region, a bad block that is repaired, a drained node's retirement, and giving up the counter of ids. Those have been added.
These have tests that check less: an announced shutdown, a clone that stands in, `restore-store --from`, `demo --salvage`, `restore --group` after a group is given up, and choosing among copies that really differ.
