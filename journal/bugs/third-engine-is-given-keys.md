# A third engine's shards would have been given hash keys

## Found by

A review of the design, by a model. No third engine existed yet.

## How it showed

`apply` gave a share of the keys to every new shard whose program was not `cellmend-postgres`. simdb's clients would have sent keys to such a shard,
and `remove` would have refused it for good. PostgreSQL behind a wrapper script had the same fault.

## The fix

Only a kind that says that it owns keys is given any. [The design](../engine-kinds.md) has the options.
`TestOnlyAnEngineOfAKindThatOwnsKeysIsGivenSome` covers six ways of naming an engine. The change added 301 lines and removed 102, with its tests.
