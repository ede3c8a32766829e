# Background loops that a test can hold and step

## The problem

A PostgreSQL guard runs 17 routine checks in real time, and a gateway reads the state of each session that has been idle for 400 ms. A test
that sets a scene races with them. An outside check, by a model, found two such races, and forced them with pauses:

- Tests of a locked-out guard take a borrowed role from its lasting session, and then harm its own role. That session logs in again after any
  timeout, and borrows the role again. The next probe then puts the harm right, and the test fails with "the promotion ended with <nil>".
  That was CI's message, though its cause there was never proved.
- `TestMoves/doubtful_sessions` expected a session to be ended because its function had changed. If the survey came first, it rightly moved.

The product was right both times.

## Options

| Option | Verdict |
| --- | --- |
| Mend each test by itself | `doubtful_sessions` was mended so, by keeping its session in a transaction. That no longer tests an idle session, and helps no other test. |
| A fake clock | Not tried. The servers are real, so the guard's timeouts must go on running while one loop stands still. |
| Package-level hooks | Not tried. Many engines run in one test process at once. |
| One `sched.Stepper` for each engine or gateway, given in its options | Chosen. |

## The mechanism

A loop has a name, and passes its pause through `Stepper.Rest`. Every routine check already rests in `child.Rounds`, so that is one call for
all 17. Their names are in `internal/postgres/server/loops.go`. The gateway's survey runs on an event loop and may not wait, so it asks
`Stepper.Skips` instead. Production has a nil `Stepper`, and pays one comparison for each round.

A test calls `Hold`, and `Step`, which returns when a round that began after the call has ended. The engine's harness has them as `holdLoop` and `step`.

It does not reach loops that follow events and only pause to retry or to pace themselves, such as the relay and the commit gate's. A loop
whose first round comes before its first pause runs that round even if it is held.

## Settled shards

Tests guessed in two ways that a new primary had gone quiet: by a sleep, or by a checkpoint on the new timeline. That checkpoint can be the
server's own, with the guard's still to come. `awaitSettled` waits until the term is open, the guard's checkpoint has ended, and the given
standbys have replayed both. Its limit begins again whenever recovery or replay advances. Tests that need only the start of the guard's
checkpoint still wait for that.

## Free-running twins

A test that holds a loop, or that now waits until the shard has settled, has a twin with the suffix `FreeRunning`. It has the same body
and holds nothing. Where the race has two right outcomes it accepts both, and checks the second: a promotion may succeed only if the
guard's role is a superuser again, and a session may move only with its setting.

## Results

The forced pauses make the lasting session log in again on one replica, and then hold the test up for 3 s. Each cell counts failed subtests.

| Test | Old form | Steadied | Free-running |
| --- | --- | --- | --- |
| `TestPromotionRestoresTheGuardsRoleForTheNextTerm` | 6 of 8 | 0 of 8 | 0 of 8 |
| `TestRoleIsRestoredWhateverTheServersSettingsAndDatabases` | 6 of 6 | 0 of 6 | 0 of 6 |
| `TestAStandbyWhoseGuardIsLockedOutGivesACopy` | 4 of 4 | 0 of 4 | 0 of 4 |
| `TestGuardsRoleIsNoClientsAndHarmToItIsUndoneOrReported` | 1 of 2 | 0 of 2 | 0 of 2 |

Without pauses, on crowded cores, each of the eight forms ran 20 times, and one run failed. That was the steadied form of the last test, in a part that
holds nothing and has not changed: the guard did not undo `nosuperuser` for a minute. The log shows refused logins and no lasting session, so that
had probably timed out. Once it has, the guard can't get in again until the next promotion. That is open.

Of the old forms, only the first had failed in CI. `TestSessionWhoseFunctionChangedMovesOnlyIfItWasSurveyedBefore` steps the gateway's survey, and so tests both orders in each run.
