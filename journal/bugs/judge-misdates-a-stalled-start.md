# The simulation's judge misdated a run whose start was stalled

## How it showed

Seed 8000645 broke P2 at `ead7246`: "a1 accepted (32774407:1, 0), whose lock was taken before its run began".

## Cause

The product was right. a1 restarted on an empty, stalled data disk. It saved its new boot id with its host, and then waited for the data disk.
An agent read that id from the host, found the run hung, and reserved a term at 22.471 s. The disk came back, the start ended at 22.486 s, and the host took the kill at 22.552 s.
So the boot id was seen before the lock was taken, as rule 1 asks. `Revive` is given its targets' boot ids before it asks for the lock.

The judge dated a run from the end of its start. It also took a run that had not finished its start to be as old as the world, so any token passed for one.

## Fix

At each reservation the judge notes the runs that are still starting and have saved a boot id. A kill or a start at seq 0, which the host takes, is judged by that note.
Every other change is judged by the end of the start, as before. A boot id that has neither date now fails.

| Judge | Seeds of 1 to 1,000 that catch the mutant `head-start` | And `boot-id` |
| --- | --- | --- |
| before | 39 | 156 |
| the note counts for every change (dropped) | 34 | 156 |
| the note counts only at the host | the same 39 | the same 156 |

`TestJudgeDatesARunFromItsBootID` tries both orders of the lock and the save. The old judge fails it in both ways. The judge grew by about 45 lines.

## A second fault of the simulation

Seeds 9012248 and 9013503 empty every store within 0.1 s of a shard's creation, when only one cell has placed its replica. That cell's agent gets the spec back from its host, and gives it to no store.
The shard, which has no data yet, waits for `apply`, as [the manual](../../docs/stores.md#when-every-store-and-agent-is-lost) says.
The simulated operator ran `apply` again only if no agent had the spec. It now also does so for a shard with no record after every store was emptied.
`TestSeedsThatOnceFailedWithEveryStoreLost` runs all three seeds.
