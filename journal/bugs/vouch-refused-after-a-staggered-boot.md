# `vouch` did nothing for a shard whose replicas had all rebooted

## Found by

A tester, a model, on real processes. No release has it.

## How it showed

Four cells lost power. Three came back with every replica of a shard, one of them 6 s late, and the fourth stayed down. The shard stayed down too, and `vouch` said that no shard waited for it.

## Cause

The late member had the global store reopened as a precaution, so the shard needed every cell's store, or an operator's word. `vouch` gave a word only for replicas that needed one, or that were proven.
These were unproven, and needed none, since all of them answered.

## Fix

For an exposed shard that is down, `vouch` names any runs that cover the record. `explain` now suggests it after a precaution.

The shard still waits for that word. A forgotten term could have fenced only the old primary and moved the shard to the silent cell, and that primary's disk could be the old one.

## Tests

`TestAfterAPrecautionAnyAnswersThatCoverTheRecordCanBeVouchedFor`, and cases/fixed/late-boot-strands-whole-shards.
