# An idle session went on across a restore

## Found by

A tester, a model.

## How it showed

A session at a gateway committed a row and read it. The shard was restored to before that. The same session then found the row gone, with no error.

## Cause

The gateway took an idle session to any new primary that let it in.

## Fix

A session's ticket has the term of its login. A port refuses it if a later term began with a restore, a site's promotion or a waiver. The port decides, since the gateway's record may be stale, and a restore may keep the same primary.

## Cost

Sessions also end at a promotion or a waiver that turns out to have lost nothing.

## Test

`TestBackups` in cmd/cellmend-postgres.
