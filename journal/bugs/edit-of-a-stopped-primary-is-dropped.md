# An edit of a stopped primary's settings was dropped when it led again

## Found by

A sweep of the outside checks' cases, by a model, before the change that caused it was released.

## How it showed

A case stops each replica, adds `max_wal_size = 256MB` to its `postgresql.auto.conf`, and writes 1.5 GiB of WAL on volumes of 1 GiB. It passed on `8501e6a8`.
Afterwards it failed in four runs of four: the first primary led again without the setting, and every disk filled.

## Cause

[An earlier fix](cut-off-alter-system-comes-back.md) drops a value that no quorum had acknowledged. It compared the file at the end of the term, which for a killed guard is its next start. So an edit in between counted too.

## Fix

A primary stores what is unacknowledged before it waits for a quorum, and when it sees its own server stop. A guard that starts later compares nothing.

## Cost

Each `ALTER SYSTEM` syncs a small file twice more. If a guard is killed in the moment between the server's writing a value and its own noting of that, the value stays on that replica, as it did in `8501e6a8`.
Its client has had no answer.

## Test

`TestAnEditOfAStoppedPrimarysSettingsIsInForceWhenItLeadsAgain`.
