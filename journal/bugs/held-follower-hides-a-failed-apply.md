# A hold on one follower made `apply` report a success that was none

Found by an outside check, by a model. With one follower held, `apply` said that three replicas were held, and exited 0. The primary had refused the declaration, and the old password still worked.

A hold on any replica restrains moves in its whole shard, and `apply` took that restraint to mean that no replica would take its settings.
It also skipped a serving primary whose agents were late with one report.

It now waits for each replica that is not itself held, and for any primary whose shard takes writes. It says so when a held or dead primary is left out.
So it fails, with the plan stored, while no agent answers in the cell of a serving primary.

The test is `TestApplyWaitsForEachPrimaryThatServesAndIsNotHeld` in internal/console/upkeep, and the case is `held-follower-hides-a-failed-apply`.

`lab up` had a like gap, found by reading: it took a primary for ready before that had opened to clients. The test is `TestALabIsNotUpUntilItsPrimariesTakeClients`.
