# Each backup had the guard's password

**Found** by reading the manual, which admitted it. A model reproduced it.

**What happened.** The annotation `cellmend-secret-1` logged in as a superuser at the running server's socket.

**Why.** After the loss of every disk, a restore needed the secret twice: to log in to the restored data, and to open the access rules and settings that are sealed in its catalog.

**The fix.** A backup has only the two keys of those envelopes, from which the secret can't be worked out. Empty members each propose a new secret that carries
those keys, and the agent passes one member's to all with the lineage. Each server of such a shard starts by trusting the guard's role at its socket, and asks for
the password once its data has it. The lineage's annotation has a new name, so that an older program never restores with an empty secret.

**What failed.** The first try left the guard locked out, and relied on the repair of its role in single-user mode. Three of five runs then never served: each new primary
gave its data up for a rebuild, until no replica was fit to copy. Encrypting the secret with a key of the fleet's was rejected, since a lost key would cost every backup.

**Still open.** No secret is ever changed, so a shard that `92c9a090` backed up still has its secret in those backups and in pgBackRest's `backup.history`.
The port takes it only with the key of a host that the shard is placed on.

**Cost.** After the loss of every disk, an older program can't restore from a repository that has only new backups. Speed was not measured.

**Tests.** `TestABackupLacksTheGuardsPasswordAndRestoresWithNoReplicaLeft`, `TestAnEmptyReplicaTakesTheSecretOfAnOlderBackup`.
