# An agent whose link dropped large packets restarted a sound primary

## Found by

The drill `thin-link`, which failed four runs of four.

## How it showed

One cell's link dropped packets of over 1,400 bytes, and the primaries rightly left it. That cell's agent then killed the new primary and its follower as hung. Followers were also restarted as `not-advancing`, and one move took 10 s.

## Cause

A member is hung if its host answers and it does not. The host answered on an old connection, while the replica needed a new one, whose handshake never arrived.
The followers' restarts were the second remedy for a stall, whatever its cause. And a follower that got no large packet still counted toward the primary's write quorum.

## Fix

Both questions now go over new connections, and the replica's has the smaller answer (agent/revive.go). A follower is not restarted while its link to the primary explains its stall.
After a stall of 5 s such a follower counts as absent, so the primary goes to a member that has a write quorum.

Our first guess was that only the status was too large. A smaller question alone changed nothing in the drill.

## Test

Those of internal/lab/sim/largepackets_test.go, and `starved-follower-is-counted-on.json`.

## Cost

A silent replica costs its agent two more connections every 4 s.
