# The drill's own errors hid the product's at full size

## Found by

An outside check, by a model, of four runs on 32 machines and of scaled runs on one.

## How it showed, and why

| Error | Cause |
| --- | --- |
| A busy host lived for up to 31 s after its power cut, and 226 of one run's failovers were for stalled disks. | The lab asked each replica to stop its disk and undo its unsynced writes, and killed nothing until all had answered. |
| Three replicas outlived a cut. | A run that was starting held no lock yet, so the lab did not see it. |
| All 48 reports of false health on PostgreSQL came from the cell that was cut off. | The watchdog's clock started again only when a report arrived, and none arrives during a cut. It also sent no write if no replica answered its survey in half a second. |
| Each run failed to make 11 to 69 faults. | On PostgreSQL the lab had one try of 5 s to log in and change a setting, on machines that lost a third of their time. The cause on simdb was not traced. |
| Agents lost their leases in drills with a partition. | Those ran in a user namespace, where root can't raise a priority. |
| Only 20 needless failovers were shown. | They shared one short list with all other problems. |

## Fix

- A replica keeps its undo steps in shared memory. The lab stops every process, kills them, and only then undoes the writes. So a frozen replica loses its unsynced writes too. Whatever else has the host's mark in its environment is killed next, and can't start meanwhile.
- The watchdog counts from the first write that it really sent after the last cut. If no replica answers its survey, it writes where an agent says that the primary is.
- A failed login that no fault explains fails the drill, as before, and is now tried again on the same replica for 30 s. Passing over that replica was rejected, since the figures would leave out the worst machines. A statement that follows a login has 30 s of its own, which P1's clock counts.
- Root's drill makes only a network namespace. The summary says if any agent, host or store has no priority.
- The summary counts needless failovers by cause and by machine.

Stopping the processes and then letting each undo its own writes was rejected: each would serve again for as long as it waited for a processor.

## What a check of that found

A second model read the new parts, and found three that were less strict than the old.

- A replica could shut clients out for up to 30 s and pass. The first failed login is a problem again.
- A new run emptied its replica's note before it waited for leave to start. An agent that restarted a replica quickly could so keep a power cut from undoing anything. A run now opens the note only once it may start.
- The watchdog took a cut that flaps for one that stands, and so accused nobody in its gaps.

Two changes were left. A cut made with `--outside` excuses 5 s more, since the operator may lift it late and the drill can't see when. A slow statement after a login is judged by P1's clock.

## What it costs

A replica of an earlier release keeps no such note, so a power cut leaves its unsynced writes. None of this was run on several real machines.

## Tests

`TestCluster/processes` and the tests of power loss in internal/lab/inject; `TestTheWatchdogAccusesOnlyOfWhatItHasShown`, `TestACutIsRememberedThoughNobodyLookedWhileItStood` and
`TestAReplicaThatShutsTheLabOutFailsTheDrillAndIsStillSet` in internal/lab/drill; and `TestEveryNeedlessFailoverIsCountedWithWhatTheDrillMeasured` in internal/lab/check.
