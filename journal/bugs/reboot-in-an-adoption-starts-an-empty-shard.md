# A reboot during an adoption started an empty shard

**Found by** an outside check, by a model.

**Seen:** the only machine with the data lost power in the cut-over, for 25 s. The application then reached a writable database with no table.

**Cause:** only that machine knows of the data that it is to adopt. Its agent replaced the silent replica, and the bootstrap took the empty replacement's answer for the original's.
`apply` could likewise drop a member whose host had come back without its disk.

**Fix:** on an engine that can adopt data, no agent replaces a replica of a shard that has no record. The fault names `cellmend replace`, and `apply` asks for `--retire`.

The other way was to have `adopt` write a note to a store. It runs with no certificate, on MySQL too, and the note would be lost with the store. A rule that needs no note has neither problem.

**What failed:** a tester, a model, still got an empty shard when every store was lost too. So after a reopening, `apply` does not make such a shard while it has placed replicas and any host is down.

**Cost:** a new PostgreSQL or MySQL shard that loses a host before its first term waits for that host or an operator.

**Tests:** `TestAMemberThatMayHaveAdoptedDataIsReplacedOnlyByAnOperator`, `TestAMemberThatMayHaveAdoptedDataIsDroppedOnlyByName`,
`TestOneSilentHostMayHaveAllOfAShardThatIsBeingAdopted`, the case of this name, and `stores-lost-in-an-adoption-start-an-empty-shard`.
