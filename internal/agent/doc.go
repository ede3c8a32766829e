// Package agent watches a cell's replicas, and repairs what it finds wrong.
//
// It stores no decision. A fault is a condition, classified again from the latest observations each time that its turn
// comes, so a deferred repair can't act on an old view. Each replica and each shard has a worker of its own while it
// has a fault, and the two tiers share no queue. Package fault names the faults, and package repair sends the requests.
//
// A replica is repaired in four steps:
//
//  1. Its replicaWatch (watch.go, absence.go) gathers evidence from the replica, its host and its cohort.
//  2. Its repairer (repairer.go) classifies that, and takes the fault through the gates of a dueRepair (gates.go).
//  3. It waits for the cell's first agent, if that is another (takeover.go), and for a permit (package pace).
//  4. It mends, starts, reseeds (reseed.go), retires or replaces (replace.go, placer.go) the replica, under its cell's lock.
//
// A failover, or any other term change, also takes four:
//
//  1. The shardWatch (shard.go) suspects the shard, on the evidence of this cell's replicas alone.
//  2. When its turn comes (turn.go, peers.go), it inspects all of the shard's replicas (inspect.go).
//  3. It takes each fault through the gates of a dueChange (gates.go).
//  4. It carries out the plan under the shard's global lock (termchange.go).
//
// Holds and modes stop both kinds (holds.go), unless the repair is a step of an operator's order (ordered.go). Package
// orders makes sure that the agent knows them. An operator's commands are in command.go, restart.go and remove.go.
//
// Package verdict says which machines are full or sick, and machines.go is its view of the agent. Package reach has a silent
// machine's replicas share one search. Starts, copies and bootstraps wait in their hosts' queues (package ticket).
package agent
