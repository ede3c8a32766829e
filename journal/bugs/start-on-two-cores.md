# A fleet that was short of processors collapsed

## Found by

An outside check, by a model, and the full fleet on 32, 20 and 16 machines.

## How it showed

On four cores, 4,000 packed replicas never all came up: after 140 s, 299 had been killed as hung, 1,191 attached again, and 74 terms changed for nothing.
The `stampede` drill could not start. On the full fleet, hundreds of sound primaries were failed over, and `status` called shards healthy that took no writes.

## Cause

Agents allowed for a shortage, and guards did not. A follower whose answers came late probed ten times a second, dropped its connection for a new handshake, gave up its stream,
and accused its primary. A primary whose commits were late had its cohort measure every link. All of that made the answers later, so the load stayed above what the processors
could do after its cause had gone. The agents' excuses for a starved process then ran out, after 5 and 15 s, and they began to kill and fail over.

## Fix

A guard reads its own mean wait for a processor from the kernel. Each 10 ms of it beyond the first adds a second to `Pause`, up to 15 s, and every other timer grows in proportion.
That slows its heartbeats and probes too, so the load falls as the waits rise. Leases and promises of patience stay as they were.

It tells the agents this slack. They add it to their timeouts, lengthen their excuses by it, and take no primary that has any for slow. From a second of slack they report `short-of-processors`, so the shard is not called healthy.

| Packed replicas, cores | Before | After |
| --- | --- | --- |
| 4,000 on 4 | not up in 140 s, with 299 kills | up in 31 s, with none, and one term for each shard |
| 3,000 on 2 | not run | up in 58 s, likewise |

With 120 shards on two cores, offered 120,000 writes a second, two more loops showed. A confirmation was too old by the time that it ended, and a second agent overtook
the first one's mend, 42 times in all. The life of a confirmation, the agents' turns, a fault's patience and the time until a replica is given up now grow with the slack too, and no mend was overtaken.

A guard goes by its own waits, and not by how late its answers are. So a starved primary whose followers have processors to spare is still failed over, and a pause slows nothing, since a stopped process does not wait.

We first gave the slack to every question about a slow machine. That made it seconds later to be found back after a power cut, so a silent host has none.

An idle replica at first kept its slack long after a shortage, since it looked at its waits as seldom as it did everything else. It now also looks when an agent asks (`TestIdleShardSoonForgetsAShortage`).
The reports that lingered made agents store their ages, which read a record each time and failed the `discovery` drill. That no longer reads one (`TestStoringAnAgentsOpenFaultsReadsNoRecord`).

Stores and agents keep their usual timing. Where they share the replicas' full processors, their leases lapse now and then, and the term changes under way start again.
In the simulation, a start at 480 µs a step still does not finish for that reason.

## Cost

While its followers are short, a primary that really is silent is found up to 15 s later, and a hung follower likewise. The mean wait is forgotten by half every 2 s once the shortage is over.
A guard reads one small file for each of its threads, at most twice a second.

## Test

`TestPrimaryIsNotFailedOverToMachinesThatAreAsShort`, `TestPrimaryThatHangsInAShortageIsFailedOver`, `TestFollowerIsAttachedInAGraveShortageAtTheFirstAttempt` and `TestShortageIsReportedForAsLongAsItLasts`, in internal/lab/sim.
