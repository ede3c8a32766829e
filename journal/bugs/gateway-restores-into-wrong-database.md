# `pg_restore -C` through the gateway can fill the wrong database

## Found by

An outside check of clients, by a model.

## How it showed

A database that was named like a shard was restored through the gateway with `pg_restore -C`. That exited 0, with the tables in the shard's `postgres` and the new database empty. With any other name it fails.

## Cause

The tool connects again with the database's bare name. The gateway takes a bare name for a shard's, as 0.2 documents.

## Fix

None has been tried.

## Test

The case `gateway-restores-into-wrong-database`, which is expected to fail.
