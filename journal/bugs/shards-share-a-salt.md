# Many PostgreSQL shards had one SCRAM salt

**Found** by reading the manual, which admitted it. A model reproduced it.

**What happened.** The superusers of all shards that one machine made had the same verifier, and so had a declared role on every shard.
A server works out the client's key from any login, and that key opens every server with the same verifier.

**Why.** A host has only a verifier, and can't salt it anew. A declared role's was thought to be needed alike by poolers, but the documented pgbouncer is given the password itself.

**The fix.** `apply` has the passwords, so it derives a verifier for each shard. A new shard's superuser's goes in the spec, and from there with the request that makes the first data.
It is no part of the declaration, since a group that declares nothing would then be judged as one that does. Viewers are not shown it.

**Still open.** An existing shard's superuser keeps its salt until its password is set again. So does that of a shard which an older agent or replica makes, or an operator with no `password` file.
A host that lies can still relay a client's login to another shard while it happens, since the port offers no channel binding.

**Cost.** One key derivation for each declared role on each shard, in every `apply`. Not measured. The first `apply` after the upgrade counts as a new password for each declared role,
so their open sessions end at the next move.

**Tests.** `TestTheShardsOfOneHostShareNeitherSaltNorFiles`, `TestADeclaredRoleHasAnotherSaltOnEachShard`.
