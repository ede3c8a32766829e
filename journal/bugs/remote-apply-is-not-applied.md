# A commit with remote_apply returned before any standby showed it

## Found by

An outside check of the engine against PostgreSQL's source, by a model.

## How it showed

37 of 50 such commits were on no standby when they returned. As a role's or database's default, the setting was replaced by `on`.

## Cause

The guard gave the server its write quorum as the applied position too. The port overrode every default, and not only the weaker ones.

## Fix

Each fetch says how far the follower's replay is behind its log, and the primary gives its server the position that k eligible followers have replayed.
The port looks up the default for a client's role and database, and keeps it if it is `remote_apply`.

## Cost

The news travels with heartbeats, so such a commit takes some tenths of a second: the whole case, with 50 in a row, took 14.5 s. Other commits cost no more. A login on a primary takes one more query. A follower of 0.2 counts as having replayed all that it has.

## Test

`TestRemoteApplyWaitsForReplay`, `TestADefaultOfRemoteApplyIsKept` and `TestAPrimarysEngineLearnsWhatAWriteQuorumHasApplied`.
