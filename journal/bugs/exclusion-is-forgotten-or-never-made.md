# A shard stays down though a follower had been excluded, or could have been

This is open. Found by an outside check, by a model.

## How it shows

One follower's machine is off for 8 s while the shard takes writes. No run lost a write, and a waiver kept every one.

| Then | Case in cases/open | Cause, by reading |
| --- | --- | --- |
| The primary's machine is lost, the other follower's process restarts, and the first follower returns | `restart-forgets-an-exclusion` | A follower keeps [its word of an exclusion](rebooted-follower-keeps-shard-down.md) only in memory. |
| The primary's cell has no agent, its machine is lost, and the follower returns | `agentless-primary-excludes-nobody` | Only the agents of its own cell give a primary leave to exclude. |
| The primary's machine reboots, and the follower stays off | `primary-reboots-while-a-follower-is-off` | An excluded member must still answer, even when the old primary has. |

## What is left to try

No fix was tried. Each would change who may lead, and there was no time to test that as it must be.
The first could keep the list in the witness, which outlasts a restart but not a reboot. The second could take the leave from any cell's agent.
