# A subscriber confirmed what a failover then took back

Both holes came with [commits in batches](../subscriber-batches.md), and neither was released. They were found by a model that had not written the code.

**A skipped update.** A worker writes nothing for an update whose row is gone, and confirms it at once. If a client had deleted the row with an asynchronous commit,
as all are under `cellmend.commit_wait = guard`, a failover brought the row back with its old value, and the publisher never sent the update again.

A confirmation now also waits for each commit that shows and that moves no origin. One that moves an origin is a subscription's, and would be made again.
To take the long wait only while commits are gated was rejected, since any session can set `synchronous_commit = off`.
The test is `TestSubscriptionConfirmsNoUpdateThatItSkippedForADeleteWithNoQuorum`.

**A repeated first send.** A new worker takes its predecessor's commits for flushed, so its first send waits for all the WAL. A signal makes a process repeat the call in which it waits,
and the repeat counted as a second send. If the guard's flush was late too, the worker confirmed rows that no follower had.

A worker now gets the short wait only once one of its sends has been cleared. The test is `TestSignalledNewWorkerConfirmsNoneOfItsPredecessorsRowsWithoutAQuorum`.
