# The protocol's waits and shortcuts in version 0.4

[The protocol](../docs/protocol.md) has the rules, and the argument for safety. This entry records, under the same rules, the waits and shortcuts
that make them quick.

## Rule 1: tokens

A follower that a repair started, and that has lost no data, confirms its primary and follows it under the token of that start, as a mend would have it do.
One that was started in any other way waits for a mend.

Under the standing lock:

- A token is made after the boot id was seen, is above the replica's, and is not sent once the lease may have run out.
- A replica's own lock is taken above every block so far, so a second agent or an operator overtakes whatever the first has on its way.
  Reseeds, kills, placements and retirements always take that lock.
- An agent takes a higher block in the background when it sees a higher token, and when its cell's agents change. Until then it takes the replica's lock.
- The global lock is never taken ahead of a fault.

Each agent publishes the agents that it waits for, and none uses a standing lock until all in its configuration list it.

## Rule 2: confirming a primary

A replica that has the record already, or is proven and fenced in its term, asks while the request's token is being synced. The argument above needs only that the questions go out after
the request arrived, and a vote binds nobody. Nothing is changed until the token is durable, and a confirmation that is a second old by then is made again. A replica that is [short of processors](../docs/architecture.md#short-of-processors) adds its slack to that second.

One that makes a write quorum with the primary alone asks the others only if the primary refuses or is late.

## Rule 3: replicas that may have forgotten

A primary excludes only while its cell's agents say that such a term change could run:
the global store is up, no hold or mode is in the way, and processors are not short. If both machines fail within about two seconds, nobody was told, and the shard waits.

In JSON and in the store, an exclusion is named `bench` and a revocation `recall`.

A term change that has no answer from the primary asks the members' own agents for theirs, and waits about 100 ms for those that are silent.

A replica is **unready** while its log alone can't bring its database back, as when PostgreSQL's data is being rewound. It
follows, and its answers count in a cover, but it does not acknowledge. A term change makes it primary, or counts it in
step 3, only as a last resort and after giving it a whole copy. It stops waiting for that if a sound replica answers the fence
late. If no replica could give one, the shard waits.

## Rule 4: writes and reads

Each answer names the nonce of the one before it, and each fetch sends back the latest that was taken. A primary that was reverted can therefore add nothing after an answer that it has forgotten,
and is shown that answer before the entries in it count. It remembers 64, which is more than it can give meanwhile.

The choice of a feeder is in the primary's memory, and needs no store or agent. A replica whose feeder exits, is silent for about a second, or has a slow disk turns back to the primary, which names it to the others.

To confirm a read, a port asks the k followers that were quickest in the last second, the others after 5 ms, and turns to the fetches after 25 ms, or if the last answers never came.

Every answer at a port also needs a **read lease**. That is all that the rest of a stream or a long answer needs. With each fetch, a follower promises to wait for a silent primary for some time, and names the last answer that it has had.
The lease is nine tenths of that time, counted from when the primary gave that answer, for the k-th latest of its eligible followers: 0.95 s by default, and 1.35 s at most. The followers' answers to a fence say how much of their
promise is left, and the term change waits for it before step 5. It need not if the old primary has answered the fence, or its host has seen it exit. A refused connection is no such proof.
The lease takes clocks that run, at rates that agree to a tenth. It also ends by the wall clock, which counts a suspension.

A simdb follower of 0.3 does not tell a fence of its promise, so it gives no lease, and a primary that has none confirms its reads.

A member of version 0.3 keeps no horizons for others, and counts as agreeing.

## Rule 5: the term change

An elective change waits for its target after step 1, with nothing fenced. A failover seizes an elective change's lock at once, and another failover's if that has not fenced in time.

**Steps 0 and 1 overlap** when a follower has found the primary's port closed. Step 0's check is there to save work, and a term that is reserved and never
sent to a replica binds nobody. Safety needs one thing of their order: each token's boot id was seen before its lock was taken, so that a token can't reach a run that began after it
and may have forgotten a higher one. So the agent notes the runs that it knows of, from the record and the follower's marks, and then asks for the lock and inspects at once.
It fences only those runs, and treats any other's answer as lost. If the rest are not enough, or an answer shows a later promise or record, it gives the lock up and takes
another. It also gives up one that has gone unused for 0.1 s.

Treating an answer as lost is always safe, and the routine does so twice more: for a primary that its followers can't
reach, and for a source that can't be copied from, in each case only if the other answers still cover the record.
A copy that gets nothing for a second turns to another replica with the same log, and a slow one starts again when a late answer may spare it.
After 2 s, a failover takes another primary that is as fit and has its write quorum already. It gives its term up if a member that step 0 missed is back with the log, and would spare the copy.

A primary that is to be chosen again still stops serving at the fence, but its database goes on running, and its sessions wait for the new term.
Before an operator's move, the primary's engine is asked whether it [objects](../docs/postgres.md#unlogged-tables): in step 0, and again just before step 2. Nothing is fenced if it does. The answer holds until the fence, since the engine refuses to make anything that a move would lose and the operator has not given up.

If a member that is needed hangs, its cell's agent reserves a term, restarts it at seq 0, and gives the term up. The next term change has its answer.

If the answers are not enough the shard stays down, and `cellmend explain` names the replicas that it waits for.
`cellmend failover --accept-data-loss` waives named replicas for one record. They leave the cohort and come back
only by reseed or by replacement, and P3 and P5 do not hold until the old primary is stopped. Step 2 counts each as an unproven
answer, so it still waits for the others. One that has come back with its data is not waived after all. A later change of the cohort or policy by `apply` ends their places.

A waiver loses only what no replica that answers has. Step 2 fences and waits for each that answered step 0, member or not, and the source is the longest
of their logs. The command fails, and commits nothing, if that is shorter than one that answered or that the operator was shown.
A waived replica that answers, as one that is known to have lost data does, keeps its place and its log.

A replica that is to join is no longer known to have lost data once step 3 has given it the log, so a restart before step 6 costs no cover.

## Rule 6: a store that went backward

- every lock is dropped, and terms move to a new epoch, shown as `epoch:n`;
- the newest record that anyone has is written back under the shard's lock;
- until a shard's next commit, step 2 also needs every replica registered in any cell to answer, or all but one to
  answer proven, or be a replacement whose witness is unbroken since its host placed it. Such a shard is **exposed**: a lost cell would stop it. Agents renew each one's term at once, as elective work, and
  `cellmend status` lists those that are left. A waiver can name the replicas, and the cells whose stores, it waits for;
- a **former member** is not waited for. Each record lists the last 32 replicas that have lost their places, and no term change takes one back, under a waiver either, unless its cell's
  store shows that it has been placed again for a later generation. So every forgotten record's write quorum is among the replicas that are waited for, as before, unless more than 32 members
  left in the forgotten terms. A waiver may still copy from a former member;
- silent replicas are not waited for if the primary still leads, and it and a write quorum are proven and have promised no later term.
  As in rule 2, no record can then have been forgotten. That is noted in the global store before the fence, for later attempts in the same epoch.
