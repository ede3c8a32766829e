# A move just after the archive was given up left the next primary keeping its WAL

## Found by

An outside check of backups and adoption, by a model, which saw it once.

## How it showed

The archive was given up and a roll begun at once. The new primary never heard of that, so commits stayed held.
Four more tries on real processes did not repeat it, since their rolls took over 3 s. A test that moves the primary at once does.

## Cause

A primary looked at its configured `archive_mode` once a second.

## Fix

It also looks when it is asked what a planned move would leave behind, just before the fence. After a failover within that second, the alert still asks for `ALTER SYSTEM` on the new primary, which can't tell an archive that was given up from a replica that was overlooked.

## Cost

One more query before a planned move.

## Test

`TestAMoveThatFollowsAtOnceHearsThatTheArchiveIsGivenUp`.
