# Three long waits and a needless move

Sweeps of the simulation found these. None lost a write. The seeds are in `TestSeedsThatOnceWaitedForEver` and `TestALostFetchMovesNoPrimary`.

| Seeds | What happened | Fix |
| --- | --- | --- |
| 30016316 | A disk stalled under a term change's whole copy. The disk's monitor does not see a copy's writes, and each request about the copy counted as progress, so the shard stayed down. | A copy that stands still in a write has the disk probed. |
| 20583631 | A planned change waited up to a minute for its target to apply what a stalled primary did not commit. It held the lock that the stall's cure needed. | It gives up after 4 s of a stall. |
| 30009379 | The only source that an agent could see was out of the receiver's reach, and was tried for ever. | After two turns each, the unseen members get every other turn. |
| 20435700, 20599577, 30011999 | A follower's fetch was lost. The agent's recheck had it fetch again, but the primary waited only 250 ms for that, and was moved just before its stall ended. | It waits eight round trips more, up to 2 s in all. A real stall over a long link is acted on that much later. |
| 30046939 | The recheck did not see that a fetch was lost, since another fetch of the pipeline had been answered. | The time of asking stands while any is under way. |

## What still fails

These are in [the list](../failing-seeds-0.3.txt).

| Seeds | Kind |
| --- | --- |
| 20367883, 30113042, 30118572, 842030569 | The write quorum needs a member that must catch up on a disk whose syncs take a second or more. |
| 20142962, 42001225 | Every store is taken back and every agent restarted. Then an observer whose machine was emptied is not replaced, or a start waits for holds that can't be read. |
| 71000016 | After a restore of the global store, each term change waits for a copy to a rolled-back member that is cut from the others. |
| 30118635 | Two lossy links and no global store: followers fall off the log again after each copy. |
| 30106876 | A primary was moved as silent though its cut had healed, by an agent that had been paused. It was not traced further. |
