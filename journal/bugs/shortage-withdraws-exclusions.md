# Any strained machine ended a shard's exclusions

## Found by

An outside check, by a model. One follower's machine was off, and the other's disk was slow for 12 s. The primary was lost 12 s after that, and the shard stayed down though the first follower came back with its disk. A scaled drill ended so with 25 of 450 shards.

## Cause

One leave from the agents both let a primary exclude a follower and let its exclusions stand. Agents withheld it while any member's machine was sick or starved, or their own answers were late.

## Fix

During a shortage an agent gives a narrower leave, which lasts until its next request however late that is. Exclusions stand. A follower may be added if neither its machine nor the primary's is strained and the agent is on time, or else if its host has fallen silent.
A hold, a mode or the loss of the global store still ends them, since no term change could then run.

Giving the whole leave regardless had been tried. A full-size run then had 246 renewals for `follower-stranded`, by inference because followers that were only slow were excluded.

No rule of safety rests on the leave: it says only when a primary tries. A replica of an earlier release ignores the narrower one, and does as it did.

## What it costs

After a shortage, a hold or the loss of the global store takes longer to end an exclusion, by about as long as the agent's requests were late.

## Tests

`TestShortageEndsNoExclusionAndKeepsNoneFromBeingMade`, in internal/lab/sim, failed without the fix. `TestFollowerThatIsOnlyStarvedIsNotExcluded` guards the other side.
