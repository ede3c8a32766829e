# A broken archive filled every disk, and the shard stayed down

## Found by

An outside check of earlier reports, by a model.

## How it showed

392 MiB of WAL filled three disks of 800 MiB. The shard took no write 45 s after the archive worked again.

## Cause

Every replica keeps what the archive lacks, only a running primary archives, and no full replica may lead.

## Fix

A primary whose disk is running short while the archive is behind stops telling its server of write quorums, so commits wait. It goes on archiving and answering reads, and makes a checkpoint before it lets commits go on.
In the same trial it stopped after 264 MiB, and took a write 1.5 s after the archive was mended. Dropping the WAL instead would have left a hole in the archive.

## Cost

Writes stop somewhat sooner than a full disk would stop them.

## Test

`TestCommitsWaitBeforeABrokenArchiveFillsADisk`.
