# A moved session silently took its role's new defaults

No release had this. The first version of [moving sessions](../planned-moves.md) carried the settings that a session had made itself. A backend also keeps those that it got at its login
from `ALTER ROLE` and `ALTER DATABASE`. After `ALTER ROLE app SET search_path = v2`, a session that had logged in under `v1` went on under `v2`, with no error. An outside check found it within ten minutes.

| Option | Verdict |
| --- | --- |
| Carry those settings too | `RESET` would then give the new value, and a custom default that has been removed can't be listed at all. |
| **Put a digest of the login's defaults in its ticket, and refuse the move if they differ** | Exact, but for a change in the moment of a login. It costs the guard one query for each login through a gateway. |

The same check found three ways to compute a custom setting's name that the gateway missed, so that the setting was empty after a move: a dollar-quoted `format`, a string that began with a space,
and a `PREPARE` sent by the extended protocol. Each now keeps its session from moving. `TestMoves` and the tracker's tests have them all.

Two more of the kind were first only documented, and then fixed. The gateway now also reads stored expressions that call `set_config`, such as those of views and policies.
And a session stays if its time zone or date style changed after it had prepared a statement with a literal, which a new backend would read otherwise.
