// Package verdict judges each machine once, so that hundreds of shards need not each find out what ails it.
//
// An agent judges the machines of its own cell, from what their hosts measure (load.go) and from what their replicas say of
// their own progress (replicas.go). It takes the verdicts on other cells' machines from those cells' agents (machines.go).
// The rules are in judge.go:
//
//   - A full machine has nothing to spare, and its replicas feel it. Its primaries stay, since their load would move with them.
//   - A sick machine has long done far worse than most, for a cause other than its load. It is drained (drain.go).
//   - A silent machine's host does not answer. That deposes nobody, since its replicas may be well.
//   - Any other is well.
//
// A primary leaves a sick or crowded machine only for one that has room for its measured cost (room.go).
// Moves that can wait share a budget for each destination (budget.go).
//
// A verdict decides only when a repair is tried. Locks, tokens, fences and quorums stay with each shard, so agents
// that disagree about a machine can waste a move, and do no worse.
package verdict
