# A shard at its memory limit was taken for overloaded

## Found by

An outside check of the clients, by a model.

## How it showed

While new keys were being refused, up to half of the reads and deletes through the same gateway were refused too.

## Cause

Each refusal halved the client's window, and left a gap in the session's numbers that cost a commit.

## Fix

A refusal for memory leaves the window alone. Writes that are known not to have applied are numbered afresh, and go together.

## Cost

None. The reply is unchanged, so programs built on the client of 0.2 gain only when they are rebuilt.

## Test

`TestWritesBehindThoseThatFoundNoMemoryGoTogether`.
