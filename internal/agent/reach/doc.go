// Package reach keeps what an agent knows of whether one machine can be reached, and has the machine's replicas share one search for it.
//
// A machine has hundreds of replicas. When it falls silent, a search for each would be hundreds of connections that never open,
// again and again, and the replicas of other machines would wait behind them. So the watches of a silent machine stand in one line,
// and only the first looks. They take that part in turn, so that any replica that is back is found, even if its host is not.
// As soon as anything on the machine answers, the whole line moves.
//
// This decides only when a question is asked. What becomes of a replica still rests on the answers about that replica.
package reach
