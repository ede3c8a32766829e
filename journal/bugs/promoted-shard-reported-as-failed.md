# A promoted shard was reported as not promoted

`region promote` took a shard's outcome from the agent's answer. That is an error if the new primary is slow to take the announcement, or if the answer is lost, though the record is committed.
Each retry was then refused, since the shard was no longer at the term that the operator had been shown. The command listed the shard as not promoted, and exited 1.

It was found by reading, after a run in which 10 of 100 shards were listed as not promoted. No release had the command, and nothing was lost by it.

The command now looks at the shard's record after any failure. `TestAPromotionThatWasCommittedCountsThoughItsAnswerWasAnError` checks that.
