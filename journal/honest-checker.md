# What the drill's checker may excuse

The checker passed runs in which a shard was down, or a follower broken, for as long as the fault stood. It stopped P1's clock for
a budget, and for any network fault or slow store. It printed the time for which the clock ran in place of the time that passed.
And any fault on a primary, however long ago it had healed, explained the next failover.

## Wall time

Replacing `stopped.*.max_ms` by wall time was the first idea. But drills use that figure for "how long after the fault was lifted",
and it is released. So `wall` was added beside it, and the report prints that first.

## When a cut has healed

A term change is judged at the time that each attempt at it began: the reservation, or the first fence if that is seen earlier.
The commit is too late, since a change that has fenced anyone must be finished. Three rules were weighed on the `wrong-choice` drill,
where 0.1 deposes sound primaries 0 to 400 ms after their link heals.

| Rule | Result |
| --- | --- |
| No grace | Not tried. A last try that is sent into a cut fails after the cut has healed, so a right agent would sometimes fail |
| A grace of 1 s | It excused all 12 of 0.1's term changes. The guess that they came late was wrong |
| That grace, only if more than k members were beyond the cut | It fails 9 of the 12. The other three began while the cut was being lifted. Kept |

Two reasons were missing, and each was found by one `chaos` seed in which the shard took no writes and a new term was the only remedy
left: a primary's wrong setting in a cell with no working agent, and a committed term whose primary nobody had promoted.

The second was first excused whatever the faults, which would have hidden a lost announcement. It now takes a fault on the lock's holder and one on the primary's cell.

## Faults that a drill kept back

The picker spared a cohort from power losses while it had a member that was gone for good, since the shard might then wait for a waiver. That wait is right, so the drill now
expects it, and acts as the operator. The first run showed that a waived replica whose host had been emptied was never replaced.

`postgres-chaos` had been allowed to skip its later disk losses, for want of a shard at rest. With that taken back, two of four seeds found none in 15 s. But the protocol
asks only that no other disk be in doubt, so the loss now lands amid other faults, on any shard whose members are all proven.

Cutting the power of the emptied host's shards from the start of `chaos` was tried too. Seed 403 then had two waivers, and no shard at rest for its last disk loss. `stranded` makes that fault for certain instead.

## Sick primaries

A fault records what it adds to each disk and link. A move is needed if the primary's commits cost 50 ms more, and twice what
another member's would. Loss is still a reason by itself: at 20%, three drops in a row silence a connection for over a second.

## A shard that is down and called healthy

The load's own failures prove nothing, as its clients are cut off with their cells. Probing every shard all the time would end the
idle shards, and cost too much at 36,000. So a stalled write only raises a doubt, which a new client that no partition cuts then tests.

The first rule was that `status` be right once an outage was 5 s old. Two `chaos` seeds failed it with a `status` that was not at
fault: it had said "down", the shard came back for 200 ms, and a new fault then took its usual 2.5 s to show. So the 5 s are now
those in which the shard is both down and called healthy. Only a report that says otherwise starts them again, and no gap between reports.

## Thin links

The lab polices with the packet filter's rate limit. A queue, as `tc` gives, is closer to a real link, but needs another program and
changes a real machine's interface. The price is that the lab makes no queueing delay.

## What 0.1 does

One run each at the small size, on a busy machine, with `--from`.

| Drill | Result |
| --- | --- |
| `sick-primary` | None of 7 is moved, and two shards that admit no new client are called healthy |
| `wrong-choice` | 10 failovers too many; with a far member, no writes until the cut ends |
| `primary-settings` | 32 term changes; with the global store silent, 17 s |
| `lost-tokens` | P1 broken: the replicas never return |
| `thin-link` | The followers catch up only once the link is restored |
| `hung` | No writes for 22 s in an open term; the deposed primary waits for its cell's link |
| `shaky-stores` | P1 broken: the lost host's replicas are not replaced |
| `caution` | 26 s after starts work again; 20 s behind a useless agent. Its futile reseeds and shut-in agents did not trip 0.1 |

The first run of the new `chaos` broke P4. That was the lab: ending one freeze thawed store members that another still held.
