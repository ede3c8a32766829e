# Declared settings

`ALTER SYSTEM` changes one replica, so a switchover silently undid it. A new shard had the default access rules, and admitted an address that all the others banned.
The options were weighed by argument, and only the chosen ones were built.

## How a declaration reaches a replica

| Option | Why not |
| --- | --- |
| flags in `cellmend.yaml` | they are by engine and not by group, each machine has its own copy, and a host reads them only when it starts |
| in the log, as the access rules travel | every standby would take it at once, so there could be no trial, and a server that does not start replays nothing |
| a request of its own | a new shard would serve between its bootstrap and that request, with the default rules |
| in the spec, and with every change that an agent makes | chosen. A bootstrap's sync brings it before `initdb`, and a mend under the cell lock brings a new one |

A replica keeps the highest revision, outside the data that a copy replaces, so an agent with an old spec can't take it back. Revisions follow the clock, so that a store which was emptied does not start again below them.

## Drift is judged by the files

Comparing `pg_settings` with the declared text would need each setting's units and spellings, and would call every setting that waits for a restart drifted.
Only `ALTER SYSTEM` can override the guard's own file, so the engine looks for declared names in `postgresql.auto.conf`. It has a fault of its own, and not the older `setting-drifted`,
since on a primary that one leads to a term change.

Resetting every `ALTER SYSTEM` would have been simpler. But an adopted cluster may keep its `shared_preload_libraries` or its archiving there, so an undeclared one is reported, and fails the trial.

## The trial

`postgres -C` checks a file without a restart, but does not load libraries or map shared memory, which is where the worst mistakes show. So the trial restarts a follower, even for a setting that
a reload takes: any server may restart at any time. A trial changes files that the operator owned until then, so the replica keeps what they held, and puts that back unless the next declaration is the same.

## The client's address in the log

The server could log addresses itself only if the port reached it over TCP from each client's own address, which needs a transparent proxy and root. So the port reads the process's number
from the end of each login, and the guard adds the address to that process's lines. What the server logs during a login comes before that number, so the port records each login and refusal itself.
Those records would push a replica's own out of its 4 MiB, so they are kept only in the audit log, whose size is the operator's to choose.
