# The backup's secrets

*Each node has the key and the credentials in files of its own. The map has only the URL and the key's fingerprint.*

**The problem.** `backup start` put the operator's `AWS_` variables and the key into the map. After `backup stop`, an independent test found the secret on all five disks ([bug 5343](../bugs/bug-5343-the-manual-says-that-stop-erases-a-backups-secrets.md)).
Another found that an operator's credentials of an hour replaced the nodes' lasting ones ([bug 6403](../bugs/bug-6403-a-backup-takes-the-operators-expiring-credentials.md)).

## Where the secrets are

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Erase them at `stop` | A node that is down keeps its files, and so does every copy of a disk |
| Refuse a session token | It mends only 6403 |
| Keep them in the nodes' memory, and pass them on | A power cut everywhere stops the backup until an operator comes |
| Have each node write what the command sends into a file | The node needs the right to write its secrets, the operator's credentials still spread, and an admin's token still chooses where the data goes |
| Settings in `node.toml` that name the files | The configuration refuses unknown fields, so a node could not roll back. Adding a setting also takes a restart |
| **`backup.key` and `backup.env` beside the configuration** | Built. Installing them takes no restart and no edit, and the release before ignores them. A variable can name another place |

The endpoint and the region are no secrets, and could have stayed in the map. They belong with the credentials, since a node would otherwise sign requests for any server that an order names.

The cost is one more step for operators. `backup start` asks every node first, and its refusal names the nodes and the file. A silent node does not count, because a dark region must not keep a backup from starting.

## Rotation

The first idea was to open the backup anew when the file changes. But a round's chain and a restore of hours both hold on to the backup that they began with. So the bucket reads the file before each request, and makes a new client if it differs.
A file's access key drops the environment's session token, which would not fit it.

## The fingerprint

The label says whether a backup is encrypted, so the map seemed to need nothing. But the label is not authenticated, and whoever can write to the bucket could then have had the nodes write plain files. The fingerprint in the map decides.

It names the operator's key, and does not depend on the label. A later release can therefore change the key without a new copy: it stores the key that seals the files in the bucket, wrapped under the new one, and changes the fingerprint. That is not built.

## The upgrade

Nodes of version 13 have no other source than the map, so until the upgrade everything stays as it was. `cluster upgrade` has each node open the running backup with only its own files, and write a probe, since credentials that can only read would pass a lesser check (bug 4110).
The same change of the map raises the version and drops the secrets, and it fails if the settings are not those that were checked. `backup start` fails in turn if the version has changed under it.

A salvage that brings back a map from before the upgrade brings its secrets back. Nodes use them as before, and the next `backup start` drops them.
