# A primary and a follower that was back waited for the global store

## Found by

An outside check of [the bench](rebooted-follower-keeps-shard-down.md), by a model.

## How it showed

Follower A was cut off for 3 s, and benched. Follower B and the global store were then lost together, and A's link healed. The primary and A took no write
for as long as that lasted, where 0.2 took 0.1 s. Nothing was lost.

## Cause

B holds the primary's word that A no longer counts. Only B, or a new term, could take that back.

Suppose that the primary and A simply go on, and acknowledge a write. The primary's machine is then lost, and A comes back on an image from before that write.
B and A now show exactly what they show when A merely rebooted while it was benched, so the failover would lose the write.

## Fix

The two histories need a witness that both can reach, and P1 grants one: the store of A's cell.

- A's agent writes there that the bench is recalled, and tells A. The primary counts only a fetch that says so itself, so the note was stored before any acknowledgement that counts.
- A failover believes a bench only if A shows what that store said after A's present run began, and it was not recalled.
- A bench names the identity that the store had. A restored or emptied store has another, so a note that it has lost can't be missed.

A store of one member takes no recall. One machine's old image could take back both A's write and the note, and nothing could then tell the two histories apart.

## Cost

In a run of the check, writes resumed 1.8 s after the follower was back, where 0.2 took 0.1 s. A failover that rests on a bench needs the store and an agent of the rebooted follower's cell, which have just started it.
A cell's store whose members are all put back with other tools must be reopened, as the global store must.

## Test

`TestFollowerThatIsBackCountsWithNeitherTheOtherNorTheGlobalStore`, `TestNoFailoverBelievesAnExclusionThatWasRevoked` and the generated scenarios in internal/lab/sim/exclusion_test.go.

## Wrong guesses

The check proposed that A note its return in its promise file. An image of the whole machine takes that note back too.
It was then argued that both bugs could not be fixed, by an argument that left the cell's store out. A bench that expires would have made P5 rest on clocks.
