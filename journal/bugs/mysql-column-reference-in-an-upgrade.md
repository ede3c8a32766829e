# A roll from MySQL 8.4 to 9 left replicas with different foreign keys

A tester, a model, found it. MySQL 8.4 ignores a `REFERENCES` within a column's definition, and 9 makes a foreign key of it. Tables that were made during a roll got the key only on the upgraded followers.
Later deletions cascaded on some replicas alone. Claims missed it, since servers of different versions compare only rows.

Each transaction says which version wrote it. A server of version 9 is now given an 8.4 statement with that clause blanked out. A server of 8.4 stops at one from 9, until it is started with 9.
`TestAColumnsReferenceMakesTheSameKeysOnEitherVersion` shows both when `NEWER_MYSQL` is set. To refuse the clause would have broken scripts that work on 8.4 today.

A plain MySQL 9 that reads an 8.4 shard's binlog still makes the key, as it would from a plain source.
