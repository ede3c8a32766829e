# A replica was started in `observe-only` after the stores forgot its shard's first record

## Found by

The simulation: seed 9070032.

## How it showed

A new shard's first term was committed just as its machines were cut off or lost power, so no replica was told. The mode became
`observe-only`. Every store then went back to before that record, and every agent restarted. When a host returned, its agent started the replica.

## Cause

A mode does not stop the repairs that ready a replica which is to join. The agent took the want of a record for proof that the replica
had not joined yet. The same held for a member that an `apply` adds, and for a replacement that an operator has asked for.

## Fix

A replica that a term has fenced may have joined in that term. It counts as yet to join only if the global store is up, and is still in the
epoch in which it gave that term out (`mayHaveJoined` in agent/ordered.go).

## Cost

If the global store is reopened between a failed bootstrap and the next try, and a replica exits then, it stays down in `observe-only`.
`cellmend faults` says that it waits for the mode. While the global store is down, such a replica waits too, but no term change could take it in then.
This stays, and has no case. To the agent, a term that failed and one whose record was forgotten look the same, and only the first allows the start.

## Test

`TestReplicaWhoseJoiningTheStoresForgotIsNotStartedInObserveOnly` in internal/lab/sim fails without the fix.
`TestReplicaThatDiesInABootstrapIsStartedInObserveOnly` shows that the mode still stops no bootstrap.

## It came back: the replica forgot too

In seeds 20254600 and 20272517 the replica's own machine was rolled back to before its first fence, as the stores were emptied. Its token then showed nothing, and the fix above had
only the token to go by. That was a fix of one case, and not of the kind: the agent still took a want of evidence for proof.

Under `observe-only`, an agent now asks the rest of the cohort, or their hosts, before it treats a replica as yet to join (agent/witnesses.go). A committed term is known to k members beside
the replica. If that many are silent, the repair waits, unless the shard has a record that a live global store still vouches for.

Writing the test showed a second way. For a shard with no record, the agent read the orders only on its own cell's hosts. If those had gone back too, it never learned of the mode.
It now reads them on the hosts of the spec's cohort as well.

`TestReplicaThatForgotItsOwnJoiningIsNotStartedInObserveOnly` failed before the first change, and with the first alone.
