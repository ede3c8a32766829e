# `exec` skipped a shard that subscribes to another

Found by an outside check, by a model.

## How it showed

With a publication `FOR ALL TABLES`, a named script ran on the publisher. The subscriber was called `done before`, and never ran it.

## Cause

The script's entry was replicated, and did not say where it had been made.

## Fix

Where the table is published or subscribed to, a new entry's name also has its shard's, and a subscriber passes over other shards' entries.
The first fix used the cluster's identifier and the database's number. A tester, a model, found that a script then ran twice in a database that had been dumped and reloaded.
A shard's name was not enough, since another fleet's publisher may have the same, and an earlier release's entry has none. So a subscriber's own entries
also name its cluster and database. One that could be either its own or a publisher's is refused, with the two remedies.
A new column was rejected, since it would stop a subscriber that lacks it.

## Test

`TestShardsThatAreAlike/exec_on_a_publisher`, and `cases/fixed/exec-skips-a-subscriber` with a real subscription.

## Cost

An earlier release's `exec` does not find such an entry.
A subscriber refuses a script whose entry an earlier release made there, until an operator has said whose it is.
