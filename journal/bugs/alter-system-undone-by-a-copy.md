# A rewind or a copy undid ALTER SYSTEM

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

A setting that had been made on one replica was gone after that replica was rewound or copied.

## Cause

`postgresql.auto.conf` came from the source with the rest of the data.

## Fix

The replica's own settings are put on top of the source's. They are set aside before a rewind, which overwrites the file. Only lines as `ALTER SYSTEM` writes them are kept, and only from this cluster's data, so a copy still cures a garbled file.

## Cost

A reseed no longer cures a wrong setting of the replica's own: remove it from the file. `ALTER SYSTEM` still reaches only the replica that it is run on.

## Test

`TestRewindAndCopyKeepTheReplicasOwnSettings`.
