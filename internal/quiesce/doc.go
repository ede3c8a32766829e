// Package quiesce lets a primary's transactions end before a planned move, so that none fails and no commit has an unknown outcome.
//
// It goes in two stages. First the transactions that are already long are named, and get their grace while all others go on.
// Then the port holds new transactions, and those that are open get the same grace. One that outlasts its grace is ended.
// One that is committing by then is waited for, and if that takes too long the move is given up.
//
// This is a courtesy to clients, and no part of the protocol: the fence that follows is safe without it. The agent must keep
// asking, so a primary whose agent has died soon goes on by itself. The package knows no engine.
package quiesce
