# Three waits of a shard that has all its data

## Found by

Outside checks of the core, by a model. Each is still open, with a case in cases/open.

In each, a second history shows the agents exactly the same, and in that one going on loses an acknowledged write. An agent can't choose by what it does not see.
The second history has at most one disk that went back, which P5 allows. P is the primary, A and B follow it, and k is 1.

An operator can now end the first by [vouching for the disk](../vouching.md).

## Both machines fail together

| | |
| --- | --- |
| The wait | A reboots as P is lost. A has all that it synced. |
| Its twin | P and A take one more write, which B has yet to get. P is lost, and A comes back on an image from before that write. |

Only P's machine and A's ever knew of that write. So any rule that fails over in the first loses it in the second, whatever the stores hold.
Only a third party to every write could tell them apart, which is k=2, or a counter on A that no image takes back, which a machine need not have.
[The bench](rebooted-follower-keeps-shard-down.md) covers the case in which P had time to say that it had stopped counting A.

`explain` says that no safe way on is known. The waiver names only P, and keeps A's log where that is the longest: `TestWaiverLosesNothingIfAFollowerRebootedAsThePrimaryWasLost`.

## A cell's store has one member

A was away and is benched, and B holds that word. B and the global store then go, and A returns. Suppose that P and A go on.

| | |
| --- | --- |
| The twin | They take a write. P is lost, and A's machine, which also has its cell's store, comes back on an image from before A's return. B returns. |
| It looks like | That machine rebooted while A was benched, and P was lost. |

So one of the two must wait: P and A now, or the failover after a plain reboot. The first wait ends by itself when B or the global store returns, and the second would need a waiver. So it is the first that waits.
A store on another machine would need two images to mislead, but nothing tells an agent whose disks share an image.

A note in the store of B's cell, believed only while that store has not restarted, would be safe. It was not built: it fails whenever B's whole cell is what went, and any restart of that store would void a bench.
A primary that has never heard the identity of A's store is in the same place for [another reason](bench-from-earlier-term.md). That half could be cured by passing identities through the global store, and has not been.

## A reopened shard has dead former members

X was replaced by A, and is dead but still registered. The global store is emptied as P is lost.

| | |
| --- | --- |
| The twin | A and B are cut off, and X returns. A waiver or a spec takes it back, which needs only P's answer to the fence. P and X take a write. Both are lost, the stores forget that term, and A and B return. |

A and B show the same record and promises in both. Leaving silent non-members out of rule 6 was tried: the simulation then reported the lost write. That test went when [former members were forbidden to return](reopened-shard-waits-for-the-dead.md).

That proof is for the protocol as it is. A fix needs every term change that takes a former member back to leave a note in its cell's store first, or to be forbidden.
Agents of 0.2 do neither, and a waiver must work with that store down. A list of former members in the record fails too, unless it is never cut short and no name is ever used again.
`cellmend remove HOST` for each dead host prevents the wait, and the waiver that ends it keeps the longest log that answers.
