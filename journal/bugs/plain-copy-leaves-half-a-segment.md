# A command that writes in place leaves half a segment in the archive (open)

## Found by

An outside check of backups, by a model.

## How it showed

A primary died in the middle of `test ! -f … && cp …`. The next primary's command refused to replace the half file, and a restore stopped there.

## Cause

The command gives the file its final name before it is whole. A plain server that loses power has the same fault.

## Fix

None can mend the archive. The guard knows of it only through the command, which refuses the file from then on, and no process outlasts a dead machine to finish the copy.
Nor can such commands be refused, since nothing tells them from others.

The segment itself is not lost: [every replica keeps it](refused-wal-on-one-replica.md), and an alert asks for it to be compared and put in place.

## Test

cases/open/plain-copy-leaves-half-a-segment, which is expected to fail.
