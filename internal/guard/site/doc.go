// Package site lets the replicas at a far site share one stream of the log.
//
// The primary names a feeder, one of a site's replicas, to the others. They go on confirming the primary and fetching from it, for
// its heartbeats and its verdict on their logs, but take their entries from the feeder. Nothing here is stored, and no store is asked.
// No replica at a far site is in the cohort, so none of this bears on a commit. docs/protocol.md, rule 4, says why the entries are the primary's.
//
// [Giver] is the feeder's end, and [Taker] the other. [Lag] measures how far any follower is behind.
package site
