# A newcomer's walk through the code

A model that had not seen the code looked for where a replica's repair, a failover and a PostgreSQL commit happen, and for what each
package may touch. It had the design review of 0.3, and otherwise the repository. It found all three paths. The package comments of
`agent`, `guard` and `postgres/commitgate` led there most directly.

## What misled it

| Where | What was wrong or missing | Now |
| --- | --- | --- |
| The table of packages | The two dozen packages under `postgres` shared one row with simdb. `record`, `released` and `agent/orders` were missing. | Each is listed. |
| The same | "Imports only those above it" sat beside a test named "imports point only downward". | The page speaks of earlier rows. |
| A repair | The page said that `repairer.go` chooses the remedy, which `gates.go` does. It ended every repair at the guard, but a start, a kill and a retirement go to the host. | Both are in the walk. |
| A failover | The path ended in `repair/termchange.go`, and no request is called "promote". The announcement is a mend, so the promotion is in `guard/mend.go`. | The walk goes on to the server. |
| `plan` | It sounds like the home of the planner, but is `init` and `apply`. The planner is in `repair`, and `agent/planner.go` only feeds it. | The table says so. |
| "The turn", and "does not yield" | Comments rely on these words, and the page did not define them. | It does. |
| `postgres/doc.go` | It said that each package's interface is met by the file of the same name, which was untrue of four. | It names them. |

## Names

A name was changed only where that leaves one word for the thing.

| Name | Outcome |
| --- | --- |
| `testimony` and `canvass` in `console`, `canvass` in `store/member`, `doubt` in `repair` | `agentReport` and `askAgents`, `askFollowers`, `linkRisk` |
| `outlet` | `syscallGate`. The proposed `egressGate` would mislead as well, since it also stops the server from creating files and entering databases. |
| `plant` and `exposed` in `postgres`, `Timing.Survey`, `testimony` in `fault` | `restoreSlots` and `replayLimit`, `LinkProbeGap`, `desertion` |
| `ledger` | Kept. It is the name of a stored file, and the proposed `manifest` is PostgreSQL's word for a backup's list of files. |
| `Unshared`, `Misordered`, `Bench`, `Recall`, `Survey`, and a store's `mark` | Kept where they name a protobuf message, a field or a stored key. |
| `transport.Lane` | Kept. With the port's lanes renamed, it is the only lane outside the lab. |

## Still hard

- `agent/shard.go`'s `step` mixes the arithmetic of timeouts with the decision, and a nil, an empty and a filled `pause` mean three things.
- "Turn" is the scheduler's turn, an agent's place in line, a timer, and a burst of a session's commands in `postgres/front`.
- Many comments outside the three paths are still terse, and use "that" or "so" for something a sentence earlier.
