# A server that crashed in a long record was not restarted

## Found by

Its builder had listed it as a known issue. A model that had not written the code then met it in the fourth crash of `cases/slow/postgres-crashes-and-readers --record 40000000`.
The shard took no writes while the global store was down, although P1 promises the restart.

## The cause

The restart writes over an unfinished record. It refused if that record's head filled a segment, in case someone already had the segment.

## The fix

Nobody can have it, so the refusal is gone. The log takes only whole records, and followers and far sites read only the log. The archive gets a segment only once the commit index has passed its end.
The port allows no physical replication but `pg_basebackup`, which the crash ends. The record's later pages stay in `pg_wal` until they are written over, and no record that runs into one passes its checksum.
