# A commit with remote_apply took 200 ms

## Found by

An outside check, by a model.

## How it showed

One client committed single rows with `synchronous_commit = remote_apply`. The median was 204 ms, against 1.2 ms on plain PostgreSQL.

## Cause

Three steps each waited for a timer. The follower heard the commit index only with the next heartbeat. Its server was fed at most every 50 ms. And the primary heard of the replay only with the fetch after the next heartbeat.

## Fix

The standby's engine notes the last commit record that asks for replay, feeds its server up to there at once, and reports it as `State.Awaited`. Until that is applied, the follower asks the primary to hold each fetch for only 1 ms. While the replay stands still, that grows to a quarter of the time that it has stood. No message changes, so it works with a primary of the last release.

Two other ways were not built. To delay the next fetch until the replay would hold up other commits' acknowledgements. A message of its own for the replay would save up to a round trip, but adds to the protocol.

## Cost

The median is now 4.2, 3.8 and 3.5 ms in three runs, against 203 ms before and 1.1 ms on plain, on loopback. Such a commit costs a few more fetches. A follower now looks at the commit records of every batch, which it skipped for 2 s after each hurry. Neither cost was measured.

## Test

`TestAPrimaryHearsOfAnAwaitedReplayWithNoWaitForAHeartbeat` in internal/guard. `TestAnAwaitedCommitIsFedAtOnceAndDelaysNoLaterPiece` and `TestAStandbyReportsOnlyCommitsWithRemoteApplyAsAwaited` in internal/postgres.
