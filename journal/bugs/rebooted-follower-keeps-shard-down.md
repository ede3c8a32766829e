# A follower's reboot, and then the loss of its primary, kept the shard down

## Found by

The checker, on the full fleet and in the drill `chaos`. An outside check of earlier fixes, by a model, showed it alone.

## How it showed

A follower lost power, the shard went on for 3 s, the primary's machine was lost, and the follower returned. Every write was there, and the shard stayed down until an operator accepted data loss.

## Cause

A rebooted disk might be an old image, and only the primary could prove it. For all that the other follower knew, the rebooted one had acknowledged writes up to the end.

## Fix

The primary benches a follower that is away, and tells the others (guard/bench.go, and rule 3 in docs/protocol.md). It is safe because:

- every write that the benched member was counted for is at or below the bench's index, which the follower that vouches has;
- the primary counts that member again only once each follower that was sent the bench has said that it holds it no longer, which a fenced one never says;
- the benched member must still answer the fence, so no write quorum of the old term is left to confirm the old primary;
- a bench lives in one run's memory, and comes only in the answer to that run's own fetch. A request, which may be late, can only make it forget one.

If both machines fail together, nobody was told. No fix is known for that: the rebooted disk may be the only one left of a write quorum, and an old image of it looks the same.

## Cost

If a follower is benched, the one that was told of it goes too, and the first comes back, writes wait for a term change, which is asked for after a second. They used to resume at once.
If the global store also fails in that time, the first follower's cell [recalls the bench](returned-follower-waits-for-global-store.md). An outage that begins a few seconds before the second follower goes costs nothing, since the bench is cleared.

## Test

internal/lab/sim/exclusion_test.go. Its generated scenarios break P5 within 400 seeds if the primary counts a follower that is back at once.

## Wrong guesses

Benching on a follower's silence alone made term changes without end on slow disks, in 4 of 4,000 seeds. Its guard is now called first, and that call also takes a bench back.
