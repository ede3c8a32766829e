# After the stores were emptied, apply dealt out keys, groups and engines afresh

## Found by

Outside checks of the core, the clients and the operator's tools, by models.

## How it showed

A fleet that had grown lost all its stores and agents. The unchanged file then hid most keys, put shards in groups with another k or engine, and made a removed shard again.

## Cause

Only specs held those facts. Replicas gave the records back, and `apply` made up the rest from the file's order and totals.

## Fix

Each record carries its shard's [origin](../origin.md), and agents route by it. plan/recover.go rebuilds specs from origins, and plan/survey.go asks hosts for records that agents have not yet written back.
What no record says, `apply` asks for. While specs are missing it creates no shard, and a host refuses a new shard that it has a record of.

## Cost

A fleet from 0.2 has origins only after each shard's next term change. Until then this recovery needs `--key-shards`, and perhaps `--group`. A removed shard needs `--removed`.
A shard that was both made and removed after a restored backup was taken is recognised only if a replica of it gets its old name and host.

## Test

`TestEmptiedStoresGetTheSameShardsBack`, `TestApplyAsksForWhatOldRecordsDoNotSay` and `TestAShardThatTheStoresForgotIsNotMadeAgain` in internal/plan, and `TestKeysAreRoutedByTheRecordsOrigin` in internal/store.
