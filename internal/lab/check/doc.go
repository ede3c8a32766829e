// Package check judges a drill's history.
//
// It does not trust the controller, and shares no code with it. Its evidence is
// what clients sent and got back, what replicas were asked and answered, the
// global store's own revisions, the drill's probes and the schedule of faults.
// Evidence that is missing makes a verdict inconclusive, never a pass. It
// streams a history, and keeps state for each key, replica, shard and void fault,
// and a bounded amount to time the stages.
//
// docs/promises.md states the promises. This is the evidence for each.
//
// # P1
//
// For each replica that a fault hits, a probe asks the replica directly, sends a write of its own, and reads that from the
// replica's copy. Faults that the drill did not inject are not timed, but every replica must be healthy at the end.
//
// Every repair is reported in wall time. One whose clock stopped is also listed under "stopped", and the time for which its clock
// ran must still be within 30 s. To learn that a replica was parked, or hung in an open term, the drill asks the shard's replicas
// itself and applies the rule for confirming a primary. The other reasons come from the drill's file, its schedule of faults and
// the replicas' status.
//
// # P2
//
// The audit trails of each replica and host are read while the drill runs. Within a trail, tokens may never fall. Between a
// replica's trail and its host's, they may not fall between acts that did not overlap in time.
//
// # P3
//
// Each start of a stream in the audit trails is set against the earliest time at which a later term is known to have been
// committed. That is when its revision reached the checker, or when a replica acted on its record. This is a little after the
// true commit, so a violation inside that gap is not seen. Between machines, 100 ms more is allowed for their clocks.
//
// # P4
//
// The checker watches the global store's revisions from the first.
//
//   - Each record must be written while the lock that reserved its term exists. A lock that is seized must reserve a higher term.
//   - Each fence, copy, announcement, kill and start at seq 0 must carry a term that its holder reserved.
//   - No kill under a cell's lock may hit its term's primary.
//   - Each promotion and follow must carry a record that the store committed.
//   - No term may be reserved or committed while the schedule has the store down. A revision that is seen then is dated by its
//     record or its term's fence, and is inconclusive if it can't be dated.
//
// # P5
//
// The evidence is what the clients sent and got back. At the end, every key is read from the primary and from each healthy
// follower.
//
//   - Each acknowledged increment of a counter returns the sum. No sum may be given out twice. The final sum must be no lower
//     than the highest that was acknowledged, and no higher than the number of increments that were acknowledged or had an
//     unknown outcome.
//   - Each value is read back, byte for byte, before it is replaced and at the end.
//   - Concurrent reads and writes of a register must be linearizable, as judged by Porcupine. A search that times out is
//     inconclusive. A write that is replaced before any read can't be shown to be lost.
//
// The checker notes a waiver, and still reports what was lost. For a shard whose site was promoted, it excuses only the writes that
// the command said it might lose, and none from more than 3 s before the region was lost. It can do that only for a drill on one machine.
//
// # A needless term change
//
// A term change is needed if the cohort or policy changed, if an operator ordered it, or if it renews a shard's term under the
// same primary after the global store was reopened. Otherwise one of these must have been true when an attempt at it began:
//
//   - The primary had been killed, or had lost its disk or power.
//   - It was cut off, frozen, stalled or closed to clients. A cut that has healed is a reason only for one more second, in which
//     a last try that was sent into it fails, and only if enough members were beyond it to fail over.
//   - Faults left fewer than k of its eligible followers unharmed.
//   - One follower could not count again in this term (docs/protocol.md, rule 3). It had been parted from the primary, and
//     another had gone away meanwhile or soon after, and was still away. Soon means within 10 s of a cut or a pause, and within
//     30 s of a stop. This allows only a new term under the same primary, for the fault follower-stranded or to finish an attempt
//     that had this reason.
//   - The primary had a wrong setting while its cell had no working agent, or no store, to put that right.
//   - It had never been promoted, a second or more after the term change that chose it began, and faults had hindered both that
//     change's agent and its own cell's.
//   - It was sick: faults added 50 ms or more to its commits, and at least twice what they would add to another member's.
//   - Its machine was drained as sick, and the drill itself saw a hypervisor take its processors.
//
// Any other wrong setting is no reason, even on a primary. Nor is a pause under a second or under the group's failover-after, a
// clock step, a slowness that all members share, a fault of stores or agents alone, or a fault whose injection failed.
//
// # A false report of health
//
// No shard may take no writes for 5 s while status calls it healthy. When a shard's writes stall, the drill tries it as a new
// client, from an address that no partition cuts. While that fails, status may not call it healthy, with no mark of being stale,
// for 5 s on end. A gap between reports does not start that time again. The drill watches 32 such shards at a time, and none
// while its own goroutines wait over 100 ms for each turn on a processor.
package check
