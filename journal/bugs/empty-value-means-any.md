# An empty value counted as no choice

A model that had not written the code found this while it [tried pins as a user](../one-outside-checker.md#tried-as-a-user).

`cellmend replace REPLICA --to "$HOST"`, with that variable unset, put the replica on any host, unpinned. Every flag whose default is the empty text had the same fault.
So an empty `--group` promoted every group, an empty `--cell` made a token for any cell or reopened the global store, and an empty `--role` ran a script as the superuser. Those follow from the code, and were not run.

Every command of the four programs now refuses an empty flag or argument before it does anything, in [one place](../../cmd/internal/program/empty.go). There are two exceptions:

- The services still take an empty flag for none. A unit's file may pass one, and a refusal would keep that service down after an upgrade.
- The lab's commands do too, since a bench passes such flags to its drills.

`TestAnEmptyWordStopsAnyCommandButAService` shows it.
