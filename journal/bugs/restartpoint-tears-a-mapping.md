# A standby's restartpoint tore or removed the files that a logical slot needs

## Found by

A tester of the clients and connectors, a model that had written none of the code. It first met the lost slot by chance, in a run with random faults.

- A slot was behind a migration, and `VACUUM FULL` rewrote a catalog. After a switchover the consumer got `debit=0, credit=100` for a row that had the reverse. There was no error.
- In another order of events the slot was invalid after a failover, though both standbys had been well throughout.

## Cause

A standby with no slot of its own removes every mapping file at a restartpoint, even one that replay is still writing. The next record makes that file again, with zeros at its start.
The guard kept a link to whichever file it saw first, twice a second, and asked only whether the name existed. So it kept half a file, or none.

## Fix

The log has every byte of those files, since a slot needs only those of rewrites that began after its own position. A promotion now writes them from the log.
The links, their upkeep and their part in a whole copy are gone. Holding the restartpoint back, or publishing each file's sum, would have kept all that and added a rule.

## Cost

A promotion that restores slots reads the log from the oldest slot's position on. It already copied any of that WAL which the server had removed. The added time was not measured.
A replica of an earlier release that takes a whole copy from this one gets no mapping that the server has removed, and so can't take that slot over until it is upgraded.
The directory `current/mappings` of an earlier release is no longer read, and may be deleted.

## Tests

`TestMappingsThatAStandbyHasTornAreMadeAgainExactly`, and the cases `torn-mapping-file-misleads-a-consumer` and `restartpoint-costs-a-logical-slot`.
Two older tests no longer wait for the links. They still have the server remove its files, and demand the same changes from the slot.
