// Package detector is a follower's evidence about its primary: whether it answers, and whether its database port lets a new client in.
//
// A late answer starts a suspicion, and the follower probes until any answer ends it or the shard's failover-after has passed.
// Only then is the primary called silent. Time for which the follower's own process was paused never counts.
// The verdicts go into the status, and agents decide what follows. Nothing here changes what a replica accepts.
package detector
