# `/primary` says 200 for a blocked port

Found by an outside check, by a model.

## How it showed

With the primary's database port blocked, the last 200 came after 1.5 to 4 s, in 8 trials.

## Cause

A follower that leaves the tries at the port to another counts as getting in, even once its own try has failed.

## Fix

None yet. A trial had such a follower report its first failure (`Port.Failing`), and told the others of tries that a pause had voided. The last 200 then came after 0.8 to 2.6 s.
It was left out, since the simulation's `slow-disks-hide-a-lost-quorum` then had a shard down for 30 s. That was not traced.

## Test

None.

## Cost

None yet.
