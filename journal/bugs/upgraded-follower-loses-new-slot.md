# A follower that had just been upgraded knew nothing of its shard's slots

## Found by

An outside check of PostgreSQL's clients, by a model. Only the fault's name was kept, so it was reproduced from the code.

## How it showed

A follower that had taken the log without the slots, as one of 0.2 does, had none after its restart. A failover to it left the slot missing.

## Cause

Slots travel only with the log's chunks, and an idle shard sends none.

## Fix

The primary announces its slots again whenever a new run of a follower begins to fetch.

## Cost

One record in the WAL for each such start, if the shard has slots.

## Test

`TestFollowerThatMissedTheSlotsGetsThemAsItStarts` and `TestEngineIsToldOfEachNewRunOfAFollower`.
