# A covered spool stopped pgBackRest's archive

**Found** by a tester, a model, before any release had it.

**What happened.** A group ran its own pgBackRest with `archive-async`, and the unit let the host write to the spool. A shard archived nothing on a machine whose spool had a folder for another shard, but none for it.

**Why.** The spool's `archive/` has a folder for each stanza, so it was taken for a repository and [covered](../confined-servers.md#other-shards-archives). pgBackRest could then not make the shard's folder.

**The fix.** A folder `archive` is left alone if each of its entries holds only `out`, where pgBackRest notes what it has pushed. A spool that also has fetched WAL, in `in`, is still covered.

**Tests.** `TestOnlyOtherShardsFilesAreHidden`.
