# `apply` founded a fleet again, empty, while its hosts were down

**Found by** an outside check, by a model.

**Seen:** every store was lost, and `apply` ran before the hosts with the shard had started. It made the shard again, and 200 of 200 acknowledged keys read as missing. `status` said healthy.

**Cause:** an empty global store was taken for a new fleet's if no cell listed a replica. Cells list only what hosts have registered, so silence passed for proof.
The same mistake was in a second place: any `apply` after a reopening marked the store as complete, even with hosts down, which lifted the guard for the next one.

**Fix:** `apply` marks an empty store as new only once the hosts have registered, and waits for them for as long as `--timeout`. A store with no spec never counts as complete,
and an `apply` marks it so only if it heard from the hosts. One silent host is enough to refuse if a group has only one replica to spare for its k lost disks.
An operator who gives `--key-shards`, `--group` or `--removed` says that the fleet is not new, so that `apply` founds none.

**What failed:** the first design only refused to create the shard. That left the store marked as new, in epoch 0, so the returning records would have met a store that was never reopened.

**Cost:** a fleet's first `apply` is refused while two hosts of the configuration are down. It reads the cells' stores once more.

**Tests:** `TestEmptyStoresAndSilentHostsAreNoProofOfANewFleet`, `TestAnApplyWithHostsDownDoesNotAccountForTheirShards`, and the case of this name.
