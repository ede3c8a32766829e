# A store's member that lost its disk during the founding could vote twice

## Found by

A reading of the code, noted in [stores.md](../stores.md).

## How it showed

A founder that the others knew, and that was wiped before etcd had recorded its start, started again under the same id. The test shows that; no second vote was ever caught.

## Cause

An id counted as unused until its member had published its addresses, which takes a leader, and so comes after its first vote.

## Fix

An empty disk gets a random name, and each founder stores the others' before it starts (store/member/founding.go). A founder's id is refused to any other disk, which then joins as a new member.
A vote matters only to a member that runs, and that one had stored the voter's name first.

The names are on disk, or a restart during the founding could leave a store with no majority to join.

## What can't be fixed

A store that is put back with other tools goes unnoticed if every cell's store is put back as far, and every agent restarts. That is, bit for bit, the fleet after a power cut at the time of the backup.
Only a replica can then tell, and the first that shows a newer record or promise has the store reopened. Reopening after every full restart would make each shard need all of its replicas just when machines are missing.

## Test

`TestFounderThatLosesItsDiskBeforeItsStartIsRecordedGivesUpItsID` in internal/store/member.
