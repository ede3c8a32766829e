# A pool showed one client's state or rights to another

## Found by

A model that had not written the code. None of these was in a release.

## How it showed, and why

| What a client got | Cause | Fix |
| --- | --- | --- |
| Another tenant's rows, under row security | A policy called an `IMMUTABLE` function that reads a setting. The planner keeps its value, and the next client got the plan. | After such a function, plans are discarded whenever the backend changes hands. |
| Another client's role, with `cellmend.commit_wait: guard` | The server showed a replaced view before the guard's log had that commit, so the old code judged the transaction. A `synchronous_commit` of `off` can do the same. | A transaction's end looks in the server's WAL buffers, and waits for any commit that is long enough to have changed a catalog. |
| A role or a setting in its login's options, after the right to that was revoked | A backend from before the change still served new logins. | A login's identity includes its rights to what it asks for. |
| A login that a login trigger would have refused | An older backend served it. | A database with such a trigger is not pooled. |
| Another client's setting | The graph lacked the triggers of `TRUNCATE ... CASCADE`, and a function of the database's own named `set_config`. An operator was missed if its transaction also made a temporary table. | Each is in the graph now. |
| The loss of its own setting or temporary table | The graph lacked event triggers, `SELECT INTO TEMP` in a SQL function, and pg_trgm's `set_limit`. | Each is in the graph now. |
| The loss of its own role | It had called a function that was made and dropped between two readings of the code. | Such a transaction is surveyed, and its backend is closed. |

## Test

`TestNoPlanCarriesATenantToAnotherPooledSession`, `TestCodeThatIsShownBeforeItIsLoggedHidesNothingFromAPool`, `TestARevokedRightToALoginsOptionReachesAPool`,
`TestALoginTriggerJudgesEachPooledRolesLogin` and `TestNoRouteThroughTheCatalogHidesStateFromAPool` each failed before. The second needs a race, which first came in its 26th round.
