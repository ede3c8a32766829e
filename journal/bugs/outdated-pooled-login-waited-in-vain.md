# A pooled session waited 30 s for a backend that could not come

A check by a model, which had not written the pool, changed a role's default under two busy clients. One then set its `search_path`.
Its next request waited for all of `pool_wait`, and was told that the pool was full, while the other backend was idle.

A new path needs a new backend, which an outdated login can't open. The pool let its sessions wait while that login had any backend at all, though one of another key would never serve them.

Once a login is barred, a session now waits only while a backend that suits it is left. Otherwise it ends at once with the login's error. A failure that may pass is tried again as before.

`TestASessionOfAnOutdatedLoginWaitsOnlyForABackendThatSuitsIt` shows it.
